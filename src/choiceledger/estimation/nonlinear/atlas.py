"""The search coordinates of a nonlinear model: a chart at every point that the search proposes.

A *point* has one coordinate for each of the model's parameters. A member has its position in a
chart, and every other parameter keeps its value. Only a normal coefficient's standard deviation is
multiplied by the size of its term, so that it too stays level along a ridge.
"""

import math
from dataclasses import dataclass, replace
from itertools import compress

import numpy as np

from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.nonlinear.charts import Chart, create_aligned_chart, move_chart
from choiceledger.estimation.nonlinear.least_squares import LeastSquares
from choiceledger.estimation.nonlinear.reference_trips import Mask, ReferenceTrips
from choiceledger.estimation.nonlinear.utilities import MAX_MAGNITUDE
from choiceledger.model.structure import Model, Parameter
from choiceledger.queries.radial_code import FloatArray

# The shapes from which a move's projection starts, besides the anchor.
_START_COUNT = 3
# Another start replaces the anchor's solution only if its loss is below this multiple.
_LOSS_RATIO = 0.5
# The squared distance within which values count as having the requested position.
_MAX_REACHED_LOSS = 1e-15
# In whitened units. Probes need this much room between a point and the edge of the surface.
_MAX_MARGIN = 0.01
# The fractions of the way to the anchor by which a point may retreat from that edge.
_BACKTRACKING_FRACTIONS = 0, 1 / 8, 1 / 4, 1 / 2, 3 / 4, 7 / 8, 1
# Relative to its size, a value this near a bound is at the bound.
_BOUND_TOLERANCE = 1e-6
# Of the normalized tangents. Below it, float32 cannot tell the members apart.
_MIN_SINGULAR_VALUE = 1e-6
_MAX_MEMBER_GROWTH = 1e4
_MAX_NEW_SINGULAR_FRACTION = 0.05
_MAX_PATCH_COUNT = 16
_TURN_STEP = 1e-3
# A smaller turn of the tangent plane leaves the estimation in its chart.
_MIN_TURN = 0.2
_MAX_TERM_DECREASE = 2.0

# In radians, the most by which one move may turn the tangent plane.
_MAX_TURN = 0.5
# Along a basis's axes. A resident's Hessian holds their score times the surface's curvature, and
# clipping a larger part would bias the mean Hessian severalfold (journal/weak-nonlinear-terms.md).
_MAX_AXIS_CURVATURE = 2.0


@dataclass(frozen=True)
class Patch:
    """A chart, with the multipliers of the standard deviations at its anchor."""

    chart: Chart
    stddev_factors: FloatArray


class Atlas:
    """shapes, shape (count, member_count), are values from which projections may start.

    Attributes:
        indices: those of the members among the parameters.
        model: has the search coordinates as its parameters.
        refined_basis: that of the linear search, if that is precise and all terms are weak.
        null_terms: each weak term's members, and the reported parameters that fit best without it.
        restart_parameters: one of those, if the search has gained nothing over it.
    """

    def __init__(
        self,
        model: Model,
        trips: ReferenceTrips,
        shapes: FloatArray,
        resident_count: int,
    ) -> None:
        self.trips, self.shapes = trips, shapes
        self.reported_model = model
        self.unbounded_position = np.zeros(0)
        self.is_undetected = np.zeros(shapes.shape[1], bool)
        self.has_searched_shapes = False
        self.null_terms: list[tuple[Mask, FloatArray]] = []
        self.restart_parameters: FloatArray | None = None
        self.refined_basis: WhiteningBasis | None = None
        self.near_rivals: list[FloatArray] = []
        self.unresolved_shapes: list[FloatArray] = []
        utilities, names = trips.utilities, model.parameter_names
        self.indices = utilities.indices
        stddevs = {
            names.index(stddev.name): utilities.names.index(item.name)
            for item in model.random_coefficients
            if item.name in utilities.names[utilities.linear_count :]
            and (stddev := item.standard_deviation)
            and stddev.kind == "sd"
            and not (stddev.is_fixed or item.location.is_fixed)
        }
        self._stddev_indices, self._stddev_members = [*stddevs], [*stddevs.values()]
        self.is_converted = np.isin(range(len(names)), [*self.indices, *stddevs])
        random_names = {item.name for item in model.random_coefficients}
        self._random_members = [i for i, x in enumerate(utilities.names) if x in random_names]
        self._margin = min(_MAX_MARGIN, 1 / math.sqrt(resident_count))
        chart = create_aligned_chart(trips, shapes[0])
        self._patches = [
            Patch(chart, self._measure_terms(chart, chart.anchor, self._stddev_members))
        ]
        self.patch, self._solutions = self._patches[0], [shapes[0]]
        self._covariance: FloatArray | None = None
        self.is_flat = not (chart.measure_normal_distances(shapes) > _MAX_REACHED_LOSS).any()
        self.model = self._create_search_model(model)

    @property
    def chart(self) -> Chart:
        """The selected one."""
        return self.patch.chart

    def select_chart(self, point: FloatArray) -> None:
        """Select the latest chart whose anchor is nearest to point."""
        self.patch = min(
            reversed(self._patches),
            key=lambda item: math.dist(item.chart.origin, point[self.indices]),
        )

    def convert_to_search(self, parameters: FloatArray) -> FloatArray:
        values = self.trips.utilities.convert_to_values(parameters[..., self.indices])
        points = parameters.copy()
        points[..., self.indices] = self.chart.compute_positions(values)
        points[..., self._stddev_indices] *= self._compute_stddev_factors(values)
        return np.nan_to_num(points).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE)

    def convert_to_reported(
        self, points: FloatArray, is_rounded: bool = True
    ) -> tuple[FloatArray, Mask]:
        """Return the parameters of points, shape (count, size), and whether each was reached.

        The parameters may be beyond their bounds. With is_rounded, the outer members make up for
        the rounding of the inner ones to float32.
        """
        utilities, positions = self.trips.utilities, points[:, self.indices]
        problems = self.chart.create_problems(positions, np.eye(len(self.indices)), False)
        values, losses = problems.solve(self._find_starts(positions))
        if is_rounded:
            parameters = utilities.convert_to_parameters(values).astype(np.float32)
            values = problems.solve_outer(utilities.convert_to_values(parameters.astype(float)))[0]
        limits = _MAX_REACHED_LOSS * (1 + np.vecdot(positions, positions))
        return self.compose_parameters(points, values), losses < limits

    def hold_at_bounds(self, point: FloatArray, parameters: FloatArray) -> FloatArray:
        """Return the parameters of point exactly at the bounds that its projection reached."""
        utilities, position = self.trips.utilities, point[self.indices]
        [values] = self._find_starts(position[None])
        lower, upper = utilities.bounds
        bounds = np.where(values - lower < upper - values, lower, upper)
        is_held = np.isclose(values, bounds, _BOUND_TOLERANCE, 0)
        is_held &= np.allclose(self.chart.compute_positions(values), position, 1e-5, 1e-5)
        result, limits = parameters.copy(), utilities.convert_to_parameters(bounds)
        result[self.indices] = np.where(is_held, limits, result[self.indices])
        return result

    def is_interior(self, values: FloatArray, covariance: FloatArray) -> bool:
        """Return whether probes would have room in a chart at values."""
        return self._has_margin(self.create_patch(values, covariance).chart, values, covariance)

    def compose_parameters(self, point: FloatArray, values: FloatArray) -> FloatArray:
        """Return the reported parameters of point, with the members at each set of values."""
        parameters = self.trips.utilities.insert_values(point, values)
        parameters[..., self._stddev_indices] /= self._compute_stddev_factors(values)
        return parameters.clip(-MAX_MAGNITUDE, MAX_MAGNITUDE)

    def project_move(
        self, centre: FloatArray, point: FloatArray, covariance: FloatArray
    ) -> FloatArray:
        """Return the best point of the surface for a move from centre to point, and chart it.

        covariance is the inverse of the negative Hessian. The quadratic model is extended beyond
        the tangent plane with no gradient, so the surface's own curvature limits the move.
        """
        self.select_chart(centre)
        chart, root = self.chart, self.compute_root(covariance)
        positions = np.tile(point[self.indices], (len(self.shapes), 1))
        problems = chart.create_problems(positions, root, has_normal_loss=True)
        values, losses = problems.solve_outer(self.shapes)
        starts = np.vstack([chart.anchor, values[np.argsort(losses)[:_START_COUNT]]])
        values, losses = problems.select_problems(np.zeros(len(starts), int)).solve(starts, 20)
        losses[1:] = losses[1:] / _LOSS_RATIO + self._margin**2
        trials = self._list_retreats(problems, values[0], values[np.argmin(losses)])
        # A random coefficient whose term nearly vanishes has probes too long for its draws.
        sizes = self._measure_terms(chart, trials, self._random_members)
        is_gradual = (sizes > sizes[-1] / _MAX_TERM_DECREASE).all(axis=1)
        # Far toward a limiting shape, the members grow without bound and the likelihood is flat.
        limits = _MAX_MEMBER_GROWTH * np.abs([trials[-1], self.shapes[0]]).max(axis=0)
        is_gradual &= (np.abs(trials) <= limits)[:, self.trips.utilities.list_shaped_members()].all(
            1
        )
        # The diaries' extremes lie beyond the reference trips', so a singularity is neared slowly.
        fractions = [chart.trips.find_singular_rows(item).mean() for item in trials]
        is_gradual &= np.less_equal(fractions, fractions[-1] + _MAX_NEW_SINGULAR_FRACTION)
        best = self._choose_usable(trials[is_gradual], covariance)
        patch = self.create_patch(best, covariance)
        self.patch, self._patches = patch, [*self._patches[-_MAX_PATCH_COUNT:], patch]
        return self.move_point(point, patch.chart.origin, covariance)

    def create_patch(self, anchor: FloatArray, covariance: FloatArray) -> Patch:
        """Carry the selected chart over to anchor."""
        negative_hessian = _invert_scaled(covariance)[np.ix_(self.indices, self.indices)]
        origin = self.chart.compute_positions(anchor)
        chart = move_chart(self.chart, self.trips, anchor, origin, negative_hessian)
        return Patch(chart, self._compute_stddev_factors(anchor))

    def freeze_chart(self, point: FloatArray) -> None:
        """Keep only the chart of point, so that all later measurements share their coordinates."""
        self.select_chart(point)
        self.keep_patch(self.patch)

    def align_chart(self) -> tuple[FloatArray, FloatArray]:
        """Give each member its own coordinate again, which the search has turned away from it.

        Returns:
            The matrix that maps a row vector of old coordinates to new ones, and the distance along
            each member's coordinate over which the tangent plane turns by a radian.
        """
        old, weights = self.chart, np.zeros(self.trips.row_count)
        weights[old.is_used] = old.weights
        chart = create_aligned_chart(self.trips, old.anchor, weights)
        self.keep_patch(replace(self.patch, chart=chart))
        steps = _TURN_STEP * np.eye(len(self.indices))
        problems = chart.create_problems(chart.origin + steps, np.eye(len(steps)), False)
        values = problems.solve(np.tile(chart.anchor, (len(steps), 1)))[0]
        turns = np.array([chart.measure_turn(item) for item in values])
        return old.frame[:, chart.is_used] @ chart.projector, _TURN_STEP / np.maximum(turns, 1e-9)

    def keep_patch(self, patch: Patch) -> None:
        self.patch, self._patches, self._solutions = patch, [patch], []

    def project_point(self, point: FloatArray, covariance: FloatArray) -> tuple[FloatArray, Mask]:
        """Return the nearest point that values within the bounds have, and which bounds hold it."""
        positions, self._covariance = point[None, self.indices], covariance
        problems = self.chart.create_problems(positions, self.compute_root(covariance))
        [values], _ = problems.solve(self._find_starts(positions))
        values = self._choose_usable(self._list_retreats(problems, values), covariance)
        is_held = np.zeros(len(point), bool)
        is_held[self.indices] = (values == self.trips.utilities.bounds).any(axis=0)
        return self._move_members(point, values, covariance), is_held

    def project_centre(self, point: FloatArray, axes: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the results of `project_point` and `shorten_axes`, and move the chart there.

        The covariance is that of the latest estimate, which axes whiten only in part.
        """
        covariance = axes @ axes.T if self._covariance is None else self._covariance
        point = self.project_point(point, covariance)[0]
        if self.chart.measure_turn(self._solutions[-1]) > _MIN_TURN:
            self.keep_patch(self.create_patch(self._solutions[-1], covariance))
        return point, self.shorten_axes(axes)[0]

    def shorten_axes(self, axes: FloatArray) -> tuple[FloatArray, float]:
        """Limit the surface's curvature along the direction in which each inner member is fastest.

        Also return the largest of those curvatures along the given axes.
        """
        chart, axes, max_curvature = self.chart, axes.copy(), 0.0
        jacobian = chart.trips.differentiate_contrasts(chart.anchor)[1] @ chart.projector
        norms = np.linalg.norm(jacobian, axis=1, keepdims=True).clip(1 / MAX_MAGNITUDE)
        for gradient in np.linalg.pinv(jacobian / norms).T[~self.trips.utilities.is_outer]:
            direction = gradient @ axes[self.indices]
            direction /= max(np.linalg.norm(direction), 1 / MAX_MAGNITUDE)
            position = chart.origin + _TURN_STEP * axes[self.indices] @ direction
            problems = chart.create_problems(position[None], np.eye(len(position)), False)
            [distance] = chart.measure_normal_distances(problems.solve(chart.anchor[None])[0])
            curvature = 2 * math.sqrt(distance) / _TURN_STEP**2
            if curvature > _MAX_AXIS_CURVATURE:
                factor = math.sqrt(_MAX_AXIS_CURVATURE / curvature)
                axes -= (1 - factor) * np.outer(axes @ direction, direction)
            max_curvature = max(max_curvature, curvature)
        return axes, max_curvature

    def move_point(
        self, point: FloatArray, position: FloatArray, covariance: FloatArray
    ) -> FloatArray:
        """Return point with that position, and the other coordinates at their best for it."""
        root = self.compute_root(covariance)
        result = point + covariance[:, self.indices] @ root @ (
            (position - point[self.indices]) @ root
        )
        result[self.indices] = position
        return result

    def compute_root(self, covariance: FloatArray) -> FloatArray:
        """Return R for which R @ R.T is the inverse of the members' covariance."""
        return _compute_inverse_root(covariance[np.ix_(self.indices, self.indices)])

    def _move_members(
        self, point: FloatArray, values: FloatArray, covariance: FloatArray
    ) -> FloatArray:
        self._solutions = [*self._solutions[-3:], values]
        return self.move_point(point, self.chart.compute_positions(values), covariance)

    def _list_retreats(
        self, problem: LeastSquares, values: FloatArray, *others: FloatArray
    ) -> FloatArray:
        """Return others, values, and shapes from there to the anchor, with solved outer members."""
        chart, fractions = self.chart, np.array(_BACKTRACKING_FRACTIONS)[:, None]
        sizes = np.abs(values) ** (1 - fractions) * np.abs(chart.anchor) ** fractions
        between = values + fractions * (chart.anchor - values)
        has_sign = np.sign(values) == np.sign(chart.anchor)
        trials = np.vstack([*others, np.where(has_sign, np.sign(values) * sizes, between)])
        trials, losses = problem.select_problems(np.zeros(len(trials), int)).solve_outer(trials)
        last = trials[-1] if np.isfinite(losses[-1]) else chart.anchor
        return np.vstack([trials[:-1][np.isfinite(losses[:-1])], last])

    def _choose_usable(self, trials: FloatArray, covariance: FloatArray) -> FloatArray:
        """Return the first usable one of trials, or else the last."""
        chart = self.chart
        for values in trials[:-1]:
            # The measured gradient says nothing of directions outside the tangent plane.
            if chart.measure_turn(values) < _MAX_TURN and self._has_margin(
                chart, values, covariance
            ):
                return np.asarray(values)
        return np.asarray(trials[-1])

    def _has_margin(self, chart: Chart, values: FloatArray, covariance: FloatArray) -> bool:
        """Test the directions in which the inner members change fastest."""
        root, is_inner = self.compute_root(covariance), ~self.trips.utilities.is_outer
        jacobian = chart.trips.differentiate_contrasts(values)[1] @ chart.projector @ root
        norms = np.linalg.norm(jacobian, axis=1, keepdims=True)
        if not (np.isfinite(norms).all() and norms.all()):
            return False
        if np.linalg.svdvals(jacobian / norms)[-1] < _MIN_SINGULAR_VALUE:
            return False
        gradients = np.linalg.pinv(jacobian / norms).T[is_inner]
        steps = gradients / np.linalg.norm(gradients, axis=1, keepdims=True) @ np.linalg.inv(root)
        positions = chart.compute_positions(values) + self._margin * np.vstack([steps, -steps])
        problems = chart.create_problems(positions, root, False)
        losses = problems.solve(np.tile(values, (len(positions), 1)), 12)[1]
        return bool((losses < (self._margin / 100) ** 2).all())

    def _find_starts(self, positions: FloatArray) -> FloatArray:
        """Return, for each of positions, the nearest among the anchor and the recent solutions."""
        values = np.array([self.chart.anchor, *self._solutions])
        offsets = self.chart.compute_positions(values) - positions[:, None]
        distances = np.nan_to_num(np.vecdot(offsets, offsets), nan=np.inf)
        starts: FloatArray = values[np.argmin(distances, axis=1)]
        return starts

    def _measure_terms(self, chart: Chart, values: FloatArray, members: list[int]) -> FloatArray:
        """Return the size of what multiplies each of members."""
        if not members:
            return np.ones((*values.shape[:-1], 0))
        tangents = chart.trips.differentiate_contrasts(values)[1][..., members, :]
        sizes: FloatArray = np.sqrt(tangents**2 @ chart.weights)
        return sizes.clip(1 / MAX_MAGNITUDE, MAX_MAGNITUDE)

    def _compute_stddev_factors(self, values: FloatArray) -> FloatArray:
        chart, members = self.chart, self._stddev_members
        sizes = self._measure_terms(chart, values, members)
        return self.patch.stddev_factors * sizes / self._measure_terms(chart, chart.anchor, members)

    def _create_search_model(self, model: Model) -> Model:
        """The bounds of a member, or of a scaled standard deviation, are curved in a chart."""
        utilities = self.trips.utilities
        origins = {
            item.name: origin
            for item, origin in zip(utilities.parameters, self.chart.origin.tolist(), strict=True)
        }
        outer = compress(utilities.parameters, utilities.is_outer)
        linear_names = {item.name for item in outer if item.kind not in ("mu", "sd", "sigma")}
        scaled_names = {item.name for item in utilities.parameters[: utilities.linear_count]}
        stddev_names = {model.parameter_names[index] for index in self._stddev_indices}

        def convert_parameter(item: Parameter) -> Parameter:
            if item.name in linear_names:
                return Parameter(
                    item.name,
                    "coefficient",
                    0.0,
                    scale=item.scale if item.name in scaled_names else None,
                )
            if item.name in origins:
                return Parameter(item.name, "position", origins[item.name], has_start=True)
            if item.name in stddev_names:
                return Parameter(item.name, "sd", 0.5, lower=0.0)
            return item

        return model.replace_parameters(convert_parameter)


def _compute_inverse_root(covariance: FloatArray) -> FloatArray:
    """Return a symmetric root of the inverse correlations, divided by the standard deviations."""
    stddevs = np.sqrt(np.diag(covariance))
    values, vectors = np.linalg.eigh(covariance / np.outer(stddevs, stddevs))
    root: FloatArray = vectors / np.sqrt(values.clip(1e-12)) @ vectors.T / stddevs[:, None]
    return root


def _invert_scaled(covariance: FloatArray) -> FloatArray:
    root = _compute_inverse_root(covariance)
    return root @ root.T
