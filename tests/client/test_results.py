import numpy as np
import pytest

from choiceledger.api.jobs import Statistic
from choiceledger.client.derived.ratios import RatioError
from choiceledger.client.errors import JobError
from tests.client.documents import (
    CORRELATED_MOMENTS,
    LOGNORMAL,
    NORMAL,
    create_correlated_result,
    create_result,
)


def test_dataframe_and_covariance_are_labelled():
    result = create_result([0.5, -2.0, 0.1, -1.0], [0.1, 0.2, 0.1, 0.5], b_time=NORMAL)
    frame = result.to_dataframe()
    assert list(frame.index) == ["asc", "b_time.mean", "b_time.sd", "b_cost"]
    assert list(frame.loc["asc"]) == pytest.approx([0.5, 0.1, 5, 0.304, 0.696], abs=1e-3)
    assert frame.loc["b_time.sd", "lower"] == 0
    assert result.covariance.loc["b_cost", "b_cost"] == pytest.approx(0.25)


def test_unidentified_parameter_gets_no_numbers():
    warning = "not identified: b_time"
    result = create_result(
        [0.5, -777.0, -1.0], [0.1, None, 0.5], converged=False, warnings=(warning,)
    )
    summary = result.summary()
    assert "777" not in summary
    assert summary.index("NOT CONVERGED") < summary.index(warning) < summary.index("Estimate")
    row = result.to_dataframe().loc["b_time"]
    assert row[:"t_ratio"].isna().all() and list(row["lower":]) == [-np.inf, np.inf]
    assert result.covariance["b_time"].isna().all()
    assert result.covariance.loc["asc", "asc"] == pytest.approx(0.01)
    with pytest.raises(JobError, match="has not converged"):
        result.compute_ratio("asc", "b_cost")


def test_partly_converged_fit_keeps_the_other_parameters_and_their_ratios():
    result = create_result([9, -2, -1], [None, 0.2, 0.1], converged=False, partly_converged=True)
    assert "PARTLY CONVERGED" in result.summary()
    ratio = result.compute_ratio("b_time", "b_cost")
    assert 1 < ratio.lower < ratio.estimate == 2
    with pytest.raises(RatioError, match="asc is undetermined"):
        result.compute_ratio("asc", "b_cost")


@pytest.mark.parametrize(
    ("name", "value", "noise", "expected"),
    [
        ("unusable_trip_share", 8.99, 5.0, "unresolved"),
        ("unusable_trip_share", 8.99, 0.1, "unresolved"),
        ("unusable_trip_share", 0.5, 5.0, "unresolved"),
        ("unusable_trip_share", -0.01, 0.01, "0.0000"),
        ("unusable_trip_share", 0.3, 0.01, "0.3000"),
        ("log_likelihood", 5000.0, 9000.0, "unresolved"),
        ("log_likelihood", -5000.0, 9000.0, "unresolved"),
        ("log_likelihood", -5000.0, 900.0, "-5,000"),
    ],
)
def test_statistic_hidden_by_its_noise_gets_no_value(name, value, noise, expected):
    result = create_result([0, -2, -1], [0.1] * 3, statistics={name: Statistic(value, noise)})
    assert result.summary().splitlines()[-1].split()[:2] == [name, expected]


def test_unfinished_job_has_no_result():
    with pytest.raises(JobError, match="is cancelled"):
        create_result([0, 0, 0], [1, 1, 1], state="cancelled")


def test_interval_of_a_plain_ratio_is_fiellers():
    a, b, error_a, error_b, correlation = -1.3, -1.1, 0.24, 0.2, 0.4
    correlations = np.array([[1, 0, 0], [0, 1, correlation], [0, correlation, 1]])
    result = create_result([0, a, b], [1, error_a, error_b], correlations=correlations)
    ratio = result.compute_ratio("b_time", "b_cost", scale=60)
    z2 = 1.96**2
    limits = np.roots(
        [
            b**2 - z2 * error_b**2,
            -2 * (a * b - z2 * correlation * error_a * error_b),
            a**2 - z2 * error_a**2,
        ]
    )
    assert ratio.estimate == pytest.approx(60 * a / b)
    assert [ratio.lower, ratio.upper] == pytest.approx(60 * np.sort(limits), rel=0.01)


@pytest.mark.parametrize(
    ("b_time", "b_cost", "statistic"),
    [
        (LOGNORMAL, "{}", "mean"),
        (LOGNORMAL, "{}", "median"),
        (LOGNORMAL, LOGNORMAL, "mean"),
        (LOGNORMAL, LOGNORMAL, "median"),
        (NORMAL, LOGNORMAL, "mean"),
        (NORMAL, "{}", "median"),
        (NORMAL, LOGNORMAL, "median"),
        ("{}", LOGNORMAL, "mean"),
    ],
)
def test_ratio_matches_simulated_residents(b_time, b_cost, statistic):
    generator = np.random.default_rng(1)
    estimates, coefficients = [0.0], []
    for table, location in ((b_time, -0.9), (b_cost, -0.4)):
        spread = 0.0 if table == "{}" else 0.7
        estimates += [location, spread] if spread else [location]
        draws = generator.normal(location, spread, 1_000_000)
        coefficients.append(-np.exp(draws) if table == LOGNORMAL else draws)
    result = create_result(estimates, [0.02] * len(estimates), b_time, b_cost)
    ratio = result.compute_ratio("b_time", "b_cost", statistic=statistic)
    expected = getattr(np, statistic)(coefficients[0] / coefficients[1])
    assert ratio.estimate == pytest.approx(expected, rel=0.005)
    assert ratio.lower < ratio.estimate < ratio.upper


def test_default_ratio_is_that_of_the_median_resident():
    result = create_result([0, -1, 1.3, -2, 1.4], [0.02] * 5, LOGNORMAL, LOGNORMAL)
    assert result.compute_ratio("b_time", "b_cost").estimate == pytest.approx(np.e)


def test_ratio_of_sums_uses_their_covariance():
    correlations = np.array([[1, -0.5, 0], [-0.5, 1, 0], [0, 0, 1]])
    result = create_result([-0.5, -2, -1], [0.1, 0.2, 1e-9], correlations=correlations)
    ratio = result.compute_ratio("b_time + 2 * asc", "b_cost / 10")
    assert ratio.format_expression() == "1 * (b_time + 2 * asc) / (b_cost / 10)"
    assert [ratio.estimate, ratio.lower, ratio.upper] == pytest.approx([30, 26.08, 33.92], 1e-3)


@pytest.mark.parametrize("statistic", ["mean", "median"])
@pytest.mark.parametrize("factor", [0, 1])
def test_ratio_of_sums_of_correlated_coefficients_matches_simulation(statistic, factor):
    result = create_correlated_result()
    normals = np.random.default_rng(1).multivariate_normal(*CORRELATED_MOMENTS, 1_000_000)
    times, costs = -np.exp(normals.T)
    expected = getattr(np, statistic)((times - 0.3) / (costs - 0.3 * factor))
    ratio = result.compute_ratio("b_time + asc", f"b_cost + {factor} * asc", statistic=statistic)
    assert ratio.estimate == pytest.approx(expected, rel=0.005)


def test_ratio_uses_a_fixed_coefficient():
    result = create_result([0.0, -3.0], [1.0, 0.1], b_cost="{ fixed = -2 }")
    ratio = result.compute_ratio("b_time", "b_cost")
    assert [ratio.estimate, ratio.lower, ratio.upper] == pytest.approx([1.5, 1.402, 1.598], 1e-3)


@pytest.mark.parametrize(
    ("names", "message"),
    [
        (("b_time", "b_cost"), "divide by b_cost.mean"),
        (("b_time", "asc"), "interval of asc includes 0"),
        (("b_time * asc", "1"), "not a sum of coefficients"),
        (("b_tim", "asc"), "unknown coefficient 'b_tim'"),
        (("b_time", "b_time"), "both the numerator and the denominator"),
    ],
)
def test_undefined_ratio_names_its_cause(names, message):
    result = create_result([0.1, -2.0, -1.0, 0.5], [0.1] * 4, b_cost=NORMAL)
    assert result.compute_ratio("b_time", "b_cost.mean").estimate == pytest.approx(2)
    with pytest.raises(RatioError, match=message):
        result.compute_ratio(*names)


def test_summary_lists_only_the_disagreements_that_stand_out_of_their_noise():
    values = {"b_time": 0.0, "b_cost": 0.5}
    statistics = {f"node_disagreement.{name}": Statistic(x, 0.1) for name, x in values.items()}
    summary = create_result([9, -2, -1], [1, 0.2, 0.1], statistics=statistics).summary()
    assert "node_disagreement.b_cost" in summary
    assert "node_disagreement.b_time" not in summary
