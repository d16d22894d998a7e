"""Evaluates public diaries whose results are known, to catch a wrong build or a faulty processor.

A checksum cannot do that, since a wrong likelihood has a valid one. For each job, a node evaluates
these diaries with the code that the job uses, and compares the clipped sums with exact values. The
models are fixed, so no researcher can make an honest node fail, and no real diary is read.
tests/node/test_known_answers.py derives the values. See journal/known-answer-diary.md.
"""

import functools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.tasks import FittedModelTask, Task
from choiceledger.errors import ChoiceLedgerError
from choiceledger.likelihood import create_likelihood, uses_tuned_kernel
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.expressions import parse_data_expression
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import Model
from choiceledger.privacy.clipping import FactoredVectors, sum_clipped_vectors
from choiceledger.privacy.units import QUANTIZED_NORM

FloatArray = NDArray[np.float64]

_TRIPS: FloatArray = np.arange(24, dtype=np.float64)
DIARIES = Diaries(
    np.array([0, 1, 4, 11, 24]),
    {
        "x": 0.25 + _TRIPS * 5 % 7 / 4,
        "y": 0.5 + _TRIPS * 3 % 5 / 4,
        "choice": 1.0 + _TRIPS**2 % 5 % 3,
    },
)
TABLE_EXPRESSION = "log(x) * (y > 1) + sqrt(y) / exp(x)"
TABLE_SUM = 9.027894
# Every parameter moves by these amounts: once as a move, and once as a probe of candidate 0.
MOVE_LENGTH, PROBE_LENGTH = 2.0**-5, 2.0**-10
_CLIP_NORM = 64.0
_DRAW_COUNT = 64
_EXACT_TOLERANCE = 1e-3
# Over 10 standard deviations of the simulation error, so it holds for any draws.
_SIMULATED_TOLERANCE = 5e-2

_LINEAR_UTILITIES = """
choice = "choice"
alternatives.first = { code = 1, utility = "a + b * x" }
alternatives.second = { code = 2, utility = "b * y" }
alternatives.third = { code = 3, utility = "c * x * y" }
"""
_GENERAL_UTILITIES = _LINEAR_UTILITIES.replace("b * y", "b * boxcox(y, power)") + (
    'nests.pair = { parameter = "theta", alternatives = ["first", "second"] }\n'
    "parameters.power = {}\nparameters.theta = {}\n"
)
_FIXED_PARAMETERS = "parameters.a = {}\nparameters.b = {}\nparameters.c = {}\n"
_RANDOM_PARAMETERS = """
parameters.a = { distribution = "normal" }
parameters.b = { distribution = "negative_lognormal" }
parameters.c = {}
"""
_CORRELATED_PARAMETERS = _RANDOM_PARAMETERS.replace('"normal"', '"normal", correlation = ["b"]')
PARAMETER_VALUES = {
    "a": 0.25,
    "b": -0.5,
    "c": -0.75,
    "power": 0.5,
    "theta": 0.75,
    "a.mean": 0.25,
    "a.sd": 0.03125,
    "b.mu": -0.5,
    "b.sigma": 0.03125,
    "b.correlation.a": 0.5,
}


class KnownAnswerError(ChoiceLedgerError):
    """This process computes a wrong result for the public diaries."""


class KnownAnswer(NamedTuple):
    """The exact sums over `DIARIES` for one model.

    Attributes:
        likelihoods: the log-likelihood, and the gains of the move and the probe per unit length.
        probabilities: each alternative's predicted number of trips.
    """

    name: str
    model_text: str
    likelihoods: tuple[float, float, float]
    probabilities: tuple[float, float, float]
    tolerance: float


# By whether a model uses the tuned kernel, and whether it has random coefficients.
KNOWN_ANSWERS = {
    (True, False): KnownAnswer(
        "multinomial logit",
        _LINEAR_UTILITIES + _FIXED_PARAMETERS,
        (-26.868033, -2.256427, -2.13942),
        (10.033435, 7.862537, 6.104028),
        _EXACT_TOLERANCE,
    ),
    (True, True): KnownAnswer(
        "mixed logit",
        _LINEAR_UTILITIES + _RANDOM_PARAMETERS,
        (-27.760955, -15.440689, -15.417554),
        (9.779899, 7.676767, 6.543334),
        _SIMULATED_TOLERANCE,
    ),
    (False, False): KnownAnswer(
        "nested, nonlinear logit",
        _GENERAL_UTILITIES + _FIXED_PARAMETERS,
        (-22.9265, -6.0466, -5.590315),
        (7.559863, 10.729328, 5.71081),
        _EXACT_TOLERANCE,
    ),
    (False, True): KnownAnswer(
        "nested, nonlinear, correlated mixed logit",
        _GENERAL_UTILITIES + _CORRELATED_PARAMETERS,
        (-22.893543, -3.623206, -3.659852),
        (6.911022, 11.25362, 5.835357),
        _SIMULATED_TOLERANCE,
    ),
}

_parse_known_model = functools.cache(parse_model)


def check_known_answers(task: Task) -> None:
    """Raise KnownAnswerError unless the code that task uses gives the known results."""
    for name, values, expected, tolerance in _evaluate_diaries(task):
        sums = sum_clipped_values(values)
        if not np.abs(sums - expected).max() <= tolerance:
            raise KnownAnswerError(
                f"the {name} of the known-answer diaries is {sums.tolist()}, but {expected=} "
                f"within {tolerance=}; reinstall choiceledger, or test this machine's processor"
            )


def sum_clipped_values(values: FloatArray) -> FloatArray:
    """values has one row for each resident."""
    vectors = FactoredVectors([(np.ones((len(values), 1)), values)])
    return np.multiply(sum_clipped_vectors(vectors, _CLIP_NORM), _CLIP_NORM / QUANTIZED_NORM)


def compute_likelihoods(answer: KnownAnswer, seed: int = 0) -> FloatArray:
    model = _parse_known_model(answer.model_text)
    candidates = _get_values(model) + np.array([[0], [MOVE_LENGTH], [PROBE_LENGTH]])
    likelihood = create_likelihood(model, DIARIES, np.random.default_rng(seed))
    rows = np.arange(DIARIES.resident_count)
    result = likelihood.score_candidates(candidates, rows, _DRAW_COUNT, anchors=(0, 1, 0))
    gains = result.differences[:, 1:] / (MOVE_LENGTH, PROBE_LENGTH)
    return np.column_stack([result.log_likelihoods, gains])


def compute_probabilities(answer: KnownAnswer, seed: int = 0) -> FloatArray:
    model = _parse_known_model(answer.model_text)
    predictions = ChoicePredictor(model, [{}]).predict_trips(
        DIARIES, _get_values(model)[None], _DRAW_COUNT, np.random.default_rng(seed)
    )
    return DIARIES.sum_by_resident(predictions.probabilities[0, :, 0]).T


def _evaluate_diaries(task: Task) -> Iterator[tuple[str, FloatArray, Sequence[float], float]]:
    """Yield a name, the residents' values, their exact sums, and the tolerance."""
    models = list(map(parse_model, task.list_model_texts()))
    if not models:
        expression = parse_data_expression(TABLE_EXPRESSION, ())
        sums = DIARIES.sum_by_resident(ColumnReader(DIARIES).evaluate_expression(expression))
        yield "table", sums[:, None], (TABLE_SUM,), _EXACT_TOLERANCE
        return
    for key in {(uses_tuned_kernel(each), bool(each.random_coefficients)) for each in models}:
        answer = KNOWN_ANSWERS[key]
        values = compute_likelihoods(answer)
        yield f"{answer.name}'s likelihood", values, answer.likelihoods, answer.tolerance
        if isinstance(task, FittedModelTask):
            values = compute_probabilities(answer)
            yield f"{answer.name}'s prediction", values, answer.probabilities, answer.tolerance


def _get_values(model: Model) -> FloatArray:
    return np.array([PARAMETER_VALUES[name] for name in model.parameter_names])
