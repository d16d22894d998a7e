"""Intervals cover the capped estimate that the result names, whatever noise hides."""

import functools
from dataclasses import replace

import numpy as np
import pytest
from scipy.stats import norm

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.populations import CASES, MISSPECIFIED_MODELS
from choiceledger.estimation.inference import estimate as inference
from choiceledger.estimation.inference.convergence import INTERVAL_Z
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.simulation.synthetic.populations import generate_population
from tests.estimation.binary_logits import (
    LOGIT_TASK,
    TRIP_COUNT,
    create_logit_text,
    fit_capped_estimate,
    fit_pooled_logit,
    generate_binary_diaries,
)
from tests.estimation.support import replace_columns

CITY_LOGIT_TEXT = MISSPECIFIED_MODELS["city_logit"]


def compute_coverages(results, estimates, sampling_errors):
    """Return each parameter's coverage if a new sample's error were added to every result's."""
    errors = np.array([item.parameters for item in results]) - estimates
    widths = INTERVAL_Z * np.array([item.standard_errors for item in results])
    lower, upper = (norm.cdf(sign * widths, errors, sampling_errors) for sign in (-1, 1))
    return np.mean(upper - lower, axis=0)


def assert_coverages(coverages):
    """The noise of a few fits makes one parameter's coverage vary, so its limit is lower."""
    assert coverages.mean() > 0.92 and coverages.min() > 0.75


@functools.cache
def fit_long_diaries(proposer, seed):
    """Each extreme diary has six copies, so the tail's direction cannot be predicted."""
    task, rows = FitTask(CITY_LOGIT_TEXT, proposer=proposer), np.repeat(np.arange(3000), 6)
    return run_job(task, ResampledNodes(task, generate_long_diaries(), rows, seed), 4.0, seed)


@functools.cache
def generate_long_diaries():
    spec = replace(CASES["city_logit"], resident_count=3000, trip_count=450_000)
    return generate_population(spec, 1)[1]


@pytest.mark.parametrize(("proposer", "seed_count"), [("newton", 4), ("surrogate", 3)])
def test_misspecified_logit_with_long_diaries_covers_its_capped_estimate(proposer, seed_count):
    results = [fit_long_diaries(proposer, seed) for seed in range(seed_count)]
    capped = fit_capped_estimate(CITY_LOGIT_TEXT, generate_long_diaries(), results[0])
    coverages = compute_coverages(results, capped.estimates, capped.standard_errors / np.sqrt(6))
    assert_coverages(coverages)


@functools.cache
def fit_misreported_costs():
    """Return eight private fits and their capped estimate."""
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
    return results, fit_capped_estimate(text, diaries, results[0])


def test_coefficient_of_misreported_costs_covers_its_capped_estimate():
    results, pooled = fit_misreported_costs()
    assert_coverages(compute_coverages(results, pooled.estimates, pooled.standard_errors))


def create_outliers(count):
    columns = generate_binary_diaries().columns
    is_extreme = np.arange(len(columns["cost"])) < count * TRIP_COUNT
    return replace_columns(
        cost=np.where(is_extreme, 40, columns["cost"]),
        choice=np.where(is_extreme, 1, columns["choice"]),
    )


@pytest.mark.parametrize("seed", range(3))
def test_interval_covers_the_capped_estimate_with_ten_extreme_residents(seed):
    """No private method covers the uncapped one (journal/bug-group-of-outliers-undetected.md)."""
    diaries = create_outliers(10)
    result = run_job(LOGIT_TASK, diaries, 1.0, seed)
    capped = fit_capped_estimate(LOGIT_TASK.model_text, diaries, result)
    assert (
        np.abs(result.parameters - capped.estimates) < INTERVAL_Z * result.standard_errors
    ).all()
    assert fit_pooled_logit(diaries).estimates[2] - capped.estimates[2] > 0.2


def test_interval_allows_for_a_group_of_outliers_that_no_single_layer_shows():
    """The 110 outliers exceed the 80 capped residents, so they move the capped estimate too."""
    diaries = create_outliers(110)
    results = [run_job(LOGIT_TASK, diaries, 1.0, seed) for seed in range(12)]
    errors = np.abs([item.parameters for item in results] - fit_pooled_logit(diaries).estimates)
    assert (errors < INTERVAL_Z * np.array([item.standard_errors for item in results])).all()
    assert all(x.estimate.warnings[0].startswith("sensitive to a few extreme") for x in results)


@pytest.mark.parametrize(("holder_count", "toll_unit"), [(130, 1), (170, 0.6), (170, 20)])
def test_large_attribute_of_a_few_residents_leaves_the_other_parameters_precise(
    holder_count, toll_unit
):
    """Noise hides the attribute from the first grids, and its holders' scores are distant."""
    generator, columns = np.random.default_rng(0), generate_binary_diaries().columns
    tolls = toll_unit * generator.uniform(2, 8, len(columns["cost"]))
    diaries = replace_columns(toll=tolls * (np.arange(len(tolls)) < holder_count * TRIP_COUNT))
    task = FitTask(create_logit_text("b_toll = {}", " + b_toll * toll"))
    results = [run_job(task, diaries, 1.5, seed) for seed in range(8)]
    errors = np.nan_to_num([result.standard_errors for result in results], nan=np.inf)
    assert (np.abs([result.parameters[3] for result in results]) < 3.5 * errors[:, 3]).all()
    assert np.isfinite(errors[:, :3]).all() and np.median(errors[:, 3]) < 0.2 / toll_unit
    assert np.median(errors[:, 2]) < 2 * fit_pooled_logit(diaries).standard_errors[2]


def test_detectable_difference_of_the_uncapped_estimate_is_reported(monkeypatch):
    """By default nearly every detectable group is larger than the capped count."""
    monkeypatch.setattr(inference, "count_capped_residents", lambda *_: 1000)
    result = run_job(LOGIT_TASK, create_outliers(200), 1.0, 0)
    difference, noise = result.estimate.statistics["uncapped_difference.b_cost"]
    assert result.parameters[2] < -0.3 and difference > 2 * noise
    clean = run_job(LOGIT_TASK, generate_binary_diaries(), 1.0, 0).estimate
    assert not any(name.startswith("uncapped") for name in clean.statistics)
