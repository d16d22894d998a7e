"""Fits restrictions of a base from the differences between their scores and the base's.

A resident's scores at a member's point and at the base's nearly cancel, so their difference has a
small clip norm. It is nearly linear in the member's offset, and the offsets span few dimensions. So
one release holds a whole batch, and spends its norm on the combinations that are large.
journal/specification-search.md has the alternatives.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from choiceledger.estimation.session import Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.clipped_mean import ClippedMean, estimate_clipped_mean
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import StepResult
from choiceledger.tasks.common.norms import estimate_mean_norm, get_fraction_noise
from choiceledger.tasks.search.base_fits import BaseFit
from choiceledger.tasks.search.members import MemberSearch, Tail
from choiceledger.tasks.search.session import SearchSession
from choiceledger.tasks.search.statistics import MoveQuery, ScoreDifferences

# A batch's cost grows far slower than its size, but its query must end within the job's timeout.
_MAX_BATCH_SIZE, _MAX_BATCH_VALUE_COUNT = 100, 2800
_MAX_ROUND_COUNT = 8
# For members whose tails leave them short of their precision. Each costs twice the last.
_EXTRA_ROUND_COUNT = 3
# Noise alone rejects a short move 15% of the time, and this many times once in 10**10 members.
_LAST_MOVE_ATTEMPT_COUNT = 12
# Of the base's variance: the most and the least that the differences aim to add to it.
_MAX_ADDED_VARIANCE, _MIN_ADDED_VARIANCE = 0.04, 4e-4
# The part of a difference's squared norm that is not linear in the member's offset.
_NONLINEAR_FRACTION = 0.003
# Of the scores, the variances and the curvatures together.
_MAX_LAYER_COUNT, _MAX_LAYER_WORD_COUNT = 19, 2**15
# Of the scores' cost.
_NORM_COST, _VARIATION_COST, _GAIN_COST = 0.1, 0.1, 0.05
# Of a batch's remaining budget, for a round that only steers, and for one that may be the last.
_STEERING_FRACTION, _FINAL_FRACTION = 0.15, 0.8
# The variance of a round that only steers, over the target.
_STEERING_VARIANCE_RATIO = 4
# In standard deviations of a layer's noise, the residents whose variation a release may miss.
_HIDDEN_NOISE_RATIO = 8
# Up to this whitened distance, an incumbent shares its draws with the move.
_MAX_ANCHOR_DISTANCE = 0.05
# The root mean square change of a utility over which the curvature is not measured again.
_MAX_VARIATION_DISTANCE = 0.09


def count_batches(member_count: int, size: int) -> int:
    """size is the number of the base's parameters."""
    batch_size = min(_MAX_BATCH_VALUE_COUNT // size, _MAX_BATCH_SIZE)
    return math.ceil(member_count / batch_size)


def choose_target_variance(base: BaseFit, precision: float | None, min_fraction: float) -> float:
    """Return what a member's differences may add to the variance of each axis.

    With a precision, that is at least min_fraction of the base's, which may have exceeded its own.
    """
    variance = float(np.diag(base.covariance).mean())
    if precision:
        sampling_variance = base.sampling_ratio**2 * float(np.diag(base.sampling_covariance).mean())
        return max(precision**2 * sampling_variance - variance, min_fraction * variance)
    noise = float(np.diag(base.noise_covariance).mean())
    return min(max(noise, _MIN_ADDED_VARIANCE * variance), _MAX_ADDED_VARIANCE * variance)


def fit_members(
    session: SearchSession,
    members: Sequence[MemberSearch],
    target_variance: float,
    min_cost: float,
    rho_units: float,
    precision: float | None,
) -> Procedure[None]:
    """Move each member to its estimate, for at most rho_units."""
    base, floor_units = members[0].base, session.remaining_units - rho_units
    size = len(base.point)
    # A trip's Hessian times a unit offset has a norm of about the root of size.
    rounds = _Rounds(session, base, target_variance, min_cost, math.sqrt(size / base.trip_count))
    pending = [member for member in members if member.error_variance > target_variance / 4]
    for count in range(count_batches(len(pending), size), 0, -1):
        batch, pending = pending[: len(pending) // count], pending[len(pending) // count :]
        yield from rounds.fit_batch(batch, (session.remaining_units - floor_units) / count)
    for index in range(1, _EXTRA_ROUND_COUNT + 1):
        pending = [member for member in members if member.needs_extra_round(precision)]
        # A smaller part of a batch costs less, as its differences span fewer directions.
        cost = 2**index * min_cost * min(math.sqrt(len(pending) / len(members)) + 1 / 4, 1)
        count = count_batches(len(pending), size)
        if 2 * count * cost > session.remaining_units - floor_units:
            break
        for offset in range(count):
            yield from rounds.run_extra_round(pending[offset::count], cost)
    for _ in range(_LAST_MOVE_ATTEMPT_COUNT):
        if moving := [x for x in members if x.has_arrived and not x.is_converged]:
            cost = min(session.spent_units / 2000, (session.remaining_units - floor_units) / 4)
            yield from rounds.test_moves(moving, [member.optimum for member in moving], cost)


@dataclass
class _Rounds:
    """The queries of one base's members.

    Attributes:
        target_variance: per axis, of a member's error from the differences.
        min_cost: that of the scores in a batch's last round.
        norm_factor: a difference's typical norm over the length of its offset.
        cap_factor: the clip norm that explains a release's error, over that typical norm.
        knot_factor: likewise the first of five knots.
    """

    session: SearchSession
    base: BaseFit
    target_variance: float
    min_cost: float
    norm_factor: float
    cap_factor: float = 3.5
    knot_factor: float = 1.0

    def fit_batch(self, members: list[MemberSearch], rho_units: float) -> Procedure[None]:
        """A round only steers while the extrapolation from its points would add to the error."""
        floor_units, tolerance = self.session.remaining_units - rho_units, self.target_variance
        member_count = len(members)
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
            # Earlier rounds count toward the target, and extrapolation takes a part of it.
            known = tolerance / np.median([member.error_variance for member in members])
            ratio = _STEERING_VARIANCE_RATIO if is_steering else 1 / max(4 / 3 - known, 1 / 3)
            noise = math.sqrt(tolerance * ratio)
            fraction = _STEERING_FRACTION if is_steering else _FINAL_FRACTION
            # A cheaper release would be precise enough, but would cap too many residents.
            min_cost = 0 if is_steering else self.min_cost * len(members) / member_count
            cost = min(
                max(self.session.compute_cost(clip_norm, noise), min_cost), fraction * budget
            )
            if is_steering and remaining_count == _MAX_ROUND_COUNT:
                cost = min(cost, self.min_cost / 3)  # Its norms are only a forecast.
            # A few remaining members say little about the next batch's norms.
            rounds = self if len(members) == member_count else replace(self)
            yield from rounds._run_round(members, points, mixing, max(cost, 1.0), is_steering)
            if not is_steering:
                # Another round has only a quarter of this one's budget.
                variances = [member.gradients[-1].noise_variance for member in members]
                is_affordable = cost < fraction * budget / 4
                tolerance = max(tolerance, 0 if is_affordable else 1.5 * max(variances))
                members = [x for x in members if not self._is_finished(x, 1.25 * tolerance)]
            if not members:
                return

    def run_extra_round(self, members: list[MemberSearch], cost: float) -> Procedure[None]:
        points = [member.propose_move() for member in members]
        mixing = _choose_mixing(np.array([*map(MemberSearch.compute_offset, members, points)]))
        yield from replace(self)._run_round(members, points, mixing, cost, False)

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
        # In the units of a word, a gain's noise and the cohort's sampling error.
        total_cost = sum(block.cost for block in query.blocks)
        sampling_error = math.sqrt(gain_blocks[0].cost / total_cost / session.cohort_size) / 8
        error = session.cohort_size * math.hypot(session.compute_noise(total_cost), sampling_error)
        releases, result, is_accepted = yield from session.run_moves(
            query,
            TUNING.temperature_ratio * error,
            members[0].coordinates.convert_to_parameters(points[0]),
        )
        for index, (member, point) in enumerate(zip(members, points, strict=True)):
            member.incumbent = point if is_accepted[index] else member.incumbent
            member.is_overshooting = result.sums[index] < -2 * result.plan.temperature
        return releases, result

    def _is_finished(self, member: MemberSearch, tolerance: float) -> bool:
        assert member.variation_point is not None
        step = member.compute_offset(member.optimum) - member.compute_offset(member.variation_point)
        limit = _MAX_VARIATION_DISTANCE * math.sqrt(self.base.trip_count)
        if np.linalg.norm(step) > max(limit, 2 * np.trace(self.base.covariance) ** 0.5):
            return False
        has_variation = member.has_hessian or not member.needs_hessian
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
        flags = tuple(member.needs_hessian and not is_steering for member in members)
        embeddings = np.array([member.spread_embedding() for member in members])
        differences = ScoreDifferences(
            base.scales.coordinates, base.point, base.axes, mixing.matrix, embeddings, flags
        )
        blocks = self._create_blocks(len(members), mixing.norm, cost, any(flags))
        releases, result = yield from self.test_moves(
            members, points, _GAIN_COST * cost, blocks, differences
        )
        variances, curvatures = (
            _shrink_rows(*_unmix_rows(estimate_clipped_mean(release), mixing.inverse))
            for release in (
                releases["variances"],
                releases.get("curvatures", releases["variances"]),
            )
        )
        hidden_share = _HIDDEN_NOISE_RATIO * get_fraction_noise(releases["variances"])
        for index, member in enumerate(members):
            ratios = 1 + variances[index] / member.compute_score_variances()
            member.hidden_share = min(member.hidden_share, hidden_share)
            member.add_variation(points[index], ratios, curvatures[index] if flags[index] else None)
        release, norms = releases["scores"], releases["score_norm"]
        # A tail's direction is lost in the noise of a whole batch, but shows in each member's row.
        lengths = np.linalg.norm(mixing.inverse, axis=1)
        layers = release.layers.reshape(len(release.layers), len(members), -1)
        rows = [replace(release, layers=x @ layers) for x in mixing.inverse / lengths[:, None]]
        means = [estimate_clipped_mean(x, norms, capped_share=base.capped_share) for x in rows]
        mean_norm = max(estimate_mean_norm(norms), release.knots[0] / 8)
        error = math.sqrt(np.average([np.mean(x.error**2) for x in means], weights=lengths**2))
        self.norm_factor = mean_norm / mixing.norm
        # A round with more budget detects more of the tail, and so has a higher cap.
        cap_factor = error / session.compute_noise(cost) / mean_norm
        self.cap_factor = max(cap_factor, self.cap_factor) if is_steering else cap_factor
        self.knot_factor = max(max(x.cap for x in means) / mean_norm / 4, 1.0)
        # Absent residents and departures affect a difference in proportion to its size.
        absence_factor = base.compute_absence_variance(release, result)
        for member, point, row, mean, length in zip(
            members, points, rows, means, lengths, strict=True
        ):
            errors = length * _list_tail_errors(mean, row)
            tail = Tail(errors.T @ errors, length * mean.measure_biases(member.ridges))
            variance = length**2 * float(np.mean(mean.error**2))
            member.add_gradient(point, length * mean.values, variance, tail)
            square = self.norm_factor**2 * np.mean(member.compute_offset(point) ** 2)
            member.absence_variance = float(2 * absence_factor * square)

    def _create_blocks(
        self, member_count: int, mixed_norm: float, cost: float, has_hessian: bool
    ) -> list[Block]:
        """A batch with fewer members has room for more layers."""
        size, norm = member_count * len(self.base.point), self.norm_factor * mixed_norm
        names = ("variances", "curvatures")[: 1 + has_hessian]
        layer_count = min(_MAX_LAYER_WORD_COUNT // size, _MAX_LAYER_COUNT)
        variation_count = max(layer_count // 4, 2)
        layer_count -= len(names) * variation_count
        knot = self.knot_factor * norm / 2 ** min(max(layer_count - 5, 0) // 2, 2)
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


def _list_tail_errors(mean: ClippedMean, release: Release) -> FloatArray:
    """Return, as rows, the errors from extreme residents that have a known direction.

    They are the bias bound along the last detected layer, a detected excess over the cap, and the
    residents beyond the last knot, who are taken to add as much as its layer does.
    """
    along, across = mean.directional_noise**2 + mean.directional_bias**2
    last_layer = release.layers[-1] * (mean.layer_count == len(release.layers))
    return np.array([math.sqrt(max(along - across, 0)) * mean.direction, mean.excess, last_layer])


def _shrink_rows(rows: FloatArray, variances: FloatArray) -> FloatArray:
    """Keep of each row only as much as stands out of its noise."""
    squares = np.maximum(rows**2 / 4, np.mean(rows**2, axis=1, keepdims=True))
    shrunk: FloatArray = rows * (1 - 1.5 * variances[:, None] / squares).clip(0)
    return shrunk
