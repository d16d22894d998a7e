"""A researcher's choices during an outage, on a running cluster."""

import pytest

from tests.cluster.harness import get_error_line
from tests.cluster.population import PURPOSE, write_small_population


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, tmp_path_factory):
    """Only the last 600 residents can afford an epsilon of 5,000."""
    population = write_small_population(
        tmp_path_factory.mktemp("input"),
        resident_count=1500,
        node_count=3,
        allowances=dict.fromkeys(range(900), 1000),
    )
    return start_shared_cluster(population=population)


def wait_for_pause(cluster, job_id):
    return cluster.wait_for_job(job_id, lambda job: job["reason"].startswith("outage"))


def test_paused_jobs_go_on_when_told_to_or_when_the_node_returns(cluster):
    cluster.kill_processes("node-0")
    arguments = ["tabulate", "share choice", "--purpose", PURPOSE, "--epsilon", 20, "--detach"]
    table_id = cluster.run_json(*arguments)["job_id"]
    continued_id, waiting_id = cluster.submit_job(), cluster.submit_job()
    for job_id in (table_id, continued_id, waiting_id):
        job = wait_for_pause(cluster, job_id)
        assert "33.3%" in job["reason"] and f"job continue {job_id}" in job["reason"]
        assert job["epsilon_spent"] == 0

    cluster.run_json("job", "limits", table_id, "--outage-limit", 40, "--outage-tolerance", 40)
    text = cluster.run_command("job", "wait", table_id).stdout
    assert "66.7% of those eligible, by budget (33.3% unreachable)" in text
    assert "outage: up to 33.3%" in text
    assert "node unreachable for" in cluster.run_command("consent", "show", "r0").stdout

    cluster.run_json("job", "continue", continued_id)
    cluster.wait_for_step(continued_id, 1)
    cluster.start_processes("node-0")
    job = cluster.wait_for_result(continued_id)
    assert (job["cohort_size"], job["coverage"]["not_expected"]) == (1000, 1 / 3)
    assert any("omits 33.3%" in warning for warning in job["warnings"])
    assert cluster.wait_for_result(waiting_id)["coverage"]["included"] == 1
    assert {query["unreachable_count"] for query in cluster.list_queries(table_id)} == {500}


def test_fit_in_an_outage_has_a_second_interval_for_everyone(cluster):
    cluster.kill_processes("node-0")
    budget = "--purpose", PURPOSE, "--epsilon", 100
    limits = "--outage-limit", 40, "--outage-tolerance", 40
    fit = cluster.run_json("fit", cluster.model_path, *budget, *limits)
    cluster.start_processes("node-0")
    assert "66.7% of the eligible residents whose nodes answered" in fit["estimand"]
    for parameter in fit["parameters"].values():
        everyone = parameter["all_residents"]
        assert everyone["lower"] < parameter["lower"] < parameter["upper"] < everyone["upper"]
    assert "For all eligible residents" in cluster.run_command("job", "show", fit["job_id"]).stdout

    # A later analysis includes the residents that the fit missed, so it takes the wider errors.
    calibrated = cluster.run_json("calibrate", fit["job_id"], *budget)["parameters"]["b_time"]
    everyone = fit["parameters"]["b_time"]["all_residents"]
    expected = pytest.approx(everyone["upper"] - everyone["lower"], rel=0.01)
    assert calibrated["upper"] - calibrated["lower"] == expected


def test_job_that_would_refuse_most_residents_runs_only_on_request(cluster):
    arguments = ["tabulate", "share choice", "--purpose", PURPOSE, "--epsilon", 5000]
    assert "--allow-refusals" in get_error_line(cluster.run_command(*arguments))
    assert cluster.run_json(*arguments, "--allow-refusals")["coverage"]["refused"] == 0.6
