import re
from dataclasses import replace

import numpy as np
import pytest

from benchmarks.cases.families import FAMILIES
from choiceledger.client.derived.restricted_models import format_restricted_model
from choiceledger.model.families.correlated import summarize_covariance
from choiceledger.model.specification import ModelError, parse_model


@pytest.mark.parametrize(
    ("name", "old", "new", "message"),
    [
        ("nested", '"bus", "rail"', '"bus", "tram"', "unknown alternative 'tram'"),
        ("nested", '"bus", "rail"', '"bus"', "at least 2"),
        ("nested", '"bus", "rail"', '"bus", 1', "'bus' is listed 2 times"),
        ("nested", '"bus", "rail"', "0, 1, 2, 3", "holds every alternative"),
        ("nested", "theta = {}", "", "list 'theta' in [parameters]"),
        ("nested", "theta = {}", 'theta.distribution = "normal"', "no distribution"),
        ("nested", "theta = {}", "theta.start = 2", "outside [0.05, 1.0]"),
        ("two_level_nested", '["transit"]', '["motorized"]', "form a cycle"),
        ("two_level_nested", '["transit"]', '["public"]', "unknown nest 'public'"),
        ("correlated", '["b_cost"]', '["asc_bus"]', "two different parameters with a"),
        ("correlated", '["b_cost"]', "{ b_cost.fixed = 1.5 }", "outside [-0.99, 0.99]"),
        ("willingness_to_pay", "* (cost", "* (b_time * cost", "b_cost, b_time are not identified"),
    ],
)
def test_invalid_model_is_refused(name, old, new, message):
    with pytest.raises(ModelError, match=re.escape(message)):
        parse_model(FAMILIES[name].model_text.replace(old, new))


@pytest.mark.parametrize(
    ("utility", "sign"),
    [
        ("b_cost * (cost_{0} + b_time * time_{0})", -1),
        ("-b_cost * (cost_{0} + b_time * time_{0})", 1),
        ("b_cost * cost_{0} + b_cost * b_time * time_{0}", -1),
    ],
)
def test_willingness_to_pay_starts_with_cost_as_a_disutility(utility, sign):
    model = replace(FAMILIES["willingness_to_pay"], utility=utility).model
    assert np.sign(model.name_values(model.start_values)["b_cost"]) == sign


def test_partial_correlations_give_the_correlation_matrix():
    model = parse_model("""
        choice = "choice"
        alternatives = { 0.utility = "0", 1.utility = "a + b * x + c * y" }
        [parameters]
        a = { distribution = "normal", fixed = 0, correlation = ["b", "c"] }
        b = { distribution = "normal", fixed = 0 }
        c = { distribution = "normal", fixed = 0, correlation = ["b"] }
    """)
    values = {"a.sd": 1, "b.sd": 2, "b.correlation.a": 0.6, "c.sd": 3, "c.correlation.a": 0.8}
    values["c.partial_correlation.b"] = 0.5
    assert model.parameter_names == tuple(values)
    moments = summarize_covariance(model, np.array([*values.values()]), 0.01 * np.eye(6))
    assert moments["correlation", "a", "b"] == pytest.approx((0.6, 0.1))
    assert moments["covariance", "c", "c"] == pytest.approx((9, 0.6), rel=1e-3)
    assert moments["covariance", "b", "c"][0] == pytest.approx(6 * (0.48 + 0.5 * 0.48))


@pytest.mark.parametrize(
    ("name", "equation"),
    [
        ("nested", "theta = 1"),
        ("two_level_nested", "theta = theta_outer"),
        ("box_cox", "power = 0"),
        ("correlated", "b_time.correlation.b_cost = 0"),
        ("correlated", "b_time.mean = 0"),
    ],
)
def test_restricted_model_lacks_only_the_restricted_parameter(name, equation):
    family = FAMILIES[name]
    restricted = parse_model(format_restricted_model(family.model_text, [equation], "base"))
    expected = set(family.model.parameter_names) - {equation.split()[0]}
    assert set(restricted.parameter_names) == expected
