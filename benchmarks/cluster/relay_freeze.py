"""Freezes two of 16 relays in mid-fit, and prints when the next successful query opened.

It starts its own cluster with community links. 3% of the nodes stay frozen throughout.
"""

import json
import time
from unittest import mock

import click

from benchmarks.cluster.critical_path import read_steps
from benchmarks.cluster.local_clusters import find_leader, find_processes, time_command
from choiceledger.cli.simulation.local import local_command
from choiceledger.client.client import Client
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.simulation import cluster as cluster_module
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE
from choiceledger.transport.identity import Role


def start_cluster(workspace, node_count, relay_count):
    population, directory = workspace.directory / "population", workspace.directory / "cluster"
    resident_count = max(20 * node_count, 6400)  # Fewer would be a small consortium.
    sizes = "--residents", resident_count, "--node-count", node_count, "--largest-node-ratio", 1
    time_command(workspace, "synth", "--preset", "town", "--output", population, *sizes)
    with (
        mock.patch.object(cluster_module, "_NODES_PER_RELAY", max(node_count // relay_count, 1)),
        mock.patch.dict("os.environ", workspace.environment),
    ):
        arguments = ["up", str(directory), "--population", str(population), "--links", "community"]
        local_command(arguments, standalone_mode=False)
    return cluster_module.Cluster.load(directory)


def freeze_relays(cluster, relays, freeze_seconds):
    """Return the time of the freeze, and the count of ready nodes by the seconds since."""
    config, ready_counts = load_config(cluster.config_path), {}
    with Connection.from_config(config, Role.RESEARCHER, find_leader(cluster).name) as leader:
        for relay in relays:
            relay.suspend()
        start_time, previous_count = time.time(), None
        while (seconds := round(time.time() - start_time, 2)) < freeze_seconds:
            ready_count = json.loads(leader.request_bytes("GET", "/v1/status"))["ready_node_count"]
            if ready_count != previous_count:
                ready_counts[seconds] = previous_count = ready_count
            time.sleep(0.05)
    for relay in relays:
        relay.resume()
    return start_time, ready_counts


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=320)
@click.option("--relays", "relay_count", default=16)
@click.option("--freezes", "freeze_count", default=3)
@click.option("--recovery-seconds", default=30.0, help="Before each fit.")
@click.option("--seconds", "freeze_seconds", default=15.0, help="Of each freeze.")
def main(node_count, relay_count, freeze_count, recovery_seconds, freeze_seconds):
    with open_workspace() as workspace:
        cluster = start_cluster(workspace, node_count, relay_count)
        nodes, relays = (list(find_processes(cluster, role).values()) for role in ("node", "relay"))
        for node in nodes[16::33]:
            node.suspend()
        client = Client(cluster.config_path, progress=False)
        for index in range(0, 2 * freeze_count, 2):
            time.sleep(recovery_seconds)
            model_path = workspace.directory / "population" / "model.toml"
            job_id = client.submit_fit(
                model_path,
                purpose=DEMO_PURPOSE,
                epsilon=1,
                iterations=2000,
                proposer="plain",
                outage_tolerance_percent=5,  # The frozen nodes would look like an outage.
            ).job_id
            time.sleep(freeze_seconds / 2)
            freeze_time, ready_counts = freeze_relays(
                cluster, relays[index : index + 2], freeze_seconds
            )
            time_command(workspace, "job", "cancel", job_id, "--config", cluster.config_path)
            logs = (path.read_text() for path in (cluster.directory / "logs").iterdir())
            steps = read_steps(cluster.config_path)[-1]
            delays = (step.opening.time_ms / 1000 - freeze_time for step in steps)
            result = {
                "recovery_seconds": next((round(each, 2) for each in delays if each > 0), None),
                "relay_change_count": sum(log.count("Leaving relay") for log in logs),
                "ready_counts": ready_counts,
            }
            click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
