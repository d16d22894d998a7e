"""Fits restrictions of a base from the differences between their scores and the base's.

A resident's scores at a member's point and at the base's nearly cancel, so their difference has a
small clip norm. It is nearly linear in the member's offset, and the offsets span few dimensions. So
one release holds a whole batch, and spends its norm on the combinations that are large.
journal/specification-search.md has the alternatives.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from choiceledger.estimation.inference.estimand import count_capped_residents
from choiceledger.estimation.session import Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.absence import compute_outage_ratios
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.clipped_mean import ClippedMean, estimate_clipped_mean
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import MAX_WORD_COUNT, Move, StepResult
from choiceledger.queries.step_rule import decide_step
from choiceledger.tasks.common.norms import estimate_mean_norm
from choiceledger.tasks.search.base_fits import BaseFit
from choiceledger.tasks.search.catalog import MAX_VARIANT_COUNT
from choiceledger.tasks.search.members import MemberSearch
from choiceledger.tasks.search.session import SearchSession
from choiceledger.tasks.search.statistics import MoveQuery, ScoreDifferences

_MAX_BATCH_SIZE = 64
_MAX_ROUND_COUNT = 8
# Noise alone rejects a short move 15% of the time, and this many times once in 10**10 members.
_LAST_MOVE_ATTEMPT_COUNT = 12
# Of the base's variance: the most and the least that the differences aim to add to it.
_MAX_ADDED_VARIANCE, _MIN_ADDED_VARIANCE = 0.1, 4e-4
# The part of a difference's squared norm that is not linear in the member's offset.
_NONLINEAR_FRACTION = 0.03
_SCORE_LAYER_COUNT, _VARIATION_LAYER_COUNT = 7, 3
# Of the scores' cost.
_NORM_COST, _VARIATION_COST, _GAIN_COST = 0.1, 0.1, 0.05
# Of a batch's remaining budget, for a round that only steers, and for one that may be the last.
_STEERING_FRACTION, _FINAL_FRACTION = 0.15, 0.8
_STEERING_VARIANCE_RATIO = 12
# Up to this whitened distance, an incumbent shares its draws with the move.
_MAX_ANCHOR_DISTANCE = 0.05
# The root mean square change of a utility over which the curvature is not measured again.
_MAX_VARIATION_DISTANCE = 0.03


def count_batches(member_count: int, size: int) -> int:
    """size is the number of the base's parameters."""
    word_count = size * (_SCORE_LAYER_COUNT + 2 * _VARIATION_LAYER_COUNT) + 1
    batch_size = min((MAX_WORD_COUNT - _SCORE_LAYER_COUNT) // word_count, _MAX_BATCH_SIZE)
    return math.ceil(member_count / batch_size)


def fit_members(
    session: SearchSession, members: Sequence[MemberSearch], rho_units: float
) -> Procedure[list[MemberSearch]]:
    """Spend at most rho_units. Return the members whose estimate is now their incumbent."""
    base, floor_units = members[0].base, session.remaining_units - rho_units
    size = len(base.point)
    variance, noise_variance = np.trace(base.covariance), np.trace(base.noise_covariance)
    target = np.clip(noise_variance / variance, _MIN_ADDED_VARIANCE, _MAX_ADDED_VARIANCE)
    # The norm of a trip's Hessian times a unit offset is about the root of size.
    rounds = _Rounds(session, base, target * variance / size, math.sqrt(size / base.trip_count))
    pending = [member for member in members if member.error_variance > rounds.target_variance]
    for count in range(count_batches(len(pending), size), 0, -1):
        batch, pending = pending[: len(pending) // count], pending[len(pending) // count :]
        yield from rounds.fit_batch(batch, (session.remaining_units - floor_units) / count)
    converged = [
        member
        for member in members
        if not member.is_distant
        if member.extrapolation_variance < max(variance / size, member.error_variance / 2)
    ]
    for _ in range(_LAST_MOVE_ATTEMPT_COUNT):
        if moving := [x for x in converged if (x.incumbent != x.optimum).any()]:
            cost = min(session.spent_units / 2000, (session.remaining_units - floor_units) / 4)
            yield from rounds.test_moves(moving, [member.optimum for member in moving], cost)
    return [member for member in converged if (member.incumbent == member.optimum).all()]


@dataclass
class _Rounds:
    """The queries of one base's members.

    Attributes:
        target_variance: per axis, of a member's error from the differences.
        norm_factor: a difference's typical norm over the length of its offset.
        cap_factor: the clip norm that explains a release's error, over that typical norm.
    """

    session: SearchSession
    base: BaseFit
    target_variance: float
    norm_factor: float
    cap_factor: float = 3.0

    def fit_batch(self, members: list[MemberSearch], rho_units: float) -> Procedure[None]:
        """A round only steers while the extrapolation from its points would add to the error."""
        floor_units, tolerance = self.session.remaining_units - rho_units, self.target_variance
        for remaining_count in range(_MAX_ROUND_COUNT, 0, -1):
            if not members:
                return
            points = [member.propose_move() for member in members]
            mixing_matrix, norm, noise_factors = self._choose_mixing(members, points)
            clip_norm = self.cap_factor * self.norm_factor * norm * noise_factors.mean()
            budget = (self.session.remaining_units - floor_units) / (1 + 4 * _NORM_COST)
            extrapolation = np.median(
                [x.forecast_extrapolation(x.expected_distance) for x in members]
            )
            affordable = (clip_norm * self.session.compute_noise(_FINAL_FRACTION * budget)) ** 2
            is_steering = remaining_count > 2 and extrapolation > max(tolerance, affordable) / 2
            noise = math.sqrt(tolerance / 2 * (_STEERING_VARIANCE_RATIO if is_steering else 1))
            fraction = _STEERING_FRACTION if is_steering else _FINAL_FRACTION
            cost = min(self.session.compute_cost(clip_norm, noise), fraction * budget)
            yield from self._run_round(members, points, mixing_matrix, norm, cost, is_steering)
            if not is_steering:
                tolerance = max(tolerance, 2 * affordable)
            members = [
                member
                for member in members
                if member.error_variance > tolerance or self._needs_variation(member, 3)
                if not (member.is_distant and not self._needs_variation(member, 3))
            ]

    def test_moves(
        self,
        members: Sequence[MemberSearch],
        points: Sequence[FloatArray],
        cost: float,
        blocks: Sequence[Block] = (),
        differences: ScoreDifferences | None = None,
    ) -> Procedure[tuple[dict[str, Release], StepResult]]:
        """Run one iteration of each member's search, and decide each move by the step rule."""
        base, session = self.base, self.session
        # About the standard deviation of a resident's score along an axis.
        stddev = math.sqrt(session.cohort_size * np.diag(base.sampling_covariance).mean())
        lengths = [
            float(
                np.linalg.norm(member.compute_offset(x) - member.compute_offset(member.incumbent))
            )
            for member, x in zip(members, points, strict=True)
        ]
        gain_blocks = [
            Block(f"gain.{member.index}", 1, bound, max(cost, 1) / len(members), is_weighted=True)
            for member, length in zip(members, lengths, strict=True)
            for bound in [max(8 * stddev * length + length**2, 1e-12)]
        ]
        query = MoveQuery(
            (*gain_blocks, *blocks),
            base.subspace,
            base.mean_weight,
            tuple(member.index for member in members),
            np.array([member.convert_to_base(member.incumbent) for member in members]),
            np.array([*map(MemberSearch.convert_to_base, members, points)]),
            tuple(length < _MAX_ANCHOR_DISTANCE for length in lengths),
            differences,
        )
        releases, result = yield from session.run_query(query)
        sums = np.rint(QUANTIZED_NORM * result.sums[: len(members)]).astype(np.int64).tolist()
        # In the units of a word, the cohort's sampling error and the noise.
        amplitude = math.sqrt(gain_blocks[0].cost / sum(block.cost for block in query.blocks))
        error = math.hypot(result.noise_stddev, amplitude * math.sqrt(result.cohort_size) / 8)
        temperature = TUNING.temperature_ratio * error
        for word_index, (member, point) in enumerate(zip(members, points, strict=True)):
            moves = (Move(1, word_index, 1.0),)
            plan = msgspec.structs.replace(result.plan, moves=moves, temperature=temperature)
            step = session.step_count * MAX_VARIANT_COUNT + member.index
            if decide_step(plan, sums, session.context.seed, step):
                member.incumbent = point
            member.is_overshooting = result.sums[word_index] < -2 * temperature
        return releases, result

    def _needs_variation(self, member: MemberSearch, factor: float = 1.0) -> bool:
        if member.variation_point is None:
            return True
        step = member.compute_offset(member.optimum) - member.compute_offset(member.variation_point)
        limit = factor * _MAX_VARIATION_DISTANCE * math.sqrt(self.base.trip_count)
        return bool(np.linalg.norm(step) > max(limit, 2 * np.trace(self.base.covariance) ** 0.5))

    def _choose_mixing(
        self, members: Sequence[MemberSearch], points: Sequence[FloatArray]
    ) -> tuple[FloatArray, float, FloatArray]:
        """Return the matrix with the least total noise, the norm of its result, and noise factors.

        For rows with the Gram matrix G, that matrix is G to the power of -1/4.
        """
        offsets = np.array([*map(MemberSearch.compute_offset, members, points)])
        products = offsets @ offsets.T
        squares = np.diag(products) + np.diag(products).mean() / 8 + 1e-30
        values, vectors = np.linalg.eigh(products + _NONLINEAR_FRACTION * np.diag(squares))
        noise_factors = np.sqrt(vectors**2 @ np.sqrt(values))
        return vectors / values**0.25 @ vectors.T, np.sqrt(values).sum() ** 0.5, noise_factors

    def _run_round(
        self,
        members: Sequence[MemberSearch],
        points: Sequence[FloatArray],
        mixing_matrix: FloatArray,
        norm: float,
        cost: float,
        is_steering: bool,
    ) -> Procedure[None]:
        base, session, cost = self.base, self.session, max(cost, 1.0)
        count, knot = len(members) * len(base.point), self.norm_factor * norm
        blocks = [
            Block("scores", count, knot / 2, cost, _SCORE_LAYER_COUNT, is_weighted=True),
            Block("score_norm", 1, knot / 2, _NORM_COST * cost, _SCORE_LAYER_COUNT),
        ]
        embeddings = None
        if not is_steering and any(map(self._needs_variation, members)):
            embeddings = np.array([member.spread_embedding() for member in members])
            blocks += [
                Block(name, count, 3 * knot, _VARIATION_COST * cost, _VARIATION_LAYER_COUNT, 4.0)
                for name in ("curvatures", "variances")
            ]
        normals = np.array([member.normal for member in members])
        differences = ScoreDifferences(
            base.scales.coordinates, base.point, base.axes, normals, mixing_matrix, embeddings
        )
        releases, result = yield from self.test_moves(
            members, points, _GAIN_COST * cost, blocks, differences
        )
        context, inverse = session.context, np.linalg.inv(mixing_matrix).astype(np.float64)
        capped_count = count_capped_residents(context.rho_units, context.resident_count)
        capped_share = TUNING.capped_share_ratio * capped_count / context.resident_count
        scores = estimate_clipped_mean(
            releases["scores"], releases["score_norm"], capped_share=capped_share
        )
        if embeddings is not None:
            curvatures, variances = (
                _shrink_rows(*_unmix_rows(estimate_clipped_mean(releases[name]), inverse))
                for name in ("curvatures", "variances")
            )
            for member, point, *changes in zip(members, points, curvatures, variances, strict=True):
                ratios = 1 + changes[1] / member.compute_score_variances(context.resident_count)
                member.add_variation(point, changes[0], ratios)
        mean_norm = estimate_mean_norm(releases["score_norm"]) or knot
        self.norm_factor = float(np.clip(mean_norm, knot / 4, None)) / norm
        error = math.sqrt(np.mean(scores.error**2))
        self.cap_factor = error / session.compute_noise(cost) / (self.norm_factor * norm)
        # Absent residents and departures affect a difference in proportion to its size.
        changed_share = (result.changed_count - base.changed_count) / result.eligible_count
        absence_factor = (
            releases["scores"].absence.compute_variances(np.ones(1))[0]
            + compute_outage_ratios(changed_share, base.scales.active_fraction) ** 2
            + (1 / result.cohort_size - 1 / result.eligible_count)
        )
        rows = zip(members, points, *_unmix_rows(scores, inverse), strict=True)
        for member, point, difference, variance in rows:
            member.add_gradient(point, difference, variance)
            square = self.norm_factor**2 * np.mean(member.compute_offset(point) ** 2)
            member.absence_variance = float(2 * absence_factor * square)


def _unmix_rows(mean: ClippedMean, inverse: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return each member's row, and the mean variance of its errors."""
    shape = len(inverse), -1
    along, across = mean.directional_noise**2 + mean.directional_bias**2
    directions = inverse @ mean.direction.reshape(shape)
    variances = across * np.sum(inverse**2, axis=1) + (along - across) * np.mean(directions**2, 1)
    return inverse @ mean.values.reshape(shape), variances


def _shrink_rows(rows: FloatArray, variances: FloatArray) -> FloatArray:
    """Keep of each row only as much as stands out of its noise."""
    squares = np.maximum(rows**2 / 4, np.mean(rows**2, axis=1, keepdims=True))
    shrunk: FloatArray = rows * (1 - 1.5 * variances[:, None] / squares).clip(0)
    return shrunk
