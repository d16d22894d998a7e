"""Each probe's log-likelihood minus its anchor's, evaluated at the anchor's draws.

A probe moves the draws as `motion` describes. That is a change of variables, so the ratio of the
two likelihoods is the anchor's posterior mean of the ratio of the integrands, at any distance.
Every step works on the ratio minus 1, so a short probe keeps its relative precision in float32.
"""

import math

from choiceledger.model.kernel.arrays import (
    Array,
    allocate_array,
    allocate_uninitialized,
    load_tiles,
    store_tiles,
)
from choiceledger.model.kernel.logits import sum_log_odds
from choiceledger.model.kernel.packs import Pack, compute_log_odds
from choiceledger.model.kernel.posterior import (
    MAX_EXPONENT,
    MAX_OFFSET,
    UNAVAILABLE_LOG_ODDS,
    Points,
    Posterior,
)
from choiceledger.model.kernel.probes import Probes
from choiceledger.model.kernel.sampling import DRAW_BATCH_SIZE
from choiceledger.model.kernel.simd import (
    TILE_SIZE,
    add_tiles,
    add_vectors,
    clip,
    compile_function,
    compound_vectors,
    exp,
    expm1,
    fill_tile,
    inline_function,
    log,
    log1p,
    log_near_one,
    maximize_tiles,
    maximum,
    minimum,
    multiply_vectors,
    select_greater,
    sum_lane_groups,
)

# A smaller probability is stored as this one times an exponential, so that it cannot underflow.
_MIN_LOG_PROBABILITY = -40.0
# A sum of exponentials is rescaled if the logarithm of its largest term is further than this from
# 0. That of the largest of 16 probabilities is not, so a short probe is never rescaled.
_MAX_LOG_TERM = 3.0
# Bounds the expansion of the draws when a probe takes a standard deviation to 0 or below.
_MIN_CONTRACTION = -0.75


@compile_function
def compute_differences(
    pack: Pack,
    posterior: Posterior,
    probes: Probes,
    points: Points,
    weights: Array,
    mode: Array,
    contractions: Array,
    shifts: Array,
) -> Array:
    """Return shape (M,). weights sum to 1. The last arguments have shapes (K,), (K,) and (M, K)."""
    arena, probe_count = pack.arena, len(probes.utilities.coefficients)
    log_ratios = allocate_array(arena, (probe_count, len(weights)), 1)
    cursor = arena.cursor[0]
    for start in range(0, len(weights), DRAW_BATCH_SIZE):
        count = min(DRAW_BATCH_SIZE, len(weights) - start)
        changes = allocate_uninitialized(arena, (probe_count, count, len(mode)), 1)
        batch = Points(points.values[start:], points.offsets[start:], points.jacobians[start:])
        for probe in range(probe_count):
            motion, target = (mode, contractions, shifts[probe]), log_ratios[probe][start:]
            _move_draws(posterior, probes, probe, batch, motion, changes[probe], target)
        sums = _sum_trip_differences(pack, posterior, probes, batch.offsets[:count], changes)
        for probe in range(probe_count):
            target = log_ratios[probe][start:]
            for draw in range(count):
                target[draw] += sum_lane_groups(sums[probe, draw], pack.group_size)
        arena.cursor[0] = cursor
    return _average_ratios(pack, weights, log_ratios)


@compile_function
def _move_draws(
    posterior: Posterior,
    probes: Probes,
    probe: int,
    points: Points,
    motion: tuple[Array, Array, Array],
    changes: Array,
    log_ratios: Array,
) -> None:
    """Write the coefficients' changes (n, K). Add those of the log-prior and the log-volume."""
    mode, contractions, shifts = motion
    for k in range(len(mode)):
        deviation, sign = posterior.standard_deviations[k], posterior.exponential_signs[k]
        deviation_change = probes.standard_deviations[probe, k]
        location, location_change = posterior.locations[k], probes.locations[probe, k]
        contraction = maximum(contractions[k] * deviation_change, _MIN_CONTRACTION)
        log_volume, slope = 0 - log1p(contraction), contraction / (1 + contraction)
        shift = shifts[k] / (1 + contraction)
        for draw in range(len(changes)):
            value = points.values[draw, k]
            step = shift - slope * (value - mode[k])
            log_ratios[draw] += log_volume - step * (value + 0.5 * step)
            change = location_change + deviation_change * (value + step) + deviation * step
            if sign:
                # The larger of the two coefficients is the base, because the other may underflow.
                latent = location + deviation * value
                exponent = minimum(latent, MAX_EXPONENT)
                change = minimum(change + (latent - exponent), MAX_EXPONENT - exponent)
                base = sign * exp(exponent + maximum(change, 0))
                decrease = base * expm1(minimum(change, 0 - change))
                change = select_greater(change, 0, 0 - decrease, decrease)
            changes[draw, k] = clip(change, -MAX_OFFSET, MAX_OFFSET)


@compile_function
def _sum_trip_differences(
    pack: Pack, posterior: Posterior, probes: Probes, offsets: Array, changes: Array
) -> Array:
    """Return shape (M, n): the change of each lane's log-likelihood, by probe and draw."""
    arena, rival_count = pack.arena, probes.utilities.term_ranges.shape[1] - 1
    sums = allocate_array(arena, (len(changes), len(offsets)), 1)
    anchors = allocate_uninitialized(arena, (len(offsets), 3, rival_count + 1), TILE_SIZE)
    scratch, cursor = allocate_uninitialized(arena, (rival_count,), TILE_SIZE), arena.cursor[0]
    for block in range(len(pack.columns)):
        attributes = posterior.attributes[block]
        for draw in range(len(offsets)):
            log_odds = posterior.log_odds[block, 0]
            _split_probabilities(attributes, log_odds, offsets[draw], anchors[draw])
        part = Pack(pack.table, arena, pack.group_size, pack.columns[block : block + 1])
        steps = compute_log_odds(part, probes.utilities, 0.0)[0]
        if rival_count % 3 == 0:
            _add_block(attributes, anchors, steps, changes, scratch, sums, 3)
        elif rival_count % 2 == 0:
            _add_block(attributes, anchors, steps, changes, scratch, sums, 2)
        else:
            _add_block(attributes, anchors, steps, changes, scratch, sums, 1)
        arena.cursor[0] = cursor
    return sums


@compile_function
def _split_probabilities(attributes: Array, log_odds: Array, offsets: Array, target: Array) -> None:
    """Write (3, S + 1): log(p), then a factor and an exponent with p = factor * exp(exponent).

    The chosen alternative is the last.
    """
    values, peak, total = target[0], fill_tile(0, TILE_SIZE), fill_tile(0, TILE_SIZE)
    values[len(log_odds)] = 0
    for s in range(len(log_odds)):
        values[s] = sum_log_odds(attributes, log_odds, offsets, s, 1)
        peak = maximum(peak, values[s])
    for s in range(len(values)):
        value = values[s] = values[s] - peak
        bounded = maximum(value, _MIN_LOG_PROBABILITY)
        target[1, s] = select_greater(value, UNAVAILABLE_LOG_ODDS / 2, exp(bounded), 0)
        target[2, s] = value - bounded
        total += target[1, s]
    log_total, reciprocal = log(total), 1 / total
    for s in range(len(values)):
        values[s] -= log_total
        target[1, s] *= reciprocal


@inline_function
def _add_block(
    attributes: Array,
    anchors: Array,
    steps: Array,
    changes: Array,
    scratch: Array,
    sums: Array,
    width: int,
) -> None:
    """Subtract log(sum of p * exp(change of the log-odds)) from sums. width is as in `logits`."""
    chosen = len(scratch)
    for probe in range(len(steps)):
        for draw in range(len(anchors)):
            logarithms, factors, exponents = anchors[draw, 0], anchors[draw, 1], anchors[draw, 2]
            peak = logarithms[chosen]
            for start in range(0, chosen, width):
                values = sum_log_odds(attributes, steps[probe], changes[probe, draw], start, width)
                store_tiles(scratch, start, values + load_tiles(exponents, start, width))
                peak = maximum(peak, maximize_tiles(values + load_tiles(logarithms, start, width)))
            log_scale = peak - clip(peak, -_MAX_LOG_TERM, _MAX_LOG_TERM)
            excess = factors[chosen] * expm1(exponents[chosen] - log_scale)
            for start in range(0, chosen, width):
                values = expm1(load_tiles(scratch, start, width) - log_scale)
                excess += add_tiles(load_tiles(factors, start, width) * values)
            log_ratio = log_near_one(multiply_vectors(1 + excess), compound_vectors(excess))
            sums[probe, draw] -= add_vectors(log_scale) + log_ratio


@compile_function
def _average_ratios(pack: Pack, weights: Array, log_ratios: Array) -> Array:
    """Return the logarithm of each probe's weighted mean of exp(log_ratios)."""
    results = allocate_uninitialized(pack.arena, (len(log_ratios),), 1)
    log_weights = allocate_uninitialized(pack.arena, (len(weights),), 1)
    for draw in range(len(weights)):
        log_weights[draw] = select_greater(weights[draw], 0, log(weights[draw]), -MAX_OFFSET)
    min_log_term = -1 - math.log(len(weights))
    for probe in range(len(log_ratios)):
        values, peak, excess = log_ratios[probe], fill_tile(-MAX_OFFSET, 1), fill_tile(0, 1)
        for draw in range(len(weights)):
            peak = maximum(values[draw] + log_weights[draw], peak)
        log_scale = peak - clip(peak, min_log_term, _MAX_LOG_TERM)
        for draw in range(len(weights)):
            term = weights[draw] * expm1(minimum(values[draw] - log_scale, 87))
            excess += select_greater(weights[draw], 0, term, 0)
        results[probe] = log_scale + log1p(excess)
    return results
