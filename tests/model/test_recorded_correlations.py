"""A correlated fit of ledger format 3 keeps the distribution under which it was estimated."""

from itertools import permutations
from types import SimpleNamespace

import numpy as np
import pytest

from choiceledger.estimation.task import FitTask
from choiceledger.model.families.correlated import compute_normal_moments
from choiceledger.model.specification import parse_model
from choiceledger.operator.http.documents.job_documents import get_model_text
from choiceledger.tasks.registry import encode_task


def read_model_text(text, format_version):
    submission = SimpleNamespace(task=encode_task(FitTask(text)))
    return get_model_text(SimpleNamespace(submission=submission, format_version=format_version))


def compute_released_factor(model, values):
    """An unlisted pair had a zero in the Cholesky factor."""
    by_name, names = model.name_values(values), [item.name for item in model.coefficients]
    factor = np.zeros((len(names), len(names)))
    for row, item in enumerate(model.coefficients):
        remainder = by_name[f"{item.name}.sd"]
        for other, parameter in item.correlations:
            factor[row, names.index(other)] = remainder * by_name[parameter.name]
            remainder *= np.sqrt(1 - by_name[parameter.name] ** 2)
        factor[row, row] = remainder
    return factor


@pytest.mark.parametrize("pairs", ["ab ac", "ab bc cd", "ab bc cd da", "ab ac ad bc", "ab cd"])
def test_recorded_estimates_keep_their_covariance(pairs):
    generator, utility = np.random.default_rng(0), " + ".join(f"{x} * x_{x}" for x in "abcd")
    for names in permutations("abcd"):
        text = f'choice = "c"\nalternatives = {{ 0.utility = 0, 1.utility = "{utility}" }}\n'
        for name in names:
            others = [second for first, second in pairs.split() if first == name]
            text += f'parameters.{name} = {{ distribution = "normal", correlation = {others} }}\n'
        model = parse_model(text)
        values = generator.uniform(0.3, 0.95, len(model.parameters))
        actual = compute_normal_moments(parse_model(read_model_text(text, 3)), values[np.newaxis])
        np.testing.assert_allclose(actual[0, :, 1:], compute_released_factor(model, values))
        assert read_model_text(text, 4) == text
