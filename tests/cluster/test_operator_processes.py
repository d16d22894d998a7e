"""An operator replaces a child process that dies, and no child outlives its operator."""

import contextlib
import os
import signal
import subprocess
import sys

import psutil
import pytest

from choiceledger.operator.source_digest import DIGEST_VARIABLE, REPLACED_EXIT_CODE
from choiceledger.simulation.local.processes import get_state
from tests.cluster.harness import wait_until

OPERATOR_NAMES = ("operator-0", "operator-1", "operator-2")
CHILD_KINDS = ("planner", "mask", "http")


def find_children(cluster, name, kind):
    children = []
    for child in cluster.layout.get_pid_file(name).find_process().children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if child.cmdline()[-2:] == ["choiceledger.operator.child", kind]:
                children.append(child)
    return children


def wait_for_children(cluster, name, kind):
    return wait_until(lambda: find_children(cluster, name, kind))


@pytest.mark.parametrize("kind", CHILD_KINDS)
def test_job_continues_after_every_operator_loses_a_child(shared_cluster, kind):
    cluster = shared_cluster
    job_id = cluster.submit_job(iteration_count=10_000, epsilon=5000)
    cluster.wait_for_step(job_id, 5)
    for name in OPERATOR_NAMES:
        for child in wait_for_children(cluster, name, kind):
            child.kill()
    step = cluster.wait_for_step(job_id, 0)["step"]
    cluster.wait_for_step(job_id, step + 5)
    cluster.client.cancel(job_id)
    steps = [query["step"] for query in cluster.list_queries(job_id)]
    assert steps == list(range(1, len(steps) + 1))
    for name in OPERATOR_NAMES:
        log = cluster.read_log(name)
        assert f"Restarting the {kind} process after exit code -9" in log
        assert "Voiding query" not in log


@pytest.mark.parametrize("stopped_count", [1, 2])
def test_status_names_a_leader_whose_http_processes_are_stopped(shared_cluster, stopped_count):
    cluster = shared_cluster
    leader = cluster.run_json("status", "--wait")["leader"]
    names = sorted(OPERATOR_NAMES, key=lambda name: name != leader)[:stopped_count]
    with contextlib.ExitStack() as stack:
        for name in names:
            for child in wait_for_children(cluster, name, "http"):
                child.suspend()
                stack.callback(child.resume)
        status = cluster.run_json("status")
    assert (status["leader"], status["health"]["state"]) == (leader, "degraded")
    assert {p["name"] for p in status["operators"] if p["state"] == "not_serving"} == set(names)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
@pytest.mark.parametrize("is_frozen", [False, True], ids=["running", "frozen"])
def test_no_child_outlives_its_operator(shared_cluster, signal_number, is_frozen):
    if is_frozen and sys.platform != "linux":
        pytest.skip("only Linux signals a child when its parent dies")
    cluster, name = shared_cluster, OPERATOR_NAMES[0]
    cluster.fit_model(iteration_count=10)
    children = [child for kind in CHILD_KINDS for child in wait_for_children(cluster, name, kind)]
    for child in children if is_frozen else ():
        child.suspend()
    cluster.send_signal(signal_number, name)
    cluster.wait_for_exit(name)
    wait_until(lambda: all(get_state(child) == "stopped" for child in children))
    cluster.start_processes()


@pytest.mark.parametrize("kind", CHILD_KINDS)
@pytest.mark.parametrize("variables", [{}, {DIGEST_VARIABLE: "0" * 64}], ids=["none", "other"])
def test_child_refuses_to_serve_a_parent_of_another_release(kind, variables):
    command = [sys.executable, "-m", "choiceledger.operator.child", kind]
    result = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, env=os.environ | variables
    )
    assert result.returncode == REPLACED_EXIT_CODE
    assert b"restart this operator" in result.stderr
