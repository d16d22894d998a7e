"""Intervals allow for residents whose scores lie in layers that noise hides."""

import functools
from dataclasses import replace

import numpy as np
import pytest
from scipy.stats import norm

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.populations import CASES, MISSPECIFIED_MODELS
from choiceledger.fit.convergence import INTERVAL_Z
from choiceledger.model.diaries import Diaries
from choiceledger.model.pooled import fit_pooled
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import FitTask
from choiceledger.simulation.populations import generate_population
from tests.fit.binary_logits import (
    LOGIT_TASK,
    TRIP_COUNT,
    create_logit_text,
    fit_pooled_logit,
    generate_binary_diaries,
)
from tests.fit.test_hard_models import replace_columns
from tests.fit.test_known_issues import expect_failure

MIN_COVERAGE = 182 / 200
CITY_LOGIT_TEXT = MISSPECIFIED_MODELS["city_logit"]


def compute_coverages(results, estimates, sampling_errors):
    """Return each parameter's coverage if a new sample's error were added to every result's."""
    errors = np.array([item.parameters for item in results]) - estimates
    widths = INTERVAL_Z * np.array([item.standard_errors for item in results])
    lower, upper = (norm.cdf(sign * widths, errors, sampling_errors) for sign in (-1, 1))
    return np.mean(upper - lower, axis=0)


@functools.cache
def fit_long_diaries(proposer, seed):
    """Each extreme diary has six copies, so the tail's direction cannot be predicted."""
    task, rows = FitTask(CITY_LOGIT_TEXT, proposer=proposer), np.repeat(np.arange(3000), 6)
    return run_job(task, ResampledNodes(task, generate_long_diaries(), rows, seed), 4.0, seed)


@functools.cache
def generate_long_diaries():
    spec = replace(CASES["city_logit"], resident_count=3000, trip_count=450_000)
    return generate_population(spec, 1)[1]


@pytest.mark.parametrize(("proposer", "seed_count"), [("newton", 4), ("surrogate", 2)])
def test_misspecified_logit_with_long_diaries_covers_its_optimum(proposer, seed_count):
    results = [fit_long_diaries(proposer, seed) for seed in range(seed_count)]
    pooled = fit_pooled(parse_model(CITY_LOGIT_TEXT), generate_long_diaries(), thread_count=1)
    coverages = compute_coverages(results, pooled.estimates, pooled.standard_errors / np.sqrt(6))
    assert coverages.min() > MIN_COVERAGE


@expect_failure(reason="the score layers below the noise hold a standard error of some gradients")
def test_misspecified_logit_with_long_diaries_is_unbiased():
    model = parse_model(CITY_LOGIT_TEXT)
    results = [fit_long_diaries("surrogate", seed) for seed in range(2)]
    expected = fit_pooled(model, generate_long_diaries(), thread_count=1)
    errors = np.mean([item.parameters for item in results], axis=0) - expected.estimates
    names = ["b_age_walk", "b_income_transit", "asc_transit"]
    ratios = (errors / expected.standard_errors * np.sqrt(6))[np.isin(model.parameter_names, names)]
    assert np.abs(ratios).mean() < 0.6


@functools.cache
def fit_misreported_costs():
    """Return eight private fits and the pooled one."""
    generator, resident_count, trip_count = np.random.default_rng(0), 15_000, 10
    names = ["time", "cost", *(f"x{index}" for index in range(7))]
    columns = dict(zip(names, generator.normal(size=(9, resident_count * trip_count)), strict=True))
    utilities = 0.3 - 0.3 * columns["time"] - 0.5 * columns["cost"]
    columns["choice"] = 1.0 * (utilities + generator.logistic(size=len(utilities)) > 0)
    columns["cost"] *= np.where(generator.random(len(utilities)) < 0.004, 10, 1)
    text = create_logit_text(
        "\n".join(f"b_{name} = {{}}" for name in names[2:]),
        "".join(f" + b_{name} * {name}" for name in names[2:]),
    )
    diaries = Diaries(trip_count * np.arange(resident_count + 1), columns)
    results = [run_job(FitTask(text), diaries, 1.0, seed) for seed in range(8)]
    return results, fit_pooled(parse_model(text), diaries, thread_count=1)


def test_coefficient_of_misreported_costs_covers_its_optimum():
    results, pooled = fit_misreported_costs()
    assert compute_coverages(results, pooled.estimates, pooled.standard_errors).min() > MIN_COVERAGE


@expect_failure(reason="the estimate shrinks the layers that hold the misreported costs")
def test_coefficient_of_misreported_costs_is_unbiased():
    results, pooled = fit_misreported_costs()
    errors = np.mean([item.parameters for item in results], axis=0) - pooled.estimates
    index = results[0].parameter_names.index("b_cost")
    assert abs(errors[index]) < 0.6 * pooled.standard_errors[index]


@pytest.mark.parametrize("seed", range(3))
def test_interval_allows_for_a_group_of_outliers_that_no_single_layer_shows(seed):
    """The 90 outliers exceed the 60 capped residents, so they move the capped estimate too."""
    columns = generate_binary_diaries().columns
    is_extreme = np.arange(len(columns["cost"])) < 90 * TRIP_COUNT
    diaries = replace_columns(
        cost=np.where(is_extreme, 40, columns["cost"]),
        choice=np.where(is_extreme, 1, columns["choice"]),
    )
    result = run_job(LOGIT_TASK, diaries, 1.0, seed)
    errors = np.abs(result.parameters - fit_pooled_logit(diaries).estimates)
    assert (errors < INTERVAL_Z * result.standard_errors).all()
    assert result.estimate.warnings[0].startswith("sensitive to a few extreme residents")
