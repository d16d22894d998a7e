"""Antithetic Latin hypercube draws from a logistic density, conditional on one retained draw.

The logistic tails keep importance weights bounded where a posterior is skewed. The retained draw
was resampled from the previous query's draws by its weight, so it follows the posterior. A set
that contains it is sampled in proportion to its total weight, which cancels the bias of a
self-normalized estimate of the slope (conditional importance sampling).
"""

import math

import numpy as np

from choiceledger.model.kernel.simd import Pointer, compile_function
from choiceledger.model.kernel.workspace import Workspace

_LOGISTIC_SCALE = 0.75


@compile_function
def draw_uniform(state: Pointer) -> float:
    """Advance a SplitMix64 state and return a number in (0, 1)."""
    state[0] += np.uint64(0x9E3779B97F4A7C15)
    bits = state[0]
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return float((np.int64((bits ^ (bits >> np.uint64(31))) >> np.uint64(32)) + 0.5) / 2.0**32)


@compile_function
def generate_draws(work: Workspace, random_count: int, retained: Pointer, state: Pointer) -> None:
    """Fill in the draws, and start their log-weights at minus their log-density.

    `retained` holds the quantiles of draw 0, or NaN to draw it afresh.
    """
    draw_count, pair_count = work.draw_count, (work.draw_count + 1) // 2
    for k in range(random_count):
        # A pair shares one stratum of the lower half of the quantiles.
        quantile = draw_uniform(state) if math.isnan(retained[k]) else retained[k]
        work.quantiles[k] = quantile
        for pair in range(pair_count):
            work.strata[pair] = pair
        retained_stratum = min(int(min(quantile, 1 - quantile) * draw_count), pair_count - 1)
        work.strata[retained_stratum] = 0
        for pair in range(1, pair_count):
            index = pair + int(draw_uniform(state) * (pair_count - pair))
            stratum = work.strata[index]
            work.strata[index] = work.strata[pair]
            jitter = 2 * draw_uniform(state) - 1
            quantile = (stratum + abs(jitter)) / draw_count
            work.quantiles[2 * pair * random_count + k] = quantile if jitter < 0 else 1 - quantile
    for pair in range(pair_count):
        density = 1.0
        for index in range(2 * pair * random_count, (2 * pair + 1) * random_count):
            quantile = work.quantiles[index]
            draw = _LOGISTIC_SCALE * math.log(np.float32(quantile / (1 - quantile)))
            density *= quantile * (1 - quantile) * (math.sqrt(2 * math.pi) / _LOGISTIC_SCALE)
            work.draws[index], work.draws[index + random_count] = draw, -draw
            work.quantiles[index + random_count] = 1 - quantile
        log_weight = -math.log(density * draw_count)
        work.shared_log_weights[2 * pair] = work.shared_log_weights[2 * pair + 1] = log_weight
