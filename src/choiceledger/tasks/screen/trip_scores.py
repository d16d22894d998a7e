"""Moments of the scores that a model gives a trip's alternatives, summed by resident."""

from collections.abc import Iterator

import numpy as np

from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.weights import compute_trip_weights
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

_DRAW_COUNT = 2
_CHUNK_ELEMENT_COUNT = 2**18
_MIN_PROBABILITY = 1e-20
_MAX_WEIGHT_RATIO = 100


class TripScores:
    """A trip's score is the derivative of an alternative's log-probability along a step.

    The probabilities are unconditional on the resident's other trips. Every sum is weighted.
    """

    def __init__(
        self, model: Model, values: FloatArray, diaries: Diaries, generator: np.random.Generator
    ) -> None:
        self._predictor, self._generator = ChoicePredictor(model, [{}]), generator
        self._values, self._diaries = values, diaries
        design = build_design(model, diaries, np.float32)
        self._chosen, self._alternative_count = design.chosen, len(model.alternatives)
        weights = compute_trip_weights(diaries, model.weight_column, model.max_weight)
        self._weights = weights * design.is_usable
        max_weights = model.max_weight if model.max_weight < np.inf else _MAX_WEIGHT_RATIO * weights
        self._cube_weights = self._weights * max_weights
        self._owners = np.repeat(np.arange(diaries.resident_count), np.diff(diaries.offsets))

    def sum_cubes(self, steps: FloatArray) -> FloatArray:
        """Return shape (resident_count, step_count): the expected |score|**3, times max_weight.

        Without a finite max_weight, that factor is a multiple of the trip's own weight.
        """
        totals = np.zeros((self._diaries.resident_count, len(steps)))
        for trips, probabilities, scores in self._iterate_chunks(steps):
            cubes = np.einsum("jt,jst->ts", probabilities, np.abs(scores) * np.square(scores))
            np.add.at(totals, self._owners[trips], self._cube_weights[trips, None] * cubes)
        return totals

    def sum_information(self, steps: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the chosen alternatives' scores, and Fisher's information, as in `Expansion`."""
        score_sums = np.zeros((self._diaries.resident_count, len(steps)))
        information = np.zeros((*score_sums.shape, len(steps)))
        for trips, probabilities, scores in self._iterate_chunks(steps):
            owners, weights = self._owners[trips], self._weights[trips]
            chosen_scores = scores[self._chosen[trips], :, np.arange(len(weights))]
            np.add.at(score_sums, owners, weights[:, None] * chosen_scores)
            roots = (scores * np.sqrt(probabilities * weights)[:, None]).transpose(2, 0, 1)
            starts = np.flatnonzero(np.diff(owners, prepend=-1))
            information[owners[starts]] += np.add.reduceat(roots.mT @ roots, starts)
        return score_sums, information

    def _iterate_chunks(self, steps: FloatArray) -> Iterator[tuple[slice, FloatArray, FloatArray]]:
        """Yield trips, probabilities (alternative, trip) and scores (alternative, step, trip)."""
        parameters, diaries = self._values + np.vstack([steps, -steps]), self._diaries
        size = len(parameters) * max(self._alternative_count, len(steps) // 8)
        chunk_size = _CHUNK_ELEMENT_COUNT // size + 1
        for start in range(0, diaries.trip_count, chunk_size):
            trips = slice(start, min(start + chunk_size, diaries.trip_count))
            columns = {name: values[trips] for name, values in diaries.columns.items()}
            chunk = Diaries(np.array([0, trips.stop - start]), columns, diaries.labels)
            predictions = self._predictor.predict_trips(
                chunk, parameters, _DRAW_COUNT, self._generator
            )
            above, below = np.split(predictions.probabilities[0] + _MIN_PROBABILITY, 2, axis=1)
            scores = np.log(above / below) / 2 * predictions.is_defined[0]
            yield trips, (above[:, 0] + below[:, 0]) / 2, scores
