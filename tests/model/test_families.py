"""The generic evaluator, the pooled fit and predictions, against an independent likelihood."""

import re
from dataclasses import replace

import numba
import numpy as np
import pytest

from benchmarks.cases.families import FAMILIES
from benchmarks.cases.surveys import SURVEY_MODELS
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.likelihood import create_likelihood
from choiceledger.likelihood.generic import interpreter
from choiceledger.likelihood.generic.posteriors import create_posteriors
from choiceledger.model.data.design import build_design
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.specification import ModelError, parse_model

RUN_COLUMNS = interpreter.run_columns
each_family = pytest.mark.parametrize("family", FAMILIES.values(), ids=FAMILIES)


def score_candidates(model, diaries, candidates, **options):
    likelihood = create_likelihood(model, diaries, np.random.default_rng(0))
    rows = np.arange(diaries.resident_count)
    return likelihood.score_candidates(np.array(candidates), rows, **options)


@each_family
def test_distant_candidates_match_the_oracle(family):
    diaries = family.generate_diaries([1, 3, 20, 70])
    candidates = [family.truth, 0.5 * family.truth, 1.3 * family.truth]
    expected = np.transpose([family.compute_log_likelihoods(diaries, x) for x in candidates])
    result = score_candidates(family.model, diaries, candidates, draw_count=512)
    tolerance = 0.003 if family.model.random_coefficients else 1e-10
    np.testing.assert_allclose(result.log_likelihoods, expected[:, 0], atol=tolerance, rtol=0)
    np.testing.assert_allclose(result.differences, expected - expected[:, :1], atol=tolerance)


@each_family
def test_short_probes_give_the_oracles_first_and_second_differences(family):
    diaries, step = family.generate_diaries([2, 10, 130]), 1e-4
    probe = step * family.truth * np.random.default_rng(1).normal(size=len(family.truth))
    candidates = [family.truth, family.truth + probe, family.truth - probe]
    expected = np.transpose([family.compute_log_likelihoods(diaries, x) for x in candidates])
    result = score_candidates(
        family.model,
        # Second differences use a subsample of the draws, so they are averaged over copies.
        diaries.select_residents(np.tile(np.arange(3), 64)),
        [0.5 * family.truth, *candidates],
        anchors=[0, 1, 1, 1],
        draw_count=512,
    )
    first, second = np.array([0, 1, -1]) / step, np.array([-2, 1, 1]) / step**2
    copies = result.differences[:, 1:].reshape(-1, 3, 3)
    for values in copies:
        np.testing.assert_allclose(values @ first, expected @ first, rtol=0.01, atol=0.01)
    actual = copies.mean(axis=0) @ second
    np.testing.assert_allclose(actual, expected @ second, rtol=0.01, atol=0.01)


@each_family
def test_pooled_fit_recovers_the_generating_values(family):
    result = fit_pooled(family.model, family.generate_diaries([25] * 400), thread_count=2)
    assert result.converged
    assert (np.abs(result.estimates - family.truth) < 3.5 * result.standard_errors).all()
    np.testing.assert_allclose(result.standard_errors, result.hessian_standard_errors, rtol=0.2)


@each_family
def test_predictions_match_the_oracle(family):
    diaries, generator = family.generate_diaries([40]), np.random.default_rng(0)
    normals = generator.normal(size=(2, 40_000, 1))
    shares, logsums = family.compute_probabilities(family.truth, diaries.columns, *normals)
    predictor = ChoicePredictor(family.model, [{}])
    result = predictor.predict_trips(diaries, family.truth[np.newaxis], 40_000, generator)
    tolerance = 0.005 if family.model.random_coefficients else 1e-10
    assert result.is_defined.all()
    np.testing.assert_allclose(result.probabilities[0, :, 0], shares.mean(axis=1), atol=tolerance)
    np.testing.assert_allclose(result.logsums[0][0].mean(0), logsums.mean(0), atol=6 * tolerance)


def test_swissmetro_nested_logit_has_the_published_log_likelihood():
    survey = SURVEY_MODELS["S1"]
    nest = '[parameters.theta]\n[nests.old]\nparameter = "theta"\nalternatives = ["Train", "car"]'
    result = fit_pooled(parse_model(survey.text + nest), survey.read_diaries(), thread_count=1)
    assert result.converged
    assert result.log_likelihood == pytest.approx(-5236.900, abs=5e-4)


def parse_binary_model(utility, parameters="a = {}, b = {}"):
    return parse_model(
        f'choice = "available_bus"\nparameters = {{ {parameters} }}\n'
        f'alternatives = {{ 0.utility = "0", 1.utility = "{utility}" }}'.replace("X", "cost_walk")
    )


@pytest.mark.parametrize(
    ("utility", "function"),
    [
        ("a * X ** b", lambda a, b, x: a * x**b * (x > 0)),
        (
            "a * boxcox(1 + X, b)",
            lambda a, b, x: a * np.expm1((b or 1e-99) * np.log1p(x)) / (b or 1e-99),
        ),
        ("X / (a + b * X) - 2", lambda a, b, x: x / (a + b * x) - 2),
        ("log(a + X) * exp(-b)", lambda a, b, x: np.log(a + x) * np.exp(-b)),
        ("(b - X) ** 2 / sqrt(a + X)", lambda a, b, x: (b - x) ** 2 / np.sqrt(a + x)),
        ("(b - X) ** 3 / (a + X) ** 2.5", lambda a, b, x: (b - x) ** 3 / (a + x) ** 2.5),
    ],
)
def test_nonlinear_functions_match_numpy(utility, function):
    diaries = FAMILIES["nested"].generate_diaries([50])
    diaries.columns["cost_walk"][0] = 0
    candidates = [[0.7, exponent] for exponent in (0.0, 1e-9, 0.004, 0.8)]
    result = score_candidates(parse_binary_model(utility), diaries, candidates)
    utilities = np.array([function(*item, diaries.columns["cost_walk"]) for item in candidates])
    expected = -np.logaddexp(0, (1 - 2 * diaries.columns["available_bus"]) * utilities).sum(axis=1)
    np.testing.assert_allclose(result.log_likelihoods + result.differences[0], expected, rtol=1e-11)


@pytest.mark.parametrize(
    "utility",
    [
        "a * boxcox(1 + X, b - 0.3)",
        "a * X ** b",
        "X / (a + b * X) - 2",
        "log(a * X) * exp(-b)",
        "(b - X) ** 3 / sqrt(a * X)",
    ],
)
def test_gradient_program_matches_differences_despite_undefined_unavailable_terms(utility):
    family = replace(
        FAMILIES["two_level_nested"],
        generating_values={"a.mu": 0.1, "a.sigma": 0.2, "b": 0.3, "theta": 0.6, "theta_outer": 0.7},
        tables={"a": '{ distribution = "lognormal" }'},
        utility=utility.replace("X", "cost_{0}"),
    )
    diaries = FAMILIES["nested"].generate_diaries([0, 5, 19])
    diaries.columns["choice"][0] = np.nan
    design = build_design(family.model, diaries)
    posteriors, points = create_posteriors(family.model, design), np.full((3, 1, 1), 0.4)
    values = posteriors.differentiate_densities(family.truth, points)[..., 0]
    steps = 1e-6 * np.eye(1 + len(family.truth))
    above, below = (
        posteriors.evaluate_densities(family.truth + x[:, 1:], (points + x[:, 0])[:, None])[:, 0]
        for x in (steps, -steps)
    )
    assert np.isfinite(values).all()
    np.testing.assert_allclose(values[:, 1:], (above - below) / 2e-6, rtol=1e-6, atol=1e-6)


def test_probes_of_a_mixed_box_cox_model_agree_with_their_anchor():
    """The anchor's program is differentiable, and has another formula than the probes'."""
    family = replace(
        FAMILIES["box_cox"],
        generating_values={"b_cost": -0.4, "b_time.mean": -0.3, "b_time.sd": 0.1, "power": 0.4},
        tables={"b_time": '{ distribution = "normal" }'},
    )
    diaries = family.generate_diaries([3, 130])
    for power in (0.0, 1e-9, 0.003, 0.4, -2.0):
        candidates = [np.append(family.truth[:-1], power)] * 2
        result = score_candidates(family.model, diaries, candidates, anchors=[0, 0])
        np.testing.assert_allclose(result.differences, 0, atol=1e-8)


def test_retained_lattice_removes_the_bias_of_few_draws():
    family = FAMILIES["correlated"]
    diaries, copy_count = family.generate_diaries([130]), 4000
    candidates = np.array([family.truth, 1.001 * family.truth, 0.999 * family.truth])
    expected = [family.compute_log_likelihoods(diaries, x)[0] for x in candidates]
    copies = diaries.select_residents(np.zeros(copy_count, np.int64))
    likelihood = create_likelihood(family.model, copies, np.random.default_rng(0))
    for _ in range(6):
        result = likelihood.score_candidates(candidates, np.arange(copy_count), anchors=[0] * 3)
    errors = result.differences[:, 1:] - np.subtract(expected[1:], expected[0])
    for values in (errors @ [1, -1], errors @ [1, 1]):
        assert abs(values.mean()) < 4 * values.std() / copy_count**0.5


def test_undefined_utility_gives_a_large_loss_on_a_node_and_an_error_in_a_pooled_fit():
    model, diaries = (
        parse_binary_model("b * log(a + X)"),
        FAMILIES["nested"].generate_diaries([9, 9]),
    )
    diaries.columns["cost_walk"][0] = -5
    result = score_candidates(model, diaries, [[1, 1], [9, 1]])
    assert (result.differences[:, 1] > 1e5).tolist() == [True, False]
    assert (result.log_likelihoods < -1e5).tolist() == [True, False]
    with pytest.raises(ModelError, match="undefined at the starting values; set 'start' for a, b"):
        fit_pooled(model, diaries, thread_count=1)


def test_nest_parameter_stays_in_its_range():
    family = FAMILIES["nested"]
    family = replace(family, generating_values=family.generating_values | {"theta": 1.5})
    result = fit_pooled(family.model, family.generate_diaries([20] * 500), thread_count=1)
    assert (result.converged, result.bounded_names, result.estimates[-1]) == (True, ("theta",), 1)


def record_calls(diaries, monkeypatch):
    family, calls = FAMILIES["mixed_willingness_to_pay"], []

    def record_call(*arguments):
        calls.append(arguments)
        return RUN_COLUMNS(*arguments)

    monkeypatch.setattr(interpreter, "run_columns", record_call)
    wide = np.where(np.equal(family.model.parameter_names, "b_cost.sigma"), 2, family.truth)
    candidates = [family.truth, 1.001 * family.truth, wide, 1.001 * wide, family.truth]
    result = score_candidates(family.model, diaries, candidates, anchors=[0, 0, 2, 2, 4])
    return calls, result.log_likelihoods


@pytest.mark.parametrize("value", [np.nan, 1e14, 1e-310, 0.0])
@pytest.mark.parametrize("column", ["choice", "available_walk", "time_walk"])
def test_one_diarys_values_change_neither_the_work_nor_another_result(column, value, monkeypatch):
    diaries, records = FAMILIES["nested"].generate_diaries([3, 40]), []
    for _ in range(2):
        calls, log_likelihoods = record_calls(diaries, monkeypatch)
        work = [(id(x[0]), x[-2].tolist(), x[-1], [*map(np.shape, x)]) for x in calls]
        records.append((work, log_likelihoods[0]))
        diaries.columns[column][3:] = value
    assert records[0] == records[1]
    assert len(RUN_COLUMNS.signatures) == 1


def test_compiled_interpreter_does_not_branch_on_a_float(monkeypatch):
    # Code that came from the cache cannot be inspected.
    function = numba.njit(error_model="numpy")(RUN_COLUMNS.py_func)
    calls, _ = record_calls(FAMILIES["nested"].generate_diaries([1]), monkeypatch)
    function.compile(tuple(map(numba.typeof, calls[0])))
    code = function.inspect_llvm(function.signatures[0])
    assert re.search(r"fcmp [a-z ]*<\d+ x double>", code)
    assert not re.findall(r"fpto[su]i|llvm\.(?:exp|log|pow)\.", code)
    for body in code.split("\ndefine "):
        assert not set(re.findall(r"(%\S+) = fcmp", body)) & set(
            re.findall(r"br i1 (%[^,]+)", body)
        )
