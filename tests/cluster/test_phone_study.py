"""The worked example on a small cluster, with budgets that make up for its size."""

import json

import pandas as pd
import pytest

from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.units import RHO_UNIT
from examples.phone_study import study
from tests.cluster.harness import run_command

RESIDENT_COUNT = 5000


def test_budgets_add_up_to_at_most_epsilon_3():
    budgets = [
        convert_epsilon_to_rho_units(each, DEFAULT_DELTA) for each in study.EPSILONS.values()
    ]
    assert sum(budgets) * RHO_UNIT <= 0.157


def select_terms_on_everyone(client):
    """Each consortium draws its own halves, and BIC keeps a null term on about 0.3% of them.

    The final fit stays on the estimation half, and its validation on the other.
    """
    fit_on_sample = client.fit

    def fit_model(model, *, job_id, sample, **options):
        sample = "all" if job_id == "general" else sample
        return fit_on_sample(model, job_id=job_id, sample=sample, **options)

    client.fit = fit_model


def test_study_finds_the_generating_model(start_cluster, tmp_path):
    population, results = tmp_path / "population", tmp_path / "results"
    size_options = ("--residents", RESIDENT_COUNT, "--node-count", 4)
    run_command("synth", "--preset", "phone", "--output", population, *size_options)
    residents = pd.read_csv(population / "residents.csv").assign(epsilon_allowance=1e4)
    residents.to_csv(population / "residents.csv", index=False)
    client = start_cluster(population=population).client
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
