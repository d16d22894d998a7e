"""Measures revocations, reads, a fit and elections while operators of 4 cores each are under load.

Five operators with years of jobs serve scripted nodes over loopback. The nodes and relays have
further cores, and so do the clients, so the machine needs 32.
"""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import threading
import time
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.cases.populations import MISSPECIFIED_MODELS
from benchmarks.cluster import ledger_history, local_clusters
from benchmarks.cluster.latencies import summarize_milliseconds
from benchmarks.cluster.relay_topology import choose_epsilon, start_revocations, wait_for_step
from benchmarks.cluster.scripted_nodes import COLUMN_NAMES
from choiceledger.client.client import Client
from choiceledger.consortium import LEDGER_FILE_NAME, Consortium
from choiceledger.ledger.snapshot import encode_snapshot
from choiceledger.model.specification import parse_model
from choiceledger.operator.storage.caches import ARCHIVE_FILE_NAME, SNAPSHOT_FILE_NAME
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS
from choiceledger.transport.identity import Role

OPERATOR_CORE_COUNT, NODE_CORE_COUNT, CLIENT_CORE_COUNT = 4, 6, 6
READER_PROCESS_COUNT = 4
WARMUP_STEP_COUNT = 5
MEMORY_INTERVAL_SECONDS = 0.5
node_size_option = click.option("--node-size", default=local_clusters.RESIDENTS_PER_NODE)


def extend_model(model_text, parameter_count):
    """Add interactions to a model until it has parameter_count parameters."""
    model = parse_model(model_text)
    columns = [name for name in model.column_names if not name.startswith(("choice", "available"))]
    pairs = list(itertools.combinations(columns, 2))[: parameter_count - len(model.parameters)]
    declarations = "".join(f"b_{index} = {{}}\n" for index in range(len(pairs)))
    terms = "".join(f"b_{index} * {' * '.join(pair)} + " for index, pair in enumerate(pairs))
    text = model_text.replace("[parameters]\n", f"[parameters]\n{declarations}")
    return text.replace('utility = "', f'utility = "{terms}', 1)


class LoadedCluster:
    """Each load prints one line of JSON."""

    def __init__(self, workspace, cluster, client, seconds, node_size):
        self._workspace, self._cluster, self._client = workspace, cluster, client
        self._seconds = seconds
        self._cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
        self._assign_cores(NODE_CORE_COUNT, [os.getpid()])
        local_clusters.start_servers(workspace, cluster)
        self._process_kinds = {}
        for parent in local_clusters.find_processes(cluster, "operator").values():
            commands = {child: child.cmdline() for child in parent.children()}
            kinds = {
                c: words[-1] for c, words in commands.items() if "operator.child" in str(words)
            }
            self._process_kinds |= {parent: "consensus", **kinds}
            self._assign_cores(OPERATOR_CORE_COUNT, [each.pid for each in (parent, *kinds)])
        process_count = max(4, cluster.workload.resident_count // 400_000)
        nodes, _ = local_clusters.start_scripted_nodes(workspace, cluster, process_count, node_size)
        relays = local_clusters.find_processes(cluster, "relay").values()
        self._process_kinds |= dict.fromkeys(psutil.Process(nodes.pid).children(), "node")
        self._process_kinds |= dict.fromkeys(relays, "relay")
        self._assign_cores(CLIENT_CORE_COUNT, [os.getpid()])

    def measure_reads(self, per_second):
        """Time the steps of one fit without reads, and then with them."""
        # On answers of pure noise, a standard deviation would drift until it overflows.
        model_text = extend_model(MISSPECIFIED_MODELS["city_logit"], 40)
        job = self._client.submit_fit(
            model_text,
            purpose=DEMO_PURPOSE,
            epsilon=choose_epsilon(self._cluster),
            iterations=10_000,
            proposer="plain",
        )
        wait_for_step(self._client, job, WARMUP_STEP_COUNT)
        arguments = ["rate", self._seconds, per_second / READER_PROCESS_COUNT, job.job_id]
        for name, process_count in (("fit", 0), (f"reads={per_second}", READER_PROCESS_COUNT)):
            with self._measure_operators(name, [arguments] * process_count) as result:
                first = self._client.get_job(job.job_id)
                time.sleep(self._seconds)
                last = self._client.get_job(job.job_id)
                assert last.is_active and last.step > first.step, (
                    last.state,
                    last.step,
                    last.reason,
                )
                elapsed_ms = 1000 * (last.wall_seconds - first.wall_seconds)
                result["step_ms"] = round(elapsed_ms / (last.step - first.step), 1)
        self._client.cancel(job.job_id)

    def measure_connections(self, connection_count):
        """Keep opening that many connections to one operator, from the revocations' address."""
        arguments = ["connections", self._seconds, connection_count // READER_PROCESS_COUNT]
        commands = [arguments] * READER_PROCESS_COUNT
        with self._measure_operators(f"connections={connection_count}", commands):
            time.sleep(self._seconds)

    def measure_small_jobs(self, job_count):
        self.measure_jobs(job_count, parameter_count=40)

    def measure_jobs(self, job_count, parameter_count=128):
        """Keep job_count fits running, each of its own institution."""
        model_text = extend_model(PRESETS["metro"].model_text, parameter_count)
        clients = [self._connect_lab(f"lab-{parameter_count}-{x}") for x in range(job_count)]
        options = {
            "purpose": DEMO_PURPOSE,
            "epsilon": min(1.6e6 / self._cluster.workload.resident_count, 4.0),
        }
        jobs = [clients[0].submit_fit(model_text, **options), *[None] * (job_count - 1)]
        wait_for_step(clients[0], jobs[0], WARMUP_STEP_COUNT)  # The nodes compile their kernels.
        step_counts = {}
        with self._measure_operators(f"jobs={job_count}", []) as result:
            deadline = time.monotonic() + self._seconds
            while time.monotonic() < deadline:
                for index, (client, job) in enumerate(zip(clients, jobs, strict=True)):
                    if not (job and job.is_active):
                        job = client.submit_fit(model_text, **options)
                    job = jobs[index] = client.get_job(job.job_id)
                    assert job.state != "failed", job.reason
                    step_counts[job.job_id] = job.step
                time.sleep(0.5)
            result |= {"job_count": len(step_counts), "step_count": sum(step_counts.values())}
        for client, job in zip(clients, jobs, strict=True):
            client.cancel(job.job_id)

    def _connect_lab(self, name):
        directory = self._workspace.directory / name
        consortium = Consortium.load(self._cluster.directory / "consortium")
        consortium.issue_credentials(Role.RESEARCHER, name, directory, institution=name)
        return Client(directory / "client.toml", progress=False)

    @contextlib.contextmanager
    def _measure_operators(self, name, reader_commands):
        """Run readers and revocations, yield a result to extend, and print it afterwards."""
        workspace, cluster, pipe = self._workspace, self._cluster, subprocess.PIPE
        arguments = ["read_load", cluster.config_path, cluster.workload.resident_count]
        paths = [workspace.directory / f"reads-{i}.json" for i in range(len(reader_commands))]
        readers = [
            local_clusters.start_benchmark(
                workspace, *arguments, path, *command, stdin=pipe, stdout=pipe
            )
            for path, command in zip(paths, reader_commands, strict=True)
        ]
        for reader in readers:
            reader.stdout.readline()
        revocations = start_revocations(workspace, cluster, self._seconds)
        time.sleep(0.5)  # Its imports take this long.
        for reader in readers:
            reader.stdin.close()
        election_count, result = self._count_elections(), {"name": name}
        cpu_seconds, start_time = self._read_cpu_seconds(), time.monotonic()
        with self._sample_memory() as peaks_mib:
            yield result
        result["peak_operator_mib"] = max(peaks_mib)
        cores = (self._read_cpu_seconds() - cpu_seconds) / (time.monotonic() - start_time)
        result["revocations"] = json.loads(revocations.communicate()[0])
        assert not any(reader.wait() for reader in readers), "a reader failed"
        if latencies := [each for path in paths for each in json.loads(path.read_text())]:
            result["reads"] = summarize_milliseconds([x for x in latencies if x is not None])
            result["reads"]["error_count"] = latencies.count(None)
        ranked = sorted(zip(cores.round(2), self._process_kinds.values(), strict=True))
        result["max_cores"] = {kind: value for value, kind in ranked}
        result["min_http_cores"] = min(value for value, kind in ranked if kind == "http")
        node_cores = sum(value for value, kind in ranked if kind in ("node", "relay"))
        result["node_cores"] = round(node_cores, 2)
        result["election_count"] = self._count_elections() - election_count
        click.echo(json.dumps({**result, "load": round(os.getloadavg()[0], 1)}))

    @contextlib.contextmanager
    def _sample_memory(self):
        """Yield a list of samples of the leader's proportional set size, children included."""
        parents = local_clusters.find_processes(self._cluster, "operator")
        leader, has_ended = (
            parents[local_clusters.find_leader(self._cluster).name],
            threading.Event(),
        )
        samples_mib = [0]

        def append_samples():
            while not has_ended.wait(MEMORY_INTERVAL_SECONDS):
                with contextlib.suppress(psutil.NoSuchProcess):
                    processes = leader, *leader.children()
                    samples_mib.append(sum(x.memory_full_info().pss for x in processes) >> 20)

        threading.Thread(target=append_samples, daemon=True).start()
        yield samples_mib
        has_ended.set()

    def _assign_cores(self, core_count, pids):
        """The processes that pids start later inherit the cores."""
        cores = set(itertools.islice(self._cores, core_count))
        for pid in pids:
            os.sched_setaffinity(pid, cores)

    def _read_cpu_seconds(self):
        return np.array([sum(process.cpu_times()[:2]) for process in self._process_kinds])

    def _count_elections(self):
        operators = self._cluster.select_processes(Role.OPERATOR)
        paths = (self._cluster.get_log_path(operator.name) for operator in operators)
        return sum(path.read_text().count("Leading term") for path in paths)


@click.group(help=__doc__)
def main():
    pass


@main.command("create")
@click.argument("directory", type=click.Path(path_type=Path))
@click.option("--residents", "resident_count", default=400_000)
@click.option("--jobs", "job_count", default=2000)
@node_size_option
def create_consortium(directory, resident_count, job_count, node_size):
    """Write a stopped consortium whose ended jobs had one query each. The default takes 2 GB."""
    with open_workspace() as workspace:
        cluster = local_clusters.create_scripted_cluster(
            workspace, resident_count // node_size, node_size=node_size
        )
        name, *other_names = (each.name for each in cluster.select_processes(Role.OPERATOR))
        history, source = (
            ledger_history.LedgerHistory(cluster, name),
            cluster.get_data_directory(name),
        )
        for start in range(0, resident_count, node_size):
            resident_ids = tuple(f"r{index:07d}" for index in range(start, start + node_size))
            history.add_node(f"scripted-{start // node_size}", resident_ids, COLUMN_NAMES)
        for index in range(job_count):
            history.add_job(f"job-{index}", 0.3 if index % 2 else 1.0, [200])
        (source / SNAPSHOT_FILE_NAME).write_bytes(encode_snapshot(history.state))
        history.close()
        for other_name in other_names:
            for file_name in (LEDGER_FILE_NAME, ARCHIVE_FILE_NAME, SNAPSHOT_FILE_NAME):
                shutil.copy(source / file_name, cluster.get_data_directory(other_name))
        shutil.copytree(cluster.directory, directory, copy_function=shutil.move)


@main.command("run")
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.argument("loads", nargs=-1)
@click.option("--seconds", default=15.0)
@node_size_option
def run_loads(directory, loads, seconds, node_size):
    """Put LOADS on a copy of DIRECTORY. The default is reads=10000 connections=200 jobs=16."""
    with open_workspace() as workspace:
        cluster = Cluster.load(shutil.copytree(directory, workspace.directory / "cluster"))
        for path in cluster.directory.glob("data/*/*.*"):
            with path.open("rb") as file:  # Writing the copy back would delay the first commits.
                os.fsync(file)
        with Client(cluster.config_path, progress=False) as client:
            loaded_cluster = LoadedCluster(workspace, cluster, client, seconds, node_size)
            for load in loads or ("reads=10000", "connections=200", "jobs=16"):
                name, _, size = load.partition("=")
                getattr(loaded_cluster, f"measure_{name}")(int(size))


if __name__ == "__main__":
    main()
