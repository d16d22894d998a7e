"""Authorization, errors and checkpoints of the HTTP API, on real operators."""

import re
import signal
from pathlib import Path

import httpx
import pytest

from choiceledger import Client
from choiceledger.api import protocol
from choiceledger.client.connection import create_anonymous_context
from choiceledger.client.errors import DivergedError
from choiceledger.consortium import Consortium
from choiceledger.operator.http.server import collect_routes
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role

# Every route by the roles that may call it. A route that is missing here fails a test.
ROLES_BY_PREFIX = {
    "/v1/plan": {"researcher"},
    "/v1/columns": {"researcher"},
    "/v1/jobs": {"researcher"},
    "/v1/withdrawals": {"researcher", "administrator"},
    "/v1/node/": {"node"},
    "/v1/audit/": {"auditor"},
    "/v1/admin/": {"administrator"},
    "/v1/status/institutions": {"administrator", "auditor", "operator", "researcher"},
    **dict.fromkeys(("/v1/status/", "/metrics/"), ("administrator", "auditor", "operator")),
    **dict.fromkeys(
        (
            "/v1/resident/",
            "/v1/status",
            "/metrics",
            "/resident",
            "/status",
            "/static/",
            "/worker.js",
            "/readyz",
            "/v1/dictionary",
            "/authority.pem",
        )
    ),
}


@pytest.fixture(scope="module")
def http_clients(shared_cluster, tmp_path_factory):
    """An HTTP client for each role, and under None one without a certificate."""
    consortium = Consortium.load(shared_cluster.directory / "consortium")
    contexts = {}
    for role in Role:
        directory = tmp_path_factory.mktemp(role)
        hosts = ["127.0.0.1"] if role is Role.OPERATOR else []
        consortium.issue_credentials(role, f"other-{role}", directory, hosts=hosts)
        contexts[role] = Credentials.load(directory).create_client_context()
    contexts[None] = create_anonymous_context(directory / "credentials" / "authority.pem")
    # Only the leader serves the list of nodes.
    leader = shared_cluster.layout.processes[shared_cluster.wait_for_leader()]
    base_url = f"https://{leader.address}"
    clients = {
        role: httpx.Client(base_url=base_url, verify=context, trust_env=False, timeout=60)
        for role, context in contexts.items()
    }
    yield clients
    for client in clients.values():
        client.close()


@pytest.mark.parametrize("route", collect_routes(), ids=lambda r: f"{r.method} {r.path}")
def test_route_admits_exactly_its_roles(http_clients, route):
    path = "/resident" if route.path == "/" else route.path
    allowed = next(roles for key, roles in ROLES_BY_PREFIX.items() if path.startswith(key))
    for role, client in http_clients.items():
        response = client.request(route.method, re.sub(r"\{.+?\}", "x", route.path))
        if allowed is None or role in allowed:
            assert response.status_code in (200, 400, 404), (role, response.text)
        else:
            expected = (401, "unauthenticated") if role is None else (403, "forbidden")
            assert (response.status_code, response.json()["error"]["code"]) == expected


def test_every_route_is_documented():
    manual = (Path(__file__).parents[2] / "docs" / "http-api.md").read_text()
    assert [r.path for r in collect_routes() if f"`{r.method} {r.path}`" not in manual] == []


@pytest.mark.parametrize(
    ("method", "path", "options", "status", "code"),
    [
        ("GET", "/v1/nothing", {}, 404, "not_found"),
        ("DELETE", "/v1/jobs", {}, 405, "method_not_allowed"),
        ("POST", "/v1/plan", {"content": b"{"}, 400, "bad_request"),
        ("POST", "/v1/plan", {"content": b'{"purpose": "\xff"}'}, 400, "bad_request"),
        ("POST", "/v1/plan", {"json": {"epsilom": 1}}, 400, "bad_request"),
        ("POST", "/v1/plan", {"content": b" " * 600_000}, 413, "too_large"),
        ("GET", "/v1/jobs/x/steps?start=0", {}, 400, "bad_request"),
        ("GET", "/v1/jobs/x", {}, 404, "unknown_job"),
        ("GET", "/v1/jobs", {"headers": {protocol.CHECKPOINT_HEADER: "1"}}, 400, "bad_request"),
        ("GET", "/v1/jobs", {"headers": {protocol.LEDGER_HEADER: "00" * 32}}, 409, "diverged"),
    ],
)
def test_errors_have_one_shape(http_clients, method, path, options, status, code):
    response = http_clients[Role.RESEARCHER].request(method, path, **options)
    error = response.json()["error"]
    assert (response.status_code, error["code"], set(error)) == (status, code, {"code", "message"})


def test_researcher_cannot_see_or_use_anothers_job(shared_cluster, http_clients):
    job_id = shared_cluster.fit_model()["job_id"]
    other = http_clients[Role.RESEARCHER]
    request = {"job_id": "mine", "purpose": "planning", "epsilon": 1}
    responses = [
        *(other.get(f"/v1/jobs/{job_id}{suffix}") for suffix in ("", "/details", "/steps")),
        other.post(f"/v1/jobs/{job_id}/cancel"),
        other.post("/v1/jobs", json={**request, "task": {"kind": "predict", "fit": job_id}}),
    ]
    assert {response.json()["error"]["code"] for response in responses} == {"unknown_job"}
    assert other.get("/v1/jobs").json() == {"jobs": []}


@pytest.mark.parametrize("index", [2, 10**9])
def test_client_refuses_a_ledger_without_its_checkpoint(shared_cluster, tmp_path, index):
    config_path = tmp_path / "client.toml"
    directory = shared_cluster.layout.get_credentials_directory("researcher")
    config_path.write_text(f'researcher = "{directory}"')
    with Client(config_path) as client:
        client.list_jobs()
    state_path = tmp_path / "client.state.json"
    state_path.write_text(
        re.sub(r'"checkpoint":\[\d+', f'"checkpoint":[{index}', state_path.read_text())
    )
    with Client(config_path) as client, pytest.raises(DivergedError, match="rolled back"):
        client.list_jobs()


def test_wait_reports_a_missing_majority_and_resumes(shared_cluster):
    paused_names = ["operator-0", "operator-1"]
    readings = []

    def resume_once_refused(job):
        readings.append(job)
        if job is None:
            shared_cluster.send_signal(signal.SIGCONT, *paused_names)

    with Client(shared_cluster.config_path, progress=False) as client:
        job_id = client.submit_fit(shared_cluster.model_path, purpose="planning", epsilon=50).job_id
        shared_cluster.send_signal(signal.SIGSTOP, *paused_names)
        job = client.wait(job_id, on_status=resume_once_refused)
    assert readings[0] is None
    assert job.converged
