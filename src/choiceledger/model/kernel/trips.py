"""The loops over trips. Each adds log P(diary | candidate, draw) to log_likelihoods and log_ratios.

The direct loop evaluates every logit in the log domain. The factorized loop is several times
faster: it splits a candidate's coefficients at a draw into candidate 0's coefficients at that
draw, a change that all draws share, and a small residual. Without the residual,

    P(trip | candidate 0) / P(trip | candidate) = sum over j of
        probability[trip, j, draw] * odds_change[trip, j, candidate] / odds_change[chosen],

which needs no exponential per (trip, candidate, draw). The residual enters by a second-order
expansion whose first order is exact, so both loops give the same slopes.
"""

import math

from choiceledger.model.kernel.proposals import compute_base_utilities
from choiceledger.model.kernel.ratios import flush_products, multiply_ratios, reset_products
from choiceledger.model.kernel.simd import (
    LANE_COUNT,
    Pointer,
    Tile,
    absolute,
    add_vectors,
    broadcast_tile,
    compile_function,
    exp,
    exp2,
    fill_tile,
    inline_function,
    load_tile,
    log,
    maximize_lanes,
    maximum,
    multiply_vectors,
    prefetch,
    store_tile,
)
from choiceledger.model.kernel.workspace import (
    BLOCK_SIZE,
    TILE_SIZE,
    WIDE,
    WIDTH,
    Layout,
    Workspace,
    add_to_vector,
    load_draw_tile,
    load_lanes,
    load_vector,
    load_wide,
    store_draw_tile,
    store_vector,
    store_wide,
)

# The base-2 logarithm of a running product stays within this bound, and so within float32.
_MAX_LOG_PRODUCT = 122.0
_LOG2_E = 1 / math.log(2)


@compile_function
def add_direct_log_likelihoods(
    layout: Layout, work: Workspace, blocks: Pointer, trip_count: int
) -> None:
    trip_stride = layout.alternative_count * WIDTH
    for first_trip in range(0, trip_count, BLOCK_SIZE):
        block = blocks + first_trip // BLOCK_SIZE * layout.block_length
        size = min(BLOCK_SIZE, trip_count - first_trip)
        for trip in range(0, size, TILE_SIZE):
            for lane in range(0, work.lane_count, LANE_COUNT):
                for j in range(layout.alternative_count):
                    utility = _add_terms(
                        layout,
                        fill_tile(0, TILE_SIZE),
                        block + trip,
                        layout.random_stops[j],
                        layout.term_starts[j + 1],
                        work.locations + lane,
                        WIDTH,
                    )
                    target = work.fixed_utilities + (trip * trip_stride + j * WIDTH + lane)
                    store_tile(target, trip_stride, utility)
        for draw in range(work.draw_count):
            coefficients = work.draw_coefficients + draw * layout.random_count * WIDTH
            for lane in range(0, work.lane_count, LANE_COUNT):
                total = _evaluate_candidate_logits(layout, work, block, size, coefficients, lane)
                store_vector(work.lane_values + lane, 0, total)
            # Candidate 0's total goes to float64, so that long diaries keep their precision.
            work.log_likelihoods[draw] += work.lane_values[0]
            change = load_wide(work.lane_values, 0) - work.lane_values[0]
            store_wide(work.log_ratios, draw, load_wide(work.log_ratios, draw) + change)


@compile_function
def add_factorized_log_likelihoods(
    layout: Layout, work: Workspace, blocks: Pointer, trip_count: int, constants: Pointer
) -> bool:
    """Return False, leaving the results invalid, if utilities differ too much for float32."""
    random_count = layout.random_count
    for k in range(random_count):
        store_wide(work.changes, k, load_wide(work.centres, k) - work.centres[k * WIDTH])
        for index in range(k, work.draw_count // LANE_COUNT * random_count, random_count):
            store_vector(work.draw_gradients, index, fill_tile(work.chosen_totals[k], 1))
    _select_candidate(layout, work, 0)
    chosen_changes = fill_tile(0, WIDE)
    for k in range(layout.coefficient_count - 1):
        chosen_changes += work.relative_totals[k] * load_wide(work.changes, k)
    for draw in range(work.draw_count):
        store_wide(work.log_ratios, draw, chosen_changes)
    reset_products(work)
    _fold_constant_terms(layout, work, constants)
    product_bound, diary_length = 0.0, -(-trip_count // BLOCK_SIZE) * layout.block_length
    for first_trip in range(0, trip_count, BLOCK_SIZE):
        block = blocks + first_trip // BLOCK_SIZE * layout.block_length
        size = min(BLOCK_SIZE, trip_count - first_trip)
        # The next diary usually follows this one in memory.
        for row in range(0, layout.block_length, BLOCK_SIZE):
            prefetch(block + (diary_length + row))
        block_bound = _compute_odds_changes(layout, work, block, size)
        if not block_bound < _MAX_LOG_PRODUCT:
            return False
        if product_bound + block_bound > _MAX_LOG_PRODUCT:
            flush_products(work)
            product_bound = 0.0
        product_bound += block_bound
        compute_base_utilities(layout, work, block, layout.random_stops)
        for first_draw in range(0, work.draw_count, LANE_COUNT):
            _evaluate_draw_logits(layout, work, block, size, first_draw, work.log_likelihoods)
            multiply_ratios(work, size, first_draw, layout.alternative_count)
    flush_products(work)
    _add_residuals(layout, work)
    return True


@compile_function
def replace_log_ratios(
    layout: Layout, work: Workspace, blocks: Pointer, trip_count: int, candidate: int
) -> None:
    """After the factorized loop, evaluate the logits of one candidate that it cannot serve."""
    _select_candidate(layout, work, candidate)
    for draw in range(work.draw_count):
        work.candidate_totals[draw] = -work.log_likelihoods[draw]
    for first_trip in range(0, trip_count, BLOCK_SIZE):
        block = blocks + first_trip // BLOCK_SIZE * layout.block_length
        size = min(BLOCK_SIZE, trip_count - first_trip)
        compute_base_utilities(layout, work, block, layout.random_stops)
        for first_draw in range(0, work.draw_count, LANE_COUNT):
            _evaluate_draw_logits(layout, work, block, size, first_draw, work.candidate_totals)
    for draw in range(work.draw_count):
        work.log_ratios[draw * WIDTH + candidate] = work.candidate_totals[draw]
    # The next resident's expansion reads candidate 0's coefficients.
    _select_candidate(layout, work, 0)


@inline_function
def _add_terms(
    layout: Layout,
    utility: Tile,
    trips: Pointer,
    start: int,
    stop: int,
    coefficients: Pointer,
    stride: int,
) -> Tile:
    """Add terms start:stop to the utilities of a tile of trips, with coefficients in lanes."""
    for term in range(start, stop):
        features = broadcast_tile(trips + layout.term_offsets[term], TILE_SIZE, 1)
        utility += features * load_vector(coefficients + layout.term_coefficients[term] * stride, 0)
    return utility


@inline_function
def _exponentiate_utilities(
    layout: Layout, trips: Pointer, values: Pointer, peak: Tile
) -> tuple[Tile, Tile]:
    """Replace a tile's utilities (trip, J, 16) with exp(utility - peak).

    Returns the total of the chosen alternatives' utility - peak, and each trip's denominator.
    """
    stride = layout.alternative_count * LANE_COUNT
    chosen = trips + (layout.block_length - BLOCK_SIZE)
    total = 0 - add_vectors(peak)
    for trip in range(TILE_SIZE):
        total += load_vector(values + trip * stride, int(chosen[trip]))
    denominator = fill_tile(0, TILE_SIZE)
    for j in range(layout.alternative_count):
        odds = exp(load_tile(values + j * LANE_COUNT, TILE_SIZE, stride) - peak)
        store_tile(values + j * LANE_COUNT, stride, odds)
        denominator += odds
    return total, denominator


@inline_function
def _evaluate_candidate_logits(
    layout: Layout, work: Workspace, block: Pointer, size: int, coefficients: Pointer, lane: int
) -> Tile:
    """Return a block's log-likelihood at one draw, for the 16 candidates from `lane` on."""
    stride = layout.alternative_count * LANE_COUNT
    total, product = fill_tile(0, 1), fill_tile(1, 1)
    for trip in range(0, size, TILE_SIZE):
        peak = fill_tile(-3e38, TILE_SIZE)
        for j in range(layout.alternative_count):
            fixed = work.fixed_utilities + ((trip * layout.alternative_count + j) * WIDTH + lane)
            utility = load_tile(fixed, TILE_SIZE, layout.alternative_count * WIDTH)
            start, stop = layout.term_starts[j], layout.random_stops[j]
            utility = _add_terms(
                layout, utility, block + trip, start, stop, coefficients + lane, WIDTH
            )
            store_tile(work.probabilities + j * LANE_COUNT, stride, utility)
            peak = maximum(peak, utility)
        chosen, denominator = _exponentiate_utilities(
            layout, block + trip, work.probabilities, peak
        )
        total += chosen
        product *= multiply_vectors(denominator)
    return total - log(product)


@compile_function
def _select_candidate(layout: Layout, work: Workspace, candidate: int) -> None:
    """Copy one candidate's coefficients for `_evaluate_draw_logits`, with draws in lanes."""
    random_count = layout.random_count
    for k in range(random_count, layout.coefficient_count):
        work.coefficients[k] = work.locations[k * WIDTH + candidate]
    for draw in range(work.draw_count):
        source = work.draw_coefficients + (draw * random_count * WIDTH + candidate)
        first_index = draw // LANE_COUNT * random_count * LANE_COUNT + draw % LANE_COUNT
        for k in range(random_count):
            work.selected_draws[first_index + k * LANE_COUNT] = source[k * WIDTH]


@compile_function
def _evaluate_draw_logits(
    layout: Layout, work: Workspace, block: Pointer, size: int, first_draw: int, totals: Pointer
) -> None:
    """Compute the selected candidate's probabilities, log-likelihood and gradient at 16 draws."""
    stride = layout.alternative_count * LANE_COUNT
    coefficients = work.selected_draws + first_draw * layout.random_count
    gradients = work.draw_gradients + first_draw * layout.random_count
    total, product = fill_tile(0, 1), fill_tile(1, 1)
    for trip in range(0, size, TILE_SIZE):
        trips, values = block + trip, work.probabilities + trip * stride
        peak = fill_tile(-3e38, TILE_SIZE)
        for j in range(layout.alternative_count):
            utility = broadcast_tile(work.base_utilities + (j * BLOCK_SIZE + trip), TILE_SIZE, 1)
            start, stop = layout.term_starts[j], layout.random_stops[j]
            utility = _add_terms(layout, utility, trips, start, stop, coefficients, LANE_COUNT)
            store_tile(values + j * LANE_COUNT, stride, utility)
            peak = maximum(peak, utility)
        chosen, denominator = _exponentiate_utilities(layout, trips, values, peak)
        total += chosen
        product *= multiply_vectors(denominator)
        reciprocal = 1 / denominator
        for j in range(layout.alternative_count):
            probability = load_tile(values + j * LANE_COUNT, TILE_SIZE, stride) * reciprocal
            store_tile(values + j * LANE_COUNT, stride, probability)
            for term in range(layout.term_starts[j], layout.random_stops[j]):
                features = broadcast_tile(trips + layout.term_offsets[term], TILE_SIZE, 1)
                expected = add_vectors(probability * features)
                add_to_vector(gradients, layout.term_coefficients[term], 0 - expected)
    store_vector(work.lane_values, 0, total - log(product))
    for lane in range(LANE_COUNT):
        totals[first_draw + lane] += work.lane_values[lane]


@compile_function
def _fold_constant_terms(layout: Layout, work: Workspace, constants: Pointer) -> None:
    """Sum the changes of terms that all of a diary's trips share, and list the other terms.

    Both give the logarithm in base 2 of the odds against alternative 0.
    """
    count = 0
    for j in range(layout.alternative_count):
        scale = _LOG2_E if j else -_LOG2_E
        total = fill_tile(0, WIDE)
        for term in range(layout.term_starts[j], layout.parameter_stops[j]):
            change = scale * load_wide(work.changes, layout.term_coefficients[term])
            if math.isnan(constants[term - j]):
                work.varying_offsets[count] = layout.term_offsets[term]
                store_wide(work.varying_changes, count, change)
                count += 1
            else:
                total += constants[term - j] * change
        store_wide(work.constant_changes, j, total)
        work.varying_starts[j + 1] = count


@inline_function
def _add_changes(work: Workspace, total: Tile, trips: Pointer, j: int, lane: int) -> Tile:
    total += load_lanes(work.constant_changes, j, lane)
    for term in range(work.varying_starts[j], work.varying_starts[j + 1]):
        features = broadcast_tile(trips + work.varying_offsets[term], TILE_SIZE, 1)
        total += features * load_lanes(work.varying_changes, term, lane)
    return total


@compile_function
def _compute_odds_changes(layout: Layout, work: Workspace, block: Pointer, size: int) -> float:
    """Compute the change in each alternative's odds against alternative 0, by candidate.

    Returns a bound on the magnitude of the base-2 logarithm of the block's product of ratios.
    """
    bound, zero = fill_tile(0, 1), fill_tile(0, TILE_SIZE)
    for lane in range(0, work.lane_count, LANE_COUNT):
        lane_bound = fill_tile(0, 1)
        for trip in range(0, size, TILE_SIZE):
            trips, odds = block + trip, work.odds_changes + (lane * BLOCK_SIZE + trip * LANE_COUNT)
            reference = _add_changes(work, zero, trips, 0, lane)
            for j in range(1, layout.alternative_count):
                change = _add_changes(work, reference, trips, j, lane)
                store_tile(odds + j * BLOCK_SIZE * WIDTH, LANE_COUNT, exp2(change))
                lane_bound += add_vectors(absolute(change))
        bound = maximum(bound, lane_bound)
    return float(maximize_lanes(bound))


@compile_function
def _add_residuals(layout: Layout, work: Workspace) -> None:
    random_count = layout.random_count
    for k in range(random_count):
        change = load_wide(work.gradient_changes, k)
        for m in range(random_count):
            change -= work.information[k * random_count + m] * load_wide(work.changes, m)
        store_wide(work.gradient_changes, k, change)
    for lane in range(0, work.lane_count, LANE_COUNT):
        for draw in range(0, work.draw_count, TILE_SIZE):
            first_index = draw // LANE_COUNT * random_count * LANE_COUNT + draw % LANE_COUNT
            log_ratios = work.log_ratios + (draw * WIDTH + lane)
            total = load_tile(log_ratios, TILE_SIZE, WIDTH)
            for k in range(random_count):
                index = first_index + k * LANE_COUNT
                coefficients = work.draw_coefficients + ((draw * random_count + k) * WIDTH + lane)
                residual = load_tile(coefficients, TILE_SIZE, random_count * WIDTH)
                residual -= broadcast_tile(work.selected_draws + index, TILE_SIZE, 1)
                residual -= load_lanes(work.changes, k, lane)
                store_draw_tile(work.by_coefficient, k, residual)
                information = work.information + k * random_count
                slope = broadcast_tile(work.draw_gradients + index, TILE_SIZE, 1)
                slope += load_lanes(work.gradient_changes, k, lane)
                slope -= 0.5 * information[k] * residual
                for m in range(k):
                    slope -= information[m] * load_draw_tile(work.by_coefficient, m)
                total += slope * residual
            store_tile(log_ratios, WIDTH, total)
