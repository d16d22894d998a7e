"""Compares relays with direct connections to the leader, using scripted nodes on this machine.

In the direct topology, one relay runs in the leader's own event loop and serves every node.
Revocations are timed during a fit, and again while all the nodes reconnect at once.
"""

import asyncio
import json
import math
import signal
import subprocess
import time
from pathlib import Path

import click
import numpy as np

from benchmarks.cluster import local_clusters
from benchmarks.cluster.latencies import summarize_milliseconds
from choiceledger.base.runtime import run_process
from choiceledger.client.client import Client
from choiceledger.operator.runtime.process import run_operator
from choiceledger.relay.process import run_relay
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS
from choiceledger.transport.identity import Role

REVOCATIONS_PER_SECOND = 30
# The first steps have long vectors, and are not typical of a long fit.
WARMUP_STEP_COUNT = 40
RECONNECT_TIMEOUT_SECONDS = 20


def start_direct_servers(workspace, cluster):
    cluster.restore_credentials("relay-0")
    for operator in cluster.select_processes(Role.OPERATOR):
        arguments = ["run-operator", cluster.directory, operator.name]
        with cluster.get_log_path(operator.name).open("ab") as log:
            process = local_clusters.start_benchmark(
                workspace, "relay_topology", *arguments, stderr=log, start_new_session=True
            )
        cluster.get_pid_file(operator.name).record_process(process.pid)
    leader = local_clusters.find_leader(cluster)
    cluster.get_pid_file("relay-0").record_process(leader.pid)
    cluster.get_pid_file("relay-0").find_process().send_signal(signal.SIGUSR1)


def start_revocations(workspace, cluster, seconds):
    arguments = ["revocations", cluster.config_path, "--per-hour", 3600 * REVOCATIONS_PER_SECOND]
    arguments += ["--seconds", seconds, "--resident-count", cluster.workload.resident_count]
    return local_clusters.start_benchmark(
        workspace, "client_load", *arguments, stdout=subprocess.PIPE
    )


def wait_for_step(client, job, step, cohort_size=0, deadline=math.inf):
    while (job.step < step or job.cohort_size < cohort_size) and time.monotonic() < deadline:
        assert job.is_active, f"the job ended at {job.step=}: {job.reason} {job.warnings}"
        time.sleep(0.05)
        job = client.get_job(job.job_id)
    return job


def choose_epsilon(cluster):
    """A fit whose budget is too small for its residents would stop early."""
    return min(max(400_000 / cluster.workload.resident_count, 4.0), 25.0)


def measure_fit(workspace, cluster, nodes, client, seconds):
    model_text = PRESETS["metro"].model_text
    job = client.submit_fit(
        model_text,
        purpose=DEMO_PURPOSE,
        epsilon=choose_epsilon(cluster),
        iterations=10_000,
        proposer="plain",
    )
    job = wait_for_step(client, job, WARMUP_STEP_COUNT)
    output, _ = start_revocations(workspace, cluster, seconds).communicate()
    steps = client.get_steps(job.job_id)[WARMUP_STEP_COUNT:]
    result = {
        "iterations": summarize_milliseconds(np.diff([step.wall_seconds for step in steps])),
        "revocations": json.loads(output),
    }
    revocations = start_revocations(workspace, cluster, 1 + seconds / 2)
    time.sleep(1)
    job, start_time = client.get_job(job.job_id), time.monotonic()
    nodes.send_signal(signal.SIGUSR1)
    # The next two steps may have been collected before the signal arrived.
    deadline = start_time + RECONNECT_TIMEOUT_SECONDS
    latest = wait_for_step(client, job, job.step + 3, 0.995 * job.cohort_size, deadline)
    result["reconnect"] = {
        "seconds": round(time.monotonic() - start_time, 1),
        "step_count": latest.step - job.step,
        "cohort_share": round(latest.cohort_size / job.cohort_size, 2),
    }
    result["revocations_during_reconnect"] = json.loads(revocations.communicate()[0])
    return result


@click.group(help=__doc__)
def main():
    pass


@main.command("measure")
@click.argument("topology", type=click.Choice(["relays", "direct"]))
@click.option("--nodes", "node_count", default=2000)
@click.option("--processes", "process_count", default=16, help="That host the nodes.")
@click.option("--seconds", "load_seconds", default=10.0, help="Of the revocations during the fit.")
def measure_topology(topology, node_count, process_count, load_seconds):
    """Start a cluster, measure it and stop it."""
    with open_workspace() as workspace:
        if topology == "direct":
            cluster = local_clusters.create_scripted_cluster(workspace, node_count, relay_count=1)
            start_direct_servers(workspace, cluster)
        else:
            cluster = local_clusters.create_scripted_cluster(workspace, node_count)
            local_clusters.start_servers(workspace, cluster)
        leader_name = local_clusters.find_leader(cluster).name
        nodes, seconds = local_clusters.start_scripted_nodes(workspace, cluster, process_count)
        with Client(cluster.config_path, progress=False) as client:
            result = measure_fit(workspace, cluster, nodes, client, load_seconds)
        result["is_same_leader"] = local_clusters.find_leader(cluster).name == leader_name
    click.echo(json.dumps({"topology": topology, "enrolment_seconds": seconds, **result}))


@main.command("run-operator", hidden=True)
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("name")
def run_direct_operator(directory, name):
    """Run an operator, and from SIGUSR1 on also the relay."""
    cluster = Cluster.load(directory)

    async def run_relay_after_signal():
        is_signalled = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, is_signalled.set)
        await is_signalled.wait()
        await run_relay(cluster.get_data_directory("relay-0"), cluster.processes["relay-0"].address)

    async def run_servers():
        operator = run_operator(cluster.get_data_directory(name))
        await asyncio.gather(run_relay_after_signal(), operator)

    run_process(run_servers())


if __name__ == "__main__":
    main()
