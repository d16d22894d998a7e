import dataclasses

import numpy as np
import pytest

from choiceledger.estimation.task import FitTask
from choiceledger.likelihood import uses_tuned_kernel
from choiceledger.likelihood.generic.evaluator import GenericLikelihood
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model import prediction
from choiceledger.model.data import columns
from choiceledger.model.specification import parse_model
from choiceledger.node.scoring import known_answers
from choiceledger.node.scoring.known_answers import (
    KNOWN_ANSWERS,
    KnownAnswerError,
    check_known_answers,
    sum_clipped_values,
)
from choiceledger.queries.records import FittedModel
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.validate.record import ValidationTask
from tests.node import known_answer_oracle as oracle


def create_analysis(key):
    return ValidationTask((FittedModel(KNOWN_ANSWERS[key].model_text, ()),))


@pytest.mark.parametrize("key", KNOWN_ANSWERS)
def test_known_answers_are_those_of_the_formulas(key):
    answer, model = KNOWN_ANSWERS[key], parse_model(KNOWN_ANSWERS[key].model_text)
    assert (uses_tuned_kernel(model), bool(model.random_coefficients)) == key
    expected = oracle.compute_known_answer(*key)
    np.testing.assert_allclose([answer.likelihoods, answer.probabilities], expected, atol=1e-6)
    assert oracle.compute_table_sum() == pytest.approx(known_answers.TABLE_SUM, abs=1e-6)


@pytest.mark.parametrize("key", KNOWN_ANSWERS)
def test_tolerance_has_room_for_any_draws(key):
    """Another processor rounds differently, which at worst has the effect of other draws."""
    answer = KNOWN_ANSWERS[key]
    for compute_values, expected in (
        (known_answers.compute_likelihoods, answer.likelihoods),
        (known_answers.compute_probabilities, answer.probabilities),
    ):
        errors = [sum_clipped_values(compute_values(answer, seed)) - expected for seed in range(40)]
        assert np.sqrt(np.square(errors).mean(axis=0)).max() < answer.tolerance / 10


@pytest.mark.parametrize("key", KNOWN_ANSWERS)
def test_likelihood_that_is_two_percent_off_fails_fits_and_analyses(key, monkeypatch):
    tasks = FitTask(KNOWN_ANSWERS[key].model_text), create_analysis(key)
    for task in tasks:
        check_known_answers(task)
    evaluator_type = LikelihoodEvaluator if key[0] else GenericLikelihood
    score_candidates = evaluator_type.score_candidates

    def scale_differences(*arguments, **options):
        result = score_candidates(*arguments, **options)
        return dataclasses.replace(result, differences=1.02 * result.differences)

    monkeypatch.setattr(evaluator_type, "score_candidates", scale_differences)
    for task in tasks:
        with pytest.raises(KnownAnswerError, match="likelihood of the known-answer diaries"):
            check_known_answers(task)


def test_wrong_prediction_fails_an_analysis(monkeypatch):
    monkeypatch.setattr(prediction, "flush_to_zero", lambda values, _: values.round(2))
    with pytest.raises(KnownAnswerError, match="prediction"):
        check_known_answers(create_analysis((True, False)))


@pytest.mark.parametrize("factor", [1.001, np.nan])
def test_wrong_arithmetic_fails_a_table(monkeypatch, factor):
    check_known_answers(TabulationTask(()))
    apply_operator = columns.apply_operator
    monkeypatch.setattr(columns, "apply_operator", lambda *each: factor * apply_operator(*each))
    with pytest.raises(KnownAnswerError, match="table"):
        check_known_answers(TabulationTask(()))
