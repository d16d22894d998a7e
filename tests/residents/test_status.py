"""The status command and the metrics, against real operators."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from prometheus_client.parser import text_string_to_metric_families

from choiceledger import Client
from choiceledger.api.monitoring_tokens import create_token
from choiceledger.api.times import read_wall_clock_ms
from choiceledger.cli.administration.status import _find_live_address
from choiceledger.client.config import load_config
from choiceledger.client.connection import create_anonymous_context
from choiceledger.consortium import Consortium
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import NODE_COUNT, PURPOSE, RESIDENT_COUNT
from tests.residents.support import MARKUP, OPERATOR_NAMES, connect_resident, get_address
from tests.transport.support import CredentialFactory

JOB_NAME = f"{MARKUP}\\"


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    with Client(shared_cluster.config_path, progress=False) as client:
        client.fit(shared_cluster.model_path, purpose=PURPOSE, epsilon=50, name=JOB_NAME)
    return shared_cluster


def fetch_path(
    cluster, path: str, role: str | None = None, operator_name="operator-0", **options
) -> httpx.Response:
    directory = load_config(cluster.config_path).get_directory(role)
    ssl_context = (
        Credentials.load(directory).create_client_context()
        if role
        else create_anonymous_context(directory / "credentials" / "authority.pem")
    )
    url = f"https://{get_address(cluster, operator_name)}{path}"
    return httpx.get(url, verify=ssl_context, trust_env=False, timeout=60, **options)


def parse_samples(response: httpx.Response) -> list:
    families = text_string_to_metric_families(response.text)
    return [sample for family in families for sample in family.samples]


def test_status_lists_operators_nodes_and_jobs(cluster):
    status = cluster.run_json("status")
    roles = {probe["name"]: probe["report"]["role"] for probe in status["operators"]}
    assert roles == dict.fromkeys(OPERATOR_NAMES, "follower") | {status["leader"]: "leader"}
    assert (status["ready_node_count"], status["resident_count"]) == (NODE_COUNT, RESIDENT_COUNT)
    assert [(job["name"], job["state"]) for job in status["jobs"]] == [(JOB_NAME, "finished")]
    text = cluster.run_command("status").stdout
    assert f"Leader:  {status['leader']}" in text and status["jobs"][0]["job_id"] in text


def test_status_without_a_monitoring_role_only_counts_jobs(cluster):
    directory = load_config(cluster.config_path).get_directory("researcher")
    status = cluster.run_json("status", directory)
    assert (status["jobs"], status["job_counts"]["finished"]) == (None, 1)


def test_public_metrics_name_no_job(cluster):
    with connect_resident(cluster, "r0", "operator-0") as resident:
        resident.revoke_consent()
    samples = parse_samples(fetch_path(cluster, "/metrics"))
    values = {(sample.name, *sample.labels.values()): sample.value for sample in samples}
    assert values["choiceledger_has_leader",] == 1
    assert values["choiceledger_registered_nodes",] == NODE_COUNT
    assert values["choiceledger_jobs", "finished"] == 1
    assert values["choiceledger_peer_reachable", "operator-1"] == 1
    assert values["choiceledger_consent_change_seconds_count", "revoke", "committed"] == 1
    label_names = {name for sample in samples for name in sample.labels}
    assert label_names == {"role", "operator", "state", "action", "outcome", "le"}
    assert values["choiceledger_health", "healthy"] == values["choiceledger_safe_to_stop",] == 1


def test_job_names_need_a_monitoring_role(cluster):
    for path in ("/metrics/jobs", "/v1/status/jobs"):
        assert fetch_path(cluster, path).status_code == 401
        assert fetch_path(cluster, path, "researcher").status_code == 403
    response = fetch_path(cluster, "/metrics/jobs", "auditor")
    assert "Access-Control-Allow-Origin" not in response.headers
    assert parse_samples(response)[0].labels["name"] == JOB_NAME


def test_token_opens_the_monitoring_routes_alone_while_it_is_valid(cluster, tmp_path):
    def fetch_status_code(credentials, path="/v1/status/jobs", lifetime_ms=600_000):
        token = create_token(credentials, read_wall_clock_ms() + lifetime_ms)
        return fetch_path(cluster, path, headers={"Authorization": f"Bearer {token}"}).status_code

    consortium = Consortium.load(cluster.directory / "consortium")
    consortium.issue_credentials(Role.ADMINISTRATOR, "delegate", tmp_path / "delegate")
    delegate = Credentials.load(tmp_path / "delegate")
    researcher = Credentials.load(cluster.layout.get_credentials_directory("researcher"))
    unauthorized_client = CredentialFactory(tmp_path).issue_credentials(
        Role.AUDITOR, "unauthorized"
    )
    assert fetch_status_code(delegate) == 200
    assert fetch_status_code(delegate, "/v1/admin/consent-form") == 401
    assert fetch_status_code(delegate, lifetime_ms=-60_000) == 401
    assert fetch_status_code(unauthorized_client) == 401
    assert fetch_status_code(researcher) == 403
    cluster.run_json("consortium", "revoke", "delegate", "--operator", "operator-0")
    assert fetch_status_code(delegate) == 403


def test_missing_node_is_named_in_status_metrics_and_log(cluster):
    leader = cluster.run_json("status", "--check", "--wait")["leader"]
    kill_time_ms = read_wall_clock_ms()
    cluster.kill_processes("node-1")
    [node] = wait_until(lambda: cluster.run_json("status")["nodes"])
    assert (node["name"], node["state"]) == ("node-1", "missing")
    assert node["last_heard_ms"] == pytest.approx(kill_time_ms, abs=30_000)
    result = cluster.run_command("status", "--check")
    assert result.returncode == 3 and "3 of 4 data nodes" in get_error_line(result)
    assert "node-1  missing" in result.stdout
    samples = parse_samples(fetch_path(cluster, "/metrics/nodes", "auditor", leader))
    assert [(sample.name, sample.labels["node"]) for sample in samples] == [
        ("choiceledger_node_missing", "node-1"),
        ("choiceledger_node_last_heard_timestamp_seconds", "node-1"),
    ]
    wait_until(lambda: " missing: node-1 (last heard: 2" in cluster.read_log(leader))
    for path in ("/v1/status", "/metrics"):
        assert "node-1" not in fetch_path(cluster, path, operator_name=leader).text


def test_second_operator_may_not_stop(cluster):
    assert cluster.run_command("status", "--can-stop", "operator-1").returncode == 0
    assert "unknown operator" in get_error_line(cluster.run_command("status", "--can-stop", "x"))
    cluster.kill_processes("operator-2")
    result = cluster.run_command("status", "--can-stop", "operator-1")
    assert "not safe to stop operator-1" in get_error_line(result)
    assert "One more failure causes an outage" in result.stdout
    result = cluster.run_command("status", "--wait", "--timeout", 0.5)
    assert "not ready: operator-2 (unreachable)" in get_error_line(result)
    cluster.start_processes("operator-2")


def test_wiped_operator_is_ready_only_once_it_has_applied_the_log(cluster):
    cluster.run_json("status", "--wait")
    cluster.kill_processes("operator-0")
    cluster.replace_directory("operator-0", None)
    with ThreadPoolExecutor(16) as executor:
        residents = [cluster.connect_resident(f"r{index % 50}") for index in range(600)]
        commit_index = max(executor.map(lambda r: r.revoke_consent().commit_index, residents))

        def fetch_readiness():
            with contextlib.suppress(httpx.TransportError):
                response = fetch_path(cluster, "/readyz")
                assert response.status_code in (200, 503)
                return response.is_success and response.json()

        executor.submit(cluster.start_processes, "operator-0")
        assert wait_until(fetch_readiness)["applied_index"] >= commit_index


def test_job_without_a_majority_is_stalled(cluster):
    cluster.start_processes()
    cluster.wait_for_step(cluster.submit_job(iteration_count=5000), 1)
    cluster.kill_processes("operator-1", "operator-2")
    wait_until(lambda: cluster.run_json("status")["job_counts"]["stalled"])
    result = cluster.run_command("status", "--check")
    assert result.returncode == 1 and "no majority" in get_error_line(result)
    assert "Jobs:    1 finished, 1 stalled" in result.stdout
    assert fetch_path(cluster, "/readyz").status_code == 503


def test_status_says_what_recovery_waits_for(cluster):
    directory = cluster.layout.get_data_directory("operator-0")
    cluster.stop_processes()
    assert "no operator is reachable" in get_error_line(cluster.run_command("status", directory))

    cluster.start_processes("operator-0")
    wait_until(lambda: cluster.run_command("status", directory).returncode == 0)
    status = cluster.run_json("status", directory)
    assert status["leader"] is None
    recovering, *unreachable = status["operators"]
    assert recovering["report"]["role"] == "recovering"
    assert recovering["report"]["waiting_for"] == ["operator-1", "operator-2"]
    assert all(probe["report"] is None and probe["error"] for probe in unreachable)
    assert "waiting for operator-1, operator-2" in cluster.run_command("status", directory).stdout


def test_link_skips_an_operator_that_is_down(shared_cluster):
    live_address = shared_cluster.run_json("status", "--link")["link"].split("/")[2]
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        dead_address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        assert _find_live_address([dead_address, live_address]) == live_address
