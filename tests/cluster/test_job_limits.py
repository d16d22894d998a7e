"""Quotas, the queue, expiry, cancellation, samples and forecasts on a running cluster."""

import pytest

from choiceledger.client.client import Client
from choiceledger.ledger.audit.verifier import Replay
from choiceledger.ledger.entries import QueryOpened
from choiceledger.simulation.cluster import INSTITUTION
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import PURPOSE, write_small_population

RESIDENT_COUNT = 1500
SCARCE_COUNT = 100
# In zCDP, a scarce allowance funds one job of LARGE_EPSILON beside all the small ones, but not two.
LARGE_EPSILON, SCARCE_ALLOWANCE = 20_000, 30_000
LONG_ITERATION_COUNT = 5000


@pytest.fixture(scope="module")
def running_cluster(start_shared_cluster, tmp_path_factory):
    population = write_small_population(
        tmp_path_factory.mktemp("input"),
        resident_count=RESIDENT_COUNT,
        node_count=5,
        allowances=dict.fromkeys(range(SCARCE_COUNT), SCARCE_ALLOWANCE),
    )
    return start_shared_cluster(population=population)


@pytest.fixture
def cluster(running_cluster):
    yield running_cluster
    for job in running_cluster.client.list_jobs():
        if job.is_active:
            running_cluster.client.cancel(job.job_id)


@pytest.fixture(scope="module")
def other_client(running_cluster):
    authority, directory = (running_cluster.directory / name for name in ("consortium", "other"))
    options = ["--institution", INSTITUTION, "--output", directory]
    running_cluster.run_json("consortium", "issue", authority, "researcher", "other", *options)
    with Client(directory / "client.toml", progress=False) as client:
        yield client


def submit_fit(cluster, client, epsilon=50, **options):
    return client.submit_fit(cluster.model_path, purpose=PURPOSE, epsilon=epsilon, **options)


def test_job_queues_for_reserved_residents_until_an_administrator_cancels(cluster, other_client):
    first_id = cluster.submit_job(epsilon=LARGE_EPSILON, iteration_count=LONG_ITERATION_COUNT)
    second = submit_fit(cluster, other_client, LARGE_EPSILON)
    assert (second.state, second.epsilon_spent) == ("paused", 0)
    assert second.reason.startswith("queued: other jobs have reserved")

    result = cluster.run_json("consortium", "cancel", first_id, "--reason", "blocks others")
    assert (result["researcher"], result["state"]) == ("researcher", "cancelled")
    assert cluster.get_job(first_id)["reason"].endswith("administrator: blocks others")
    second = other_client.wait(second.job_id)
    assert (second.cohort_size, second.refused_count) == (RESIDENT_COUNT, 0)


def test_quota_queues_then_rejects_and_the_queued_job_expires(cluster, other_client):
    defaults = cluster.run_json("consortium", "limits")
    options = ["--started-jobs", 1, "--active-jobs", 2]
    assert cluster.run_json("consortium", "limits", *options)["active_jobs"] == 2
    job_ids = [cluster.submit_job(iteration_count=LONG_ITERATION_COUNT) for _ in range(2)]
    result = cluster.run_command(
        *cluster.format_fit_arguments(iteration_count=LONG_ITERATION_COUNT)
    )
    assert "quota" in get_error_line(result)
    assert other_client.wait(submit_fit(cluster, other_client).job_id).state == "finished"

    cluster.run_json("consortium", "limits", "--pause-hours", 0.001)
    job = cluster.wait_for_job(job_ids[1], lambda job: job["state"] == "failed")
    assert job["reason"].startswith("expired after waiting for 0.001 h: queued")
    assert job["epsilon_spent"] == 0
    options = [f"--{name.replace('_', '-')}={value}" for name, value in defaults.items()]
    assert cluster.run_json("consortium", "limits", *options) == defaults


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["cancel", "absent"], "unknown job 'absent'"),
        (["limits", "--started-jobs", 0], "started_jobs_per_researcher"),
        (["limits", "--pause-hours", "nan"], "not a finite number"),
        (["limits", "--minimum-epsilon", 0.01], "below the default of 0.04257"),
    ],
)
def test_bad_administration_request_is_explained(cluster, arguments, expected_message):
    assert expected_message in get_error_line(cluster.run_command("consortium", *arguments))


def test_job_below_the_minimum_charge_is_rejected_with_an_epsilon_that_passes(cluster):
    arguments = ["fit", cluster.model_path, "--detach", "--purpose", PURPOSE, "--epsilon"]
    assert "at least 0.0428" in get_error_line(cluster.run_command(*arguments, 0.04))
    assert cluster.run_json(*arguments, 0.0428)["job_id"]


def test_each_resident_pays_for_the_job_of_one_sample(cluster):
    jobs = [submit_fit(cluster, cluster.client, sample=name) for name in ("estimation", "holdout")]
    job_ids = {job.job_id for job in jobs}
    assert sum(cluster.wait_for_result(each)["cohort_size"] for each in job_ids) == RESIDENT_COUNT
    for index in range(10):
        studies = cluster.connect_resident(f"r{index}").get_record().studies
        assert len(job_ids & {study.job_id for study in studies}) == 1


def test_missing_node_shows_in_plan_and_its_paused_job_yields(cluster, other_client):
    def plan_cohort_size():
        return cluster.client.plan(cluster.model_path, purpose=PURPOSE, epsilon=50).cohort_size

    assert plan_cohort_size() == RESIDENT_COUNT
    cluster.kill_processes("node-4")
    wait_until(lambda: plan_cohort_size() == 1200)
    paused = submit_fit(cluster, cluster.client, 600_000, participation_percent=100)
    cluster.wait_for_job(paused.job_id, lambda job: job["state"] == "paused")
    job = other_client.wait(
        submit_fit(
            cluster, other_client, 600_000, outage_limit_percent=30, outage_tolerance_percent=30
        ).job_id
    )
    assert job.cohort_size == 1200 - SCARCE_COUNT * 4 // 5
    cluster.start_processes("node-4")


def test_revoked_node_stops_counting_toward_the_collusion_bound(cluster):
    job_ids = [cluster.fit_model()["job_id"]]
    cluster.run_json("consortium", "revoke", "node-4")
    cluster.run_json("consortium", "retire", "node-4")
    job_ids.append(cluster.fit_model()["job_id"])
    with cluster.export_ledger().open("rb") as file:
        queries = [each for each in Replay(file).apply_entries() if isinstance(each, QueryOpened)]
    bounds = {query.job_id: query.collusion_bound for query in queries}
    assert [bounds[job_id] for job_id in job_ids] == [1, 0]
