import numpy as np
import pytest
from scipy import special, stats

from choiceledger.client.errors import JobError
from choiceledger.model.restrictions import RestrictionError, compute_chi_squared_tail
from choiceledger.model.specification import parse_model
from tests.client.documents import LOGNORMAL, NORMAL, create_result

CORRELATIONS = np.array([[1, 0.5, -0.2], [0.5, 1, 0.3], [-0.2, 0.3, 1]])


@pytest.fixture
def fit():
    return create_result([0.15, -2.1, -1.0], [0.1, 0.2, 0.05], correlations=CORRELATIONS)


@pytest.mark.parametrize("degrees_of_freedom", [1, 2, 3, 8, 127])
def test_chi_squared_tail_matches_scipy(degrees_of_freedom):
    statistics = [0, 1e-9, 0.5, 4, 130, 900, 1e12]
    values = [compute_chi_squared_tail(degrees_of_freedom, item) for item in statistics]
    assert values == pytest.approx(stats.chi2.sf(statistics, degrees_of_freedom), rel=1e-9, abs=0)


def test_dropping_a_term_conditions_the_others_on_it(fit):
    result = fit.restrict(drop="asc")
    assert result.estimates == pytest.approx({"asc": 0, "b_time": -2.25, "b_cost": -0.985})
    assert result.standard_errors["b_time"] == pytest.approx(0.2 * np.sqrt(0.75))
    assert (result.estimates["asc"], result.standard_errors["asc"]) == (0, 0)
    assert result.test.statistic == pytest.approx(1.5**2)
    assert result.test.p_value == pytest.approx(2 * stats.norm.sf(1.5))
    assert result.is_accurate


def test_criteria_are_unresolved_without_the_hessian(fit):
    result = fit.restrict(drop="asc")
    assert result.summary().count("unresolved") == 2
    assert (result.to_dict()["aic_difference"], result.to_dict()["aic_interval"]) == (
        None,
        [-2, None],
    )


def test_equating_terms_is_generalized_least_squares(fit):
    result = fit.restrict("b_time = 2 * b_cost")
    design = np.array([[1, 0], [0, 2], [0, 1]])
    precision = np.linalg.inv(fit.covariance.to_numpy())
    covariance = design @ np.linalg.inv(design.T @ precision @ design) @ design.T
    expected = covariance @ precision @ list(fit.estimates.values())
    assert list(result.estimates.values()) == pytest.approx(expected)
    assert result.covariance.to_numpy() == pytest.approx(covariance)
    ratio = result.compute_ratio("b_time", "b_cost")
    assert [ratio.lower, ratio.upper] == pytest.approx([2, 2])


def test_result_does_not_depend_on_units_or_repeated_equations(fit):
    expected = fit.restrict("b_time = 2 * b_cost", "asc = 0.1").test
    rescaled = create_result([1.5e7, -2.1e-8, -1], [1e7, 2e-9, 0.05], correlations=CORRELATIONS)
    result = rescaled.restrict("1e8 * b_time / 2 == b_cost", "asc = 1e7", "2e7 = asc + asc")
    assert result.test.degrees_of_freedom == 2
    assert result.test.statistic == pytest.approx(expected.statistic)
    assert len(result.individual_tests) == 3


def test_distant_restriction_is_tested_but_its_estimates_are_refused(fit, tmp_path):
    result = fit.restrict(drop=["b_cost"])
    assert not result.is_accurate
    assert "20.0 standard errors from the fit" in result.summary()
    with pytest.raises(JobError, match="fit the restricted model"):
        result.export_coefficients(tmp_path / "coefficients.csv")


def test_standard_deviation_is_tested_as_a_variance_at_its_boundary():
    """Under the null hypothesis, the estimated variance is normal, truncated at 0."""
    variance = 0.01 * stats.norm.isf(0.05)
    errors = [0.1, 0.1, 0.01 / (2 * np.sqrt(variance)), 0.1]
    fit = create_result([0, 0.1, np.sqrt(variance), -1], errors, b_time=NORMAL)
    result = fit.restrict("b_time.sd = 0")
    assert result.test.p_value == pytest.approx(0.05)
    assert result.estimates["b_time.sd"] == 0
    assert result.is_accurate
    assert fit.restrict(drop="b_time, asc").test.degrees_of_freedom == 3


def test_restriction_beyond_a_bound_is_inaccurate():
    fit = create_result([0, -0.1, -1], [0.1] * 3, b_time="{ upper = 0 }")
    assert "b_time beyond a bound" in fit.restrict("b_time = 0.05").warnings[0]


def test_partly_converged_fit_restricts_its_determined_parameters():
    fit = create_result([9, -2, -1], [None, 0.2, 0.1], converged=False, partly_converged=True)
    result = fit.restrict("b_time = 2 * b_cost")
    assert np.isnan(result.estimates["asc"])
    assert result.to_dict()["parameters"]["asc"]["standard_error"] is None
    assert result.standard_errors["b_cost"] == pytest.approx(0.1 / np.sqrt(2))
    with pytest.raises(RestrictionError, match="does not determine asc"):
        fit.restrict(drop="asc")


@pytest.mark.parametrize(
    ("equations", "free_names", "expected_text"),
    [
        (["b_time = 2 * b_cost"], ("asc", "b_cost"), "asc + (2 * b_cost) * time_bus + b_cost *"),
        (["b_cost = b_time", "b_time = b_cost"], ("asc", "b_time"), "+ b_time * cost_bus"),
        (["asc = b_time", "b_time + 1 = -b_cost"], ("b_cost",), '"(-1 * b_cost + -1) + (-1 *'),
        (["b_time = 2 * b_cost", "b_cost = -1"], ("asc",), "[parameters.b_time]\nfixed = -2.0"),
    ],
)
def test_model_file_imposes_the_restrictions(fit, tmp_path, equations, free_names, expected_text):
    fit.restrict(*equations).write_model(tmp_path / "model.toml")
    text = (tmp_path / "model.toml").read_text()
    assert parse_model(text).parameter_names == free_names
    assert expected_text in text


def test_model_file_restricts_random_coefficients(tmp_path):
    path = tmp_path / "model.toml"
    fit = create_result([0.1, -2, 1, -1, 0.5], [0.1] * 5, b_time=NORMAL, b_cost=LOGNORMAL)
    fit.restrict("b_time.sd = 0", "b_cost.mu = -1").write_model(path)
    assert parse_model(path.read_text()).parameter_names == ("asc", "b_time", "b_cost.sigma")
    fit.restrict("b_cost.sigma = 0.5", drop="b_time").write_model(path)
    assert parse_model(path.read_text()).parameter_names == ("asc", "b_cost.mu")
    with pytest.raises(RestrictionError, match="cannot tie"):
        fit.restrict("b_time.sd = b_cost.sigma").write_model(path)


@pytest.mark.parametrize(
    ("equations", "message"),
    [
        ([], "give an equation"),
        (["asc"], "expected one equation"),
        (["asc = 1 = 2"], "expected one equation"),
        (["asc <= 0"], "invalid syntax"),
        (["asc = 0,5"], "decimals with a point"),
        (["acs = 0"], "unknown parameter 'acs'"),
        (["b_time.sigma = 0"], "unknown parameter 'b_time.sigma'"),
        (["asc = asc"], "restricts no estimated parameter"),
        (["asc = 1 / 0"], "not a finite number"),
        (["asc * b_time.mean = 1"], "linearly"),
        (["asc = 0", "asc = 1"], "contradict"),
        (["b_time = asc"], "restrict b_time.mean or b_time.sd"),
        (["b_cost = 0"], "never 0"),
    ],
)
def test_invalid_restriction_names_its_cause(equations, message):
    fit = create_result([0.1, -2, 1, -1, 0.5], [0.1] * 5, b_time=NORMAL, b_cost=LOGNORMAL)
    with pytest.raises(RestrictionError, match=message):
        fit.restrict(*equations)


def fit_grouped_logit(design, success_counts, trial_counts):
    """Return the maximum likelihood estimates and their covariance, by Newton's method."""
    values = np.zeros(design.shape[1])
    for _ in range(30):
        shares = special.expit(design @ values)
        covariance = np.linalg.inv((design.T * trial_counts * shares * (1 - shares)) @ design)
        values += covariance @ design.T @ (success_counts - trial_counts * shares)
    return values, covariance


def test_accurate_restricted_model_is_within_one_standard_error_of_a_refit():
    """Three groups of trips. In the first, which alone has the dropped term, one is by bus."""
    design = np.array([[1.0, 1, 0], [0, 1, 0], [0, 0, 1]])
    counts = np.array([1, 50, 50]), np.array([25, 100, 100])
    values, covariance = fit_grouped_logit(design, *counts)
    errors = np.sqrt(np.diag(covariance))
    fit = create_result(values, errors, correlations=covariance / np.outer(errors, errors))
    result = fit.restrict(drop="asc")
    expected, refit_covariance = fit_grouped_logit(design[:, 1:], *counts)
    distance = abs(result.estimates["b_time"] - expected[0]) / np.sqrt(refit_covariance[0, 0])
    assert not result.is_accurate or distance < 1
