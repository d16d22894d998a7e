"""The one interface between a model family and a fit: candidates in, log-likelihoods out."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

# A resident's log-likelihood is this where one of their utilities is undefined. It exceeds
# every clip norm, and leaves a difference from a defined candidate a precision of 1e-10.
UNDEFINED_LOG_LIKELIHOOD = -1e6
# So few draws mean a long diary and a nearly normal posterior. Its probes are evaluated at one.
MAX_SINGLE_DRAW_COUNT = 16


@dataclass(frozen=True)
class LogLikelihoods:
    """Per-resident results. They must not leave a node except through the private path.

    Attributes:
        differences: shape (row_count, candidate_count), log-likelihoods minus candidate 0's.
        log_likelihoods: shape (row_count,), at candidate 0.
    """

    differences: NDArray[np.float64]
    log_likelihoods: NDArray[np.float64]


class ResidentLikelihood(Protocol):
    """One model's likelihood on one node's diaries. Attributes have one value per row.

    Attributes:
        trip_counts: usable trips.
        skipped_trip_counts: stored trips minus usable trips.
        filtered_trip_counts: the skipped trips whose filter is false.
        null_log_likelihoods: with equal probabilities for the available alternatives.
        weights: the residents' survey weights, which no log-likelihood includes. If trips have
            their own, this is their mean, and log-likelihoods include their ratios to it.
    """

    trip_counts: NDArray[np.int64]
    skipped_trip_counts: NDArray[np.int64]
    filtered_trip_counts: NDArray[np.int64]
    null_log_likelihoods: NDArray[np.float64]
    weights: NDArray[np.float64]

    def score_candidates(
        self,
        candidates: NDArray[np.floating],
        rows: ArrayLike,
        draw_count: int = 16,
        anchors: Sequence[int] = (),
        needs_second_order: bool = True,
    ) -> LogLikelihoods:
        """Evaluate candidates, shape (any count, parameter_count) in reported units, for rows.

        anchors[i] is the index of a candidate that is its own anchor and lies within a short probe
        of candidate i. The two may share their draws, and their difference must keep its relative
        precision. Without anchors, the candidates may be at any distance from one another.
        Without needs_second_order, a difference's second-order term may have more simulation noise.
        A Hessian is cheapest if one call has its axes first, and then their sums.
        """
