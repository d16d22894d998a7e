"""Each candidate's Gaussian approximation of one resident's posterior.

A random coefficient is location + spread * u, or plus or minus its exponential, with u standard
normal. Working in u keeps every formula valid at a spread of zero. The diary's log-likelihood is
expanded to second order at candidate 0's posterior mode, including its mixed derivatives in the
other coefficients, so the posterior under any candidate follows without another pass over trips.

The approximation only places the draws. Its errors add variance, not bias.
"""

import math

from choiceledger.model.kernel.simd import (
    LANE_COUNT,
    Pointer,
    Tile,
    add_lanes,
    broadcast_tile,
    compile_function,
    equal,
    exp,
    fill_tile,
    inline_function,
    load_tile,
    log,
    maximum,
    minimum,
    sqrt,
    store_tile,
)
from choiceledger.model.kernel.workspace import (
    BLOCK_SIZE,
    RANDOM_TILE,
    TILE_SIZE,
    WIDE,
    WIDTH,
    Layout,
    Workspace,
    load_draw_tile,
    load_lanes,
    load_vector,
    load_wide,
    store_draw_tile,
    store_vector,
    store_wide,
)

# Keeps a lognormal coefficient within float32. Far smaller ones already decide every choice.
_MAX_EXPONENT = 30.0
_MAX_NEWTON_EVALUATION_COUNT = 60
# The squared distance to the mode, in posterior standard deviations, that ends the iteration.
_NEWTON_TOLERANCE = 0.02
_MAX_NEWTON_STEP = 3.0
_MAX_WARM_START = 8.0
# An expansion is reused until utilities have changed by this much (root mean square, at most).
_MAX_UTILITY_DRIFT = 0.05


@compile_function
def fit_proposals(
    layout: Layout,
    work: Workspace,
    blocks: Pointer,
    block_count: int,
    scales: Pointer,
    saved: Pointer,
    mode: Pointer,
) -> None:
    """Find the mode by damped Newton steps from `mode` (location + spread * u), and update it."""
    random_count = layout.random_count
    point, step = work.newton_state, work.newton_state + random_count
    for k in range(random_count):
        start = (mode[k] - work.locations[k * WIDTH]) / work.spreads[k * WIDTH]
        point[k] = min(max(start, -_MAX_WARM_START), _MAX_WARM_START) if abs(start) < 1e30 else 0
        step[k] = 0
    best_value = -math.inf
    for evaluation in range(_MAX_NEWTON_EVALUATION_COUNT):
        value = 0.0
        for k in range(random_count):
            mode[k] = work.locations[k * WIDTH] + work.spreads[k * WIDTH] * point[k]
            sign = layout.exponential_signs[k]
            work.coefficients[k] = sign * math.exp(min(mode[k], _MAX_EXPONENT)) if sign else mode[k]
            value -= 0.5 * point[k] * point[k]
        if evaluation == 0 and _restore_expansion(layout, work, scales, saved):
            value = -math.inf
        else:
            value += _expand_log_likelihood(layout, work, blocks, block_count)
            _save_expansion(layout, work, saved)
        if value < best_value and evaluation + 1 < _MAX_NEWTON_EVALUATION_COUNT:
            for k in range(random_count):
                point[k] -= 0.7 * step[k]
                step[k] *= 0.3
            continue
        best_value = value
        for k in range(random_count):
            change = fill_tile(0, WIDE)
            for m in range(random_count, layout.coefficient_count - 1):
                change -= work.information[m * random_count + k] * load_wide(work.changes, m)
            store_wide(work.gradient_changes, k, change)
            store_wide(work.centres, k, fill_tile(work.coefficients[k], WIDE))
            store_wide(work.exponents, k, fill_tile(mode[k], WIDE))
        _factorize_posteriors(layout, work)
        _locate_centres(layout, work)
        decrement, largest_step = 0.0, _MAX_NEWTON_STEP
        for k in range(random_count):
            step[k] = work.means[k * WIDTH] - point[k]
            slope = work.jacobians[k * WIDTH] * work.gradient[k] - point[k]
            decrement += step[k] * slope
            largest_step = max(largest_step, abs(step[k]))
        if not decrement > _NEWTON_TOLERANCE:
            break
        for k in range(random_count):
            step[k] *= _MAX_NEWTON_STEP / largest_step
            point[k] += step[k]
    if layout.exponential_signs[random_count - 1]:
        # A lognormal coefficient's slope differs by candidate, so linearize again at each centre.
        _factorize_posteriors(layout, work)
        _locate_centres(layout, work)


@compile_function
def transform_draws(layout: Layout, work: Workspace) -> None:
    """Write each candidate's coefficients at each draw, and their log-priors."""
    if not layout.random_count:
        store_wide(work.log_priors, 0, fill_tile(0, WIDE))
        return
    for lane in range(0, work.lane_count, LANE_COUNT):
        log_determinant = fill_tile(0, 1)
        for k in range(layout.random_count):
            log_determinant += log(load_lanes(work.factor, k * layout.random_count + k, lane))
        for draw in range(0, work.draw_count, TILE_SIZE):
            log_priors = log_determinant + _transform_draw_tile(layout, work, draw, lane)
            store_tile(work.log_priors + (draw * WIDTH + lane), WIDTH, log_priors)


@inline_function
def _transform_draw_tile(layout: Layout, work: Workspace, draw: int, lane: int) -> Tile:
    """Write the coefficients of a tile of draws for 16 candidates, and return their log-prior."""
    random_count = layout.random_count
    squared_norm = fill_tile(0, TILE_SIZE)
    for k in range(random_count - 1, -1, -1):
        index = draw * random_count + k
        deviation = broadcast_tile(work.draws + index, TILE_SIZE, random_count)
        for m in range(random_count - 1, k, -1):
            factor = load_lanes(work.factor, m * random_count + k, lane)
            deviation -= factor * load_draw_tile(work.by_coefficient, m)
        deviation *= load_lanes(work.factor, k * random_count + k, lane)
        point = load_lanes(work.means, k, lane) + deviation
        squared_norm += point * point
        centre, spread = load_lanes(work.centres, k, lane), load_lanes(work.spreads, k, lane)
        change, target = spread * deviation, work.draw_coefficients + (index * WIDTH + lane)
        if layout.exponential_signs[k]:
            growth = exp(minimum(change, _MAX_EXPONENT))
            store_tile(target, random_count * WIDTH, centre * growth)
            # The data tie other coefficients to this one, not to its logarithm, so they follow a
            # curved ridge. The map stays triangular, and its determinant unchanged.
            deviation += (growth - 1 - change) * (1 / maximum(spread, 1e-2))
        else:
            store_tile(target, random_count * WIDTH, centre + change)
        store_draw_tile(work.by_coefficient, k, deviation)
    return -0.5 * squared_norm


@compile_function
def _locate_centres(layout: Layout, work: Workspace) -> None:
    random_count = layout.random_count
    for k in range(random_count - 1, -1, -1):
        mean = load_wide(work.means, k)
        for m in range(random_count - 1, k, -1):
            mean -= load_wide(work.factor, m * random_count + k) * load_wide(work.means, m)
        mean *= load_wide(work.factor, k * random_count + k)
        store_wide(work.means, k, mean)
        centre = load_wide(work.locations, k) + load_wide(work.spreads, k) * mean
        if layout.exponential_signs[k]:
            store_wide(work.exponents, k, centre)
            centre = layout.exponential_signs[k] * exp(minimum(centre, _MAX_EXPONENT))
        store_wide(work.centres, k, centre)


@compile_function
def _factorize_posteriors(layout: Layout, work: Workspace) -> None:
    """Linearize each coefficient in u at its centre, and factorize the resulting precision."""
    random_count, intercepts = layout.random_count, work.by_coefficient
    for k in range(random_count):
        intercept, jacobian = load_wide(work.locations, k), load_wide(work.spreads, k)
        if layout.exponential_signs[k]:
            centre = load_wide(work.centres, k)
            intercept = centre * (1 + intercept - load_wide(work.exponents, k))
            jacobian *= centre
        store_wide(intercepts, k, intercept - work.coefficients[k])
        store_wide(work.jacobians, k, jacobian)
    for k in range(random_count):
        gradient = load_wide(work.gradient_changes, k) + work.gradient[k]
        for m in range(random_count):
            gradient -= work.information[m * random_count + k] * load_wide(intercepts, m)
        jacobian = load_wide(work.jacobians, k)
        gradient *= jacobian
        row = work.factor + k * random_count * WIDTH
        for m in range(k + 1):
            other_row = work.factor + m * random_count * WIDTH
            value = jacobian * load_wide(work.jacobians, m) * work.information[m * random_count + k]
            for i in range(m):
                value -= load_wide(row, i) * load_wide(other_row, i)
            if m < k:
                value *= load_wide(other_row, m)
                gradient -= value * load_wide(work.means, m)
            else:
                # The prior adds 1, and the remainder is negative only through rounding.
                value = 1 / sqrt(1 + maximum(value, 0))
                store_wide(work.means, k, gradient * value)
            store_wide(row, m, value)


@compile_function
def compute_base_utilities(
    layout: Layout, work: Workspace, block: Pointer, term_starts: Pointer
) -> None:
    """Sum each alternative's terms from term_starts on at the expansion point; trips in lanes."""
    for j in range(layout.alternative_count):
        utility = fill_tile(0, 1)
        for term in range(term_starts[j], layout.term_starts[j + 1]):
            coefficient = work.coefficients[layout.term_coefficients[term]]
            utility += coefficient * load_vector(block + layout.term_offsets[term], 0)
        store_vector(work.base_utilities, j, utility)


@compile_function
def _save_expansion(layout: Layout, work: Workspace, saved: Pointer) -> None:
    gradient = saved + layout.coefficient_count
    information = gradient + layout.random_count
    for m in range(layout.coefficient_count):
        saved[m] = work.coefficients[m]
    for k in range(layout.random_count):
        gradient[k] = work.gradient[k]
    for index in range(layout.coefficient_count * layout.random_count):
        information[index] = work.information[index]


@compile_function
def _restore_expansion(layout: Layout, work: Workspace, scales: Pointer, saved: Pointer) -> bool:
    """Move the saved expansion to work.coefficients, or return False if that is too far."""
    gradient = saved + layout.coefficient_count
    information = gradient + layout.random_count
    drift = 0.0
    for m in range(layout.coefficient_count - 1):
        drift += scales[m] * abs(work.coefficients[m] - saved[m])
    if not drift < _MAX_UTILITY_DRIFT:
        return False
    for k in range(layout.random_count):
        slope = gradient[k]
        for m in range(layout.coefficient_count - 1):
            index = m * layout.random_count + k
            work.information[index] = information[index]
            slope -= information[index] * (work.coefficients[m] - saved[m])
        work.gradient[k] = slope
    return True


@compile_function
def _expand_log_likelihood(
    layout: Layout, work: Workspace, blocks: Pointer, block_count: int
) -> float:
    """Return the log-likelihood at work.coefficients and fill in its derivatives."""
    random_count, row_length = layout.random_count, layout.padded_random_count * LANE_COUNT
    for index in range((layout.coefficient_count + 1) * layout.padded_random_count):
        store_vector(work.partial_sums, index, fill_tile(0, 1))
    value = 0.0
    for index in range(block_count):
        block = blocks + index * layout.block_length
        value += _compute_block_probabilities(layout, work, block)
        _accumulate_derivatives(layout, work, block)
    for k in range(random_count):
        for m in range(layout.coefficient_count - 1):
            sums = load_vector(work.partial_sums + m * row_length, k)
            work.information[m * random_count + k] = add_lanes(sums)
        sums = load_vector(work.partial_sums + layout.coefficient_count * row_length, k)
        work.gradient[k] = work.chosen_totals[k] - add_lanes(sums)
    return value


@compile_function
def _compute_block_probabilities(layout: Layout, work: Workspace, block: Pointer) -> float:
    compute_base_utilities(layout, work, block, layout.term_starts)
    chosen = load_vector(block + (layout.block_length - BLOCK_SIZE), 0)
    peak = load_vector(work.base_utilities, 0)
    for j in range(1, layout.alternative_count):
        peak = maximum(peak, load_vector(work.base_utilities, j))
    total = chosen_utility = fill_tile(0, 1)
    for j in range(layout.alternative_count):
        utility = load_vector(work.base_utilities, j) - peak
        chosen_utility += equal(chosen, j) * utility
        odds = exp(utility)
        total += odds
        store_vector(work.probabilities, j, odds)
    reciprocal = 1 / total
    for j in range(layout.alternative_count):
        store_vector(work.probabilities, j, load_vector(work.probabilities, j) * reciprocal)
    return float(add_lanes(chosen_utility - log(total)))


@compile_function
def _accumulate_derivatives(layout: Layout, work: Workspace, block: Pointer) -> None:
    row_length = layout.padded_random_count * LANE_COUNT
    # Attributes that an alternative lacks stay zero in work.attributes.
    for j in range(layout.alternative_count):
        for term in range(layout.term_starts[j], layout.random_stops[j]):
            feature = load_vector(block + layout.term_offsets[term], 0)
            store_vector(work.attributes + j * row_length, layout.term_coefficients[term], feature)
    for offset in range(0, row_length, RANDOM_TILE * LANE_COUNT):
        attributes, sums = work.attributes + offset, work.partial_sums + offset
        means = fill_tile(0, RANDOM_TILE)
        for j in range(layout.alternative_count):
            values = load_tile(attributes + j * row_length, RANDOM_TILE, LANE_COUNT)
            means += values * load_vector(work.probabilities, j)
        _add_to_tile(sums + layout.coefficient_count * row_length, means)
        for j in range(layout.alternative_count):
            values = load_tile(attributes + j * row_length, RANDOM_TILE, LANE_COUNT)
            deviations = (values - means) * load_vector(work.probabilities, j)
            for term in range(layout.term_starts[j], layout.parameter_stops[j]):
                feature = load_vector(block + layout.term_offsets[term], 0)
                _add_to_tile(
                    sums + layout.term_coefficients[term] * row_length, deviations * feature
                )


@inline_function
def _add_to_tile(pointer: Pointer, tile: Tile) -> None:
    store_tile(pointer, LANE_COUNT, load_tile(pointer, RANDOM_TILE, LANE_COUNT) + tile)
