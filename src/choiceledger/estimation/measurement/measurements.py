"""Proposes a move, and measures differences around it in as many iterations as they need.

The first iteration tests the move. The others follow together, around the same centre whether or
not it became the incumbent: a rejected move still informs the next proposal.
"""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.matrices import (
    MatrixEstimate,
    estimate_matrix,
    transform_release,
)
from choiceledger.estimation.measurement.parts import BlockPart, divide_block, merge_parts
from choiceledger.estimation.measurement.statistics import MIN_DRAW_COUNT, FitStatistic, Probes
from choiceledger.estimation.measurement.stencils import StencilKind, create_stencils
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.absence import average_absences
from choiceledger.queries.blocks import Block, Release, split_replicates
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import CANDIDATE_COUNT, Move, QueryPlan

# The longest probe along one axis, in whitened units. Truncation error grows with the length, and
# the rounding error of a second difference with its inverse.
_PROBE_LENGTHS = {"first_differences": 1e-3, "second_differences": 5e-3, "derivatives": 1e-3}
# Up to this whitened distance, a move shares its draws with the incumbent.
_MAX_ANCHOR_DISTANCE = 0.05
# Rounding to float32 may change an axis by this fraction before the probes are lengthened.
_MAX_ROUNDING_ERROR = 1 / 16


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


@dataclass(frozen=True)
class _Iteration:
    """The steps of the probes, as columns in the fit's coordinates, and what they measure."""

    probes: Probes
    steps: FloatArray
    parts: Sequence[BlockPart]


def count_iterations(session: FitSession, has_hessian: bool) -> int:
    """Return the most iterations that one measurement takes."""
    kinds = [session.score_stencil_kind, session.hessian_stencil_kind][: 1 + has_hessian]
    size = len(session.incumbent)
    return sum(
        max(len(create_stencils(kind, size, CANDIDATE_COUNT - count)) for count in (1, 2))
        for kind in kinds
    )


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
    first = builder.arrange_scores(blocks, repeat_count)[0]
    releases, result = yield from session.run_plan(builder.create_plan(first, is_tested=True))

    changed_share = session.changed_share
    # The recorded query is what counts: another operator may have planned it with other rounding.
    centre = result.plan.get_candidates()[first.probes.centre_index].astype(np.float64)
    builder = replace(builder, centre=centre, score_steps=(first.steps, first.probes.step_length))
    others = builder.arrange_scores(blocks, repeat_count)[1:] + builder.arrange_hessian(blocks)
    outcomes = yield from session.run_plans([builder.create_plan(item) for item in others])
    outcomes.insert(0, (releases, result))

    basis = replace(basis, axes=first.steps / first.probes.step_length)
    parts: dict[str, list[tuple[BlockPart, Release]]] = {block.name: [] for block in blocks}
    for iteration, (released, _) in zip([first, *others], outcomes, strict=True):
        for part in iteration.parts:
            release = released[part.block.name]
            if part.block.name == "score":
                release = _correct_one_sided_differences(release, iteration.probes, basis)
            parts[part.block.name].append((part, release))
    merged = {block.name: merge_parts(block, parts[block.name]) for block in blocks}
    if "hessian" in merged:
        rotated = replace(basis, axes=others[-1].steps / others[-1].probes.step_length)
        merged["hessian"] = transform_release(merged["hessian"], rotated.convert_step(basis.axes.T))
    cohort_size = statistics.harmonic_mean([item.cohort_size for _, item in outcomes])
    measurement = Measurement(
        scales.coordinates.convert_to_point(centre),
        basis,
        merged,
        max(1 / cohort_size - 1 / session.context.resident_count, 0),
        changed_share=changed_share,
        latest_changed_share=session.changed_share,
    )
    if result.accepted_index == first.probes.centre_index:
        return measurement
    noise = result.plan.temperature / (TUNING.temperature_ratio * result.cohort_size)
    return replace(measurement, loss=-float(releases["gains"].layers[0, 0]), loss_noise=noise)


def propose_last_move(
    session: FitSession,
    scales: Scales,
    parameters: FloatArray,
    basis: WhiteningBasis,
    blocks: Sequence[Block],
) -> Procedure[dict[str, Release]]:
    """Test a move in one iteration. It may end at a bound, where the probes measure no score."""
    builder = _PlanBuilder(session, scales, parameters, basis, session.precision.draw_count)
    iteration = builder.arrange_scores(blocks[:1], 1)[0]
    others = [BlockPart(block, np.arange(block.size), 1.0) for block in blocks[1:]]
    plan = builder.create_plan(replace(iteration, parts=[*iteration.parts, *others]), True)
    releases, _ = yield from session.run_plan(plan)
    return releases


def _correct_one_sided_differences(
    release: Release, probes: Probes, basis: WhiteningBasis
) -> Release:
    """Add back what a Hessian near the identity takes from the differences along an axis."""
    if probes.kind == "derivatives":
        return release
    stencil, layers = probes.stencil, release.layers.copy()
    losses = probes.step_length * np.sum(stencil.offsets**2, axis=1) / 2
    layers[0] += losses @ stencil.first_difference_weights / basis.score_scales[stencil.axes]
    return replace(release, layers=layers)


@dataclass(frozen=True)
class _PlanBuilder:
    """Builds the iterations around centre, which is in reported units, for the session's incumbent.

    score_steps, if given, are the steps and their length from the measurement's first iteration.
    """

    session: FitSession
    scales: Scales
    centre: FloatArray
    basis: WhiteningBasis
    draw_count: int
    has_linear_weights: bool = False
    score_steps: tuple[FloatArray, float] | None = None

    def arrange_scores(self, blocks: Sequence[Block], repeat_count: int) -> list[_Iteration]:
        kind, axes = self.session.score_stencil_kind, self.basis.axes
        score = next(block for block in blocks if block.name == "score")
        first, score = split_replicates(score, repeat_count)
        others = [item for item in blocks if item.name != "score" and not _is_hessian(item)]
        repeats = self._arrange_blocks(kind, axes, [score], self.score_steps) * (repeat_count - 1)
        return self._arrange_blocks(kind, axes, [first, *others], self.score_steps) + repeats

    def arrange_hessian(self, blocks: Sequence[Block]) -> list[_Iteration]:
        """The axes are rotated at random, so that all tiles clip a resident by about as much."""
        if not (blocks := list(filter(_is_hessian, blocks))):
            return []
        rotation = np.linalg.qr(self.session.generator.normal(size=self.basis.axes.shape))[0]
        axes = self.basis.axes @ rotation
        return self._arrange_blocks(self.session.hessian_stencil_kind, axes, blocks)

    def create_plan(self, iteration: _Iteration, is_tested: bool = False) -> QueryPlan:
        session, coordinates, probes = self.session, self.scales.coordinates, iteration.probes
        offsets = probes.stencil.offsets @ iteration.steps.T[probes.stencil.axes]
        if probes.kind == "derivatives":
            if len(offsets) < probes.size:
                offsets = np.vstack([offsets, np.eye(probes.size)[list(coordinates.indices)]])
            points = self.centre + offsets * coordinates.compute_derivatives(self.centre)
        else:
            points = coordinates.convert_to_probes(self._point + offsets)
        candidates = [session.incumbent, self.centre][: 1 + probes.centre_index] + list(points)
        blocks = [part.block for part in iteration.parts]
        anchors, temperature = [probes.centre_index] * len(candidates), 0.0
        moves: tuple[Move, ...] = ()
        if probes.centre_index:
            share = TUNING.scalar_share * sum(block.cost for block in blocks)
            gains, noise, is_near = self._create_gain_block(share * (1 if is_tested else 1e-3))
            blocks, anchors[0] = [gains, *blocks], int(is_near)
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
            score_scales=tuple(self.basis.score_scales[probes.stencil.axes].tolist()),
        )
        return session.create_plan(statistic, candidates, moves, temperature)

    @cached_property
    def _point(self) -> FloatArray:
        return self.scales.coordinates.convert_to_point(self.centre)

    def _arrange_blocks(
        self,
        kind: StencilKind,
        axes: FloatArray,
        blocks: Sequence[Block],
        rounded_steps: tuple[FloatArray, float] | None = None,
    ) -> list[_Iteration]:
        size, centre_index = len(axes), int(any(self.centre != self.session.incumbent))
        stencils = create_stencils(kind, size, CANDIDATE_COUNT - 1 - centre_index)
        multiple = math.ceil(np.abs(stencils[0].offsets).max() / 2)
        steps, length = rounded_steps or self._round_steps(axes, _PROBE_LENGTHS[kind], multiple)
        parts = zip(*(divide_block(block, stencils, size) for block in blocks), strict=True)
        return [
            _Iteration(Probes(kind, size, index, centre_index, length), steps, items)
            for index, items in enumerate(parts)
        ]

    def _round_steps(
        self, axes: FloatArray, probe_length: float, multiple: int
    ) -> tuple[FloatArray, float]:
        """Return steps whose multiples float32 adds to the centre exactly, and their length."""
        extents, indices = 2 * np.abs(axes).max(axis=1), list(self.scales.coordinates.indices)
        # The likelihood has a kink where the coordinate of a standard deviation crosses zero.
        margins = np.maximum(self._point, self.scales.lowest_centre)[indices] / extents[indices]
        probe_length = float(np.min(margins / 2, initial=probe_length))
        magnitudes = np.abs(self._point) + probe_length * extents
        spacings = np.spacing(magnitudes.astype(np.float32)).astype(np.float64)
        rounding_error = float(np.linalg.norm(self.basis.convert_step(np.diag(spacings))))
        length = max(probe_length / multiple, rounding_error / _MAX_ROUNDING_ERROR)
        return np.round(length * axes / spacings[:, None]) * spacings[:, None], length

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
        share = min(share, TUNING.move_test_share)
        noise = bound * session.unit_noise / math.sqrt(share)
        # The cohort is a sample of the eligible residents, and differs between iterations.
        sampling_error = bound / basis.max_score_norm / math.sqrt(session.cohort_size)
        is_near = bool(length < _MAX_ANCHOR_DISTANCE)
        return (
            Block("gains", 1, bound, share, is_weighted=True),
            math.hypot(noise, sampling_error),
            is_near,
        )


def _is_hessian(block: Block) -> bool:
    return block.name in ("hessian", "hessian_norm")
