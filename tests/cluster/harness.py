"""Drives a cluster of real processes through the command line and the Python API."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from choiceledger.client.client import Client
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import UnavailableError
from choiceledger.client.resident import ResidentClient
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.processes import format_command, get_state
from choiceledger.simulation.resident_keys import derive_resident_seed
from tests.cluster.population import PURPOSE

# Generous, because a timeout only ends a test that has already failed.
TIMEOUT_SECONDS = 180

_Value = TypeVar("_Value")


def run_command(
    *arguments: object, environment: Mapping[str, str] | None = None, timeout_seconds: float = 600
) -> subprocess.CompletedProcess[str]:
    """Run `choiceledger ARGUMENTS`."""
    return subprocess.run(
        format_command("choiceledger", *arguments),
        env=environment,
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
    )


def get_error_line(result: subprocess.CompletedProcess[str]) -> str:
    """Assert that a command failed without a traceback, and return its cause."""
    assert result.returncode != 0, result.stdout
    assert "Traceback" not in result.stderr, result.stderr
    error_line = result.stderr.splitlines()[-1]
    if error_line.startswith("{"):  # A server logs its cause.
        record = json.loads(error_line)
        assert record["level"] == "error", result.stderr
        return record["message"]
    assert error_line.startswith("Error: "), result.stderr
    return error_line


def wait_until(get_value: Callable[[], _Value], timeout_seconds: float = TIMEOUT_SECONDS) -> _Value:
    """Return the first true result of get_value."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"the condition is false after {timeout_seconds} s"
        time.sleep(0.05)
    return value


def read_files(directory: Path) -> dict[Path, bytes]:
    """Start again if a running process renames a file between the listing and the read."""

    def read_listed_files() -> dict[Path, bytes]:
        try:
            return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
        except FileNotFoundError:
            return {}

    return wait_until(read_listed_files)


class RunningCluster:
    """Processes are named operator-N, relay-N and after the diary files."""

    def __init__(
        self,
        directory: Path,
        population_directory: Path,
        environment: Mapping[str, str],
        *options: object,
    ) -> None:
        """Run `local up` with options, or `local start` if directory holds a cluster."""
        self.directory = directory
        self.config_path = directory / "client.toml"
        self.model_path = population_directory / "model.toml"
        self.environment = {**environment, "CHOICELEDGER_CONFIG": str(self.config_path)}
        if (directory / "cluster.json").exists():
            self.start_processes()
        else:
            self.run_json("local", "up", directory, "--population", population_directory, *options)
        self.layout = Cluster.load(directory)
        self.client = Client(self.config_path, progress=False)
        self._resident_connection = Connection.from_config(load_config(self.config_path), None)

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return run_command(*arguments, environment=self.environment)

    def run_json(self, *arguments: object) -> Any:
        """Run a command that must succeed, and return its JSON output."""
        result = self.run_command(*arguments, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    # Processes

    def list_processes(self) -> list[dict[str, Any]]:
        return self.run_json("local", "status", self.directory)["processes"]

    def wait_for_leader(self) -> str:
        [name] = wait_until(lambda: [p["name"] for p in self.list_processes() if p["is_leader"]])
        return name

    def send_signal(self, signal_number: int, *names: str) -> None:
        for name in names:
            process = self.layout.get_pid_file(name).find_process()
            assert process, f"{name} is not running:\n{self.read_log(name)}"
            os.kill(process.pid, signal_number)

    def kill_processes(self, *names: str) -> None:
        self.send_signal(signal.SIGKILL, *names)
        for name in names:
            self.wait_for_exit(name)

    def wait_for_exit(self, name: str) -> None:
        wait_until(lambda: self.layout.get_pid_file(name).find_process() is None)

    def start_processes(self, *names: str) -> list[str]:
        return self.run_json("local", "start", self.directory, *names)["started"]

    def stop_processes(self) -> None:
        self.run_json("local", "down", self.directory)

    def copy_directory(self, name: str) -> Path:
        """Return a copy of a process's data directory, as a disk snapshot would take it."""
        copy = Path(tempfile.mkdtemp(dir=self.directory.parent)) / name
        self.send_signal(signal.SIGSTOP, name)
        wait_until(lambda: get_state(self.layout.get_pid_file(name).find_process()) == "paused")
        # An operator's forked snapshot writer is not paused, and may rename its temporary file.
        ignore = shutil.ignore_patterns(".snapshot.cache.*.tmp")
        shutil.copytree(self.layout.get_data_directory(name), copy, ignore=ignore)
        self.send_signal(signal.SIGCONT, name)
        return copy

    def replace_directory(self, name: str, copy: Path | None) -> None:
        """Replace a stopped process's data directory with copy, or delete it."""
        shutil.rmtree(self.layout.get_data_directory(name))
        if copy:
            shutil.copytree(copy, self.layout.get_data_directory(name))

    def read_log(self, name: str) -> str:
        return self.layout.get_log_path(name).read_text()

    # Jobs and the audit

    def format_fit_arguments(self, *, iteration_count: int) -> list[object]:
        budget = ["--purpose", PURPOSE, "--epsilon", 50]
        return ["fit", self.model_path, *budget, "--iterations", iteration_count]

    def submit_job(
        self, *, epsilon: float = 50, iteration_count: int | None = None, purpose: str = PURPOSE
    ) -> str:
        return self.client.submit_fit(
            self.model_path, purpose=purpose, epsilon=epsilon, iterations=iteration_count
        ).job_id

    def fit_model(self, **options: Any) -> dict[str, Any]:
        return self.wait_for_result(self.submit_job(**options))

    def get_job(self, job_id: str) -> dict[str, Any]:
        return msgspec.to_builtins(self.client.get_job(job_id))

    def wait_for_job(self, job_id: str, predicate: Callable[[dict], bool]) -> dict[str, Any]:
        """Return the first reading that satisfies predicate. Refused reads are repeated."""

        def read_matching_job() -> dict[str, Any] | None:
            with contextlib.suppress(UnavailableError):
                if predicate(job := self.get_job(job_id)):
                    return job
                assert job["state"] in ("running", "paused"), job
            return None

        return wait_until(read_matching_job)

    def wait_for_result(self, job_id: str) -> dict[str, Any]:
        return self.wait_for_job(job_id, lambda job: job["state"] == "finished")

    def wait_for_cohort(self, job_id: str, cohort_size: int) -> dict[str, Any]:
        """Return a step that was opened after this call and has cohort_size residents."""
        step = self.wait_for_step(job_id, 0)["step"]
        return self.wait_for_job(
            job_id, lambda job: job["step"] > step + 1 and job["cohort_size"] == cohort_size
        )

    def wait_for_step(self, job_id: str, step: int) -> dict[str, Any]:
        return self.wait_for_job(job_id, lambda job: job["step"] >= step)

    def connect_resident(self, resident_id: str) -> ResidentClient:
        seed = derive_resident_seed(self.layout.resident_secret, resident_id)
        return ResidentClient(seed, self._resident_connection)

    def get_consent(self, resident_id: str) -> dict[str, Any]:
        return self.run_json("consent", "show", resident_id)

    def export_ledger(self) -> Path:
        """Export the ledger, verify the export and return its path."""
        export_path = self.directory / "ledger.export"
        export_path.unlink(missing_ok=True)
        self.run_json("audit", "export", export_path)
        self.run_json("audit", "verify", export_path)
        return export_path

    def list_queries(self, job_id: str, resident_id: str | None = None) -> list[dict[str, Any]]:
        """Return the job's steps from a fresh, verified export."""
        options = ["--resident", resident_id] if resident_id else []
        result = self.run_command(
            "audit", "queries", self.export_ledger(), "--job", job_id, *options
        )
        assert result.returncode == 0, result.stderr
        return [json.loads(line) for line in result.stdout.splitlines()]
