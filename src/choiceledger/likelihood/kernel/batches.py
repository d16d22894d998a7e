"""The kernel's entry point: divides residents into packs, and evaluates each pack."""

import functools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.compilation import compile_cached
from choiceledger.likelihood.kernel.anchors import evaluate_probes
from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    allocate_array,
    create_arena,
    flatten_matrix,
)
from choiceledger.likelihood.kernel.differences import compute_differences
from choiceledger.likelihood.kernel.expansion import expand_log_likelihood
from choiceledger.likelihood.kernel.laplace import find_mode
from choiceledger.likelihood.kernel.packs import (
    Pack,
    TripTable,
    add_log_likelihoods,
    compute_log_odds,
    load_pack,
    load_resident_values,
    store_resident_values,
)
from choiceledger.likelihood.kernel.posterior import (
    Candidates,
    Points,
    compute_coefficients,
    create_posterior,
)
from choiceledger.likelihood.kernel.probes import Probes
from choiceledger.likelihood.kernel.proposal import fit_proposal
from choiceledger.likelihood.kernel.sampling import (
    DRAW_BATCH_SIZE,
    resample_retained_point,
    sample_posterior,
)
from choiceledger.likelihood.kernel.simd import (
    LANE_COUNT,
    TILE_SIZE,
    Vector,
    compile_function,
    select_greater,
    sum_lane_groups,
)
from choiceledger.likelihood.kernel.trip_sums import CHUNK_TRIP_COUNT
from choiceledger.likelihood.subnormals import flush_subnormals


class SamplingPlan(NamedTuple):
    """Each resident's work. It depends on that resident's stored length, and on no other diary."""

    group_sizes: NDArray[np.int64]
    draw_counts: NDArray[np.int64]  # 0 if no coefficient varies: the likelihood is that at z = 0.
    subsample_sizes: NDArray[np.int64]  # The draws for probes or a Hessian; 0 for scores alone.
    iteration_counts: NDArray[np.int64]  # Of Newton's method, by candidate.
    warm_up_counts: NDArray[np.int64]  # Passes that only move the retained point.
    second_iteration_count: int  # For a second mode; equal for all residents.


class Batch(NamedTuple):
    """The inputs and outputs of one call. From `sampling_plan` on, a row is a resident."""

    candidates: Candidates
    probes: Probes  # Around candidate 0.
    is_expansion: bool
    shifts: NDArray[np.float32]  # From `compute_shifts`, last pass first.
    order: NDArray[np.int64]  # By descending stored length, so that packs need little padding.
    rows: NDArray[np.int64]  # The residents' rows in the table, in that order.
    sampling_plan: SamplingPlan
    # The number of usable trips, then a copy of the iteration counts.
    counts: NDArray[np.float32]
    # A variate in [0, 1) for each pass, last pass first; 0 for a pass that the resident skips.
    uniforms: NDArray[np.float32]
    retained: NDArray[np.float32]  # A point's coordinates; updated under candidate 0.
    modes: NDArray[np.float32]  # K values of z by candidate. Newton's method starts there.
    log_likelihoods: NDArray[np.float32]  # By candidate.
    # The flattened result of `expand_log_likelihood` if is_expansion, else of `evaluate_probes`.
    probe_results: NDArray[np.float32]


def evaluate_batch(table: TripTable, batch: Batch) -> None:
    """Fill in the batch's outputs. A resident's depend on no other resident's data or state.

    They are zeros without usable trips, or if any is not finite.
    """
    arena = create_arena(_bound_vector_count(table, batch))
    with flush_subnormals():
        evaluate_packs(table, batch, arena)


def _bound_vector_count(table: TripTable, batch: Batch) -> int:
    """Return an upper bound on the scratch memory of one pack."""
    random_count, alternative_count, _ = table.random_terms.term_ranges.shape
    sampling_plan, size = (
        batch.sampling_plan,
        max(batch.probes.loadings.shape) + 3 * random_count + 16,
    )
    lengths = table.offsets[batch.rows + 1] - table.offsets[batch.rows]
    per_trip = table.values.shape[1] + alternative_count * (random_count + DRAW_BATCH_SIZE + 3)
    per_factor = alternative_count * (CHUNK_TRIP_COUNT + TILE_SIZE)
    counts = sampling_plan.draw_counts * (5 * random_count + 8) + sampling_plan.subsample_sizes * (
        per_factor + 3 * size + random_count * (random_count + 10)
    )
    trip_count = (lengths // sampling_plan.group_sizes[batch.order]).max(initial=0) + 3 * TILE_SIZE
    per_probe = 4 * per_factor + 8 * size if batch.is_expansion else 2 * per_factor + size
    per_probe_draw = (random_count + 1) * size + alternative_count * TILE_SIZE * (TILE_SIZE + 5)
    axis_count = batch.probes.axis_count + TILE_SIZE
    per_probe_draw += axis_count * (axis_count + alternative_count * TILE_SIZE + random_count)
    per_pair = 3 + sampling_plan.subsample_sizes.max(initial=1)
    probe_draw_count = min(sampling_plan.subsample_sizes.max(initial=1), DRAW_BATCH_SIZE)
    return int(
        trip_count * per_trip
        + counts.max(initial=0)
        + size * per_probe
        + probe_draw_count * per_probe_draw
        + len(batch.probes.pairs) * per_pair
        + batch.modes.shape[1]
    )


@compile_function
def _find_pack_stop(sampling_plan: SamplingPlan, order: NDArray[np.int64], start: int) -> int:
    """A pack's residents have the same group size and numbers of draws."""
    first = order[start]
    limit = min(start + LANE_COUNT // sampling_plan.group_sizes[first], len(order))
    for stop in range(start + 1, limit):
        for counts in (
            sampling_plan.group_sizes,
            sampling_plan.draw_counts,
            sampling_plan.subsample_sizes,
        ):
            if counts[order[stop]] != counts[first]:
                return stop
    return int(limit)


@compile_function
def _find_maximum(counts: NDArray[np.int64], indexes: NDArray[np.int64]) -> int:
    result = 0
    for index in indexes:
        result = max(result, counts[index])
    return result


@compile_function
def _clear_invalid_lanes(trip_counts: Vector, log_likelihoods: Array, expansion: Array) -> None:
    for values in (log_likelihoods, expansion):
        for index in range(len(values)):
            trip_counts += 0 * values[index]  # NaN unless the value is finite.
    for values in (log_likelihoods, expansion):
        for index in range(len(values)):
            values[index] = select_greater(trip_counts, 0, values[index], 0)


@compile_function
def _evaluate_pack(
    table: TripTable,
    batch: Batch,
    arena: Arena,
    indexes: NDArray[np.int64],
    rows: NDArray[np.int64],
) -> None:
    pack = load_pack(table, arena, rows, batch.sampling_plan.group_sizes[indexes[0]])
    counts = load_resident_values(pack, batch.counts, indexes)
    log_likelihoods = allocate_array(arena, (len(batch.candidates.locations),), 1)
    probe_results = allocate_array(arena, (batch.probe_results.shape[1],), 1)
    if batch.sampling_plan.draw_counts[indexes[0]]:
        attributes = compute_log_odds(pack, table.random_terms, 0.0)
        _integrate_pack(
            pack, batch, indexes, attributes, counts[1:], log_likelihoods, probe_results
        )
    else:
        _evaluate_fixed_coefficients(pack, batch, log_likelihoods, probe_results)
    _clear_invalid_lanes(counts[0], log_likelihoods, probe_results)
    store_resident_values(pack, log_likelihoods, batch.log_likelihoods, indexes)
    store_resident_values(pack, probe_results, batch.probe_results, indexes)


@compile_function
def _copy_vectors(source: Array, target: Array) -> None:
    for index in range(len(target)):
        target[index] = source[index]


@compile_function
def _evaluate_fixed_coefficients(
    pack: Pack, batch: Batch, log_likelihoods: Array, probe_results: Array
) -> None:
    add_log_likelihoods(pack, batch.candidates.medians, log_likelihoods)
    for candidate in range(len(log_likelihoods)):
        log_likelihoods[candidate] = sum_lane_groups(log_likelihoods[candidate], pack.group_size)
    if not len(probe_results):
        return
    arena, random_count = pack.arena, len(pack.table.exponential_signs)
    arrays, weights = allocate_array(arena, (3, 1, random_count), 1), allocate_array(arena, (1,), 1)
    point, weights[0] = Points(arrays[0], arrays[1], arrays[2]), 1
    zeros = allocate_array(arena, (len(batch.probes.loadings), random_count), 1)
    attributes = compute_log_odds(pack, pack.table.random_terms, 0.0)
    posterior = create_posterior(pack, attributes, batch.candidates, np.int64(0))
    compute_coefficients(posterior, point)
    differences = compute_differences(
        pack, posterior, batch.probes, point, weights, zeros[0], zeros[0], zeros
    )
    _copy_vectors(differences, probe_results)


@compile_function
def _integrate_pack(
    pack: Pack,
    batch: Batch,
    indexes: NDArray[np.int64],
    attributes: Array,
    iteration_counts: Array,
    log_likelihoods: Array,
    probe_results: Array,
) -> None:
    arena, sampling_plan, random_count = (
        pack.arena,
        batch.sampling_plan,
        len(pack.table.exponential_signs),
    )
    draw_count, size = (
        sampling_plan.draw_counts[indexes[0]],
        sampling_plan.subsample_sizes[indexes[0]],
    )
    uniforms = load_resident_values(pack, batch.uniforms, indexes)
    retained = load_resident_values(pack, batch.retained, indexes)
    modes = load_resident_values(pack, batch.modes, indexes)
    first_weights = allocate_array(arena, (draw_count,), 1)
    candidate_cursor = arena.cursor[0]
    for candidate in range(len(log_likelihoods)):
        arena.cursor[0] = candidate_cursor
        posterior = create_posterior(pack, attributes, batch.candidates, candidate)
        start = modes[candidate * random_count :][:random_count]
        iteration_count = _find_maximum(sampling_plan.iteration_counts[:, candidate], indexes)
        mode = find_mode(arena, posterior, start, iteration_count, iteration_counts[candidate])
        proposal = fit_proposal(
            arena, posterior, mode, draw_count, sampling_plan.second_iteration_count
        )
        pass_cursor = arena.cursor[0]
        _copy_vectors(proposal.first.mode, start)
        has_probes = len(probe_results) > 0 and not candidate
        warm_up_count = 0 if candidate else _find_maximum(sampling_plan.warm_up_counts, indexes)
        for remaining_count in range(warm_up_count, -1, -1):
            arena.cursor[0] = pass_cursor
            shifts = batch.shifts[remaining_count][:draw_count]
            has_derivatives = has_probes and not remaining_count
            sample = sample_posterior(arena, posterior, proposal, shifts, retained, has_derivatives)
            if remaining_count:
                resample_retained_point(sample.weights, shifts, uniforms[remaining_count], retained)
        log_likelihoods[candidate] = sample.log_likelihood
        if not candidate:
            _copy_vectors(sample.weights, first_weights)
        if has_probes:
            arguments = pack, posterior, mode, sample, batch.probes, size, uniforms[0]
            if batch.is_expansion:
                _copy_vectors(flatten_matrix(expand_log_likelihood(*arguments)), probe_results)
            else:
                _copy_vectors(evaluate_probes(*arguments), probe_results)
    resample_retained_point(first_weights, shifts, uniforms[0], retained)
    store_resident_values(pack, retained, batch.retained, indexes)
    store_resident_values(pack, modes, batch.modes, indexes)


@functools.partial(compile_cached, nogil=True, error_model="numpy", no_cfunc_wrapper=True)
def evaluate_packs(table: TripTable, batch: Batch, arena: Arena) -> None:
    cursor, start = arena.cursor[0], np.int64(0)
    while start < len(batch.order):
        stop = _find_pack_stop(batch.sampling_plan, batch.order, start)
        _evaluate_pack(table, batch, arena, batch.order[start:stop], batch.rows[start:stop])
        arena.cursor[0], start = cursor, stop
