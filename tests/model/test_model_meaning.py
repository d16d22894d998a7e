"""The likelihood is the one that the model file describes."""

from itertools import combinations, permutations

import numpy as np
import pytest
from scipy.special import logsumexp

from choiceledger.likelihood import create_likelihood
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.families.correlated import compute_normal_moments, summarize_covariance
from choiceledger.model.specification import parse_model


def score_candidates(model, diaries, candidates, **options):
    """Return the log-likelihoods, shape (resident_count, candidate_count)."""
    likelihood = create_likelihood(model, diaries, np.random.default_rng(0))
    rows = np.arange(diaries.resident_count)
    result = likelihood.score_candidates(np.array(candidates, float), rows, **options)
    return result.log_likelihoods[:, np.newaxis] + result.differences


@pytest.mark.parametrize("order", [("generic", "specific"), ("specific", "generic")])
def test_shared_column_keeps_its_value_where_another_user_is_unavailable(order):
    model = parse_model(f"""
        choice = "choice"
        weight = "weight"
        parameters = {{ {order[0]} = {{}}, {order[1]} = {{}} }}
        alternatives.0 = {{ utility = "generic * x + specific * x", available = "is_available" }}
        alternatives.1.utility = "generic * x"
        alternatives.2.utility = "generic * y"
    """)
    columns = {"choice": 1.0, "weight": 1.0, "is_available": 0.0, "x": 3.0, "y": 5.0}
    diaries = Diaries(np.arange(2), {name: np.array([x]) for name, x in columns.items()})
    actual = score_candidates(model, diaries, [[-0.5, -0.5]])
    assert actual[0, 0] == pytest.approx(-1.5 - logsumexp([-1.5, -2.5]))


def parse_binary_model(utility, names="ab"):
    parameters = ", ".join(f"{name} = {{}}" for name in names)
    return parse_model(
        f'choice = "choice"\nparameters = {{ {parameters} }}\n'
        f'alternatives = {{ 0.utility = "0", 1.utility = "{utility}" }}'
    )


def create_binary_diaries(values):
    values = np.array(values, float)
    return Diaries(np.arange(len(values) + 1), {"choice": np.ones(len(values)), "x": values})


@pytest.mark.parametrize(
    "term", ["sqrt(x + a)", "log(x + a)", "(x + a) ** 0.5", "boxcox(x + a, 2)"]
)
def test_candidate_with_an_undefined_utility_loses_and_leaves_the_others_their_values(term):
    model, diaries = parse_binary_model(f"b * {term}"), create_binary_diaries([2, 9])
    actual = score_candidates(model, diaries, [[0, -1], [-5, -1], [1, -1]])
    np.testing.assert_allclose(actual[:, ::2], score_candidates(model, diaries, [[0, -1], [1, -1]]))
    assert (actual[:, 1] < -1e5).tolist() == [True, False]
    assert (actual[:, ::2] < -1).all()


@pytest.mark.parametrize(
    ("utility", "x", "expected"),
    [("b * (a * x) ** 0.5", 0, 0), ("b * (a - x) ** -2", 3, 0.5), ("(a * x) ** b", 0, 0)],
)
def test_power_of_zero_and_negative_integer_power_are_defined(utility, x, expected):
    actual = score_candidates(parse_binary_model(utility), create_binary_diaries([x]), [[1, 2]])
    assert actual[0, 0] == pytest.approx(-np.logaddexp(0, -expected))


@pytest.mark.parametrize("pairs", ["ab ac", "ab bc cd", "ab bc cd da", "ab ac ad bc", "ab cd"])
def test_unlisted_pairs_are_independent_in_every_order(pairs):
    generator, utility = np.random.default_rng(0), " + ".join(f"{x} * x_{x}" for x in "abcd")
    for names in permutations("abcd"):
        lines = [
            'choice = "choice"',
            f'alternatives = {{ 0.utility = 0, 1.utility = "{utility}" }}',
        ]
        for name in names:
            others = [second for first, second in pairs.split() if first == name]
            lines += [f'parameters.{name} = {{ distribution = "normal", correlation = {others} }}']
        model = parse_model("\n".join(lines))
        values = generator.uniform(0.3, 0.95, len(model.parameters))
        by_name = model.name_values(values)
        factor = compute_normal_moments(model, values[np.newaxis])[0, :, 1:]
        deviations = np.array([by_name[f"{name}.sd"] for name in names])
        correlations = factor @ factor.T / np.outer(deviations, deviations)
        np.testing.assert_allclose(np.diag(correlations), 1)
        for (j, first), (k, second) in combinations(enumerate(names), 2):
            is_listed = first + second in pairs or second + first in pairs
            assert (abs(correlations[j, k]) > 1e-12) == is_listed
            if (expected := by_name.get(f"{second}.correlation.{first}")) is not None:
                assert correlations[j, k] == pytest.approx(expected)


def test_model_without_random_coefficients_has_no_moments():
    assert summarize_covariance(parse_binary_model("a + b * x"), np.ones(2), np.eye(2)) == {}
