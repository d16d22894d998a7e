"""Runs a private job in one process, without a ledger or a network.

The planner, the resident vectors, the clipping and the step rule are the production code. The
noise is a seeded continuous Gaussian with the variance that the nodes' noise adds up to.
"""

import math
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.tasks import Task
from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.model.data.diaries import Diaries
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.clipping import sum_clipped_vectors
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS, QUANTIZED_NORM, RHO_UNIT
from choiceledger.queries.records import Estimate, JobContext, NodeImbalance, QueryPlan, StepResult
from choiceledger.queries.step_rule import decide_step
from choiceledger.tasks.registry import create_planner, describe_task
from choiceledger.tasks.resident_vectors import VectorSource, create_vector_source

NOISE_INFLATION = 1.3
_CHUNK_WORD_COUNT = 2**19

Rows = NDArray[np.int64]


@dataclass(frozen=True)
class HarnessResult:
    parameter_names: tuple[str, ...]
    parameters: NDArray[np.float64]
    estimate: Estimate
    context: JobContext
    steps: list[StepResult]
    planner_seconds: float

    @property
    def standard_errors(self) -> NDArray[np.float64]:
        """NaN where the estimate has none."""
        return np.array(self.estimate.standard_errors, float)

    @property
    def all_resident_errors(self) -> NDArray[np.float64]:
        """The standard errors for all eligible residents, those of an outage included."""
        if not self.estimate.outage_covariance:
            return self.standard_errors
        covariance = unpack_triangle(np.frombuffer(self.estimate.outage_covariance, "<f8"))
        return np.sqrt(self.standard_errors**2 + np.diag(covariance))

    @property
    def spent_fraction(self) -> float:
        return 1 - self.steps[-1].remaining_rho_units / self.context.rho_units


class InProcessNodes:
    """The data nodes of a job. Rows are numbered across the nodes, in order."""

    allows_replicates = allows_comparison = False
    # That of the latest cohort.
    imbalance = NodeImbalance()
    # The residents whose diaries have changed during the job.
    imported_count = 0

    def __init__(self, task: Task, node_diaries: Iterable[Diaries], seed: int) -> None:
        self._sources: list[VectorSource] = []
        self._offsets = [0]
        for index, diaries in enumerate(node_diaries):
            generator = np.random.default_rng([seed, 2, index])
            self._sources.append(create_vector_source(task, diaries, generator))
            self._offsets.append(self._offsets[-1] + diaries.resident_count)
        self.resident_count = self._offsets[-1]

    def select_population(self, plan: QueryPlan, rows: Rows) -> Rows:
        """Return those of rows who have not left."""
        return rows

    def select_cohort(self, plan: QueryPlan, rows: Rows) -> tuple[Rows, int]:
        """Return the rows that answer, and the number of others that their weights stand for."""
        return rows, 0

    def sum_vectors(self, plan: QueryPlan, cohort: Rows, thread_count: int = 1) -> Rows:
        """Return the exact sum of the clipped vectors of cohort, which is sorted."""
        node_rows = np.split(cohort, np.searchsorted(cohort, self._offsets[1:-1]))

        def sum_node(source: VectorSource, rows: Rows, offset: int) -> Rows:
            chunk_count = len(rows) * plan.word_count // _CHUNK_WORD_COUNT + 1
            chunks = np.array_split(rows - offset, chunk_count)
            vectors = (source.compute_vectors(plan, chunk) for chunk in chunks)
            return sum(sum_clipped_vectors(chunk, plan.clip_norm) for chunk in vectors)

        with ThreadPoolExecutor(thread_count) as executor:
            return sum(executor.map(sum_node, self._sources, node_rows, self._offsets))


class ResampledNodes(InProcessNodes):
    """A population in which resident i has the diary in row source_rows[i], evaluated only once."""

    def __init__(self, task: Task, diaries: Diaries, source_rows: Rows, seed: int) -> None:
        super().__init__(task, [diaries], seed)
        self._source_rows, self.resident_count = source_rows, len(source_rows)

    def sum_vectors(self, plan: QueryPlan, cohort: Rows, thread_count: int = 1) -> Rows:
        counts = np.bincount(self._source_rows[cohort])
        total, rows = np.zeros(plan.word_count), np.flatnonzero(counts)
        for chunk in np.array_split(rows, len(rows) * plan.word_count // _CHUNK_WORD_COUNT + 1):
            vectors = np.asarray(self._sources[0].compute_vectors(plan, chunk))
            norms = np.maximum(np.sqrt(np.vecdot(vectors, vectors)), plan.clip_norm)
            total += counts[chunk] / norms @ vectors
        return np.rint(QUANTIZED_NORM * total).astype(np.int64)


def run_job(
    task: Task,
    diaries: Diaries | InProcessNodes,
    epsilon: float,
    seed: int,
    *,
    rows: Rows | None = None,
    late_rows: Rows | None = None,
    offline_fraction: float = 0.03,
    thread_count: int = 1,
    earlier_steps: Iterable[StepResult] = (),
    adds_noise: bool = True,
) -> HarnessResult:
    """Run task from earlier_steps to its end, over the residents in rows (default: all).

    The residents in late_rows miss every search query. Without adds_noise, the planner still
    expects noise, so the estimate's error is the bias of its clipping and its differences.
    """
    generator = np.random.default_rng([seed, 1])
    nodes = InProcessNodes(task, [diaries], seed) if isinstance(diaries, Diaries) else diaries
    if rows is None:
        rows = np.arange(nodes.resident_count)
    remaining_units = min(convert_epsilon_to_rho_units(epsilon, DEFAULT_DELTA), MAX_JOB_RHO_UNITS)
    context = JobContext(
        seed,
        remaining_units,
        len(rows),
        NOISE_INFLATION,
        nodes.allows_replicates,
        allows_comparison=nodes.allows_comparison,
    )
    context = replace(context, base_changed_count=nodes.imported_count)
    planner = create_planner(task, context)
    steps = list(earlier_steps)
    for step in steps:
        planner.record_result(step)
        remaining_units = step.remaining_rho_units
    estimate, planner_seconds = Estimate(0.0), 0.0
    while estimate.progress < 1:
        planner_seconds -= time.perf_counter()
        plan = planner.propose_query(remaining_units)
        planner_seconds += time.perf_counter()
        remaining_units -= plan.rho_units
        assert remaining_units >= 0, f"the planner overspent by {-remaining_units} units"
        rows = nodes.select_population(plan, rows)
        cohort = rows[generator.random(len(rows)) >= offline_fraction]
        if plan.is_search and late_rows is not None:
            cohort = np.setdiff1d(cohort, late_rows)
        cohort, offline_count = nodes.select_cohort(plan, cohort)
        noise = 2 * QUANTIZED_NORM * math.sqrt(NOISE_INFLATION / (2 * RHO_UNIT * plan.rho_units))
        sums = nodes.sum_vectors(plan, cohort, thread_count)
        sums += np.rint(generator.normal(0, noise, plan.word_count)).astype(np.int64) * adds_noise
        accepted_index = decide_step(plan, sums.tolist(), seed, len(steps) + 1)
        unit = plan.clip_norm / QUANTIZED_NORM
        steps.append(
            StepResult(
                plan,
                len(cohort),
                unit * sums,
                unit * noise,
                accepted_index,
                remaining_units,
                offline_count,
                len(rows) - len(cohort) - offline_count,
                nodes.imbalance,
                context.resident_count - len(rows) + nodes.imported_count,
            )
        )
        planner_seconds -= time.perf_counter()
        estimate = planner.record_result(steps[-1])
        planner_seconds += time.perf_counter()
    parameters = plan.get_candidates()[accepted_index].astype(np.float64)
    names = describe_task(task).parameter_names
    return HarnessResult(names, parameters, estimate, context, steps, planner_seconds)
