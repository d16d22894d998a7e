"""The local commands."""

import json
import os
import shutil
import signal

import psutil
import pytest

from choiceledger.simulation.cluster import AGENT_NAME, allocate_addresses
from choiceledger.simulation.local.processes import get_state
from choiceledger.simulation.local.workspace import open_workspace
from tests.cluster.harness import get_error_line, run_command, wait_until
from tests.cluster.population import (
    PURPOSE,
    RESIDENT_COUNT,
    TRUE_VALUES,
    write_small_population,
)

TRIPLESS_RESIDENTS = {"no-trips": "node-0", "empty-file": "empty", "header-file": "header"}
# The node "empty" has no columns, so its resident is in no job.
TOTAL_RESIDENT_COUNT = RESIDENT_COUNT + len(TRIPLESS_RESIDENTS) - 1


def list_processes_using(directory):
    return [
        process
        for process in psutil.process_iter(["cmdline"])
        if any(str(directory) in argument for argument in process.info["cmdline"] or ())
    ]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, tmp_path_factory):
    population = write_small_population(tmp_path_factory.mktemp("input"), node_count=2)
    diaries = population / "diaries"
    (diaries / "empty.csv").touch()
    (diaries / "unpopulated.csv").touch()
    (diaries / "header.csv").write_text((diaries / "node-0.csv").read_text().split()[0])
    with (population / "residents.csv").open("a") as file:
        for resident_id, node in TRIPLESS_RESIDENTS.items():
            file.write(f"{resident_id},{node},{PURPOSE},1000\n")
    return start_shared_cluster(population=population)


def test_status_lists_every_process(cluster):
    processes = cluster.list_processes()
    assert [process["role"] for process in processes] == (
        ["operator"] * 3 + ["relay"] * 2 + ["node"] * 5
    )
    assert [process["role"] for process in processes if process["is_leader"]] == ["operator"]
    assert len({process["pid"] for process in processes}) == len(processes)
    own_niceness = os.nice(0)
    for process in processes:
        is_node = process["role"] == "node"
        assert (process["address"] is None) == is_node
        expected_niceness = min(19, own_niceness + 10 * is_node)
        assert psutil.Process(process["pid"]).nice() == expected_niceness


def test_residents_without_trips_stay_in_the_cohort(cluster):
    job = cluster.fit_model()
    assert job["cohort_size"] == TOTAL_RESIDENT_COUNT
    has_paid = {
        name: cluster.get_consent(name)["spent_fraction"] > 0 for name in TRIPLESS_RESIDENTS
    }
    assert has_paid == {"no-trips": True, "empty-file": False, "header-file": True}
    for name, parameter in job["parameters"].items():
        assert abs(parameter["estimate"] - TRUE_VALUES[name]) < 5 * parameter["standard_error"]


def test_invalid_requests_leave_the_cluster_running(cluster, tmp_path):
    up = ["local", "up", cluster.directory, "--population", cluster.model_path.parent]
    assert "already exists" in get_error_line(cluster.run_command(*up))
    start = ["local", "start", cluster.directory, "node-9"]
    assert "'node-9'" in get_error_line(cluster.run_command(*start))
    assert "holds no cluster" in get_error_line(cluster.run_command("local", "down", tmp_path))
    assert cluster.start_processes() == []


def test_down_stops_paused_processes_and_start_resumes(cluster):
    commit_index = cluster.connect_resident("r0").revoke_consent().commit_index
    cluster.send_signal(signal.SIGSTOP, "operator-0", "relay-1", "node-0")
    cluster.stop_processes()
    assert list_processes_using(cluster.directory) == []
    assert {(p["state"], p["pid"]) for p in cluster.list_processes()} == {("stopped", None)}

    assert cluster.start_processes() == list(cluster.layout.processes)
    record = cluster.connect_resident("r0").get_record()
    assert record.is_revoked and record.commit_index >= commit_index
    assert cluster.fit_model()["cohort_size"] == TOTAL_RESIDENT_COUNT - 1


def test_failed_up_leaves_only_logs(tmp_path):
    population = write_small_population(tmp_path / "population")
    with (population / "diaries" / "node-2.csv").open("a") as file:
        file.write("unknown_id,1,1,1,1,drive\n")
    directory = tmp_path / "cluster"
    with open_workspace() as workspace:
        arguments = ["local", "up", directory, "--population", population, "--operators", 1]
        error_line = get_error_line(run_command(*arguments, environment=workspace.environment))
        assert "node-2.csv" in error_line and "unknown_id" in error_line
        assert list_processes_using(directory) == []
    assert [path.name for path in directory.iterdir()] == ["logs"]


def test_agents_go_offline_and_revoke(start_cluster, tmp_path):
    population = write_small_population(tmp_path, resident_count=4000, node_count=1)
    options = ["--offline-fraction", 0.25, "--revocations-per-hour", 10_000]
    cluster = start_cluster(*options, population=population, operator_count=1)
    assert cluster.fit_model()["participation"] == pytest.approx(0.75, abs=0.05)
    log = wait_until(lambda: cluster.read_log(AGENT_NAME))
    revocation = json.loads(log.splitlines()[0])
    wait_until(lambda: cluster.connect_resident(revocation["resident_id"]).get_record().is_revoked)

    assert AGENT_NAME not in [process["name"] for process in cluster.list_processes()]
    agent = cluster.layout.get_pid_file(AGENT_NAME).find_process()
    assert get_state(agent) == "running"
    cluster.stop_processes()
    assert get_state(agent) == "stopped"

    shutil.rmtree(population / "diaries")
    cluster.replace_directory("node-0", None)
    result = cluster.run_command("local", "start", cluster.directory, "node-0")
    assert str(population / "diaries") in get_error_line(result)


@pytest.mark.parametrize(("node_count", "relay_count"), [(1, 2), (256, 2), (257, 3), (2000, 16)])
def test_relay_count_follows_node_count(node_count, relay_count):
    operators, relay_addresses = allocate_addresses(5, node_count)
    assert (len(operators), len(relay_addresses)) == (5, relay_count)


def test_population_may_have_a_mapping_file(start_cluster, tmp_path):
    population = write_small_population(tmp_path, resident_count=2, node_count=1)
    (population / "diaries/node-0.csv").write_text("person,choice,income\nr0,bus,\nr1,bus,3\n")
    (population / "mapping.toml").write_text('resident_id = "person"\noptional = ["income"]\n')
    [*_, node] = start_cluster(population=population, operator_count=1).list_processes()
    exported = run_command("node", "export", node["directory"], "r0")
    assert exported.stdout.splitlines() == ["resident_id,choice,income", "r0,bus,"]


def test_nodes_that_share_a_process_fit_and_restart_together(start_cluster, tmp_path):
    population = write_small_population(tmp_path, resident_count=4000, node_count=5)
    cluster = start_cluster("--nodes-per-process", 3, population=population, operator_count=1)

    def list_node_pids():
        return [each["pid"] for each in cluster.list_processes() if each["role"] == "node"]

    pids = list_node_pids()
    assert [pids.count(pid) for pid in pids] == [3, 3, 3, 2, 2]
    psutil.Process(pids[0]).kill()
    wait_until(lambda: list_node_pids().count(None) == 3)
    assert len(cluster.start_processes()) == 3
    job = cluster.fit_model()
    assert (job["converged"], job["cohort_size"]) == (True, 4000)
