"""Intervals of results to which a few residents, too few to raise the clip bound, add much."""

import numpy as np
import pytest
from scipy import special

from choiceledger.analysis.table_syntax import parse_table
from choiceledger.queries.records import ElasticityTask, FittedModel, PredictionTask, TabulationTask
from tests.analysis.support import FIT, compute_coverage, create_diaries, index_rows, run_seeds


@pytest.mark.parametrize("outlier_count", [0, 10, 30, 80, 200])
@pytest.mark.parametrize(("level", "outlier"), [(0, 2000), (0, 300), (1000, 0)])
def test_interval_of_a_mean_covers_any_values_in_its_range(outlier_count, level, outlier):
    diaries = create_diaries(np.ones(6000, np.int64))
    diaries.columns["fare"] += level
    diaries.columns["fare"][:outlier_count] = outlier
    estimates = run_seeds(TabulationTask((parse_table("mean fare(0, 2000)"),)), diaries)
    assert compute_coverage(estimates, "mean.fare", diaries.columns["fare"].mean()) > 0.85


@pytest.mark.parametrize("outlier_count", [30, 100, 200])
def test_interval_of_a_mean_covers_outliers_with_diaries_of_unequal_lengths(outlier_count):
    diaries = create_diaries(np.tile([1, 1, 2, 6], 1500))
    diaries.columns["fare"][diaries.columns["row"] < outlier_count] = 2000
    estimates = run_seeds(TabulationTask((parse_table("mean fare(0, 2000)"),)), diaries, 60)
    assert compute_coverage(estimates, "mean.fare", diaries.columns["fare"].mean()) > 0.85


def test_mean_without_outliers_keeps_its_precision_and_its_lower_limit():
    diaries = create_diaries(np.ones(6000, np.int64))
    estimates = run_seeds(TabulationTask((parse_table("mean fare(0, 2000)"),)), diaries)
    rows = [index_rows(estimate)["mean.fare"] for estimate in estimates]
    lower, value, upper = np.median([(row.lower, row.value, row.upper) for row in rows], axis=0)
    assert [lower, value] == pytest.approx([1, 1], abs=0.03)
    assert upper < 1 + 60 * 2000 / 6000


@pytest.mark.parametrize("member_count", [30, 100])
def test_interval_covers_an_elasticity_that_few_residents_raise(member_count):
    diaries = create_diaries(np.tile([1, 1, 2, 6], 1500))
    tolls = diaries.columns["toll"] = np.where(diaries.columns["row"] < member_count, 4, 0.01)
    shares = special.expit(1 - (diaries.columns["fare"] + tolls) / 2)
    expected = -(shares * (1 - shares)) @ tolls / 2 / shares.sum()
    fit = FittedModel(FIT.model_text.replace("* fare", "* (fare + toll)"), FIT.values)
    estimates = run_seeds(ElasticityTask((fit,), ("toll",)), diaries)
    assert compute_coverage(estimates, "elasticity.bus.toll", expected) > 0.85


@pytest.mark.parametrize("member_count", [20, 60, 200])
@pytest.mark.parametrize("other_charge", [0, 0.01])
def test_interval_covers_a_scenario_that_concerns_few_residents(member_count, other_charge):
    diaries = create_diaries(np.tile([1, 1, 2, 6], 1500))
    fares = diaries.columns["fare"]
    charges = np.where(diaries.columns["row"] < member_count, 20, other_charge)
    diaries.columns["charge"] = 1.0 * charges
    expected = np.mean(special.expit(1 - (fares + charges) / 2) - special.expit(1 - fares / 2))
    estimates = run_seeds(PredictionTask((FIT,), {"fare": "fare + charge"}), diaries)
    assert compute_coverage(estimates, "change.bus", expected) > 0.85
