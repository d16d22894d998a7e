"""The whole job on one machine: generate, start, fit under churn, audit and stop."""

import contextlib
import functools
import math
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from choiceledger.api.jobs import JobStatus
from choiceledger.client.audit import export_ledger
from choiceledger.client.client import Client
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger.audit.verifier import AuditReport, verify_export
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.cluster_status import require_running
from choiceledger.simulation.local.processes import format_command
from choiceledger.simulation.local.workspace import Workspace, open_workspace
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS
from choiceledger.transport.identity import Role

OFFLINE_FRACTION = 0.03
REVOCATIONS_PER_HOUR = 1000


class DemoError(ChoiceLedgerError):
    """A phase of the demonstration failed."""


class DemoResult(msgspec.Struct, frozen=True):
    job: JobStatus
    truth: dict[str, float]
    audit: AuditReport
    phase_seconds: dict[str, float]

    def compute_rms_standardized_error(self) -> float | None:
        """Return the root mean square of (estimate - generating value) / standard error."""
        squares = []
        for name, parameter in self.job.parameters.items():
            if not parameter.standard_error:
                return None
            error = parameter.estimate - self.truth[name]
            squares.append((error / parameter.standard_error) ** 2)
        return math.sqrt(sum(squares) / len(squares))


def run_demo(
    preset: str,
    seed: int,
    iteration_count: int | None,
    report_progress: Callable[[str], None],
    nodes_per_process: int = 1,
) -> DemoResult:
    spec = PRESETS[preset]
    phase_seconds: dict[str, float] = {}

    @contextlib.contextmanager
    def time_phase(name: str, description: str) -> Iterator[None]:
        report_progress(description)
        start_time = time.monotonic()
        yield
        phase_seconds[name] = round(time.monotonic() - start_time, 3)

    with contextlib.ExitStack() as stack:
        workspace = stack.enter_context(open_workspace())
        population, cluster = workspace.directory / "population", workspace.directory / "cluster"
        size = f"{spec.trip_count:,} trips of {spec.resident_count:,} residents"
        with time_phase("synth", f"Generating {size} on {spec.node_count:,} nodes"):
            command = ["synth", "--preset", preset, "--seed", seed, "--output", population]
            _run_command(workspace, command, report_progress)
        with time_phase("up", "Starting the cluster"):
            command = ["local", "up", cluster, "--population", population]
            command += ["--nodes-per-process", nodes_per_process]
            command += ["--offline-fraction", OFFLINE_FRACTION]
            command += ["--revocations-per-hour", REVOCATIONS_PER_HOUR]
            _run_command(workspace, command, report_progress)
        churn = f"{OFFLINE_FRACTION:.0%} offline and {REVOCATIONS_PER_HOUR:,} revocations an hour"
        with time_phase("fit", f"Fitting with {churn}"), Client(cluster / "client.toml") as client:
            job = client.submit_fit(
                population / "model.toml",
                purpose=DEMO_PURPOSE,
                epsilon=spec.epsilon,
                iterations=iteration_count,
            )
            job = client.wait(job.job_id, on_status=functools.partial(_require_processes, cluster))
        with time_phase("audit", "Exporting and verifying the ledger"):
            audit = _audit_job(cluster / "client.toml", workspace.directory / "export", job)
        with time_phase("down", "Stopping the cluster"):
            stack.close()
    return DemoResult(job, spec.truth, audit, phase_seconds)


def _run_command(
    workspace: Workspace, arguments: list[object], report_progress: Callable[[str], None]
) -> None:
    """Run `choiceledger ARGUMENTS`. If this call is interrupted, the workspace stops it."""
    process = subprocess.Popen(
        format_command("choiceledger", *arguments),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
        env={**workspace.environment, "TMPDIR": str(workspace.directory)},
        start_new_session=True,
    )
    assert process.stderr
    cause = None
    with process.stderr:
        for line in map(str.rstrip, process.stderr):
            if line.startswith("Error: "):
                cause = line.removeprefix("Error: ")
            else:
                report_progress(f"  {line}")
    if process.wait():
        raise DemoError(cause or f"`{arguments[0]}` ended with status {process.returncode}")


def _require_processes(cluster_directory: Path, job: JobStatus | None) -> None:
    """End a pause that an exited process explains, since nobody would restart that process."""
    if job is None or job.state == "paused":
        cluster = Cluster.load(cluster_directory)
        require_running(cluster, cluster.processes)


def _audit_job(config_path: Path, export_path: Path, job: JobStatus) -> AuditReport:
    """Replay the ledger offline, and check that it yields the estimates that were reported."""
    with Connection.from_config(load_config(config_path), Role.AUDITOR) as connection:
        export_ledger(connection, export_path)
    with export_path.open("rb") as file:
        report = verify_export(file, connection.genesis_hash)
    [replayed] = report.jobs
    estimates = {name: parameter.estimate for name, parameter in job.parameters.items()}
    if (replayed.step, replayed.parameters) != (job.step, estimates):
        raise DemoError(f"the replayed ledger disagrees with the reported step {job.step}")
    return report
