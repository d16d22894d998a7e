"""Fits restrictions of a base from the differences between their scores and the base's.

A resident's scores at a member's point and at the base's nearly cancel, so their difference has a
small clip norm. It is nearly linear in the member's offset, and the offsets span few dimensions. So
one release holds a whole batch, and spends its norm on the combinations that are large.
journal/specification-search.md has the alternatives.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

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

_MAX_BATCH_SIZE = 100
_MAX_ROUND_COUNT = 8
# Noise alone rejects a short move 15% of the time, and this many times once in 10**10 members.
_LAST_MOVE_ATTEMPT_COUNT = 12
# Of the base's variance: the most and the least that the differences aim to add to it.
_MAX_ADDED_VARIANCE, _MIN_ADDED_VARIANCE = 0.1, 4e-4
# The part of a difference's squared norm that is not linear in the member's offset.
_NONLINEAR_FRACTION = 0.003
# Of the scores, the variances and the curvatures together.
_MIN_LAYER_COUNT, _MAX_LAYER_COUNT = 9, 16
# Of the scores' cost.
_NORM_COST, _VARIATION_COST, _GAIN_COST = 0.1, 0.1, 0.05
# Of a batch's remaining budget, for a round that only steers, and for one that may be the last.
_STEERING_FRACTION, _FINAL_FRACTION = 0.15, 0.8
# The variance of a round that only steers, over the target.
_STEERING_VARIANCE_RATIO = 8
# Up to this whitened distance, an incumbent shares its draws with the move.
_MAX_ANCHOR_DISTANCE = 0.05
# The root mean square change of a utility over which the curvature is not measured again.
_MAX_VARIATION_DISTANCE = 0.09


def count_batches(member_count: int, size: int) -> int:
    """size is the number of the base's parameters."""
    batch_size = (MAX_WORD_COUNT - _MIN_LAYER_COUNT) // (size * _MIN_LAYER_COUNT + 1)
    batch_size = min(batch_size, _MAX_BATCH_SIZE)
    return math.ceil(member_count / batch_size)


def fit_members(
    session: SearchSession, members: Sequence[MemberSearch], rho_units: float
) -> Procedure[list[MemberSearch]]:
    """Spend at most rho_units. Return the members whose estimate is now their incumbent."""
    base, floor_units = members[0].base, session.remaining_units - rho_units
    size = len(base.point)
    variance, noise_variance = np.trace(base.covariance), np.trace(base.noise_covariance)
    target = np.clip(noise_variance / variance, _MIN_ADDED_VARIANCE, _MAX_ADDED_VARIANCE)
    # A trip's Hessian times a unit offset has a norm of about the root of size.
    rounds = _Rounds(session, base, target * variance / size, math.sqrt(size / base.trip_count))
    pending = [member for member in members if member.error_variance > rounds.target_variance]
    for count in range(count_batches(len(pending), size), 0, -1):
        batch, pending = pending[: len(pending) // count], pending[len(pending) // count :]
        yield from rounds.fit_batch(batch, (session.remaining_units - floor_units) / count)
    converged = [
        member
        for member in members
        if not member.is_distant
        if member.extrapolation_variance < max(4 * variance / size, member.error_variance / 2)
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
        knot_factor: likewise the first of five knots.
    """

    session: SearchSession
    base: BaseFit
    target_variance: float
    norm_factor: float
    cap_factor: float = 3.0
    knot_factor: float = 1.0

    def fit_batch(self, members: list[MemberSearch], rho_units: float) -> Procedure[None]:
        """A round only steers while the extrapolation from its points would add to the error."""
        floor_units, tolerance = self.session.remaining_units - rho_units, self.target_variance
        for remaining_count in range(_MAX_ROUND_COUNT, 0, -1):
            points = [member.propose_move() for member in members]
            mixing = _choose_mixing(np.array([*map(MemberSearch.compute_offset, members, points)]))
            clip_norm = self.cap_factor * self.norm_factor * mixing.norm * mixing.noise_factor
            budget = (self.session.remaining_units - floor_units) / (1 + 4 * _NORM_COST)
            extrapolation = np.median(
                [x.forecast_extrapolation(x.expected_distance) for x in members]
            )
            affordable = (clip_norm * self.session.compute_noise(_FINAL_FRACTION * budget)) ** 2
            is_steering = remaining_count > 2 and extrapolation > max(tolerance / 2, affordable)
            noise = math.sqrt(tolerance * (_STEERING_VARIANCE_RATIO if is_steering else 2 / 3))
            fraction = _STEERING_FRACTION if is_steering else _FINAL_FRACTION
            cost = min(self.session.compute_cost(clip_norm, noise), fraction * budget)
            yield from self._run_round(members, points, mixing, max(cost, 1.0), is_steering)
            if not is_steering:
                # Another round has only a quarter of this one's budget.
                variances = [member.gradients[-1].noise_variance for member in members]
                is_affordable = cost < fraction * budget / 4
                tolerance = max(tolerance, 0 if is_affordable else 1.5 * max(variances))
                members = [x for x in members if not self._is_finished(x, 1.5 * tolerance)]
            if not members:
                return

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

    def _is_finished(self, member: MemberSearch, tolerance: float) -> bool:
        assert member.variation_point is not None
        step = member.compute_offset(member.optimum) - member.compute_offset(member.variation_point)
        limit = _MAX_VARIATION_DISTANCE * math.sqrt(self.base.trip_count)
        if np.linalg.norm(step) > max(limit, 2 * np.trace(self.base.covariance) ** 0.5):
            return False
        has_variation = member.has_curvature or not member.needs_curvature
        return member.is_distant or (has_variation and member.error_variance < tolerance)

    def _run_round(
        self,
        members: Sequence[MemberSearch],
        points: Sequence[FloatArray],
        mixing: "_Mixing",
        cost: float,
        is_steering: bool,
    ) -> Procedure[None]:
        base, session = self.base, self.session
        flags = tuple(member.needs_curvature and not is_steering for member in members)
        embeddings = np.array([member.spread_embedding() for member in members])
        differences = ScoreDifferences(
            base.scales.coordinates, base.point, base.axes, mixing.matrix, embeddings, flags
        )
        blocks = self._create_blocks(len(members), mixing.norm, cost, any(flags))
        releases, result = yield from self.test_moves(
            members, points, _GAIN_COST * cost, blocks, differences
        )
        context = session.context
        variances, curvatures = (
            _shrink_rows(*_unmix_rows(estimate_clipped_mean(release), mixing.inverse))
            for release in (
                releases["variances"],
                releases.get("curvatures", releases["variances"]),
            )
        )
        for index, member in enumerate(members):
            ratios = 1 + variances[index] / member.compute_score_variances(context.resident_count)
            member.add_variation(points[index], ratios, curvatures[index] if flags[index] else None)
        release, norms = releases["scores"], releases["score_norm"]
        scores = estimate_clipped_mean(release, norms, capped_share=session.capped_share)
        mean_norm = max(estimate_mean_norm(norms), release.knots[0] / 8)
        error = math.sqrt(np.mean(scores.error**2))
        self.norm_factor = mean_norm / mixing.norm
        self.cap_factor = error / session.compute_noise(cost) / mean_norm
        self.knot_factor = max(scores.cap / mean_norm / 4, 1.0)
        # The residents beyond the last knot are taken to add as much as its layer does.
        last_squares = release.layers[-1] ** 2 - 2 * release.noise[-1] ** 2
        lost_variances = np.mean(
            (mixing.inverse @ release.layers[-1].reshape(len(members), -1)) ** 2, 1
        )
        lost_variances *= max(last_squares.sum(), 0) / max(np.sum(release.layers[-1] ** 2), 1e-300)
        # Absent residents and departures affect a difference in proportion to its size.
        changed_share = (result.changed_count - base.changed_count) / result.eligible_count
        absence_factor = (
            release.absence.compute_variances(np.ones(1))[0]
            + compute_outage_ratios(changed_share, base.scales.active_fraction) ** 2
            + (1 / result.cohort_size - 1 / result.eligible_count)
        )
        rows, variances = _unmix_rows(scores, mixing.inverse)
        for index, (member, point) in enumerate(zip(members, points, strict=True)):
            member.add_gradient(point, rows[index], variances[index] + lost_variances[index])
            square = self.norm_factor**2 * np.mean(member.compute_offset(point) ** 2)
            member.absence_variance = float(2 * absence_factor * square)

    def _create_blocks(
        self, member_count: int, mixed_norm: float, cost: float, has_curvature: bool
    ) -> list[Block]:
        """A batch with fewer members has room for more layers."""
        size, norm = member_count * len(self.base.point), self.norm_factor * mixed_norm
        names = ("variances", "curvatures")[: 1 + has_curvature]
        layer_count = min((MAX_WORD_COUNT - member_count) // (size + 1), _MAX_LAYER_COUNT)
        variation_count = max(layer_count // 4, 2)
        layer_count -= len(names) * variation_count
        knot = self.knot_factor * norm / 2 ** max((layer_count - 5) // 2, 0)
        return [
            Block("scores", size, knot, cost, layer_count, is_weighted=True),
            Block("score_norm", 1, knot, _NORM_COST * cost, layer_count),
            *(
                Block(x, size, 8 * norm, _VARIATION_COST * cost, variation_count, 4.0)
                for x in names
            ),
        ]


class _Mixing(NamedTuple):
    """The matrix that multiplies a batch's rows before they are clipped.

    Attributes:
        norm: that of the mixed offsets.
        noise_factor: the mean over the members of the noise in a row, over that in a mixed one.
    """

    matrix: FloatArray
    inverse: FloatArray
    norm: float
    noise_factor: float


def _choose_mixing(offsets: FloatArray) -> _Mixing:
    """For rows with the Gram matrix G, G to the power of -1/4 gives the least total noise."""
    products = offsets @ offsets.T
    squares = np.diag(products) + np.diag(products).mean() / 8 + 1e-30
    values, vectors = np.linalg.eigh(products + _NONLINEAR_FRACTION * np.diag(squares))
    matrix, inverse = (vectors * values**power @ vectors.T for power in (-1 / 4, 1 / 4))
    roots = np.sqrt(values)
    return _Mixing(matrix, inverse, math.sqrt(roots.sum()), math.sqrt(roots.mean()))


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
