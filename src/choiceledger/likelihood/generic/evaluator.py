"""The likelihood of any model on one node's diaries, through the generic evaluator."""

from collections.abc import Sequence
from functools import partial

import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.base.query_caches import cache_per_query
from choiceledger.base.transactions import defer_update
from choiceledger.likelihood.generic.integration import (
    Anchor,
    SamplingPlan,
    describe_anchor,
    integrate_likelihoods,
)
from choiceledger.likelihood.generic.pairs import Pairs, find_pairs
from choiceledger.likelihood.generic.posteriors import create_posteriors
from choiceledger.likelihood.generic.proposals import (
    NEWTON_STEP_COUNT,
    Proposals,
    create_layout,
    find_proposals,
)
from choiceledger.likelihood.interface import (
    MAX_SINGLE_DRAW_COUNT,
    UNDEFINED_LOG_LIKELIHOOD,
    LogLikelihoods,
)
from choiceledger.likelihood.mode_cache import ModeCache
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.families.correlated import compute_normal_moments
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model

# Short diaries are cheap and their posteriors skewed. Between these stored lengths, the draws
# double as the length halves.
_SHORT_TRIP_COUNT = 16
_LONG_TRIP_COUNT = 128
_MAX_WIDTH_FACTOR = 8
_MIN_DRAW_COUNT, _MAX_DRAW_COUNT = 16, 4096
# Of `draw_count`, for each antithetic pair at which probes are evaluated.
_DRAWS_PER_PAIR = 16
# The points that Newton's method evaluates from the mode of another anchor.
_NEARBY_STEP_COUNT = 4
_MAX_PROPOSAL_COUNT = 1 << 13

# Each anchor, with the indexes of itself and its probes.
_Groups = list[tuple[Anchor, NDArray[np.int64]]]


class GenericLikelihood:
    """Implements `ResidentLikelihood`. The work depends only on the calls and the stored lengths.

    A resident's draws are two lattices: a fresh one, and one that the previous call retained by
    its weight (iterated sampling importance resampling). That removes the bias of the differences.
    A resident's results are zeros without usable trips. A candidate under which one of their
    utilities is undefined gets UNDEFINED_LOG_LIKELIHOOD, so a move to it loses as much as clipping
    allows.
    """

    def __init__(self, model: Model, diaries: Diaries, generator: np.random.Generator) -> None:
        design, stored_trip_counts = build_design(model, diaries), np.diff(diaries.offsets)
        self.trip_counts = design.usable_trip_counts
        self.skipped_trip_counts = stored_trip_counts - self.trip_counts
        self.filtered_trip_counts = design.filtered_trip_counts
        self.null_log_likelihoods = design.compute_null_log_likelihoods()
        self.weights = design.weights
        self._posteriors, self._generator = create_posteriors(model, design), generator
        lengths = np.clip(stored_trip_counts, _SHORT_TRIP_COUNT, _LONG_TRIP_COUNT)
        self._draw_factors = 2 ** np.log2(_LONG_TRIP_COUNT / lengths).astype(np.int64)
        self._cache = ModeCache(
            len(lengths), create_layout(model).itemsize // np.float32().itemsize
        )
        self._retained_shifts = generator.random((len(lengths), len(model.random_coefficients)))

    @np.errstate(all="ignore")
    def score_candidates(
        self,
        candidates: NDArray[np.floating],
        rows: ArrayLike,
        draw_count: int = 16,
        anchors: Sequence[int] = (),
        needs_second_order: bool = True,
    ) -> LogLikelihoods:
        model, rows = self._posteriors.model, np.asarray(rows, np.int64)
        if candidates.shape[1:] != (len(model.parameters),):
            raise ValueError(f"{candidates.shape=} does not have {len(model.parameters)} columns")
        points, posteriors = np.asarray(candidates, np.float64), self._posteriors.select_rows(rows)
        if groups := _group_candidates(model, points.tobytes(), tuple(anchors)):
            chunks = np.array_split(rows, 1 + len(rows) * len(groups) // _MAX_PROPOSAL_COUNT)
            parts = [
                self._integrate_rows(groups, x, draw_count, needs_second_order) for x in chunks
            ]
            indexes = np.concatenate([item for _, item in groups])
            others = np.setdiff1d(np.arange(len(points)), indexes, assume_unique=True)
            values = np.hstack(
                [np.vstack(parts), posteriors.compute_log_likelihoods(points[others])]
            )
            values = values.take(np.argsort(np.concatenate([indexes, others])), axis=1)
        else:
            pairs = _find_last_pairs(model, points.tobytes(), anchors[-1]) if anchors else None
            values = posteriors.compute_log_likelihoods(points, pairs)
        values = np.where(np.isfinite(values), values, UNDEFINED_LOG_LIKELIHOOD)
        values *= self.trip_counts[rows, np.newaxis] > 0
        return LogLikelihoods(values - values[:, :1], values[:, 0])

    def _integrate_rows(
        self, groups: _Groups, rows: NDArray[np.int64], draw_count: int, needs_second_order: bool
    ) -> Array:
        """The result's columns are in the order of the groups' indexes."""
        anchors = [anchor for anchor, _ in groups]
        proposals = self._find_proposals(anchors, rows)
        sampling_plans = self._count_draws(anchors[0], rows, draw_count)
        sampling_plans[:, 1] = sampling_plans[:, 1] if needs_second_order else 1
        uniforms = self._generator.random((len(rows), 2 + self._retained_shifts.shape[1]))
        shifts = np.stack([self._retained_shifts[rows], uniforms[:, 2:]], axis=1)
        values = [np.empty((len(rows), len(indexes))) for _, indexes in groups]
        lattice_weights = np.empty((len(groups), len(rows), 2))
        for sampling_plan in set(map(SamplingPlan._make, sampling_plans.tolist())):
            members = np.flatnonzero((sampling_plans == sampling_plan).all(axis=1))
            posteriors = self._posteriors.select_rows(rows[members])
            for index, (anchor, _) in enumerate(groups):
                arguments = proposals[members, index], shifts[members], uniforms[members, 0]
                results = integrate_likelihoods(posteriors, anchor, sampling_plan, *arguments)
                values[index][members], lattice_weights[index, members] = results
        is_retained = uniforms[:, 1:2] < lattice_weights[0, :, :1]
        retained = np.where(is_retained, shifts[:, 0], shifts[:, 1])
        defer_update(partial(self._retained_shifts.__setitem__, rows, retained))
        return np.hstack(values)

    def _find_proposals(self, anchors: list[Anchor], rows: NDArray[np.int64]) -> Proposals:
        """A new anchor's search starts from a kept mode of another anchor, if there is one."""
        candidates = np.array([anchor.candidate for anchor in anchors])
        proposals, is_kept = self._cache.find_starts(candidates, rows)
        size, has_start = self._retained_shifts.shape[1], is_kept.any(axis=1)
        starts = proposals[np.arange(len(rows)), is_kept.argmax(axis=1), :size, np.newaxis]
        for index, (candidate, sigmas, _) in enumerate(anchors):
            for flags, count in ((has_start, _NEARBY_STEP_COUNT), (~has_start, NEWTON_STEP_COUNT)):
                if len(members := np.flatnonzero(flags & ~is_kept[:, index])):
                    posteriors = self._posteriors.select_rows(rows[members])
                    proposals[members, index] = find_proposals(
                        posteriors, candidate, sigmas, starts[members].astype(np.float64), count
                    )
        # Only as many anchors as the cache keeps may stay in memory until the query ends.
        defer_update(
            partial(self._cache.store_modes, candidates[:2], rows, proposals[:, :2].copy())
        )
        return proposals

    def _count_draws(
        self, anchor: Anchor, rows: NDArray[np.int64], draw_count: int
    ) -> NDArray[np.int64]:
        """Return shape (row_count, 2): the number of draws, and of those in the subsample."""
        # A wide lognormal distribution bends posteriors, so the draws grow with the variances.
        width = np.fmin(np.fmax(anchor.sigmas @ anchor.sigmas, 1), _MAX_WIDTH_FACTOR)
        factors = width * self._draw_factors[rows]
        draw_counts = np.clip(draw_count * factors, _MIN_DRAW_COUNT, _MAX_DRAW_COUNT)
        pair_counts = np.maximum(draw_count / _DRAWS_PER_PAIR * np.sqrt(factors), 1)
        sizes = np.where(draw_count * factors > MAX_SINGLE_DRAW_COUNT, 2 * pair_counts, 1)
        counts: NDArray[np.int64] = 2 ** np.log2([1.5 * draw_counts, sizes]).astype(np.int64)
        return counts.T


@cache_per_query
@count_as_fixed_cost()
def _find_last_pairs(model: Model, candidate_bytes: bytes, anchor_index: int) -> Pairs:
    """Return the pairs among the candidates that follow an anchor."""
    candidates = np.frombuffer(candidate_bytes).reshape(-1, len(model.parameters))
    anchor = candidates[anchor_index]
    return find_pairs(anchor, (candidates - anchor).T, anchor_index + 1)


@cache_per_query
@count_as_fixed_cost()
def _group_candidates(model: Model, candidate_bytes: bytes, anchors: tuple[int, ...]) -> _Groups:
    """The largest group is the first. Candidates that need no draws are in none.

    The result is cached, because a query's rows arrive in several calls.
    """
    candidates = np.frombuffer(candidate_bytes).reshape(-1, len(model.parameters))
    has_variance = compute_normal_moments(model, candidates)[..., 1:].any(axis=(1, 2))
    owners, groups = np.array(anchors) if anchors else np.arange(len(candidates)), []
    for owner in np.unique(owners[has_variance]):
        members = np.flatnonzero(owners == owner)
        anchor = describe_anchor(model, candidates[members], int(np.sum(members < owner)))
        groups.append((anchor, np.r_[owner, members[members != owner]]))
    return sorted(groups, key=lambda group: -len(group[1]))
