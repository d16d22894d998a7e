"""Measures what a fit costs, and where its budget goes (journal/precision-targets.md).

    python -m benchmarks.accuracy.capacity metro --seeds 3
    python -m benchmarks.accuracy.capacity town --seeds 40 --precision 2 --extend 1.3

A fit is *accepted* if it converges within 1.5 standard errors (root mean square) of the pooled fit,
with a median interval at most twice as wide. The *capacity* is the number of accepted fits that a
lifetime epsilon of 3 pays for, those that are not accepted included in the cost.
"""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import collections
import multiprocessing
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import click
import msgspec
import numpy as np

from benchmarks.accuracy.coverage import summarize_coverage
from benchmarks.accuracy.fits import select_eligible_rows
from benchmarks.accuracy.harness import HarnessResult, InProcessNodes, run_job
from benchmarks.cases.populations import CASES
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.likelihood import create_likelihood
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.simulation.synthetic.populations import concatenate_diaries, generate_node
from choiceledger.tasks.resident_vectors import warm_up

LIFETIME_RHO = convert_epsilon_to_rho_units(3.0, DEFAULT_DELTA) * RHO_UNIT
_MAX_DISTANCE, _MAX_WIDTH = 1.5, 2.0
_MAX_POOLED_TRIP_COUNT = 5_000_000


@dataclass(frozen=True)
class Trial:
    case: str
    seed: int
    precision: float | None
    epsilon: float
    extended_precision: float | None
    thread_count: int
    pooled_directory: Path


def create_extension(task: FitTask, result: HarnessResult, precision: float | None) -> FitTask:
    """Return the task of `job extend`."""
    values = dict(zip(result.parameter_names, result.parameters.tolist(), strict=True))
    return msgspec.structs.replace(
        task,
        start_values=values,
        start_covariance=result.estimate.covariance,
        base_record=result.estimate.record,
        precision=precision,
    )


def sum_costs(result: HarnessResult) -> dict[str, float]:
    """Return the rho of each block, apart for the search and the estimation."""
    costs: dict[str, float] = collections.defaultdict(float)
    for step in result.steps:
        blocks = decode_statistic(step.plan.statistic).blocks
        factor = RHO_UNIT * step.plan.rho_units / sum(block.cost for block in blocks)
        for block in blocks:
            costs["search " * step.plan.is_search + block.name] += factor * block.cost
    return costs


def compute_one_step_fit(model, groups: list[Diaries], rows, truth: np.ndarray) -> list[np.ndarray]:
    """Return the estimates and standard errors of one scoring step from the generating values.

    That equals the pooled fit to within 1 / sqrt(residents) standard errors, and is far quicker.
    """
    step, size = 2.0**-10, len(truth)
    centre = truth.astype(np.float32).astype(np.float64)

    def compute_scores(diaries: Diaries) -> np.ndarray:
        likelihood = create_likelihood(model, diaries, np.random.default_rng(0))
        differences = [
            likelihood.score_candidates(
                np.vstack([centre, centre + sign * step * np.eye(size)]),
                np.arange(diaries.resident_count),
                32,
                (0,) * (size + 1),
                False,
            ).differences[:, 1:]
            for sign in (1, -1)
        ]
        return (differences[0] - differences[1]) / (2 * step)

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        scores = np.vstack(list(executor.map(compute_scores, groups)))[rows]
    covariance = np.linalg.inv(scores.T @ scores)
    return [centre + covariance @ scores.sum(axis=0), np.sqrt(np.diag(covariance))]


def run_trial(trial: Trial) -> list[dict[str, Any]]:
    """Return the record of the fit, and that of its extension."""
    spec = CASES[trial.case]
    rows, model = select_eligible_rows(spec, trial.seed), parse_model(spec.model_text)
    groups = [
        concatenate_diaries([generate_node(spec, trial.seed, int(index))[1] for index in group])
        for group in np.array_split(range(spec.node_count), max(spec.resident_count // 2000, 1))
    ]
    truth = np.array([spec.truth[name] for name in model.parameter_names])
    if not (path := trial.pooled_directory / f"{trial.case}-{trial.seed}.npy").exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        if spec.trip_count > _MAX_POOLED_TRIP_COUNT:
            np.save(path, compute_one_step_fit(model, groups, rows, truth))
        else:
            diaries, count = concatenate_diaries(groups), trial.thread_count
            pooled = fit_pooled(model, diaries, rows, start=truth, thread_count=count)
            np.save(path, [pooled.estimates, pooled.standard_errors])
    optimum, errors = np.load(path)
    task = FitTask(spec.model_text, precision=trial.precision)
    nodes = InProcessNodes(task, groups, trial.seed)

    def run_fit(task: FitTask, seed: int) -> HarnessResult:
        return run_job(task, nodes, trial.epsilon, seed, rows=rows, thread_count=trial.thread_count)

    results = [run_fit(task, trial.seed)]
    if precision := trial.extended_precision:
        results.append(run_fit(create_extension(task, results[0], precision), trial.seed + 10**6))
    return [
        {
            "converged": result.estimate.converged,
            "distance": np.sqrt(np.mean(((result.parameters - optimum) / errors) ** 2)),
            "width": np.median(result.standard_errors / errors),
            "covered": np.abs(result.parameters - truth) < INTERVAL_Z * result.standard_errors,
            "names": result.parameter_names,
            "costs": sum_costs(result),
            "query_count": len(result.steps),
            "waiting_count": sum(not step.plan.is_search for step in result.steps),
        }
        for result in results
    ]


def summarize_records(records: list[dict[str, Any]]) -> str:
    def describe(values: Any) -> str:
        return f"{np.nanmedian(values):.3g} ({np.nanmin(values):.3g} to {np.nanmax(values):.3g})"

    columns = {key: np.array([each[key] for each in records]) for key in records[0]}
    is_converged = columns["converged"]
    is_accepted = (columns["distance"] < _MAX_DISTANCE) & (columns["width"] < _MAX_WIDTH)
    accepted_count = np.sum(is_accepted & is_converged)
    rhos = np.array([sum(costs.values()) for costs in columns["costs"]])
    costs = sum(map(collections.Counter, columns["costs"]), collections.Counter())
    totals = zip(records[0]["names"], columns["covered"][is_converged].sum(axis=0), strict=True)
    return "\n".join(
        [
            f"  {is_converged.sum()} converged and {accepted_count} accepted of {len(records)}; "
            f"rho {describe(rhos)}; capacity {LIFETIME_RHO * accepted_count / rhos.sum():.0f}",
            "  " + "; ".join(f"{x} {describe(columns[x])}" for x in ("distance", "width")),
            "  " + "; ".join(f"{x} {describe(columns[x])}" for x in columns if "count" in x),
            "  " + summarize_coverage({name: (x, is_converged.sum()) for name, x in totals}),
            "  " + ", ".join(f"{name} {x / rhos.sum():.1%}" for name, x in costs.most_common(9)),
        ]
    )


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, required=True, type=click.Choice(list(CASES)))
@click.option("--seeds", "seed_count", default=1)
@click.option("--first-seed", default=1)
@click.option("--precision", default=1.5, help="0 spends the whole epsilon.")
@click.option("--epsilon", default=3.0, help="The cap.")
@click.option("--extend", "extended_precision", type=float, help="Then extend to this precision.")
@click.option("--pooled", "pooled_directory", type=Path, default="pooled-cache")
def main(cases, seed_count, first_seed, precision, **settings) -> None:
    warm_up()
    core_count = len(os.sched_getaffinity(0))
    settings |= {"precision": precision or None, "thread_count": max(core_count // seed_count, 1)}
    with multiprocessing.get_context("fork").Pool(min(core_count, seed_count)) as pool:
        for case in cases:
            trials = [Trial(case, first_seed + index, **settings) for index in range(seed_count)]
            stages = zip(*pool.map(run_trial, trials, 1), strict=True)
            for title, records in zip((case, "extension"), stages, strict=False):
                click.echo(f"{title}\n{summarize_records(list(records))}")


if __name__ == "__main__":
    main()
