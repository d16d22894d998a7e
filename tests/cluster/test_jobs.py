"""Consent, allowances, input errors and the audit, on a cluster without faults."""

import signal
import subprocess

import pytest

from choiceledger.api.tasks import TabulationRequest
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.queries.records import MAX_QUERIES_IN_FLIGHT
from choiceledger.simulation.local.processes import format_command
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import (
    DEFAULT_ALLOWANCE,
    MODEL_TEXT,
    PURPOSE,
    RESIDENT_COUNT,
    write_small_population,
)

SMALL_ALLOWANCE = 10
SHARED_ALLOWANCE = 65  # In zCDP, between one and two jobs at epsilon 50.


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, tmp_path_factory):
    """Residents r0 to r499 consent to purpose "of500", and all of them but r499 to "of499"."""
    purposes = dict.fromkeys(range(499), f"{PURPOSE};of500;of499")
    purposes[499] = f"{PURPOSE};of500"
    purposes |= dict.fromkeys([600, 601, 603], "unused")
    allowances = {600: SMALL_ALLOWANCE, 601: SHARED_ALLOWANCE, 603: SHARED_ALLOWANCE}
    population = write_small_population(
        tmp_path_factory.mktemp("input"), purposes=purposes, allowances=allowances
    )
    return start_shared_cluster(population=population)


@pytest.fixture
def assert_nothing_is_charged(cluster):
    """Fail the test if it creates a job or changes what resident r0 has spent."""

    def read_spending():
        record = cluster.connect_resident("r0").get_record()
        return record.epsilon_spent, len(cluster.client.list_jobs())

    expected_spending = read_spending()
    yield
    assert read_spending() == expected_spending


def wait_for_later_queries(cluster, job_id, query_count):
    """Wait for the steps of query_count queries that have yet to open."""
    step = cluster.get_job(job_id)["step"]
    cluster.wait_for_step(job_id, step + MAX_QUERIES_IN_FLIGHT + query_count)


def test_revoked_resident_is_in_no_later_query(cluster):
    job_id = cluster.submit_job(iteration_count=5000)
    cluster.wait_for_step(job_id, 3)
    commit_index = cluster.run_json("consent", "revoke", "r550")["commit_index"]
    wait_for_later_queries(cluster, job_id, 5)
    cluster.client.cancel(job_id)

    queries = cluster.list_queries(job_id, "r550")
    assert {query["included"] for query in queries} == {True, False}
    for query in queries:
        assert query["included"] == (query["opened_index"] < commit_index)


def test_resident_who_cannot_fund_the_whole_job_is_refused_at_no_charge(cluster):
    cluster.run_json("consent", "grant", "r600", "--purpose", PURPOSE)
    job = cluster.fit_model(iteration_count=40)
    record = cluster.get_consent("r600")
    cluster.connect_resident("r600").revoke_consent()

    assert job["refused_count"] == 1
    [refusal] = record["refusals"]
    assert refusal["job_id"] == job["job_id"]
    assert record["epsilon_spent"] == 0
    assert refusal["epsilon_needed"] == pytest.approx(job["epsilon"])
    queries = cluster.list_queries(job["job_id"], "r600")
    assert not any(query["included"] for query in queries)
    assert queries[0]["opened_index"] == refusal["refused_index"]


def test_resident_whose_lowered_allowance_runs_out_sees_a_refusal(cluster):
    resident = cluster.connect_resident("r602")
    job_id = cluster.submit_job(iteration_count=5000)
    cluster.wait_for_step(job_id, 3)
    resident.change_rule(epsilon_allowance=resident.get_record().epsilon_spent)
    wait_for_later_queries(cluster, job_id, 3)
    cluster.client.cancel(job_id)
    [refusal] = cluster.get_consent("r602")["refusals"]
    resident.revoke_consent()

    assert refusal["job_id"] == job_id
    assert refusal["epsilon_charged"] > 0
    assert cluster.get_job(job_id)["refused_count"] == 1
    for query in cluster.list_queries(job_id, "r602"):
        assert query["included"] == (query["opened_index"] < refusal["refused_index"])


def test_concurrent_jobs_share_an_allowance_without_overspending(cluster):
    resident = cluster.connect_resident("r601")
    resident.change_rule(purposes=(PURPOSE,))
    job_ids = [cluster.submit_job(iteration_count=40) for _ in range(3)]
    jobs = [cluster.wait_for_result(job_id) for job_id in job_ids]
    record = resident.get_record()
    resident.revoke_consent()

    assert jobs[0]["refused_count"] == 0, "later jobs starved the first one"
    assert jobs[2]["refused_count"] == 1
    charged_rho_units = sum(
        query["rho_units"]
        for job_id in job_ids
        for query in cluster.list_queries(job_id, "r601")
        if query["included"]
    )
    allowance_rho_units = convert_epsilon_to_rho_units(SHARED_ALLOWANCE, DEFAULT_DELTA)
    assert charged_rho_units / allowance_rho_units == pytest.approx(record.spent_fraction)
    assert record.spent_fraction <= 1
    # A precise fit leaves part of its budget unspent, so no fixed share of the allowance is due.
    queries = cluster.list_queries(job_ids[0], "r601")
    complete = [query for query in queries if query["cohort_size"] == query["eligible_count"]]
    assert len(queries) == 40 and complete[-1] == queries[-1]
    assert all(query["included"] for query in complete)
    assert cluster.connect_resident("r0").get_record().epsilon_spent < DEFAULT_ALLOWANCE


def test_one_of_three_concurrent_tabulations_spends_most_of_a_shared_allowance(cluster):
    """Unlike a fit, a tabulation spends its whole budget, so a second one would overspend."""
    resident = cluster.connect_resident("r603")
    resident.change_rule(purposes=(PURPOSE,))
    task = TabulationRequest(("share choice",))
    job_ids = [
        cluster.client.submit_task(task, purpose=PURPOSE, epsilon=50).job_id for _ in range(3)
    ]
    jobs = [cluster.wait_for_result(job_id) for job_id in job_ids]
    record = resident.get_record()
    resident.revoke_consent()

    assert [job["refused_count"] for job in jobs] == [0, 1, 1]
    assert 0.5 < record.spent_fraction <= 1


def test_job_outlives_its_client(cluster):
    arguments = [*cluster.format_fit_arguments(iteration_count=100), "--job-id", "orphan"]
    command = format_command("choiceledger", *arguments)
    with subprocess.Popen(command, env=cluster.environment) as client:
        wait_until(lambda: "orphan" in [job.job_id for job in cluster.client.list_jobs()])
        client.send_signal(signal.SIGKILL)
    job = cluster.run_json("job", "wait", "orphan")
    assert (job["state"], job["step"]) == ("finished", 100)
    assert cluster.run_json(*arguments)["step_hash"] == job["step_hash"], "submitted twice"


def test_job_with_500_eligible_residents_runs(cluster):
    assert cluster.fit_model(purpose="of500")["cohort_size"] == 500 < RESIDENT_COUNT


@pytest.mark.usefixtures("assert_nothing_is_charged")
@pytest.mark.parametrize(
    ("model_text", "purpose", "expected_cause"),
    [
        (MODEL_TEXT, "of499", "fewer than 500 residents"),
        (MODEL_TEXT.replace("cost_drive", "toll_drive"), PURPOSE, "toll_drive"),
        (MODEL_TEXT.replace("b_time = {}", 'b_time = {distribution = "beta"}'), PURPOSE, "beta"),
    ],
    ids=["499 residents", "unknown column", "invalid model"],
)
def test_refused_job_names_its_cause(cluster, tmp_path, model_text, purpose, expected_cause):
    model_path = tmp_path / "model.toml"
    model_path.write_text(model_text)
    result = cluster.run_command("fit", model_path, "--purpose", purpose, "--epsilon", 1)
    assert expected_cause in get_error_line(result)
    assert len(result.stderr.splitlines()) == 1


@pytest.mark.usefixtures("assert_nothing_is_charged")
@pytest.mark.parametrize("action", ["show", "revoke", "grant"])
def test_unknown_resident_is_named(cluster, action):
    result = cluster.run_command("consent", action, "nobody")
    assert "'nobody'" in get_error_line(result)
    assert len(result.stderr.splitlines()) == 1


def test_export_with_one_changed_byte_fails_verification(cluster):
    cluster.fit_model()
    export_path = cluster.export_ledger()
    content = export_path.read_bytes()
    for offset in (0, len(content) // 2, len(content) - 1):
        export_path.write_bytes(
            content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        )
        get_error_line(cluster.run_command("audit", "verify", export_path))
