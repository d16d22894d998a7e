"""Runs the coroutines of a process that needs all of them."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any


async def run_until_first_exit(
    coroutines: Iterable[Coroutine[Any, Any, object]], stop: Callable[[], None] = lambda: None
) -> None:
    """Once any coroutine ends, call stop at once, cancel the others and raise its exception."""

    async def run_coroutine(coroutine: Coroutine[Any, Any, object]) -> None:
        try:
            await coroutine
        finally:
            stop()

    tasks = [asyncio.create_task(run_coroutine(coroutine)) for coroutine in coroutines]
    try:
        finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in finished_tasks:
            task.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
