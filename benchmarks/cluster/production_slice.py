"""Times fits on a slice of the standard setting: production nodes, four to a core.

    python benchmarks/cluster/production_slice.py

The default needs 32 cores: 24 are the hosts of 96 nodes, and the others run the servers. The script
uses only the command line, so the interpreter of any release can run it.
"""

import contextlib
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import pandas as pd
import psutil

NODES_PER_HOST = 4
RESIDENTS_PER_NODE = 200
# The shares of fibre, cable, DSL and cellular links, accumulated as in the profile "community".
LINK_BOUNDARIES = 0.35, 0.90, 0.98
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
START_TIMEOUT_SECONDS = 600


def format_command(*arguments):
    return [sys.executable, "-P", "-m", "choiceledger", *map(str, arguments)]


def run_command(*arguments, check=True):
    return subprocess.run(format_command(*arguments), stdout=subprocess.PIPE, check=check).stdout


def start_production_nodes(stack, cluster, host_cores):
    """Replace the cluster's simulated nodes by processes of `node run`, and return those."""
    processes = json.loads(run_command("local", "status", cluster, "--json"))["processes"]
    nodes = sorted((x for x in processes if x["role"] == "node"), key=lambda x: x["name"])
    manifest = json.loads((cluster / "cluster.json").read_text())
    relays = [x["proxy_addresses"] for x in manifest["processes"] if x["role"] == "relay"]
    simulated = [psutil.Process(node["pid"]) for node in nodes]
    for process in simulated:
        process.terminate()
    while any(is_alive(process) for process in simulated):
        time.sleep(0.1)
    started = []
    for index, node in enumerate(nodes):
        # A node that has run without a recorded capacity would keep an earlier release's minimum.
        Path(node["directory"], "checkpoint.json").unlink(missing_ok=True)
        link_class = sum(index * GOLDEN_RATIO % 1 >= x for x in LINK_BOUNDARIES)
        relay = relays[index % len(relays)][link_class]
        command = ["taskset", "--cpu-list", str(host_cores[index // NODES_PER_HOST])]
        command += format_command("node", "run", node["directory"], "--relay", relay)
        log = stack.enter_context((cluster / f"{node['name']}.log").open("ab"))
        started.append(process := stack.enter_context(subprocess.Popen(command, stderr=log)))
        stack.callback(process.terminate)
    return started


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def wait_for_nodes(cluster, nodes):
    deadline_seconds = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        time.sleep(3)
        if time.monotonic() > deadline_seconds or any(node.poll() for node in nodes):
            logs = "".join(path.read_text() for path in cluster.glob("*.log"))
            raise click.ClickException(f"a node has not started: {logs[-2000:]}")
        is_running = all("is running" in path.read_text() for path in cluster.glob("*.log"))
        command = format_command("status", "--config", cluster / "client.toml")
        if is_running and subprocess.run(command, capture_output=True).returncode == 0:
            time.sleep(3)
            return


def read_cpu_seconds(node):
    process = psutil.Process(node.pid)
    return sum(sum(each.cpu_times()[:2]) for each in (process, *process.children()))


def time_fit(population, cluster, nodes, options):
    cpu_seconds, start_seconds = list(map(read_cpu_seconds, nodes)), time.monotonic()
    arguments = "--purpose", "planning", "--config", cluster / "client.toml", "--json"
    job = json.loads(run_command("fit", population / "model.toml", *arguments, *options))
    command_seconds = time.monotonic() - start_seconds
    cpu_seconds = [read_cpu_seconds(x) - start for x, start in zip(nodes, cpu_seconds, strict=True)]
    truth = json.loads((population / "truth.json").read_text())
    errors = [
        (value["estimate"] - truth[name]) / (value["standard_error"] or math.nan)
        for name, value in job["parameters"].items()
    ]
    return {
        "wall_seconds": round(job["wall_seconds"], 1),
        "command_seconds": round(command_seconds, 1),
        "step_count": job["step"],
        "converged": job["converged"],
        "rms_standardized_error": round(math.hypot(*errors) / math.sqrt(len(errors)), 2),
        "median_node_cpu_seconds": round(statistics.median(cpu_seconds), 2),
        "max_node_cpu_seconds": round(max(cpu_seconds), 2),
    }


@click.command(help=__doc__)
@click.option("--preset", default="metro")
@click.option("--hosts", "host_count", default=24)
@click.option("--seed", default=1, help="Of the population.")
@click.option("--epsilon", default=8.0)
@click.option("--fits", "fit_count", default=1, help="The number of fits, back to back.")
def main(preset, host_count, seed, epsilon, fit_count):
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    cores, node_count = sorted(os.sched_getaffinity(0)), host_count * NODES_PER_HOST
    if host_count >= len(cores):
        raise click.UsageError(f"--hosts {host_count} leaves none of {len(cores)} cores to servers")
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        population, cluster = Path(directory, "population"), Path(directory, "cluster")
        sizes = "--residents", node_count * RESIDENTS_PER_NODE, "--node-count", node_count
        options = "--preset", preset, "--seed", seed, "--largest-node-ratio", 20
        run_command("synth", *options, *sizes, "--output", population)
        raise_allowances(population / "residents.csv", 2 * epsilon * fit_count)
        os.sched_setaffinity(0, cores[host_count:])
        stack.callback(run_command, "local", "down", cluster, check=False)
        run_command("local", "up", cluster, "--population", population, "--links", "community")
        nodes = start_production_nodes(stack, cluster, cores[:host_count])
        wait_for_nodes(cluster, nodes)
        for _ in range(fit_count):
            click.echo(json.dumps(time_fit(population, cluster, nodes, ("--epsilon", epsilon))))


def raise_allowances(path, epsilon):
    pd.read_csv(path, dtype=str).assign(epsilon_allowance=epsilon).to_csv(path, index=False)


if __name__ == "__main__":
    main()
