"""A real operator starts from a peer's caches, from its own, or from the log alone."""

import contextlib
import shutil
import sqlite3

import psutil
import pytest

from benchmarks.cluster.ledger_history import LedgerHistory
from benchmarks.cluster.old_consortium import Operators
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import ApiError, UnavailableError
from choiceledger.client.resident import ResidentClient
from choiceledger.ledger.snapshot import encode_snapshot
from choiceledger.operator.storage.caches import ARCHIVE_FILE_NAME, SNAPSHOT_FILE_NAME
from choiceledger.operator.storage.snapshot_transfer import TRANSFER_LAG_ENTRY_COUNT
from choiceledger.simulation.cluster import Workload, allocate_addresses, create_cluster
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport.identity import Role
from tests.cluster.harness import TIMEOUT_SECONDS, wait_until


def read_histories(cluster, operator_name):
    config = load_config(cluster.config_path)
    with Connection.from_config(config, Role.RESEARCHER, operator_name) as connection:
        seeds = (derive_resident_seed(cluster.resident_secret, f"node-3-{i}") for i in range(20))
        return (
            [ResidentClient(seed, connection).get_record().studies for seed in seeds],
            connection.request_bytes("GET", "/v1/jobs"),
            connection.request_bytes("GET", "/v1/jobs/job-7/details"),
            connection.request_bytes("GET", "/v1/jobs/job-7/steps"),
        )


def wait_for_histories(cluster, operator_name):
    """Read from an operator that is still starting, once it answers."""

    def try_read():
        with contextlib.suppress(UnavailableError):
            return read_histories(cluster, operator_name)

    return wait_until(try_read)


def test_ended_jobs_read_the_same_after_a_transfer_a_restart_damage_and_a_replay():
    with open_workspace() as workspace:
        members, _ = allocate_addresses(2, 0)
        cluster = create_cluster(workspace.directory / "cluster", Workload("", 0), members, [], [])
        operators = Operators(workspace, cluster, TIMEOUT_SECONDS)
        source_name, name = cluster.processes
        history = LedgerHistory(cluster, source_name)
        for index in range(5):
            history.add_node(f"node-{index}")
        while history.state.applied_index <= TRANSFER_LAG_ENTRY_COUNT:
            history.add_job(f"job-{len(history.state.jobs.summaries)}", 2.0, (1,) * 30)
        history.close()
        snapshot_path = cluster.get_data_directory(source_name) / SNAPSHOT_FILE_NAME
        snapshot_path.write_bytes(encode_snapshot(history.state))
        shutil.rmtree(cluster.get_data_directory(name))

        operators.measure_start("wiped", name, source_name)
        assert (
            f"snapshot of {source_name} ended: complete" in cluster.get_log_path(name).read_text()
        )
        expected = wait_for_histories(cluster, source_name)
        assert read_histories(cluster, source_name) == expected
        studies = [study for studies in expected[0] for study in studies]
        assert {study.refused_index is None for study in studies} == {True, False}
        assert read_histories(cluster, name) == expected

        operators.kill_operator(source_name)
        operators.measure_start("restart", source_name)
        assert read_histories(cluster, source_name) == expected
        assert "Ignoring" not in cluster.get_log_path(source_name).read_text()

        with sqlite3.connect(cluster.get_data_directory(name) / ARCHIVE_FILE_NAME) as connection:
            connection.execute("UPDATE blocks SET content = substr(content, 2)")
        connection.close()
        with pytest.raises(ApiError):
            read_histories(cluster, name)
        assert wait_for_histories(cluster, name) == expected

        (cluster.get_data_directory(name) / ARCHIVE_FILE_NAME).unlink()
        for child in psutil.Process(operators._processes[name].pid).children():
            child.kill()
        assert wait_for_histories(cluster, name) == expected
        assert cluster.get_log_path(name).read_text().count("Restarting to rebuild a cache") == 2

        for each in cluster.processes:
            for path in operators.kill_operator(each).glob("*.cache*"):
                path.unlink()
        operators.measure_start("replay", name, source_name)
        assert read_histories(cluster, name) == expected
