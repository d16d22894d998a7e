"""A disk without a lease takes one from its log, so that its old images need a forced recovery."""

import contextlib
import datetime
import json
import shutil
import subprocess
import time

import pytest

from choiceledger.consensus.entries import Member, create_entry
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consortium import LEDGER_FILE_NAME, create_consortium
from choiceledger.ledger import entries
from choiceledger.operator.storage.initial_lease import store_initial_lease
from choiceledger.simulation.cluster import reserve_addresses
from choiceledger.simulation.local.processes import format_command
from choiceledger.transport import authority
from choiceledger.transport.identity import Role
from tests.cluster.harness import run_command, wait_until


def create_old_consortium(directory, member):
    """Its authority was issued 30 days ago."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(authority, "_BACKDATING", datetime.timedelta(days=31))
        return create_consortium(directory, [member], [])


@pytest.mark.parametrize("job_age_days", [None, 0, 2])
def test_lease_starts_at_the_last_time_in_the_log(tmp_path, job_age_days):
    consortium = create_old_consortium(tmp_path, Member("north", "127.0.0.1:1", "127.0.0.1:2"))
    path = consortium.get_operator_directory("north") / LEDGER_FILE_NAME
    expected_ms = int(
        1000 * (time.time() - 86_400 * (30 if job_age_days is None else job_age_days))
    )
    records = [entries.CredentialRevoked("lab", "admin"), None]
    if job_age_days is not None:
        records[:0] = [entries.JobFailed("job", "", each) for each in (1, expected_ms)]
    with contextlib.closing(SqliteLogStorage(path)) as storage:
        log = storage.read_entries(1, 2, 0)
        for record in records:
            payload = entries.encode_entry(record) if record else b""
            log.append(create_entry(log[-1].hash, len(log) + 1, 1, payload, None))
        storage.write(storage.read_state(), log[1:])
        store_initial_lease(storage, consortium.authority.certificate_der)
        state = storage.read_state()
    assert state.lease_time_ms == pytest.approx(expected_ms, abs=60_000)
    assert state.epoch_times_ms is None


def test_old_disk_from_before_the_first_start_is_founded_only_once(tmp_path):
    consortium = create_old_consortium(tmp_path, Member("north", *reserve_addresses(2)))
    consortium.issue_credentials(Role.ADMINISTRATOR, "admin", tmp_path / "admin")
    options = "--config", tmp_path / "admin" / "client.toml", "--json"

    def read_stable_report():
        output = run_command("status", *options).stdout
        report = output and json.loads(output)["operators"][0]["report"]
        return report and report["recovery_detail"] != "starting" and report

    @contextlib.contextmanager
    def run_waiting_operator(directory):
        command = format_command("choiceledger", "operator", "run", directory)
        with subprocess.Popen(command) as process:
            try:
                detail = wait_until(read_stable_report)["recovery_detail"]
                assert "no leader for over 24 h" in detail and "operator found`" in detail
                yield
            finally:
                process.terminate()

    image = shutil.copytree(consortium.get_operator_directory("north"), tmp_path / "image")
    with run_waiting_operator(consortium.get_operator_directory("north")):
        for _ in range(2):
            assert json.loads(run_command("operator", "found", *options).stdout)["vouch_count"] == 0
        assert run_command("status", "--wait", "--timeout", 120, *options).returncode == 0
    with run_waiting_operator(image):
        result = run_command("operator", "found", *options)
        assert result.returncode == 1 and "founded before" in result.stderr
        assert run_command("operator", "vouch", "north", "--yes", *options).returncode == 0
        assert run_command("status", "--wait", "--timeout", 120, *options).returncode == 0
