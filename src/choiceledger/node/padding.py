"""Makes the duration of a node's work on diaries a function of public values.

Before each piece of work, the node runs the same code on a calibration sample: synthetic diaries
whose size is a fraction of the node's capacity. That run's CPU time, scaled up, is the budget
of the real work, and the node sleeps through what the real work leaves of it. The budget therefore
follows the model, the query, the kernels and the processor, and no diary. journal/answer-padding.md
compares other rules and gives the measurements behind the constants.

Caller's obligation: one thread does all of a node's work on diaries. Work that ran during another
job's padding would reveal when that padding began.
"""

import functools
import math
import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, TypeVar

import numpy as np
from numpy.typing import NDArray

from choiceledger.fixed_costs import read_fixed_cost_seconds
from choiceledger.model.diaries import Diaries
from choiceledger.node.capacity import (
    MAX_DIARY_TRIP_COUNT,
    MINIMUM_TRIP_CAPACITY,
    RESERVED_TRIP_COUNT,
)
from choiceledger.node.host import release_freed_memory
from choiceledger.node.store import StoredColumn, create_diaries, select_trips
from choiceledger.privacy.clipping import FactoredVectors, sum_clipped_vectors
from choiceledger.queries.absence import Weighting, create_unit_weighting
from choiceledger.queries.blocks import apply_weighting
from choiceledger.queries.records import QueryPlan
from choiceledger.transactions import Transaction

if TYPE_CHECKING:
    from choiceledger.analysis.resident_vectors import VectorSource

# The capacity over the sample's size. The sample's residents must fill the kernels' vector lanes.
_MAX_SAMPLE_DIVISOR = 16
_SAMPLE_RESIDENT_MULTIPLE = 32
# The kernels' cost per trip is highest up to this length, so half of the sample's diaries have it.
_SHORT_DIARY_TRIP_COUNT = 16
_BUDGET_MARGIN = 1.5
# A further margin for large design arrays, which exceed the CPU cache unlike the sample's.
_MAX_DESIGN_MARGIN = 2
# Bounds the memory for residents' vectors.
_BATCH_WORD_COUNT = 2**18

_CPU_CLOCK_RESOLUTION_SECONDS = time.get_clock_info("thread_time").resolution

_Result = TypeVar("_Result")


def _divide_rows(
    rows: NDArray[np.int64], trip_counts: NDArray[np.int64], slice_count: int
) -> list[NDArray[np.int64]]:
    """Return non-empty slices of rows that differ by at most one row, and one diary's trips.

    Each is sorted by length, because the kernels compute diaries of similar length together. The
    first has the longest diary.
    """
    ordered = rows[np.argsort(-trip_counts[rows])]
    return [ordered[index::slice_count] for index in range(min(slice_count, len(rows)))]


class _BatchSummer:
    """Sums one query's vectors. Once they have proved to be factored, it uses larger batches."""

    def __init__(self, plan: QueryPlan) -> None:
        self._plan, self._stored_word_count = plan, plan.word_count

    def sum_vectors(
        self, source: "VectorSource", rows: NDArray[np.int64], weighting: Weighting | None
    ) -> NDArray[np.int64]:
        total = np.zeros(self._plan.word_count, np.int64)
        batch_size = _BATCH_WORD_COUNT >> (self._stored_word_count.bit_length() - 1)
        for start in range(0, len(rows), batch_size):
            batch = rows[start : start + batch_size]
            vectors = source.compute_vectors(self._plan, batch)
            if weighting:
                vectors = apply_weighting(vectors, weighting.select_rows(batch))
            total += sum_clipped_vectors(vectors, self._plan.clip_norm)
            if isinstance(vectors, FactoredVectors):
                self._stored_word_count = sum(values.shape[1] for _, values in vectors.parts)
        return total


def sum_vectors(
    source: "VectorSource",
    plan: QueryPlan,
    rows: NDArray[np.int64],
    weighting: Weighting | None = None,
) -> NDArray[np.int64]:
    """Return the sum of the clipped vectors of rows, without padding."""
    return _BatchSummer(plan).sum_vectors(source, rows, weighting)


class PaddedSource:
    """One job's state on a node, or on one of its shard_count shards.

    trip_capacity must be at least the sum of `weigh_diaries`.
    """

    def __init__(
        self,
        create_source: Callable[[Diaries], "VectorSource"],
        diaries: Diaries,
        trip_capacity: int,
        shard_count: int = 1,
    ) -> None:
        multiple_count = diaries.resident_count / (_MAX_SAMPLE_DIVISOR * _SAMPLE_RESIDENT_MULTIPLE)
        multiple_count = max(multiple_count, 1)
        self._sample_divisor = _MAX_SAMPLE_DIVISOR * multiple_count / math.ceil(multiple_count)
        sample = _create_sample(
            diaries,
            math.ceil(multiple_count) * _SAMPLE_RESIDENT_MULTIPLE,
            math.ceil(trip_capacity / self._sample_divisor),
            shard_count,
        )
        self._sample_rows = np.arange(sample.resident_count)
        self._slice_count = max(1, trip_capacity // MINIMUM_TRIP_CAPACITY)
        self._reserved_fraction = RESERVED_TRIP_COUNT / trip_capacity
        self._trip_counts = np.diff(diaries.offsets)
        self._sample_source, budget_seconds = self._measure_budget(
            lambda: create_source(_truncate_diaries(sample))
        )
        margin = np.clip(math.sqrt(trip_capacity / MINIMUM_TRIP_CAPACITY), 1, _MAX_DESIGN_MARGIN)

        def create_real_source() -> "VectorSource":
            source = create_source(_truncate_diaries(diaries))
            release_freed_memory()  # Building the design takes more than any query.
            return source

        self._source = run_padded(budget_seconds * margin, create_real_source)

    def sum_slices(
        self, plan: QueryPlan, rows: NDArray[np.int64], weighting: Weighting | None = None
    ) -> Iterator[NDArray[np.int64]]:
        """Yield clipped sums that add up to that of rows. Another job may run between two.

        A query that is dropped before its last slice changes no state, not even the sample's.
        """
        summer, transaction = _BatchSummer(plan), Transaction()
        sample_weighting = weighting and create_unit_weighting(len(self._sample_rows))
        with transaction.collect_updates():
            _, budget_seconds = self._measure_budget(
                lambda: summer.sum_vectors(self._sample_source, self._sample_rows, sample_weighting)
            )
        slices: list[NDArray[np.int64]] = []
        slice_count = min(self._slice_count, len(rows))

        def sum_slice(index: int) -> NDArray[np.int64]:
            if not slices:  # The sort's duration depends on the lengths, so it is padded too.
                slices.extend(_divide_rows(rows, self._trip_counts, self._slice_count))
            with transaction.collect_updates():
                total = summer.sum_vectors(self._source, slices[index], weighting)
            if index == slice_count - 1:
                transaction.commit_updates()
            return total

        for index in range(slice_count):
            fraction = (1 - self._reserved_fraction) / slice_count
            fraction += 0 if index else self._reserved_fraction
            yield run_padded(budget_seconds * fraction, functools.partial(sum_slice, index))

    def _measure_budget(self, calibrate: Callable[[], _Result]) -> tuple[_Result, float]:
        start_seconds, fixed_start_seconds = time.thread_time(), read_fixed_cost_seconds()
        result = calibrate()
        fixed_seconds = read_fixed_cost_seconds() - fixed_start_seconds
        sample_seconds = time.thread_time() - start_seconds - fixed_seconds
        sample_seconds = max(sample_seconds, _CPU_CLOCK_RESOLUTION_SECONDS)
        return result, (fixed_seconds + sample_seconds * self._sample_divisor) * _BUDGET_MARGIN


def _truncate_diaries(diaries: Diaries) -> Diaries:
    starts, stops = diaries.offsets[:-1], diaries.offsets[1:]
    return select_trips(diaries, np.maximum(starts, stops - MAX_DIARY_TRIP_COUNT), stops)


def _create_sample(
    diaries: Diaries, resident_count: int, trip_count: int, shard_count: int
) -> Diaries:
    """Return synthetic diaries that take only their columns' names from diaries."""
    resident_count = max(resident_count, 2 * math.ceil(trip_count / MAX_DIARY_TRIP_COUNT))
    mean_count = math.ceil(trip_count / resident_count)
    short_count = min(mean_count, _SHORT_DIARY_TRIP_COUNT)
    trip_counts = [short_count, 2 * mean_count - short_count] * (resident_count // 2)
    # One diary can turn a stored column into text, so the sample does not copy the columns' kinds.
    columns = [StoredColumn(name, "number") for name in diaries.columns]
    generator = np.random.default_rng(0)

    def load_column(_: int) -> NDArray[np.float64]:
        # A shard reads a column of the whole store, which takes as long as drawing it.
        return np.ceil(2 * generator.random(shard_count * sum(trip_counts)))[::shard_count]

    return create_diaries(sorted(trip_counts), columns, load_column)


def run_padded(budget_seconds: float, compute: Callable[[], _Result]) -> _Result:
    """Call compute, and return or raise no sooner than budget_seconds after the start."""
    deadline_seconds = time.monotonic() + budget_seconds
    try:
        return compute()
    finally:
        time.sleep(max(0, deadline_seconds - time.monotonic()))
