"""Safety statements of the user guides that only running processes can show."""

import contextlib
import signal
import sqlite3
import time

import httpx
import psutil
import pytest

from choiceledger.client.errors import UnavailableError
from choiceledger.consensus.entries import Member
from choiceledger.consortium import create_consortium
from choiceledger.transport.credentials import read_key
from choiceledger.transport.identity import Identity, Role
from tests.cluster.harness import get_error_line, read_files, wait_until
from tests.cluster.population import PURPOSE, RESIDENT_COUNT
from tests.history.checker import REVOCATION_DEADLINE_SECONDS
from tests.transport.support import issue_expiring_credentials

OPERATOR_NAMES = ("operator-0", "operator-1", "operator-2")


def count_listening_sockets(cluster, name):
    process = cluster.layout.get_pid_file(name).find_process()
    return sum(each.status == psutil.CONN_LISTEN for each in process.net_connections("all"))


def test_node_opens_no_port(shared_cluster):
    assert count_listening_sockets(shared_cluster, "relay-0") == 1
    assert count_listening_sockets(shared_cluster, "node-0") == 0


def test_authority_key_is_in_no_other_directory(shared_cluster):
    key_path = shared_cluster.directory / "consortium" / "authority-key.pem"
    [_, *key_lines] = key_path.read_bytes().split(b"-----END PRIVATE KEY")[0].splitlines()
    key_text = b"\n".join(key_lines)
    contents = read_files(shared_cluster.directory)
    assert [path for path, content in contents.items() if key_text in content] == [key_path]


def test_https_rejects_an_expired_certificate_on_open_and_new_connections(shared_cluster, tmp_path):
    authority = read_key(shared_cluster.directory / "consortium" / "authority-key.pem")
    identity = Identity(Role.RESEARCHER, "expiring", "university")
    url = f"https://{shared_cluster.layout.processes['operator-0'].address}/v1/jobs"
    with contextlib.ExitStack() as stack:
        # On a slow machine, the certificate can expire before the first request.
        for lifetime_seconds in (2, 8, 32):
            credentials = issue_expiring_credentials(
                authority, identity, tmp_path, lifetime_seconds
            )
            options = {"verify": credentials.create_client_context(), "trust_env": False}
            limits = httpx.Limits(keepalive_expiry=None)
            client = stack.enter_context(httpx.Client(**options, limits=limits, timeout=None))
            with contextlib.suppress(httpx.TransportError):
                if client.get(url).is_success:
                    break
        else:
            pytest.fail("no request with a valid certificate succeeded")
        wait_until(lambda: time.time() > credentials.expires_at.timestamp() + 1)
        response = client.get(url)
    assert response.status_code == 401
    assert "expired" in response.json()["error"]["message"]
    with pytest.raises(httpx.TransportError):
        httpx.get(url, **options)


def test_running_node_notices_an_import(start_cluster, tmp_path):
    cluster = start_cluster()
    assert cluster.fit_model(iteration_count=12)["cohort_size"] == RESIDENT_COUNT
    pid_file = cluster.layout.get_pid_file("node-0")
    expected_pid = pid_file.find_process().pid
    residents_path, diary_path = tmp_path / "residents.csv", tmp_path / "diary.csv"
    residents_path.write_text(f"resident_id,purposes,epsilon_allowance\nadded,{PURPOSE},1000000\n")
    diary_path.write_text(
        "resident_id,time_drive,time_transit,cost_drive,cost_transit,choice\nadded,1,2,1,2,drive\n"
    )
    directory = cluster.layout.get_data_directory("node-0")
    cluster.run_json("node", "import", directory, diary_path, "--residents", residents_path)

    wait_until(lambda: cluster.run_json("status")["resident_count"] == RESIDENT_COUNT + 1)
    job_id = cluster.submit_job(iteration_count=10_000, epsilon=5000)
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT + 1)
    assert pid_file.find_process().pid == expected_pid


def test_audit_accepts_only_the_configured_ledger(shared_cluster, tmp_path):
    other = create_consortium(tmp_path / "other", [Member("a", "127.0.0.1:1", "127.0.0.1:2")], [])
    other.issue_credentials(Role.AUDITOR, "auditor", tmp_path / "auditor")
    config_path = tmp_path / "other.toml"
    config_path.write_text('auditor = "auditor"\n')
    export_path = shared_cluster.export_ledger()
    assert shared_cluster.run_json("audit", "verify", export_path)["is_genesis_pinned"]
    result = shared_cluster.run_command("audit", "verify", export_path, "--config", config_path)
    assert "genesis" in get_error_line(result)


def test_revocation_and_erasure_reach_a_running_job(start_cluster):
    """r0 revokes while its node is down. r1's diary is erased while its node runs."""
    cluster = start_cluster()
    job_id = cluster.submit_job(iteration_count=10_000, epsilon=5000)
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT)
    cluster.kill_processes("node-0")
    commit_index = cluster.connect_resident("r0").revoke_consent().commit_index
    cluster.start_processes("node-0")
    cluster.run_json("node", "erase", cluster.layout.get_data_directory("node-1"), "r1")
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 2)
    cluster.kill_processes("node-1")
    cluster.start_processes("node-1")
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 2)
    cluster.client.cancel(job_id)

    queries = cluster.list_queries(job_id, "r0")
    assert {q["included"] for q in queries if q["opened_index"] > commit_index} == {False}
    inclusions = [query["included"] for query in cluster.list_queries(job_id, "r1")]
    assert inclusions[0] and not any(inclusions[inclusions.index(False) :])


def test_revocation_fails_in_time_when_every_operator_is_silent(shared_cluster):
    """Like a power loss, a pause closes no connection, so only the client can report the error."""
    resident = shared_cluster.connect_resident("r2")
    resident.get_record()
    shared_cluster.send_signal(signal.SIGSTOP, *OPERATOR_NAMES)
    try:
        start_time = time.monotonic()
        with pytest.raises(UnavailableError, match="unconfirmed"):
            resident.revoke_consent()
        assert time.monotonic() - start_time < REVOCATION_DEADLINE_SECONDS
    finally:
        shared_cluster.send_signal(signal.SIGCONT, *OPERATOR_NAMES)


def test_revoked_names_stay_barred_and_their_residents_keep_control(start_cluster, tmp_path):
    cluster = start_cluster()
    for name in ("node-0", "researcher"):
        cluster.run_json("consortium", "revoke", name)
    arguments = ["researcher", "researcher", "--renew", "--output", tmp_path / "renewed"]
    cluster.run_json(
        "consortium", "issue", cluster.directory / "consortium", *arguments, "--institution", "lab"
    )
    result = cluster.run_command("job", "list", "--config", tmp_path / "renewed" / "client.toml")
    assert "'researcher' is revoked" in get_error_line(result)

    resident = cluster.connect_resident("r0")
    resident.revoke_consent()
    assert resident.get_record().is_revoked


def test_one_backup_restores_a_majority_of_lost_disks(start_cluster, tmp_path):
    cluster = start_cluster()
    job = cluster.fit_model(iteration_count=12)
    cluster.connect_resident("r0").revoke_consent()
    expected_record = cluster.connect_resident("r0").get_record()
    ledger_path = cluster.layout.get_data_directory(cluster.wait_for_leader()) / "ledger.sqlite"
    with (
        contextlib.closing(sqlite3.connect(ledger_path)) as ledger,
        contextlib.closing(sqlite3.connect(tmp_path / "backup.sqlite")) as backup,
    ):
        ledger.backup(backup)

    cluster.kill_processes(*OPERATOR_NAMES)
    for name in OPERATOR_NAMES[:2]:
        directory = cluster.layout.get_data_directory(name)
        for path in directory.iterdir():
            if path.name != "credentials":
                path.unlink()
        (directory / "ledger.sqlite").write_bytes((tmp_path / "backup.sqlite").read_bytes())
    cluster.start_processes(*OPERATOR_NAMES[:2])
    cluster.run_json("operator", "vouch", *OPERATOR_NAMES[:2], "--yes")

    record = cluster.connect_resident("r0").get_record()
    assert record.is_revoked and record.epsilon_spent == expected_record.epsilon_spent > 0
    assert cluster.get_job(job["job_id"])["step_hash"] == job["step_hash"]
    assert cluster.fit_model(iteration_count=12)["cohort_size"] == RESIDENT_COUNT - 1
