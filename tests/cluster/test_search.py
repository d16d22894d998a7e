"""A specification search on a running cluster, through the command line and Python."""

import itertools

import pytest

from choiceledger.client.errors import ApiError, JobError
from tests.cluster.harness import get_error_line, wait_until
from tests.cluster.population import MODEL_TEXT, PURPOSE, TRUE_VALUES

BUDGET = {"purpose": PURPOSE, "epsilon": 2000.0}
BUDGET_ARGUMENTS = ("--purpose", PURPOSE, "--epsilon", 2000)
CATALOG_TEXT = (
    MODEL_TEXT.replace("b_cost = {}", "b_cost = { optional = true }")
    + """
[options.time]
linear = {}
squared.replace = { time_drive = "time_drive ** 2", time_transit = "time_transit ** 2" }
"""
)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster()


@pytest.fixture(scope="module")
def search(cluster):
    return cluster.client.search({"catalog": CATALOG_TEXT}, job_id="study", **BUDGET)


def test_command_ranks_model_files_by_their_stems(cluster, tmp_path):
    paths = tmp_path / "no cost.toml", tmp_path / "full.toml"
    paths[0].write_text(MODEL_TEXT.replace("b_cost = {}", "b_cost = { fixed = 0 }"))
    paths[1].write_text(MODEL_TEXT)
    job = cluster.run_json("search", *paths, *BUDGET_ARGUMENTS)
    assert job["rho_spent"] > 0
    ranking = [(model["name"], model["rank"], model["converged"]) for model in job["models"]]
    assert ranking == [("full", 1, True), ("no cost", 2, True)]
    for name, parameter in job["models"][0]["parameters"].items():
        error = parameter["standard_error"]
        assert parameter["estimate"] == pytest.approx(TRUE_VALUES[name], abs=4 * error)
    text = cluster.run_command("job", "show", job["job_id"]).stdout
    assert f"{job['job_id']}.2  full" in text
    result = cluster.run_command("search", paths[1], paths[1], *BUDGET_ARGUMENTS)
    assert "two files are named 'full'" in get_error_line(result)


def test_member_is_a_fit_that_reports_ratios_and_analyses_accept(cluster, search, tmp_path):
    best, client = search.models[0], cluster.client
    assert best.options == {"time": "linear", "b_cost": "kept"} and best.is_rank_resolved
    fit = search.get_fit(best.name)
    assert (fit.job_id, fit.job.kind, fit.converged) == ("study.1", "fit", True)
    ratio = fit.compute_ratio("b_time", "b_cost")
    assert ratio.estimate == pytest.approx(1 / 0.6, abs=ratio.upper - ratio.lower)
    assert client.validate(fit, **BUDGET).converged
    assert client.fit(MODEL_TEXT, start_from=fit, **BUDGET).converged
    compared = client.compare("study.2", "study.1", **BUDGET).statistics[
        "log_likelihood_difference"
    ]
    ranked = search.compute_difference("catalog-2", "study.1")
    assert ranked.value == pytest.approx(compared.value, rel=0.1) and ranked.lower > 0
    assert search.to_dataframe().loc["catalog-2", "option.b_cost"] == "dropped"
    for job_ids in ("study.1", ["study", "study.3"]):
        client.write_report(job_ids, tmp_path / "report.html")
        assert "b_cost" in (tmp_path / "report.html").read_text()


def test_search_itself_and_unknown_members_are_refused_as_fits(cluster, search):
    with pytest.raises(ApiError, match=r"name one of its models, such as study\.1"):
        cluster.client.validate(search.job_id, **BUDGET)
    with pytest.raises(ApiError, match=r"unknown job 'study\.5': .* study\.1 to study\.4"):
        cluster.client.get_job("study.5")
    with pytest.raises(JobError, match="name the whole job, study"):
        cluster.client.cancel("study.1")


@pytest.mark.parametrize(
    "arguments",
    [("share", "--with", "other"), ("continue",), ("limits", "--outage-limit", 20), ("cancel",)],
)
def test_command_that_changes_a_job_names_the_search_of_a_member(cluster, search, arguments):
    result = cluster.run_command("job", arguments[0], "study.1", *arguments[1:])
    assert "study.1 is one model of a search; name the whole job, study" in get_error_line(result)


def test_audit_of_a_members_queries_names_its_search(cluster, search):
    result = cluster.run_command("audit", "queries", cluster.export_ledger(), "--job", "study.1")
    assert "name the whole job, study" in get_error_line(result)


def test_plan_forecasts_the_cost_of_a_catalog_or_of_several_files(cluster, tmp_path):
    client, options = cluster.client, {"purpose": PURPOSE, "precision": 1.5, "epsilon": 2000.0}
    plan, fit_plan = (client.plan(text, **options) for text in (CATALOG_TEXT, MODEL_TEXT))
    assert (plan.model_count, fit_plan.model_count) == (4, 1)
    assert fit_plan.rho < plan.rho
    # A cluster's noise has no seed, and one search's cost has a long tail (docs/known-issues.md).
    costs = sorted(client.search(CATALOG_TEXT, **options).job.rho_spent for _ in range(3))
    assert 1 / 3 < costs[1] / plan.rho < 3
    paths = tmp_path / "catalog.toml", tmp_path / "model.toml"
    for path, text in zip(paths, (CATALOG_TEXT, MODEL_TEXT), strict=True):
        path.write_text(text)
    assert cluster.run_json("plan", *paths, *BUDGET_ARGUMENTS)["model_count"] == 5
    assert "such searches" in cluster.run_command("plan", paths[0], *BUDGET_ARGUMENTS).stdout
    result = cluster.run_command("plan", paths[0], "--iterations", 9, *BUDGET_ARGUMENTS)
    assert "a search takes neither" in get_error_line(result)
    result = cluster.run_command("fit", paths[0], *BUDGET_ARGUMENTS)
    assert "is a catalog; use `search`" in get_error_line(result)


def test_waiting_for_a_member_waits_for_its_search(cluster):
    cluster.client.submit_search({"catalog": CATALOG_TEXT}, job_id="pending", **BUDGET)
    job = cluster.client.wait("pending.2")
    assert (job.job_id, job.kind, job.state) == ("pending.2", "fit", "finished")


def test_member_serves_as_a_base_for_variants_but_is_not_extended(cluster):
    client, options = cluster.client, {"purpose": PURPOSE, "epsilon": 2000.0}
    search = client.search(CATALOG_TEXT, precision=1.5, **options)
    member = search.get_fit("model1-1")
    with pytest.raises(ApiError, match="fitted from the sums of another model"):
        client.extend(member, precision=1.2, **options)
    text = MODEL_TEXT.replace("b_cost = {}", "b_cost = { fixed = 0 }")
    variant = client.fit(text, start_from=member, precision=1.6, **options)
    assert variant.converged and variant.statistics["reused_rho"].value > 0
    report = cluster.run_json("audit", "verify", cluster.export_ledger())
    assert report["member_decision_count"] >= 4 and report["member_deviation_counts"] == {}


def test_search_and_a_later_variant_spend_what_their_precision_needs(cluster):
    client, options = cluster.client, {"purpose": PURPOSE, "precision": 1.5, "epsilon": 2000.0}
    base = client.fit(MODEL_TEXT, **options)
    search = client.search(CATALOG_TEXT, **options)
    assert search.converged and search.job.rho_spent < 10 * base.job.rho_spent
    text = MODEL_TEXT.replace("b_cost = {}\n", "").replace(" + b_cost * cost_drive", "")
    variant = client.fit(text.replace(" + b_cost * cost_transit", ""), start_from=base, **options)
    assert variant.converged and variant.statistics["reused_rho"].value > 0
    assert variant.job.step < base.job.step
    member = search.get_fit("model1-2")
    for name, value in variant.estimates.items():
        assert value == pytest.approx(member.estimates[name], abs=5 * member.standard_errors[name])
    assert client.get_steps(variant.job_id)[-1].parameters == list(variant.estimates.values())


def test_cancelled_search_keeps_its_fitted_members_and_their_sums(cluster):
    """Each value of the fixed coefficient needs a base fit of its own."""
    choices = (f"c{n}.parameters.b_cost = {{ fixed = {-0.5 - n / 100} }}" for n in range(30))
    client, text = cluster.client, MODEL_TEXT + "\n[options.cost]\n" + "\n".join(choices)
    client.submit_search(text, job_id="cancelled", precision=1.5, **BUDGET)
    wait_until(lambda: client.get_job("cancelled").step > 70, 120)
    job = client.cancel("cancelled")
    fitted = [model for model in job.models if model.converged]
    assert job.state == "cancelled" and len(job.models) == 30 and 0 < len(fitted) < 30
    fit = client.get_result(fitted[0].job_id)
    assert fit.estimates["b_time"] == pytest.approx(TRUE_VALUES["b_time"], abs=0.3)
    assert "reused_rho" in client.extend(fit, epsilon=5.0).statistics


def test_cancelled_fit_is_extended_from_its_rounds(cluster):
    client = cluster.client
    client.submit_fit(MODEL_TEXT, job_id="stopped", iterations=400, **BUDGET)
    wait_until(
        lambda: any(x.standard_error for x in client.get_job("stopped").parameters.values()), 120
    )
    job = client.cancel("stopped")
    extended = client.extend("stopped", epsilon=20.0)
    assert (
        extended.converged and 0 < extended.statistics["reused_rho"].value <= job.rho_spent * 1.001
    )


def test_variant_that_adds_a_term_reuses_the_earlier_sums(cluster):
    client, options = cluster.client, {"purpose": PURPOSE, "precision": 1.03, "epsilon": 2000.0}
    columns = "time_drive", "time_transit", "cost_drive", "cost_transit"
    text = MODEL_TEXT
    for index, (first, second) in enumerate(itertools.combinations(columns, 2)):
        base_text, term = text, f"b{index} * {first} * {second}"
        text = text.replace("b_cost = {}", f"b_cost = {{}}\nb{index} = {{}}")
        text = text.replace('"asc_transit +', f'"asc_transit + {term} +')
    base = client.fit(base_text, **options)
    variant = client.fit(text, start_from=base, **options)
    assert variant.converged and variant.statistics["reused_rho"].value == pytest.approx(
        base.job.rho_spent
    )
    for name, value in variant.estimates.items():
        assert value == pytest.approx(
            TRUE_VALUES.get(name, 0), abs=4 * variant.standard_errors[name]
        )
