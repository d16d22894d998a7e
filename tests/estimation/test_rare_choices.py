"""A coefficient that a few residents' rare choices determine, in a cohort with little budget."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.accuracy.nonlinear_models import compute_intervals
from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.search.shrinkage import shrink_gradient
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries

RESIDENT_COUNT, TRIP_COUNT, COVARIATE_COUNT = 6000, 4, 10
NAMES = ["one", "zone", *(f"x{index}" for index in range(COVARIATE_COUNT))]
TRUTH = np.array([-0.5, -0.8, *np.resize([0.3, -0.3], COVARIATE_COUNT)])
MODEL_TEXT = f"""
choice = "choice"
parameters = {{ b_charge = {{}}, {", ".join(f"b_{name} = {{}}" for name in NAMES)} }}
[alternatives]
0.utility = "0"
1.utility = "b_charge * charge + {" + ".join(f"b_{name} * {name}" for name in NAMES)}"
"""


def generate_diaries(charge_coefficient, seed):
    """An eighth of the residents pay a charge, in a zone where few would drive without it."""
    generator, size = np.random.default_rng([seed, 3]), RESIDENT_COUNT * TRIP_COUNT
    charge = np.repeat(generator.random(RESIDENT_COUNT) < 1 / 8, TRIP_COUNT)
    zone = generator.exponential(0.5, size) + 2.5 * charge
    columns = np.vstack([np.ones(size), zone, generator.normal(size=(COVARIATE_COUNT, size))])
    utilities = TRUTH @ columns + charge_coefficient * charge + generator.logistic(size=size)
    named = dict(zip(NAMES, columns, strict=True))
    named |= {"charge": 1.0 * charge, "choice": 1.0 * (utilities > 0)}
    return Diaries(np.arange(0, size + 1, TRIP_COUNT), named)


def fit_model(charge_coefficient, epsilon, seed):
    return run_job(FitTask(MODEL_TEXT), generate_diaries(charge_coefficient, seed), epsilon, seed)


@pytest.mark.parametrize("charge_coefficient", [-0.8, -2.5, -30.0])
def test_every_parameter_gets_a_true_interval(charge_coefficient):
    """About 100, 20 and none of the charge's payers drive."""
    results = [fit_model(charge_coefficient, 1.5, seed) for seed in range(8)]
    lower, upper = np.stack([compute_intervals(result) for result in results], axis=1)
    truth = np.r_[charge_coefficient, TRUTH]
    assert np.isfinite(upper).all(axis=1).sum() >= 7
    assert np.isfinite(lower[:, 1:]).all(axis=1).sum() >= 7
    assert (((lower < truth) & (truth < upper)).sum(axis=0) >= 6).all()


def test_weak_coefficient_converges_in_a_cohort_with_little_budget():
    results = [fit_model(-0.8, 1.0, seed) for seed in range(16)]
    assert sum(result.estimate.converged for result in results) >= 14


def test_move_without_a_gradient_takes_only_a_weak_coefficient_toward_zero():
    """The first coefficient has a curvature of 0.01, and the gradient a noise of 0.01."""
    scales = SimpleNamespace(
        units=np.ones(2), is_logarithmic=np.zeros(2, bool), is_nest=np.zeros(2, bool), atlas=None
    )
    basis, hessian = WhiteningBasis(np.eye(2), np.ones(2), 1.0), np.diag([0.01, 1.0])
    centre = np.array([-2.0, -2.0])
    gradient = shrink_gradient(scales, basis, hessian, np.zeros(2), 1e-4 * np.eye(2), centre)
    weak_step, strong_step = np.linalg.solve(hessian, gradient)
    assert 0.3 < weak_step < 1 and abs(strong_step) < 1e-3
