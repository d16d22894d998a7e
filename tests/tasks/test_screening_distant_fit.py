"""Screening against a fit that is far from the maximum on the term's trips."""

from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes
from choiceledger.tasks.common import norms
from choiceledger.tasks.screen import base_scores, score_tests
from choiceledger.tasks.screen.base_scores import NORM_BLOCK_NAME, SCORE_BLOCK_NAME, read_base_score
from choiceledger.tasks.screen.record import ScreeningTask
from tests.tasks.support import compute_rows, create_fit, run_analysis
from tests.tasks.travel import Travel, format_model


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


def create_bounded_survey(bound_name, bound_offset, effect):
    """Return a survey whose fit has asc_transit at a bound, the fit, and a refit's term."""
    travel = Travel(trip_count=4)
    travel.draw_choices(transit=effect * travel.columns["rain"])
    values, covariance = travel.fit_logit()
    bound = values[0] + bound_offset
    text = format_model().replace("asc_transit = {}", f"asc_transit = {{ {bound_name} = {bound} }}")

    def impose_bound(values, covariance):
        if (values[0] < bound) == (bound_name == "lower"):
            values = values + covariance[0] / covariance[0, 0] * (bound - values[0])
        return values

    refit = travel.fit_logit({"transit": travel.columns["rain"]})
    # One Newton step misses a large effect by a few percent, with or without a bound.
    task = ScreeningTask((travel.create_fit(),), {"b": {"transit": "rain"}})
    step_error = compute_rows(task, travel.diaries)["b"].value - refit[0][-1]
    expected = impose_bound(*refit)[-1] + step_error
    return travel, create_fit(text, impose_bound(values, covariance), covariance), expected


@pytest.mark.parametrize(
    ("bound_name", "bound_offset", "effect"),
    [("lower", 0.06, 0.0), ("upper", -0.06, 0.0), ("upper", -0.01, 0.3), ("lower", 0.01, 0.3)],
)
def test_term_has_the_refit_coefficient_with_a_parameter_at_a_bound(
    bound_name, bound_offset, effect
):
    travel, fit, expected = create_bounded_survey(bound_name, bound_offset, effect)
    task = ScreeningTask((fit,), {"b": {"transit": "rain"}})
    nodes = InProcessNodes(task, [travel.diaries], 0)
    rows = [compute_rows(task, nodes, 3, seed)["b"] for seed in range(6)]
    assert max(abs(row.value - expected) / row.standard_error for row in rows) < 1.5
    assert max(row.standard_error for row in rows) < 0.04


def test_allowance_for_a_hidden_distance_follows_the_measured_score(monkeypatch):
    """With 32 parameters, the noise's squared length is 32, and its standard deviation is 8."""
    monkeypatch.setattr(norms, "estimate_mean_norm", lambda _: 1.0)
    monkeypatch.setattr(norms, "read_norms", lambda _: SimpleNamespace(cap=1.0))
    release = SimpleNamespace(knots=[1.0])
    releases = dict.fromkeys([SCORE_BLOCK_NAME, NORM_BLOCK_NAME], release)
    answer = SimpleNamespace(releases=releases, cohort_size=10**12)
    for square, expected in (1.0, 8), (2.0, 40):
        score = np.full(32, square**0.5)
        mean = SimpleNamespace(values=score, variance=np.ones(32))
        monkeypatch.setattr(base_scores, "estimate_clipped_mean", Mock(return_value=mean))
        base = read_base_score(answer, np.eye(32), np.eye(32))
        assert (base.distance, base.noise**2) == pytest.approx((0, expected))
