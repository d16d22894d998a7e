"""Times real operators on a ledger with years of jobs, and measures their memory and the audit's.

Every second job is a fit of 30 queries, and the others are analyses of 3. At the defaults, each
operator needs 2.5 GB of temporary disk space.
"""

import contextlib
import itertools
import json
import os
import shutil
import statistics
import subprocess
import time

import click
import psutil

from benchmarks.cluster import ledger_history
from benchmarks.cluster.local_clusters import time_command
from choiceledger.client.client import Client
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import UnavailableError
from choiceledger.client.resident import ResidentClient
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.ledger.audit.export import sign_head, write_export
from choiceledger.ledger.snapshot import encode_snapshot
from choiceledger.operator.storage.caches import ARCHIVE_FILE_NAME, SNAPSHOT_FILE_NAME
from choiceledger.simulation.cluster import Workload, allocate_addresses, create_cluster
from choiceledger.simulation.local.processes import format_command
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role

RESTART_COUNT = 3
READ_COUNT = 20
# A restart replays these jobs, which are as many entries as lie between two snapshots.
UNSAVED_JOB_COUNT = 4


class Operators:
    """Runs operators as children, and times each start up to its first linearizable read.

    Memory is measured settling_seconds later, when every HTTP process has loaded the state.
    """

    def __init__(self, workspace, cluster, timeout_seconds=3600, settling_seconds=0):
        self._workspace, self._cluster = workspace, cluster
        self._timeout_seconds, self._settling_seconds = timeout_seconds, settling_seconds
        self._processes = {}

    def measure_start(self, phase, timed_name, *other_names):
        start_time = time.monotonic()
        for name in (timed_name, *other_names):
            self.start_operator(name)
        config = load_config(self._cluster.config_path)
        with Connection.from_config(config, Role.RESEARCHER, timed_name) as connection:
            deadline = start_time + self._timeout_seconds
            while self._processes[timed_name].poll() is None and time.monotonic() < deadline:
                with contextlib.suppress(UnavailableError):
                    connection.request_bytes("GET", "/v1/jobs/job-0", timeout_seconds=0.3)
                    break
                time.sleep(0.02)
            else:
                raise click.ClickException(self._cluster.get_log_path(timed_name).read_text())
        seconds, process = round(time.monotonic() - start_time, 1), self._processes[timed_name]
        time.sleep(self._settling_seconds)
        sizes = []
        for each in (process, *process.children()):
            with contextlib.suppress(psutil.NoSuchProcess):  # A snapshot's writer is brief.
                sizes.append(each.memory_full_info())
        rss_mib, private_mib = (
            [size.rss >> 20 for size in sizes],
            sum(size.uss for size in sizes) >> 20,
        )
        print_sample(phase, seconds=seconds, rss_mib=rss_mib, private_mib=private_mib)

    def start_operator(self, name):
        self._cluster.restore_credentials(name)
        directory = self._cluster.get_data_directory(name)
        command = format_command("choiceledger", "operator", "run", directory)
        with self._cluster.get_log_path(name).open("ab") as log:
            self._processes[name] = psutil.Popen(
                command, env=self._workspace.environment, stderr=log
            )

    def kill_operator(self, name):
        """Return the operator's directory."""
        process = self._processes.pop(name)
        for each in (*process.children(), process):
            with contextlib.suppress(psutil.NoSuchProcess):
                each.kill()
        process.wait()
        return self._cluster.get_data_directory(name)


def print_sample(phase, **values):
    click.echo(json.dumps({"phase": phase, **values, "load": round(os.getloadavg()[0], 1)}))


def write_history(cluster, name, node_count, job_count):
    """Return a snapshot from shortly before the end of the log."""
    history, directory = (
        ledger_history.LedgerHistory(cluster, name),
        cluster.get_data_directory(name),
    )
    for index in range(node_count):
        history.add_node(f"node-{index}")
    for index in range(job_count):
        if index == job_count - UNSAVED_JOB_COUNT:
            snapshot = encode_snapshot(history.state)
        if index % 2:
            history.add_job(f"job-{index}", 0.3, ledger_history.ANALYSIS_WORD_COUNTS)
        else:
            history.add_job(f"job-{index}", 1.0, ledger_history.FIT_WORD_COUNTS)
    history.close()
    (directory / SNAPSHOT_FILE_NAME).write_bytes(snapshot)
    sizes_mib = {path.name: path.stat().st_size >> 20 for path in directory.glob("*.*")}
    print_sample("write", entry_count=history.state.applied_index, sizes_mib=sizes_mib)
    return snapshot


def measure_reads(cluster):
    def measure_ms(read):
        durations_ms = []
        for index in range(READ_COUNT):
            start_time = time.monotonic()
            read(index)
            durations_ms.append(round(1000 * (time.monotonic() - start_time)))
        return {"median": statistics.median(durations_ms), "max": max(durations_ms)}

    def read_record(index, job_count=None):
        seed = derive_resident_seed(cluster.resident_secret, f"node-{index}-0")
        return ResidentClient(seed, connection).get_record(job_count)

    with (
        Client(cluster.config_path, progress=False) as client,
        Connection.from_config(load_config(cluster.config_path), None) as connection,
    ):
        print_sample(
            "read",
            job_ms=measure_ms(lambda index: client.get_job(f"job-{index}")),
            job_list_ms=measure_ms(lambda _: client.list_jobs()),
            resident_record_ms=measure_ms(read_record),
            record_page_ms=measure_ms(lambda index: read_record(index, 10)),
        )


def measure_audit(workspace, export_path):
    start_time, peak_rss = time.monotonic(), 0
    command = format_command("choiceledger", "audit", "verify", export_path)
    process = psutil.Popen(command, env=workspace.environment, stdout=subprocess.DEVNULL)
    while process.poll() is None:
        peak_rss = max(peak_rss, process.memory_info().rss)
        time.sleep(0.05)
    assert process.returncode == 0, "the audit failed"
    print_sample("audit", seconds=round(time.monotonic() - start_time), peak_rss_mib=peak_rss >> 20)


def write_ledger_export(directory, export_path):
    """Export a stopped operator's log, so that no other copy of it need exist meanwhile."""
    credentials = Credentials.load(directory, Role.OPERATOR)
    with (
        contextlib.closing(SqliteLogStorage(directory / LEDGER_FILE_NAME)) as storage,
        export_path.open("wb") as file,
    ):
        index = storage.read_state().commit_index
        [last_entry] = storage.read_entries(index, index + 1, 0)
        head = sign_head(index, last_entry.hash, credentials.certificate_der, credentials.sign)
        write_export(file, head, (storage.read_entries(i, i + 1, 0)[0] for i in itertools.count(1)))


@click.command(help=__doc__)
@click.option("--operators", "operator_count", type=click.IntRange(2), default=3)
@click.option("--nodes", "node_count", type=click.IntRange(READ_COUNT), default=2000)
@click.option("--jobs", "job_count", type=click.IntRange(READ_COUNT), default=2000)
def main(operator_count, node_count, job_count):
    with open_workspace() as workspace:
        members, _ = allocate_addresses(operator_count, node_count)
        cluster = create_cluster(workspace.directory / "cluster", Workload("", 0), members, [], [])
        operators = Operators(workspace, cluster, settling_seconds=5)
        *other_names, name = cluster.processes
        first_directory = cluster.get_data_directory(other_names[0])
        snapshot = write_history(cluster, other_names[0], node_count, job_count)
        for other_name in other_names[1:]:
            for file_name in (LEDGER_FILE_NAME, ARCHIVE_FILE_NAME, SNAPSHOT_FILE_NAME):
                shutil.copy(first_directory / file_name, cluster.get_data_directory(other_name))
        for other_name in other_names:
            operators.start_operator(other_name)

        shutil.rmtree(cluster.get_data_directory(name))
        operators.measure_start("wiped", name)
        measure_reads(cluster)
        for _ in range(RESTART_COUNT):
            (operators.kill_operator(name) / SNAPSHOT_FILE_NAME).write_bytes(snapshot)
            operators.measure_start("restart", name)
        # As in an upgrade, the running operator's caches are of no use to the next start.
        seconds = time_command(workspace, "operator", "prepare", cluster.get_data_directory(name))
        print_sample("prepare", seconds=seconds)
        for path in operators.kill_operator(name).glob("*.cache*"):
            path.unlink()
        operators.measure_start("upgrade", name)

        for directory in map(operators.kill_operator, cluster.processes):
            if directory != first_directory:
                shutil.rmtree(directory)
        write_ledger_export(first_directory, workspace.directory / "ledger.export")
        measure_audit(workspace, workspace.directory / "ledger.export")


if __name__ == "__main__":
    main()
