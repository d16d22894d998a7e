"""Runs a handler's slow Python code beside the event loop, with which it shares the GIL."""

import asyncio
import time
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

_IDLE_TIME_FACTOR = 2

_Result = TypeVar("_Result")

_executor = ThreadPoolExecutor(1, "http-background")
_caller_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()


async def run_in_background(function: Callable[[], _Result], caller: str) -> _Result:
    """Call function on the one background thread, which works at most a third of the time.

    The thread's queue holds one function of each caller, so callers take turns.
    """
    elapsed_seconds = 0.0

    def run_function() -> _Result:
        nonlocal elapsed_seconds
        start_time = time.thread_time()
        try:
            return function()
        finally:
            elapsed_seconds = time.thread_time() - start_time

    async with _caller_locks.setdefault(caller, asyncio.Lock()):
        result = asyncio.wrap_future(_executor.submit(run_function))
        _executor.submit(lambda: time.sleep(_IDLE_TIME_FACTOR * elapsed_seconds))
        return await result
