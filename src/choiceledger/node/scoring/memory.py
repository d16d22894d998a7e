"""Decides from public values alone whether a job's work fits into a node's memory.

A researcher sees whether a node answers, and chooses how much memory a trip takes. So a node never
tries whether its diaries fit. It traces the same work on the calibration sample (padding.py),
scales the result to its trip capacity, and declines unless all of its jobs would fit at that size.
"""

import gc
import math
import time
import tracemalloc
import weakref
from collections.abc import Callable, Hashable
from typing import NamedTuple

import psutil

from choiceledger.base.bounded_memory import phase_recorder
from choiceledger.errors import ChoiceLedgerError
from choiceledger.model.data.interruptions import check_interruptions
from choiceledger.node.host import MemorySizes, read_memory_limits

# For threads' stacks, links, the store's manifest, the kernels' scratch and retained free memory.
_OVERHEAD_BYTES = 48 * 2**20
# For fragmentation of the heap.
_NEED_MARGIN = 1.25
# This part of the free memory is kept for the sample of the next job.
_SAMPLE_FRACTION = 1 / 8
_MAX_CACHED_NEED_COUNT = 256
# A trace also counts what other threads allocate meanwhile, so a decline's traces expire.
_CACHE_SECONDS = 600
# What the largest ordinary job, a screen of 20 terms against 40 parameters, needs: for each trip of
# capacity, and for each process that works on it.
_TYPICAL_TRIP_BYTES, _TYPICAL_PROCESS_BYTES = 900, 300 * 2**20
# Admission keeps this much for later queries, and a larger query is divided into batches that fit
# it. So a job is declined at its first query, before any charge.
QUERY_BYTES = 80 * 2**20


class MemoryLimitError(ChoiceLedgerError):
    """The jobs' arrays could exceed the node's memory if its diaries filled its trip capacity."""


class MemoryNeed(NamedTuple):
    """peak_bytes includes retained_bytes, which stay allocated after the work.

    Unless is_complete, the sample itself did not fit, and peak_bytes is only a lower bound.
    """

    retained_bytes: float
    peak_bytes: float
    is_complete: bool = True


class _ScaledPeak:
    """The peak of the current trace on scale times as many trips and residents."""

    def __init__(self, scale: float) -> None:
        self._scale, self._start_bytes = scale, 0
        self.peak_bytes = 0.0

    def record_phase(self, max_growth_factor: float = math.inf, growing_bytes: int = 0) -> None:
        current_bytes, peak_bytes = tracemalloc.get_traced_memory()
        own_bytes = min(self._scale, max_growth_factor) * (peak_bytes - self._start_bytes)
        scaled_bytes = self._scale * (self._start_bytes + growing_bytes)
        self.peak_bytes = max(self.peak_bytes, scaled_bytes + own_bytes)
        self._start_bytes = current_bytes
        tracemalloc.reset_peak()


class MemoryBudget:
    """Create it before loading the store, so that no diary affects the memory that counts as used.

    Attributes:
        process_count: the number of processes that divide the limit, each with a copy of this.
    """

    def __init__(self) -> None:
        usage = psutil.Process().memory_info()
        self._initial_sizes = MemorySizes(usage.vms, usage.rss - getattr(usage, "shared", 0))
        self._retained_bytes = weakref.WeakKeyDictionary[object, float]()
        self._needs: dict[Hashable, MemoryNeed] = {}
        # The largest temporary need of a query so far, by job key, and each owner's job key.
        self._query_peak_bytes: dict[Hashable, float] = {}
        self._job_keys = weakref.WeakKeyDictionary[object, Hashable]()
        self._cache_expiry_seconds = time.monotonic() + _CACHE_SECONDS
        self._has_declined = False
        self.process_count = 1

    def count_affordable_processes(self, trip_capacity: int) -> int:
        """Return how many shards leave room for one ordinary job, and at least 1.

        trip_capacity is the sum over the shards.
        """
        free_bytes = read_memory_limits().physical_bytes - self._initial_sizes.physical_bytes
        spare_bytes = free_bytes - _TYPICAL_TRIP_BYTES * trip_capacity
        return max(1, int(spare_bytes // _TYPICAL_PROCESS_BYTES))

    def measure_need(
        self, key: Hashable, compute: Callable[[], object], scale: float
    ) -> MemoryNeed:
        """Return what compute would allocate on scale times as many trips and residents.

        Equal keys share one trace. A declined query is repeated every few seconds, and before
        Python 3.12.5 each trace leaks about 10 KiB.
        """
        if self._has_declined and time.monotonic() > self._cache_expiry_seconds:
            self._cache_expiry_seconds = time.monotonic() + _CACHE_SECONDS
            self._needs, self._query_peak_bytes, self._has_declined = {}, {}, False
        if need := self._needs.get(key):
            if need.is_complete:
                return need
            self.check_need(need)
        self._needs[key] = need = self._trace_need(compute, scale)
        if len(self._needs) > _MAX_CACHED_NEED_COUNT:
            del self._needs[next(iter(self._needs))]
        if not need.is_complete:
            raise self._create_error(need.peak_bytes, self._compute_unreserved_bytes())
        return need

    def _trace_need(self, compute: Callable[[], object], scale: float) -> MemoryNeed:
        max_bytes = self._compute_unreserved_bytes() / 2

        def check_sample() -> None:
            if tracemalloc.get_traced_memory()[1] > max_bytes:
                raise MemoryError

        peak = _ScaledPeak(scale)
        token = phase_recorder.set(peak.record_phase)
        tracemalloc.stop()  # An earlier trace would count towards the peak.
        tracemalloc.start()
        try:
            with check_interruptions(check_sample):
                _result = compute()
            peak.record_phase()
            retained_bytes, _ = tracemalloc.get_traced_memory()
        except MemoryError:
            return MemoryNeed(0, scale * max(max_bytes, 1), is_complete=False)
        finally:
            tracemalloc.stop()
            phase_recorder.reset(token)
        return MemoryNeed(scale * retained_bytes, peak.peak_bytes)

    def check_need(self, need: MemoryNeed) -> None:
        """Raise MemoryLimitError unless need fits beside the arrays that jobs retain."""
        free_bytes = self._compute_free_bytes()
        for _ in range(2):
            total_bytes = need.peak_bytes + sum(self._retained_bytes.values())
            if _NEED_MARGIN * total_bytes <= (1 - _SAMPLE_FRACTION) * free_bytes:
                return
            gc.collect()  # A cycle may still refer to an ended job.
        raise self._create_error(total_bytes, free_bytes)

    def check_query_need(self, job_key: Hashable, need: MemoryNeed) -> None:
        """Check need, and keep room for it from now on whenever that job is admitted."""
        peaks = self._query_peak_bytes
        peaks[job_key] = max(need.peak_bytes, peaks.pop(job_key, 0))
        if len(peaks) > _MAX_CACHED_NEED_COUNT:
            del peaks[next(iter(peaks))]
        self.check_need(need)

    def reserve_memory(self, owner: object, job_key: Hashable, need: MemoryNeed) -> None:
        """Check need, and count its retained_bytes for as long as owner exists.

        A job is not admitted if its arrays would displace a query of its own or of another job.
        """
        keys = job_key, *self._job_keys.values()
        query_bytes = max(QUERY_BYTES, *(self._query_peak_bytes.get(key, 0) for key in keys))
        peak_bytes = max(need.peak_bytes, need.retained_bytes + query_bytes)
        self.check_need(need._replace(peak_bytes=peak_bytes))
        self._retained_bytes[owner], self._job_keys[owner] = need.retained_bytes, job_key

    def has_reservation(self, owner: object) -> bool:
        return owner in self._retained_bytes

    def _compute_unreserved_bytes(self) -> float:
        return self._compute_free_bytes() - _NEED_MARGIN * sum(self._retained_bytes.values())

    def _compute_free_bytes(self) -> float:
        limits, used = read_memory_limits(), self._initial_sizes
        shared_bytes = (limits.physical_bytes - used.physical_bytes) / self.process_count
        return min(limits.virtual_bytes - used.virtual_bytes, shared_bytes) - _OVERHEAD_BYTES

    def _create_error(self, need_bytes: float, free_bytes: float) -> MemoryLimitError:
        self._has_declined = True
        missing_bytes = _NEED_MARGIN * need_bytes / (1 - _SAMPLE_FRACTION) - free_bytes
        missing_mib = max(1, math.ceil(self.process_count * missing_bytes / 2**20))
        return MemoryLimitError(
            f"at the trip capacity, this job needs at least {missing_mib} MiB more than the node's "
            "limit and its other jobs leave; add memory or lower --trip-capacity"
        )
