"""A nest or nonlinear term that fails costs only the parameters that depend on it."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.nonlinear_models import compute_intervals, compute_z_scores
from benchmarks.cases.nonlinear_models import (
    UNMATCHED_CASES,
    NonlinearCase,
    create_case,
    draw_settings,
)
from choiceledger.estimation.inference.convergence import check_convergence
from choiceledger.model.defaults import MIN_NEST_PARAMETER
from choiceledger.queries.records import ColumnRange
from tests.estimation.collinear_cases import (
    LINEAR_TERMS,
    LINEAR_TRUTH,
    create_collinear_case,
    run_fit_on_repeated_trips,
)
from tests.estimation.nonlinear_fits import (
    assert_no_wrong_parameter,
    assert_within_standard_errors,
    run_fit_on_copies,
)

WEAK_NEST_CASE = NonlinearCase(
    LINEAR_TRUTH | {"b_age": -0.01, "theta": 0.7}, LINEAR_TERMS, "b_age * (age - 49)"
)


@pytest.mark.parametrize("name", ["power", "decay"])
def test_curve_that_is_collinear_with_a_line_leaves_no_parameter_wrong(name):
    """Beyond an interval's end the ridge flattens further, so z-scores there are overstated."""
    z_scores = []
    for seed in range(100, 108):
        result, expected = run_fit_on_repeated_trips(create_collinear_case(name), 1.0, seed)
        assert result.standard_errors[result.parameter_names.index("b_cost")] < 0.1, seed
        assert_within_standard_errors(result, expected)
        assert_no_wrong_parameter(result, expected, max_z_score=5)
        z_scores.append(compute_z_scores(result, expected))
    assert np.mean(np.less(z_scores, 1.96)) > 0.92


@pytest.mark.parametrize(
    ("seed", "copy_count", "starts"),
    [
        (200_122, 100, {"k": -2.105, "distance_power": 3.9}),
        (200_017, 6, {"b_time": -0.3914, "power": -3.75, "peak": 140.3}),
    ],
)
def test_start_on_another_branch_gives_no_wrong_parameter(seed, copy_count, starts):
    forms, units, diary_length, _ = draw_settings(seed)
    tables = {name: f"{{ start = {value} }}" for name, value in starts.items()}
    case = create_case(forms, units, seed)
    assert_no_wrong_parameter(*run_fit_on_copies(case, seed, diary_length, copy_count, **tables))


def test_start_with_a_pole_among_the_diaries_gives_no_wrong_parameter():
    test_start_on_another_branch_gives_no_wrong_parameter(200_092, 100, {"half_time": -19.83})


@pytest.mark.parametrize(("start", "copy_count", "seed"), [(-25.5, 7, 3), (-19.9274, 3, 161)])
def test_local_maximum_between_poles_is_withheld(start, copy_count, seed):
    term = "b_cost * cost_{0} + b * time_{0} / (k + time_{0})"
    case = NonlinearCase({"b_cost": -0.4, "b": -6.0, "k": 19.0}, term)
    assert_no_wrong_parameter(*run_fit_on_copies(case, seed, 5, copy_count, k=f"{{start={start}}}"))


@pytest.mark.parametrize("lower", [-3.8, -5])
def test_negative_start_gives_no_wrong_parameter_at_a_declared_bound(lower):
    forms, units, diary_length, _ = draw_settings(200_017)
    tables = {"b_time": "{ start = -0.3914 }", "peak": "{ start = 140.3 }"}
    tables["power"] = f"{{ start = -3.75, lower = {lower} }}"
    case = create_case(forms, units, 200_017)
    assert_no_wrong_parameter(*run_fit_on_copies(case, 200_017, diary_length, 6, **tables))


def test_given_start_keeps_an_exponent_whose_maximum_is_at_its_upper_bound():
    term = "b_time * time_{0} + b * (cost_{0} / 4) ** p"
    case = NonlinearCase({"b_time": -0.08, "b": -0.5, "p": 5.0}, term)
    result, _ = run_fit_on_copies(case, 0, 5, 7, 2.0, p="{ start = 2 }")
    assert result.estimate.converged, result.estimate.warnings
    assert result.parameters[-1] == 4


@pytest.mark.parametrize("ranges", [{"age": ColumnRange(18, 80)}, {}], ids=["range", "no_range"])
def test_pole_just_beyond_the_diaries_converges(ranges):
    term = "b_time * time_{0} + b * cost_{0} / (k - age)"
    case = NonlinearCase({"b_time": -0.08, "b": -8.0, "k": 84.0}, term)
    result, expected = run_fit_on_copies(case, 0, 5, 7, 2.0, ranges, k="{ start = 85 }")
    assert result.estimate.converged, result.estimate.warnings
    assert_no_wrong_parameter(result, expected)


@pytest.mark.parametrize("tables", [{}, {"peak": "{ start = 68 }", "width": "{ start = 18 }"}])
def test_bell_curve_reaches_its_global_maximum(tables):
    """A trough at the age of 68 is a local maximum."""
    assert_no_wrong_parameter(
        *run_fit_on_copies(UNMATCHED_CASES["bell_curve"], 47, 5, 7, 2.0, **tables)
    )


def test_undetermined_nest_leaves_no_coefficient_of_its_members_wrong():
    forms, units, diary_length, _ = draw_settings(11)
    assert_no_wrong_parameter(
        *run_fit_on_copies(create_case(forms, units, 11), 11, diary_length, 2)
    )


def test_weak_nest_gets_an_estimate():
    for seed in range(6):
        result, expected = run_fit_on_copies(WEAK_NEST_CASE, seed, 2, 2)
        assert np.isfinite(compute_intervals(result)).all(), result.estimate.warnings
        assert_no_wrong_parameter(result, expected)


def test_intervals_beside_an_undetermined_nest_hold_for_its_whole_range(monkeypatch):
    def check_without_nest(*arguments, has_held_nest=False):
        status = check_convergence(*arguments, has_held_nest)
        return replace(status, is_undetermined=np.arange(len(status.is_moving)) == 6)

    converged_result, expected = run_fit_on_copies(WEAK_NEST_CASE, 0, 4, 6)
    monkeypatch.setattr(
        "choiceledger.estimation.inference.undetermined_nests.check_convergence", check_without_nest
    )
    result, _ = run_fit_on_copies(WEAK_NEST_CASE, 0, 4, 6)
    assert not result.estimate.converged
    assert "theta (its interval is its whole range" in result.estimate.warnings[0]
    assert result.estimate.intervals[-1] == pytest.approx((MIN_NEST_PARAMETER, 1))
    ratios = result.standard_errors / converged_result.standard_errors
    # b_cost is proportional to theta, and b_age is outside the nest.
    inside, outside = (ratios[result.parameter_names.index(x)] for x in ("b_cost", "b_age"))
    assert inside > 5 and outside < 2
    assert_no_wrong_parameter(result, expected)
