"""Random models of every family have the likelihood of a reference that shares no code."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from choiceledger.estimation.pooled import generic, standard
from choiceledger.estimation.pooled.objective import Objective, Workers
from choiceledger.likelihood import create_likelihood
from choiceledger.model.data.design import build_design, build_terms
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.specification import ModelError, parse_model
from tests.model.random_specifications import compute_log_likelihoods, draw_specification

_RANGES = {"mu": (-1.5, -0.5), "sd": (0.1, 0.4), "sigma": (0.1, 0.4), "correlation": (-0.8, 0.8)}


def evaluate_pooled(model, diaries, values):
    """Return the log-likelihood that a pooled fit maximizes, per usable trip."""
    with ThreadPoolExecutor(1) as executor:
        workers = Workers(executor, 1, lambda *_: None)
        objective = Objective(model, diaries, np.arange(diaries.resident_count), workers)
        if model.is_standard:
            terms = build_terms(model)
            values = np.concatenate(terms.expand_parameters(values))
            result = standard._evaluate_terms(terms, objective, 1024, values)
        else:
            result = generic._evaluate_model(model, np.ones(len(values)), objective, 1024, values)
    return result.log_likelihood / objective.trip_count


def check_specification(seed):
    """Return False if the model is refused as unidentified, or has no usable trip."""
    specification, generator = draw_specification(seed), np.random.default_rng(seed)
    try:
        model = parse_model(specification.text)
    except ModelError as error:
        if "not identified" in str(error):
            return False
        raise
    diaries = Diaries(specification.offsets, specification.columns)
    lower, upper = np.transpose([_RANGES.get(x.kind, (0.3, 0.9)) for x in model.parameters])
    first, second = generator.uniform(lower, upper, (2, len(lower)))
    candidates = np.array([first, second, second + 1e-3 * (first - second)])
    expected = np.transpose(
        [
            compute_log_likelihoods(specification, dict(zip(model.parameter_names, x, strict=True)))
            for x in candidates
        ]
    )
    if not expected.any():
        return False
    likelihood = create_likelihood(model, diaries, generator)
    result = likelihood.score_candidates(candidates, np.arange(len(expected)), 512, [0, 1, 1])
    weights = likelihood.weights[:, np.newaxis]
    actual = weights * (result.log_likelihoods[:, np.newaxis] + result.differences)
    tolerance, message = (
        0.01 if model.random_coefficients else 1e-4,
        f"{seed=}\n{specification.text}",
    )
    np.testing.assert_allclose(actual, expected, 1e-5, tolerance * weights.max(), err_msg=message)
    slopes = np.array([0, -1e3, 1e3])
    np.testing.assert_allclose(actual @ slopes, expected @ slopes, 0.01, 0.05, err_msg=message)
    mean = expected[:, 0].sum() / (likelihood.weights @ likelihood.trip_counts)
    assert evaluate_pooled(model, diaries, first) == pytest.approx(mean, abs=tolerance / 5), message
    if not model.random_coefficients and not model.weight_column:
        design = build_design(model, diaries)
        predictions = ChoicePredictor(model, [{}]).predict_trips(diaries, first[None], 2, generator)
        shares = np.choose(design.chosen, predictions.probabilities[0, :, 0])[design.is_usable]
        assert predictions.is_defined[0, design.is_usable].all(), message
        np.testing.assert_allclose(
            shares.prod(), np.exp(expected[:, 0].sum()), 1e-3, 1e-20, err_msg=message
        )
    return True


@pytest.mark.parametrize("first_seed", range(0, 400, 100))
def test_nodes_pooled_fits_and_predictions_have_the_references_likelihood(first_seed):
    assert sum(map(check_specification, range(first_seed, first_seed + 100))) > 50
