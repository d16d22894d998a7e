"""What a client derives from a right fit is right too."""

import itertools

import msgspec
import numpy as np
import pytest
from scipy import optimize, stats

from choiceledger.client.errors import JobError
from choiceledger.client.reporting.values_of_time import create_ratio_tables, find_values_of_time
from choiceledger.client.results import FitResult
from choiceledger.dictionary.models import select_constraints
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.model.specification import parse_model
from tests.client.documents import (
    LOGNORMAL,
    NORMAL,
    create_details,
    create_model_text,
    create_result,
)

NODES, WEIGHTS = np.polynomial.hermite_e.hermegauss(120)
WEIGHTS /= WEIGHTS.sum()
UNITS = {"time_drive": "min", "time_bus": "min", "cost_drive": "dollars", "cost_bus": "dollars"}
COLUMNS = tuple(ColumnDefinition(name, unit=unit) for name, unit in UNITS.items())


def compute_mean(values):
    """b_time / (b_cost + asc) for two negative lognormals, by quadrature."""
    asc, time_mu, time_sigma, cost_mu, cost_sigma = values
    reciprocals = 1 / (np.exp(cost_mu + cost_sigma * NODES) - asc)
    return np.exp(time_mu + time_sigma**2 / 2) * (WEIGHTS @ reciprocals)


def compute_median(values):
    """b_time / b_cost for a normal over a negative lognormal, by quadrature."""
    _, mean, deviation, mu, sigma = values
    costs = np.exp(mu + sigma * NODES)
    return optimize.brentq(
        lambda ratio: WEIGHTS @ stats.norm.cdf(ratio * costs, -mean, deviation) - 0.5, -50, 50
    )


@pytest.mark.parametrize(
    ("b_time", "denominator", "statistic", "values", "compute_statistic"),
    [
        (LOGNORMAL, "b_cost + asc", "mean", [-0.1, -1, 1.2, -1, 0.8], compute_mean),
        (LOGNORMAL, "b_cost + asc", "mean", [-0.05, -1, 2.5, -1, 2], compute_mean),
        (NORMAL, "b_cost", "median", [0, -1, 0.9, -1, 0.7], compute_median),
        (NORMAL, "b_cost", "median", [0, -0.4, 1, -1, 1.5], compute_median),
    ],
)
def test_simulation_error_is_negligible_beside_the_interval_of_a_large_fit(
    b_time, denominator, statistic, values, compute_statistic
):
    error = 0.001
    fit = create_result(values, [error] * 5, b_time, LOGNORMAL)
    ratio = fit.compute_ratio("b_time", denominator, statistic=statistic)
    expected = compute_statistic(values)
    changes = [compute_statistic(values + step) - expected for step in error * np.eye(5)]
    half_width = 1.96 * np.linalg.norm(changes)
    assert abs(ratio.estimate - expected) < 0.05 * half_width
    assert [expected - ratio.lower, ratio.upper - expected] == pytest.approx([half_width] * 2, 0.1)


def test_ratios_are_those_of_the_first_fit_even_if_it_is_partly_converged():
    text, ratios = create_model_text(), {"Chosen": ("b_time", "b_cost")}
    options = {"converged": False, "partly_converged": True}
    first = create_details(text, [9, -2, -1], [None, 0.001, 0.001], **options)
    second = create_details(text, [0, -20, -1], [0.001] * 3)
    [first_table], [second_table] = create_ratio_tables([first, second], ratios)
    assert (float(first_table.rows[1][2]), second_table.rows) == (2, [])
    unusable = create_details(text, [0, -2, -1], [0.1] * 3, converged=False)
    with pytest.raises(JobError, match="no converged fit"):
        create_ratio_tables([unusable, second], ratios)


def test_job_records_the_units_of_its_values_of_time():
    columns = select_constraints(UNITS, Dictionary((), COLUMNS))
    details = create_details(create_model_text(), [0, -0.2, -1], [1e-4] * 3)
    [[table]] = create_ratio_tables([msgspec.structs.replace(details, columns=columns)], {})
    assert float(table.rows[1][2]) == 12


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_title"),
    [
        ("asc +", "asc * hhinc +", "Value of time_drive, time_bus, in dollars per hour"),
        ("b_cost * cost_drive", "asc * log(cost_drive)", "Value of time_bus, in dollars per hour"),
    ],
)
def test_time_is_divided_only_by_a_cost_of_its_own_mode(old_text, new_text, expected_title):
    model = parse_model(create_model_text().replace(old_text, new_text))
    dictionary = Dictionary((), (*COLUMNS, ColumnDefinition("hhinc", unit="dollars")))
    assert find_values_of_time(model, dictionary) == [(expected_title, ("60 * b_time", "b_cost"))]


@pytest.mark.parametrize("target", [-0.01, 0.01])
def test_parameter_at_its_bound_stays_there_under_a_harmless_restriction(target):
    correlations = np.eye(4)
    correlations[0, 2] = correlations[2, 0] = 0.3
    fit = create_result([0, -2, 0, -1], [0.1] * 4, NORMAL, correlations=correlations)
    result = fit.restrict(f"asc = {target}")
    assert result.is_accurate and result.estimates["b_time.sd"] >= 0
    assert result.test.statistic == pytest.approx(0.01)


def test_restriction_to_a_bound_is_not_rounded_beyond_it():
    for errors in np.random.default_rng(0).uniform(0.05, 0.2, (40, 3)):
        fit = create_result([0.01, 0.98, -1], errors, b_time="{ upper = 1 }")
        result = fit.restrict("b_time = 1", "asc + b_cost = -1", "asc = b_time - 1")
        assert result.is_accurate and result.estimates["b_time"] <= 1


def test_statistic_grows_continuously_as_a_standard_deviation_is_restricted_towards_zero():
    fit = create_result([0, -2, 0.136, -1], [0.028] * 4, NORMAL)
    targets = (0.136, 0.1, 0.05, 0.001, 0)
    statistics = [fit.restrict(f"b_time.sd = {target}").test.statistic for target in targets]
    assert all(lower < upper for lower, upper in itertools.pairwise(statistics))
    assert statistics[-2] == pytest.approx(statistics[-1], rel=0.001)


@pytest.mark.parametrize("equation", ["b_time.sd = 0", "b_cost.sd = 0", "b_time = 0", "b_cost = 0"])
def test_restricted_model_drops_the_correlations_of_a_removed_distribution(tmp_path, equation):
    text = create_model_text(NORMAL, NORMAL.replace(" }", ', correlation = ["b_time"] }'))
    fit = FitResult(create_details(text, [0.1] * 6, [0.1] * 6))
    fit.restrict(equation).write_model(path := tmp_path / "model.toml")
    model = parse_model(path.read_text())
    assert (len(model.random_coefficients), model.correlated_names) == (1, frozenset())
