"""What the files of operators and nodes hold after a vouch."""

from tests.cluster.test_backup import OPERATOR_NAMES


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
