"""What the files of operators and nodes hold after a forced recovery."""

import base64
import shutil

from choiceledger.ledger.residents.history_copies import HISTORY_FILE_NAME
from choiceledger.operator.storage.backup import back_up_ledger, restore_ledger
from choiceledger.operator.storage.surviving_disks import read_histories
from tests.cluster.actions import OPERATOR_NAMES
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import RESIDENT_COUNT


def test_second_restore_of_a_backup_erases_the_abandoned_keys(start_cluster, tmp_path):
    cluster, backup_path = start_cluster(), tmp_path / "backup.sqlite"
    directories = [cluster.layout.get_data_directory(name) for name in OPERATOR_NAMES]
    cluster.run_json("operator", "backup", directories[0], backup_path)
    key_sets = []
    for _ in range(2):
        cluster.kill_processes(*OPERATOR_NAMES)
        for name, directory in zip(OPERATOR_NAMES, directories, strict=True):
            key_text = (directory / "epoch-key.json").read_text()
            cluster.replace_directory(name, None)
            cluster.layout.restore_credentials(name)
            (directory / "epoch-key.json").write_text(key_text)
            cluster.run_json("operator", "restore", directory, backup_path)
        cluster.start_processes(*OPERATOR_NAMES)
        cluster.run_json("operator", "vouch", *OPERATOR_NAMES, "--yes")
        cluster.wait_for_step(cluster.submit_job(iteration_count=2), 1)
        key_sets.append({(each / "epoch-key.json").read_text() for each in directories})
    assert key_sets[0].isdisjoint(key_sets[1])


def restore_operators(cluster, backup_path):
    for name in OPERATOR_NAMES:
        cluster.replace_directory(name, None)
        cluster.layout.restore_credentials(name)
        restore_ledger(cluster.layout.get_data_directory(name), backup_path)
    cluster.start_processes(*OPERATOR_NAMES)
    cluster.run_json("operator", "vouch", *OPERATOR_NAMES, "--yes")


def test_nodes_and_a_surviving_log_return_what_a_backup_lacks(start_cluster, tmp_path):
    cluster, backup_path, log_path = start_cluster(), tmp_path / "backup", tmp_path / "survivor"
    directory = cluster.layout.get_data_directory(cluster.wait_for_leader())
    back_up_ledger(directory, backup_path)
    cluster.fit_model(iteration_count=12)
    cluster.run_json("consent", "grant", "r0", "--epsilon", 700)
    cluster.run_json("consent", "revoke", "r0")
    expected = cluster.get_consent("r0")
    node_name, public_key = expected["node"], base64.b64decode(expected["public_key"])
    path = cluster.layout.get_data_directory(node_name) / HISTORY_FILE_NAME

    def has_saved_revocation():
        histories = read_histories(path, bytes.fromhex(expected["ledger_id"]))
        return any(each.revocation for each in histories if each.public_key == public_key)

    wait_until(has_saved_revocation)
    cluster.kill_processes(node_name)
    # Only the operators learn of this one.
    other_id = next(
        each
        for each in map("r{}".format, range(1, RESIDENT_COUNT))
        if cluster.get_consent(each)["node"] == node_name
    )
    cluster.run_json("consent", "revoke", other_id)
    back_up_ledger(cluster.layout.get_data_directory(cluster.wait_for_leader()), log_path)
    error = get_error_line(cluster.run_command("operator", "merge", log_path))
    assert "no vouch" in error

    cluster.kill_processes(*OPERATOR_NAMES)
    crashed_path = shutil.copy(directory / "ledger.sqlite", tmp_path / "crashed.sqlite")
    wal_path = shutil.copy(directory / "ledger.sqlite-wal", tmp_path / "wal")
    restore_operators(cluster, backup_path)
    assert not cluster.get_consent("r0")["is_revoked"]
    cluster.start_processes(node_name)
    wait_until(lambda: cluster.get_consent("r0")["is_revoked"])
    record = cluster.get_consent("r0")
    for field in ("rule", "version", "epsilon_spent", "revoked_at_ms"):
        assert record[field] == expected[field]
    assert record["restored_fraction"] == record["spent_fraction"] > 0 and not record["studies"]

    assert not cluster.get_consent(other_id)["is_revoked"]
    assert "-wal" in get_error_line(cluster.run_command("operator", "merge", crashed_path))
    wal_path.rename(f"{crashed_path}-wal")
    assert cluster.run_json("operator", "merge", crashed_path)["merged_count"] >= 1
    for source_path in (log_path, path):
        assert cluster.run_json("operator", "merge", source_path)["merged_count"] == 0
    assert "no ledger.sqlite" in get_error_line(cluster.run_command("operator", "merge", __file__))
    assert cluster.fit_model(iteration_count=12)["cohort_size"] == RESIDENT_COUNT - 2
    assert cluster.get_consent("r0")["epsilon_spent"] == expected["epsilon_spent"]
    cluster.export_ledger()
