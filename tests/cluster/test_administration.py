"""Credential revocation, membership changes and forced recovery on a running cluster."""

import contextlib
import json
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from choiceledger.client.administration import Administrator
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import ApiError
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.operator.http.routes import admin_routes, audit_routes
from choiceledger.simulation.cluster import reserve_addresses
from choiceledger.simulation.local.processes import format_command
from choiceledger.transport.identity import Role
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import NODE_COUNT, RESIDENT_COUNT, write_small_population


def issue_credentials(cluster, role, name, *options):
    directory = cluster.directory / "issued" / name
    arguments = [cluster.directory / "consortium", role, name, "--output", directory, *options]
    cluster.run_json("consortium", "issue", *arguments)
    return directory


@contextlib.contextmanager
def run_new_operator(cluster, name):
    """Start an operator that is not a member yet, and yield its two addresses."""
    directory = issue_credentials(cluster, "operator", name, "--host", "127.0.0.1")
    peer_address, http_address = reserve_addresses(2)
    arguments = ["operator", "run", directory, "--listen", peer_address, "--http", http_address]
    with subprocess.Popen(
        format_command("choiceledger", *arguments), env=cluster.environment
    ) as process:
        try:
            yield peer_address, http_address
        finally:
            process.terminate()


def get_operator_names(membership):
    return sorted(operator["name"] for operator in membership["operators"])


def get_error(cluster, *arguments):
    return get_error_line(cluster.run_command(*arguments))


@pytest.mark.parametrize("role", [Role.RESEARCHER, None])
@pytest.mark.parametrize("route", audit_routes.ROUTES + admin_routes.ROUTES, ids=lambda r: r.path)
def test_route_rejects_researchers_and_residents(shared_cluster, role, route):
    with (
        Connection.from_config(load_config(shared_cluster.config_path), role) as connection,
        pytest.raises(ApiError, match="needs a client certificate with role"),
    ):
        connection.request_bytes(route.method, route.path)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["consortium", "revoke", "operator-1"], "remove it from the membership first"),
        (["consortium", "revoke", "administrator"], "cannot revoke its own credential"),
        (["consortium", "revoke", "a/b"], "name='a/b'"),
        (["operator", "remove", "east"], "unknown operator 'east'"),
        (["operator", "add", "operator-1", "127.0.0.1:1", "127.0.0.1:2"], "given 2 times"),
        (["operator", "replace", "operator-1", "east", "127.0.0.1", "127.0.0.1:2"], "HOST:PORT"),
    ],
)
def test_invalid_request_changes_nothing(shared_cluster, arguments, message):
    assert message in get_error(shared_cluster, *arguments)
    with Administrator(load_config(shared_cluster.config_path)) as administrator:
        membership = administrator.get_membership()
    assert (membership.epoch, membership.revoked_names) == (1, ())


def test_revoked_node_researcher_and_auditor_are_barred(start_cluster, tmp_path):
    population = write_small_population(tmp_path / "population", resident_count=800)
    cluster = start_cluster(population=population)
    job_id = cluster.submit_job(iteration_count=5000)
    cluster.wait_for_step(job_id, 1)

    revocation = cluster.run_json("consortium", "revoke", "node-0")
    assert revocation["is_known_name"]
    cluster.run_json("consortium", "retire", "node-0")
    cluster.wait_for_job(job_id, lambda job: job["cohort_size"] == 600)
    cluster.run_json("consortium", "revoke", "researcher")
    assert "'researcher' is revoked" in get_error(cluster, "job", "show", job_id)

    queries = cluster.list_queries(job_id, "r0")
    assert queries[0]["included"]
    later_queries = [q for q in queries if q["opened_index"] > revocation["commit_index"]]
    assert {query["included"] for query in later_queries} == {False}
    [job] = cluster.run_json("audit", "verify", cluster.export_ledger())["jobs"]
    assert job["state"] == "cancelled"

    cluster.run_json("consortium", "revoke", "auditor")
    assert "'auditor' is revoked" in get_error(cluster, "audit", "export", tmp_path / "export")
    assert not (tmp_path / "export").exists()


def test_dead_leader_is_replaced_during_a_fit(start_cluster):
    cluster = start_cluster()
    job_id = cluster.submit_job(iteration_count=5000)
    cluster.wait_for_step(job_id, 1)
    dead_name = cluster.wait_for_leader()
    survivors = sorted({"operator-0", "operator-1", "operator-2"} - {dead_name})
    cluster.kill_processes(dead_name)

    with run_new_operator(cluster, "east") as addresses:
        membership = cluster.run_json("operator", "replace", dead_name, "east", *addresses)
        assert get_operator_names(membership) == ["east", *survivors]
        assert (membership["epoch"], membership["revoked_names"]) == (3, [dead_name])
        wait_until(lambda: cluster.run_command("job", "list", "--operator", "east").returncode == 0)
        cluster.wait_for_step(job_id, cluster.get_job(job_id)["step"] + 3)

        # The new operator is now needed for every commit and for every unmasking.
        cluster.kill_processes(survivors[0])
        step = cluster.wait_for_step(job_id, 1)["step"]
        cluster.wait_for_step(job_id, step + 3)
        cluster.run_json("job", "cancel", job_id)
        steps = [query["step"] for query in cluster.list_queries(job_id)]
    assert steps == list(range(1, len(steps) + 1))


def test_consortium_grows_and_removes_its_leader(start_cluster):
    cluster = start_cluster()
    with run_new_operator(cluster, "east") as addresses:
        for _ in range(2):
            assert cluster.run_json("operator", "add", "east", *addresses)["epoch"] == 2
        leader_name = cluster.wait_for_leader()
        membership = cluster.run_json("operator", "remove", leader_name)
        assert len(membership["operators"]) == 3
        assert leader_name not in get_operator_names(membership)
        assert cluster.fit_model(iteration_count=12)["state"] == "finished"
        assert not (cluster.layout.get_data_directory(leader_name) / "epoch-key.json").exists()
        error = get_error(cluster, "operator", "add", leader_name, "127.0.0.1:1", "127.0.0.1:2")
        assert "is revoked" in error


def test_forced_recovery_restarts_a_ledger_whose_third_operator_is_lost(start_cluster):
    cluster = start_cluster()
    cluster.run_json("consent", "revoke", "r0")
    cluster.kill_processes("operator-0", "operator-1", "operator-2")
    shutil.rmtree(cluster.layout.get_data_directory("operator-2"))
    cluster.start_processes("operator-0", "operator-1")
    assert "refused" in get_error(cluster, "consent", "show", "r0")

    assert "at least 2 of the 3" in get_error(cluster, "operator", "vouch", "operator-0", "--yes")
    membership = cluster.run_json("operator", "vouch", "operator-0", "operator-1", "--yes")
    assert membership["vouch_count"] == 1
    job = cluster.fit_model(iteration_count=12)
    assert {query["included"] for query in cluster.list_queries(job["job_id"], "r0")} == {False}
    assert cluster.run_json("audit", "verify", cluster.export_ledger())["vouch_count"] == 1


def test_revoked_administrator_cannot_force_a_recovery_before_the_revocation_is_applied(
    start_cluster,
):
    cluster = start_cluster()
    config_path = issue_credentials(cluster, "administrator", "former") / "client.toml"
    cluster.run_json("consortium", "revoke", "former")
    cluster.run_json("status", "--wait")
    cluster.kill_processes("operator-0", "operator-1", "operator-2")
    cluster.start_processes("operator-0", "operator-1")
    arguments = "operator", "vouch", "operator-0", "operator-1", "--yes"
    assert "'former' is revoked" in get_error(cluster, *arguments, "--config", config_path)
    assert "refused" in get_error(cluster, "consent", "show", "r0")


def test_renewed_node_and_operator_keep_their_identities(start_cluster):
    cluster = start_cluster()
    names = {"node-0": "node", "operator-0": "operator"}
    for name, role in names.items():
        arguments = [role, name, "--output", cluster.layout.get_data_directory(name)]
        cluster.run_json("consortium", "issue", cluster.directory / "consortium", *arguments)
    cluster.kill_processes(*names)
    cluster.start_processes(*names)
    assert cluster.fit_model(iteration_count=12)["cohort_size"] == RESIDENT_COUNT
    report = cluster.run_json("audit", "verify", cluster.export_ledger())
    assert report["node_count"] == NODE_COUNT
    assert report["effective_entry_counts"]["NodeRegistered"] > NODE_COUNT


def test_second_replacement_of_a_day_needs_a_forced_recovery(start_cluster):
    cluster = start_cluster()
    with run_new_operator(cluster, "east") as addresses:
        cluster.run_json("operator", "replace", "operator-0", "east", *addresses)
        wait_until(lambda: cluster.run_command("job", "list", "--operator", "east").returncode == 0)
        with run_new_operator(cluster, "west") as addresses:
            command = "operator", "replace", "operator-1", "west", *addresses
            assert "in 25 h, or pass --vouch" in get_error(cluster, *command)
            membership = cluster.run_json(*command, "--vouch")
    assert get_operator_names(membership) == ["east", "operator-2", "west"]
    assert (membership["epoch"], membership["vouch_count"]) == (5, 0)


def test_local_cluster_resumes_after_its_leases_have_ended(start_cluster):
    cluster = start_cluster()
    names = "operator-0", "operator-1", "operator-2"
    cluster.kill_processes(*names)
    for name in names:
        path = cluster.layout.get_data_directory(name) / LEDGER_FILE_NAME
        with contextlib.closing(SqliteLogStorage(path)) as storage:
            state = storage.read_state()
            storage.write(replace(state, lease_time_ms=state.lease_time_ms - 10**9), [])
    cluster.start_processes(*names)
    cluster.wait_for_leader()


def test_node_stores_a_checkpoint_of_each_leader_at_once(start_cluster):
    cluster = start_cluster()
    path = cluster.layout.get_data_directory("node-0") / "checkpoint.json"
    commit_index = cluster.run_json("consent", "revoke", "r0")["commit_index"]
    cluster.kill_processes(cluster.wait_for_leader())
    # The periodic save is at least 30 s after the node's start.
    wait_until(lambda: json.loads(path.read_text())["checkpoint"][0] > commit_index, 10)
