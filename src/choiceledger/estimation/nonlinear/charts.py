"""Coordinates in which the contrasts of the reference trips are as linear as they can be.

The members' values trace a surface among all vectors of contrasts. A *chart* projects that surface
onto its tangent plane at one point, the *anchor*. The curved ridges of a likelihood come from how a
formula's parameters label the surface, and vanish in a chart (Bates and Watts 1980).
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from choiceledger.estimation.nonlinear.least_squares import LeastSquares, create_problems
from choiceledger.estimation.nonlinear.reference_trips import Mask, ReferenceTrips
from choiceledger.queries.radial_code import FloatArray

# A row whose derivative exceeds this multiple of that quantile is near a singularity. A lower level
# would drop the whole core of a narrow peak, whose size could then grow unseen.
_MAX_DERIVATIVE_RATIO, _DERIVATIVE_LEVEL = 10.0, 0.98
# More steps would fit the noise of a search's Hessian.
_CALIBRATION_STEP_COUNT = 12
# Relative to the mean weight, so that a poor Hessian leaves many rows in use.
_WEIGHT_RANGE = 1e-3, 10.0
_MAX_CURVATURE_RATIO = 30.0
_JITTER = 1e-12
# A term is centred if the linear members leave less than this fraction of its squared norm.
_MAX_CENTRED_FRACTION = 0.15
# Of the distance from the tangent plane, in the loss of a search's move.
_NORMAL_WEIGHT = 0.5


@dataclass(frozen=True, eq=False)
class Chart:
    """A *position* is a point in the chart, with one coordinate for each member.

    Attributes:
        trips: those of all reference trips that is_used flags.
        anchor: the members' values, whose position is origin.
        frame: shape (member_count, all rows), the change in the contrasts along each coordinate.
        weights: per used row, its weight in the projection.
    """

    trips: ReferenceTrips
    is_used: Mask
    anchor: FloatArray
    origin: FloatArray
    frame: FloatArray
    weights: FloatArray

    @cached_property
    def contrasts(self) -> FloatArray:
        """Those at the anchor."""
        return self.trips.compute_contrasts(self.anchor)

    @cached_property
    def projector(self) -> FloatArray:
        """Shape (row_count, member_count). It maps a change of the contrasts to one of position."""
        return _compute_projector(self.frame[:, self.is_used], self.weights)

    def compute_positions(self, values: FloatArray) -> FloatArray:
        with np.errstate(all="ignore"):
            return self.origin + (self.trips.compute_contrasts(values) - self.contrasts) @ (
                self.projector
            )

    def create_problems(
        self,
        positions: FloatArray,
        root: FloatArray,
        has_bounds: bool = True,
        has_normal_loss: bool = False,
    ) -> LeastSquares:
        """The loss is the squared norm of (position - positions[i]) @ root.

        has_normal_loss adds part of the squared distance from that point of the tangent plane.
        """
        targets = self.contrasts + (positions - self.origin) @ self.frame[:, self.is_used]
        factors = np.sqrt(_NORMAL_WEIGHT * self.weights) if has_normal_loss else None
        return create_problems(self.trips, targets, self.projector @ root, factors, has_bounds)

    def create_distance_problems(self, count: int) -> LeastSquares:
        """The loss is the squared whitened distance from the anchor's contrasts."""
        targets = np.tile(self.contrasts, (count, 1))
        return create_problems(self.trips, targets, row_factors=np.sqrt(self.weights))

    def measure_distance(self, values: FloatArray, other: FloatArray) -> float:
        """Return the squared whitened distance between the contrasts of two sets of values."""
        changes = self.trips.compute_contrasts(values) - self.trips.compute_contrasts(other)
        return float(np.nan_to_num(changes) ** 2 @ self.weights)

    @np.errstate(all="ignore")
    def measure_normal_distances(self, values: FloatArray) -> FloatArray:
        """Return the squared whitened distances of values from the tangent plane."""
        changes = self.trips.compute_contrasts(values) - self.contrasts
        normals = changes - changes @ self.projector @ self.frame[:, self.is_used]
        distances: FloatArray = normals**2 @ self.weights
        return distances

    def compute_gram(self) -> FloatArray:
        """Return the reference trips' own estimate of the negative Hessian."""
        frame = self.frame[:, self.is_used]
        gram: FloatArray = frame * self.weights @ frame.T
        return gram

    def measure_turn(self, values: FloatArray) -> float:
        """Return the largest angle between the tangent planes at the anchor and at values."""
        frames = self.frame[:, self.is_used], self.trips.differentiate_contrasts(values)[1]
        first, second = (_orthonormalize_tangents(item, 0, self.weights) for item in frames)
        cosines = np.linalg.svdvals(first * self.weights @ second.T)
        return float(np.arccos(min(cosines[-1], 1)))

    def measure_nonlinear_variation(self, other: FloatArray | None = None) -> float:
        """Return the squared distance from the anchor's contrasts to the linear members' span.

        With other, the contrasts of those values are subtracted first.
        """
        contrasts = self.contrasts - (0 if other is None else self.trips.compute_contrasts(other))
        linear = self.frame[: self.trips.utilities.linear_count, self.is_used]
        fitted = contrasts @ _compute_projector(linear, self.weights) @ linear
        return float((contrasts - fitted) ** 2 @ self.weights)


def create_aligned_chart(
    trips: ReferenceTrips, anchor: FloatArray, weights: FloatArray | None = None
) -> Chart:
    """A linear member's coordinate is its value, plus what it replaces of the centred terms.

    Along each other coordinate, one unit changes a typical contrast by 1. While the inner members
    keep their values, so do their coordinates, and an outer member's is a multiple of its value.
    """
    is_outer, count = trips.utilities.is_outer, trips.utilities.linear_count
    contrasts, frame, is_used = _differentiate_rows(trips, anchor)
    masses = np.where(is_used, 1 / trips.row_count if weights is None else weights, 0.0)
    fractions = masses / masses.sum()
    # In b * (cost + w * time), the axis of b is cost, as in the same model with linear terms.
    own = trips.differentiate_contrasts(anchor * ~is_outer)[1] * is_used
    errors = own - own @ _compute_projector(frame, fractions) @ frame
    has_own_term = ~is_outer & (errors**2 @ fractions < _JITTER * (own**2 @ fractions))
    frame[has_own_term] = own[has_own_term]
    linear, terms, is_term = frame[:count], frame[count:], is_outer | has_own_term
    # Centring would spread a rare or heavy-tailed attribute over all residents.
    rests = terms - terms @ _compute_projector(linear, fractions) @ linear
    is_centred = rests**2 @ fractions < _MAX_CENTRED_FRACTION * (terms**2 @ fractions)
    terms[is_centred] = rests[is_centred]
    terms[:] = _normalize_rows(terms, fractions)[0]
    ordered = np.vstack([frame[is_term], frame[~is_term]])
    frame[~is_term] = _orthonormalize_tangents(ordered, int(is_term.sum()), fractions)
    origin = contrasts @ _compute_projector(frame, fractions)
    return Chart(trips.select_rows(is_used), is_used, anchor, origin, frame, masses[is_used])


def move_chart(
    chart: Chart,
    trips: ReferenceTrips,
    anchor: FloatArray,
    origin: FloatArray,
    negative_hessian: FloatArray,
) -> Chart:
    """Return a chart at anchor whose frame is chart's, turned into the new tangent plane.

    The Hessian is then nearly the same in both. negative_hessian, in chart, weights the rows.
    """
    count = trips.utilities.linear_count
    _, tangents, is_used = _differentiate_rows(trips, anchor)
    weights = _calibrate_weights(chart.frame, is_used & chart.is_used, negative_hessian)
    linear, old = tangents[:count], chart.frame[count:]
    levels = old @ _compute_projector(linear, weights) @ linear
    old_axes = _orthonormalize_tangents(np.vstack([linear, old]), count, weights)
    new_axes = _orthonormalize_tangents(tangents, count, weights)
    left, _, right = np.linalg.svd(old_axes * weights @ new_axes.T)
    frame = np.vstack([linear, levels + old * weights @ old_axes.T @ left @ right @ new_axes])
    weights = _calibrate_weights(frame, is_used, negative_hessian)[is_used]
    return Chart(trips.select_rows(is_used), is_used, anchor, origin, frame, weights)


def _differentiate_rows(
    trips: ReferenceTrips, values: FloatArray
) -> tuple[FloatArray, FloatArray, Mask]:
    """Return the contrasts, the tangents, and the rows that are far from any singularity.

    The first two are 0 on other rows. Reference trips may have values that no diary has, so their
    singularities must not stop a search.
    """
    contrasts, tangents = trips.differentiate_contrasts(values)
    is_used = np.isfinite(contrasts) & ~trips.find_singular_rows(values)
    for magnitudes in np.abs(tangents[trips.utilities.linear_count :]):
        if (nonzero := magnitudes[is_used & (magnitudes > 0)]).size:
            is_used &= magnitudes <= _MAX_DERIVATIVE_RATIO * np.quantile(nonzero, _DERIVATIVE_LEVEL)
    if not is_used.any():
        raise FloatingPointError(f"the utilities are undefined on every reference trip at {values}")
    return np.where(is_used, contrasts, 0), tangents * is_used, is_used


def _orthonormalize_tangents(tangents: FloatArray, count: int, weights: FloatArray) -> FloatArray:
    """Return orthonormal axes of the tangents after the first count, orthogonal to those."""
    rows = _normalize_rows(tangents, weights)[0]
    _, triangle = np.linalg.qr((rows * np.sqrt(weights)).T)
    triangle += np.diag(np.copysign(_JITTER, np.diag(triangle)))
    axes: FloatArray = np.linalg.solve(triangle.T, rows) * np.sign(np.diag(triangle))[:, None]
    return axes[count:]


def _calibrate_weights(frame: FloatArray, is_used: Mask, target: FloatArray) -> FloatArray:
    """Return weights with which the frame's outer products are near target.

    These multiplicative steps make up for errors in the typical values, and for the probabilities.
    """
    weights = is_used / is_used.sum()
    rows, norms = _normalize_rows(frame, weights)
    target = target / np.outer(norms, norms)
    # A column whose typical value is far too small must not decide every weight.
    factors = np.minimum(_MAX_CURVATURE_RATIO * np.median(np.diag(target)) / np.diag(target), 1)
    target = target * np.sqrt(np.outer(factors, factors))
    scale = np.trace(target) / len(target)
    # Clipping limits a resident's share of the Hessian, and this does the same for a row.
    leverages = np.vecdot(rows.T, rows.T @ np.linalg.pinv(target, _JITTER, hermitian=True))
    bases = 1 / np.maximum(leverages / np.median(leverages[is_used]).clip(_JITTER), 1)
    weights = weights * bases
    for _ in range(_CALIBRATION_STEP_COUNT):
        solved = np.linalg.pinv(rows * weights @ rows.T, _JITTER, hermitian=True) @ rows
        ratios = (np.sum(target / scale @ solved * solved, axis=0) + _JITTER) / (
            np.sum(rows * solved, axis=0) + _JITTER
        )
        weights = weights * np.sqrt(ratios.clip(_JITTER))
        limits = np.outer(_WEIGHT_RANGE, bases * (weights / bases)[is_used].mean())
        weights = is_used * weights.clip(*limits)
    result: FloatArray = scale * weights
    return result


def _compute_projector(frame: FloatArray, weights: FloatArray) -> FloatArray:
    rows, norms = _normalize_rows(frame, weights)
    roots = np.sqrt(weights)
    projector: FloatArray = roots[:, None] * np.linalg.pinv(rows * roots) / norms
    return projector


def _normalize_rows(rows: FloatArray, weights: FloatArray) -> tuple[FloatArray, FloatArray]:
    norms = np.sqrt(rows**2 @ weights)
    norms = np.where(norms > 0, norms, 1.0)
    return rows / norms[:, None], norms
