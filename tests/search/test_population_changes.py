"""Fits to a precision, searches and variants while residents are absent or leave."""

import functools

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes, run_job
from benchmarks.cases.catalogs import convert_to_diaries, fit_logit
from choiceledger.estimation.reuse import name_record
from choiceledger.estimation.task import FitTask
from choiceledger.queries.records import NodeImbalance
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import decode_results
from choiceledger.tasks.search.variant import create_variant_task
from tests.search.panels import OPTIONS, create_catalog, generate_trips

CAP_EPSILON, RESIDENT_COUNT, REGION_COUNT = 50.0, 6000, 750
CATALOG_OPTIONS = {name: OPTIONS[name] for name in ("income", "time")}


class OutageNodes(InProcessNodes):
    """The first REGION_COUNT residents are on a node that never answers."""

    imbalance = NodeImbalance(REGION_COUNT / RESIDENT_COUNT, REGION_COUNT / RESIDENT_COUNT)

    def select_cohort(self, plan, rows):
        return rows[rows >= REGION_COUNT], 0


class DepartureNodes(InProcessNodes):
    """The first REGION_COUNT residents leave after step_count steps."""

    def __init__(self, task, step_count):
        super().__init__(task, [convert_to_diaries(generate_regional_trips())], 0)
        self._step_count = step_count

    def select_population(self, plan, rows):
        self._step_count -= 1
        return rows if self._step_count >= 0 else rows[rows >= REGION_COUNT]


@functools.cache
def generate_regional_trips():
    """The first REGION_COUNT residents' rain is inverted."""
    trips = generate_trips(RESIDENT_COUNT)
    return trips.assign(rain=np.where(trips.resident_id < REGION_COUNT, 1 - trips.rain, trips.rain))


def create_search(precision):
    text = create_catalog(generate_regional_trips(), CATALOG_OPTIONS).format_text()
    return SearchTask({"a": text}, precision=precision).resolve(None)


def compare_with_remaining_residents(task, job):
    """Return all members' deviations in their own errors, and widths in the oracle's."""
    trips, deviations, widths = generate_regional_trips(), [], []
    trips = trips[trips.resident_id >= REGION_COUNT]
    catalog = create_catalog(
        trips.assign(resident_id=trips.resident_id - REGION_COUNT), CATALOG_OPTIONS
    )
    for member, result in zip(
        task.list_members(), decode_results(job.estimate.members), strict=True
    ):
        oracle, names = fit_logit(catalog.select_variant(member.options)), member.parameter_names
        errors = np.array(result.estimate.standard_errors, float)
        deviations += [*np.subtract(result.values, [oracle.estimates[x] for x in names]) / errors]
        widths += [*errors / [oracle.standard_errors[x] for x in names]]
    return np.abs(deviations), np.array(widths)


def test_outage_does_not_raise_the_cost_of_a_precision():
    diaries = convert_to_diaries(generate_regional_trips())
    task = FitTask(create_search(None).unions[0].model_text, precision=1.5)
    results = [run_job(task, OutageNodes(task, [diaries], x), CAP_EPSILON, x) for x in range(3)]
    usual = np.median([run_job(task, diaries, CAP_EPSILON, x).spent_fraction for x in range(3)])
    assert np.median([x.spent_fraction for x in results]) < 2.5 * usual
    for result in results:
        assert result.estimate.converged and not any(
            "reached" in x for x in result.estimate.warnings
        )
        assert result.estimate.statistics["precision"][0] < 1.6
        assert np.median(result.all_resident_errors / result.standard_errors) > 3


def test_offline_residents_do_not_make_a_fit_spend_its_cap():
    """Their absence alone adds more than the variance that the precision allows."""
    task = FitTask(create_search(None).unions[0].model_text, precision=1.2)
    diaries = convert_to_diaries(generate_regional_trips())
    result = run_job(task, diaries, CAP_EPSILON, 0, offline_fraction=0.4)
    assert result.estimate.converged and result.spent_fraction < 0.2


def test_members_keep_an_outage_out_of_their_standard_errors():
    task = create_search(1.5)
    nodes = OutageNodes(task, [convert_to_diaries(generate_regional_trips())], 0)
    job = run_job(task, nodes, CAP_EPSILON, 0)
    deviations, widths = compare_with_remaining_residents(task, job)
    assert job.estimate.converged and job.spent_fraction < 0.02
    assert deviations.max() < 3.5 and np.median(widths) < 1.8
    assert all(x.estimate.outage_covariance for x in decode_results(job.estimate.members))


@pytest.mark.parametrize(("precision", "epsilon"), [(1.5, CAP_EPSILON), (None, 4.0)])
@pytest.mark.parametrize("later_step_count", [1, 4])
def test_members_describe_those_who_remain_after_the_base_fit(precision, epsilon, later_step_count):
    """With a cap the search measures again. With an epsilon it may only widen the intervals."""
    task = create_search(precision)
    step_count = len(run_job(task, DepartureNodes(task, 10**6), epsilon, 0).steps)
    job = run_job(task, DepartureNodes(task, step_count - later_step_count), epsilon, 0)
    deviations, widths = compare_with_remaining_residents(task, job)
    assert job.estimate.converged and deviations.max() < 3.5
    assert all(result.rank for result in decode_results(job.estimate.members))
    assert np.median(widths) < (1.8 if precision else 25)


@pytest.mark.parametrize("step_count", [0, 2])
def test_variant_describes_those_who_remain(step_count):
    trips, text = generate_regional_trips(), create_search(None).unions[0].model_text
    base = run_job(FitTask(text, precision=1.5), convert_to_diaries(trips), CAP_EPSILON, 0)
    values = dict(zip(base.parameter_names, base.parameters.tolist(), strict=True))
    trips = trips[trips.resident_id >= REGION_COUNT]
    catalog = create_catalog(
        trips.assign(resident_id=trips.resident_id - REGION_COUNT), CATALOG_OPTIONS
    )
    variant = catalog.select_variant({"income": "with", "time": "merged"})
    task = FitTask(variant.format_model(), precision=1.5)
    task = create_variant_task(task, name_record(text, values, base.estimate))
    job, oracle = (
        run_job(task, DepartureNodes(task, step_count), CAP_EPSILON, 1),
        fit_logit(variant),
    )
    expected, errors = (
        [x[name] for name in job.parameter_names]
        for x in (oracle.estimates, oracle.standard_errors)
    )
    assert (
        job.estimate.converged
        and np.abs((job.parameters - expected) / job.standard_errors).max() < 3.5
    )
    assert np.median(job.standard_errors / errors) < 1.8
