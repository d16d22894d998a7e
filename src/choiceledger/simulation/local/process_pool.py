"""A parallel map whose workers do not outlive their parent."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

_Result = TypeVar("_Result")


def map_in_processes(
    function: Callable[..., _Result], *iterables: Iterable[Any], process_count: int
) -> list[_Result]:
    """Return list(map(function, *iterables)), computed here if process_count is below 2."""
    if process_count < 2:
        return list(map(function, *iterables))
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(process_count, context, _initialize_worker) as pool:
        return list(pool.map(function, *iterables))


def _initialize_worker() -> None:
    # On Ctrl-C the parent cancels the remaining tasks, so a worker has nothing to report.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    """Without this, the workers of a killed parent wait for a task for ever."""
    parent = multiprocessing.parent_process()
    assert parent
    parent.join()
    os._exit(1)
