"""`operator backup` and `operator restore`."""

import base64
import contextlib
import json
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from choiceledger.consensus.entries import Member
from choiceledger.consortium import create_consortium
from choiceledger.operator.storage.backup import BackupError, back_up_ledger, restore_ledger
from choiceledger.simulation.cluster import reserve_addresses
from choiceledger.simulation.local.processes import format_command
from choiceledger.transport.identity import Role
from tests.cluster.actions import OPERATOR_NAMES
from tests.cluster.harness import get_error_line, run_command, wait_until
from tests.cluster.population import RESIDENT_COUNT


def test_backup_taken_during_a_fit_restores_a_consortium_that_lost_every_disk(
    start_cluster, tmp_path
):
    cluster, backup_path = start_cluster(), tmp_path / "backup.sqlite"
    revocation_index = cluster.run_json("consent", "revoke", "r1")["commit_index"]
    job_id = cluster.submit_job(iteration_count=5000)
    step = cluster.wait_for_step(job_id, 5)["step"]
    directory = cluster.layout.get_data_directory(cluster.wait_for_leader())
    summary = cluster.run_json("operator", "backup", directory, backup_path)
    assert summary["commit_index"] > revocation_index
    assert cluster.get_job(job_id)["state"] == "running"
    _, private_key, _ = json.loads((directory / "epoch-key.json").read_text())["key"]
    assert base64.b64decode(private_key) not in backup_path.read_bytes()
    assert list(tmp_path.iterdir()) == [backup_path]
    result = cluster.run_command("operator", "restore", directory, backup_path)
    assert "already running" in get_error_line(result)

    cluster.kill_processes(*OPERATOR_NAMES)
    for name in OPERATOR_NAMES[:2]:
        cluster.replace_directory(name, None)
        cluster.layout.restore_credentials(name)
        directory = cluster.layout.get_data_directory(name)
        cluster.run_json("operator", "restore", directory, backup_path)
    cluster.start_processes(*OPERATOR_NAMES[:2])
    cluster.run_json("operator", "vouch", *OPERATOR_NAMES[:2], "--yes")
    assert cluster.wait_for_step(job_id, 0)["step"] >= step
    wait_until(lambda: "restored from a backup" in cluster.get_job(job_id)["reason"])
    assert cluster.get_job(job_id)["state"] == "paused"
    cluster.run_json("job", "continue", job_id)
    cluster.wait_for_cohort(job_id, RESIDENT_COUNT - 1)
    cluster.run_json("job", "cancel", job_id)
    assert cluster.get_consent("r1")["is_revoked"]
    cluster.export_ledger()


def test_clients_and_nodes_follow_a_second_forced_recovery_of_the_same_backup(
    start_cluster, tmp_path
):
    cluster, backup_path = start_cluster(), tmp_path / "backup.sqlite"
    directory = cluster.layout.get_data_directory(cluster.wait_for_leader())
    cluster.run_json("operator", "backup", directory, backup_path)
    for _ in range(2):
        cluster.kill_processes(*OPERATOR_NAMES)
        for name in OPERATOR_NAMES:
            cluster.replace_directory(name, None)
            cluster.layout.restore_credentials(name)
            restore_ledger(cluster.layout.get_data_directory(name), backup_path)
        cluster.start_processes(*OPERATOR_NAMES)
        assert cluster.run_json("operator", "vouch", *OPERATOR_NAMES, "--yes")["vouch_count"] == 1
        assert cluster.fit_model(iteration_count=12)["cohort_size"] == RESIDENT_COUNT


def create_operator_directory(directory):
    member = Member("north", "127.0.0.1:1", "127.0.0.1:2")
    return create_consortium(directory, [member], []).get_operator_directory(member.name)


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda content: content.replace(b"north", b"south"), "does not match its hash"),
        (lambda content: content[: len(content) // 2], "malformed"),
        (lambda content: b"text" * 100, "not a database"),
        (lambda content: b"", "not a ledger of the consortium"),
    ],
)
def test_damaged_backup_is_not_restored(tmp_path, damage, message):
    directory, backup_path = create_operator_directory(tmp_path), tmp_path / "backup.sqlite"
    back_up_ledger(directory, backup_path)
    backup_path.write_bytes(damage(backup_path.read_bytes()))
    empty_directory = tmp_path / "empty"
    shutil.copytree(directory / "credentials", empty_directory / "credentials")
    with pytest.raises(BackupError, match=message):
        restore_ledger(empty_directory, backup_path)
    assert [path.name for path in empty_directory.iterdir()] == ["credentials"]


def test_no_file_is_replaced_and_no_other_consortium_is_restored(tmp_path):
    directory, backup_path = create_operator_directory(tmp_path / "a"), tmp_path / "backup.sqlite"
    other_directory = create_operator_directory(tmp_path / "b")
    back_up_ledger(directory, backup_path)
    for copy_ledger in (back_up_ledger, restore_ledger):
        with pytest.raises(BackupError, match="is never replaced"):
            copy_ledger(directory, backup_path)
    (other_directory / "ledger.sqlite").unlink()
    with pytest.raises(BackupError, match="not a ledger of the consortium"):
        restore_ledger(other_directory, backup_path)


@pytest.mark.parametrize("is_rotation", [False, True])
def test_backup_restores_operators_at_other_addresses(tmp_path, is_rotation):
    def create_members():
        return [Member(name, *reserve_addresses(2)) for name in OPERATOR_NAMES]

    consortium, backup_path = create_consortium(tmp_path, create_members(), []), tmp_path / "backup"
    back_up_ledger(consortium.get_operator_directory(OPERATOR_NAMES[0]), backup_path)
    members = create_members()
    if is_rotation:  # Each operator takes the addresses that the backup lists for another.
        earlier = consortium.profile.operators
        members = [replace(earlier[i - 1], name=each.name) for i, each in enumerate(earlier)]
    consortium.set_addresses(members, [], [])
    consortium.issue_credentials(Role.ADMINISTRATOR, "admin", tmp_path / "admin")

    def run_administrator(*arguments):
        result = run_command(*arguments, "--json", "--config", tmp_path / "admin" / "client.toml")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    with contextlib.ExitStack() as stack:
        for name in OPERATOR_NAMES:
            consortium.issue_credentials(Role.OPERATOR, name, tmp_path / name, is_renewal=True)
            restore_ledger(tmp_path / name, backup_path)
            command = format_command("choiceledger", "operator", "run", tmp_path / name)
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        run_administrator("operator", "vouch", *OPERATOR_NAMES, "--yes")
        run_administrator("status", "--wait", "--timeout", 120)
        for member in members:
            addresses = member.peer_address, member.http_address
            result = run_administrator("operator", "replace", member.name, member.name, *addresses)
            run_administrator("status", "--wait", "--timeout", 120, "--operator", member.name)
    assert [Member(**each) for each in result["operators"]] == members
