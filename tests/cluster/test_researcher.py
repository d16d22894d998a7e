"""A researcher's work, from Python and from the command line, on a running cluster."""

import json

import numpy as np
import pytest

from choiceledger import ChoiceLedgerError, Client
from choiceledger.client.errors import ApiError, JobError
from tests.cluster.harness import get_error_line
from tests.cluster.population import (
    MODEL_TEXT,
    PURPOSE,
    RESIDENT_COUNT,
    TRUE_VALUES,
    write_small_population,
)

BUDGET = {"purpose": PURPOSE, "epsilon": 200.0}
BUDGET_ARGUMENTS = ("--purpose", PURPOSE, "--epsilon", 200)


@pytest.fixture(scope="module")
def client(shared_cluster):
    with Client(shared_cluster.config_path, progress=False) as client:
        yield client


@pytest.fixture(scope="module")
def result(client, shared_cluster):
    return client.fit(shared_cluster.model_path, name="<b>base</b>", **BUDGET)


def test_fit_recovers_the_generating_values(result):
    frame = result.to_dataframe()
    assert result.converged
    assert (abs(frame.estimate - list(TRUE_VALUES.values())) < 4 * frame.standard_error).all()
    assert np.sqrt(np.diag(result.covariance)) == pytest.approx(frame.standard_error.to_numpy())
    assert (result.job.cohort_size, result.job.participation) == (RESIDENT_COUNT, 1.0)
    assert 0 < result.job.epsilon_spent <= BUDGET["epsilon"]


def test_every_operator_reports_the_audited_step(shared_cluster, client, result):
    for index in range(3):
        with Client(shared_cluster.config_path, operator=f"operator-{index}") as pinned:
            assert pinned.get_job(result.job_id) == result.job
    steps = client.get_steps(result.job_id)
    assert steps[-1].parameters == list(result.estimates.values())
    assert steps[-1].commit_index == result.job.commit_index
    assert shared_cluster.list_queries(result.job_id)[-1]["parameters"] == result.estimates


def test_trajectory_spans_several_pages(client):
    job = client.fit(MODEL_TEXT, iterations=60, **BUDGET).job
    assert [step.step for step in client.get_steps(job.job_id)] == list(range(1, 61))


def test_plan_rounds_its_counts_and_spends_nothing(shared_cluster, client):
    spent = shared_cluster.get_consent("r0")["epsilon_spent"]
    plan = shared_cluster.run_json("plan", shared_cluster.model_path, *BUDGET_ARGUMENTS)
    assert (plan["cohort_size"], plan["refused_count"], plan["can_run"]) == (600, 0, True)
    assert plan["standard_error_ratio"] >= 1
    unaffordable = client.plan(MODEL_TEXT, purpose=PURPOSE, epsilon=1e12)
    assert (unaffordable.can_run, unaffordable.refused_count) == (False, 600)
    assert shared_cluster.get_consent("r0")["epsilon_spent"] == spent


def test_repeated_submission_starts_one_job_and_cancel_ends_it(shared_cluster, client):
    options = {"job_id": "once", "iterations": 10_000, **BUDGET}
    first, second = (client.submit_fit(MODEL_TEXT, **options) for _ in range(2))
    assert first.submitted_at_ms == second.submitted_at_ms
    with pytest.raises(ApiError, match="belongs to a different job"):
        client.submit_fit(MODEL_TEXT, **options | {"epsilon": 1.0})
    with pytest.raises(TimeoutError):
        client.wait("once", timeout_seconds=0)
    with pytest.raises(ApiError, match="is running, not finished"):
        client.predict("once", **BUDGET)
    assert shared_cluster.run_json("job", "cancel", "once")["state"] == "cancelled"
    assert client.cancel("once").state == "cancelled"
    waited = shared_cluster.run_command("job", "wait", "once", "--json")
    assert "was cancelled" in get_error_line(waited)
    assert json.loads(waited.stdout)["state"] == "cancelled"
    with pytest.raises(JobError):
        client.get_result("once")
    jobs = shared_cluster.run_json("job", "list")["jobs"]
    assert [job["job_id"] for job in jobs].count("once") == 1


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"epsilon": 0}, "epsilon=0"),
        ({"epsilon": -1}, "epsilon=-1"),
        ({"epsilon": float("nan")}, "epsilon=nan"),
        ({"epsilon": np.float64(1e-9), "delta": 1e-12}, "too small"),
        ({"purpose": "\udcff"}, "invalid request"),
        ({"delta": 1}, "delta=1"),
        ({"iterations": 0}, "iterations=0"),
        ({"iterations": 10**30}, "iterations"),
        ({"job_id": "a/b"}, "job_id"),
        ({"name": "\x1b[2J"}, "unprintable"),
        ({"participation_percent": 101}, "participation_percent"),
        ({"start_from": "missing"}, "unknown job 'missing'"),
        ({"model": "missing.toml"}, "cannot read model file missing.toml"),
        ({"model": MODEL_TEXT.replace("time_drive", "tme_drive")}, "unknown column 'tme_drive'"),
    ],
)
def test_invalid_submission_names_its_cause(client, options, message):
    job_count = len(client.list_jobs())
    with pytest.raises(ChoiceLedgerError, match=message):
        client.submit_fit(**{"model": MODEL_TEXT, **BUDGET, **options})
    assert len(client.list_jobs()) == job_count


def test_unconverged_fit_says_so_and_cannot_be_applied(shared_cluster, client):
    arguments = shared_cluster.format_fit_arguments(iteration_count=1)
    output = shared_cluster.run_command(*arguments, "--job-id", "short")
    assert "NOT CONVERGED" in output.stdout
    assert "finished at step 1" in output.stderr
    with pytest.raises(ApiError, match="has not converged"):
        client.predict("short", **BUDGET)


def test_undetermined_parameter_leaves_the_others_usable(shared_cluster, client):
    model = MODEL_TEXT.replace("b_cost = {}", "b_cost = {}\nb_long = {}").replace(
        "* cost_drive", "* cost_drive + b_long * (time_drive > 100)"
    )
    result = client.fit(model, **BUDGET)
    assert (result.converged, result.job.partly_converged) == (False, True)
    assert result.covariance["b_long"].isna().all()
    ratio = shared_cluster.run_json("job", "ratio", result.job_id, "b_time", "b_cost")
    expected = TRUE_VALUES["b_time"] / TRUE_VALUES["b_cost"]
    assert abs(ratio["estimate"] - expected) < 1.25 * (ratio["upper"] - ratio["lower"]) < 1
    refused = shared_cluster.run_command("job", "ratio", result.job_id, "b_long", "b_cost")
    assert "b_long is undetermined" in get_error_line(refused)


def test_ratio_and_report_commands(shared_cluster, result, tmp_path):
    ratio = shared_cluster.run_json("job", "ratio", result.job_id, "b_time", "b_cost", "--scale", 6)
    expected = 6 * result.estimates["b_time"] / result.estimates["b_cost"]
    assert ratio["lower"] < ratio["estimate"] == pytest.approx(expected)
    shared_cluster.run_json("job", "report", result.job_id, tmp_path / "report.html")
    assert "<h1>&lt;b&gt;base&lt;/b&gt;</h1>" in (tmp_path / "report.html").read_text()
    refused = shared_cluster.run_command("job", "report", result.job_id, shared_cluster.model_path)
    assert "is not a report" in get_error_line(refused)
    assert shared_cluster.model_path.read_text() == MODEL_TEXT


def test_restrict_table_and_export_spend_nothing(shared_cluster, client, result, tmp_path):
    target = round(result.estimates["b_cost"] + result.standard_errors["b_cost"], 4)
    equation = f"b_cost = {target}"
    arguments = ("job", "restrict", result.job_id, "--equate", equation)
    shared_cluster.run_json(*arguments, "--output", tmp_path / "restricted.toml")
    refit = client.fit(tmp_path / "restricted.toml", **BUDGET)
    spent = shared_cluster.get_consent("r0")["epsilon_spent"]
    derived = shared_cluster.run_json(*arguments)
    assert derived["is_accurate"]
    for name, error in refit.standard_errors.items():
        parameter = derived["parameters"][name]
        assert parameter["estimate"] == pytest.approx(refit.estimates[name], abs=1.5 * error)
        assert parameter["standard_error"] == pytest.approx(error, rel=0.3)
    dropped = shared_cluster.run_command("job", "restrict", result.job_id, "--drop", "b_time")
    assert "INACCURATE" in dropped.stdout

    reference = f"{result.job_id}: {equation}"
    table = shared_cluster.run_command("job", "table", refit.job_id, reference, "--format", "csv")
    assert table.stdout == client.create_table([refit, reference]).to_csv() + "\n"
    mislabelled = shared_cluster.run_command(
        "job", "table", refit.job_id, reference, "--label", "a"
    )
    assert "2 different values of --label" in get_error_line(mislabelled)
    shared_cluster.run_json("job", "export", reference, tmp_path / "coefficients.csv")
    assert f"b_cost,{target},T" in (tmp_path / "coefficients.csv").read_text().splitlines()
    assert shared_cluster.get_consent("r0")["epsilon_spent"] == spent


def test_prediction_agrees_with_elasticity_and_is_charged(shared_cluster, client, result):
    spent = shared_cluster.get_consent("r0")["epsilon_spent"]
    budget = ("--purpose", PURPOSE, "--epsilon", 5000)
    change = ("--set", "cost_transit = 1.01 * cost_transit")
    shares = shared_cluster.run_json("predict", result.job_id, *change, *budget)["statistics"]
    job = shared_cluster.run_json("elasticities", result.job_id, "cost_transit", *budget)
    expected = 100 * shares["change.transit"]["value"] / shares["share.transit"]["value"]
    elasticity = job["statistics"]["elasticity.transit.cost_transit"]["value"]
    assert elasticity == pytest.approx(expected, rel=0.02)
    assert elasticity < 0
    assert shared_cluster.get_consent("r0")["epsilon_spent"] > spent + 5000
    with pytest.raises(ApiError, match="unknown column 'fare'"):
        client.predict(result.job_id, {"cost_transit": "fare"}, **BUDGET)


def test_each_half_pays_only_for_its_own_job_and_plan_shows_what_is_left(start_cluster, tmp_path):
    allowances = dict.fromkeys(range(1400), 300)
    population = write_small_population(tmp_path, resident_count=1400, allowances=allowances)
    cluster = start_cluster(population=population)

    def get_remaining_epsilons(sample):
        plan = cluster.client.plan(MODEL_TEXT, sample=sample, **BUDGET)
        return [allowance.epsilon for allowance in plan.remaining_allowances]

    fit = cluster.run_json("fit", cluster.model_path, "--sample", "estimation", *BUDGET_ARGUMENTS)
    [remaining_epsilon] = get_remaining_epsilons("estimation")
    assert remaining_epsilon < 300
    assert get_remaining_epsilons("holdout") == [300]
    assert get_remaining_epsilons("all") == [remaining_epsilon, 300]
    text = cluster.run_command("plan", *BUDGET_ARGUMENTS).stdout
    assert "at least epsilon 300 (rho" in text
    assert "Precision" not in text
    result = cluster.client.get_result(fit["job_id"])
    holdout = cluster.client.predict(result, sample="holdout", purpose=PURPOSE, epsilon=300)
    assert cluster.client.get_analysis(holdout.job_id).statistics == holdout.statistics
    with pytest.raises(JobError, match="is a restricted model, not a fit"):
        cluster.client.compare(result.restrict(drop="asc_transit"), result, **BUDGET)
    assert (fit["sample"], holdout.job.sample) == ("estimation", "holdout")
    assert fit["cohort_size"] + holdout.job.cohort_size == 1400


def test_comparison_rejects_a_restricted_model(shared_cluster, client, result):
    restricted_text = MODEL_TEXT.replace("b_cost = {}", "b_cost = { fixed = -0.2 }")
    restricted = client.fit(restricted_text, start_from=result.job_id, **BUDGET)
    frame = client.compare(restricted.job_id, result.job_id, **BUDGET).to_dataframe()
    assert frame.value["degrees_of_freedom"] == 1
    assert frame.value["p_value"] < 0.001
    assert frame.value["bic_difference"] < -4 * frame.noise["bic_difference"]
    shared_cluster.export_ledger()
