"""Crashes, pauses and lost disks in mid-fit. Each test leaves the shared cluster healthy."""

import resource
import signal

import pytest

from choiceledger.client.client import Client
from choiceledger.client.errors import UnavailableError
from choiceledger.node.store.diary_store import DiaryStore
from tests.cluster.actions import assert_steps_are_kept
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import RESIDENT_COUNT, TRUE_VALUES

OPERATOR_NAMES = ("operator-0", "operator-1", "operator-2")


@pytest.fixture
def cluster(shared_cluster):
    yield shared_cluster
    for process in shared_cluster.list_processes():
        if process["state"] == "paused":
            shared_cluster.send_signal(signal.SIGCONT, process["name"])
    shared_cluster.start_processes()


@pytest.fixture
def job_id(cluster):
    """A job that runs throughout the test. No step that it committed may change."""
    job_id = cluster.submit_job(iteration_count=10_000, epsilon=5000)
    cluster.wait_for_step(job_id, 3)
    first_steps = cluster.client.get_steps(job_id)
    yield job_id
    cluster.client.cancel(job_id)
    assert_steps_are_kept(cluster, job_id, first_steps)


def list_followers(cluster):
    leader_name = cluster.wait_for_leader()
    return [name for name in OPERATOR_NAMES if name != leader_name]


def wait_for_step_at(cluster, operator_name, job_id, step):
    with Client(cluster.config_path, operator=operator_name) as client:

        def has_step():
            try:
                return client.get_job(job_id).step >= step
            except UnavailableError:
                return False

        wait_until(has_step)


def test_leader_kill_loses_no_step(cluster):
    leader_name = cluster.wait_for_leader()
    job_id = cluster.submit_job(iteration_count=200)
    cluster.wait_for_step(job_id, 5)
    committed_steps = cluster.client.get_steps(job_id)
    cluster.kill_processes(leader_name)

    job = cluster.wait_for_result(job_id)
    assert len(committed_steps) < job["step"] == 200
    assert job["epsilon_spent"] <= job["epsilon"]
    for name, parameter in job["parameters"].items():
        assert abs(parameter["estimate"] - TRUE_VALUES[name]) < 5 * parameter["standard_error"]
    assert cluster.wait_for_leader() != leader_name
    assert_steps_are_kept(cluster, job_id, committed_steps)


def test_job_pauses_without_a_majority_and_resumes(cluster, job_id):
    follower_names = list_followers(cluster)
    committed_steps = cluster.client.get_steps(job_id)
    cluster.send_signal(signal.SIGSTOP, *follower_names)
    assert "majority" in get_error_line(cluster.run_command("job", "show", job_id))

    cluster.send_signal(signal.SIGCONT, *follower_names)
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT)
    assert_steps_are_kept(cluster, job_id, committed_steps)


def test_job_pauses_without_charge_while_the_cohort_is_too_small(cluster, job_id):
    cluster.kill_processes("node-0")
    paused = cluster.wait_for_job(job_id, lambda job: job["state"] == "paused")
    assert "25.0% of the eligible residents are on 1 unreachable node" in paused["reason"]

    cluster.start_processes("node-0")
    assert cluster.wait_for_cohort(job_id, RESIDENT_COUNT)["state"] == "running"
    steps = cluster.client.get_steps(job_id)
    assert steps[paused["step"] - 1].epsilon_spent == paused["epsilon_spent"]
    assert {step.cohort_size for step in steps} == {RESIDENT_COUNT}


@pytest.mark.parametrize("is_wiped", [False, True], ids=["rolled back", "wiped"])
def test_processes_recover_from_a_lost_disk(cluster, job_id, is_wiped):
    names = [cluster.wait_for_leader(), "relay-0", "node-1"]
    copies = {name: None if is_wiped else cluster.copy_directory(name) for name in names}
    resident = cluster.connect_resident("r1")  # On node-1.
    resident.revoke_consent()
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 1)
    epsilon_spent = resident.get_record().epsilon_spent
    committed_steps = cluster.client.get_steps(job_id)

    cluster.kill_processes(*names)
    for name in names:
        cluster.replace_directory(name, copies[name])
    assert cluster.start_processes(*names) == names
    step = cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 1)["step"]
    wait_for_step_at(cluster, names[0], job_id, step)

    record = resident.get_record()
    assert record.is_revoked and record.epsilon_spent == epsilon_spent
    assert_steps_are_kept(cluster, job_id, committed_steps)
    resident.change_rule()


def test_node_with_a_superseded_store_is_imported_again(cluster, job_id):
    old_copy = cluster.copy_directory("node-2")
    store = DiaryStore(cluster.layout.get_data_directory("node-2"))
    import_counters = [store.read_import_counter()]
    for copy in (None, old_copy):
        cluster.kill_processes("node-2")
        cluster.replace_directory("node-2", copy)
        cluster.start_processes("node-2")
        cluster.wait_for_cohort(job_id, RESIDENT_COUNT)
        import_counters.append(store.read_import_counter())
    assert import_counters == sorted(set(import_counters))


def test_operator_stops_when_its_disk_is_full(cluster, job_id):
    leader_name = cluster.wait_for_leader()
    committed_steps = cluster.client.get_steps(job_id)
    # The limit on file size applies to the log too, so it leaves room for the message.
    max_bytes = len(cluster.read_log(leader_name)) + 8192
    process = cluster.layout.get_pid_file(leader_name).find_process()
    process.rlimit(resource.RLIMIT_FSIZE, (max_bytes, max_bytes))
    cluster.wait_for_exit(leader_name)

    log = cluster.read_log(leader_name)
    assert "cannot write the ledger" in log.splitlines()[-1]
    assert "Traceback" not in log
    step = cluster.wait_for_cohort(job_id, RESIDENT_COUNT)["step"]
    cluster.start_processes(leader_name)
    wait_for_step_at(cluster, leader_name, job_id, step)
    assert_steps_are_kept(cluster, job_id, committed_steps)


@pytest.mark.parametrize(
    ("name", "file_pattern", "expected_cause"),
    [("operator-1", "ledger.sqlite*", "the ledger"), ("node-3", "diaries/store", "is corrupt")],
)
def test_process_stops_on_a_corrupt_disk(cluster, job_id, name, file_pattern, expected_cause):
    cluster.kill_processes(name)
    for path in cluster.layout.get_data_directory(name).glob(file_pattern):
        path.write_bytes(b"\xa5" * path.stat().st_size)
    error_line = get_error_line(cluster.run_command("local", "start", cluster.directory))
    assert f"{name} exited" in error_line and expected_cause in error_line
    assert "Traceback" not in cluster.read_log(name)

    cluster.replace_directory(name, None)
    cluster.start_processes(name)
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT)
