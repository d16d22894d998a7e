import functools
import itertools
import json

import numpy as np
import pandas as pd
import pytest
from click.testing import CliRunner

from benchmarks.cases.oracle import Problem, Taste
from benchmarks.cases.surveys import SURVEY_OPTIMA
from choiceledger.cli.research.pooled import pooled_command
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import ModelError, parse_model

fit_model = functools.partial(fit_pooled, thread_count=1)
MIXED = Problem([Taste(-0.6), Taste(-0.3, 0.7, "negative_lognormal", 0.5)], [1, 6, 40] * 40)
MULTINOMIAL = Problem([Taste(-0.6), Taste(0.8), Taste(0.0)], [10] * 100)


@functools.cache
def fit_mixed_problem(problem=MIXED):
    return fit_model(problem.model, problem.diaries)


@pytest.mark.parametrize(
    "problem",
    [MIXED, Problem([Taste(0.5, 1.0), Taste(-0.3, 0.7, "lognormal", 1.5)], [3, 20] * 50)],
)
def test_estimate_and_covariances_match_the_oracle(problem):
    result, step, size = fit_mixed_problem(problem), 1e-3, len(problem.truth)
    offsets = [
        first + second
        for axes in itertools.product(step * np.eye(size), repeat=2)
        for first, second in itertools.product(*((axis, -axis) for axis in axes))
    ]
    values = problem.compute_log_likelihoods(
        result.estimates + np.array([np.zeros(size), *offsets])
    )
    corners = values[:, 1:].reshape(-1, size, size, 4)
    inverse = np.linalg.inv(-(corners @ [1, -1, -1, 1]).sum(axis=0) / (4 * step**2))
    scores = np.diagonal(corners @ [1, 0, 0, -1], axis1=1, axis2=2) / (4 * step)
    assert result.converged
    assert result.log_likelihood == pytest.approx(values[:, 0].sum(), abs=0.02)
    assert (np.abs(inverse @ scores.sum(axis=0)) < 0.02 * result.standard_errors).all()
    np.testing.assert_allclose(result.hessian_standard_errors, np.diag(inverse) ** 0.5, rtol=0.03)
    sandwich = inverse @ scores.T @ scores @ inverse
    np.testing.assert_allclose(result.standard_errors, np.diag(sandwich) ** 0.5, rtol=0.05)


def test_estimate_depends_on_neither_units_nor_start():
    text = MIXED.model_text.replace("b0 *", "b0 * 1e4 *").replace("b1 *", "b1 / 1000 *")
    result = fit_model(parse_model(text), MIXED.diaries, start=[5.0, 12.0, 0.0])
    expected = fit_mixed_problem()
    converted = result.estimates * [1e4, 1, 1] - [0, np.log(1000), 0]
    assert (np.abs(converted - expected.estimates) < 0.02 * expected.standard_errors).all()


def test_standard_deviation_leaves_the_saddle_point_at_zero():
    expected = fit_mixed_problem()
    result = fit_model(MIXED.model, MIXED.diaries, start=[*expected.estimates[:2], 1e-4])
    assert (np.abs(result.estimates - expected.estimates) < 0.02 * expected.standard_errors).all()


@pytest.mark.parametrize("seed", [5, 16])
def test_saturating_lognormal_coefficient_has_consistent_standard_errors(seed):
    generator = np.random.default_rng(seed)
    attribute, noise = generator.normal(size=32_000), generator.logistic(size=32_000)
    tastes = np.repeat(generator.lognormal(-0.5, 0.8, 4000), 8)
    columns = {"x": attribute, "choice": (tastes * attribute + noise > 0).astype(float)}
    model = parse_model(
        'choice = "choice"\nparameters.b = { distribution = "lognormal" }\n'
        'alternatives = { 0.utility = "0", 1.utility = "b * x" }'
    )
    result = fit_model(model, Diaries(8 * np.arange(4001), columns))
    np.testing.assert_allclose(result.standard_errors, result.hessian_standard_errors, rtol=0.1)


def test_rows_select_residents():
    result = fit_model(MULTINOMIAL.model, MULTINOMIAL.diaries, np.arange(0, 100, 2))
    expected = MULTINOMIAL.compute_log_likelihoods(result.estimates[None])[::2].sum()
    assert (result.resident_count, result.trip_count) == (50, 500)
    assert result.log_likelihood == pytest.approx(expected)


def test_active_bound_equals_a_fixed_parameter():
    bounded, fixed = (
        fit_model(
            parse_model(MULTINOMIAL.model_text.replace("b1 = {}", table)), MULTINOMIAL.diaries
        )
        for table in ("b1 = { upper = 0.5 }", "b1 = { fixed = 0.5 }")
    )
    assert bounded.converged
    assert bounded.bounded_names == ("b1",)
    np.testing.assert_allclose(bounded.estimates, np.insert(fixed.estimates, 1, 0.5), atol=1e-5)


def test_standard_deviation_of_zero_is_reported_at_its_bound():
    problem = Problem([Taste(0.5, 0.0)], [20] * 50)
    problem.attributes[:], problem.available[:], problem.chosen[:] = (
        np.concatenate([values[:20]] * 50)
        for values in (problem.attributes, problem.available, problem.chosen)
    )
    result = fit_model(problem.model, problem.diaries)
    assert (result.bounded_names, result.estimates[1]) == (("b0.sd",), 0)


@pytest.mark.parametrize(
    ("defect", "expected"),
    [("duplicate", ("b1", "b2")), ("constant", ("b2",)), ("separation", ("b2",))],
)
def test_parameters_that_the_data_do_not_identify_are_named(defect, expected):
    diaries = MULTINOMIAL.diaries
    for j in range(3):
        diaries.columns[f"x2_{j}"][:] = {
            "duplicate": 100 * diaries.columns[f"x1_{j}"],
            "constant": 3.0,
            "separation": (MULTINOMIAL.chosen == j) * (np.arange(1000) % 7 == 0),
        }[defect]
    result = fit_model(MULTINOMIAL.model, diaries)
    assert (result.converged, result.unidentified_names) == (False, expected)
    assert np.isnan(result.standard_errors).tolist() == [f"b{i}" in expected for i in range(3)]


def test_unknown_column_and_unusable_diaries_are_named():
    with pytest.raises(ModelError, match="'fare': neither a parameter nor a diary column"):
        fit_model(parse_model(MIXED.model_text.replace("x0_1", "fare")), MIXED.diaries)
    with pytest.raises(ModelError, match="excluded by the filter: 1880"):
        fit_model(parse_model('filter = "choice > 9"\n' + MIXED.model_text), MIXED.diaries)


@pytest.mark.parametrize(
    ("name", "likelihood_tolerance", "estimate_tolerance", "error_tolerance"),
    [
        ("S1", 0.01, 0.01, 0.002),
        ("E1", 0.01, 0.01, 0.002),
        ("S2", 0.1, 0.05, 0.03),
        ("S3", 0.1, 0.05, 0.05),
        ("E2", 0.1, 0.05, 0.05),
    ],
)
def test_survey_reference(name, likelihood_tolerance, estimate_tolerance, error_tolerance):
    survey = SURVEY_OPTIMA[name]
    result = fit_model(parse_model(survey.text), survey.read_diaries())
    estimates, hessian_errors, errors = np.transpose(list(survey.parameters.values()))
    assert result.converged
    assert result.log_likelihood == pytest.approx(survey.log_likelihood, abs=likelihood_tolerance)
    assert (np.abs(result.estimates - estimates) < estimate_tolerance * hessian_errors).all()
    np.testing.assert_allclose(result.hessian_standard_errors, hessian_errors, rtol=error_tolerance)
    np.testing.assert_allclose(result.standard_errors, errors, rtol=error_tolerance)


def test_command_reports_estimates_and_dropped_trips(tmp_path):
    table = pd.DataFrame({"resident_id": np.arange(1000) // 10, **MULTINOMIAL.diaries.columns})
    table.loc[:2, "choice"] = 7
    table.to_csv(tmp_path / "diary.csv", index=False)
    (tmp_path / "model.toml").write_text(MULTINOMIAL.model_text)
    arguments = [str(tmp_path / "model.toml"), str(tmp_path / "diary.csv")]
    document = json.loads(CliRunner().invoke(pooled_command, [*arguments, "--json"]).stdout)
    assert document["dropped_trips"] == {"missing or unknown choice": 3}
    assert document["parameters"]["b1"]["estimate"] == pytest.approx(0.8, abs=0.15)
    text = CliRunner().invoke(pooled_command, arguments).stdout
    assert "Trips dropped: missing or unknown choice" in text
    assert "Converged" in text
