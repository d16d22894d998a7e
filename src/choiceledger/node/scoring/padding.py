"""Makes the duration of a node's work on diaries a function of public values.

Before each piece of work, the node runs the same code on a calibration sample: synthetic diaries
whose size is a fraction of the node's capacity. That run's CPU time, scaled up, is the budget
of the real work. The budget therefore follows the model, the query, the kernels and the processor,
and no diary. The node consumes the CPU time that the real work leaves of it, so a crowded core
delays all diaries equally. journal/answer-padding.md compares other rules and gives the
measurements behind the constants.

Caller's obligation: one thread does all of a node's work on diaries. Work that ran during another
job's padding would reveal when that padding began.
"""

import contextlib
import functools
import hashlib
import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, TypeVar

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.fixed_costs import read_fixed_cost_seconds
from choiceledger.base.transactions import Transaction
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.interruptions import check_interruptions
from choiceledger.node.host import release_freed_memory
from choiceledger.node.scoring.cancellation import Cancellation, JobCancelledError
from choiceledger.node.scoring.capacity import (
    MAX_DIARY_TRIP_COUNT,
    MINIMUM_TRIP_CAPACITY,
    RESERVED_TRIP_COUNT,
)
from choiceledger.node.scoring.memory import QUERY_BYTES, MemoryBudget, MemoryLimitError, MemoryNeed
from choiceledger.node.store.diary_store import StoredColumn, create_diaries
from choiceledger.privacy.clipping import FactoredVectors, sum_checked_vectors
from choiceledger.queries.absence import Weighting, create_unit_weighting
from choiceledger.queries.blocks import apply_weighting
from choiceledger.queries.records import QueryPlan

if TYPE_CHECKING:
    from choiceledger.tasks.resident_vectors import VectorSource

# The capacity over the sample's size. The sample's residents must fill the kernels' vector lanes.
_MAX_SAMPLE_DIVISOR = 16
# A call's unmarked overhead, in trips. The divisor multiplies it, and divides the sample's work, so
# the divisor with the least total is the square root of the capacity over this.
_CALL_OVERHEAD_TRIP_COUNT = 2500
_SAMPLE_RESIDENT_MULTIPLE = 32
_LARGE_SAMPLE_FACTOR = 4
# The kernels' cost per trip is highest up to this length, so half of the sample's diaries have it.
_SHORT_DIARY_TRIP_COUNT = 16
_BUDGET_MARGIN = 1.5
# A further margin for large design arrays, which exceed the CPU cache unlike the sample's.
_MAX_DESIGN_MARGIN = 2
# Elapsed time over CPU time. It hides how far the last filler exceeds the budget and, while the
# design is built, the waits for the store's disk.
_QUERY_ELAPSED_MARGIN, _DESIGN_ELAPSED_MARGIN = 1.02, 1.25
_CANCELLATION_POLL_SECONDS = 0.05
# hashlib releases the interpreter lock for this much, as the real work mostly does.
_PADDING_BYTES = bytes(2**15)
# Bounds the memory for residents' vectors.
_BATCH_WORD_COUNT = 2**18

_CPU_CLOCK_RESOLUTION_SECONDS = time.get_clock_info("thread_time").resolution

_Result = TypeVar("_Result")


@dataclass(frozen=True)
class PaddingContext:
    """What all jobs of a process share.

    Without consumes_cpu, padding only sleeps. That saves three quarters of the CPU time, which
    thousands of simulated nodes on one machine need, but a crowded core then shows the number of
    trips. See journal/bug-crowded-core-shows-trip-total.md.
    """

    consumes_cpu: bool = True
    cancellation: Cancellation = field(default_factory=Cancellation)
    memory: MemoryBudget = field(default_factory=MemoryBudget)


def _divide_rows(
    rows: NDArray[np.int64], trip_counts: NDArray[np.int64], slice_count: int
) -> list[NDArray[np.int64]]:
    """Return non-empty slices of rows that differ by at most one row, and one diary's trips.

    Each is sorted by length, because the kernels compute diaries of similar length together. The
    first has the longest diary.
    """
    ordered = rows[np.argsort(-trip_counts[rows])]
    return [ordered[index::slice_count] for index in range(min(slice_count, len(rows)))]


def _split_batches(
    rows: NDArray[np.int64], trip_counts: NDArray[np.int64], max_row_count: int, max_trip_count: int
) -> Iterator[NDArray[np.int64]]:
    """Yield consecutive parts of rows. Only a single diary can exceed max_trip_count."""
    offsets, start = np.cumulative_sum(trip_counts[rows], include_initial=True), 0
    while start < len(rows):
        stop = int(np.searchsorted(offsets, offsets[start] + max_trip_count, "right")) - 1
        stop = min(max(stop, start + 1), start + max_row_count)
        yield rows[start:stop]
        start = stop


class _BatchAccumulator:
    """Sums one query's vectors. Once they have proved to be factored, it uses larger batches."""

    def __init__(self, plan: QueryPlan) -> None:
        self._plan, self._stored_word_count = plan, plan.word_count

    def sum_vectors(
        self, source: "VectorSource", rows: NDArray[np.int64], weighting: Weighting | None
    ) -> NDArray[np.int64]:
        """Return a checked vector."""
        total = np.zeros(self._plan.word_count + 1, np.int64)
        batch_size = _BATCH_WORD_COUNT >> (self._stored_word_count.bit_length() - 1)
        for start in range(0, len(rows), batch_size):
            batch = rows[start : start + batch_size]
            vectors = source.compute_vectors(self._plan, batch)
            if weighting:
                vectors = apply_weighting(vectors, weighting.select_rows(batch))
            total += sum_checked_vectors(vectors, self._plan.clip_norm)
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
    return sum_vectors_with_checksum(source, plan, rows, weighting)[:-1]


def sum_vectors_with_checksum(
    source: "VectorSource",
    plan: QueryPlan,
    rows: NDArray[np.int64],
    weighting: Weighting | None = None,
) -> NDArray[np.int64]:
    return _BatchAccumulator(plan).sum_vectors(source, rows, weighting)


def sum_without_padding(
    source: "VectorSource",
    offsets: NDArray[np.int64],
    plan: QueryPlan,
    rows: NDArray[np.int64],
    weighting: Weighting | None,
) -> Iterator[NDArray[np.int64]]:
    """Yield the one slice of a simulated node that shares its process."""
    [ordered], transaction = _divide_rows(rows, np.diff(offsets), 1), Transaction()
    with transaction.collect_updates():
        total = sum_vectors_with_checksum(source, plan, ordered, weighting)
    transaction.commit_updates()
    yield total


class PaddedSource:
    """One job's state on a node, or on one of its shard_count shards.

    trip_capacity must be at least the sum of `weigh_diaries`. Sources with the same work_id do the
    same work on the same diaries.
    """

    def __init__(
        self,
        create_source: Callable[[Diaries], "VectorSource"],
        diaries: Diaries,
        trip_capacity: int,
        shard_count: int = 1,
        context: PaddingContext | None = None,
        work_id: bytes | None = None,
    ) -> None:
        self._memory_key = work_id or object(), trip_capacity, diaries.resident_count
        self._context = context = context or PaddingContext()
        max_divisor = math.sqrt(trip_capacity / _CALL_OVERHEAD_TRIP_COUNT)
        # A node that sleeps spends CPU time only on its sample.
        max_divisor = max(max_divisor, 1) if context.consumes_cpu else math.inf
        max_divisor = min(max_divisor, _MAX_SAMPLE_DIVISOR)

        def create_sample(resident_count: int, divisor: float) -> Diaries:
            trip_count = math.ceil(trip_capacity / divisor)
            return _create_sample(diaries, resident_count, trip_count, shard_count)

        sample_size = _choose_sample_size(diaries.resident_count, max_divisor)
        sample, self._sample_divisor = create_sample(*sample_size), sample_size[1]
        # Tracing memory is slow, and its estimate need not be tight, so it uses fewer rows.
        self._trace_stride = 2 ** int(math.log2(_MAX_SAMPLE_DIVISOR / max_divisor))
        self._sample_rows = np.arange(sample.resident_count)
        self._sample_trip_count = sample.trip_count
        self._trip_counts = np.diff(diaries.offsets)
        # Only an earlier release stored such a diary. It could outlast the budget of one slice.
        has_overlong_diary = self._trip_counts.max(initial=0) > MAX_DIARY_TRIP_COUNT
        slice_count = max(1, trip_capacity // MINIMUM_TRIP_CAPACITY)
        self._slice_count = 1 if has_overlong_diary else slice_count
        self._reserved_fraction = RESERVED_TRIP_COUNT / trip_capacity
        # The size of the largest possible slice over that of the sample.
        slice_fraction = min(1 / self._slice_count + MAX_DIARY_TRIP_COUNT / trip_capacity, 1)
        self._slice_scale = max(self._sample_divisor * slice_fraction, 1)

        def reserve_memory(factor: int) -> None:
            count, divisor = _choose_sample_size(diaries.resident_count, _MAX_SAMPLE_DIVISOR)
            divisor /= factor
            count = max(count, 2 * math.ceil(diaries.resident_count / divisor / 2) * (factor > 1))
            with check_interruptions(_IntervalTimer(context.cancellation).record_interval):
                need = context.memory.measure_need(
                    (self._memory_key, factor),
                    lambda: create_source(create_sample(count, divisor)),
                    divisor,
                )
            context.memory.reserve_memory(self, self._memory_key, need)

        with contextlib.suppress(MemoryLimitError):
            reserve_memory(1)
        if not context.memory.has_reservation(self):
            # Scaling overstates temporary arrays of a bounded size, less so from a larger sample.
            reserve_memory(_LARGE_SAMPLE_FACTOR)

        timer = _IntervalTimer(context.cancellation)
        with check_interruptions(timer.record_interval):
            self._sample_source, budget_seconds, _ = self._measure_budget(
                lambda: create_source(sample)
            )
        timer.record_interval()
        cache_margin = math.sqrt(trip_capacity / MINIMUM_TRIP_CAPACITY)
        margin = min(max(cache_margin, 1), _MAX_DESIGN_MARGIN)
        stop_seconds = timer.max_seconds * self._sample_divisor * _BUDGET_MARGIN * margin

        def create_real_source() -> "VectorSource":
            source = create_source(diaries)
            release_freed_memory()  # Building the design takes more than any query.
            return source

        self._source = run_padded(
            budget_seconds * margin,
            create_real_source,
            context,
            stop_seconds,
            _DESIGN_ELAPSED_MARGIN,
        )

    def sum_slices(
        self, plan: QueryPlan, rows: NDArray[np.int64], weighting: Weighting | None = None
    ) -> Iterator[NDArray[np.int64]]:
        """Yield checked, clipped sums that add up to that of rows. Another job may run between two.

        A query that is dropped before its last slice changes no state, not even the sample's.
        """
        accumulator, transaction = _BatchAccumulator(plan), Transaction()
        sample_weighting = weighting and create_unit_weighting(len(self._sample_rows))
        with transaction.collect_updates():
            _, budget_seconds, fixed_seconds = self._measure_budget(
                lambda: accumulator.sum_vectors(
                    self._sample_source, self._sample_rows, sample_weighting
                )
            )
        batch_scale = self._choose_batch_scale(plan, sample_weighting)
        is_batched = batch_scale < self._slice_scale
        if is_batched:  # Any two batches that the trip limit ends exceed it together.
            budget_seconds += fixed_seconds * 3 * self._sample_divisor / batch_scale
        limits = (
            int(batch_scale * len(self._sample_rows)),
            int(batch_scale * self._sample_trip_count),
        )
        slices: list[NDArray[np.int64]] = []
        slice_count = min(self._slice_count, len(rows))

        def sum_slice(index: int) -> NDArray[np.int64]:
            if not slices:  # The sort's duration depends on the lengths, so it is padded too.
                slices.extend(_divide_rows(rows, self._trip_counts, self._slice_count))
            batches = [slices[index]]
            if is_batched:
                batches = list(_split_batches(slices[index], self._trip_counts, *limits))
            with transaction.collect_updates():
                total = np.zeros(plan.word_count + 1, np.int64)
                for batch in batches:
                    total += accumulator.sum_vectors(self._source, batch, weighting)
            if index == slice_count - 1:
                transaction.commit_updates()
            return total

        for index in range(slice_count):
            fraction = (1 - self._reserved_fraction) / slice_count
            fraction += 0 if index else self._reserved_fraction
            compute = functools.partial(sum_slice, index)
            yield run_padded(budget_seconds * fraction, compute, self._context)

    def _choose_batch_scale(self, plan: QueryPlan, weighting: Weighting | None) -> float:
        """Return the largest size of a batch over that of the sample, or raise MemoryLimitError.

        It traces the first query of each size, in a transaction that is never committed. A query's
        temporary arrays follow the rows of a batch, and its deferred updates all rows.
        """
        size_class: object = plan.word_count.bit_length(), len(plan.candidates).bit_length()
        if len(plan.candidates) <= 4 * plan.parameter_count:  # An analysis's stages all differ.
            size_class = plan.word_count, hash(plan.statistic)
        rows = self._sample_rows[:: self._trace_stride]
        with Transaction().collect_updates():
            need = self._context.memory.measure_need(
                (self._memory_key, size_class),
                lambda: sum_vectors(self._sample_source, plan, rows, weighting),
                self._trace_stride,
            )
        retained_bytes = self._sample_divisor * need.retained_bytes
        min_scale = max(MAX_DIARY_TRIP_COUNT / self._sample_trip_count, 1)
        scale = (QUERY_BYTES - retained_bytes) / max(need.peak_bytes, 1)
        scale = min(max(scale, min_scale), self._slice_scale)
        need = MemoryNeed(retained_bytes, retained_bytes + scale * need.peak_bytes)
        self._context.memory.check_query_need(self._memory_key, need)
        return scale

    def _measure_budget(self, calibrate: Callable[[], _Result]) -> tuple[_Result, float, float]:
        """Return the result, the budget, and the CPU time that does not grow with the diaries."""
        start_seconds, fixed_start_seconds = time.thread_time(), read_fixed_cost_seconds()
        result = calibrate()
        fixed_seconds = read_fixed_cost_seconds() - fixed_start_seconds
        sample_seconds = time.thread_time() - start_seconds - fixed_seconds
        sample_seconds = max(sample_seconds, _CPU_CLOCK_RESOLUTION_SECONDS)
        budget_seconds = (fixed_seconds + sample_seconds * self._sample_divisor) * _BUDGET_MARGIN
        return result, budget_seconds, fixed_seconds


class _IntervalTimer:
    """Finds the longest CPU time between two interruption points of the sample's work."""

    def __init__(self, cancellation: Cancellation) -> None:
        self._cancellation = cancellation
        self._previous_seconds = time.thread_time() - read_fixed_cost_seconds()
        self.max_seconds = 0.0

    def record_interval(self) -> None:
        if self._cancellation.time_seconds:
            raise JobCancelledError("the job has ended")
        seconds = time.thread_time() - read_fixed_cost_seconds()
        self.max_seconds = max(self.max_seconds, seconds - self._previous_seconds)
        self._previous_seconds = seconds


def _choose_sample_size(resident_count: int, max_divisor: float) -> tuple[int, float]:
    """Return a number of residents that fills the kernels' lanes, and the divisor that it gives."""
    multiple_count = max(resident_count / (max_divisor * _SAMPLE_RESIDENT_MULTIPLE), 1)
    whole_count = math.ceil(multiple_count)
    return whole_count * _SAMPLE_RESIDENT_MULTIPLE, max_divisor * multiple_count / whole_count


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


def run_padded(
    budget_seconds: float,
    compute: Callable[[], _Result],
    context: PaddingContext,
    stop_seconds: float = math.inf,
    elapsed_margin: float = _QUERY_ELAPSED_MARGIN,
) -> _Result:
    """Call compute, and return or raise only once budget_seconds are used up.

    A cancellation reduces the remaining budget to stop_seconds, within which compute must reach an
    interruption point. Stopping any sooner would show whether the real work had ended.
    """
    start_seconds, start_cpu_seconds = time.monotonic(), time.thread_time()
    elapsed_margin = elapsed_margin if context.consumes_cpu else 1
    deadline_seconds = start_seconds + budget_seconds * elapsed_margin
    is_cancelled = False

    def poll_cancellation() -> None:
        nonlocal budget_seconds, deadline_seconds, is_cancelled
        if is_cancelled or not (request_seconds := context.cancellation.time_seconds):
            return
        is_cancelled, cpu_seconds = True, time.thread_time() - start_cpu_seconds
        # The CPU time at the request, if this thread had a constant share of its core.
        elapsed_seconds = max(time.monotonic() - start_seconds, _CPU_CLOCK_RESOLUTION_SECONDS)
        cpu_seconds *= max(request_seconds - start_seconds, 0) / elapsed_seconds
        budget_seconds = min(budget_seconds, cpu_seconds + stop_seconds)
        stop_seconds_elapsed = stop_seconds * elapsed_margin + _CANCELLATION_POLL_SECONDS
        deadline_seconds = min(deadline_seconds, request_seconds + stop_seconds_elapsed)

    def stop_if_cancelled() -> None:
        poll_cancellation()
        if is_cancelled:
            raise JobCancelledError("the job has ended")

    try:
        with check_interruptions(stop_if_cancelled):
            result = compute()
    finally:
        while context.consumes_cpu and time.thread_time() - start_cpu_seconds < budget_seconds:
            _consume_cpu()
            poll_cancellation()
        while (remaining_seconds := deadline_seconds - time.monotonic()) > 0:
            time.sleep(min(remaining_seconds, _CANCELLATION_POLL_SECONDS))
            poll_cancellation()
    stop_if_cancelled()
    return result


def _consume_cpu() -> None:
    hashlib.sha256(_PADDING_BYTES)
