"""The entry point of an operator's child processes. Standard input is the parent's channel.

Each kind imports only what it runs, which keeps its start short.
"""

import logging
import os
import socket
import sys
from collections.abc import Callable
from typing import Any

from choiceledger.base.runtime import exit_with_parent, run_process
from choiceledger.operator.runtime.channel import Channel
from choiceledger.operator.source_digest import (
    DIGEST_VARIABLE,
    REPLACED_EXIT_CODE,
    compute_source_digest,
)


def main() -> None:
    # A child also exits when its channel closes, but a stopped or busy one would not notice that.
    exit_with_parent()
    run_process(_run_child(sys.argv[1]))


async def _run_child(kind: str) -> None:
    if os.environ.get(DIGEST_VARIABLE) != compute_source_digest():
        # The pickles and the plans of two releases do not agree, and a job would pay for that.
        logging.getLogger(__name__).error("Another release is installed; restart this operator")
        os._exit(REPLACED_EXIT_CODE)  # The parent kills a child whose channel closes earlier.
    connection = socket.fromfd(sys.stdin.fileno(), socket.AF_UNIX, socket.SOCK_STREAM)
    match kind:
        case "planner":
            from choiceledger.operator.workers.planning import PlannerWorker
            from choiceledger.tasks.registry import create_planner

            await _run_worker(PlannerWorker(create_planner).handle_message, connection)
        case "mask":
            from choiceledger.operator.workers.masking import MaskWorker

            await _run_worker(MaskWorker().handle_message, connection)
        case "http":
            from choiceledger.operator.http.process import run_http_process

            await run_http_process(connection)
        case _:
            raise ValueError(f"unknown {kind=}")


async def _run_worker(handle_message: Callable[[Any], object], connection: socket.socket) -> None:
    channel = Channel()
    async for message in channel.receive_messages(connection):
        if (result := handle_message(message)) is not None:
            channel.send_message(result)
            await channel.flush_messages()


if __name__ == "__main__":
    main()
