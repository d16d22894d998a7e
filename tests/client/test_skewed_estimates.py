"""A fit whose standard error of b_cost is widened for skew, beyond its covariance matrix."""

import msgspec
import numpy as np
import pytest

from choiceledger.api.jobs import ParameterEstimate
from choiceledger.client.errors import JobError
from choiceledger.client.results import FitResult
from tests.client.documents import create_details, create_model_text


def create_skewed_fit(factor, correlation=0.0, time_factor=1):
    correlations = np.array([[1, 0, 0], [0, 1, correlation], [0, correlation, 1]])
    details = create_details(create_model_text(), [0.1, -2, -1], [0.1, 0.1, 0.05], correlations)
    parameters = details.job.parameters | {"b_cost": ParameterEstimate(-1, 0.05 * factor)}
    parameters["b_time"] = ParameterEstimate(-2, 0.1 * time_factor)
    job = msgspec.structs.replace(details.job, parameters=parameters)
    return FitResult(msgspec.structs.replace(details, job=job))


@pytest.mark.parametrize("correlation", [0, 0.9])
def test_every_view_has_the_standard_errors_of_the_job(correlation):
    fit = create_skewed_fit(4, correlation)
    assert fit.parameters == fit.job.parameters
    assert fit.standard_errors == {"asc": 0.1, "b_time": 0.1, "b_cost": 0.2}
    row = fit.to_dataframe().loc["b_cost"]
    assert [row.t_ratio, row.upper] == pytest.approx([-5, -1 + 1.96 * 0.2], abs=1e-3)
    assert np.sqrt(np.diag(fit.covariance)) == pytest.approx([0.1, 0.1, 0.2])


def test_ratio_has_the_skew_of_its_terms():
    ratio = create_skewed_fit(4).compute_ratio("b_time", "b_cost")
    assert ratio.lower < 2 / (1 + 1.96 * 0.2) and ratio.upper > 2 / (1 - 1.96 * 0.2)


def test_ratio_stays_precise_if_its_terms_share_a_skewed_factor():
    ratio = create_skewed_fit(4, 0.9999, time_factor=4).compute_ratio("b_time", "b_cost")
    assert [ratio.lower, ratio.upper] == pytest.approx([2, 2], abs=0.02)


def test_wald_test_agrees_with_the_interval():
    assert create_skewed_fit(4).restrict("b_cost = -1.2").test.statistic == pytest.approx(1)


def test_restricted_model_keeps_the_widened_error():
    restricted = create_skewed_fit(4).restrict(drop="asc")
    assert restricted.is_accurate
    assert restricted.standard_errors["b_cost"] == pytest.approx(0.2)


def test_restriction_that_moves_along_a_curved_ridge_gives_no_estimates():
    restricted = create_skewed_fit(4, 0.9).restrict("b_cost = -1.2")
    assert restricted.test.p_value > 0.05
    with pytest.raises(JobError, match="skewed b_cost"):
        restricted.compute_ratio("asc", "b_time")


def test_skew_of_one_parameter_leaves_the_tests_and_ratios_of_the_others():
    skewed, plain = create_skewed_fit(1000, 0.3), create_skewed_fit(1, 0.3)
    assert skewed.restrict(drop="b_time").test.statistic == pytest.approx(20**2)
    assert skewed.compute_ratio("asc", "b_time") == plain.compute_ratio("asc", "b_time")


def test_restricted_estimates_do_not_depend_on_the_widening():
    skewed, plain = (create_skewed_fit(k, 0.9).restrict("b_cost = -1.02") for k in (2, 1))
    assert skewed.is_accurate
    assert skewed.estimates == pytest.approx(plain.estimates)
