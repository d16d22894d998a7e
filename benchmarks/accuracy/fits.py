"""Measures the accuracy and the interval coverage of private fits on synthetic populations.

    python -m benchmarks.accuracy.fits town small --seeds 40 --first-seed 1000 --pooled pooled-cache

Distance is the root mean square over parameters of (estimate - pooled estimate) / pooled clustered
standard error. Coverage is the share of 95% intervals that contain the generating value. A
misspecified model has none, so its intervals must contain the mean of the seeds' pooled estimates.
"""

import os

from choiceledger.estimation.task import FitTask

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import json
import multiprocessing
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.accuracy.coverage import summarize_coverage
from benchmarks.accuracy.harness import HarnessResult, InProcessNodes, run_job
from benchmarks.cases.populations import CASES, MISSPECIFIED_MODELS
from choiceledger.estimation.inference.convergence import INTERVAL_Z
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.specification import parse_model
from choiceledger.simulation.synthetic.populations import (
    DEMO_PURPOSE,
    PopulationSpec,
    concatenate_diaries,
    generate_node,
    generate_population,
    generate_residents,
)
from choiceledger.tasks.resident_vectors import warm_up


@dataclass(frozen=True)
class Trial:
    case: str
    seed: int
    epsilon: float | None
    iteration_count: int | None
    proposer: str
    thread_count: int
    pooled_directory: Path | None

    @property
    def model_text(self) -> str:
        return MISSPECIFIED_MODELS.get(self.case) or CASES[self.case].model_text


def run_trial(trial: Trial) -> dict[str, Any]:
    spec = CASES[trial.case]
    task = FitTask(trial.model_text, trial.iteration_count, trial.proposer)
    # Merging nodes saves Python overhead, and does not change the sums.
    groups = np.array_split(range(spec.node_count), max(spec.resident_count // 2000, 1))
    diaries = (
        concatenate_diaries([generate_node(spec, trial.seed, int(index))[1] for index in group])
        for group in groups
    )
    nodes = InProcessNodes(task, diaries, trial.seed)
    rows = select_eligible_rows(spec, trial.seed)
    epsilon = trial.epsilon or spec.epsilon
    result = run_job(task, nodes, epsilon, trial.seed, rows=rows, thread_count=trial.thread_count)
    del nodes
    truth = None
    if trial.case not in MISSPECIFIED_MODELS:
        truth = np.array([spec.truth[name] for name in result.parameter_names])
    pooled = None if trial.pooled_directory is None else load_pooled_fit(trial, rows, truth)
    return create_record(trial.case, trial.seed, result, truth, pooled)


def create_record(
    case: str, seed: int, result: HarnessResult, truth: np.ndarray | None, pooled: np.ndarray | None
) -> dict[str, Any]:
    """pooled has two rows: the estimates and the standard errors."""
    return {
        "case": case,
        "seed": seed,
        "names": result.parameter_names,
        "estimates": result.parameters.tolist(),
        "standard_errors": result.standard_errors.tolist(),
        "truth": None if truth is None else truth.tolist(),
        "pooled": None if pooled is None else pooled.tolist(),
        "converged": result.estimate.converged,
        "warnings": result.estimate.warnings,
        "step_count": len(result.steps),
        "spent_fraction": result.spent_fraction,
        "planner_ms": 1000 * result.planner_seconds / len(result.steps),
    }


def select_eligible_rows(spec: PopulationSpec, seed: int) -> np.ndarray:
    """Return the residents who consent to the demo's purpose and can fund one fit."""
    return np.flatnonzero(
        [
            DEMO_PURPOSE in resident.purposes and resident.epsilon_allowance >= spec.epsilon
            for index in range(spec.node_count)
            for resident in generate_residents(spec, seed, index)
        ]
    )


def load_pooled_fit(trial: Trial, rows: np.ndarray, truth: np.ndarray | None) -> np.ndarray:
    """Return the pooled estimates and standard errors, computing them on first use."""
    path = trial.pooled_directory / f"{trial.case}-{trial.seed}.npy"
    if not path.exists():
        spec = CASES[trial.case]
        diaries = generate_population(spec, trial.seed)[1]
        model = parse_model(trial.model_text)
        pooled = fit_pooled(model, diaries, rows, start=truth, thread_count=trial.thread_count)
        path.parent.mkdir(parents=True, exist_ok=True)
        np.save(path, [pooled.estimates, pooled.standard_errors])
    return np.load(path)


def summarize_case(records: list[dict[str, Any]]) -> str:
    estimates, errors, pooled = (
        np.array([record[key] for record in records], float)
        for key in ("estimates", "standard_errors", "pooled")
    )
    z = (estimates - (records[0]["truth"] or pooled[:, 0].mean(axis=0))) / errors
    is_covered = np.abs(z) <= INTERVAL_Z
    worst_index = is_covered.mean(axis=0).argmin()
    step_counts = [record["step_count"] for record in records]
    parts = [
        f"{records[0]['case']}: {len(records)} seeds",
        f"{sum(record['converged'] for record in records)} converged",
        f"{sum(bool(record['warnings']) for record in records)} warned",
        f"coverage {is_covered.mean():.1%}",
        f"lowest {is_covered[:, worst_index].mean():.0%} ({records[0]['names'][worst_index]})",
        f"rms z {np.sqrt(np.nanmean(z**2)):.2f}",
        f"steps {np.median(step_counts):.0f} (max {max(step_counts)})",
        f"spent {np.mean([record['spent_fraction'] for record in records]):.0%}",
        f"planner {np.mean([record['planner_ms'] for record in records]):.1f} ms a step",
    ]
    if records[0]["pooled"]:
        distances = np.sqrt(np.nanmean(((estimates - pooled[:, 0]) / pooled[:, 1]) ** 2, axis=1))
        parts.append(f"distance {distances.mean():.2f} (max {distances.max():.2f})")
        ratios = np.ma.masked_invalid(errors / pooled[:, 1])
        if ratios.count():
            parts.append(f"s.e. ratio {np.ma.median(ratios):.2f}")
    converged = is_covered[[record["converged"] for record in records]]
    totals = zip(records[0]["names"], converged.sum(axis=0), strict=True)
    parts.append(summarize_coverage({name: (total, len(converged)) for name, total in totals}))
    return ", ".join(parts)


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, required=True, type=click.Choice(list(CASES)))
@click.option("--seeds", "seed_count", default=1)
@click.option("--first-seed", default=1)
@click.option("--epsilon", type=float, help="Default: the case's own.")
@click.option("--iterations", "iteration_count", type=int)
@click.option(
    "--proposer", type=click.Choice(["surrogate", "newton", "plain"]), default="surrogate"
)
@click.option("--processes", "process_count", default=os.cpu_count())
@click.option(
    "--pooled", "pooled_directory", type=Path, help="Cache of pooled fits, for distances."
)
@click.option("--output", "output_file", type=click.File("a"), help="One JSON line per fit.")
def main(cases, seed_count, first_seed, process_count, output_file, **settings) -> None:
    if settings["pooled_directory"] is None and MISSPECIFIED_MODELS.keys() & cases:
        raise click.UsageError("a misspecified case requires --pooled")
    warm_up()
    thread_count = max(process_count // seed_count, 1)
    template = Trial(cases[0], first_seed, thread_count=thread_count, **settings)
    seeds = range(first_seed, first_seed + seed_count)
    with multiprocessing.get_context("fork").Pool(min(process_count, seed_count)) as pool:
        batches = [
            pool.map_async(
                run_trial, [replace(template, case=case, seed=seed) for seed in seeds], 1
            )
            for case in cases
        ]
        for batch in batches:
            records = batch.get()
            click.echo(summarize_case(records))
            if output_file:
                output_file.writelines(json.dumps(record) + "\n" for record in records)
                output_file.flush()


if __name__ == "__main__":
    main()
