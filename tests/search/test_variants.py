"""A fit that starts from an earlier one, of whose model it is a restriction."""

import functools

import msgspec
import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.catalogs import convert_to_diaries, fit_logit
from benchmarks.cases.survey_corpus import Survey
from choiceledger.estimation.reuse import name_record
from choiceledger.estimation.task import FitTask
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import decode_results
from choiceledger.tasks.search.variant import create_variant_task
from tests.search.panels import OPTIONS, UTILITIES, create_catalog, generate_trips

CAP_EPSILON = 50.0
DEFAULT_CHOICES = {name: next(iter(choices)) for name, choices in OPTIONS.items()}


@functools.cache
def fit_base(income_effect=-0.5):
    trips = generate_trips(income_effect=income_effect)
    text = Survey(trips, UTILITIES).format_model()
    return (
        trips,
        text,
        run_job(FitTask(text, precision=1.5), convert_to_diaries(trips), CAP_EPSILON, 0),
    )


def get_record(text, job, **changes):
    values = dict(zip(job.parameter_names, job.parameters.tolist(), strict=True))
    return name_record(text, values, msgspec.structs.replace(job.estimate, **changes))


def fit_variant(choices, income_effect=-0.5):
    """Return the job, and its estimates' deviations from the oracle's in standard errors."""
    trips, base_text, base = fit_base(income_effect)
    variant = create_catalog(trips).select_variant(DEFAULT_CHOICES | choices)
    start_values = dict(zip(base.parameter_names, base.parameters.tolist(), strict=True))
    task = FitTask(variant.format_model(), start_values=start_values, precision=1.5)
    task = create_variant_task(task, get_record(base_text, base))
    job = run_job(task, convert_to_diaries(trips), CAP_EPSILON, 1)
    assert job.estimate.converged, job.estimate.warnings
    expected = [fit_logit(variant).estimates[name] for name in job.parameter_names]
    return job, (job.parameters - expected) / job.standard_errors


@pytest.mark.parametrize("choices", [{"rain": "without"}, {"time": "merged"}])
def test_restriction_costs_a_small_part_of_its_base(choices):
    job, deviations = fit_variant(choices)
    base = fit_base()[2]
    assert job.spent_fraction < base.spent_fraction / 4 and len(job.steps) < len(base.steps) / 2
    assert np.abs(deviations).max() < 3
    assert job.estimate.statistics["precision"][0] < 1.7
    assert job.estimate.statistics["aic"][0] > base.estimate.statistics["aic"][0]


def test_distant_restriction_is_still_right():
    _, deviations = fit_variant({"income": "without"}, income_effect=-6)
    assert np.abs(deviations).max() < 3.5


def test_other_models_and_higher_precisions_are_no_variants():
    trips, text, base = fit_base()
    log_text = (
        create_catalog(trips).select_variant(DEFAULT_CHOICES | {"cost": "log"}).format_model()
    )
    dry_text = (
        create_catalog(trips).select_variant(DEFAULT_CHOICES | {"rain": "without"}).format_model()
    )
    record = get_record(text, base)
    assert not create_variant_task(FitTask(log_text, precision=1.5, can_omit_trips=True), record)
    mixed_text = text.replace("asc_bus = {}", 'asc_bus = { distribution = "normal" }')
    assert not create_variant_task(FitTask(mixed_text, precision=1.5), record)
    assert not create_variant_task(FitTask(dry_text, precision=1.1), record)
    assert not create_variant_task(FitTask(dry_text), record)
    partial = get_record(text, base, warnings=("about 9% of the trips were left out",))
    assert not create_variant_task(FitTask(dry_text, precision=1.5), partial)


def test_far_more_precise_base_does_not_raise_the_cost():
    trips, text, cold = fit_base()
    base = run_job(FitTask(text), convert_to_diaries(trips), 40.0, 0)
    variant = create_catalog(trips).select_variant(DEFAULT_CHOICES | {"rain": "without"})
    start_values = dict(zip(base.parameter_names, base.parameters.tolist(), strict=True))
    task = FitTask(variant.format_model(), start_values=start_values, precision=1.5)
    task = create_variant_task(task, get_record(text, base))
    job = run_job(task, convert_to_diaries(trips), CAP_EPSILON, 1)
    assert job.estimate.converged and job.spent_fraction < cold.spent_fraction / 3


@pytest.mark.parametrize("precision", [1.3, None])
def test_variant_that_continues_its_base_reaches_a_higher_precision(precision):
    trips, ratios = generate_trips(), []
    catalog, diaries = create_catalog(trips), convert_to_diaries(trips)
    task = SearchTask({"a": catalog.format_text()}, precision=2.0).resolve(None)
    for seed, index in enumerate((3, 9, 15)):
        search = run_job(task, diaries, CAP_EPSILON, seed)
        member, results = task.list_members()[index], decode_results(search.estimate.members)
        record = results[results[index].record_index].estimate.record
        extension = create_variant_task(
            FitTask(member.model_text, precision=precision), record, True
        )
        job = run_job(extension, diaries, CAP_EPSILON if precision else 4.0, 100 + seed)
        assert job.estimate.converged and not any("reached" in x for x in job.estimate.warnings)
        expected = fit_logit(catalog.select_variant(member.options)).estimates
        deviations = (
            job.parameters - [expected[x] for x in job.parameter_names]
        ) / job.standard_errors
        assert np.abs(deviations).max() < 3.5
        ratios.append(np.median(job.standard_errors / results[index].estimate.standard_errors))
    assert max(ratios) < 1 and np.median(ratios) < 0.85
