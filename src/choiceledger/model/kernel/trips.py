"""The loops over trips. Each adds log P(diary | candidate, draw) to the log-weights.

The direct loop evaluates every logit in the log domain. The factorized loop is several times
faster: it splits a candidate's coefficients at a draw into candidate 0's coefficients at that
draw, a change that all draws share, and a small residual. Without the residual,

    P(trip | candidate 0) / P(trip | candidate) = sum over j of
        probability[trip, j, draw] * odds_change[trip, j, candidate] / odds_change[chosen],

which needs no exponential per (trip, candidate, draw). The residual enters by a second-order
expansion whose first order is exact, so both loops give the same slopes.
"""

from choiceledger.model.kernel.proposals import compute_base_utilities
from choiceledger.model.kernel.simd import (
    HAS_AVX512,
    LANE_COUNT,
    Pointer,
    Tile,
    absolute,
    add_vectors,
    broadcast_tile,
    compile_function,
    exp,
    exp_bounded,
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
    WIDE,
    WIDTH,
    Layout,
    Workspace,
    add_to_vector,
    load_vector,
    load_wide,
    store_vector,
    store_wide,
)

_TRIP_TILE = 8 if HAS_AVX512 else 4
_DRAW_TILE = 4
# The logarithm of a running product stays within this bound, and so within float32.
_MAX_LOG_PRODUCT = 85.0


@compile_function
def add_direct_log_likelihoods(
    layout: Layout, work: Workspace, blocks: Pointer, trip_count: int
) -> None:
    trip_stride = layout.alternative_count * WIDTH
    for first_trip in range(0, trip_count, BLOCK_SIZE):
        block = blocks + first_trip // BLOCK_SIZE * layout.block_length
        size = min(BLOCK_SIZE, trip_count - first_trip)
        for trip in range(0, size, _TRIP_TILE):
            for lane in range(0, work.lane_count, LANE_COUNT):
                for j in range(layout.alternative_count):
                    utility = _add_terms(
                        layout,
                        fill_tile(0, _TRIP_TILE),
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
            work.shared_log_weights[draw] += work.lane_values[0]
            change = load_wide(work.lane_values, 0) - work.lane_values[0]
            store_wide(work.log_weights, draw, load_wide(work.log_weights, draw) + change)


@compile_function
def add_factorized_log_likelihoods(
    layout: Layout, work: Workspace, blocks: Pointer, trip_count: int
) -> bool:
    """Return False, leaving the log-weights invalid, if utilities differ too much for float32."""
    random_count = layout.random_count
    for k in range(random_count):
        store_wide(work.changes, k, load_wide(work.centres, k) - work.centres[k * WIDTH])
        for draw in range(work.draw_count):
            index = (draw // LANE_COUNT * random_count + k) * LANE_COUNT + draw % LANE_COUNT
            work.incumbent_draws[index] = work.draw_coefficients[(draw * random_count + k) * WIDTH]
            work.draw_gradients[index] = work.chosen_totals[k]
    chosen_changes = fill_tile(0, WIDE)
    for k in range(layout.coefficient_count - 1):
        chosen_changes += work.relative_totals[k] * load_wide(work.changes, k)
    for draw in range(work.draw_count):
        store_wide(work.log_weights, draw, load_wide(work.log_weights, draw) + chosen_changes)
        store_wide(work.products, draw, fill_tile(1, WIDE))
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
            _flush_products(work)
            product_bound = 0.0
        product_bound += block_bound
        compute_base_utilities(layout, work, block, layout.random_stops)
        for first_draw in range(0, work.draw_count, LANE_COUNT):
            _evaluate_incumbent_logits(layout, work, block, size, first_draw)
            _multiply_ratios(layout, work, size, work.products + first_draw * WIDTH)
    _flush_products(work)
    _add_residuals(layout, work)
    return True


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
        features = broadcast_tile(trips + layout.term_offsets[term], _TRIP_TILE, 1)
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
    for trip in range(_TRIP_TILE):
        total += load_vector(values + trip * stride, int(chosen[trip]))
    denominator = fill_tile(0, _TRIP_TILE)
    for j in range(layout.alternative_count):
        odds = exp(load_tile(values + j * LANE_COUNT, _TRIP_TILE, stride) - peak)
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
    for trip in range(0, size, _TRIP_TILE):
        peak = fill_tile(-3e38, _TRIP_TILE)
        for j in range(layout.alternative_count):
            fixed = work.fixed_utilities + ((trip * layout.alternative_count + j) * WIDTH + lane)
            utility = load_tile(fixed, _TRIP_TILE, layout.alternative_count * WIDTH)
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
def _evaluate_incumbent_logits(
    layout: Layout, work: Workspace, block: Pointer, size: int, first_draw: int
) -> None:
    """Compute candidate 0's probabilities, log-likelihood and gradient at 16 draws."""
    stride = layout.alternative_count * LANE_COUNT
    coefficients = work.incumbent_draws + first_draw * layout.random_count
    gradients = work.draw_gradients + first_draw * layout.random_count
    total, product = fill_tile(0, 1), fill_tile(1, 1)
    for trip in range(0, size, _TRIP_TILE):
        trips, values = block + trip, work.probabilities + trip * stride
        peak = fill_tile(-3e38, _TRIP_TILE)
        for j in range(layout.alternative_count):
            utility = broadcast_tile(work.base_utilities + (j * BLOCK_SIZE + trip), _TRIP_TILE, 1)
            start, stop = layout.term_starts[j], layout.random_stops[j]
            utility = _add_terms(layout, utility, trips, start, stop, coefficients, LANE_COUNT)
            store_tile(values + j * LANE_COUNT, stride, utility)
            peak = maximum(peak, utility)
        chosen, denominator = _exponentiate_utilities(layout, trips, values, peak)
        total += chosen
        product *= multiply_vectors(denominator)
        reciprocal = 1 / denominator
        for j in range(layout.alternative_count):
            probability = load_tile(values + j * LANE_COUNT, _TRIP_TILE, stride) * reciprocal
            store_tile(values + j * LANE_COUNT, stride, probability)
            for term in range(layout.term_starts[j], layout.random_stops[j]):
                features = broadcast_tile(trips + layout.term_offsets[term], _TRIP_TILE, 1)
                expected = add_vectors(probability * features)
                add_to_vector(gradients, layout.term_coefficients[term], 0 - expected)
    store_vector(work.lane_values, 0, total - log(product))
    for lane in range(LANE_COUNT):
        work.shared_log_weights[first_draw + lane] += work.lane_values[lane]


@compile_function
def _compute_odds_changes(layout: Layout, work: Workspace, block: Pointer, size: int) -> float:
    """Compute the change in each alternative's odds against alternative 0, by candidate.

    Returns a bound on the magnitude of the logarithm of the block's product of ratios.
    """
    stride = layout.alternative_count * WIDTH
    bound, zero = fill_tile(0, 1), fill_tile(0, _TRIP_TILE)
    for lane in range(0, work.lane_count, LANE_COUNT):
        lane_bound, changes = fill_tile(0, 1), work.changes + lane
        for trip in range(0, size, _TRIP_TILE):
            trips, odds = block + trip, work.fixed_utilities + (trip * stride + lane)
            stop = layout.parameter_stops[0]
            reference = 0 - _add_terms(layout, zero, trips, 0, stop, changes, WIDTH)
            for j in range(1, layout.alternative_count):
                start, stop = layout.term_starts[j], layout.parameter_stops[j]
                change = _add_terms(layout, reference, trips, start, stop, changes, WIDTH)
                store_tile(odds + j * WIDTH, stride, exp_bounded(change))
                lane_bound += add_vectors(absolute(change))
        bound = maximum(bound, lane_bound)
    return float(maximize_lanes(bound))


@compile_function
def _multiply_ratios(layout: Layout, work: Workspace, size: int, products: Pointer) -> None:
    """The innermost loop: one multiply-add per (trip, alternative, candidate, draw)."""
    alternative_count = layout.alternative_count
    for lane in range(0, work.lane_count, 2 * LANE_COUNT):
        for draw in range(0, LANE_COUNT, _DRAW_TILE):
            target = products + (draw * WIDTH + lane)
            low_product = load_tile(target, _DRAW_TILE, WIDTH)
            high_product = load_tile(target + LANE_COUNT, _DRAW_TILE, WIDTH)
            probabilities, odds = work.probabilities + draw, work.fixed_utilities + lane
            for _ in range(size):
                low = high = broadcast_tile(probabilities, _DRAW_TILE, 1)
                for j in range(1, alternative_count):
                    probability = broadcast_tile(probabilities + j * LANE_COUNT, _DRAW_TILE, 1)
                    low += probability * load_vector(odds + j * WIDTH, 0)
                    high += probability * load_vector(odds + j * WIDTH, 1)
                low_product *= low
                high_product *= high
                probabilities = probabilities + alternative_count * LANE_COUNT
                odds = odds + alternative_count * WIDTH
            store_tile(target, WIDTH, low_product)
            store_tile(target + LANE_COUNT, WIDTH, high_product)


@compile_function
def _flush_products(work: Workspace) -> None:
    for draw in range(work.draw_count):
        change = log(load_wide(work.products, draw))
        store_wide(work.log_weights, draw, load_wide(work.log_weights, draw) - change)
        store_wide(work.products, draw, fill_tile(1, WIDE))


@compile_function
def _add_residuals(layout: Layout, work: Workspace) -> None:
    random_count = layout.random_count
    for k in range(random_count):
        change = load_wide(work.gradient_changes, k)
        for m in range(random_count):
            change -= work.information[k * random_count + m] * load_wide(work.changes, m)
        store_wide(work.gradient_changes, k, change)
    for draw in range(work.draw_count):
        coefficients = work.draw_coefficients + draw * random_count * WIDTH
        first_index = draw // LANE_COUNT * random_count * LANE_COUNT + draw % LANE_COUNT
        total = load_wide(work.log_weights, draw)
        for k in range(random_count):
            index = first_index + k * LANE_COUNT
            residual = load_wide(coefficients, k) - work.incumbent_draws[index]
            residual -= load_wide(work.changes, k)
            store_wide(work.by_coefficient, k, residual)
            information = work.information + k * random_count
            slope = load_wide(work.gradient_changes, k) + work.draw_gradients[index]
            slope -= 0.5 * information[k] * residual
            for m in range(k):
                slope -= information[m] * load_wide(work.by_coefficient, m)
            total += slope * residual
        store_wide(work.log_weights, draw, total)
