"""Calibrations of a logit with three modes, run in one process."""

import numpy as np
import pytest
from scipy import optimize, special

from benchmarks.accuracy.harness import run_job
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.queries.records import FittedModel
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import describe_task
from tests.tasks.support import compute_rows, create_fit, index_rows, run_analysis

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


@pytest.mark.parametrize(("bias", "max_query_count"), [(0.1, 13), (1.0, 15)])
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


def test_target_above_the_modes_availability_gives_the_nearest_model():
    diaries = create_diaries(600)
    estimate = run_analysis(
        CalibrationTask((FIT,), {"drive": 0.1, "bus": 0.3, "walk": 0.6}), diaries
    )
    limit = np.mean(diaries.columns["time"] < 2)
    expected = [(1 - limit) / 4, 3 * (1 - limit) / 4, limit]
    assert compute_shares(estimate.parameters, diaries) == pytest.approx(expected, abs=2e-3)
    assert index_rows(estimate)["gap.walk"].value == pytest.approx(limit - 0.6, abs=2e-3)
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
