"""A temporary directory and background processes that do not outlive their owner.

A process that receives SIGKILL cannot clean up, so a watchdog process does it in every case. The
watchdog creates the directory and reads a pipe that only the owner holds open. At end of file it
stops the processes that inherited the workspace's environment variable, and deletes the directory.
"""

import contextlib
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from choiceledger.errors import ChoiceLedgerError
from choiceledger.simulation.local.processes import format_command, get_state, stop_processes


@dataclass(frozen=True)
class Workspace:
    """A process started with environment, and all of its descendants, belong to the workspace."""

    directory: Path
    environment: dict[str, str]


@contextlib.contextmanager
def open_workspace() -> Iterator[Workspace]:
    variable_name = f"CHOICELEDGER_WORKSPACE_{secrets.token_hex(8)}"
    # Its own session keeps the watchdog out of reach of signals to the owner's process group.
    with subprocess.Popen(
        format_command(__name__, variable_name),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as watchdog:
        assert watchdog.stdin and watchdog.stdout
        try:
            if not (directory := watchdog.stdout.readline().removesuffix("\n")):
                raise ChoiceLedgerError("cannot create a temporary directory")
            yield Workspace(Path(directory), {**os.environ, variable_name: directory})
        finally:
            watchdog.stdin.close()
            watchdog.wait()


def _find_members(variable_name: str) -> list[psutil.Process]:
    return [
        process
        for process in psutil.process_iter(["environ"])
        if variable_name in (process.info["environ"] or {}) and get_state(process) != "stopped"
    ]


def _run_watchdog(variable_name: str) -> None:
    directory = tempfile.mkdtemp(prefix="choiceledger-")
    try:
        with contextlib.suppress(BrokenPipeError):
            os.write(sys.stdout.fileno(), os.fsencode(directory) + b"\n")
        sys.stdin.read()
    finally:
        # A member can fork between the scan and its termination.
        while members := _find_members(variable_name):
            stop_processes(members)
        shutil.rmtree(directory)


if __name__ == "__main__":
    _run_watchdog(sys.argv[1])
