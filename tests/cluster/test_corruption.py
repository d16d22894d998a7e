"""Faulty hardware on real processes: a right result at no extra cost, and a named machine."""

import os
from pathlib import Path

import pytest

from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import PURPOSE

TABLE_OPTIONS = "tabulate", "share choice", "--purpose", PURPOSE, "--epsilon", 50


@pytest.fixture
def cluster(request, tmp_path, monkeypatch):
    monkeypatch.setenv("FAULT_DIRECTORY", str(tmp_path))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("faulty_hardware")), os.pathsep)
    return request.getfixturevalue("start_cluster")()


def add_fault(cluster, process_name, fault_name):
    process_id = cluster.layout.get_pid_file(process_name).find_process().pid
    (path := Path(cluster.environment["FAULT_DIRECTORY"], f"{fault_name}.{process_id}")).touch()
    return path


def list_quarantines(cluster):
    faults = cluster.run_json("status")["faults"]
    return {each["name"]: each["kind"] for each in faults if each["quarantine_end_ms"]}


def test_faulty_machines_are_named_and_cost_no_budget(cluster):
    expected = cluster.run_json(*TABLE_OPTIONS)
    operator_name = min({"operator-0", "operator-1"} - {cluster.wait_for_leader()})
    add_fault(cluster, "relay-0", "sum")
    add_fault(cluster, operator_name, "share")
    node_fault = add_fault(cluster, "node-0", "arithmetic")
    job_id = cluster.run_json(*TABLE_OPTIONS, "--detach")["job_id"]

    wait_until(lambda: list_quarantines(cluster).get("node-0") == "known_answer")
    assert cluster.wait_for_job(job_id, lambda job: job["state"] == "paused")["rho_spent"] == 0
    status = cluster.run_command("status", "--check")
    assert status.returncode == 3 and "quarantined after repeated faults" in status.stdout
    assert "wrong result for the known-answer diary" in status.stdout
    nodes = cluster.run_json("status")["nodes"]
    assert {each["name"]: each["state"] for each in nodes}["node-0"] == "quarantined"
    wait_until(lambda: "consortium reinstate node-0" in cluster.read_log("node-0"))

    node_fault.unlink()
    assert "no fault" in get_error_line(cluster.run_command("consortium", "reinstate", "node-9"))
    assert cluster.run_json("consortium", "reinstate", "node-0")["fault_count"] == 2
    job = cluster.wait_for_result(job_id)
    assert job["converged"] and job["rho_spent"] == pytest.approx(expected["rho_spent"])
    for name, statistic in expected["statistics"].items():
        assert job["statistics"][name]["value"] == pytest.approx(statistic["value"], abs=0.02)

    cluster.fit_model(iteration_count=4)
    wait_until(
        lambda: list_quarantines(cluster) == {"relay-0": "partial_sum", operator_name: "mask_share"}
    )
    for name in ("relay-0", operator_name):
        wait_until(lambda name=name: f"consortium reinstate {name}" in cluster.read_log(name))
    report = cluster.run_json("audit", "verify", cluster.export_ledger())
    assert report["checked_step_count"] == report["step_count"] == report["cohort_count"]
    assert {each["name"] for each in report["faults"]} == {"node-0", "relay-0", operator_name}
