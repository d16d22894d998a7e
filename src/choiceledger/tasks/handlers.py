"""What every kind of task provides, and how an analysis runs as a sequence of queries."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Generator, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol, TypeAlias, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.tasks import Task
from choiceledger.model.data.diaries import Diaries
from choiceledger.privacy.clipping import ResidentVectors
from choiceledger.queries.blocks import (
    Block,
    Release,
    add_replicates,
    count_words,
    decode_blocks,
    factorize_blocks,
)
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import (
    Estimate,
    JobContext,
    Planner,
    QueryPlan,
    StepResult,
)

Rows = NDArray[np.int64]
Flags = NDArray[np.bool]

# A progress of 1 ends the job, and a long sequence must not reach it by rounding.
_MAX_PROGRESS = 0.99

TOO_NOISY_ESTIMATE = Estimate(
    1.0, warnings=("too noisy to interpret: the cohort is too small for this epsilon",)
)


class VectorSource(Protocol):
    """One job's state on one node."""

    def compute_vectors(self, plan: QueryPlan, rows: Rows) -> ResidentVectors:
        """Return shape (len(rows), plan.word_count). The caller clips, sums and adds noise."""


class TaskDescription:
    """What the ledger records about a task besides the task itself.

    Attributes:
        parameter_names: the names of the values in a query's candidates.
        column_names: every diary column that the task reads.
    """

    parameter_names: tuple[str, ...]
    column_names: tuple[str, ...]


class TaskHandler(TaskDescription, ABC):
    """A validated task. Constructing one raises ModelError if the task is invalid.

    Attributes:
        selects_residents: whether the count of `minimum_count` must clear the minimum by a margin.
    """

    selects_residents: bool

    @property
    def counts_residents(self) -> bool:
        """Whether the job starts with the count of `minimum_count`."""
        return self.selects_residents

    def forecast_cost(self, context: JobContext) -> int:
        """Return the least that the job should cost, which may exceed a cap in context."""
        return context.rho_units

    @abstractmethod
    def find_usable_trips(self, diaries: Diaries) -> Flags:
        """Flag the trips that contribute to the results."""

    @abstractmethod
    def create_planner(self, context: JobContext, earlier_step_count: int = 0) -> Planner:
        """Return a planner for the budget in context, to run after earlier_step_count steps."""

    @abstractmethod
    def create_vector_source(
        self, diaries: Diaries, generator: np.random.Generator
    ) -> VectorSource: ...


class TaskKind(NamedTuple):
    """The `TASK_KIND` of a package's `handler` module, which the registry collects."""

    record_type: type[Task]
    create_handler: Callable[[Any], TaskHandler]


class Query(msgspec.Struct, frozen=True, omit_defaults=True, tag="analysis/2"):
    """The contents of `QueryPlan.statistic` in an analysis.

    Attributes:
        stage: selects what nodes compute.
        budget_fraction: the part of the job's remaining budget that the query spends.
        arguments: flattened arrays that the planner derived from earlier answers.
    """

    stage: str
    budget_fraction: float = msgspec.field(name="budget_share")
    blocks: tuple[Block, ...]
    arguments: dict[str, list[float]] = {}


@dataclass(frozen=True)
class Answer:
    """A weighted block's release is a mean over the residents of the nodes that answered.

    The counts are those of `StepResult`.
    """

    releases: dict[str, Release]
    cohort_size: int
    rho_units: int
    remaining_rho_units: int
    offline_count: int = 0
    missing_count: int = 0
    changed_count: int = 0

    @property
    def represented_count(self) -> int:
        return self.cohort_size + self.offline_count

    @property
    def eligible_count(self) -> int:
        return self.represented_count + self.missing_count


_Result = TypeVar("_Result")
# Yields each query, receives its answer, and returns the result.
QuerySequence: TypeAlias = Generator[Query, Answer, _Result]
# Returns each block's values, shape (row_count, ...). A row depends on its resident's diary and
# the query alone, and the work on the query and the diaries' lengths alone.
BlockSource = Callable[[Query, Rows], Mapping[str, FloatArray]]


class Analysis(TaskHandler):
    """A task that takes no steps in the parameters. Its one candidate is parameter_values."""

    parameter_values: tuple[float, ...]

    @property
    def counts_residents(self) -> bool:
        return True

    @abstractmethod
    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        """Run on every operator. Each query must be a function of the earlier answers."""

    @abstractmethod
    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        """Run on every data node.

        Work on all of diaries belongs here: a node pads a query by the rows that it asks for.
        """

    def create_planner(self, context: JobContext, earlier_step_count: int = 0) -> Planner:
        return _SequencePlanner(self, context)

    def create_vector_source(
        self, diaries: Diaries, generator: np.random.Generator
    ) -> VectorSource:
        return _BlockEncoder(self.create_block_source(diaries, generator))


def add_arguments(
    sequence: QuerySequence[_Result], arguments: dict[str, list[float]]
) -> QuerySequence[_Result]:
    """Run sequence, which may have no query, with arguments added to each of its queries."""
    try:
        query = next(sequence)
        while True:
            query = msgspec.structs.replace(query, arguments=query.arguments | arguments)
            query = sequence.send((yield query))
    except StopIteration as stop:
        result: _Result = stop.value
        return result


def run_group(
    sequence: QuerySequence[_Result], arguments: dict[str, list[float]], budget_fraction: float
) -> QuerySequence[tuple[_Result, Answer]]:
    """Spend budget_fraction of the rest on sequence, with arguments. Return its last answer too."""
    query = next(sequence)
    while True:
        share = budget_fraction * query.budget_fraction
        answer = yield Query(query.stage, share, query.blocks, query.arguments | arguments)
        try:
            query = sequence.send(answer)
        except StopIteration as stop:
            result: _Result = stop.value
            return result, answer
        budget_fraction = (budget_fraction - share) / (1 - share)


def create_stationary_plan(
    values: NDArray[np.floating], statistic: bytes, word_count: int, rho_units: float
) -> QueryPlan:
    """Return a query with a clip norm of 1 that keeps values as the incumbent."""
    return QueryPlan(
        candidates=values.astype("<f4").tobytes(),
        parameter_count=len(values),
        moves=(),
        temperature=0.0,
        statistic=statistic,
        word_count=word_count,
        clip_norm=1.0,
        rho_units=max(1, int(rho_units)),
    )


class _SequencePlanner:
    def __init__(self, analysis: Analysis, context: JobContext) -> None:
        self._values = np.array(analysis.parameter_values)
        self._context = context
        self._sequence = analysis.run_queries(context)
        self._query = next(self._sequence)
        self._progress = 0.0

    def propose_query(self, remaining_rho_units: int) -> QueryPlan:
        blocks = add_replicates(self._query.blocks, self._context)
        query = msgspec.structs.replace(self._query, blocks=blocks)
        return create_stationary_plan(
            self._values,
            msgspec.msgpack.encode(query),
            count_words(query.blocks),
            min(remaining_rho_units, query.budget_fraction * remaining_rho_units),
        )

    def propose_independent_queries(self) -> Iterable[QueryPlan]:
        return ()

    def record_result(self, result: StepResult) -> Estimate:
        blocks = msgspec.msgpack.decode(result.plan.statistic, type=Query).blocks
        remaining_rho_units = result.remaining_rho_units
        answer = Answer(
            decode_blocks(blocks, result),
            result.cohort_size,
            result.plan.rho_units,
            remaining_rho_units,
            result.offline_count,
            result.missing_count,
            result.changed_count,
        )
        try:
            self._query = self._sequence.send(answer)
        except StopIteration as stop:
            estimate: Estimate = stop.value
            return estimate
        self._progress = min(self._progress + (1 - self._progress) / 3, _MAX_PROGRESS)
        return Estimate(self._progress) if remaining_rho_units else TOO_NOISY_ESTIMATE


class _BlockEncoder:
    def __init__(self, compute_blocks: BlockSource) -> None:
        self._compute_blocks = compute_blocks

    def compute_vectors(self, plan: QueryPlan, rows: Rows) -> ResidentVectors:
        if len(rows) == 0:
            return np.zeros((0, plan.word_count))
        query = msgspec.msgpack.decode(plan.statistic, type=Query)
        # factorize_blocks replaces non-finite values with zeros. A warning would disclose them.
        with np.errstate(all="ignore"):
            values = self._compute_blocks(query, rows)
            return factorize_blocks(query.blocks, values)
