"""Times fits of production nodes that share a temporary cluster, or meet a faulty node.

Residents revoke 4 times a second throughout. Each load prints one line of JSON:

    alone=N        N fits, one at a time
    concurrent=N   N fits at once, of N researchers of one institution
    behind=N       three fits of another institution, while a batch of N runs
    slow=N, hang=N N fits in turn, while a node of median size is 50 times slower, or hangs
"""

import contextlib
import json
import os
import subprocess
import time

import click
import pandas as pd

from benchmarks.cluster import local_clusters
from choiceledger.client.client import Client
from choiceledger.consortium import Consortium
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE
from choiceledger.transport.identity import Role

FAULTS_DIRECTORY = local_clusters.REPOSITORY_DIRECTORY / "tests" / "history" / "gray_faults"
BATCH_RESEARCHER_COUNT, REVOKING_RESIDENT_COUNT = 16, 50


class SharedCluster:
    def __init__(self, workspace, stack, resident_count, node_count, epsilon, links):
        population, directory = workspace.directory / "population", workspace.directory / "cluster"
        sizes = "--preset", "town", "--residents", resident_count, "--node-count", node_count
        local_clusters.time_command(workspace, "synth", "--output", population, *sizes)
        residents = pd.read_csv(population / "residents.csv", dtype=str)
        residents.assign(epsilon_allowance=10_000).to_csv(population / "residents.csv", index=False)
        counts = residents["node"].value_counts()
        self._faulty_name = counts.index[len(counts) // 2]
        workspace.environment["PYTHONPATH"] = str(FAULTS_DIRECTORY)
        workspace.environment["FAULT_DIRECTORY"] = str(workspace.directory)
        options = "--population", population, "--operators", 3, "--links", links
        local_clusters.time_command(workspace, "local", "up", directory, *options)
        self._workspace, self._stack, self._cluster = workspace, stack, Cluster.load(directory)
        self._model_path, self._epsilon = population / "model.toml", epsilon
        self._client = self._connect_researcher("analyst", "institute")
        self._batch_clients = [
            self._connect_researcher(f"batch-{index}", "laboratory")
            for index in range(BATCH_RESEARCHER_COUNT)
        ]
        arguments = ["revocations", self._cluster.config_path, "--per-hour", 4 * 3600]
        arguments += ["--seconds", 86_400, "--resident-count", REVOKING_RESIDENT_COUNT]
        local_clusters.start_benchmark(workspace, "client_load", *arguments, stdout=subprocess.PIPE)
        self._time_fit()

    def measure_alone(self, fit_count):
        seconds = [self._time_fit() for _ in range(fit_count)]
        return {"seconds": seconds, "fits_per_minute": round(60 * fit_count / sum(seconds), 2)}

    def measure_concurrent(self, fit_count):
        start_time = time.monotonic()
        for client, job_id in self._submit_batch(fit_count):
            client.wait(job_id)
        return {"fits_per_minute": round(60 * fit_count / (time.monotonic() - start_time), 2)}

    def measure_behind(self, fit_count):
        start_time, batch, seconds = time.monotonic(), self._submit_batch(fit_count), []
        for _ in range(3):
            time.sleep(15)  # An institution regains its credit while the others run.
            seconds.append(self._time_fit())
        active_count = sum(client.get_job(job_id).is_active for client, job_id in batch)
        for client, job_id in batch:
            client.wait(job_id)
        batch_seconds = round(time.monotonic() - start_time)
        return {"seconds": seconds, "active_count": active_count, "batch_seconds": batch_seconds}

    def measure_slow(self, fit_count, fault_name="slow"):
        pid = self._cluster.get_pid_file(self._faulty_name).find_process().pid
        (path := self._workspace.directory / f"{fault_name}.{pid}").touch()
        seconds = [self._time_fit() for _ in range(fit_count)]
        path.unlink()
        return {"seconds": seconds}

    def measure_hang(self, fit_count):
        return self.measure_slow(fit_count, "hang")

    def _submit_batch(self, fit_count):
        clients = (self._batch_clients[x % BATCH_RESEARCHER_COUNT] for x in range(fit_count))
        return [(client, self._submit_fit(client)) for client in clients]

    def _submit_fit(self, client):
        """The tolerance is that of a consortium with 40 nodes or more."""
        options = {"purpose": DEMO_PURPOSE, "epsilon": self._epsilon, "outage_tolerance_percent": 5}
        return client.submit_fit(self._model_path, **options).job_id

    def _time_fit(self):
        return round(self._client.wait(self._submit_fit(self._client)).wall_seconds, 2)

    def _connect_researcher(self, name, institution):
        consortium = Consortium.load(self._cluster.directory / "consortium")
        directory = self._workspace.directory / name
        consortium.issue_credentials(Role.RESEARCHER, name, directory, institution=institution)
        return self._stack.enter_context(Client(directory / "client.toml", progress=False))


@click.command(help=__doc__)
@click.argument("loads", nargs=-1)
@click.option("--residents", "resident_count", default=20_000)
@click.option("--nodes", "node_count", default=40)
@click.option("--epsilon", default=1.0)
@click.option("--links", type=click.Choice(["loopback", "community"]), default="loopback")
def main(loads, **options):
    with open_workspace() as workspace, contextlib.ExitStack() as stack:
        cluster = SharedCluster(workspace, stack, **options)
        for load in loads or ("alone=3", "concurrent=16", "behind=100", "slow=3"):
            name, _, count = load.partition("=")
            result = getattr(cluster, f"measure_{name}")(int(count))
            click.echo(json.dumps({"load": load, **result, "load_average": os.getloadavg()[0]}))


if __name__ == "__main__":
    main()
