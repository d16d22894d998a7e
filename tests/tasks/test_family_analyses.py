"""Screening and comparison of models with nests, nonlinear terms or correlations."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.cases.families import FAMILIES
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.specification import parse_model
from choiceledger.tasks.compare.family_nesting import find_family_restrictions
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.screen.record import ScreeningTask
from tests.tasks.support import compute_rows, create_fit, run_analysis


def fit_text(text, diaries):
    result = fit_pooled(parse_model(text), diaries, thread_count=1)
    return result, create_fit(text, result.estimates, result.covariance)


@pytest.mark.parametrize("name", ["nested", "box_cox"])
def test_screened_term_matches_the_refitted_model(name):
    text, diaries = FAMILIES[name].model_text, FAMILIES[name].generate_diaries([8] * 1500)
    task = ScreeningTask((fit_text(text, diaries)[1],), {"extra": {"bus": "cost_bus"}})
    row = compute_rows(task, diaries)["extra"]
    larger = text.replace("asc_bus + ", "asc_bus + extra * cost_bus + ") + "[parameters.extra]"
    expected, _ = fit_text(larger, diaries)
    assert row.value == pytest.approx(expected.estimates[-1], abs=0.2 * row.standard_error)
    assert row.standard_error == pytest.approx(expected.standard_errors[-1], rel=0.1)


@pytest.mark.parametrize(
    ("name", "changes"),
    [
        ("box_cox", {}),
        ("nested_mixed", {}),
        # A refit has this parameter at its bound of 1.
        ("nested", {"theta": 1.6}),
    ],
)
def test_screened_term_matches_the_refitted_model_after_the_diaries_change(name, changes):
    family, trip_counts = FAMILIES[name], [6] * 3000
    text = family.model_text
    _, fit = fit_text(text, family.generate_diaries(trip_counts))
    values = family.generating_values | {"asc_bus": 0.7, "asc_walk": -1.5} | changes
    diaries = replace(family, generating_values=values).generate_diaries(trip_counts, 1)
    row = compute_rows(ScreeningTask((fit,), {"extra": {"bus": "cost_bus"}}), diaries, 300)["extra"]
    larger = text.replace("asc_bus + ", "asc_bus + extra * cost_bus + ") + "[parameters.extra]"
    expected, _ = fit_text(larger, diaries)
    assert row.value == pytest.approx(expected.estimates[-1], abs=0.3 * row.standard_error)
    assert row.standard_error == pytest.approx(expected.standard_errors[-1], rel=0.1)


def test_comparison_tests_the_nest_parameter_against_1():
    family = FAMILIES["nested"]
    diaries = family.generate_diaries([8] * 1000)
    plain, plain_fit = fit_text(
        family.model_text.replace(family.nests, "").replace("theta = {}", ""), diaries
    )
    nested, nested_fit = fit_text(family.model_text, diaries)
    statistics = run_analysis(ComparisonTask((plain_fit, nested_fit)), diaries).statistics
    gain = nested.log_likelihood - plain.log_likelihood
    assert statistics["log_likelihood_difference"][0] == pytest.approx(gain, rel=0.02)
    expected = ((1 - nested.estimates[-1]) / nested.standard_errors[-1]) ** 2
    assert statistics["wald_statistic"][0] == pytest.approx(expected)


@pytest.mark.parametrize(
    ("name", "old", "new", "target"),
    [
        ("box_cox", "power = {}", "power.fixed = 0.5", 0.5),
        ("correlated", ', correlation = ["b_cost"]', "", 0.0),
        ("nested", '"bus", "rail"', '"bus", "car"', None),
    ],
)
def test_restriction_of_the_last_parameter_is_found(name, old, new, target):
    family = FAMILIES[name]
    smaller = parse_model(family.model_text.replace(old, new))
    found = find_family_restrictions(smaller, family.model, family.truth)
    expected = None if target is None else (np.eye(len(family.truth))[-1:], [target])
    np.testing.assert_equal(found, expected)
