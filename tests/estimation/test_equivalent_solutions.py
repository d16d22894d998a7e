"""`fit` and `pooled` report the same one of several solutions with equal probabilities."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.nonlinear_models import UNMATCHED_CASES, NonlinearCase
from choiceledger.estimation.nonlinear.equivalent_solutions import select_canonical_values
from choiceledger.estimation.nonlinear.reference_trips import describe_column, draw_reference_trips
from choiceledger.estimation.nonlinear.utilities import find_member_utilities
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.pooled.equivalent_solutions import select_canonical_parameters
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import ColumnRange

LINEAR_TERM, LINEAR_VALUES = "b_time * time_{0}", {"b_time": -0.08}
LOGISTIC = "b / (1 + exp(k * (distance - m)))"
# A term of one utility, its canonical values, and equivalent ones that were derived by hand.
EQUIVALENCES = {
    "logistic": (LOGISTIC, {"b": 2.5, "k": 1, "m": 4}, {"asc_bike": 1.9, "b": -2.5, "k": -1}),
    "logistic_near_its_limit": (
        LOGISTIC,
        {"b": 3000, "k": 0.3, "m": -22},
        {"asc_bike": 2999.4, "b": -3000, "k": -0.3},
    ),
    "logistic_with_intercept": (
        "b / (1 + exp(a + k * distance))",
        {"b": 2.5, "a": 0.5, "k": 0.4},
        {"asc_bike": 1.9, "b": -2.5, "a": -0.5, "k": -0.4},
    ),
    "logistic_with_factor": (
        "b / (1 + c * exp(k * distance))",
        {"b": 2.5, "c": 0.05, "k": 0.7},
        {"asc_bike": 1.9, "b": -2.5, "c": 20, "k": -0.7},
    ),
    "hill": (
        "b / (1 + (distance / k) ** p)",
        {"b": 2, "k": 4, "p": 2},
        {"asc_bike": 1.4, "b": -2, "p": -2},
    ),
    "bell_curve": ("b * exp(-((age - m) / s) ** 2)", {"b": 1, "m": 35, "s": 15}, {"s": -15}),
    "two_decays": (
        "b1 * exp(-k1 * distance) + b2 * exp(-k2 * distance)",
        {"b1": 1, "k1": 0.1, "b2": 3, "k2": 1},
        {"b1": 3, "k1": 1, "b2": 1, "k2": 0.1},
    ),
    "two_peaks": (
        "b1 * exp(-((age - m1) / s1) ** 2) + b2 * exp(-((age - m2) / s2) ** 2)",
        {"b1": 1, "m1": 30, "s1": 9, "b2": 2, "m2": 60, "s2": 5},
        {"b1": 2, "m1": 60, "s1": -5, "b2": 1, "m2": 30, "s2": -9},
    ),
    "two_factors": (
        "b / ((1 + k1 * distance) * (1 + k2 * distance))",
        {"b": 3, "k1": 0.1, "k2": 2},
        {"k1": 2, "k2": 0.1},
    ),
}


def create_case(name):
    term, canonical, changes = EQUIVALENCES[name]
    case = NonlinearCase(LINEAR_VALUES | canonical, LINEAR_TERM, term)
    return case, *(np.array([*x.values()], float) for x in (case.values, case.values | changes))


@pytest.mark.parametrize("name", EQUIVALENCES)
def test_equivalent_values_have_one_canonical_form(name):
    case, canonical, other = create_case(name)
    model, diaries = parse_model(case.format_model()), case.generate_diaries(500, 4, 0)
    first, second = (
        case.compute_log_probabilities(dict(zip(case.values, x, strict=True)), diaries.columns)
        for x in (canonical, other)
    )
    assert first == pytest.approx(second)
    assert select_canonical_parameters(model, diaries, canonical) is canonical
    assert select_canonical_parameters(model, diaries, other) == pytest.approx(canonical, 1e-4)


@pytest.mark.parametrize(
    ("name", "tables"),
    [
        ("logistic", {"k": "{ start = -0.1 }"}),
        ("logistic", {"b": "{ start = -1 }"}),
        ("two_decays", {"k1": "{ start = 2 }", "k2": "{ start = 0.01 }"}),
    ],
)
def test_starts_in_the_model_file_select_the_nearest_solution(name, tables):
    case, default, expected = create_case(name)
    model, diaries = parse_model(case.format_model(**tables)), case.generate_diaries(500, 4, 0)
    assert select_canonical_parameters(model, diaries, default) == pytest.approx(expected, 1e-4)


@pytest.mark.parametrize(
    ("tables", "expected_k"),
    [
        ({}, 1),
        ({"asc_bike": "{ distribution = 'normal' }"}, 1),
        ({"k": "{ distribution = 'normal' }"}, 1),
        # The mirror image would need a constant that is random, free, or within other bounds.
        ({"b": "{ distribution = 'normal' }"}, -1),
        ({"asc_bike": "{ fixed = 1.9 }"}, -1),
        ({"k": "{ upper = -0.1 }"}, -1),
    ],
)
def test_values_change_only_if_the_model_contains_the_equivalent(tables, expected_k):
    case, _, mirrored = create_case("logistic")
    model = parse_model(case.format_model(**tables))
    utilities = find_member_utilities(model)
    named_values = dict(zip(case.values, mirrored, strict=True))
    trips = draw_reference_trips(utilities, {"distance": describe_column(ColumnRange(0, 25))}, {})
    values = np.array([named_values[name] for name in utilities.names])
    values = select_canonical_values(model, trips, values)
    assert values[utilities.names.index("k")] == pytest.approx(expected_k)


@pytest.mark.parametrize("sign", [1, -1])
def test_fit_and_pooled_follow_the_model_file_from_the_mirror_image(sign):
    case = UNMATCHED_CASES["logistic_in_one_utility"]
    diaries = case.generate_diaries(8000, 5, 0)
    solution, errors = case.maximize_likelihood(diaries)
    values = dict(zip(case.values, solution, strict=True))
    changes = {"asc_bike": values["asc_bike"] + values["b"], "b": -values["b"], "k": -values["k"]}
    expected, start = [values, values | changes][::sign]
    text = case.format_model(b=f"{{ start = {sign} }}")
    result = run_job(FitTask(text, start_values=start), diaries, 4.0, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert np.abs((result.parameters - [*expected.values()]) / result.standard_errors).max() < 3
    assert (result.standard_errors[-3:] < 3 * errors[-3:]).all()
    pooled = fit_pooled(parse_model(text), diaries, thread_count=1)
    assert (np.abs(pooled.estimates - [*expected.values()]) < 0.1 * errors).all()
