"""Each probe's log-likelihood minus its anchor's, evaluated at the anchor's draws.

A probe moves the draws as `motion` describes. That is a change of variables, so the ratio of the
two likelihoods is the anchor's posterior mean of the ratio of the integrands, at any distance.
Every step works on the ratio minus 1, so a short probe keeps its relative precision in float32.
"""

import math

from choiceledger.likelihood.kernel.arrays import (
    Array,
    allocate_array,
    allocate_uninitialized,
    flatten_rows,
    load_tiles,
    slice_columns,
    store_tiles,
    transpose,
)
from choiceledger.likelihood.kernel.logits import sum_log_odds
from choiceledger.likelihood.kernel.packs import (
    UNAVAILABLE_LOG_ODDS,
    Pack,
    Utilities,
    add_random_terms,
    get_choices,
    sum_tiled_terms,
)
from choiceledger.likelihood.kernel.pairs import (
    allocate_excesses,
    compute_interaction,
    compute_roots,
    get_excess,
    multiply_excesses,
    write_factors,
)
from choiceledger.likelihood.kernel.posterior import (
    MAX_EXPONENT,
    MAX_OFFSET,
    Points,
    Posterior,
)
from choiceledger.likelihood.kernel.probes import Probes
from choiceledger.likelihood.kernel.sampling import DRAW_BATCH_SIZE
from choiceledger.likelihood.kernel.simd import (
    TILE_SIZE,
    Tile,
    absolute,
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

# Smaller odds are stored as these times an exponential, so that they cannot underflow.
_MIN_LOG_ODDS = -40.0
# Larger odds are rescaled to these. The reference's odds of 1 are then below the rounding error,
# and the product of a tile's sums over 32 alternatives is still finite.
_MAX_LOG_ODDS = 17.0
# A mean over draws is rescaled if the logarithm of its largest term is above this.
_MAX_LOG_TERM = 3.0
# Bounds the expansion of the draws when a probe takes a standard deviation to 0 or below.
_MIN_CONTRACTION = -0.75
# The step of a random coefficient's own probe, over the sum of its changes along the axes.
_RELATIVE_STEP, _MIN_STEP = 1e-4, 1e-20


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
    """Return the M probes' differences, then the pairs'.

    weights sum to 1. The last arguments have shapes (K,), (K,) and (M + 2K, K).
    """
    arena, probe_count = pack.arena, len(probes.loadings) - 2 * len(mode)
    log_ratios = allocate_array(arena, (probe_count + len(probes.pairs), len(weights)), 1)
    cursor = arena.cursor[0]
    for start in range(0, len(weights), DRAW_BATCH_SIZE):
        count = min(DRAW_BATCH_SIZE, len(weights) - start)
        changes = allocate_array(arena, (count, len(mode), probe_count + TILE_SIZE), 1)
        batch = Points(points.values[start:], points.offsets[start:], points.jacobians[start:])
        for probe in range(probe_count):
            motion, target = (mode, contractions, shifts[probe]), log_ratios[probe][start:]
            _move_draws(posterior, probes, probe, batch, motion, transpose(changes)[probe], target)
        if probes.axis_count:
            _choose_coefficient_steps(changes, probes.axis_count)
        excesses = allocate_excesses(arena, count, probes.axis_count)
        offsets = batch.offsets[:count]
        sums = _sum_trip_differences(pack, posterior, probes, offsets, changes, excesses)
        for probe in range(probe_count):
            target = log_ratios[probe][start:]
            for draw in range(count):
                sums[draw, probe] = sum_lane_groups(sums[draw, probe], pack.group_size)
                target[draw] += sums[draw, probe]
        if probes.axis_count:
            targets = slice_columns(log_ratios[probe_count:], start, start + count)
            motion, axes = (mode, contractions, shifts), (changes, sums, excesses)
            _add_pair_ratios(pack, posterior, probes, batch, motion, axes, targets)
        arena.cursor[0] = cursor
    return _average_ratios(pack, weights, log_ratios)


@compile_function
def _choose_coefficient_steps(changes: Array, axis_count: int) -> None:
    """Make each of the first K probes a tiny change of one random coefficient alone."""
    for draw in range(len(changes)):
        for k in range(len(changes[draw])):
            values, total = changes[draw, k], fill_tile(0, 1)
            for axis in range(axis_count):
                total += absolute(values[axis])
            values[k] = _RELATIVE_STEP * total + _MIN_STEP


@compile_function
def _add_pair_ratios(
    pack: Pack,
    posterior: Posterior,
    probes: Probes,
    points: Points,
    motion: tuple[Array, Array, Array],
    axes: tuple[Array, Array, Array],
    log_ratios: Array,
) -> None:
    """Add to (pair_count, n) the log-ratios of the integrands, as for any other probe.

    A pair moves a draw's coefficients by the sum of its axes' changes, and by a remainder of the
    second order. The effect of that remainder is extrapolated from the first K probes, beside each
    of the two axes, which leaves an error of the fourth order in the step.
    """
    (mode, contractions, shifts), (changes, sums, excesses) = motion, axes
    arena, random_count, draw_count = pack.arena, len(mode), len(changes)
    slopes = allocate_uninitialized(arena, (draw_count, probes.axis_count, random_count), 1)
    for draw in range(draw_count):
        for k in range(random_count):
            reciprocal = 1 / changes[draw, k, k]
            for axis in range(random_count, probes.axis_count):
                excess = get_excess(flatten_rows(excesses[draw]), axis, k)
                total = 0.5 * sums[draw, k] - sum_lane_groups(excess, pack.group_size)
                slopes[draw, axis, k] = total * reciprocal
    shift = allocate_uninitialized(arena, (random_count,), 1)
    moves = allocate_uninitialized(arena, (random_count, draw_count), 1)
    for pair in range(len(probes.pairs)):
        first, second, target = probes.pairs[pair, 0], probes.pairs[pair, 1], log_ratios[pair]
        for k in range(random_count):
            shift[k] = combine_axes(probes, pair, transpose(shifts)[k])
        row = len(probes.loadings) + pair
        _move_draws(posterior, probes, row, points, (mode, contractions, shift), moves, target)
        for draw in range(draw_count):
            interaction = compute_interaction(flatten_rows(excesses[draw]), first, second)
            total = sum_lane_groups(interaction, pack.group_size)
            for k in range(random_count):
                remainder = moves[k, draw] - changes[draw, k, first] - changes[draw, k, second]
                total += remainder * (slopes[draw, first, k] + slopes[draw, second, k])
            target[draw] += total + sums[draw, first] + sums[draw, second]


@inline_function
def combine_axes(probes: Probes, pair: int, values: Array) -> Tile:
    """Return a pair's value of what is linear in a probe, given values (M + 2K,)."""
    random_count = probes.remainders.shape[1]
    units = values[len(probes.loadings) - 2 * random_count :]
    total = values[probes.pairs[pair, 0]] + values[probes.pairs[pair, 1]]
    for k in range(random_count):
        total += probes.remainders[pair, k] * units[k]
    return total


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
    """Write the coefficients' changes (K, n). Add those of the log-prior and the log-volume."""
    mode, contractions, shifts = motion
    # The inverse of the map's determinant, and that minus 1.
    compression, excess = fill_tile(1, 1), fill_tile(0, 1)
    for k in range(len(mode)):
        deviation, sign = posterior.standard_deviations[k], posterior.exponential_signs[k]
        deviation_change = probes.standard_deviations[probe, k]
        location, location_change = posterior.locations[k], probes.locations[probe, k]
        contraction = maximum(contractions[k] * deviation_change, _MIN_CONTRACTION)
        excess += contraction * compression
        compression *= 1 + contraction
        reciprocal = 1 / (1 + contraction)
        slope, shift = contraction * reciprocal, shifts[k] * reciprocal
        for draw in range(len(changes[k])):
            value = points.values[draw, k]
            step = shift - slope * (value - mode[k])
            log_ratios[draw] -= step * (value + 0.5 * step)
            change = location_change + deviation_change * (value + step) + deviation * step
            if sign:
                # The larger of the two coefficients is the base, because the other may underflow.
                latent = location + deviation * value
                exponent = minimum(latent, MAX_EXPONENT)
                change = minimum(change + (latent - exponent), MAX_EXPONENT - exponent)
                base = sign * exp(exponent + maximum(change, 0))
                decrease = base * expm1(minimum(change, 0 - change))
                change = select_greater(change, 0, 0 - decrease, decrease)
            changes[k, draw] = clip(change, -MAX_OFFSET, MAX_OFFSET)
    log_compression = log_near_one(compression, excess)
    for draw in range(len(changes[0]) if len(mode) else 0):
        log_ratios[draw] -= log_compression


@compile_function
def _sum_trip_differences(
    pack: Pack,
    posterior: Posterior,
    probes: Probes,
    offsets: Array,
    changes: Array,
    excesses: Array,
) -> Array:
    """Return shape (n, M + TILE_SIZE): the change of each lane's log-likelihood, by draw and probe.

    changes, those of the random coefficients, has shape (n, K, M + TILE_SIZE). excesses receives
    the products of `pairs`.
    """
    arena, rival_count = pack.arena, probes.utilities.term_ranges.shape[1] - 1
    sums = allocate_array(arena, (len(offsets), len(changes[0, 0])), 1)
    products = allocate_uninitialized(arena, (3, TILE_SIZE), 1)
    anchors = allocate_uninitialized(arena, (len(offsets), 5, rival_count + 1), TILE_SIZE)
    steps = allocate_uninitialized(arena, (len(offsets), TILE_SIZE, rival_count + 1), TILE_SIZE)
    roots = allocate_uninitialized(arena, (len(offsets), rival_count + 1), TILE_SIZE)
    axis_row_count = len(excesses[0])
    shape = (len(offsets), TILE_SIZE, rival_count, axis_row_count * TILE_SIZE)
    factors = allocate_uninitialized(arena, shape, 1)
    for block in range(len(pack.columns)):
        attributes, log_odds = posterior.attributes[block], posterior.log_odds[block, 0]
        for draw in range(len(offsets)):
            _split_odds(pack.columns[block], attributes, log_odds, offsets[draw], anchors[draw])
            if axis_row_count:
                compute_roots(anchors[draw, 3], roots[draw])
        for row in range(len(probes.utilities.term_ranges)):
            _compute_steps(pack, block, probes.utilities, row, changes, steps)
            targets = slice_columns(sums, row * TILE_SIZE, (row + 1) * TILE_SIZE)
            is_kept = row < axis_row_count
            if rival_count % 3 == 0:
                _add_log_ratios(anchors, steps, products, targets, is_kept, 3)
            elif rival_count % 2 == 0:
                _add_log_ratios(anchors, steps, products, targets, is_kept, 2)
            else:
                _add_log_ratios(anchors, steps, products, targets, is_kept, 1)
            for draw in range(len(offsets) * is_kept):
                write_factors(roots[draw], steps[draw], factors[draw], row * TILE_SIZE)
        for draw in range(len(offsets)):
            multiply_excesses(factors[draw], excesses[draw])
    return sums


@inline_function
def _compute_steps(
    pack: Pack, block: int, utilities: Utilities, row: int, changes: Array, steps: Array
) -> None:
    """Write (n, TILE_SIZE, J): the changes of the utilities under one row of probes."""
    for j in range(len(steps[0, 0])):
        fixed_steps = sum_tiled_terms(pack, block, utilities, row, j)
        for draw in range(len(steps)):
            values = slice_columns(changes[draw], row * TILE_SIZE, (row + 1) * TILE_SIZE)
            tiles = add_random_terms(pack, block, values, j, fixed_steps)
            store_tiles(transpose(steps[draw])[j], 0, tiles)


@inline_function
def _indicate_index(indexes: Tile, index: int) -> Tile:
    return select_greater(absolute(indexes - index), 0, 0, 1)


@compile_function
def _split_odds(
    columns: Array, attributes: Array, log_odds: Array, offsets: Array, target: Array
) -> None:
    """Write (5, J): the odds against each trip's *reference*, its most probable alternative.

    Row 0 indicates the reference. In the other rows, the last alternative takes the reference's
    index. Row 1 indicates the chosen one, and row 2 is the log-odds minus _MAX_LOG_ODDS. Rows 3 and
    4 are a factor and an exponent, with probability = factor * exp(exponent).
    """
    choices, last, values = get_choices(columns), len(log_odds), target[2]
    value = fill_tile(0, TILE_SIZE)
    for s in range(last):
        rival = sum_log_odds(attributes, log_odds, offsets, s, 1)
        values[s] = select_greater(choices, s, rival, value)
        value = select_greater(choices, s, 0, rival)
    peak, references, total = value, fill_tile(last, TILE_SIZE), fill_tile(1, TILE_SIZE)
    for s in range(last):
        references = select_greater(values[s], peak, s, references)
        peak = maximum(values[s], peak)
    target[0, last] = _indicate_index(references, last)
    for s in range(last):
        is_reference = target[0, s] = _indicate_index(references, s)
        target[1, s] = _indicate_index(choices - is_reference * (last - s), s)
        relative = select_greater(is_reference, 0, value, values[s]) - peak
        bounded = maximum(relative, _MIN_LOG_ODDS)
        target[2, s], target[4, s] = relative - _MAX_LOG_ODDS, relative - bounded
        target[3, s] = select_greater(relative, UNAVAILABLE_LOG_ODDS / 2, exp(bounded), 0)
        total += target[3, s]
    for s in range(last):
        target[3, s] /= total


@inline_function
def _subtract_reference(
    anchor: Array, steps: Array, reference_step: Tile, start: int, width: int
) -> Tile:
    """Return the changes of width log-odds against the reference, ordered as in `_split_odds`."""
    last_step = steps[len(steps) - 1] - reference_step
    values = load_tiles(steps, start, width) - reference_step
    return values + load_tiles(anchor[0], start, width) * last_step


@inline_function
def _add_log_ratios(
    anchors: Array, all_steps: Array, products: Array, sums: Array, is_kept: bool, width: int
) -> None:
    """Add the chosen alternative's step minus log(sum of probability * exp(step)) to sums.

    Steps are taken against the reference, which therefore needs no exponential, and keeps the sum
    above 1 / J. width is as in `logits`. With is_kept, the steps become the growths of `pairs`.
    """
    last = len(all_steps[0, 0]) - 1
    for draw in range(len(anchors)):
        for probe in range(TILE_SIZE):
            anchor, steps = anchors[draw], all_steps[draw, probe]
            reference_step = anchor[0, last] * steps[last]
            reference_step += add_tiles(
                load_tiles(anchor[0], 0, width) * load_tiles(steps, 0, width)
            )
            for s in range(width, last):
                reference_step += anchor[0, s] * steps[s]
            first = _subtract_reference(anchor, steps, reference_step, 0, width)
            gain = add_vectors(load_tiles(anchor[1], 0, width) * first)
            log_scale = maximum(0, maximize_tiles(first + load_tiles(anchor[2], 0, width)))
            for start in range(width, last, width):
                values = _subtract_reference(anchor, steps, reference_step, start, width)
                gain += add_vectors(load_tiles(anchor[1], start, width) * values)
                peak = maximize_tiles(values + load_tiles(anchor[2], start, width))
                log_scale = maximum(log_scale, peak)
                store_tiles(steps, start, values + load_tiles(anchor[4], start, width))
            first = expm1(first + load_tiles(anchor[4], 0, width) - log_scale)
            excess = add_tiles(load_tiles(anchor[3], 0, width) * first)
            for start in range(width, last, width):
                values = expm1(load_tiles(steps, start, width) - log_scale)
                excess += add_tiles(load_tiles(anchor[3], start, width) * values)
                store_tiles(steps, start, values)
            if is_kept:
                store_tiles(steps, 0, first)
                steps[last] = excess
            products[0, probe] = multiply_vectors(1 + excess)
            products[1, probe] = compound_vectors(excess)
            products[2, probe] = gain - add_vectors(log_scale)
        # A logarithm is one long chain of dependent operations, so it takes a tile of probes.
        ratios, excesses = (
            load_tiles(products[0], 0, TILE_SIZE),
            load_tiles(products[1], 0, TILE_SIZE),
        )
        gains = load_tiles(products[2], 0, TILE_SIZE) - log_near_one(ratios, excesses)
        store_tiles(sums[draw], 0, load_tiles(sums[draw], 0, TILE_SIZE) + gains)


@compile_function
def _average_ratios(pack: Pack, weights: Array, log_ratios: Array) -> Array:
    """Return the logarithm of each probe's weighted mean of exp(log_ratios)."""
    if len(weights) == 1:
        return transpose(log_ratios)[0]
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
