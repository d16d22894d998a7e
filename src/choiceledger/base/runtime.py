"""What every server process shares: the event loop, signals, structured logs and forks."""

import asyncio
import contextlib
import ctypes
import gc
import json
import logging
import os
import signal
import sys
import time
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn

import uvloop

from choiceledger.errors import ChoiceLedgerError

logger = logging.getLogger(__name__)

_PR_SET_PDEATHSIG = 1


class _JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        document = {
            "time": round(record.created, 3),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            document["exception"] = self.formatException(record.exc_info)
        return json.dumps(document)


def read_monotonic_ms() -> float:
    return time.monotonic() * 1000


def run_process(
    main: Coroutine[Any, Any, None], handled_errors: tuple[type[Exception], ...] = ()
) -> None:
    """Run main until SIGTERM or SIGINT, logging JSON lines to standard error.

    An exception in main or in any event loop callback is logged and exits with status 1, because
    the process's state is then unknown, and a restart is always safe. One of handled_errors is
    raised instead. A fault of one connection or one dial is only logged.
    """
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
    try:
        uvloop.run(_supervise(main))
    except handled_errors:
        raise
    except Exception as error:
        is_expected = isinstance(error, ChoiceLedgerError | OSError)
        logger.error("%s", str(error) or type(error).__name__, exc_info=not is_expected)
        sys.exit(1)


def raise_task_exception(task: asyncio.Task[Any]) -> None:
    """As a done callback, this makes the failure of a task that nobody awaits stop the process."""
    if not task.cancelled():
        task.result()


async def _supervise(main: Coroutine[Any, Any, None]) -> None:
    loop, task = asyncio.get_running_loop(), asyncio.create_task(main)
    failures: list[BaseException] = []

    def handle_exception(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        error = context.get("exception")
        # A future or task whose exception nobody read belongs to a connection or a dial, since
        # the tasks that change state are awaited or use raise_task_exception.
        if error is None or context.keys() & {"transport", "protocol", "future"}:
            logger.warning("%s: %r", context["message"], error)
        else:
            failures.append(error)
            task.cancel()

    loop.set_exception_handler(handle_exception)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, task.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await task
    if failures:
        raise failures[0]


def exit_with_parent() -> None:
    """Have Linux kill this process, even if it is stopped, when the thread that started it ends."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


def isolate_forked_child(kept_descriptor: int = 2) -> None:
    """Close the parent's sockets, files and locks, but not kept_descriptor or the standard streams.

    The child's own files reuse their numbers, so no inherited finalizer may close one, and no
    signal may write to the event loop's. The child leaves SIGINT and SIGTERM to its parent.
    """
    exit_with_parent()
    gc.freeze()
    signal.set_wakeup_fd(-1)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    os.closerange(3, kept_descriptor)
    os.closerange(kept_descriptor + 1, os.sysconf("SC_OPEN_MAX"))


async def run_periodically(interval_ms: float, function: Callable[[], None]) -> NoReturn:
    while True:
        function()
        await asyncio.sleep(interval_ms / 1000)
