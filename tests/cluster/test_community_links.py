"""A cluster with emulated links, frozen or late nodes, and a sharded node."""

import os
import random
import sys

import numpy as np
import pytest

from choiceledger.simulation.local.churn import schedule_freezes
from choiceledger.simulation.local.link_profiles import (
    LINK_PROFILES,
    LinkClass,
    LinkDirection,
    choose_link_class,
)
from choiceledger.simulation.local.processes import get_state
from tests.cluster.actions import replace_node
from tests.cluster.harness import wait_until
from tests.cluster.population import write_small_population


def test_fit_over_community_links_with_a_sharded_node(start_cluster, tmp_path):
    population = write_small_population(tmp_path / "population", resident_count=8000, node_count=1)
    cluster = start_cluster("--links", "community", population=population)
    node = cluster.layout.get_pid_file("node-0").find_process()
    [connection] = node.net_connections("tcp")
    assert "{}:{}".format(*connection.raddr) in cluster.layout.processes["relay-0"].proxy_addresses
    shards = node.children()
    assert len(shards) == (2 if len(os.sched_getaffinity(0)) > 1 else 0)

    assert cluster.run_json("consortium", "limits", "--search-quorum", 80)["search_quorum"] == 80
    job_id = cluster.submit_job(iteration_count=5000)
    cluster.wait_for_cohort(job_id, 8000)
    for shard in shards[:1]:
        shard.kill()
    cluster.wait_for_cohort(job_id, 8000)
    cluster.run_json("node", "erase", cluster.layout.get_data_directory("node-0"), "r0")
    cluster.wait_for_cohort(job_id, 7999)

    proxy = cluster.layout.get_pid_file("relay-0-links").find_process()
    cluster.kill_processes("node-0")
    cluster.stop_processes()
    wait_until(lambda: {get_state(process) for process in (proxy, *shards)} == {"stopped"})


def test_search_proceeds_without_a_stalled_node_and_the_estimate_waits(start_cluster, tmp_path):
    population = write_small_population(tmp_path / "population", resident_count=1200, node_count=12)
    cluster = start_cluster(population=population, operator_count=1)
    flag_path, directory = tmp_path / "is-slow", cluster.layout.get_data_directory("node-0")
    command = [sys.executable, "-m", "tests.cluster.delayed_node", directory, flag_path]
    replace_node(cluster, "node-0", command, cluster.environment)
    flag_path.touch()
    job_id = cluster.submit_job(iteration_count=30)
    cluster.wait_for_step(job_id, 2)
    flag_path.unlink()
    assert cluster.client.wait(job_id).converged
    steps = cluster.client.get_steps(job_id)
    counts = [(step.cohort_size, step.late_count) for step in steps]
    assert (counts[:2], counts[-10:]) == ([(1100, 100)] * 2, [(1200, 0)] * 10)
    studies = [cluster.get_consent(resident_id)["studies"][0] for resident_id in ("r0", "r1")]
    assert studies[0]["late_query_count"] >= 2
    assert studies[1]["late_query_count"] <= sum(step.late_count > 0 for step in steps[2:])
    audit = cluster.run_json("audit", "verify", cluster.export_ledger())
    assert "QueryAbandoned" not in audit["effective_entry_counts"]


def test_local_up_freezes_nodes(start_cluster, tmp_path):
    population = write_small_population(tmp_path / "population", node_count=12)
    cluster = start_cluster("--frozen-fraction", 0.5, population=population, operator_count=1)
    roles = wait_until(
        lambda: {p["role"] for p in cluster.list_processes() if p["state"] == "paused"}
    )
    assert roles == {"node"}


def test_frozen_share_is_stationary():
    schedule = schedule_freezes({str(index): 0.2 for index in range(2000)}, random.Random(0))
    first, *_, last = (next(schedule) for _ in range(600))
    assert [len(first), len(last)] == pytest.approx([400, 400], rel=0.15)
    assert len(first & last) / len(first) == pytest.approx(0.2 + 0.8 * np.exp(-1.25), abs=0.08)


def test_nodes_get_the_link_classes_in_their_shares():
    indices = [choose_link_class(LINK_PROFILES["community"], index) for index in range(100)]
    assert np.bincount(indices) == pytest.approx([35, 55, 8, 2], abs=1)


def test_link_adds_latency_to_queued_transmission_time():
    direction = LinkDirection(LinkClass(1, 100, 0, megabits_per_second=2), random.Random(0))
    times = [direction.schedule_delivery(25_000, now_seconds) for now_seconds in (1, 1, 2)]
    assert times == pytest.approx([1.15, 1.25, 2.15])
