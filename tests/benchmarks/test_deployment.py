"""The steps of a run on separate machines, with one loopback address for all of them."""

import json
import subprocess
import sys
from pathlib import Path

from tests.cluster.harness import wait_until

# A deployment has fixed ports, so it needs an address that no other test uses.
HOST = "127.0.0.2"
SIZES = "--preset", "town", "--residents", "1200", "--nodes", "3"


def run_module(*arguments, check=True):
    command, root = [sys.executable, "-m", *arguments], Path(__file__).parents[2]
    return subprocess.run(command, cwd=root, stdout=subprocess.PIPE, text=True, check=check).stdout


def count_ready_nodes(config):
    output = run_module("choiceledger", "status", "--json", "--config", config, check=False)
    return json.loads(output)["ready_node_count"]


def test_deployment_fits_on_production_nodes(tmp_path):
    cluster, module = tmp_path / "cluster", "benchmarks.cluster.deployment"
    config, hosts = cluster / "client.toml", ("--operator-hosts", HOST, "--relay-hosts", HOST)
    run_module(module, "create", cluster, *SIZES, *hosts, "--population", tmp_path / "population")
    try:
        run_module(module, "start-servers", cluster, HOST)
        run_module(module, "start-nodes", cluster, "0", "1", *SIZES, "--allowance-factor", "30")
        wait_until(lambda: count_ready_nodes(config) == 3)
        options = "--preset", "town", "--epsilon", "30"
        result = json.loads(run_module("benchmarks.cluster.timed_fit", config, *options))
        assert result["converged"]
        assert result["audit"]["step_count"] == result["iterations"]["count"] + 1
        assert "waited for everyone" in run_module("benchmarks.cluster.critical_path", config)
    finally:
        run_module("choiceledger", "local", "down", cluster)
