"""Separates the temporary arrays of a bounded size from those that grow with the diaries.

A node traces a job's allocations on a small sample and multiplies the result
(node/scoring/memory.py). It multiplies those of the blocks that are marked here by less.
"""

import contextlib
import math
from collections.abc import Callable, Iterator
from contextvars import ContextVar

# Called at the end of each phase, with the arguments of `count_as_bounded_memory`.
phase_recorder: ContextVar[Callable[[float, int], None]] = ContextVar("phase_recorder")


@contextlib.contextmanager
def count_as_bounded_memory(max_growth_factor: float, growing_bytes: int = 0) -> Iterator[None]:
    """Mark a block whose allocations grow by at most max_growth_factor on any larger diaries.

    growing_bytes bounds any that grow with the diaries instead. What the block leaves
    allocated counts as growing too. Blocks must not be nested.
    """
    record_phase = phase_recorder.get(lambda *_: None)
    record_phase(math.inf, 0)
    yield
    record_phase(max_growth_factor, growing_bytes)
