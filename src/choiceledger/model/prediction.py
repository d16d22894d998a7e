"""Predicts choice probabilities on diaries, as recorded and with changed columns.

Probabilities are unconditional: random coefficients follow the population's distribution, not a
resident's posterior. A sum of them needs no panel structure, so every trip gets its own draws. The
work depends on the number of trips, not on their values.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, reduce

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.model.data.arithmetic import apply_operator, clip_values, flush_to_zero
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.design import MAX_FEATURE_MAGNITUDE, build_terms
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.expressions import (
    ONE,
    Expression,
    Operation,
    iterate_column_names,
    match_service_test,
)
from choiceledger.model.families.correlated import compute_coefficients
from choiceledger.model.families.interface import LOGIT
from choiceledger.model.families.latent_class import find_mixture
from choiceledger.model.families.nonlinear import evaluate_term
from choiceledger.model.formulas import UNAVAILABLE_UTILITY, apply_to_parameters, compute_softmax
from choiceledger.model.structure import Model

Array = NDArray[np.float64]
Flags = NDArray[np.bool]
# Column name -> its new value. All expressions read the recorded values.
Scenario = Mapping[str, Expression]
_Evaluator = Callable[[Expression], Array]

_MAX_UTILITY = 1e60
# Differences of probabilities, and their squares, stay far from subnormal numbers.
_PROBABILITY_RESOLUTION = 2.0**-80


@dataclass(frozen=True)
class _AlternativeArrays:
    """The last axis is the trip. conditions are the values of the alternative's availability."""

    utilities: Array
    conditions: Array
    is_defined: Flags


@dataclass(frozen=True)
class TripPredictions:
    """What every model family predicts, for each scenario and each set of parameters.

    Attributes:
        probabilities: shape (scenario_count, alternative_count, set_count, trip_count).
        is_defined: shape (scenario_count, trip_count): whether the scenario leaves the trip valid
            values and an available alternative.
        logsums: by scenario, the expected maximum utility at each draw of the coefficients, shape
            (set_count, draw_count or 1, trip_count).
        coefficients: by name, the values at those draws. They broadcast to that shape.
        evaluators: by scenario, a function that evaluates an expression of its columns.
        class_shares: if the draws are latent classes, their probabilities by scenario, in the shape
            of the logsums.
    """

    probabilities: Array
    is_defined: Flags
    logsums: Sequence[Array]
    coefficients: Mapping[str, Array]
    evaluators: Sequence[_Evaluator]
    class_shares: Sequence[Array] = ()

    def average_draws(self, values: Array) -> Array:
        """Reduce values, shape (set_count, draw_count, trip_count), by the recorded classes."""
        return _average_draws(values, self.class_shares[:1])


def _average_draws(values: Array, class_shares: Sequence[Array]) -> Array:
    """The last of class_shares, if there is any, weights the second axis from the end."""
    means: Array = (values * class_shares[-1]).sum(-2) if class_shares else values.mean(-2)
    return means


class ChoicePredictor:
    """With fixed_conditions, availabilities and comparisons keep their recorded values."""

    def __init__(
        self,
        model: Model,
        scenarios: Sequence[Scenario],
        *,
        fixed_conditions: bool = False,
    ) -> None:
        self._model, self._terms = model, build_terms(model)
        self._mixture = find_mixture(model)
        self._scenarios, self._fixed_conditions = scenarios, fixed_conditions
        self._other_conditions = [
            _remove_service_tests(item.available or ONE) for item in model.alternatives
        ]
        self._changed_indexes = [
            [
                index
                for index, item in enumerate(model.alternatives)
                if any(
                    _is_changed(part, scenario)
                    for part in (item.available or ONE, *item.utility.values())
                )
            ]
            for scenario in scenarios
        ]

    def predict_trips(
        self, trips: Diaries, parameters: Array, draw_count: int, generator: np.random.Generator
    ) -> TripPredictions:
        """Predict under each scenario and each row of parameters, with the same draws in all."""
        coefficients = self._draw_coefficients(parameters, draw_count, trips.trip_count, generator)
        evaluator = _ScenarioEvaluator(trips, self._fixed_conditions)
        # An alternative is evaluated once for all the scenarios that change none of its columns.
        recorded = [
            self._evaluate_alternative(index, evaluator.select_scenario({}), coefficients)
            for index in range(len(self._model.alternatives))
        ]
        # Only a change of its other conditions adds a mode to a trip with a no-service code.
        can_be_available = [
            (item.conditions != 0) | (evaluator.select_scenario({})(condition) == 0)
            for item, condition in zip(recorded, self._other_conditions, strict=True)
        ]
        probabilities, is_defined, logsums, evaluators, class_shares = [], [], [], [], []
        for scenario, changed_indexes in zip(self._scenarios, self._changed_indexes, strict=True):
            alternatives, evaluate = list(recorded), evaluator.select_scenario(scenario)
            for index in changed_indexes:
                conditions = recorded[index].conditions
                if not self._fixed_conditions:
                    conditions = apply_operator(
                        "logical_and",
                        evaluate(self._model.alternatives[index].available or ONE),
                        1.0 * can_be_available[index],
                    )
                alternatives[index] = self._evaluate_alternative(
                    index, evaluate, coefficients, conditions
                )
            utilities = np.array(np.broadcast_arrays(*(item.utilities for item in alternatives)))
            shares, logsum = self._compute_shares(utilities, coefficients)
            flags = [item.is_defined for item in alternatives]
            if self._mixture:
                values = np.array([*map(evaluate, self._model.resident_expressions)])
                features = clip_values(values, -MAX_FEATURE_MAGNITUDE, MAX_FEATURE_MAGNITUDE)
                flags += list(features == values)
                logarithms = self._mixture.compute_log_shares(parameters, features.T)
                class_shares.append(apply_operator("exp", logarithms).transpose(2, 0, 1))
            means = _average_draws(shares, class_shares)
            probabilities.append(flush_to_zero(means, _PROBABILITY_RESOLUTION))
            logsums.append(logsum)
            evaluators.append(evaluate)
            is_defined.append(
                reduce(np.logical_or, (item.conditions != 0 for item in alternatives))
                & reduce(np.logical_and, flags)
            )
        return TripPredictions(
            np.array(probabilities),
            np.array(is_defined),
            logsums,
            coefficients,
            evaluators,
            class_shares,
        )

    def _draw_coefficients(
        self, parameters: Array, draw_count: int, trip_count: int, generator: np.random.Generator
    ) -> dict[str, Array]:
        if self._mixture:
            classes = self._mixture.split_candidates(parameters).T[..., np.newaxis]
            named = self._mixture.class_model.name_values(classes)
            return {name: np.broadcast_to(x, classes.shape[1:]) for name, x in named.items()}
        names = self._terms.coefficient_names[: self._terms.random_count]
        normals = generator.standard_normal((len(names), 1, -(-draw_count // 2), trip_count))
        draws = dict(zip(names, np.concatenate([normals, -normals], axis=2), strict=True))
        values = {
            name: np.broadcast_to(value, (len(parameters), 1, 1))
            for name, value in self._model.name_values(parameters.T[..., None, None]).items()
        }
        return compute_coefficients(apply_to_parameters, self._model, values, draws)

    def _compute_shares(
        self, utilities: Array, coefficients: Mapping[str, Array]
    ) -> tuple[Array, Array]:
        if self._model.family == LOGIT:
            return compute_softmax(utilities)
        logarithms, logsum = self._model.family.compute_log_probabilities(
            apply_operator, list(utilities), coefficients
        )
        return apply_operator("exp", np.array(logarithms)), logsum

    def _evaluate_alternative(
        self,
        index: int,
        evaluate: _Evaluator,
        coefficients: Mapping[str, Array],
        conditions: Array | None = None,
    ) -> _AlternativeArrays:
        """Each coefficient is broadcast over the axes (parameter set, draw, trip)."""
        terms = self._model.alternatives[index].utility
        set_count = len(next(iter(coefficients.values())))
        if conditions is None:
            conditions = evaluate(self._model.alternatives[index].available or ONE)
        is_unavailable = conditions == 0
        is_valid = ~np.isnan(conditions)

        def read_feature(expression: Expression) -> Array:
            values = evaluate(expression)
            features = clip_values(values, -MAX_FEATURE_MAGNITUDE, MAX_FEATURE_MAGNITUDE)
            is_valid[:] &= features == values
            return features

        utilities = UNAVAILABLE_UTILITY * is_unavailable + np.zeros((set_count, 1, 1))
        if None in terms:
            values = evaluate_term(apply_operator, terms[None], read_feature, coefficients)
            remainder = clip_values(values, -_MAX_UTILITY, _MAX_UTILITY)
            is_valid &= np.sum(remainder != values, axis=tuple(range(values.ndim - 1))) == 0
            utilities = utilities + remainder
        # Random coefficients come first in `Terms`. Adding them last keeps the other sums small.
        for name in filter(terms.__contains__, reversed(self._terms.coefficient_names)):
            utilities = utilities + coefficients[name] * read_feature(terms[name])
        return _AlternativeArrays(utilities, conditions, is_valid | is_unavailable)


def _remove_service_tests(condition: Expression) -> Expression:
    if match_service_test(condition):
        return ONE
    if isinstance(condition, Operation) and condition.operator == "logical_and":
        return Operation(condition.operator, tuple(map(_remove_service_tests, condition.operands)))
    return condition


def _is_changed(expression: Expression, scenario: Scenario) -> bool:
    names = map(compute_name_key, iterate_column_names(expression))
    return not set(map(compute_name_key, scenario)).isdisjoint(names)


class _ScenarioEvaluator:
    """Evaluates an expression once for all the scenarios that change none of its columns."""

    def __init__(self, trips: Diaries, fixed_conditions: bool) -> None:
        self._trips = trips
        self._reader, reader = ColumnReader(trips), ColumnReader(trips, keeps_codes=True)
        self._evaluate_change = cache(self._reader.evaluate_expression)
        self._condition_reader = reader if fixed_conditions else None
        self._evaluate_recorded = cache(reader.evaluate_expression)

    def select_scenario(self, scenario: Scenario) -> _Evaluator:
        trips = self._trips
        changed = {
            compute_name_key(name): self._change_column(name, x) for name, x in scenario.items()
        }
        kept_names = [name for name in trips.columns if compute_name_key(name) not in changed]
        columns = {name: trips.columns[name] for name in kept_names} | changed
        labels = {name: trips.labels[name] for name in kept_names if name in trips.labels}
        reader = ColumnReader(
            Diaries(trips.offsets, columns, labels), self._condition_reader, keeps_codes=True
        )
        return lambda expression: (
            reader.evaluate_expression(expression)
            if _is_changed(expression, scenario)
            else self._evaluate_recorded(expression)
        )

    @np.errstate(all="ignore")
    def _change_column(self, name: str, expression: Expression) -> Array:
        """A no-service code remains unless expression gives the trip a value without it."""
        values = self._evaluate_change(expression)
        values = values + values * 0  # An overflow is missing, and no code.
        is_code = self._reader.find_service_codes(name) & np.isnan(values)
        # The second operand is infinity where is_code, and NaN elsewhere.
        changed: Array = np.fmax(values, is_code / 0.0)
        return changed
