"""What the client commands state, and which files they replace, on a small cluster."""

import json
import socket

import pytest

from choiceledger.api.tasks import CalibrationRequest
from choiceledger.client.errors import ApiError
from choiceledger.consensus.entries import Member
from choiceledger.consortium import Consortium, create_consortium
from choiceledger.operator.http.routes.admin_routes import find_similar_names
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from tests.cluster.harness import get_error_line, run_command, wait_until
from tests.cluster.population import MODEL_TEXT

OPTIONS = {"purpose": "planning", "epsilon": 50}


@pytest.mark.parametrize(
    "command", [("consent", "show", "r0", "--receipt"), ("audit", "export")], ids=str
)
def test_output_replaces_only_a_file_of_its_own_kind(shared_cluster, tmp_path, command):
    for _ in range(2):
        shared_cluster.run_json(*command, tmp_path / "output")
    assert (tmp_path / "output").stat().st_mode & 0o077 == 0
    (tmp_path / "notes").write_text('{"notes": 1}')
    result = shared_cluster.run_command(*command, tmp_path / "notes")
    assert result.returncode == 1
    assert "notes exists and is not a" in result.stderr
    assert (tmp_path / "notes").read_text() == '{"notes": 1}'


def test_job_that_reads_no_column_has_no_dictionary_warning(shared_cluster):
    job = shared_cluster.client.tabulate("count", **OPTIONS).job
    assert not [warning for warning in job.warnings if "dictionary" in warning]


def test_job_list_names_a_partly_converged_fit(shared_cluster):
    client = shared_cluster.client
    model_text = MODEL_TEXT.replace("b_cost = {}", "b_cost = {}\nb_never = {}").replace(
        '"asc_transit +', '"asc_transit + b_never * (time_transit == 0.00005) +'
    )
    job = client.fit(model_text, **OPTIONS).job
    assert job.partly_converged
    lines = run_command("job", "list", "--config", shared_cluster.config_path).stdout.splitlines()
    assert "finished, partly converged" in next(line for line in lines if job.job_id in line)


def test_calibration_without_estimates_is_rejected_as_a_start(shared_cluster):
    client = shared_cluster.client
    fit = client.fit(MODEL_TEXT, **OPTIONS)
    task = CalibrationRequest(fit.job_id, {"drive": 0.1, "transit": 0.9})
    # At this epsilon, noise hides even the lengths of the diaries.
    calibration = client.submit_task(task, **OPTIONS | {"epsilon": 0.05})
    assert not client.wait(calibration.job_id).parameters
    with pytest.raises(ApiError, match="has no estimates") as caught:
        client.submit_fit(shared_cluster.model_path, start_from=calibration.job_id, **OPTIONS)
    assert caught.value.code == "bad_request"


@pytest.fixture
def auditor_directory(shared_cluster, tmp_path):
    consortium = Consortium.load(shared_cluster.directory / "consortium")
    consortium.issue_credentials(Role.AUDITOR, "second", tmp_path, lifetime_days=2, is_renewal=True)
    return tmp_path


def test_status_link_expires_with_the_certificate(auditor_directory):
    result = run_command("status", auditor_directory, "--link", "--hours", 8760, "--json")
    expected_ms = Credentials.load(auditor_directory).expires_at.timestamp() * 1000
    assert json.loads(result.stdout)["expires_at_ms"] == expected_ms


@pytest.mark.parametrize("outdated_name", ["credentials/consortium.json", "client.state.json"])
def test_status_uses_both_learned_and_issued_addresses(auditor_directory, outdated_name):
    options = "--config", auditor_directory / "client.toml"
    assert run_command("audit", "export", auditor_directory / "export", *options).returncode == 0
    path = auditor_directory / outdated_name
    document = json.loads(path.read_text())
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        address = f"127.0.0.1:{silent_server.getsockname()[1]}"
        if "operators" in document:
            document["operators"] = [["founder", address, address]]
        else:
            addresses = document["directory"]["addresses"]
            addresses |= dict.fromkeys(addresses, address)
        path.write_text(json.dumps(document))
        for extra_options, expected_count in ((), 3), (("--operator", "operator-1"), 1):
            result = run_command(
                "status", "--json", "--wait", "--timeout", 60, *options, *extra_options
            )
            status = json.loads(result.stdout)
            assert sum(bool(each["report"]) for each in status["operators"]) == expected_count


def test_revoking_a_misspelt_name_fails(shared_cluster):
    result = shared_cluster.run_command("consortium", "revoke", "Node0")
    assert result.returncode == 1
    assert "'node-0' is still valid" in result.stderr


@pytest.mark.parametrize(
    ("name", "expected"), [("reseacher", ("researcher",)), ("node-2", ()), ("auditor", ())]
)
def test_only_a_misspelling_has_similar_names(name, expected):
    assert find_similar_names(name, {"researcher", "node-1"}) == expected


def test_renewal_into_a_new_directory_keeps_the_institution(tmp_path):
    operators = [Member("north", "127.0.0.1:1", "127.0.0.1:2")]
    consortium = create_consortium(tmp_path / "authority", operators, [])
    consortium.issue_credentials(Role.RESEARCHER, "name", tmp_path / "old", institution="college")
    consortium.issue_credentials(Role.RESEARCHER, "name", tmp_path / "new", is_renewal=True)
    assert Credentials.load(tmp_path / "new").identity.institution == "college"


def test_damaged_presence_file_stops_only_its_node(start_cluster):
    cluster = start_cluster()
    names = [f"node-{index}" for index in range(4)]
    cluster.kill_processes(*names)
    cluster.layout.get_offline_probabilities_path("node-0").write_bytes(b"")
    result = cluster.run_command("local", "start", cluster.directory)
    assert "is damaged" in get_error_line(result)
    wait_until(lambda: cluster.run_json("status")["ready_node_count"] == 3)
