"""A mixed logit's standard errors follow its likelihood, and not only its Hessian."""

import tomllib

import numpy as np
import pytest
import tomli_w
from scipy.optimize import minimize_scalar

from benchmarks.cases.oracle import Problem, Taste
from choiceledger.estimation.pooled import fit_pooled
from tests.model.pooled_cases import (
    assert_recovered,
    create_trips,
    draw_choices,
    fit_trips,
    format_model,
)


def test_lognormal_coefficient_that_tends_to_a_normal_one_is_unidentified():
    """With a constant, mu can grow and sigma shrink without end if the true effect is normal."""
    trips, _ = create_trips([6] * 800)
    generator = np.random.default_rng(0)
    offsets = np.outer(generator.standard_normal(800).repeat(6), [0, 0, 1])
    text = format_model({"effect": "1"}, effect="lognormal")
    result = fit_trips(text, draw_choices(trips, generator, offsets))
    assert not result.converged
    assert result.unidentified_names == ("asc_walk", "effect.mu", "effect.sigma")
    assert (np.abs(result.estimates[2:4] - [-0.06, -0.3]) < 3 * result.standard_errors[2:4]).all()


@pytest.mark.parametrize("seed", range(8))
def test_likelihood_falls_as_far_as_the_error_of_a_weak_standard_deviation_claims(seed):
    problem = Problem([Taste(-0.5, 0.35)], [3] * 150, seed=seed)
    result = fit_pooled(problem.model, problem.diaries, thread_count=1)
    assert result.converged
    # The test at zero is the strictest, since the likelihood is flat there.
    if result.estimates[1] > 2.5 * result.hessian_standard_errors[1]:
        best = minimize_scalar(lambda x: -problem.compute_log_likelihoods(np.array([[x, 0]])).sum())
        assert -best.fun < result.log_likelihood - 1.9


@pytest.mark.parametrize("code", [99_999, 1e9])
def test_normal_coefficient_on_a_code_for_no_path_converges(code):
    trips, generator = create_trips([6] * 800)
    has_code = generator.random(len(trips)) < 0.2
    coefficients = generator.normal(-0.06, 0.03, (800, 1)).repeat(6, 0)
    trips.loc[has_code, "time_transit"] = code
    trips = draw_choices(trips, generator, b_time=coefficients)
    result = fit_trips(format_model(b_time="normal"), trips)
    assert_recovered(result, [-0.4, 0.5, -0.06, 0.03, -0.3])


def test_error_components_may_share_a_standard_deviation_beside_constants():
    model = tomllib.loads(format_model())
    normal = {"distribution": "normal", "fixed": 0, "sd": {"fixed": 1}}
    model["parameters"] |= {"sigma": {}, "z_transit": normal, "z_walk": normal}
    for mode in ("transit", "walk"):
        model["alternatives"][mode]["utility"] += f" + sigma * z_{mode}"
    trips, generator = create_trips([6] * 800)
    offsets = generator.normal(0, [0, 1, 1], (800, 3)).repeat(6, 0)
    result = fit_trips(tomli_w.dumps(model), draw_choices(trips, generator, offsets))
    assert_recovered(result, [-0.4, 0.5, -0.06, -0.3, np.sign(result.estimates[-1])])
