"""Renames, splits and retirements, and imports during a job, on a running cluster."""

import re
import shutil
import subprocess

import pandas as pd
import pytest

from choiceledger.client.administration import Administrator
from choiceledger.client.config import load_config
from choiceledger.node.store.versions import list_retained_stores
from choiceledger.simulation.local.processes import format_command
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import PURPOSE, write_small_population
from tests.history.export import read_export
from tests.history.history import Violations
from tests.history.replay import Replay

RESIDENT_COUNT, TRIP_COUNT = 800, 8000


@pytest.fixture
def cluster(start_cluster, tmp_path):
    population = write_small_population(tmp_path / "population", resident_count=RESIDENT_COUNT)
    return start_cluster("--operators", 1, population=population)


def read_trips(cluster, name):
    return pd.read_csv(cluster.model_path.parent / "diaries" / f"{name}.csv")


def issue_credentials(cluster, name, directory):
    authority = cluster.directory / "consortium"
    cluster.run_json("consortium", "issue", authority, "node", name, "--output", directory)


def submit_count(cluster):
    arguments = "tabulate", "count", "--purpose", PURPOSE, "--epsilon", 5000, "--detach"
    return cluster.run_json(*arguments)["job_id"]


def wait_for_outage(cluster, job_id):
    return cluster.wait_for_job(job_id, lambda job: job["reason"].startswith("outage"))


def count_trips(cluster, job_id):
    return cluster.wait_for_result(job_id)["statistics"]["trips"]["value"]


def check_independent_replay(cluster, job_id):
    replay = Replay(violations := Violations(), offline_fraction=0)
    for entry in read_export(cluster.export_ledger()):
        replay.apply_entry(entry)
    assert not violations
    steps, job = replay.jobs[job_id].steps, cluster.get_job(job_id)
    assert (len(steps), steps[-1].eligible_count) == (job["step"], job["cohort_size"])


def test_split_moves_each_half_only_with_its_diaries(cluster, tmp_path):
    directory, trips = cluster.layout.get_data_directory("node-0"), read_trips(cluster, "node-0")
    saved = pd.DataFrame(cluster.run_json("node", "residents", directory)["residents"])
    cluster.kill_processes("node-0")
    assert "revoke node-0` first" in get_error_line(
        cluster.run_command("consortium", "move", "node-0", "east")
    )
    assert (
        "wait for its 200 residents" in cluster.run_command("consortium", "revoke", "node-0").stdout
    )
    job_id = submit_count(cluster)
    assert re.match("outage: 25.0%.* move or retire", wait_for_outage(cluster, job_id)["reason"])
    assert "Jobs treat 200 residents of revoked nodes" in cluster.run_command("status").stdout
    for name, residents in (("east", saved[:100]), ("west", saved[100:])):
        residents.to_csv(residents_path := tmp_path / f"{name}.csv", index=False)
        path = tmp_path / f"{name}-trips.csv"
        trips[trips.resident_id.isin(residents.resident_id)].to_csv(path, index=False)
        issue_credentials(cluster, name, tmp_path / name)
        cluster.run_json(
            "node", "import", tmp_path / name, path, "--replace", "--residents", residents_path
        )
    # Both east's host and the administrator give it the other half too.
    summary = cluster.run_json("node", "import", tmp_path / "east", "--residents", residents_path)
    assert summary["incomplete_diary_count"] == 100
    cluster.run_json("consortium", "move", "node-0", "east")
    processes = []
    try:
        for name in ("east", "west"):
            with (tmp_path / f"{name}.log").open("w") as log:
                command = format_command("choiceledger", "node", "run", tmp_path / name)
                processes.append(subprocess.Popen(command, env=cluster.environment, stderr=log))
        wait_until(lambda: "lacks 100 of the diaries" in (tmp_path / "east.log").read_text())
        wait_until(lambda: "to another node" in (tmp_path / "west.log").read_text())
        [node] = cluster.run_json("consortium", "moves")["nodes"]
        assert (node["awaited_count"], node["moves"][0]["target"]) == (200, "east")
        cluster.run_json("consortium", "move", "node-0", "west", "--residents", residents_path)
        assert count_trips(cluster, job_id) == pytest.approx(TRIP_COUNT, rel=0.01)
    finally:
        for process in processes:
            process.terminate()
            process.wait()
    repeated = cluster.run_json(
        "consortium", "move", "node-0", "west", "--residents", residents_path
    )
    assert repeated["nodes"] == []
    assert {each["cohort_size"] for each in cluster.list_queries(job_id)} == {RESIDENT_COUNT}
    check_independent_replay(cluster, job_id)


def test_retired_residents_are_reported_and_return_with_a_rename(cluster, tmp_path):
    directory = cluster.layout.get_data_directory("node-0")
    path = cluster.model_path.parent / "diaries" / "node-0.csv"
    cluster.run_json("node", "import", directory, path, "--replace")
    counter = cluster.run_json("node", "status", directory)["import_counter"]
    wait_until(lambda: list(list_retained_stores(directory)) == [counter])
    cluster.kill_processes("node-0")
    cluster.run_json("consortium", "revoke", "node-0")
    wait_for_outage(cluster, job_id := submit_count(cluster))
    (tmp_path / "unknown.csv").write_text("Resident ID\nr0\nr1\n")
    result = cluster.run_command(
        "consortium", "retire", "node-0", "--residents", tmp_path / "unknown.csv"
    )
    assert "1 of the listed residents are not on node 'node-0', such as 'r1'" in get_error_line(
        result
    )
    with Administrator(load_config(cluster.config_path)) as administrator:
        [node] = administrator.retire_residents("node-0").nodes
    assert (node.awaited_count, node.retired_count) == (0, 200)
    job = cluster.wait_for_result(job_id)
    assert (job["cohort_size"], job["coverage"]["retired"]) == (600, 0.25)
    assert "25.0% retired" in cluster.run_command("job", "show", job_id).stdout

    issue_credentials(cluster, "renamed", tmp_path / "new")
    shutil.copytree(tmp_path / "new" / "credentials", directory / "credentials", dirs_exist_ok=True)
    cluster.start_processes("node-0")
    wait_until(lambda: not cluster.run_json("consortium", "moves")["nodes"])
    assert count_trips(cluster, submit_count(cluster)) == pytest.approx(TRIP_COUNT, rel=0.01)
    check_independent_replay(cluster, job_id)


def test_fit_reads_its_first_diaries_through_an_import_a_restart_and_an_erasure(cluster, tmp_path):
    """The import reverses every choice of a quarter of the residents."""
    directory, trips = cluster.layout.get_data_directory("node-1"), read_trips(cluster, "node-1")
    trips["choice"] = trips.choice.map({"drive": "transit", "transit": "drive"})
    trips.to_csv(path := tmp_path / "reversed.csv", index=False)
    expected = cluster.fit_model(epsilon=5000)
    job_id = cluster.submit_job(epsilon=5000, iteration_count=300)
    cluster.wait_for_step(job_id, 1)
    cluster.kill_processes("node-2")  # The job waits, so that it cannot end too early.
    wait_for_outage(cluster, job_id)
    cluster.run_json("node", "import", directory, path, "--replace")
    wait_until(lambda: len(list_retained_stores(directory)) == 2)
    cluster.kill_processes("node-1")
    cluster.run_json("node", "erase", directory, "r1")
    for store in list_retained_stores(directory).values():
        assert store.load_snapshot().diaries.trip_count == len(trips) - 10
    cluster.start_processes("node-1", "node-2")
    job = cluster.wait_for_result(job_id)
    later = cluster.fit_model(epsilon=5000)

    assert (job["converged"], job["cohort_size"]) == (True, RESIDENT_COUNT - 1)
    assert expected["diary_version"] == job["diary_version"] < later["diary_version"]
    first, second, third = (each["parameters"]["b_time"] for each in (expected, job, later))
    assert abs(second["estimate"] - first["estimate"]) < first["standard_error"]
    assert abs(third["estimate"] - first["estimate"]) > 10 * first["standard_error"]
    assert {each["diary_version"] for each in cluster.list_queries(job_id)} == {
        job["diary_version"]
    }
    wait_until(lambda: len(list_retained_stores(directory)) == 1)
