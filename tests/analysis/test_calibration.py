"""Calibrations of a logit with three modes, run in one process."""

import numpy as np
import pytest
from scipy import optimize, special

from benchmarks.accuracy.harness import run_job
from choiceledger.analysis.registry import describe_task
from choiceledger.model.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.queries.records import CalibrationTask, FittedModel, PredictionTask, Weight
from tests.analysis import support
from tests.analysis.support import compute_rows, create_fit, run_analysis

MODEL_TEXT = """
choice = "choice"
parameters = { asc_bus = {}, asc_walk = {}, b_time = {} }
alternatives.drive = { code = 0, utility = "0" }
alternatives.bus = { code = 1, utility = "asc_bus + b_time * time / 2" }
alternatives.walk = { code = 2, available = "time < 2", utility = "b_time * time - 2 * asc_walk" }
"""
TRUTH, COVARIANCE = np.array([0.3, -0.2, -0.8]), np.diag([0.05, 0.03, 0.04]) ** 2
FIT = create_fit(MODEL_TEXT, TRUTH, COVARIANCE)
MODES = "drive", "bus", "walk"


def compute_utilities(values, times):
    walk = np.where(times < 2, values[2] * times - 2 * values[1], -np.inf)
    return np.array([0 * times, values[0] + values[2] * times / 2, walk])


def compute_shares(values, diaries):
    return special.softmax(compute_utilities(values, diaries.columns["time"]), axis=0).mean(axis=1)


def create_diaries(resident_count, seed=0):
    generator = np.random.default_rng(seed)
    times = generator.uniform(0, 4, 2 * resident_count)
    choices = (compute_utilities(TRUTH, times) + generator.gumbel(size=(3, len(times)))).argmax(0)
    return Diaries(2 * np.arange(resident_count + 1), {"time": times, "choice": 1.0 * choices})


@pytest.mark.parametrize("percentages", [(50, 33, 17), (5, 55, 40), (97, 2, 1)])
def test_calibrated_model_predicts_its_targets_without_error(percentages):
    diaries, expected = create_diaries(600), np.array(percentages) / 100
    task = CalibrationTask((FIT,), dict(zip(MODES, percentages, strict=True)))
    estimate = run_analysis(task, diaries)
    assert compute_shares(estimate.parameters, diaries) == pytest.approx(expected, abs=3e-4)
    assert (estimate.parameters[2], estimate.standard_errors[2]) == pytest.approx((-0.8, 0.04))
    calibrated = FittedModel(MODEL_TEXT, estimate.parameters, covariance=estimate.covariance)
    rows = compute_rows(PredictionTask((calibrated,), {}), diaries)
    assert max(row.standard_error for row in rows.values()) < 3e-4


def test_observed_shares_are_the_default_targets():
    diaries = create_diaries(600)
    observed = np.bincount(diaries.columns["choice"].astype(int)) / diaries.trip_count
    expected = optimize.fsolve(
        lambda constants: (compute_shares([*constants, -0.8], diaries) - observed)[1:], [0, 0]
    )
    estimate = run_analysis(CalibrationTask((FittedModel(MODEL_TEXT, (2, 1, -0.8)),)), diaries)
    assert estimate.parameters[:2] == pytest.approx(expected, abs=2e-3)


@pytest.mark.parametrize(("bias", "max_query_count"), [(0.1, 4), (1.0, 6)])
def test_intervals_cover_the_generating_constants(bias, max_query_count):
    generator, scores = np.random.default_rng(1), []
    for seed in range(50):
        values = generator.multivariate_normal(np.add(TRUTH, [bias, bias / 2, 0]), COVARIANCE)
        task = CalibrationTask((create_fit(MODEL_TEXT, values, COVARIANCE),))
        result = run_job(task, create_diaries(5000, seed), 1.0, seed)
        assert len(result.steps) <= max_query_count
        scores.append(((result.estimate.parameters - TRUTH) / result.estimate.standard_errors)[:2])
    assert np.abs(np.mean(scores, axis=0)).max() < 0.5
    assert 0.7 < np.sqrt(np.mean(np.square(scores))) < 1.2


def test_target_above_the_modes_availability_gives_no_model():
    task = CalibrationTask((FIT,), {"drive": 0.2, "bus": 0.2, "walk": 0.6})
    estimate = run_analysis(task, create_diaries(600))
    assert (estimate.converged, estimate.parameters) == (False, ())
    assert "did not reach the shares" in estimate.warnings[0]


@pytest.mark.parametrize(
    ("model_text", "targets", "message"),
    [
        (MODEL_TEXT, {"drive": 0.5, "bus": 0.5}, "walk needs a share above 0"),
        (MODEL_TEXT, {"drive": 0.5, "bus": 0.5, "tram": 0.1}, "unknown alternative 'tram'"),
        (MODEL_TEXT, {"drive": 0.5, "bus": 0.5, "walk": 0.1}, "add up to 1.1"),
        (MODEL_TEXT.replace("asc_bus +", "asc_bus * rain +"), {}, "drive, bus have none"),
    ],
)
def test_invalid_calibration_names_its_cause(model_text, targets, message):
    with pytest.raises(ModelError, match=message):
        describe_task(CalibrationTask((FittedModel(model_text, tuple(TRUTH)),), targets))


def create_weighted_diaries(lengths, count, weight):
    """The first 2,000 residents have no car, and the first count of them have weight."""
    diaries = support.create_diaries(lengths)
    columns = diaries.columns
    columns["has_car"] = 1.0 * (columns["row"] >= 2000)
    columns["choice"] = np.maximum(columns["choice"], 1 - columns["has_car"])
    columns["weight"] = np.where(columns["row"] < count, weight, 1.0)
    return diaries


def test_target_that_a_few_large_weights_make_unreachable_is_withheld():
    diaries = create_weighted_diaries(np.full(10_000, 4), 40, 50)
    # The car is available on 67% of the weighted trips.
    task = CalibrationTask((support.FIT,), {"drive": 0.74, "bus": 0.26}, Weight("weight", 50))
    assert not run_analysis(task, diaries, 1).tables


@pytest.mark.parametrize(("count", "weight", "target"), [(40, 50, 0.74), (10, 100, 0.76)])
def test_target_that_large_weights_make_unreachable_keeps_part_of_the_budget(count, weight, target):
    diaries = create_weighted_diaries(np.full(10_000, 4), count, weight)
    targets = {"drive": target, "bus": 1 - target}
    task = CalibrationTask((support.FIT,), targets, Weight("weight", weight))
    for seed in range(10):
        result = run_job(task, diaries, 1.0, seed)
        assert not result.estimate.converged
        assert result.steps[-1].remaining_rho_units > result.steps[0].remaining_rho_units / 10


NEAR_LIMIT_BUG = pytest.mark.xfail(strict=True, reason="noise hides 20 residents of weight 50")


@pytest.mark.parametrize(
    ("max_weight", "target", "epsilon"),
    [(20, 0.65, 1), (100, 0.5, 2), (100, 0.5, 1), pytest.param(50, 0.73, 1, marks=NEAR_LIMIT_BUG)],
)
def test_reachable_target_gets_a_model_under_an_unused_weight_cap(max_weight, target, epsilon):
    diaries = support.create_diaries(np.full(10_000, 4))
    columns = diaries.columns
    columns["has_car"], columns["weight"] = 1.0 * (columns["row"] >= 2000), columns["has_car"]
    columns["choice"] = np.maximum(columns["choice"], 1 - columns["has_car"])
    targets = {"drive": target, "bus": 1 - target}
    task = CalibrationTask((support.FIT,), targets, Weight("weight", max_weight))
    assert sum(item.converged for item in support.run_seeds(task, diaries, 10, epsilon)) >= 9


@pytest.mark.xfail(strict=True, reason="a diary with a large weight counts with a limited length")
def test_target_that_a_long_diary_with_a_large_weight_makes_unreachable_is_withheld():
    lengths = np.ceil(np.random.default_rng(3).lognormal(1.1, 0.8, 10_000)).astype(int)
    diaries = create_weighted_diaries(lengths, 15, 50)
    target = np.average(diaries.columns["has_car"], weights=diaries.columns["weight"]) + 0.003
    targets = {"drive": target, "bus": 1 - target}
    task = CalibrationTask((support.FIT,), targets, Weight("weight", 50))
    assert sum(run_job(task, diaries, 4.0, seed).estimate.converged for seed in range(12)) <= 1


def run_calibration_under_an_unused_cap(seed):
    diaries = create_weighted_diaries(np.full(10_000, 4), 0, 1)
    task = CalibrationTask((support.FIT,), {"drive": 0.5, "bus": 0.5}, Weight("weight", 100))
    return run_job(task, diaries, 1.0, seed).estimate


@pytest.mark.parametrize("seed", [107, 127, 134])
def test_target_that_is_barely_confirmed_at_first_is_tested_directly(seed):
    assert run_calibration_under_an_unused_cap(seed).converged


@pytest.mark.xfail(reason="2 of 60 jobs still give no model", raises=AssertionError, strict=False)
def test_distant_target_always_gets_a_model_under_an_unused_weight_cap():
    assert all(run_calibration_under_an_unused_cap(seed).converged for seed in (136, 144))
