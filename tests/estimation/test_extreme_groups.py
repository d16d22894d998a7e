"""Intervals cover the capped estimate when a group of outliers has about the capped count."""

import functools

import numpy as np
import pandas as pd
import pytest

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.catalogs import convert_to_diaries
from benchmarks.cases.survey_corpus import Survey
from benchmarks.cases.survey_quadrature import Likelihood
from choiceledger.estimation.task import FitTask
from choiceledger.queries.intervals import INTERVAL_Z

RESPONDENT_COUNT, TRIP_COUNT, ATTRIBUTE_COUNT = 750, 9, 12


def create_survey(extreme_values):
    """As on Swissmetro, one respondent for each of extreme_values decides the first coefficient."""
    generator = np.random.default_rng(0)
    attributes = generator.normal(size=(RESPONDENT_COUNT, TRIP_COUNT, ATTRIBUTE_COUNT))
    attributes[..., 2:] *= generator.lognormal(0, 0.5, (RESPONDENT_COUNT, 1, ATTRIBUTE_COUNT - 2))
    utilities = attributes @ np.r_[-1, np.full(ATTRIBUTE_COUNT - 1, 0.3)]
    choices = 1 * (utilities + generator.logistic(size=utilities.shape) > 0)
    for index, value in enumerate(extreme_values):
        attributes[index, :, 0], choices[index] = value, 1
    names = [f"x{index}" for index in range(ATTRIBUTE_COUNT)]
    trips = pd.DataFrame(attributes.reshape(-1, ATTRIBUTE_COUNT), columns=names).assign(
        choice=choices.ravel(), resident_id=np.repeat(np.arange(RESPONDENT_COUNT), TRIP_COUNT)
    )
    return Survey(trips, {"first": {"b_x0": "0 * x0"}, "second": {f"b_{x}": x for x in names}})


def measure_coverages(survey, resident_count, epsilon, fit_count):
    """Return how often each interval covers the capped estimate, and the uncapped one."""
    task, diaries = FitTask(survey.format_model()), convert_to_diaries(survey.trips)
    results = []
    for seed in range(fit_count):
        rows = np.random.default_rng(seed).integers(diaries.resident_count, size=resident_count)
        results.append(run_job(task, ResampledNodes(task, diaries, rows, seed), epsilon, seed))
    results = [x for x in results if x.estimate.converged]
    assert len(results) > 0.8 * fit_count
    capped_count, _ = results[0].estimate.statistics["capped_resident_count"]
    oracle = Likelihood(survey)
    shifts = np.outer([1, 0], oracle.compute_capped_shift(capped_count / resident_count))
    scores = [(x.parameters - oracle.optimum - shifts) / x.standard_errors for x in results]
    return np.mean(np.abs(scores) < INTERVAL_Z, axis=0)


@pytest.mark.parametrize(
    ("extreme_values", "resident_count", "epsilon"), [((12, 8), 20_000, 1.7), ((8,), 100_000, 1.0)]
)
def test_coefficient_that_a_few_respondents_decide_covers(extreme_values, resident_count, epsilon):
    """With the cap at a single rank, the first coefficient covered in 53% and 60% of the fits."""
    coverages, _ = measure_coverages(create_survey(extreme_values), resident_count, epsilon, 40)
    assert coverages.mean() > 0.92 and coverages.min() >= 0.8


@functools.cache
def measure_rare_mode_coverages():
    """One trip a resident, of which about 80 in 20,000 are by bus."""
    generator, count = np.random.default_rng(0), 2000
    times = generator.normal(size=count)
    choices = 1 * (times + generator.logistic(size=count) < 0)
    choices[:8] = 2
    trips = pd.DataFrame({"resident_id": np.arange(count), "time": times, "choice": choices})
    utilities = {
        "car": {"b_time": "0 * time"},
        "train": {"b_time": "time", "asc_train": "1"},
        "bus": {"asc_bus": "1"},
    }
    return measure_coverages(Survey(trips, utilities), 20_000, 1.0, 40)


def test_constant_of_a_rare_mode_covers_the_uncapped_estimate():
    assert measure_rare_mode_coverages()[1].min() >= 0.87


@pytest.mark.xfail(strict=True, reason="the fit keeps this axis short, so it caps no bus rider")
def test_constant_of_a_rare_mode_covers_the_capped_estimate():
    assert measure_rare_mode_coverages()[0].min() >= 0.92
