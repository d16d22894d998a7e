"""Evaluates candidate parameter sets against each resident's diary."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.base.query_caches import cache_per_query
from choiceledger.base.transactions import defer_update
from choiceledger.likelihood.interface import MAX_SINGLE_DRAW_COUNT, LogLikelihoods
from choiceledger.likelihood.kernel.batches import Batch, SamplingPlan, evaluate_batch
from choiceledger.likelihood.kernel.packs import build_trip_table, convert_to_float32
from choiceledger.likelihood.kernel.posterior import Candidates, build_candidates
from choiceledger.likelihood.kernel.probes import Probes, build_probes, find_normal_constants
from choiceledger.likelihood.kernel.sampling import (
    MAX_DRAW_COUNT,
    compute_shifts,
    draw_coordinates,
    draw_scrambles,
)
from choiceledger.likelihood.kernel.simd import LANE_COUNT
from choiceledger.likelihood.mode_cache import ModeCache
from choiceledger.model.data.design import Terms, build_design, build_terms
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import Model

# A longer diary is divided among several lanes.
_MAX_LANE_TRIP_COUNT = 128
# Short diaries are cheap and their posteriors skewed. Between these stored lengths, the draws
# double as the length halves.
_SHORT_TRIP_COUNT = 16
_LONG_TRIP_COUNT = 128
# A wide distribution cuts posteriors off sharply. So the draws grow, up to this factor, with the
# sum of the lognormal variances or the ratio of a normal constant's variance to the logistic one.
_MAX_WIDTH_FACTOR = 8
_LOGISTIC_VARIANCE = np.pi**2 / 3
# Above this sigma of a lognormal coefficient, Newton's method searches for a second mode.
_MAX_UNIMODAL_SIGMA = 1.0
_SECOND_ITERATION_COUNT = 16
# More random coefficients than this double the draws.
_MAX_LOW_DIMENSION = 6
# Probes are evaluated at one in this many of their anchor's draws.
_SUBSAMPLE_DIVISOR = 4
# If the draws are multiplied by more than this, the subsample grows as the factor's square root.
_MAX_FACTOR_WITHOUT_GROWTH = 2
# Passes that bring a resident's retained point to the posterior before its first use.
_WARM_UP_PASS_COUNT = 2
# From a kept mode, Newton's method takes this fraction of its steps, rounded up.
_KEPT_MODE_STEP_FRACTION = 1 / 5

_Indexes = NDArray[np.int64]


@dataclass(frozen=True)
class Expansion:
    """Per-resident results along the probes d_a = candidates[a] - candidates[0], equally private.

    Attributes:
        log_likelihoods: shape (row_count,), at candidate 0.
        scores: shape (row_count, probe_count), score . d_a.
        negative_hessians: shape (row_count, probe_count, probe_count), d_a' (-H) d_b.
    """

    log_likelihoods: NDArray[np.float64]
    scores: NDArray[np.float64]
    negative_hessians: NDArray[np.float32]


class LikelihoodEvaluator:
    """Holds one node's trips for one model, and each resident's sampler state. Not thread-safe.

    A resident's results depend only on that resident's diary, the calls that `transactions` has
    committed, and `generator`. They are zeros without usable trips, or if any is not finite. A
    simulated log-likelihood is too high by about half its variance. The work depends only on the
    calls and the stored lengths.

    draw_count is the number of draws for a long diary and a narrow distribution. It is rounded up
    to a power of 2, and multiplied for short diaries and wide distributions.

    Attributes:
        trip_counts: usable trips by row.
        skipped_trip_counts: stored trips minus usable trips, by row.
        filtered_trip_counts: the skipped trips whose filter is false, by row. The model excludes
            these on purpose, so only the other skipped trips deserve a warning.
        null_log_likelihoods: by row, with equal probabilities for available alternatives.
        weights: `Design.weights`. No result includes them.
    """

    def __init__(
        self,
        model: Model,
        diaries: Diaries,
        generator: np.random.Generator,
    ) -> None:
        design = build_design(model, diaries, np.float32)
        self._stored_trip_counts = np.diff(diaries.offsets).astype(np.int64)
        self.trip_counts = design.usable_trip_counts
        self.skipped_trip_counts = self._stored_trip_counts - self.trip_counts
        self.filtered_trip_counts = design.filtered_trip_counts
        self.null_log_likelihoods = design.compute_null_log_likelihoods()
        self.weights = design.weights
        self._parameter_count = len(model.parameters)
        self._terms = build_terms(model)
        self._is_normal_constant = find_normal_constants(self._terms)
        self._table = build_trip_table(design, self._terms)
        # A class depends on the diary's own length alone, and so do its draws and its rounding.
        classes = _round_up_to_power_of_2(np.maximum(self._stored_trip_counts, _SHORT_TRIP_COUNT))
        self._group_sizes = np.clip(classes // _MAX_LANE_TRIP_COUNT, 1, LANE_COUNT)
        self._draw_factors = np.maximum(_LONG_TRIP_COUNT // classes, 1)
        self._mode_cache = ModeCache(len(classes), self._terms.random_count)
        self._retained = draw_coordinates(generator, (len(classes), self._terms.random_count + 1))
        self._is_warm = np.full(diaries.resident_count, not self._terms.random_count)
        # A query's random numbers are a function of these seeds and of the committed query count.
        self._seed, self._query_count = int(generator.integers(2**63)), 0
        shape = len(classes), 1 + _WARM_UP_PASS_COUNT
        self._resident_seeds = generator.integers(2**64, size=shape, dtype=np.uint64)

    def score_candidates(
        self,
        candidates: NDArray[np.floating],
        rows: ArrayLike,
        draw_count: int = 16,
        anchors: Sequence[int] = (),
        needs_second_order: bool = True,
    ) -> LogLikelihoods:
        """Evaluate candidates, shape (any count, parameter_count) in reported units, for rows.

        Each anchor is integrated around its own posterior mode, with common random numbers, and
        the other candidates share their anchors' draws. By default every candidate is an anchor.
        """
        self._validate_arguments(candidates, draw_count)
        owners, groups = _group_candidates(len(candidates), tuple(anchors))
        if not _has_deviations(self._terms, _encode_array(candidates)):
            draw_count = 0
        # The control variates cancel the whole first-order error of a subsample of any size.
        subsample_size = max(-(-draw_count // _SUBSAMPLE_DIVISOR), 2) if needs_second_order else 1
        # A candidate's value is that of a column of parts, plus its anchor's total.
        totals = np.empty((np.size(rows), len(candidates)))
        parts: list[NDArray[np.floating]] = [np.zeros((len(totals), 1))]
        columns = np.zeros(len(candidates), np.int64)
        for group, probes in groups:
            totals[:, group], values, positions = self._evaluate_rows(
                candidates[group],
                candidates[probes],
                rows,
                draw_count,
                subsample_size,
                is_expansion=False,
            )
            columns[probes] = sum(part.shape[1] for part in parts) + positions
            parts.append(values)
        differences = np.hstack(parts, dtype=np.float64).take(columns, axis=1)
        anchor_indexes = groups[-1][0]
        # Subtracting the anchors' values first keeps a short probe's precision.
        log_likelihoods = totals[:, owners[0]] + differences[:, 0]
        offsets = totals[:, anchor_indexes] - totals[:, owners[:1]] - differences[:, :1]
        others = np.flatnonzero(owners != anchor_indexes[0])
        totals[:, anchor_indexes] = offsets
        other_values = differences[:, others] + totals[:, owners[others]]
        differences += offsets[:, :1]
        differences[:, others] = other_values
        return LogLikelihoods(differences, log_likelihoods)

    def expand_log_likelihoods(
        self,
        candidates: NDArray[np.floating],
        rows: ArrayLike,
        draw_count: int = 16,
        hessian_draw_count: int = MAX_DRAW_COUNT,
    ) -> Expansion:
        """Expand each row's log-likelihood at candidates[0] along the probes candidates[1:].

        The results are linear in each probe, which may have any length and may cross a bound.
        A hessian_draw_count below draw_count saves time. It makes each Hessian noisier, but changes
        neither its expectation nor the scores.
        """
        self._validate_arguments(candidates, draw_count)
        values, expansions, _ = self._evaluate_rows(
            candidates[:1], candidates[1:], rows, draw_count, max(hessian_draw_count, 1)
        )
        expansions = expansions.reshape(len(values), len(candidates), len(candidates) - 1)
        return Expansion(
            values[:, 0].astype(np.float64), expansions[:, 0].astype(np.float64), expansions[:, 1:]
        )

    def compute_scores(
        self, candidates: NDArray[np.floating], rows: ArrayLike, draw_count: int = 16
    ) -> NDArray[np.float64]:
        """Return the scores of `expand_log_likelihoods`, without the cost of the Hessians."""
        self._validate_arguments(candidates, draw_count)
        _, scores, _ = self._evaluate_rows(candidates[:1], candidates[1:], rows, draw_count)
        return scores.astype(np.float64)

    def _validate_arguments(self, candidates: NDArray[np.floating], draw_count: int) -> None:
        size = self._parameter_count
        if candidates.shape[1:] != (size,) or not len(candidates):
            raise ValueError(f"{candidates.shape=} is not (at least 1, {size})")
        if not 0 < draw_count <= MAX_DRAW_COUNT:
            raise ValueError(f"{draw_count=} is outside [1, {MAX_DRAW_COUNT}]")

    def _evaluate_rows(
        self,
        candidates: NDArray[np.floating],
        probes: NDArray[np.floating],
        rows: ArrayLike,
        draw_count: int,
        hessian_draw_count: int = 0,
        is_expansion: bool = True,
    ) -> tuple[NDArray[np.float32], NDArray[np.float32], _Indexes]:
        """Return `Batch.log_likelihoods` and `Batch.probe_results`, and each probe's column there.

        draw_count is 0 if no coefficient varies.
        """
        # Indexing checks the bounds, which the kernel does not.
        rows = np.arange(len(self.trip_counts))[np.asarray(rows, np.int64)]
        random_count = self._terms.random_count
        # Without draws no candidate has a mode, and a scaling query has hundreds of candidates.
        anchors = candidates if draw_count else candidates[:0]
        modes, is_kept = self._mode_cache.find_starts(anchors, rows)
        arguments = _encode_array(candidates), _encode_array(probes), is_expansion
        query, positions = _build_query(self._terms, *arguments)
        sampling_plan = self._choose_sampling_plan(
            query[0], rows, draw_count, hessian_draw_count, is_expansion, is_kept
        )
        query_count, max_draw_count = (
            self._query_count,
            int(sampling_plan.draw_counts.max(initial=1)),
        )
        uniforms = _hash_to_uniforms(self._resident_seeds[rows], query_count)
        uniforms[self._is_warm[rows], 1:] = 0
        order = np.argsort(-self._stored_trip_counts[rows], kind="stable")
        hessian_size = len(probes) ** 2 if is_expansion and hessian_draw_count else 0
        batch = Batch(
            *query,
            is_expansion,
            _build_shifts(self._seed, query_count, random_count, max_draw_count),
            order,
            rows[order],
            sampling_plan,
            convert_to_float32(
                np.column_stack([self.trip_counts[rows], sampling_plan.iteration_counts])
            ),
            uniforms,
            retained := self._retained[rows],
            modes.reshape(len(rows), len(anchors) * random_count),
            np.empty((len(rows), len(candidates)), np.float32),
            np.empty((len(rows), positions.max(initial=-1) + 1 + hessian_size), np.float32),
        )
        evaluate_batch(self._table, batch)

        def update_states() -> None:
            self._retained[rows], self._is_warm[rows] = retained, True
            self._mode_cache.store_modes(candidates, rows, modes)
            self._query_count = query_count + 1

        if draw_count:
            defer_update(update_states)
        return batch.log_likelihoods, batch.probe_results, positions

    def _choose_sampling_plan(
        self,
        candidates: Candidates,
        rows: NDArray[np.int64],
        draw_count: int,
        hessian_draw_count: int,
        is_expansion: bool,
        is_mode_kept: NDArray[np.bool],
    ) -> SamplingPlan:
        random_count, factor = self._terms.random_count, self._compute_draw_factor(candidates)
        counts = _round_up_to_power_of_2(factor * np.maximum([draw_count, hessian_draw_count], 1))
        counts = np.outer(counts, self._draw_factors[rows])
        if not is_expansion:
            # Probes take most of the time, and the control variates gain from all the added draws.
            growth = np.sqrt(factor * self._draw_factors[rows] / _MAX_FACTOR_WITHOUT_GROWTH)
            counts[1] = _round_up_to_power_of_2(np.maximum(hessian_draw_count * growth, 1))
            counts[1, counts[0] <= MAX_SINGLE_DRAW_COUNT] = 1
        max_draw_count = MAX_DRAW_COUNT if random_count else 1
        draw_counts = np.minimum(counts[0], max_draw_count if draw_count else 0)
        iteration_counts = count_newton_iterations(draw_counts) * (random_count > 0)
        step_fractions = np.where(is_mode_kept, _KEPT_MODE_STEP_FRACTION, 1)
        sigmas = candidates.standard_deviations[:, self._terms.exponential_signs != 0]
        return SamplingPlan(
            self._group_sizes[rows],
            draw_counts,
            np.minimum(counts[1], draw_counts if hessian_draw_count else 0),
            np.ceil(iteration_counts[:, np.newaxis] * step_fractions).astype(np.int64),
            _WARM_UP_PASS_COUNT * ~self._is_warm[rows],
            _SECOND_ITERATION_COUNT * bool((sigmas > _MAX_UNIMODAL_SIGMA).any()),
        )

    def _compute_draw_factor(self, candidates: Candidates) -> float:
        variances = candidates.standard_deviations[0].astype(np.float64) ** 2
        width = max(
            variances[self._terms.exponential_signs != 0].sum(),
            variances[self._is_normal_constant].max(initial=0) / _LOGISTIC_VARIANCE,
        )
        factor = float(np.fmin(np.fmax(width, 1), _MAX_WIDTH_FACTOR))
        return factor * (2 if self._terms.random_count > _MAX_LOW_DIMENSION else 1)


def count_newton_iterations(draw_counts: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the points evaluated from z = 0. Many draws mean a posterior far from normal."""
    return np.minimum(6 + draw_counts // 4, 24)


def _encode_array(values: NDArray[np.floating]) -> bytes:
    return np.asarray(values, np.float64).tobytes()


def _decode_array(terms: Terms, data: bytes) -> NDArray[np.float64]:
    return np.frombuffer(data).reshape(-1, len(terms.parameter_positions))


@cache_per_query
@count_as_fixed_cost()
def _build_query(
    terms: Terms, candidate_bytes: bytes, probe_bytes: bytes, is_expansion: bool
) -> tuple[tuple[Candidates, Probes], NDArray[np.int64]]:
    """The result is cached, because a query's rows arrive in several calls."""
    candidates, probes = (_decode_array(terms, item) for item in (candidate_bytes, probe_bytes))
    points = np.vstack([candidates[:1], probes])
    differences, positions = build_probes(terms, points, allows_pairs=not is_expansion)
    return (build_candidates(terms, candidates), differences), positions


@cache_per_query
@count_as_fixed_cost()
def _group_candidates(
    candidate_count: int, anchors: tuple[int, ...]
) -> tuple[_Indexes, list[tuple[_Indexes, _Indexes]]]:
    """Return each candidate's anchor, and each kernel call's anchors and probes of the first.

    The last call has every anchor. Its first has the most probes, and moves the retained points.
    """
    indexes = np.arange(candidate_count)
    owners = np.array(anchors, np.int64) if anchors else indexes
    is_index = owners.shape == indexes.shape and np.isin(owners, indexes).all()
    if not is_index or (owners[owners] != owners).any():
        raise ValueError(f"{anchors=} must name a self-anchored candidate for each candidate")
    sizes = np.bincount(owners)
    ordered = np.argsort(-sizes, kind="stable")[: np.count_nonzero(sizes)]
    groups = [*ordered[1 : np.count_nonzero(sizes > 1), np.newaxis], ordered]
    is_probe = owners != indexes
    return owners, [(group, np.flatnonzero(is_probe & (owners == group[0]))) for group in groups]


@cache_per_query
@count_as_fixed_cost()
def _has_deviations(terms: Terms, candidate_bytes: bytes) -> bool:
    return bool(terms.expand_parameters(_decode_array(terms, candidate_bytes))[1].any())


@functools.lru_cache(maxsize=4)
def _build_shifts(
    seed: int, query_count: int, random_count: int, draw_count: int
) -> NDArray[np.float32]:
    return compute_shifts(_build_scrambles(seed, query_count, random_count), draw_count)


@functools.lru_cache(maxsize=4)
@count_as_fixed_cost()
def _build_scrambles(seed: int, query_count: int, random_count: int) -> NDArray[np.uint32]:
    generator = np.random.default_rng([seed, query_count])
    return draw_scrambles(generator, 1 + _WARM_UP_PASS_COUNT, random_count)


def _hash_to_uniforms(seeds: NDArray[np.uint64], counter: int) -> NDArray[np.float32]:
    """Return output number counter of SplitMix64 for each seed, as a variate in [0, 1)."""
    bits = seeds + np.uint64(counter * 0x9E3779B97F4A7C15 % 2**64)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        bits = (bits ^ bits >> shift) * np.uint64(multiplier)
    return convert_to_float32((bits >> 40) / 2**24)


def _round_up_to_power_of_2(values: ArrayLike) -> NDArray[np.int64]:
    powers: NDArray[np.int64] = 2 ** np.ceil(np.log2(values)).astype(np.int64)
    return powers


def compile_kernels() -> None:
    """Compile the kernel or load it from Numba's cache. One compilation serves every model."""
    model = parse_model(
        'choice = "choice"\nparameters.asc = {}\n'
        'alternatives = { first.utility = "asc", second.utility = "0" }'
    )
    diaries = Diaries(np.zeros(2, np.int64), {})
    evaluator = LikelihoodEvaluator(model, diaries, np.random.default_rng(0))
    evaluator.score_candidates(model.start_values[np.newaxis], [0])
