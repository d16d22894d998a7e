"""Background processes that outlive the command that started them."""

import contextlib
import signal
import sys
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import psutil

_TERMINATION_TIMEOUT_SECONDS = 10.0
_POLL_INTERVAL_SECONDS = 0.02
_START_TIME_TOLERANCE_SECONDS = 0.1


@dataclass(frozen=True)
class PidFile:
    """Identifies a process by pid and start time, because the kernel reuses pids."""

    path: Path

    def record_process(self, pid: int) -> None:
        self.path.write_text(f"{pid} {_get_start_time(psutil.Process(pid))}\n")

    def find_process(self) -> psutil.Process | None:
        """Return the recorded process unless it has exited."""
        try:
            pid, start_time = self.path.read_text().split()
            process = psutil.Process(int(pid))
            difference = abs(_get_start_time(process) - float(start_time))
        except (FileNotFoundError, ValueError, psutil.NoSuchProcess):
            return None
        is_recorded_process = difference < _START_TIME_TOLERANCE_SECONDS
        return process if is_recorded_process and get_state(process) != "stopped" else None


def _get_start_time(process: psutil.Process) -> float:
    """Return seconds since boot, which an adjustment of the wall clock leaves unchanged."""
    return float(process.create_time() - psutil.boot_time())


def get_state(process: psutil.Process | None) -> str:
    """Return "running", "paused" (by SIGSTOP) or "stopped". A zombie is stopped."""
    with contextlib.suppress(psutil.NoSuchProcess):
        if process and process.is_running():
            status = process.status()
            has_exited = status in (psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)
            # The status is the main thread's. Locks and ports are held until the last thread exits.
            if not has_exited or process.num_threads() > 1:
                return "paused" if status == psutil.STATUS_STOPPED else "running"
    return "stopped"


def format_command(module: str, *arguments: object) -> list[str]:
    """Return the command line that runs module in this interpreter."""
    # -P keeps the working directory's files from shadowing imports.
    return [sys.executable, "-P", "-m", module, *map(str, arguments)]


def stop_processes(processes: Iterable[psutil.Process]) -> None:
    """Terminate processes, paused ones included, and return once they have exited."""
    remaining = list(processes)
    for signal_numbers in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
        for process in remaining:
            with contextlib.suppress(psutil.NoSuchProcess):
                for signal_number in signal_numbers:
                    process.send_signal(signal_number)
        deadline = time.monotonic() + _TERMINATION_TIMEOUT_SECONDS
        while remaining and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_SECONDS)
            remaining = [process for process in remaining if get_state(process) != "stopped"]
