"""The worked example on a small cluster, with budgets that make up for its size."""

import json

import numpy as np
import pandas as pd
import pytest

from choiceledger import Client
from choiceledger.client.errors import ApiError
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.units import RHO_UNIT
from examples.phone_study import follow_up, second_wave, study
from tests.cluster.harness import run_command

RESIDENT_COUNT = 5000


def test_budgets_add_up_to_at_most_epsilon_3():
    budgets = [
        convert_epsilon_to_rho_units(each, DEFAULT_DELTA) for each in study.EPSILONS.values()
    ]
    assert sum(budgets) * RHO_UNIT <= 0.157


def test_second_labs_budgets_fit_its_quota():
    epsilons = list(follow_up.EPSILONS.values())[1:]
    quota, *budgets = (convert_epsilon_to_rho_units(each, DEFAULT_DELTA) for each in epsilons)
    assert sum(budgets) <= quota


def select_terms_on_everyone(client):
    """Each consortium draws its own halves, and BIC keeps a null term on about 0.3% of them.

    The final fit stays on the estimation half, and its validation on the other.
    """
    fit_on_sample = client.fit

    def fit_model(model, *, job_id, sample, **options):
        sample = "all" if job_id == "general" else sample
        return fit_on_sample(model, job_id=job_id, sample=sample, **options)

    client.fit = fit_model


def test_study_finds_the_generating_model_and_a_second_lab_confirms_it(start_cluster, tmp_path):
    population, results = tmp_path / "population", tmp_path / "results"
    size_options = ("--residents", RESIDENT_COUNT, "--node-count", 4)
    run_command("synth", "--preset", "phone", "--output", population, *size_options)
    residents = pd.read_csv(population / "residents.csv").assign(epsilon_allowance=1e4)
    residents.to_csv(population / "residents.csv", index=False)
    cluster = start_cluster(population=population)
    client = cluster.client
    select_terms_on_everyone(client)
    epsilons = {job_id: 40 * epsilon for job_id, epsilon in study.EPSILONS.items()}
    study.run_study(client, results, epsilons)

    final, truth = client.get_result("final"), json.loads((population / "truth.json").read_text())
    assert final.estimates.keys() == truth.keys()
    for name, value in truth.items():
        assert final.estimates[name] == pytest.approx(value, abs=5 * final.standard_errors[name])
    forecast = client.get_job("forecast").statistics
    assert all(forecast[f"change.{name}.transit"].lower > 0 for name in study.SCENARIOS)
    assert (
        forecast["surplus_change.road_toll"].upper < 0 < forecast["surplus_change.fare_cut"].lower
    )
    assert pd.read_csv(results / "specifications.csv").shape[1] == 1 + 2 * 8
    coefficients = pd.read_csv(results / "mode_choice_coefficients.csv", comment="#", index_col=0)
    assert coefficients.value["b_cost"] == pytest.approx(final.estimates["b_cost"])
    assert "cost_transit = 0.8 * cost_transit" in (results / "study.html").read_text()
    assert "in dollars per hour" in (results / "study.html").read_text()

    jobs = client.list_jobs()
    study.run_study(client, results, epsilons)
    assert client.list_jobs() == jobs
    check_follow_up(cluster, population, tmp_path, truth)


def check_follow_up(cluster, population, directory, truth):
    after = second_wave.write_second_wave(population, directory / "wave-2")
    epsilons = {name: 40 * x for name, x in follow_up.EPSILONS.items()} | {"quota": 100}
    config = follow_up.run_follow_up(
        cluster.directory, population, directory / "wave-2", directory / "results", epsilons
    )
    before = pd.read_parquet(population / "diaries").merge(
        pd.read_csv(population / "attributes.csv")
    )
    residents = pd.read_csv(population / "residents.csv")
    members = residents.resident_id[residents.purposes.str.contains("planning")]
    before, after = (trips[trips.resident_id.isin(members)] for trips in (before, after))
    with Client(config, progress=False) as agency:
        final, extended = cluster.client.get_result("final"), agency.get_result("extended")
        assert extended.statistics["reused_rho"].value == pytest.approx(
            final.job.rho_spent, rel=0.01
        )
        change = agency.get_analysis("change").statistics
        expected = np.average(after.choice == "transit", weights=after.weight)
        expected -= np.average(before["mode"] == "bus", weights=before.weight)
        observed = change["second_minus_first.share.choice.transit"]
        assert observed.value == pytest.approx(expected, abs=5 * observed.noise)
        assert observed.lower > 0
        forecast = agency.get_analysis("forecast").statistics["change.frequent_service.transit"]
        error = np.hypot(observed.standard_error, forecast.standard_error)
        assert observed.value == pytest.approx(forecast.value, abs=5 * error)
        waits = [change[f"{x}.quantile.wait_transit.0.5"].value for x in ("first", "second")]
        assert waits[1] / waits[0] == pytest.approx(1 / 2, abs=0.03)
        with pytest.raises(ApiError, match="exceed the quota"):
            agency.tabulate("count", purpose="planning", epsilon=60)
    search = cluster.client.get_search("variants")
    best = min(search.models, key=lambda model: model.bic_difference)
    assert (best.options["b_wait"], best.options["b_low_income_transit"]) == ("kept", "kept")
    fit = search.get_fit(best.name)
    for name, value in truth.items():
        assert fit.estimates[name] == pytest.approx(value, abs=5 * fit.standard_errors[name])
    assert "second_minus_first" in (directory / "results" / "follow-up.html").read_text()
