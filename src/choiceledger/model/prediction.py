"""Predicts choice probabilities on diaries, as recorded and with changed columns.

Probabilities are unconditional: random coefficients follow the population's distribution, not a
resident's posterior. A sum of them needs no panel structure, so every trip gets its own draws.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.design import ColumnReader, build_design, build_terms
from choiceledger.model.diaries import Diaries
from choiceledger.model.expressions import ONE, Expression
from choiceledger.model.structure import Model

FloatArray = NDArray[np.float64]
# Column name -> its new value. All expressions read the recorded values.
Scenario = Mapping[str, Expression]

_CHUNK_ELEMENT_COUNT = 1 << 20


class ChoicePredictor:
    """column_names must include those of the model and of every scenario.

    With fixed_conditions, availabilities and comparisons keep their recorded values in a scenario.
    """

    def __init__(
        self,
        model: Model,
        parameters: FloatArray,
        diaries: Diaries,
        column_names: Sequence[str],
        *,
        fixed_conditions: bool = False,
    ) -> None:
        self._fixed_conditions = fixed_conditions
        self._model = model
        self._terms = build_terms(model)
        self._locations, self._spreads = self._terms.expand_parameters(parameters)
        self._offsets = diaries.offsets
        folded_names = {name.casefold() for name in column_names}
        self._columns = {
            name.casefold(): diaries.columns[name]
            for name in diaries.columns
            if name.casefold() in folded_names
        }
        self._labels = {name.casefold(): labels for name, labels in diaries.labels.items()}

    def sum_probabilities(
        self,
        scenarios: Sequence[Scenario],
        rows: NDArray[np.int64],
        draw_count: int,
        generator: np.random.Generator,
    ) -> tuple[FloatArray, FloatArray]:
        """Sum over the trips that a fit would use, with the same draws in every scenario.

        Returns:
            The sums, shape (row_count, scenario_count, alternative_count), and for each row the
            number of trips left out because some scenario gives them no probabilities.
        """
        trip_counts = np.diff(self._offsets)[rows]
        owners = np.repeat(np.arange(len(rows)), trip_counts)
        first_positions = np.cumsum(trip_counts) - trip_counts
        trips = np.arange(len(owners)) + (self._offsets[rows] - first_positions)[owners]
        alternative_count = len(self._model.alternatives)
        sums = np.zeros((len(rows), len(scenarios), alternative_count))
        undefined_counts = np.zeros(len(rows))
        pair_count = -(-draw_count // 2) if self._terms.random_count else 1
        chunk_size = max(1, _CHUNK_ELEMENT_COUNT // (2 * pair_count * alternative_count))
        for start in range(0, len(trips), chunk_size):
            chunk = slice(start, start + chunk_size)
            diaries = self._select_trips(trips[chunk])
            is_usable = build_design(self._model, diaries).is_usable
            coefficients = self._draw_coefficients(pair_count, diaries.trip_count, generator)
            probabilities = np.stack(
                [
                    self._compute_probabilities(diaries, scenario, coefficients).T
                    for scenario in scenarios
                ],
                axis=1,
            )
            is_defined = np.isfinite(probabilities).all(axis=(1, 2))
            is_counted = is_usable & is_defined
            np.add.at(sums, owners[chunk][is_counted], probabilities[is_counted])
            np.add.at(undefined_counts, owners[chunk][is_usable & ~is_defined], 1)
        return sums, undefined_counts

    def _select_trips(self, trips: NDArray[np.int64]) -> Diaries:
        """Return diaries in which each of the trips is a row of its own."""
        columns = {name: values[trips] for name, values in self._columns.items()}
        return Diaries(np.arange(len(trips) + 1), columns, self._labels)

    def _draw_coefficients(
        self, pair_count: int, trip_count: int, generator: np.random.Generator
    ) -> list[FloatArray]:
        """Return each coefficient: shape (2 * pair_count, trip_count) if random, else a scalar."""
        coefficients = list(self._locations)
        for index, sign in enumerate(self._terms.exponential_signs):
            normals = generator.standard_normal((pair_count, trip_count))
            draws = coefficients[index] + self._spreads[index] * np.vstack([normals, -normals])
            coefficients[index] = sign * np.exp(draws) if sign else draws
        return coefficients

    def _compute_probabilities(
        self, diaries: Diaries, scenario: Scenario, coefficients: list[FloatArray]
    ) -> FloatArray:
        """Return shape (alternative_count, trip_count), NaN where a trip has no probabilities."""
        terms = self._terms
        condition_reader = ColumnReader(diaries) if self._fixed_conditions else None
        reader = ColumnReader(_apply_scenario(diaries, scenario), condition_reader)
        availability_reader = condition_reader or reader
        features = [reader.evaluate_expression(expression) for expression in terms.expressions]
        draw_count = len(coefficients[0]) if terms.random_count else 1
        utilities = np.zeros((len(self._model.alternatives), draw_count, diaries.trip_count))
        for alternative, coefficient, feature in zip(
            terms.alternatives, terms.coefficients, terms.features, strict=True
        ):
            utilities[alternative] += coefficients[coefficient] * features[feature]
        for utility, alternative in zip(utilities, self._model.alternatives, strict=True):
            availability = availability_reader.evaluate_expression(alternative.available or ONE)
            utility[:, availability == 0] = -np.inf
            utility[:, np.isnan(availability)] = np.nan
        weights = np.exp(utilities - utilities.max(axis=0))
        probabilities: FloatArray = (weights / weights.sum(axis=0)).mean(axis=1)
        return probabilities


def _apply_scenario(diaries: Diaries, scenario: Scenario) -> Diaries:
    reader = ColumnReader(diaries)
    changed = {
        name.casefold(): reader.evaluate_expression(value) for name, value in scenario.items()
    }
    labels = {name: labels for name, labels in diaries.labels.items() if name not in changed}
    return Diaries(diaries.offsets, {**diaries.columns, **changed}, labels)
