"""The likelihood of a latent class model, from any evaluator of its class model."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.likelihood.interface import LogLikelihoods, ResidentLikelihood
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.families.latent_class import ClassMixture
from choiceledger.model.formulas import Array, compute_softmax


class MixtureLikelihood:
    """Implements `ResidentLikelihood`. Its work is that of one call of within for each class."""

    def __init__(self, mixture: ClassMixture, within: ResidentLikelihood, diaries: Diaries) -> None:
        self._mixture, self._within = mixture, within
        self._features = build_design(mixture.class_model, diaries, np.float32).resident_features
        self.trip_counts = within.trip_counts
        self.skipped_trip_counts = within.skipped_trip_counts
        self.filtered_trip_counts = within.filtered_trip_counts
        self.null_log_likelihoods = within.null_log_likelihoods
        self.weights = within.weights

    def score_candidates(
        self,
        candidates: NDArray[np.floating],
        rows: ArrayLike,
        draw_count: int = 16,
        anchors: Sequence[int] = (),
        needs_second_order: bool = True,
    ) -> LogLikelihoods:
        points, rows = np.asarray(candidates, np.float64), np.asarray(rows, np.int64)
        totals = self._mixture.compute_log_shares(points, self._features[rows])
        for total, values in zip(totals, self._mixture.split_candidates(points), strict=True):
            result = self._within.score_candidates(
                values, rows, draw_count, anchors, needs_second_order
            )
            total += result.log_likelihoods[:, np.newaxis] + result.differences
        values = compute_softmax(totals)[1] * (self.trip_counts[rows, np.newaxis] > 0)
        return LogLikelihoods(values - values[:, :1], values[:, 0])

    def compute_class_shares(self, candidates: Array, rows: NDArray[np.int64]) -> Array:
        """Return shape (row_count, candidate_count, class_count), by the membership utilities."""
        logarithms = self._mixture.compute_log_shares(candidates, self._features[rows])
        return compute_softmax(logarithms)[0].transpose(1, 2, 0)
