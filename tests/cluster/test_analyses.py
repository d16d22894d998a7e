"""Every analysis, and the minimum of 500 residents, on a running cluster."""

import json

import numpy as np
import pandas as pd
import pytest

from choiceledger import create_given_model
from choiceledger.client.errors import ApiError, JobEndedError
from tests.cluster.harness import get_error_line
from tests.cluster.population import MODEL_TEXT, PURPOSE, TRUE_VALUES, write_small_population

BUDGET = {"purpose": PURPOSE, "epsilon": 2000.0}
BUDGET_ARGUMENTS = ("--purpose", PURPOSE, "--epsilon", 2000)
MEMBER_COUNT = 199


@pytest.fixture(scope="module")
def population(tmp_path_factory):
    directory = write_small_population(tmp_path_factory.mktemp("p") / "p", resident_count=1400)
    for path in (directory / "diaries").iterdir():
        trips = pd.read_csv(path)
        indexes = trips.resident_id.str[1:].astype(int)
        zones = np.where(indexes < MEMBER_COUNT, "island", np.where(indexes % 2, "east", "west"))
        trips.assign(zone=zones, weight=1 + indexes % 3 / 2).to_csv(path, index=False)
    return directory


@pytest.fixture(scope="module")
def trips(population):
    return pd.concat(map(pd.read_csv, (population / "diaries").iterdir()))


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, population):
    return start_shared_cluster(population=population)


@pytest.fixture(scope="module")
def fit(cluster):
    """A fit that omits the cost."""
    return cluster.client.fit(MODEL_TEXT.replace("b_cost = {}", "b_cost = { fixed = 0 }"), **BUDGET)


def test_fit_filtered_to_a_small_group_fails_after_its_count(cluster, tmp_path):
    model_path = tmp_path / "model.toml"
    model_path.write_text(f"filter = \"zone == 'island'\"\n{MODEL_TEXT}")
    result = cluster.run_command("fit", model_path, *BUDGET_ARGUMENTS, "--json")
    assert "too few residents have usable trips" in get_error_line(result)
    job = json.loads(result.stdout)
    assert (job["state"], job["step"], job["statistics"]) == ("failed", 1, {})
    assert all(item["estimate"] == 0 for item in job["parameters"].values())
    for epsilon in [0.05] * 10 + [1.0] * 10:
        with pytest.raises(JobEndedError, match="too few residents have usable trips"):
            cluster.client.fit(model_path, purpose=PURPOSE, epsilon=epsilon)


def test_filtered_fit_reports_its_count_beside_the_cohort(cluster):
    result = cluster.client.fit(f"filter = \"zone != 'island'\"\n{MODEL_TEXT}", **BUDGET)
    assert result.converged
    count = result.job.usable_resident_count
    assert count.value == pytest.approx(1400 - MEMBER_COUNT, abs=6 * count.noise)
    assert "with usable trips" in result.summary()


def test_tabulation_takes_its_classes_from_the_dictionary(cluster, trips, tmp_path):
    tables = "share choice by zone", "mean time_drive by choice", "histogram cost_drive", "count"
    job = cluster.run_json("tabulate", *tables, "--weight", "weight", *BUDGET_ARGUMENTS)
    east = trips[trips.zone == "east"]
    share = job["statistics"]["share.choice.transit[zone=east]"]
    expected = np.average(east.choice == "transit", weights=east.weight)
    assert share["value"] == pytest.approx(expected, abs=6 * share["noise"])
    assert 0.005 < share["standard_error"] < 0.01
    total = cluster.client.tabulate("count", **BUDGET).statistics["trips"]
    assert total.value == pytest.approx(len(trips), rel=0.01)
    result = cluster.client.tabulate("count by zone", filter="time_drive < 2", **BUDGET)
    frame = result.tables["Counts by zone"]
    assert frame.value["east", "trips"] == pytest.approx((east.time_drive < 2).sum(), rel=0.02)
    assert frame.note["island", "residents"] == "withheld"
    assert "withheld" in result.summary()
    cluster.client.write_report(result.job_id, tmp_path / "report.html")
    assert "time_drive &lt; 2" in (tmp_path / "report.html").read_text()


def test_results_name_their_estimands_in_the_table_in_json_and_in_python(cluster):
    result = cluster.client.tabulate("mean time_drive", **BUDGET)
    statistic = cluster.run_json("job", "show", result.job_id)["statistics"]["mean.time_drive"]
    assert statistic["estimand"].startswith("the winsorized mean over trips")
    assert statistic["estimand"].endswith(f"capped at {statistic['cap']:.4g}")
    assert statistic["all_residents"] is None and "the 1,400 eligible residents" in result.estimand
    assert result.statistics["mean.time_drive"].estimand == statistic["estimand"]
    assert result.tables["Mean of time_drive"].attrs["estimands"] == {"mean": statistic["estimand"]}
    assert statistic["estimand"] in " ".join(result.summary().split())


def test_dry_run_forecasts_the_noise_and_starts_no_job(cluster):
    job_count, arguments = len(cluster.client.list_jobs()), ("--purpose", PURPOSE, "--epsilon", 2)
    tables = "share choice", "count by zone"
    plan = cluster.client.tabulate(tables, purpose=PURPOSE, epsilon=2, dry_run=True)
    document = cluster.run_json("tabulate", *tables, "--dry-run", *arguments)
    assert [item["noise"] for item in document["tables"]] == [item.noise for item in plan.tables]
    assert [item.statistic for item in plan.tables] == ["share", "residents", "trips"]
    assert "'Counts by zone' needs about" in plan.warnings[-1]
    assert (
        "Residents needed"
        in cluster.run_command("tabulate", *tables, "--dry-run", *arguments).stdout
    )
    error = get_error_line(cluster.run_command("tabulate", "share choise", "--dry-run", *arguments))
    assert "did you mean 'choice'" in error and len(cluster.client.list_jobs()) == job_count
    result = cluster.client.tabulate(tables, purpose=PURPOSE, epsilon=2)
    assert result.statistics["share.choice.drive"].noise < 2 * plan.tables[0].high_noise


def test_screening_finds_the_omitted_term(cluster, fit):
    terms = "b = drive: cost_drive; transit: cost_transit", "b_east = drive: zone == 'east'"
    options = [item for term in terms for item in ("--term", term)]
    statistics = cluster.run_json("screen", fit.job_id, *options, *BUDGET_ARGUMENTS)["statistics"]
    assert statistics["b"]["value"] == pytest.approx(TRUE_VALUES["b_cost"], abs=0.1)
    assert statistics["b"]["p_value"] < 1e-9 < statistics["b_east"]["p_value"]
    result = cluster.client.screen(fit.job_id, {"b": {"drive": "cost_drive"}}, **BUDGET)
    assert result.to_dataframe().upper["b"] < 0


def test_validation_shows_the_omitted_term(cluster, fit):
    job = cluster.run_json("validate", fit.job_id, "--by", "cost_drive(2)", *BUDGET_ARGUMENTS)
    assert job["statistics"]["difference.drive[cost_drive=2 or more]"]["upper"] < -0.05
    result = cluster.client.validate(fit.job_id, sample="holdout", **BUDGET)
    assert 600 < result.job.cohort_size < 800
    assert abs(result.statistics["difference.drive"].value) < 0.03


def test_scenarios_have_intervals_that_include_the_fits_uncertainty(cluster, fit):
    scenarios = "fast: time_transit = time_transit / 2", "even: time_drive = 1; time_transit = 1"
    options = [item for scenario in scenarios for item in ("--scenario", scenario)]
    statistics = cluster.run_json("predict", fit.job_id, *options, *BUDGET_ARGUMENTS)["statistics"]
    share = 1 / (1 + np.exp(-fit.estimates["asc_transit"]))
    even = statistics["scenario_share.even.transit"]
    assert even["value"] == pytest.approx(share, abs=6 * even["noise"])
    expected_error = np.hypot(
        share * (1 - share) * fit.standard_errors["asc_transit"], even["noise"]
    )
    assert even["standard_error"] == pytest.approx(expected_error, rel=0.05)
    assert statistics["change.fast.transit"]["lower"] > 0
    cluster.export_ledger()


def test_invalid_analyses_are_refused_without_charge(cluster, fit):
    job_count = len(cluster.client.list_jobs())
    for arguments, message in [
        (("tabulate", "share choise"), "did you mean 'choice'"),
        (("tabulate", "sum time_drive"), "does not start with"),
        (("screen", fit.job_id, "--term", "b = cost_drive"), "is not MODE: EXPRESSION"),
        (("predict", fit.job_id, "--scenario", "time_drive = 1"), "is not NAME: COLUMN"),
    ]:
        assert message in get_error_line(cluster.run_command(*arguments, *BUDGET_ARGUMENTS))
    with pytest.raises(ApiError, match="holds labels"):
        cluster.client.predict(fit.job_id, weight="zone", **BUDGET)
    assert len(cluster.client.list_jobs()) == job_count


def test_calibrated_model_works_wherever_a_fit_does(cluster, tmp_path):
    client = cluster.client
    base = client.fit(MODEL_TEXT, **BUDGET)
    targets = "drive = 50,5%, transit=0.495;"
    job = cluster.run_json("calibrate", base.job_id, "--target", targets, *BUDGET_ARGUMENTS)
    calibrated = client.get_result(job["job_id"])
    assert calibrated.estimates["b_cost"] == base.estimates["b_cost"]
    forecast = cluster.run_json(
        *("predict", job["job_id"], "--set", "cost_drive = cost_drive + 2", "--by", "zone"),
        *("--surplus", "b_cost", "--revenue", "drive: cost_drive", "--distance", "30 * time_drive"),
        *BUDGET_ARGUMENTS,
    )
    values = {name: item["value"] for name, item in forecast["statistics"].items()}
    before, after = values["share.drive"], values["scenario_share.drive"]
    assert before == pytest.approx(0.505, abs=0.003)
    assert values["surcharge.drive"] == pytest.approx(2 * after, abs=0.01)
    assert -2 * before < values["surplus_change"] < -2 * after
    assert values["distance_change.drive[zone=east]"] < 0
    assert not any("island" in name for name in values)

    restored = client.calibrate(calibrated, **BUDGET)
    difference = client.validate(restored, **BUDGET).statistics["difference.drive"]
    assert difference.value == pytest.approx(0, abs=0.003)
    assert client.compare(calibrated, base, **BUDGET).statistics["vuong_z"].value > 0
    assert client.estimate_elasticities(calibrated, "cost_drive", **BUDGET).converged
    assert client.screen(restored, {"b": {"transit": "zone == 'east'"}}, **BUDGET).converged
    assert client.fit(MODEL_TEXT, start_from=calibrated, **BUDGET).converged
    assert job["job_id"] in client.create_table([base, calibrated]).to_text()
    cluster.run_json("job", "export", job["job_id"], tmp_path / "coefficients.csv")
    cluster.run_json(
        *("job", "report", job["job_id"], forecast["job_id"], tmp_path / "study.html"),
        *("--ratio", "Sum", "b_time + b_cost", "b_cost"),
    )
    report = (tmp_path / "study.html").read_text()
    assert "(b_time + b_cost) / b_cost" in report
    assert "Change in consumer surplus per trip under the scenario by zone" in report


def test_calibrated_model_is_not_taken_for_a_maximum(cluster, fit):
    client, terms = cluster.client, {"b": {"drive": "cost_drive"}}
    census = client.calibrate(fit, {"drive": 0.9, "transit": 0.1}, **BUDGET)
    expected, actual = (client.screen(x, terms, **BUDGET).statistics["b"] for x in (fit, census))
    assert actual.value == pytest.approx(expected.value, abs=expected.standard_error)
    larger = client.fit(MODEL_TEXT, **BUDGET)
    assert "wald_statistic" in client.compare(fit, larger, **BUDGET).statistics
    statistics = client.compare(census, larger, **BUDGET).statistics
    assert "wald_statistic" not in statistics
    assert statistics["vuong_z"].value > 10


def test_forecast_takes_a_restricted_model_or_given_coefficients(cluster, trips, tmp_path):
    client = cluster.client
    restricted = client.fit(MODEL_TEXT, **BUDGET).restrict("b_cost = 0.6 * b_time")

    def compute_share(values, selected):
        times, costs = (selected[f"{x}_transit"] - selected[f"{x}_drive"] for x in ("time", "cost"))
        utilities = values["asc_transit"] + values["b_time"] * times + values["b_cost"] * costs
        return np.mean(1 / (1 + np.exp(-utilities)))

    job = cluster.run_json("predict", restricted.reference, *BUDGET_ARGUMENTS)
    share, expected = (
        job["statistics"]["share.transit"],
        compute_share(restricted.estimates, trips),
    )
    assert share["value"] == pytest.approx(expected, abs=1e-3)
    local = client.predict_on(restricted, trips.drop(columns="choice")).statistics["share.transit"]
    assert (local.value, local.standard_error) == pytest.approx(
        (expected, share["standard_error"]), rel=0.05
    )
    trips.to_csv(trip_path := tmp_path / "trips.csv")
    document = cluster.run_json("predict", restricted.reference, "--on", trip_path)
    assert document["statistics"]["share.transit"]["value"] == pytest.approx(expected)

    (model_path := tmp_path / "paper.toml").write_text(MODEL_TEXT)
    values = TRUE_VALUES | {"asc_transit": 1.0}
    table = pd.DataFrame({"parameter": [*values], "estimate": [*values.values()]})
    table.assign(standard_error=0.1).to_csv(tmp_path / "values.csv")
    model = model_path, "--coefficients", tmp_path / "values.csv"
    options = "--filter", "zone in ('east', 'island')", *BUDGET_ARGUMENTS
    scenario = "--scenario", "new: tram.like = transit; tram.nest = none"
    statistics = cluster.run_json("predict", *model, *scenario, *options)["statistics"]
    expected = compute_share(values, trips[trips.zone != "west"])
    assert statistics["share.transit"]["value"] == pytest.approx(expected, abs=2e-3)
    assert statistics["share.transit"]["standard_error"] > 0.01
    assert statistics["change.new.tram"]["value"] > 0.3
    statistics = cluster.run_json("validate", *model, *options)["statistics"]
    assert statistics["difference.transit"]["p_value"] < 1e-6
    job = cluster.run_json("elasticities", *model, "cost_transit", *options)
    assert job["converged"]
    given = create_given_model(model_path, values)
    calibrated = client.calibrate(given, filter="zone != 'west'", **BUDGET)
    assert calibrated.estimates["asc_transit"] == pytest.approx(-0.5, abs=0.15)
    with pytest.raises(ApiError, match="calibrated a model that no job has fitted"):
        client.screen(calibrated, {"b": {"drive": "weight"}}, **BUDGET)


def test_filter_applies_to_a_screen_and_a_comparison(cluster, fit):
    client, term = cluster.client, {"b_fare": {"drive": "cost_drive", "transit": "cost_transit"}}
    result = client.screen(fit, term, filter="zone != 'west'", **BUDGET)
    assert result.job.usable_resident_count.value == pytest.approx(800, abs=15)
    assert next(iter(result.statistics.values())).value == pytest.approx(-0.6, abs=0.15)
    full = client.fit(MODEL_TEXT, **BUDGET)
    whole, part = (client.compare(fit, full, filter=x, **BUDGET) for x in (None, "zone != 'west'"))
    gains = [x.statistics["log_likelihood_difference"].value for x in (whole, part)]
    assert gains[1] / gains[0] == pytest.approx(800 / 1400, abs=0.1)
    assert "vuong_z" in part.statistics


def test_tabulation_has_differences_expressions_and_quantiles(cluster, trips):
    between = "--between", "time_drive < 1", "time_drive >= 1"
    job = cluster.run_json("tabulate", "share choice", *between, *BUDGET_ARGUMENTS)
    first, second = trips.groupby(trips.time_drive >= 1).choice.agg(lambda x: np.mean(x == "drive"))
    row = job["statistics"]["second_minus_first.share.choice.drive"]
    assert row["value"] == pytest.approx(second - first, abs=3e-3)
    assert "second_minus_first" in cluster.client.get_analysis(job["job_id"]).summary()
    tables = "median time_drive by choice", "mean (cost_drive + cost_transit)(0, 6)"
    assert len(cluster.client.tabulate(tables, dry_run=True, **BUDGET).tables) == 2
    statistics = cluster.client.tabulate(tables, **BUDGET).statistics
    expected = trips.time_drive[trips.choice == "drive"].median()
    assert statistics["quantile.time_drive.0.5[choice=drive]"].value == pytest.approx(
        expected, abs=0.01
    )
    expected = (trips.cost_drive + trips.cost_transit).mean()
    assert statistics["mean.(cost_drive + cost_transit)"].value == pytest.approx(expected, abs=0.01)


def test_fit_is_exported_as_an_activitysim_component(cluster, fit, tmp_path):
    path = tmp_path / "tour_mode_choice.csv"
    result = cluster.run_command("job", "export", fit.reference, path, "--format", "activitysim")
    assert result.returncode == 0, result.stderr
    assert {"drive", "transit"} <= {*pd.read_csv(path, comment="#")}
    assert path.with_suffix(".yaml").exists()
    table = pd.read_csv(tmp_path / "tour_mode_choice_coefficients.csv", index_col=0, comment="#")
    [value] = table.value[table.index.str.endswith("b_time")]
    assert value == pytest.approx(fit.estimates["b_time"])
