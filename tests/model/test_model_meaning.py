"""The likelihood is the one that the model file describes."""

import numpy as np
import pytest
from scipy.special import logsumexp

from choiceledger.model.diaries import Diaries
from choiceledger.model.families import create_likelihood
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
