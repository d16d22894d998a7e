"""Screening against a fit that is far from the maximum on the term's trips."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes
from choiceledger.analysis import score_tests
from choiceledger.queries.records import ScreeningTask
from tests.analysis.support import compute_rows, run_analysis
from tests.analysis.travel import Travel


def create_commute_survey():
    """Return a survey, and its fit, in which only work trips have `commute` and favour driving."""
    travel = Travel(trip_count=6)
    is_work = travel.generator.random(travel.size) < 0.4
    travel.columns["commute"] = np.where(is_work, travel.columns["distance"], np.nan)
    travel.draw_choices(drive=1.5 * is_work)
    return travel, travel.create_fit()


def assert_matches_refit(travel, fit, mode, column):
    values, covariance = travel.fit_logit({mode: travel.columns[column]})
    task = ScreeningTask((fit,), {"b": {mode: column}})
    nodes, error = InProcessNodes(task, [travel.diaries], 0), np.sqrt(covariance[-1, -1])
    for seed, epsilon in enumerate([1, 1, 1, 2, 50]):
        row = compute_rows(task, nodes, epsilon, seed)["b"]
        assert row.p_value > 1e-3
        assert row.value == pytest.approx(values[-1], abs=3 * row.standard_error)
    assert row.value == pytest.approx(values[-1], abs=error)
    assert row.standard_error < 1.3 * error


@pytest.mark.parametrize("mode", ["drive", "transit"])
def test_term_of_unusual_trips_has_the_refit_coefficient(mode):
    assert_matches_refit(*create_commute_survey(), mode, "commute")


def test_term_has_the_refit_coefficient_after_the_diaries_change():
    travel = Travel(trip_count=6)
    travel.draw_choices()
    fit = travel.create_fit()
    travel.draw_choices(drive=1.0)
    assert_matches_refit(travel, fit, "drive", "distance")


def test_null_term_of_a_small_unusual_subgroup_is_rarely_significant():
    travel = Travel(trip_count=8)
    is_member = np.arange(travel.size) < travel.size // 10
    travel.columns["commute"] = np.where(is_member, travel.columns["distance"], np.nan)
    travel.draw_choices(transit=2.0 * is_member)
    task = ScreeningTask((travel.create_fit(),), {"b": {"transit": "commute"}})
    nodes = InProcessNodes(task, [travel.diaries], 0)
    estimates = [run_analysis(task, nodes, 0.5, seed) for seed in range(60)]
    p_values = [row.p_value for each in estimates for table in each.tables for row in table.rows]
    assert sum(value is not None and value < 0.01 for value in p_values) <= 3


def test_term_has_no_result_unless_the_maximum_is_reached(monkeypatch):
    monkeypatch.setattr(score_tests, "_MAX_STEP_COUNT", 0)
    travel, fit = create_commute_survey()
    estimate = run_analysis(ScreeningTask((fit,), {"b": {"drive": "commute"}}), travel.diaries, 4)
    assert not estimate.tables
    assert score_tests.NO_MAXIMUM_NOTE in estimate.warnings[-1]
