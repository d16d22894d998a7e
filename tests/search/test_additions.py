"""A fit that starts from an earlier one, and has linear terms that it lacks."""

import numpy as np
import pandas as pd
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.catalogs import convert_to_diaries, fit_logit
from benchmarks.cases.survey_corpus import Survey
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.reuse import name_record
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.tasks.search.variant import create_variant_task
from tests.search.panels import OPTIONS, create_catalog, generate_trips

CAP_EPSILON = 1e6
FULL_CHOICES = {name: next(iter(choices)) for name, choices in OPTIONS.items()}


def select_model(trips, **choices):
    return create_catalog(trips).select_variant(FULL_CHOICES | choices)


def fit_both(base_text, text, trips, precision, seed, **options):
    diaries = convert_to_diaries(trips)
    base = run_job(FitTask(base_text, precision=precision), diaries, CAP_EPSILON, seed, **options)
    values = dict(zip(base.parameter_names, base.parameters.tolist(), strict=True))
    task = FitTask(text, start_values=values, precision=precision)
    task = create_variant_task(task, name_record(base_text, values, base.estimate))
    return base, run_job(task, diaries, CAP_EPSILON, 100 + seed, **options)


@pytest.mark.parametrize(
    ("base_choices", "choices"),
    [({"rain": "without"}, {}), ({"time": "merged"}, {}), ({}, {"cost": "log"})],
)
def test_added_split_or_transformed_term_covers(base_choices, choices):
    """With six or seven parameters and a strong term, it costs nearly as much as its base."""
    trips, deviations, widths, costs = generate_trips(), [], [], []
    model = select_model(trips, **choices)
    oracle, texts = (
        fit_logit(model),
        (select_model(trips, **base_choices).format_model(), model.format_model()),
    )
    for seed in range(5):
        base, job = fit_both(*texts, trips, 1.5, seed)
        assert job.estimate.converged
        expected, errors = (
            [x[name] for name in job.parameter_names]
            for x in (oracle.estimates, oracle.standard_errors)
        )
        deviations += [*(job.parameters - expected) / job.standard_errors]
        widths.append(np.median(job.standard_errors / errors))
        costs.append(job.spent_fraction / base.spent_fraction)
    assert np.sqrt(np.mean(np.square(deviations))) < 1 and np.abs(deviations).max() < 3
    assert np.median(widths) < 1.75 and np.median(costs) < 1.2


def test_term_added_to_twenty_costs_a_small_part_of_the_base():
    generator, count, size = np.random.default_rng(0), 60_000, 21
    attributes = generator.normal(0, 0.5, (size, count))
    choices = np.linspace(-0.5, 0, size) @ attributes + generator.logistic(size=count) > 0
    trips = pd.DataFrame({f"x{index}": x for index, x in enumerate(attributes)}).assign(
        resident_id=np.arange(count) // 10, choice=1 * choices
    )
    texts = [
        Survey(trips, {"a": {"asc": "1"}, "b": {f"b{x}": f"x{x}" for x in range(n)}}).format_model()
        for n in (size - 1, size)
    ]
    pairs = [fit_both(*texts, trips, 1.5, seed) for seed in range(3)]
    assert all(job.estimate.converged and job.standard_errors.max() < 0.035 for _, job in pairs)
    assert np.median([job.spent_fraction / base.spent_fraction for base, job in pairs]) < 0.45


@pytest.mark.parametrize("distribution", ["{}", '{ distribution = "normal" }'])
def test_added_term_with_little_noise_equals_the_pooled_fit(distribution):
    trips = generate_trips()
    base_text, text = (
        select_model(trips, **choices)
        .format_model()
        .replace("asc_bus = {}", f"asc_bus = {distribution}")
        for choices in ({"rain": "without"}, {})
    )
    _, job = fit_both(base_text, text, trips, 1.02, 0, offline_fraction=0)
    pooled = fit_pooled(parse_model(text), convert_to_diaries(trips), thread_count=1)
    assert job.estimate.converged and "reused_rho" in job.estimate.statistics
    assert np.abs((job.parameters - pooled.estimates) / pooled.standard_errors).max() < 0.8
    # An ordinary fit's error of a standard deviation is a third too wide at this budget.
    ratios = job.standard_errors / pooled.standard_errors
    assert ratios.min() > 0.95 and np.median(ratios) < 1.15
    assert ratios[job.parameter_names.index("b_rain")] < 1.3


def test_term_that_nobody_has_falls_back_to_an_ordinary_fit():
    trips = generate_trips().assign(rain=0.0)
    texts = (select_model(trips, **x).format_model() for x in ({"rain": "without"}, {}))
    _, job = fit_both(*texts, trips, 1.5, 0)
    assert "reused_rho" not in job.estimate.statistics
    assert np.isnan(job.standard_errors).tolist() == [x == "b_rain" for x in job.parameter_names]
