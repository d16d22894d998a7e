"""The AIC and BIC of models derived from private fits, against refits of the same diaries."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import special

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.clustered_logit import fit_logit, format_model_text, generate_panel
from choiceledger.client.results import FitResult
from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.estimation.task import FitTask
from choiceledger.operator.http.documents.job_documents import create_quadratic_details
from tests.client.documents import create_details

NAMES = "time", "rain", "cost", "owner"
RESIDENT_COUNT = 6000
DIARIES = generate_panel(RESIDENT_COUNT, 0)


def compute_log_likelihood(names):
    features = np.column_stack([np.ones(DIARIES.trip_count), *map(DIARIES.columns.get, names)])
    utilities = features @ fit_logit(DIARIES, names)[0]
    return special.log_expit((2 * DIARIES.columns["choice"] - 1) * utilities).sum()


def compute_ratio(dropped_names):
    kept_names = [name for name in NAMES if name not in dropped_names]
    return 2 * (compute_log_likelihood(NAMES) - compute_log_likelihood(kept_names))


def run_fit(epsilon, seed):
    text = format_model_text(NAMES)
    result = run_job(FitTask(text), DIARIES, epsilon, seed, offline_fraction=0)
    details = create_details(
        text, result.parameters, result.standard_errors, cohort_size=RESIDENT_COUNT
    )
    covariance = unpack_triangle(np.frombuffer(result.estimate.covariance, "<f8"))
    quadratic = create_quadratic_details(result.estimate)
    return FitResult(replace(details, covariance=covariance.tolist(), quadratic=quadratic))


def test_intervals_hold_the_refits_criteria_under_noise():
    fits, covered = [run_fit(1, seed) for seed in range(8)], []
    for names in (["time"], ["rain"], ["cost"], ["rain", "cost", "owner"]):
        expected = compute_ratio(names) - np.log(RESIDENT_COUNT) * len(names)
        for fit in fits:
            lower, upper = fit.restrict(drop=[f"b_{name}" for name in names]).bic_interval
            covered.append(lower <= expected <= upper)
    assert np.mean(covered) >= 0.9


def test_large_budget_resolves_both_ways():
    fit = run_fit(1000, 0)
    useful, useless = fit.restrict(drop="b_rain"), fit.restrict(drop="b_cost")
    assert useful.aic_difference == pytest.approx(compute_ratio(["rain"]) - 2, rel=0.1)
    # Noise moves one difference by about 0.17, so the limit applies to the root mean square.
    differences = [run_fit(1000, seed).restrict(drop="b_cost").aic_difference for seed in range(8)]
    assert np.sqrt(np.mean(np.square(np.array(differences) - compute_ratio(["cost"]) + 2))) < 0.25
    assert useless.bic_interval[1] < 0 < useful.bic_interval[0]
    assert "favours the fit" in useful.summary()
    assert "favours the restricted model" in useless.summary()
