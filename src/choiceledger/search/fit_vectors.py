"""Turns the scores of a fit's candidates into one vector per resident. Runs on data nodes."""

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.diaries import Diaries
from choiceledger.model.likelihood import LikelihoodEvaluator
from choiceledger.model.specification import parse_model
from choiceledger.search.arrays import FloatArray, limit_row_norms
from choiceledger.search.coordinates import Coordinates
from choiceledger.search.fit_statistics import (
    CENTRE_INDEX,
    CURVATURE_RADIUS,
    SCALE_BIN_CENTRES,
    SLOPE_RADIUS,
    TAIL_THRESHOLDS,
    GainStatistic,
    ProbeStatistic,
    ScaleStatistic,
    decode_statistic,
    pack_blocks,
)
from choiceledger.search.probes import compute_probe_coefficients
from choiceledger.search.records import FitTask, QueryPlan

Rows = NDArray[np.int64]


class FitVectorSource:
    """Each row of the result depends on that resident's diary and the query alone."""

    def __init__(self, task: FitTask, diaries: Diaries, generator: np.random.Generator) -> None:
        self._evaluator = LikelihoodEvaluator(parse_model(task.model_text), diaries, generator)

    def compute_vectors(self, plan: QueryPlan, rows: Rows) -> FloatArray:
        if len(rows) == 0:
            return np.zeros((0, plan.word_count))
        statistic = decode_statistic(plan.statistic)
        candidates = plan.get_candidates().astype(np.float64)
        # pack_blocks replaces non-finite values with zeros. A warning would disclose them.
        with np.errstate(all="ignore"):
            match statistic:
                case ScaleStatistic():
                    values = {"histograms": self._compute_histograms(rows)}
                case GainStatistic():
                    scores = self._evaluator.score_candidates(candidates, rows)
                    values = {"gains": scores.differences[:, 1:].astype(np.float64)}
                case ProbeStatistic():
                    values = self._compute_probe_blocks(statistic, candidates, rows)
            return pack_blocks(statistic.blocks, values)

    def _compute_histograms(self, rows: Rows) -> FloatArray:
        """Split a unit mass between the two nearest bins. A value of zero has no mass."""
        trip_counts = self._evaluator.trip_counts[rows, None]
        spreads = np.sqrt(self._evaluator.compute_attribute_variances(rows) / trip_counts)
        values = np.hstack([spreads, trip_counts])
        positions = np.clip(np.log(values), SCALE_BIN_CENTRES[0], SCALE_BIN_CENTRES[-1])
        distances = np.abs(positions[..., None] - SCALE_BIN_CENTRES) / np.diff(SCALE_BIN_CENTRES)[0]
        return np.where(values[..., None] > 0, np.maximum(1 - distances, 0), 0.0)

    def _compute_probe_blocks(
        self, statistic: ProbeStatistic, candidates: FloatArray, rows: Rows
    ) -> dict[str, FloatArray]:
        # The evaluator is most accurate near its first candidate, so the centre goes first.
        reordered = np.roll(candidates, -CENTRE_INDEX, axis=0)
        replicates = [
            self._evaluator.score_candidates(reordered, rows, statistic.draw_count)
            for _ in range(1 + statistic.is_replicated)
        ]
        trip_counts = self._evaluator.trip_counts[rows]
        weights = statistic.trip_limit / np.maximum(trip_counts, statistic.trip_limit)
        differences = np.stack([scores.differences for scores in replicates]) * weights[:, None]
        log_likelihoods = np.mean([scores.log_likelihoods for scores in replicates], axis=0)
        values = {
            "gain": -differences[:, :, -1].mean(axis=0),
            "likelihoods": np.column_stack(
                [log_likelihoods, self._evaluator.null_log_likelihoods[rows]]
            ),
        }
        probe_differences = differences[:, :, 1:-1]
        if statistic.slope_count:
            slopes = probe_differences[:, :, : statistic.slope_count] / SLOPE_RADIUS
            values |= _compute_slope_blocks(statistic, slopes)
        if statistic.expected_curvatures:
            values |= _compute_curvature_blocks(statistic, candidates, probe_differences, weights)
        return values


def _compute_slope_blocks(statistic: ProbeStatistic, slopes: FloatArray) -> dict[str, FloatArray]:
    """slopes has shape (replicate_count, row_count, slope_count)."""
    bounds = {block.name: block.bound for block in statistic.blocks}
    first, second, mean = slopes[0], slopes[-1], slopes.mean(axis=0)
    clipped = limit_row_norms(mean, bounds["slopes"])
    # A resident below the bound has unused norm, which carries the squared norm at no cost.
    slack = bounds["slopes"] - np.sum(clipped**2, axis=1) / bounds["slopes"]
    magnitudes = np.sqrt(np.mean(mean**2, axis=1, keepdims=True))
    values = {
        "slopes": np.column_stack([clipped, slack]),
        "tail": np.where(magnitudes > TAIL_THRESHOLDS, 1.0, -1.0),
        "simulation": np.mean((first - second) ** 2, axis=1) / 2,
    }
    if "products" in bounds:
        left, right = np.tril_indices(statistic.slope_count)
        products = first[:, left] * second[:, right] + second[:, left] * first[:, right]
        values["products"] = products * np.where(left == right, 0.5, np.sqrt(0.5))
    return values


def _compute_curvature_blocks(
    statistic: ProbeStatistic, candidates: FloatArray, differences: FloatArray, weights: FloatArray
) -> dict[str, FloatArray]:
    """differences has shape (replicate_count, row_count, probe_count)."""
    points = Coordinates(np.array(statistic.variance_offsets)).convert_to_points(candidates)
    offsets = points[CENTRE_INDEX + 1 :] - points[CENTRE_INDEX]
    slope_count = statistic.slope_count
    coefficients = compute_probe_coefficients(offsets[:slope_count], offsets[slope_count:])
    linear_parts = differences[:, :, :slope_count] @ coefficients.T
    shortfalls = 2 * (linear_parts - differences[:, :, slope_count:]).mean(axis=0)
    # The logarithm of a simulated likelihood ratio is low by half its variance.
    simulation_variances = (linear_parts[0] - linear_parts[-1]) ** 2 / (2 * weights[:, None])
    curvatures = (shortfalls - simulation_variances) / CURVATURE_RADIUS**2
    expected = np.array(statistic.expected_curvatures)
    levels = curvatures @ expected / (expected @ expected)
    return {
        "curvature_level": levels - 1,
        "curvature_shape": curvatures - np.outer(levels, expected),
    }
