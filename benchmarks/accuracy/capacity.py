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
import contextlib
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import dataclass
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
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import Model
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.records import QueryPlan
from choiceledger.simulation.synthetic.populations import (
    concatenate_diaries,
    generate_node,
    generate_population,
)
from choiceledger.tasks.resident_vectors import warm_up

LIFETIME_RHO = convert_epsilon_to_rho_units(3.0, DEFAULT_DELTA) * RHO_UNIT
_MAX_DISTANCE, _MAX_WIDTH = 1.5, 2.0
_MIN_ONE_STEP_COUNT = 20_000


@dataclass(frozen=True)
class Trial:
    case: str
    seed: int
    precision: float | None
    epsilon: float
    extended_precision: float | None
    shard_count: int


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


_shard: dict[str, Any] = {}


def _load_shard(trial: Trial, node_indices: np.ndarray, task: FitTask) -> int:
    """Generate some of the nodes in this process, and return their resident count."""
    spec = CASES[trial.case]
    count = max(len(node_indices) * spec.resident_count // spec.node_count // 2000, 1)
    _shard["groups"] = [
        concatenate_diaries([generate_node(spec, trial.seed, int(index))[1] for index in group])
        for group in np.array_split(node_indices, count)
    ]
    _shard["nodes"] = InProcessNodes(task, _shard["groups"], 100 * trial.seed + node_indices[0])
    return _shard["nodes"].resident_count


def _sum_shard(plan: QueryPlan, rows: np.ndarray) -> np.ndarray:
    return _shard["nodes"].sum_vectors(plan, rows)


def _compute_shard_scores(model: Model, centre: np.ndarray) -> np.ndarray:
    step, size, scores = 2.0**-10, len(centre), []
    for diaries in _shard["groups"]:
        likelihood = create_likelihood(model, diaries, np.random.default_rng(0))
        upper, lower = (
            likelihood.score_candidates(
                np.vstack([centre, centre + sign * step * np.eye(size)]),
                np.arange(diaries.resident_count),
                32,
                (0,) * (size + 1),
                False,
            ).differences[:, 1:]
            for sign in (1, -1)
        )
        scores.append((upper - lower) / (2 * step))
    return np.vstack(scores)


class ShardedNodes(InProcessNodes):
    """Each executor is one process with a part of the nodes. Threads would share one core."""

    def __init__(self, trial: Trial, task: FitTask, executors: list[Executor]) -> None:
        parts = np.array_split(range(CASES[trial.case].node_count), len(executors))
        pairs = zip(executors, parts, strict=True)
        futures = [executor.submit(_load_shard, trial, part, task) for executor, part in pairs]
        self._offsets = np.cumsum([0, *(future.result() for future in futures)])
        self._executors, self.resident_count = executors, int(self._offsets[-1])

    def sum_vectors(self, plan, cohort, thread_count=1):
        parts = np.split(cohort, np.searchsorted(cohort, self._offsets[1:-1]))
        shards = zip(self._executors, parts, self._offsets, strict=False)
        futures = [executor.submit(_sum_shard, plan, rows - x) for executor, rows, x in shards]
        return sum(future.result() for future in futures)

    def fit_one_step(self, model: Model, rows: np.ndarray, truth: np.ndarray) -> list[np.ndarray]:
        """Return the estimates and standard errors of one scoring step from the generating values.

        That differs from the pooled fit by about 1 / sqrt(residents) errors, and is far quicker.
        """
        centre = truth.astype(np.float32).astype(np.float64)
        futures = [each.submit(_compute_shard_scores, model, centre) for each in self._executors]
        scores = np.vstack([future.result() for future in futures])[rows]
        covariance = np.linalg.inv(scores.T @ scores)
        return [centre + covariance @ scores.sum(axis=0), np.sqrt(np.diag(covariance))]


def run_trial(trial: Trial) -> list[dict[str, Any]]:
    """Return the record of the fit, and that of its extension."""
    spec = CASES[trial.case]
    rows, model = select_eligible_rows(spec, trial.seed), parse_model(spec.model_text)
    task = FitTask(spec.model_text, precision=trial.precision)
    truth = np.array([spec.truth[name] for name in model.parameter_names])
    shard_count = min(trial.shard_count, spec.node_count)
    with contextlib.ExitStack() as stack:
        executors = [stack.enter_context(ProcessPoolExecutor(1)) for _ in range(shard_count)]
        nodes = ShardedNodes(trial, task, executors)
        if spec.resident_count >= _MIN_ONE_STEP_COUNT:
            optimum, errors = nodes.fit_one_step(model, rows, truth)
        else:
            diaries = generate_population(spec, trial.seed)[1]
            pooled = fit_pooled(model, diaries, rows, start=truth, thread_count=1)
            optimum, errors = pooled.estimates, pooled.standard_errors
        results = [run_job(task, nodes, trial.epsilon, trial.seed, rows=rows)]
        if precision := trial.extended_precision:
            task = create_extension(task, results[0], precision)
            results.append(run_job(task, nodes, trial.epsilon, trial.seed + 10**6, rows=rows))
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
def main(cases, seed_count, first_seed, precision, **settings) -> None:
    warm_up()
    core_count = len(os.sched_getaffinity(0))
    settings |= {"precision": precision or None, "shard_count": max(core_count // seed_count, 1)}
    with ProcessPoolExecutor(min(core_count, seed_count)) as pool:
        for case in cases:
            trials = [Trial(case, first_seed + index, **settings) for index in range(seed_count)]
            stages = zip(*pool.map(run_trial, trials), strict=True)
            for title, records in zip((case, "extension"), stages, strict=False):
                click.echo(f"{title}\n{summarize_records(list(records))}")


if __name__ == "__main__":
    main()
