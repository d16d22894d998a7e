"""Decides from public values alone whether a job's work fits into a node's memory.

A researcher sees whether a node answers, and chooses how much memory a trip takes. So a node never
tries whether its diaries fit. It traces the same work on the calibration sample (padding.py),
scales the result to its trip capacity, and declines unless all of its jobs would fit at that size.
"""

import gc
import math
import tracemalloc
import weakref
from collections.abc import Callable, Hashable
from typing import NamedTuple

import psutil

from choiceledger.errors import ChoiceLedgerError
from choiceledger.model.interruptions import check_interruptions
from choiceledger.node.host import MemorySizes, read_memory_limits

# For threads' stacks, links, the store's manifest, the kernels' scratch and retained free memory.
_OVERHEAD_BYTES = 48 * 2**20
# For fragmentation of the heap.
_NEED_MARGIN = 1.25
# This part of the free memory is kept for the sample of the next job.
_SAMPLE_FRACTION = 1 / 8
_MAX_CACHED_NEED_COUNT = 256


class MemoryLimitError(ChoiceLedgerError):
    """The jobs' arrays could exceed the node's memory if its diaries filled its trip capacity."""


class MemoryNeed(NamedTuple):
    """peak_bytes includes retained_bytes, which stay allocated after the work.

    Unless is_complete, the sample itself did not fit, and peak_bytes is only a lower bound.
    """

    retained_bytes: float
    peak_bytes: float
    is_complete: bool = True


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
        self.process_count = 1

    def measure_need(
        self, key: Hashable, compute: Callable[[], object], scale: float
    ) -> MemoryNeed:
        """Return what compute would allocate on scale times as many trips and residents.

        Equal keys share one trace. A declined query is repeated every few seconds, and before
        Python 3.12.5 each trace leaks about 10 KiB.
        """
        if need := self._needs.get(key):
            if need.is_complete:
                return need
            self.check_need(need)
        self._needs[key] = need = self._trace_need(compute, scale)
        if len(self._needs) > _MAX_CACHED_NEED_COUNT:
            del self._needs[next(iter(self._needs))]
        if not need.is_complete:
            raise _create_error(need.peak_bytes, self._compute_unreserved_bytes())
        return need

    def _trace_need(self, compute: Callable[[], object], scale: float) -> MemoryNeed:
        max_bytes = self._compute_unreserved_bytes() / 2

        def check_sample() -> None:
            if tracemalloc.get_traced_memory()[1] > max_bytes:
                raise MemoryError

        tracemalloc.stop()  # An earlier trace would count towards the peak.
        tracemalloc.start()
        try:
            with check_interruptions(check_sample):
                _result = compute()
            retained_bytes, peak_bytes = tracemalloc.get_traced_memory()
        except MemoryError:
            return MemoryNeed(0, scale * max(max_bytes, 1), is_complete=False)
        finally:
            tracemalloc.stop()
        return MemoryNeed(scale * retained_bytes, scale * peak_bytes)

    def check_need(self, need: MemoryNeed) -> None:
        """Raise MemoryLimitError unless need fits beside the arrays that jobs retain."""
        free_bytes = self._compute_free_bytes()
        for _ in range(2):
            total_bytes = need.peak_bytes + sum(self._retained_bytes.values())
            if _NEED_MARGIN * total_bytes <= (1 - _SAMPLE_FRACTION) * free_bytes:
                return
            gc.collect()  # A cycle may still refer to an ended job.
        raise _create_error(total_bytes, free_bytes)

    def reserve_memory(self, owner: object, need: MemoryNeed) -> None:
        """Check need, and count its retained_bytes for as long as owner exists."""
        self.check_need(need)
        self._retained_bytes[owner] = need.retained_bytes

    def has_reservation(self, owner: object) -> bool:
        return owner in self._retained_bytes

    def _compute_unreserved_bytes(self) -> float:
        return self._compute_free_bytes() - _NEED_MARGIN * sum(self._retained_bytes.values())

    def _compute_free_bytes(self) -> float:
        limits, used = read_memory_limits(), self._initial_sizes
        shared_bytes = (limits.physical_bytes - used.physical_bytes) / self.process_count
        return min(limits.virtual_bytes - used.virtual_bytes, shared_bytes) - _OVERHEAD_BYTES


def _create_error(need_bytes: float, free_bytes: float) -> MemoryLimitError:
    required_mib = math.ceil(_NEED_MARGIN * need_bytes / (1 - _SAMPLE_FRACTION) / 2**20)
    return MemoryLimitError(
        f"at the trip capacity, this process's jobs need at least {required_mib} MiB, and its "
        f"limit leaves {max(free_bytes, 0) / 2**20:.0f} MiB; add memory or lower --trip-capacity"
    )
