"""Freezes two of 16 relays in mid-fit, and prints when the ready nodes and the steps changed.

It starts its own cluster with community links. 3% of the nodes stay frozen throughout.
"""

import json
import time
from unittest import mock

import click
import numpy as np

from benchmarks.cluster.local_clusters import find_leader, find_processes, time_command
from choiceledger.cli.local import local_command
from choiceledger.client.client import Client
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.simulation import cluster as cluster_module
from choiceledger.simulation.populations import DEMO_PURPOSE
from choiceledger.simulation.workspace import open_workspace
from choiceledger.transport.identity import Role

RELAY_COUNT = 16
RECOVERY_SECONDS, FREEZE_SECONDS = 30, 15


def start_cluster(workspace, node_count):
    population, directory = workspace.directory / "population", workspace.directory / "cluster"
    sizes = "--residents", 20 * node_count, "--node-count", node_count, "--largest-node-ratio", 1
    time_command(workspace, "synth", "--preset", "town", "--output", population, *sizes)
    with (
        mock.patch.object(cluster_module, "_NODES_PER_RELAY", node_count // RELAY_COUNT),
        mock.patch.dict("os.environ", workspace.environment),
    ):
        arguments = ["up", str(directory), "--population", str(population), "--links", "community"]
        local_command(arguments, standalone_mode=False)
    return cluster_module.Cluster.load(directory)


def trace_job(cluster, client, job_id, duration_seconds, frozen_relays=()):
    """Return the time at which each step and each count of ready nodes was first read."""
    config, step_times, ready_times = load_config(cluster.config_path), {}, {}
    with Connection.from_config(config, Role.RESEARCHER, find_leader(cluster).name) as leader:
        for relay in frozen_relays:
            relay.suspend()
        start_time, previous_count = time.monotonic(), None
        while (seconds := round(time.monotonic() - start_time, 2)) < duration_seconds:
            step_times.setdefault(client.get_job(job_id).step, seconds)
            ready_count = json.loads(leader.request_bytes("GET", "/v1/status"))["ready_node_count"]
            if ready_count != previous_count:
                ready_times[seconds] = previous_count = ready_count
            time.sleep(0.02)
    for relay in frozen_relays:
        relay.resume()
    return list(step_times.values()), ready_times


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=320)
def main(node_count):
    with open_workspace() as workspace:
        cluster = start_cluster(workspace, node_count)
        nodes, relays = (list(find_processes(cluster, role).values()) for role in ("node", "relay"))
        for node in nodes[5::33]:
            node.suspend()
        client = Client(cluster.config_path, progress=False)
        for index in range(0, 6, 2):
            time.sleep(RECOVERY_SECONDS)
            model_path = workspace.directory / "population" / "model.toml"
            job_id = client.submit_fit(
                model_path, purpose=DEMO_PURPOSE, epsilon=1, iterations=2000, proposer="plain"
            ).job_id
            time.sleep(4)
            normal_times, _ = trace_job(cluster, client, job_id, 5)
            step_times, ready_counts = trace_job(
                cluster, client, job_id, FREEZE_SECONDS, relays[index : index + 2]
            )
            time_command(workspace, "job", "cancel", job_id, "--config", cluster.config_path)
            logs = (path.read_text() for path in (cluster.directory / "logs").iterdir())
            result = {
                "normal_step_seconds": np.median(np.diff(normal_times)).round(2),
                "longest_steps_seconds": np.sort(np.diff(step_times))[-2:].round(2).tolist(),
                "relay_change_count": sum(log.count("Leaving relay") for log in logs),
                "ready_counts": ready_counts,
            }
            click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
