"""Pooled fits of nonlinear and nested models end at an independent maximum, or say otherwise."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.optimize import minimize
from scipy.special import log_softmax

from benchmarks.cases.families import FAMILIES
from benchmarks.cases.nonlinear_models import NonlinearCase
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

CONSTANTS = {"asc_1": -0.3, "asc_2": -0.6}
# A term of every utility, and its generating values.
CASES = {
    "power": ("b * T ** power + c * C", {"b": -0.43, "power": 0.6, "c": -0.3}),
    "negative_power": ("b * T ** power + c * C", {"b": 12, "power": -0.7, "c": -0.3}),
    "decay": ("b * exp(-k * T) + c * C", {"b": 4, "k": 0.05, "c": -0.3}),
    "decay_in_seconds": ("b * exp(-k * (60 * T)) + c * C", {"b": 4, "k": 0.001, "c": -0.3}),
    "divisor": ("b * T + c * C / (1 + k * income)", {"b": -0.05, "c": -0.7, "k": 2e-5}),
    "generalized_cost": ("b * (T + w * C) ** power", {"b": -0.5, "w": 4, "power": 0.6}),
    "saving": ("b * (-1 * C + w * T)", {"b": 0.3, "w": -0.17}),
    "positive_multiplier": ("b * ((7 - C) + w * T)", {"b": 0.3, "w": -0.17}),
    "discount": ("b * (2 * C - rebate_J + w * T)", {"b": -0.15, "w": 0.3}),
    "yen": ("b * (150 * C + w * T)", {"b": -0.002, "w": 25}),
    "peak": ("b * (T - peak) ** 2 + c * C", {"b": -0.002, "peak": 20, "c": -0.3}),
    "shift": ("b * log(T + shift) + c * C", {"b": -1, "shift": -2.5, "c": -0.3}),
    "scale": ("exp(s * is_work) * (b * T + c * C)", {"s": 0.5, "b": -0.05, "c": -0.3}),
    "time_constant": ("b * exp(-T / tau) + c * C", {"b": 4, "tau": 20, "c": -0.3}),
}


def list_utilities(term):
    texts = (term.replace("T", "time_J").replace("C", "cost_J") for _ in range(3))
    return [text.replace("J", str(j)) + f" + asc_{j}" * (j > 0) for j, text in enumerate(texts)]


def create_model(term, names, extra=""):
    lines = ['choice = "choice"', *(f"parameters.{name} = {{}}" for name in names)]
    lines += [f'alternatives.{j}.utility = "{x}"' for j, x in enumerate(list_utilities(term))]
    return parse_model("\n".join([*lines, extra]))


def compute_utilities(term, values, columns):
    names = {"exp": np.exp, "log": np.log, "sqrt": np.sqrt} | columns | values
    with np.errstate(all="ignore"):
        return np.array([eval(text, names) for text in list_utilities(term)])


def generate_diaries(term, values, seed, trip_count=24_000):
    generator = np.random.default_rng(seed)
    distances = generator.lognormal(1.2, 0.6, trip_count).clip(0.3, 25)
    columns = {"income": generator.lognormal(10.7, 0.5, trip_count)}
    columns["is_work"] = 1.0 * (generator.random(trip_count) < 0.4)
    for j, (pace, max_cost) in enumerate([(2, 6), (3.5, 4), (5, 1)]):
        columns[f"time_{j}"] = 3 + pace * distances * generator.lognormal(0, 0.3, trip_count)
        columns[f"cost_{j}"] = generator.uniform(0.5, max_cost, trip_count)
        columns[f"rebate_{j}"] = generator.uniform(0, 1, trip_count)
    utilities = compute_utilities(term, values, columns)
    columns["choice"] = 1.0 * (utilities + generator.gumbel(size=utilities.shape)).argmax(axis=0)
    return Diaries(np.arange(0, trip_count + 1, 4), columns)


def maximize_independently(term, start, diaries, held=()):
    """Return the maximum that is nearest to start, and its log-likelihood."""
    chosen = diaries.columns["choice"].astype(int)
    names = [name for name in start if name not in held]

    def scale_values(factors):
        return start | {name: start[name] * x for name, x in zip(names, factors, strict=True)}

    def compute_loss(factors):
        utilities = compute_utilities(term, scale_values(factors), diaries.columns)
        return np.nan_to_num(-np.choose(chosen, log_softmax(utilities, axis=0)).mean(), nan=9)

    result = minimize(compute_loss, np.ones(len(names)), jac="3-point", options={"gtol": 1e-8})
    return scale_values(result.x), -result.fun * len(chosen)


@pytest.mark.parametrize(("term", "values"), CASES.values(), ids=CASES)
def test_default_starts_reach_the_independent_maximum(term, values):
    values = CONSTANTS | values
    diaries = generate_diaries(term, values, 0)
    expected, log_likelihood = maximize_independently(term, values, diaries)
    result = fit_pooled(create_model(term, values), diaries, thread_count=1)
    assert result.converged
    assert result.log_likelihood == pytest.approx(log_likelihood, abs=0.01)
    assert (np.abs(result.estimates - [*expected.values()]) < 0.1 * result.standard_errors).all()


@pytest.mark.parametrize("seed", range(4))
def test_likelihood_falls_as_far_as_the_errors_claim_on_a_flattening_ridge(seed):
    term, values = CASES["power"]
    values = CONSTANTS | values
    diaries = generate_diaries(term, values, seed, 4000)
    model = create_model(term, [*CONSTANTS, "b"], "parameters.power.start = 1\nparameters.c = {}")
    result = fit_pooled(model, diaries, thread_count=1)
    estimates = dict(zip(values, result.estimates, strict=True))
    assert np.isfinite(result.standard_errors[3:]).all()
    if np.isfinite(error := result.hessian_standard_errors[2]):
        start = estimates | {"b": estimates["b"] - 2.5 * error}
        assert maximize_independently(term, start, diaries, "b")[1] < result.log_likelihood - 1.9


def test_optimum_at_the_edge_of_the_domain_has_no_errors():
    diaries = generate_diaries("-log(T - 3)", CONSTANTS, 0)
    model = create_model("b * sqrt(T + shift)", [*CONSTANTS, "b", "shift"])
    result = fit_pooled(model, diaries, thread_count=1)
    assert not result.converged
    assert np.isnan(result.standard_errors).all()


@pytest.mark.parametrize("start", [0.6, 1])
def test_nest_of_constants_is_unidentified_and_leaves_the_other_error_whole(start):
    model = parse_model(f"""
        choice = "choice"
        parameters = {{ a = {{}}, b = {{}}, c = {{}}, theta.start = {start} }}
        alternatives = {{ 0.utility = 0, 1.utility = "a", 2.utility = "b", 3.utility = "c" }}
        nests.transit = {{ parameter = "theta", alternatives = [2, 3] }}
    """)
    choices = np.repeat(np.arange(4.0), [400, 900, 1500, 1200])
    result = fit_pooled(model, Diaries(np.arange(4001), {"choice": choices}), thread_count=1)
    assert not result.converged
    assert (result.unidentified_names, result.bounded_names) == (("b", "c", "theta"), ())
    assert result.standard_errors[0] == pytest.approx((1 / 400 + 1 / 900) ** 0.5, rel=0.01)


def test_bound_against_the_sign_of_a_willingness_to_pay_is_not_taken_for_the_maximum():
    def fit_family(**tables):
        family = replace(FAMILIES["willingness_to_pay"], tables=tables)
        return fit_pooled(family.model, family.generate_diaries([5] * 1000), thread_count=1)

    local = fit_family(b_time="{ upper = 0 }", b_cost="{ upper = 0 }")
    result = fit_family(b_time="{ upper = 0 }", b_cost="{ start = -1 }")
    assert (local.converged, local.bounded_names) == (True, ("b_time",))
    assert (result.converged, result.unidentified_names) == (False, ("b_cost", "b_time"))
    assert result.log_likelihood > local.log_likelihood + 100


@pytest.mark.parametrize("seed", [2, 4])
def test_bell_curve_of_age_is_not_taken_for_a_dip_elsewhere(seed):
    case = NonlinearCase(
        {"b_cost": -0.4, "b_time": -0.08, "b": 1.5, "m": 35.0, "s": 15.0},
        "b_cost * cost_{0} + b_time * time_{0}",
        "b * exp(-((age - m) / s) ** 2)",
    )
    diaries = case.generate_diaries(2500, 4, seed)
    result = fit_pooled(parse_model(case.format_model()), diaries, thread_count=1)
    expected, errors = case.maximize_likelihood(diaries)
    assert result.converged
    # The sign of s has no effect.
    assert (np.abs(np.abs(result.estimates) - np.abs(expected)) < 0.1 * errors).all()


def test_logistic_curve_reaches_the_independent_maximum():
    case = NonlinearCase(
        {"b_cost": -0.4, "b": 3.0, "k": 0.15, "midpoint": 20.0},
        "b_cost * cost_{0} + b / (1 + exp(k * (time_{0} - midpoint)))",
    )
    diaries = case.generate_diaries(2500, 4, 1)
    result = fit_pooled(parse_model(case.format_model()), diaries, thread_count=1)
    expected, errors = case.maximize_likelihood(diaries)
    assert result.converged
    assert (np.abs(result.estimates - expected) < 0.1 * errors).all()
