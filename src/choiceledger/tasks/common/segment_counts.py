"""Applies the minimum of 500 to each segment of a job's tables, with `minimum_count`'s threshold.

A cheap count passes the large segments. A second one, of the others that may still pass, has less
noise because it has more budget and fewer words.
"""

import math
from collections.abc import Mapping

import numpy as np

from choiceledger.queries.blocks import Block, compute_sum_noise, count_words
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import JobContext
from choiceledger.tasks.common.minimum_count import compute_count_threshold
from choiceledger.tasks.handlers import Answer, Flags, Query, QuerySequence

SEGMENT_STAGE = "segments"
# Of the remaining budget.
BUDGET_FRACTIONS = 0.03, 0.2
# Words of -0.5 or 0.5 have a norm of sqrt(size) / 2. In a larger table, words of 0 or 1 have the
# smaller norm, since a resident is in few segments. Clipping those can only lower a count.
_MAX_CENTRED_SIZE, _LAYER_COUNT = 16, 4
# A segment is counted again if its count is within this many standard deviations of the threshold
# that it would then have, with the second count's noise at this fraction of the first's.
_RETRY_MARGIN, _RETRY_NOISE_RATIO = 2.0, 0.25


def confirm_segments(segment_counts: Mapping[str, int]) -> QuerySequence[dict[str, Flags]]:
    """Flag the segments that have enough residents. Nodes answer with `compute_segment_words`."""
    is_passed = {name: np.zeros(count, np.bool) for name, count in segment_counts.items()}
    candidates = {name: np.arange(count) for name, count in segment_counts.items()}
    for fraction in BUDGET_FRACTIONS:
        if not (candidates := {name: item for name, item in candidates.items() if len(item)}):
            break
        blocks = create_segment_blocks({name: len(item) for name, item in candidates.items()})
        arguments = {name: (1.0 * item).tolist() for name, item in candidates.items()}
        answer = yield Query(SEGMENT_STAGE, fraction, blocks, arguments)
        for block in blocks:
            indexes = candidates[block.name]
            passes, may_pass = _test_counts(block, answer, count_words(blocks))
            is_passed[block.name][indexes] = passes
            candidates[block.name] = indexes[may_pass & ~passes]
    return is_passed


def create_segment_blocks(segment_counts: Mapping[str, int]) -> tuple[Block, ...]:
    """The costs give every centred count the same noise."""
    return tuple(
        Block(name, count, math.sqrt(count) / 2, count)
        if count <= _MAX_CENTRED_SIZE
        else Block(name, count, 1.0, _MAX_CENTRED_SIZE, _LAYER_COUNT)
        for name, count in segment_counts.items()
    )


def forecast_min_sizes(
    segment_counts: Mapping[str, int], context: JobContext, rho_units: float
) -> dict[str, int]:
    """Return the residents with which a segment all but surely passes, in a job of rho_units."""
    blocks, (first, second) = create_segment_blocks(segment_counts), BUDGET_FRACTIONS
    rho_units, total_cost = (1 - first) * second * rho_units, sum(block.cost for block in blocks)
    sizes = {}
    for block in blocks:
        noise = block.first_knot * compute_sum_noise(context, rho_units * block.cost / total_cost)
        # With several layers, a resident is taken to be in up to four segments.
        noise *= math.hypot(*block.code.loadings[:2])
        threshold = compute_count_threshold(noise, rho_units, count_words(blocks))
        sizes[block.name] = 10 * math.ceil((threshold + _RETRY_MARGIN * noise) / 10)
    return sizes


def compute_segment_words(block: Block, trips: FloatArray, query: Query) -> FloatArray:
    """trips has shape (row_count, segment_count, 1), and is positive for members. Runs on nodes."""
    indexes = np.array(query.arguments[block.name], np.int64)
    return np.where(trips[:, indexes] > 0, 1.0, 0.0) - 0.5 * (block.size <= _MAX_CENTRED_SIZE)


def _test_counts(block: Block, answer: Answer, test_count: int) -> tuple[Flags, Flags]:
    """Flag the counts that pass at any clip bound, and those that may pass with less noise."""
    passes, may_pass = np.zeros((2, block.size), np.bool)
    for layer_count in range(1, block.layer_count + 1):
        means, noise = answer.releases[block.name].sum_layers(layer_count)
        counts = answer.cohort_size * (means + 0.5 * (block.size <= _MAX_CENTRED_SIZE))
        noise *= answer.cohort_size
        passes |= counts >= compute_count_threshold(noise, answer.rho_units, test_count)
        threshold = compute_count_threshold(_RETRY_NOISE_RATIO * noise, answer.rho_units)
        may_pass |= counts + _RETRY_MARGIN * noise >= threshold
    return passes, may_pass
