"""Tests directly whether a calibration's targets are below their availabilities.

The *slack* of a set of modes is the weight of the trips on which one of them is available, minus
the set's target times the weight of all trips. Reachable targets have only positive slacks.
The margins of `outliers` bound what a few large weights can subtract from it, but only loosely.
Here each set has one word, whose range holds the negative slack of a resident with the maximum
weight. Positive slacks are clipped at an ordinary size. That can only lower the sum.
"""

import math

import numpy as np
import scipy

from choiceledger.analysis.bounds import NORMAL_QUANTILE_95, QUANTIZATION_ERROR
from choiceledger.analysis.handlers import Flags, Query, QuerySequence
from choiceledger.analysis.long_diaries import SIZE_BLOCK_NAME, SizeMeasurement
from choiceledger.analysis.outliers import MAX_SIZE_RATIO
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray

SLACK_STAGE = "slack"
# The noise grows with the square root of the number of sets.
MAX_SET_COUNT = 256
# Each query's share of the remaining budget. Then, in standard deviations of the noise, the slack
# that confirms a set, and the slack below which a single set is not worth another query.
# The third query pays only if the second has confirmed some of several sets.
_QUERY_SETTINGS = (
    (0.2, 2.5, 0),
    (0.65, NORMAL_QUANTILE_95, NORMAL_QUANTILE_95),
    (0.6, NORMAL_QUANTILE_95, 0),
)
_DETECTION_SHARE, _DETECTION_P_VALUE = 0.1, 0.005


def confirm_slacks(sets: Flags, targets: FloatArray, sizes: SizeMeasurement) -> QuerySequence[bool]:
    """Return whether all slacks are significantly positive. sets has shape (set_count, mode_count).

    A low estimate ends the test early, which keeps the budget of the later queries.
    """
    precisions, weighted_sums = np.zeros((2, len(sets)))
    is_open = np.ones(len(sets), np.bool)
    for share, threshold, min_score in _QUERY_SETTINGS:
        slacks, noise = yield from _measure_slacks(sets[is_open], targets[is_open], sizes, share)
        precisions[is_open] += noise**-2
        weighted_sums[is_open] += slacks * noise**-2
        is_open &= weighted_sums < threshold * np.sqrt(precisions)
        # The lowest of several noisy estimates is usually this far below its slack.
        floor = min_score + scipy.special.ndtri(0.5 / len(slacks))
        if not is_open.any() or (weighted_sums < floor * np.sqrt(precisions))[is_open].any():
            break
    return not is_open.any()


def detect_negative_slack(
    sets: Flags, targets: FloatArray, sizes: SizeMeasurement
) -> QuerySequence[bool]:
    """Return whether a slack is significantly negative."""
    slacks, noise = yield from _measure_slacks(sets, targets, sizes, _DETECTION_SHARE)
    return bool(slacks.min() < noise * scipy.special.ndtri(_DETECTION_P_VALUE / len(sets)))


def _measure_slacks(
    sets: Flags, targets: FloatArray, sizes: SizeMeasurement, budget_share: float
) -> QuerySequence[tuple[FloatArray, float]]:
    """Return the mean slacks and their noise, relative to the ranges of their words."""
    size_bound = sizes.arguments[SIZE_BLOCK_NAME][0]
    size_bounds = [size_bound, max(size_bound, MAX_SIZE_RATIO * sizes.weighted_size)]
    arguments = {
        "sets": (1.0 * sets).ravel().tolist(),
        "targets": targets.tolist(),
        "size_bounds": size_bounds,
    }
    block = Block(SLACK_STAGE, len(sets), math.sqrt(len(sets)) / 2)
    answer = yield Query(SLACK_STAGE, budget_share, (block,), arguments)
    words, noise = answer.releases[SLACK_STAGE].sum_layers()
    lower, upper = _compute_slack_limits(targets, *size_bounds)
    noise = math.hypot(noise, block.first_knot * QUANTIZATION_ERROR)
    return words + 0.5 + lower / (upper - lower), noise


def compute_slack_words(available: FloatArray, sizes: FloatArray, query: Query) -> FloatArray:
    """Return each resident's words, centred in their ranges. Runs on nodes.

    Args:
        available: shape (row_count, set_count), the weight of the trips with a mode of each set.
        sizes: shape (row_count, 1), the weight of all trips.
    """
    targets = np.array(query.arguments["targets"])
    size_bound, max_size = query.arguments["size_bounds"]
    gaps = available / np.where(sizes > 0, sizes, 1) - targets
    # As in `outliers`, the factor restores the trips of the diaries that max_size clips.
    scaled_sizes = sizes + (MAX_SIZE_RATIO - 1) * (sizes - size_bound).clip(0)
    slacks = gaps * np.where(gaps > 0, sizes.clip(max=size_bound), scaled_sizes.clip(max=max_size))
    lower, upper = _compute_slack_limits(targets, size_bound, max_size)
    words: FloatArray = (slacks - lower) / (upper - lower) - 0.5
    return words


def _compute_slack_limits(
    targets: FloatArray, size_bound: float, max_size: float
) -> tuple[FloatArray, FloatArray]:
    return -targets * max_size, (1 - targets) * size_bound
