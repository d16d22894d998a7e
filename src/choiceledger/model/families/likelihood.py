"""The likelihood of any model on one node's diaries, through the generic evaluator."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.model.boundary import LogLikelihoods
from choiceledger.model.design import build_design
from choiceledger.model.diaries import Diaries
from choiceledger.model.families.draws import MIN_DRAW_COUNT
from choiceledger.model.families.integration import compute_log_likelihoods
from choiceledger.model.families.posteriors import create_posteriors
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import Model

# Short diaries are cheap and their posteriors skewed. Between these stored lengths, the draws
# double as the length halves.
_SHORT_TRIP_COUNT = 16
_LONG_TRIP_COUNT = 128
_MAX_WIDTH_FACTOR = 8
_MAX_DRAW_COUNT = 4096


class GenericLikelihood:
    """Implements `ResidentLikelihood`. The work depends only on the calls and the stored lengths.

    Every call uses fresh draws. A resident's results are zeros without usable trips, or if any is
    not finite. A simulated log-likelihood is too low by about half its variance.
    """

    def __init__(self, model: Model, diaries: Diaries, generator: np.random.Generator) -> None:
        design, stored_trip_counts = build_design(model, diaries), np.diff(diaries.offsets)
        self.trip_counts = design.usable_trip_counts
        self.skipped_trip_counts = stored_trip_counts - self.trip_counts
        self.filtered_trip_counts = design.filtered_trip_counts
        self.null_log_likelihoods = design.compute_null_log_likelihoods()
        self.weights = design.weights
        self._posteriors, self._generator = create_posteriors(model, design), generator
        lengths = np.clip(stored_trip_counts, _SHORT_TRIP_COUNT, _LONG_TRIP_COUNT)
        self._draw_factors = 2 ** np.log2(_LONG_TRIP_COUNT / lengths).astype(np.int64)

    @np.errstate(all="ignore")
    def score_candidates(
        self,
        candidates: NDArray[np.floating],
        rows: ArrayLike,
        draw_count: int = 16,
        anchors: Sequence[int] = (),
    ) -> LogLikelihoods:
        model, rows = self._posteriors.model, np.asarray(rows, np.int64)
        if candidates.shape[1:] != (len(model.parameters),):
            raise ValueError(f"{candidates.shape=} does not have {len(model.parameters)} columns")
        points = np.asarray(candidates, np.float64)
        anchor_indexes = np.array(anchors) if len(anchors) else np.arange(len(candidates))
        shifts = self._generator.random((len(rows), len(model.random_coefficients)))
        required_counts = (
            draw_count * _compute_width_factor(model, points[0]) * self._draw_factors[rows]
        )
        exponents = np.ceil(np.log2(np.clip(required_counts, MIN_DRAW_COUNT, _MAX_DRAW_COUNT)))
        draw_counts = 2 ** exponents.astype(np.int64)
        values = np.empty((len(rows), len(candidates)))
        for count in np.unique(draw_counts).tolist():
            is_member = draw_counts == count
            posteriors = self._posteriors.select_rows(rows[is_member])
            values[is_member] = compute_log_likelihoods(
                posteriors, points, anchor_indexes, shifts[is_member], count
            )
        is_valid = np.isfinite(values.sum(axis=1)) & (self.trip_counts[rows] > 0)
        values = np.where(is_valid[:, np.newaxis], values, 0.0)
        return LogLikelihoods(values - values[:, :1], values[:, 0])


def _compute_width_factor(model: Model, candidate: NDArray[np.float64]) -> float:
    """A wide lognormal distribution bends posteriors, so the draws grow with the variances."""
    parameters = [parameter for item in model.coefficients for parameter in item.parameters]
    values = model.name_values(candidate)
    variance = sum(values[item.name] ** 2 for item in parameters if item.kind == "sigma")
    return float(np.fmin(np.fmax(variance, 1), _MAX_WIDTH_FACTOR))


def compile_interpreter() -> None:
    """Compile the interpreter or load it from the cache. One compilation serves every model."""
    model = parse_model(
        'choice = "c"\nparameters.b = {}\nalternatives = {0.utility = "b", 1.utility = 0}'
    )
    likelihood = GenericLikelihood(
        model, Diaries(np.zeros(2, np.int64), {}), np.random.default_rng(0)
    )
    likelihood.score_candidates(model.start_values[np.newaxis], [0])
