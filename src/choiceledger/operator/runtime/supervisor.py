"""Keeps one child process of an operator running. `child.py` is the child's entry point."""

import asyncio
import contextlib
import logging
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from choiceledger.operator.runtime.channel import Channel
from choiceledger.operator.source_digest import (
    DIGEST_VARIABLE,
    REPLACED_EXIT_CODE,
    compute_source_digest,
)

logger = logging.getLogger(__name__)

_SOURCE_DIGEST = compute_source_digest()
_MIN_START_INTERVAL_SECONDS = 1.0
_EXIT_POLL_INTERVAL_SECONDS = 0.01


class ChildSupervisor:
    """Each child has its own channel, and inherits inherited_descriptors.

    Attributes:
        is_code_replaced: whether the last child exited because another release is installed.
    """

    def __init__(self, kind: str, inherited_descriptors: Sequence[int] = ()) -> None:
        self.is_code_replaced = False
        self._kind = kind
        self._inherited_descriptors = inherited_descriptors
        self._channel = Channel()
        self._process: subprocess.Popen[bytes] | None = None

    def send_message(self, message: object) -> None:
        self._channel.send_message(message)

    def kill_process(self) -> None:
        if self._process:
            self._process.kill()

    async def run(
        self, handle_message: Callable[[Any], None], handle_exit: Callable[[], None]
    ) -> NoReturn:
        """Run children until cancelled. Messages from handle_exit onward go to the next child."""
        while True:
            restart_time = time.monotonic() + _MIN_START_INTERVAL_SECONDS
            try:
                process, connection = self._start_process()
            except OSError as error:
                logger.error("Cannot start the %s process: %s", self._kind, error)
            else:
                await self._serve_process(process, connection, handle_message)
            self._channel = Channel()
            handle_exit()
            await asyncio.sleep(restart_time - time.monotonic())

    def _start_process(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        connection, child_connection = socket.socketpair()
        with child_connection, contextlib.ExitStack() as stack:
            stack.enter_context(connection)
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "choiceledger.operator.child", self._kind],
                stdin=child_connection.fileno(),
                env={**os.environ, DIGEST_VARIABLE: _SOURCE_DIGEST},
                pass_fds=self._inherited_descriptors,
                process_group=0,  # A terminal's Ctrl-C then reaches only the parent.
            )
            stack.pop_all()
        return self._process, connection

    async def _serve_process(
        self,
        process: subprocess.Popen[bytes],
        connection: socket.socket,
        handle_message: Callable[[Any], None],
    ) -> None:
        try:
            async for message in self._channel.receive_messages(connection):
                self.is_code_replaced = False
                handle_message(message)
            process.kill()
            while process.poll() is None:
                await asyncio.sleep(_EXIT_POLL_INTERVAL_SECONDS)
        finally:
            process.kill()
            process.wait()
        self.is_code_replaced = process.returncode == REPLACED_EXIT_CODE
        logger.error("Restarting the %s process after exit code %d", self._kind, process.returncode)
