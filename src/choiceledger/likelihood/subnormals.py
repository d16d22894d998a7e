"""Keeps the time of floating-point arithmetic independent of its operands."""

from collections.abc import Iterator
from contextlib import contextmanager

from choiceledger.likelihood.compilation import compile_cached
from choiceledger.likelihood.kernel.simd import FLUSH_SUBNORMALS, exchange_float_mode


@contextmanager
def flush_subnormals() -> Iterator[None]:
    """Make this thread treat subnormal numbers, on which processors are slow, as zero."""
    previous_mode = _exchange_mode(FLUSH_SUBNORMALS)
    try:
        yield
    finally:
        _exchange_mode(previous_mode)


@compile_cached
def _exchange_mode(mode: int) -> int:
    return int(exchange_float_mode(mode))
