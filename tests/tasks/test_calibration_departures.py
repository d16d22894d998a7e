"""Calibrations whose residents leave just before the last query."""

import numpy as np
import pytest
from scipy import special

from choiceledger.queries.records import FittedModel
from choiceledger.tasks.calibrate.record import CalibrationTask
from tests.estimation.departures import run_with_departure
from tests.tasks.support import run_seeds
from tests.tasks.travel import MODES, TRUE_VALUES, Travel, format_model

TARGETS = np.array([0.5, 0.25, 0.15, 0.1])


def compute_z_scores(departed_count, has_availability, epsilon):
    """The residents who leave have trips that are eight times as long, and all have a car."""
    travel, text = Travel(30_000, 3), format_model()
    is_remaining = travel.owners >= departed_count
    travel.times[~is_remaining] *= 8
    travel.columns.update({f"time_{x}": travel.times[:, j].copy() for j, x in enumerate(MODES)})
    travel.columns["choice"] = np.ones(travel.size)
    utilities = travel.compute_utilities()
    if has_availability:
        travel.columns["has_car"] = 1.0 * (~is_remaining | (travel.owners % 10 < 7))
        utilities[travel.columns["has_car"] == 0, 0] = -np.inf
        text = text.replace("drive = { code", 'drive = { available = "has_car", code')
    shifts = np.zeros(len(MODES))
    for _ in range(50):
        shifts += np.log(TARGETS / special.softmax(utilities[is_remaining] + shifts, 1).mean(0))
    expected = TRUE_VALUES[:3] + shifts[1:] - shifts[0]
    targets = dict(zip(MODES, TARGETS.tolist(), strict=True))
    task = CalibrationTask((FittedModel(text, TRUE_VALUES),), targets)
    estimate = run_with_departure(task, travel.diaries, departed_count, 1, epsilon).estimate
    assert estimate.converged
    return (estimate.parameters[:3] - expected) / estimate.standard_errors[:3]


@pytest.mark.parametrize("has_availability", [False, True])
@pytest.mark.parametrize("departed_count", [1500, 7500])
def test_calibrated_constants_describe_those_who_remain(departed_count, has_availability):
    assert np.abs(compute_z_scores(departed_count, has_availability, 20.0)).max() < 3


@pytest.mark.parametrize("theta", [0.3, 0.6])
def test_calibrated_constants_of_a_nested_logit_describe_those_who_remain(theta):
    travel = Travel(30_000, 3)
    is_remaining = travel.owners >= 7500
    travel.times[~is_remaining, 2] += 40
    travel.columns["time_bike"] = travel.times[:, 2].copy()
    travel.columns["choice"] = np.ones(travel.size)
    utilities, shifts = travel.compute_utilities()[is_remaining], np.zeros(len(MODES))
    for _ in range(150):
        values = utilities + shifts
        logsums = special.logsumexp(values[:, 1:3] / theta, axis=1, keepdims=True)
        values[:, 1:3] = values[:, 1:3] / theta + (theta - 1) * logsums
        shifts += theta * np.log(TARGETS / special.softmax(values, axis=1).mean(axis=0))
    nest = 'nests.slow = { parameter = "theta", alternatives = ["transit", "bike"] }'
    fit = FittedModel(format_model(["theta"], nest), (*TRUE_VALUES, theta))
    task = CalibrationTask((fit,), dict(zip(MODES, TARGETS.tolist(), strict=True)))
    estimate = run_with_departure(task, travel.diaries, 7500, 1, 20.0).estimate
    errors = estimate.parameters[:3] - (TRUE_VALUES[:3] + shifts[1:] - shifts[0])
    assert np.abs(errors / estimate.standard_errors[:3]).max() < 3


def test_nest_does_not_widen_the_constant_of_a_small_mode_outside_it():
    travel = Travel(12_000, 3)
    travel.columns["choice"] = np.ones(travel.size)
    values = np.array(TRUE_VALUES)
    values[2] -= 1.5
    nest = 'nests.slow = { parameter = "theta", alternatives = ["transit", "bike"] }'
    errors = []
    for theta in 0.3, 1.0:
        utilities = travel.compute_utilities() + np.array([0, 0, 0, -1.5])
        logsums = special.logsumexp(utilities[:, 1:3] / theta, axis=1, keepdims=True)
        utilities[:, 1:3] = utilities[:, 1:3] / theta + (theta - 1) * logsums
        shares = special.softmax(utilities + np.array([0, 0, 0, 0.6]), axis=1).mean(axis=0)
        fit = FittedModel(format_model(["theta"], nest), (*values.tolist(), theta))
        task = CalibrationTask((fit,), dict(zip(MODES, shares.tolist(), strict=True)))
        estimates = run_seeds(task, travel.diaries, 12, 0.5)
        errors.append(np.median([item.standard_errors[2] for item in estimates if item.converged]))
    assert errors[0] < 1.5 * errors[1]
