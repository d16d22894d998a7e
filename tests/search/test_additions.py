"""A fit that starts from an earlier one, and has linear terms that it lacks."""

import functools

import numpy as np
import pandas as pd
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.catalogs import convert_to_diaries, fit_logit
from benchmarks.cases.survey_corpus import Survey
from choiceledger.estimation.reuse import name_record
from choiceledger.estimation.task import FitTask
from choiceledger.tasks.search.variant import create_variant_task

CAP_EPSILON, TRIP_COUNT, SIZE = 1e6, 60_000, 16
BASE_TERMS = {f"b{index}": f"x{index}" for index in range(SIZE)}


@functools.cache
def generate_trips():
    """weak is correlated with x0, and has a t-ratio of about 5. That of strong is about 50."""
    generator = np.random.default_rng(0)
    *attributes, weak, strong = generator.normal(0, 0.5, (SIZE + 2, TRIP_COUNT))
    weak += attributes[0]
    utilities = np.linspace(-0.5, 0, SIZE) @ attributes + 0.1 * weak + strong
    return pd.DataFrame({f"x{index}": x for index, x in enumerate(attributes)}).assign(
        resident_id=np.arange(TRIP_COUNT) // 10,
        choice=1 * (utilities + generator.logistic(size=TRIP_COUNT) > 0),
        weak=weak,
        strong=strong,
        zero=0.0,
    )


def create_model(terms):
    return Survey(generate_trips(), {"a": {"asc": "1"}, "b": terms})


@functools.cache
def fit_base(precision, seed):
    task = FitTask(create_model(BASE_TERMS).format_model(), precision=precision)
    return task, run_job(task, convert_to_diaries(generate_trips()), CAP_EPSILON, seed)


def create_task(terms, precision=1.5, seed=0):
    base_task, base = fit_base(precision, seed)
    values = dict(zip(base.parameter_names, base.parameters.tolist(), strict=True))
    task = FitTask(create_model(terms).format_model(), start_values=values, precision=precision)
    return create_variant_task(task, name_record(base_task.model_text, values, base.estimate))


def fit_variant(terms, precision=1.5, seed=0):
    task = create_task(terms, precision, seed)
    return run_job(task, convert_to_diaries(generate_trips()), CAP_EPSILON, 100 + seed)


def compare_with_oracle(job, terms):
    """Return the errors and the standard errors, both in the oracle's standard errors."""
    oracle, names = fit_logit(create_model(terms)), job.parameter_names
    errors = np.array([oracle.standard_errors[name] for name in names])
    expected = [oracle.estimates[name] for name in names]
    return (job.parameters - expected) / errors, job.standard_errors / errors


@pytest.mark.parametrize(
    "changes", [{"b_new": "weak"}, {"b0": "x0 + weak / 4"}, {"b_new": "weak", "b_other": "x1 * x2"}]
)
def test_added_or_changed_terms_cover_for_a_part_of_the_cost(changes):
    terms, scores, costs = BASE_TERMS | changes, [], []
    for seed in range(3):
        job = fit_variant(terms, seed=seed)
        errors, widths = compare_with_oracle(job, terms)
        assert job.estimate.converged and "reused_rho" in job.estimate.statistics
        assert np.median(widths) < 1.75 and widths.max() < 2.5
        scores += [*errors / widths]
        costs.append(job.spent_fraction / fit_base(1.5, seed)[1].spent_fraction)
    assert np.sqrt(np.mean(np.square(scores))) < 1 and np.abs(scores).max() < 3
    assert np.median(costs) < 0.7


def test_added_term_with_little_noise_equals_the_oracle():
    terms = BASE_TERMS | {"b_new": "weak"}
    job = fit_variant(terms, 1.05)
    errors, widths = compare_with_oracle(job, terms)
    assert job.estimate.converged and "reused_rho" in job.estimate.statistics
    assert np.abs(errors).max() < 1.2 and widths.min() > 0.95 and widths.max() < 1.3


def test_strong_term_gets_an_ordinary_fit_and_its_precision():
    job = fit_variant(BASE_TERMS | {"b_new": "strong"})
    assert job.estimate.converged and "reused_rho" not in job.estimate.statistics
    assert job.estimate.statistics["precision"][0] < 1.6


def test_term_that_nobody_has_gets_an_ordinary_fit():
    job = fit_variant(BASE_TERMS | {"b_new": "zero"})
    assert "reused_rho" not in job.estimate.statistics
    assert np.isnan(job.standard_errors).tolist() == [x == "b_new" for x in job.parameter_names]


def test_many_added_terms_are_no_variant():
    assert create_task(BASE_TERMS | {"b_a": "weak", "b_b": "strong", "b_c": "x1 * x2"}) is None
