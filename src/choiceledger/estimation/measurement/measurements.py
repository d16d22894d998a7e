"""Proposes a move, and measures differences around it in the same query.

The centre of the probes is the move, whether or not it becomes the incumbent: a rejected move still
informs the next proposal.
"""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import msgspec
import numpy as np

from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.matrices import (
    MatrixEstimate,
    estimate_matrix,
)
from choiceledger.estimation.measurement.statistics import (
    MIN_DRAW_COUNT,
    FitStatistic,
    Probes,
    decode_statistic,
)
from choiceledger.estimation.measurement.stencils import StencilKind, create_stencil
from choiceledger.estimation.search.nest_coordinates import create_nest_coordinates
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.structure import Model
from choiceledger.queries.absence import average_absences
from choiceledger.queries.blocks import Block, Release, split_replicates
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Move, QueryPlan

# The longest probe along one axis, in whitened units. Truncation error grows with the length, and
# the rounding error of a second difference with its inverse.
_PROBE_LENGTHS = {"first_differences": 1e-3, "second_differences": 5e-3, "derivatives": 1e-3}
# Up to this whitened distance, a move shares its draws with the incumbent.
_MAX_ANCHOR_DISTANCE = 0.05
# Rounding to float32 may change an axis by this fraction before the probes are lengthened.
_MAX_ROUNDING_ERROR = 1 / 16
_MAX_BEND = float(np.finfo(np.float16).max)


@dataclass(frozen=True)
class Measurement:
    """Releases by block name, at the point centre.

    Attributes:
        absence_variance: what offline residents add to the variance of a mean of unit variance.
        loss: the released mean log-likelihood of the incumbent minus that of centre, if the step
            rule rejected the move to centre, and otherwise 0.
        loss_noise: the standard deviation of the error in loss.
        search_hessian: the search's last Hessian, if it stands in for one of this measurement's.
        changed_share: the session's, at the first iteration.
        latest_changed_share: the session's, at the last.
        change_variance: what later changes of the population add, in absence_variance's units.
    """

    centre: FloatArray
    basis: WhiteningBasis
    releases: dict[str, Release]
    absence_variance: float
    loss: float = 0.0
    loss_noise: float = 0.0
    search_hessian: Release | None = None
    changed_share: float = 0.0
    latest_changed_share: float = 0.0
    change_variance: float = 0.0

    @property
    def hessian_release(self) -> Release:
        return self.search_hessian or self.releases["hessian"]

    @property
    def hessian_changed_share(self) -> float:
        """At most the session's changed_share when hessian_release was measured."""
        return 0.0 if self.search_hessian else self.changed_share

    @cached_property
    def negative_hessian(self) -> MatrixEstimate:
        return estimate_matrix(self.hessian_release)


def pool_releases(releases: Sequence[Release], weights: FloatArray | None = None) -> Release:
    """Return a weighted mean of releases with equal knots; by default the most precise one."""
    noise = np.array([item.noise for item in releases])
    weights = noise[:, 0] ** -2 if weights is None else weights
    weights = weights / weights.sum()
    layers = np.tensordot(weights, [item.layers for item in releases], 1)
    absence = average_absences([item.absence for item in releases], weights)
    return Release(layers, np.sqrt(weights**2 @ noise**2), releases[0].knots, absence)


def measure_move(
    session: FitSession,
    scales: Scales,
    point: FloatArray,
    basis: WhiteningBasis,
    blocks: Sequence[Block],
    repeat_count: int = 1,
    draw_count: int = MIN_DRAW_COUNT,
    has_linear_weights: bool = False,
) -> Procedure[Measurement]:
    """Propose point, and release blocks there. The score's cost is spread over repeat_count."""
    point = np.maximum(point, scales.lowest_centre)
    centre = session.round_parameters(scales.coordinates.convert_to_parameters(point))
    builder = _PlanBuilder(session, scales, centre, basis, draw_count, has_linear_weights)
    score = next(block for block in blocks if block.name == "score")
    first_score, later_score = split_replicates(score, repeat_count)
    plan, basis = builder.create_plan([first_score, *(x for x in blocks if x is not score)], True)
    releases, result = yield from session.run_plan(plan)

    changed_share, probes = session.changed_share, decode_statistic(plan.statistic).probes
    assert probes
    # The recorded query is what counts: another operator may have planned it with other rounding.
    centre = result.plan.get_candidates()[probes.centre_index].astype(np.float64)
    scores, cohort_sizes = [_correct_scores(releases["score"], probes, basis)], [result.cohort_size]
    if repeat_count > 1:
        builder = replace(builder, centre=centre, basis=basis)
        plan, later_basis = builder.create_plan([later_score], False)
        later_probes = decode_statistic(plan.statistic).probes
        assert later_probes
        # Rounding makes the axes differ a little.
        transform = later_basis.convert_step(basis.axes.T) * basis.score_scales
        for later, later_result in (yield from session.run_plans([plan] * (repeat_count - 1))):
            release = _correct_scores(later["score"], later_probes, basis)
            scores.append(
                replace(release, layers=release.layers @ transform.T / basis.score_scales)
            )
            cohort_sizes.append(later_result.cohort_size)
    measurement = Measurement(
        scales.coordinates.convert_to_point(centre),
        basis,
        {block.name: releases[block.name] for block in blocks} | {"score": pool_releases(scores)},
        max(1 / statistics.harmonic_mean(cohort_sizes) - 1 / session.context.resident_count, 0),
        changed_share=changed_share,
        latest_changed_share=session.changed_share,
    )
    if result.accepted_index == probes.centre_index:
        return measurement
    noise = result.plan.temperature / (TUNING.temperature_ratio * result.cohort_size)
    return replace(measurement, loss=-float(releases["gains"].layers[0, 0]), loss_noise=noise)


def carry_measurements(model: Model, measurements: Sequence[Measurement]) -> list[Measurement]:
    """Return the measurements as seen from the last one, along the curved axes of any nests."""
    nests = create_nest_coordinates(model, measurements[-1].centre, measurements[-1].basis)
    return (
        [
            replace(
                x, centre=nests.carry_point(x.centre), basis=nests.carry_basis(x.basis, x.centre)
            )
            for x in measurements
        ]
        if nests.scalings
        else list(measurements)
    )


def propose_last_move(
    session: FitSession,
    scales: Scales,
    parameters: FloatArray,
    basis: WhiteningBasis,
    blocks: Sequence[Block],
) -> Procedure[dict[str, Release]]:
    """Test a move in one iteration. It may end at a bound, where the probes measure no score."""
    builder = _PlanBuilder(session, scales, parameters, basis, session.precision.draw_count)
    releases, _ = yield from session.run_plan(builder.create_plan(blocks, True)[0])
    return releases


def _correct_scores(release: Release, probes: Probes, basis: WhiteningBasis) -> Release:
    """Add back what a Hessian near the identity takes from the differences along an axis."""
    if probes.kind == "derivatives":
        return release
    stencil, layers = probes.stencil, release.layers.copy()
    losses = probes.step_length * np.sum(stencil.offsets**2.0, axis=1) / 2
    layers[0] += losses @ stencil.first_difference_weights / basis.score_scales
    return replace(release, layers=layers)


@dataclass(frozen=True)
class _PlanBuilder:
    """Builds a query around centre, which is in reported units, for the session's incumbent."""

    session: FitSession
    scales: Scales
    centre: FloatArray
    basis: WhiteningBasis
    draw_count: int
    has_linear_weights: bool = False

    def create_plan(
        self, blocks: Sequence[Block], is_tested: bool
    ) -> tuple[QueryPlan, WhiteningBasis]:
        """Return the query, and the basis with the axes that rounding has left it."""
        session, coordinates, size = self.session, self.scales.coordinates, len(self.centre)
        has_hessian = any(block.name == "hessian" for block in blocks)
        kind: StencilKind = "second_differences" if has_hessian else "first_differences"
        kind = "derivatives" if session.has_derivatives else kind
        centre_index = int(any(self.centre != session.incumbent))
        offsets = create_stencil(kind, size, centre_index).offsets
        steps, length = self._round_steps(_PROBE_LENGTHS[kind], (np.abs(offsets).max() + 1) // 2)
        basis = replace(self.basis, axes=steps / length)
        if kind == "derivatives":
            points = self.centre + steps.T * coordinates.compute_derivatives(self.centre)
        else:
            points = coordinates.convert_to_probes(self._point + offsets @ steps.T)
        probes = Probes(kind, size, centre_index, length)
        if has_hessian:
            bends = create_nest_coordinates(session.model, self._point, basis).compute_bends(basis)
            bends = bends.clip(-_MAX_BEND, _MAX_BEND).astype("<f2")
            probes = msgspec.structs.replace(probes, nest_bends=bends.tobytes())
        candidates = [session.incumbent, self.centre][: 1 + centre_index] + list(points)
        anchors, temperature = [0], 0.0
        moves: tuple[Move, ...] = ()
        if centre_index:
            share = TUNING.scalar_fraction * sum(block.cost for block in blocks)
            gains, noise, is_near = self._create_gain_block(share * (1 if is_tested else 1e-3))
            blocks, anchors = [gains, *blocks], [int(is_near), 1]
            if is_tested:
                amplitude = math.sqrt(gains.cost / sum(block.cost for block in blocks))
                moves = (Move(1, 0, gains.first_knot / amplitude),)
                temperature = TUNING.temperature_ratio * noise * session.cohort_size
        statistic = FitStatistic(
            tuple(blocks),
            draw_count=self.draw_count,
            anchors=tuple(anchors),
            probes=probes,
            coordinates=coordinates,
            has_linear_weights=self.has_linear_weights,
            score_scales=tuple(basis.score_scales.tolist()),
        )
        return session.create_plan(statistic, candidates, moves, temperature), basis

    @cached_property
    def _point(self) -> FloatArray:
        return self.scales.coordinates.convert_to_point(self.centre)

    def _round_steps(self, probe_length: float, multiple: int) -> tuple[FloatArray, float]:
        """Return steps whose multiples float32 adds to the centre exactly, and their length."""
        axes = self.basis.axes
        extents, indices = 2 * np.abs(axes).max(axis=1), list(self.scales.coordinates.indices)
        # The likelihood has a kink where the coordinate of a standard deviation crosses zero.
        margins = np.maximum(self._point, self.scales.lowest_centre)[indices] / extents[indices]
        probe_length = float(np.min(margins / 2, initial=probe_length))
        magnitudes = np.abs(self._point) + probe_length * extents
        spacings = np.spacing(magnitudes.astype(np.float32)).astype(np.float64)
        rounding_error = float(np.linalg.norm(self.basis.convert_step(np.diag(spacings))))
        length = max(probe_length / multiple, rounding_error / _MAX_ROUNDING_ERROR)
        return np.round(length * axes / spacings[:, None]) * spacings[:, None], float(length)

    def _create_gain_block(self, share: float) -> tuple[Block, float, bool]:
        """Return the block of the centre's gain, that gain's error, and whether the move is short.

        The bound clips only residents whom the scores do not detect either. A tighter one would
        test another objective than the one that the proposals climb.
        """
        session, basis = self.session, self.basis
        incumbent = self.scales.coordinates.convert_to_point(session.incumbent)
        components = basis.convert_step(self._point - incumbent)
        length, stddev = np.linalg.norm([components, components * basis.score_scales], axis=1)
        # However long the move, a trip can gain only about 1.
        limit = 2 * self.scales.trip_count / self.scales.active_fraction
        bound = float(min(basis.max_score_norm * stddev + length**2, limit))
        share = min(share, TUNING.move_test_fraction)
        noise = bound * session.unit_noise / math.sqrt(share)
        # The cohort is a sample of the eligible residents, and differs between iterations.
        sampling_error = bound / basis.max_score_norm / math.sqrt(session.cohort_size)
        is_near = bool(length < _MAX_ANCHOR_DISTANCE)
        return (
            Block("gains", 1, bound, share, is_weighted=True),
            math.hypot(noise, sampling_error),
            is_near,
        )
