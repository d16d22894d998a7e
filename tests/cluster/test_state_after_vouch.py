"""What the files of operators and nodes hold when a vouch relies on them."""

import json
import resource

import pytest

from tests.cluster.harness import wait_until
from tests.cluster.test_backup import OPERATOR_NAMES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a key records only its epoch")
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


@pytest.mark.xfail(raises=AssertionError, reason="a failed write keeps the earlier checkpoint")
def test_node_that_cannot_write_keeps_no_checkpoint_of_an_earlier_leader(start_cluster):
    cluster = start_cluster()
    path = cluster.layout.get_data_directory("node-0") / "checkpoint.json"
    wait_until(path.exists)
    process = cluster.layout.get_pid_file("node-0").find_process()
    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
    commit_index = cluster.run_json("consent", "revoke", "r0")["commit_index"]
    cluster.kill_processes(cluster.wait_for_leader())
    cluster.wait_for_step(cluster.submit_job(iteration_count=2), 1)
    assert not path.exists() or json.loads(path.read_text())["checkpoint"][0] > commit_index
