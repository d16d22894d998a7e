"""The status command and the metrics, against real operators."""

import httpx
import pytest
from prometheus_client.parser import text_string_to_metric_families

from choiceledger import Client
from choiceledger.client.config import load_config
from choiceledger.client.connection import create_anonymous_context
from choiceledger.transport.credentials import Credentials
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import NODE_COUNT, PURPOSE, RESIDENT_COUNT
from tests.residents.support import MARKUP, OPERATOR_NAMES, connect_resident, get_address

JOB_NAME = f"{MARKUP}\\"


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    with Client(shared_cluster.config_path, progress=False) as client:
        client.fit(shared_cluster.model_path, purpose=PURPOSE, epsilon=50, name=JOB_NAME)
    return shared_cluster


def fetch_path(cluster, path: str, role: str | None = None) -> httpx.Response:
    directory = load_config(cluster.config_path).get_directory(role)
    ssl_context = (
        Credentials.load(directory).create_client_context()
        if role
        else create_anonymous_context(directory / "credentials" / "authority.pem")
    )
    url = f"https://{get_address(cluster, 'operator-0')}{path}"
    return httpx.get(url, verify=ssl_context, trust_env=False)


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


def test_job_names_need_a_monitoring_role(cluster):
    for path in ("/metrics/jobs", "/v1/status/jobs"):
        assert fetch_path(cluster, path).status_code == 401
        assert fetch_path(cluster, path, "researcher").status_code == 403
    response = fetch_path(cluster, "/metrics/jobs", "auditor")
    assert "Access-Control-Allow-Origin" not in response.headers
    assert parse_samples(response)[0].labels["name"] == JOB_NAME


def test_status_says_what_recovery_waits_for(cluster):
    directory = cluster.layout.get_data_directory("operator-0")
    cluster.kill_processes(*OPERATOR_NAMES)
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
