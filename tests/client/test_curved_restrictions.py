"""Restricted models of nonlinear fits, against refits by an independent binary logit."""

import numpy as np
import pytest
import scipy.special

from choiceledger.client.results import FitResult
from tests.client.documents import create_details

TRIP_COUNT = 10_000
NAMES = ("asc", "b_time", "b", "k")
# Term -> the generating values of b and k, and the parameter that is restricted to its own.
CURVED_TERMS = {
    "b * cost * income ** k": (-0.3, 0, "k"),
    "b * cost * (income / 1000) ** k": (-0.9, -0.3, "b"),
    "b * cost * (1 + k * age)": (-0.3, 0, "k"),
    "b * (age - 19) ** k": (-0.06, 1, "k"),
    "-100 * exp(b) * cost * (1 + k * age)": (-5.8, 0, "k"),
}
MILD_TERMS = {
    "b * cost * (income / 45000) ** k": (-0.3, 0, "k"),
    "b * (cost + k * hours)": (-0.3, 15, "k"),
}


def maximize_likelihood(compute_utilities, choices, values, free_indexes):
    """Return the estimate and covariance, by Fisher scoring with complex-step derivatives."""

    def compute_likelihood(point):
        utilities = compute_utilities(point)
        return (choices * utilities - np.logaddexp(0, utilities)).sum()

    axes = np.eye(len(values))[free_indexes]
    for _ in range(300):
        slopes = np.array([compute_utilities(values + 1e-30j * x).imag * 1e30 for x in axes])
        probabilities = scipy.special.expit(compute_utilities(values))
        covariance = np.linalg.inv(slopes * probabilities * (1 - probabilities) @ slopes.T)
        score = slopes @ (choices - probabilities)
        if score @ covariance @ score < 1e-5:
            return values, covariance
        trials = (values + covariance @ score @ axes / 2**index for index in range(30))
        baseline = compute_likelihood(values)
        values = next(trial for trial in trials if compute_likelihood(trial) > baseline)
    raise AssertionError("the reference did not converge")


def restrict_and_refit(term, b, k, name, seed):
    """Return the derived model, and its largest distance from a refit in its standard errors."""
    generator = np.random.default_rng(seed)
    columns = {
        "cost": generator.normal(0, 2, TRIP_COUNT),
        "time": generator.normal(0, 15, TRIP_COUNT),
        "hours": generator.normal(0, 0.2, TRIP_COUNT),
        "age": generator.uniform(20, 60, TRIP_COUNT),
        "income": generator.lognormal(np.log(45_000), 0.45, TRIP_COUNT),
    }
    utility = f"asc + b_time * time + {term}"

    def compute_utilities(values):
        return eval(utility, columns | {"exp": np.exp}, dict(zip(NAMES, values, strict=True)))

    truth, index = np.array([0.3, -0.05, b, k]), NAMES.index(name)
    choices = generator.random(TRIP_COUNT) < scipy.special.expit(compute_utilities(truth))
    others = [other for other in range(4) if other != index]
    values, covariance = maximize_likelihood(compute_utilities, choices, truth, [0, 1, 2, 3])
    expected, _ = maximize_likelihood(compute_utilities, choices, truth, others)
    model_text = f"""
        choice = "choice"
        parameters = {{ asc = {{}}, b_time = {{}}, b = {{}}, k = {{}} }}
        alternatives.drive.utility = "0"
        alternatives.bus.utility = "{utility}"
    """
    errors = np.sqrt(np.diag(covariance))
    correlations = covariance / np.outer(errors, errors)
    fit = FitResult(create_details(model_text, values.tolist(), errors.tolist(), correlations))
    result = fit.restrict(f"{name} = {truth[index]}")
    return result, max(
        abs(result.estimates[NAMES[i]] - expected[i]) / result.standard_errors[NAMES[i]]
        for i in others
    )


@pytest.mark.parametrize("term", CURVED_TERMS)
def test_accurate_restriction_of_a_nonlinear_term_is_within_one_error_of_a_refit(term):
    outcomes = [restrict_and_refit(term, *CURVED_TERMS[term], seed) for seed in range(100, 120)]
    assert max(distance for result, distance in outcomes if result.is_accurate) < 1


@pytest.mark.parametrize("term", MILD_TERMS)
def test_restriction_of_a_mildly_curved_term_is_accurate_unless_it_is_rejected(term):
    for seed in range(100, 120):
        result, distance = restrict_and_refit(term, *MILD_TERMS[term], seed)
        assert result.is_accurate == (result.test.p_value >= 0.05)
        assert distance < 1
