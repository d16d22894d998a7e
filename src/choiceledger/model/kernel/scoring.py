"""The kernel's entry point: scores 64 candidates for each of a list of residents."""

import math
import zlib
from pathlib import Path
from typing import Any, NamedTuple

from numba import njit

from choiceledger.model.kernel.draws import draw_uniform, generate_draws
from choiceledger.model.kernel.proposals import fit_proposals, transform_draws
from choiceledger.model.kernel.simd import (
    Pointer,
    absolute,
    compile_function,
    exp,
    fill_tile,
    get_pointers,
    log,
    maximum,
)
from choiceledger.model.kernel.trips import (
    add_direct_log_likelihoods,
    add_factorized_log_likelihoods,
    replace_log_ratios,
)
from choiceledger.model.kernel.workspace import (
    WIDE,
    WIDTH,
    Layout,
    Workspace,
    load_wide,
    store_wide,
)

# The factorized loop serves candidates that rescale no posterior by more than this fraction,
_MAX_SCALE_CHANGE = 0.35
# unless the rescaling changes the log-likelihood by less than about half of this.
_NEGLIGIBLE_RESIDUAL = 1e-5
# Other candidates are evaluated one by one. Beyond this share, the direct loop is used for all.
_MAX_DISTANT_SHARE = 0.25


class Residents(NamedTuple):
    """Trips and sampler state, by row."""

    blocks: Pointer
    block_offsets: Pointer
    trip_counts: Pointer
    attribute_totals: Pointer  # (resident_count, 2, C): `Design.compute_attribute_totals`.
    constant_attributes: Pointer  # `Design.find_constant_attributes`.
    attribute_scales: Pointer  # (resident_count, C - 1): standard deviations within a trip.
    expansions: Pointer  # (resident_count, expansion_length); NaN before the first query.
    modes: Pointer  # (resident_count, K)
    retained_draws: Pointer  # (resident_count, K): quantiles; NaN before the first query.


class Batch(NamedTuple):
    """The inputs and outputs of one call, by position in `rows`."""

    row_count: int
    may_factorize: bool  # Requires a multiple of 16 draws.
    rows: Pointer
    random_states: Pointer
    differences: Pointer  # (row_count, WIDTH)
    log_likelihoods: Pointer


@compile_function
def _count_distant_candidates(layout: Layout, work: Workspace) -> int:
    """Fill in work.distances, and return the number of positive ones."""
    distances = fill_tile(0, WIDE)
    for k in range(layout.random_count):
        diagonal = k * layout.random_count + k
        scale = load_wide(work.spreads, k) * load_wide(work.factor, diagonal)
        if layout.exponential_signs[k]:
            scale *= absolute(load_wide(work.centres, k))
        store_wide(work.lane_values, 0, scale)
        negligible_change = math.sqrt(_NEGLIGIBLE_RESIDUAL / abs(work.information[diagonal]))
        limit = max(_MAX_SCALE_CHANGE * work.lane_values[0], negligible_change)
        distances = maximum(absolute(scale - work.lane_values[0]) - limit, distances)
    store_wide(work.distances, 0, distances)
    count = 0
    for candidate in range(WIDTH):
        count += work.distances[candidate] > 0
    return count


@compile_function
def _compute_log_weights(
    layout: Layout, work: Workspace, residents: Residents, batch: Batch, index: int, factorize: bool
) -> bool:
    row, random_count = batch.rows[index], layout.random_count
    retained = residents.retained_draws + row * random_count
    generate_draws(work, random_count, retained, batch.random_states + index)
    transform_draws(layout, work)
    blocks = residents.blocks + residents.block_offsets[row] * layout.block_length
    trip_count = residents.trip_counts[row]
    for draw in range(work.draw_count):
        work.log_likelihoods[draw] = 0
        store_wide(work.log_ratios, draw, fill_tile(0, WIDE))
    if not factorize:
        add_direct_log_likelihoods(layout, work, blocks, trip_count)
        return True
    constants = residents.constant_attributes + row * layout.term_count
    if not add_factorized_log_likelihoods(layout, work, blocks, trip_count, constants):
        return False
    for candidate in range(work.lane_count):
        if work.distances[candidate] > 0:
            replace_log_ratios(layout, work, blocks, trip_count, candidate)
    return True


@compile_function
def _reduce_log_weights(work: Workspace, batch: Batch, index: int) -> int:
    """Write a resident's results, and return a draw chosen by its weight under candidate 0."""
    draw_count, weights = work.draw_count, work.log_ratios  # Overwritten in two passes.
    shared_peak = -math.inf
    for draw in range(draw_count):
        work.shared_log_weights[draw] += work.log_likelihoods[draw]
        shared_peak = max(shared_peak, work.shared_log_weights[draw])
    peak = fill_tile(-3e38, WIDE)
    for draw in range(draw_count):
        log_weight = load_wide(work.log_priors, draw) + load_wide(work.log_ratios, draw)
        log_weight += work.shared_log_weights[draw] - shared_peak
        store_wide(weights, draw, log_weight)
        peak = maximum(peak, log_weight)
    # Summing differences from candidate 0 keeps their rounding errors in proportion to them.
    total, total_change = 0.0, fill_tile(0, WIDE)
    for draw in range(draw_count):
        store_wide(weights, draw, exp(load_wide(weights, draw) - peak))
        total += weights[draw * WIDTH]
        total_change += load_wide(weights, draw) - weights[draw * WIDTH]
    store_wide(work.lane_values, 0, peak)
    batch.log_likelihoods[index] = shared_peak + work.lane_values[0] + math.log(total)
    log_ratio = log(1 + total_change / total) + 0 * total_change  # log drops a NaN.
    store_wide(batch.differences, index, peak - work.lane_values[0] + log_ratio)
    remainder, selected = draw_uniform(batch.random_states + index) * total, 0
    for draw in range(draw_count - 1):
        remainder -= weights[draw * WIDTH]
        selected += remainder > 0
    return selected


@compile_function
def _score_resident(
    layout: Layout, work: Workspace, residents: Residents, batch: Batch, index: int
) -> None:
    row, random_count = batch.rows[index], layout.random_count
    retained = residents.retained_draws + row * random_count
    pass_count = 1
    if random_count:
        totals = residents.attribute_totals + 2 * row * layout.coefficient_count
        for k in range(layout.coefficient_count):
            work.chosen_totals[k] = totals[k]
            work.relative_totals[k] = totals[layout.coefficient_count + k]
        first_block = residents.block_offsets[row]
        blocks = residents.blocks + first_block * layout.block_length
        block_count = residents.block_offsets[row + 1] - first_block
        scales = residents.attribute_scales + row * (layout.coefficient_count - 1)
        saved = residents.expansions + row * layout.expansion_length
        mode = residents.modes + row * random_count
        fit_proposals(layout, work, blocks, block_count, scales, saved, mode)
        # Without a retained draw, a first pass supplies one.
        pass_count += math.isnan(retained[0])
    factorize = batch.may_factorize and (
        _count_distant_candidates(layout, work) <= _MAX_DISTANT_SHARE * work.lane_count
    )
    while pass_count:
        if _compute_log_weights(layout, work, residents, batch, index, factorize):
            selected = _reduce_log_weights(work, batch, index)
            for k in range(random_count):
                retained[k] = work.quantiles[selected * random_count + k]
            pass_count -= 1
        else:
            factorize = False


def _create_entry_point() -> Any:
    # Numba's cache key covers this file and closure variables, but not the functions that other
    # files define. The digest keeps an upgrade or an edit from running stale machine code.
    sources = b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py")))
    source_digest = zlib.crc32(sources)

    def score_residents(layout: Layout, work: Workspace, residents: Residents, batch: Batch) -> int:
        """Fill in the batch's outputs. A resident's depend on no other resident's data or state."""
        pointers = (
            get_pointers(layout),
            get_pointers(work),
            get_pointers(residents),
            get_pointers(batch),
        )
        for index in range(batch.row_count):
            if residents.trip_counts[batch.rows[index]]:
                _score_resident(*pointers, index)
        return source_digest

    return njit(cache=True, nogil=True, error_model="numpy")(score_residents)


score_residents = _create_entry_point()
