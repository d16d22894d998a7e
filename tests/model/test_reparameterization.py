"""The search parameters of nonlinear utilities."""

import numpy as np
import pytest
from scipy.special import boxcox

from choiceledger.model.families.reparameterization import Reparameterization, find_products
from choiceledger.model.specification import parse_model


def create_mapping(first_utility, second_utility, parameters, log_references=None):
    model = parse_model(
        f'choice = "choice"\nparameters = {{ {parameters} }}\n'
        f'alternatives = {{ 0.utility = "{first_utility}", 1.utility = "{second_utility}" }}'
    )
    return Reparameterization(model, find_products(model), log_references or {})


def test_constant_takes_up_the_level_of_a_box_cox_term():
    mapping = create_mapping(
        "b * boxcox(x, power) / 2", "asc", "asc = {}, b = {}, power = {}", {"b": np.log(30)}
    )
    asc, b, power = reported = np.array([0.7, -0.4, 0.3])
    search_asc, search_b, _ = search = mapping.convert_to_search(reported)
    x = np.array([1.0, 12, 80])
    np.testing.assert_allclose(
        search_b * 30 * boxcox(x / 30, power) / 2 - search_asc, b * boxcox(x, power) / 2 - asc
    )
    np.testing.assert_allclose(mapping.convert_to_reported(search), reported)


@pytest.mark.parametrize(
    ("table", "reported", "expected"),
    [
        ("{}", [3], [12]),
        ('{ distribution = "normal" }', [3, 2], [12, 8]),
        ('{ distribution = "lognormal" }', [3, 2], [3 + np.log(4), 2]),
    ],
)
def test_willingness_to_pay_is_multiplied_by_the_cost_coefficient(table, reported, expected):
    mapping = create_mapping("b * (cost + w * time)", "0", f"b = {{ start = -1 }}, w = {table}")
    points = np.array([[-4.0, *reported]] * 2)
    np.testing.assert_allclose(mapping.convert_to_search(points)[1], [-4, *expected])
    np.testing.assert_allclose(
        mapping.convert_to_reported(mapping.convert_to_search(points)), points
    )


def test_nested_products_become_linear():
    mapping = create_mapping(
        "s * (fare + b * (cost + w * time))", "0", "w = {}, b = { start = 1 }, s = { start = 1 }"
    )
    np.testing.assert_allclose(mapping.convert_to_search(np.array([5.0, 3, 2])), [30, 6, 2])
    np.testing.assert_allclose(mapping.convert_to_reported(np.array([30.0, 6, 2])), [5, 3, 2])


@pytest.mark.parametrize("earlier_slope", [None, 0.7])
def test_corrected_reference_straightens_the_ridge_and_keeps_the_tangent(earlier_slope):
    mapping = create_mapping("b * x ** power", "0", "b = {}, power = {}", {"b": 4.0})
    # Only b * exp(3 * power) is well determined, so the reference of 4 leaves a slope of b.
    point, ridge = np.array([-0.5, -1.0]), np.array([-0.5, 1.0])
    if earlier_slope:
        mapping = mapping.correct_references(point, np.array([[earlier_slope, 1e-4], [1, 0]]))
    corrected = mapping.correct_references(point, np.column_stack([ridge, [1e-4, 0]]))
    nearby = point + 1e-5 * np.eye(3, 2)
    np.testing.assert_allclose(
        corrected.convert_to_reported(nearby), mapping.convert_to_reported(nearby), rtol=1e-8
    )
    points = point + np.outer([-2, 0, 1], ridge)
    b, power = (reported := corrected.convert_to_reported(points)).T
    np.testing.assert_allclose(b * np.exp(3 * power), -0.5 * np.e, rtol=1e-6)
    np.testing.assert_allclose(corrected.convert_to_search(reported), points, atol=1e-12)
