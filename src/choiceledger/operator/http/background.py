"""Runs a handler's slow Python code beside the event loop, with which it shares the GIL."""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

_IDLE_TIME_FACTOR = 2

_Result = TypeVar("_Result")

_executor = ThreadPoolExecutor(1, "http-background")


async def run_in_background(function: Callable[[], _Result]) -> _Result:
    """Call function on the one background thread, which works at most a third of the time."""
    elapsed_seconds = 0.0

    def run_function() -> _Result:
        nonlocal elapsed_seconds
        start_time = time.thread_time()
        try:
            return function()
        finally:
            elapsed_seconds = time.thread_time() - start_time

    result = asyncio.wrap_future(_executor.submit(run_function))
    _executor.submit(lambda: time.sleep(_IDLE_TIME_FACTOR * elapsed_seconds))
    return await result
