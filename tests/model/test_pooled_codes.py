"""A normal coefficient on an attribute that holds a code for no path, in the general evaluator."""

import tomllib

import numpy as np
import pytest
import tomli_w

from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from tests.model.pooled_cases import create_trips, draw_choices, fit_within_passes, format_model

NEST = '[parameters.theta]\n[nests.n]\nparameter = "theta"\nalternatives = ["transit", "walk"]'


def generate_coded_diaries(transit_deviation=0.0):
    trips, generator = create_trips([6] * 800)
    trips.loc[generator.random(len(trips)) < 0.2, "time_transit"] = 99_999
    coefficients = generator.normal(-0.06, 0.03, (800, 1)).repeat(6, 0)
    offsets = np.random.default_rng(1).normal(0, [0, transit_deviation, 0], (800, 3)).repeat(6, 0)
    trips = draw_choices(trips, generator, offsets, coefficients)
    return Diaries(6 * np.arange(801), {name: trips[name].to_numpy(float) for name in trips})


def test_nested_logit_with_a_normal_coefficient_on_a_code_converges():
    model = parse_model(format_model(b_time="normal") + NEST)
    result = fit_within_passes(model, generate_coded_diaries(), 60)
    assert result.converged
    assert not result.warnings
    errors = (result.estimates - [-0.4, 0.5, -0.06, 0.03, -0.3, 1]) / result.standard_errors
    assert np.abs(errors).max() < 3


def test_general_evaluator_agrees_with_the_standard_one_on_a_code():
    text, diaries = format_model(b_time="normal"), generate_coded_diaries()
    expected = fit_within_passes(parse_model(text), diaries, 60)
    model = parse_model(text + NEST.replace("theta]", "theta]\nfixed = 0.999999"))
    assert not model.is_standard
    result = fit_within_passes(model, diaries, 60)
    order = [result.parameter_names.index(name) for name in expected.parameter_names]
    errors = (result.estimates[order] - expected.estimates) / expected.standard_errors
    assert np.abs(errors).max() < 0.1
    assert result.standard_errors[order] == pytest.approx(expected.standard_errors, rel=0.1)


def test_correlated_normal_coefficient_on_a_code_converges():
    document = tomllib.loads(format_model(asc_transit="normal", b_time="normal"))
    document["parameters"]["b_time"]["correlation"] = ["asc_transit"]
    model = parse_model(tomli_w.dumps(document))
    result = fit_within_passes(model, generate_coded_diaries(1.0), 60)
    assert result.converged
    index = result.parameter_names.index("b_time.sd")
    assert abs(result.estimates[index] - 0.03) < 3 * result.standard_errors[index] < 0.01
