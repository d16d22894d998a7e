"""Follows the curved ridge of a nonlinear term to its top, and measures a `RidgeMap` there.

The scores' outer products steer, because beside a ridge the Hessian is mostly the gradient across
it times its curvature. They also give the ridge's direction at every point.
"""

from dataclasses import replace

import numpy as np

from choiceledger.fit.basis import WhiteningBasis, create_outer_product_block, create_score_block
from choiceledger.fit.matrices import MatrixEstimate, estimate_matrix
from choiceledger.fit.measurements import Measurement, measure_move
from choiceledger.fit.optimizer import (
    SearchResult,
    compute_product_share,
    has_spare_iterations,
    search_optimum,
)
from choiceledger.fit.ridge_probes import compute_error_slopes, compute_ridge_ratio
from choiceledger.fit.ridges import RidgeMap
from choiceledger.fit.scaling import Scales
from choiceledger.fit.session import FitSession, Procedure
from choiceledger.fit.surrogate import Surrogate
from choiceledger.fit.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.radial_code import FloatArray

_MAX_APPROACH_ROUND_COUNT, _MAX_PRECISE_ROUND_COUNT = 60, 12
# The most for the first, ordinary search, which may only stall on the ridge.
_MAX_FIRST_SHARE = 0.1
# The three stages end once the fit has spent these shares, and half of that search's.
_MAX_APPROACH_SHARE, _MAX_PRECISE_SHARE, _MAX_CURVATURE_SHARE = 0.25, 0.32, 0.5
_MIN_QUERY_SHARE = 0.0005
# The noise that the outer products aim for, far from the top and near it.
_FAR_PRODUCT_ERROR, _NEAR_PRODUCT_ERROR = 0.2, 0.1
# The eigenvalues of whitened outer products. Noise and shrinkage alone can raise one to 0.4.
_WHITENED_RANGE = 0.45, 4.0
# In whitened units. The first probes are short, since the basis holds only as far as the map.
_DIFFERENCE_STEP = 1e-6
_FIRST_PROBE_DISTANCE, _LAST_PROBE_DISTANCE = 0.025, 0.04
_NEAR_DISTANCE, _TOLERANCE = 0.1, 0.01
# The trust radius of an inner parameter, in its units.
_MIN_RADIUS, _MAX_RADIUS = 0.4, 1.5
# Of the logarithm of a multiplier, per unit. It limits the noise of a multiplier near zero.
_MAX_SLOPE = 8.0
_MAX_MULTIPLIER_CHANGE = 0.5
# Below this result of `compute_ridge_ratio`, a fit almost never passes the information test.
_MIN_RIDGE_RATIO = 0.15


def search_ridge(session: FitSession, scales: Scales) -> Procedure[SearchResult | None]:
    """As `search_optimum`, but also fit session.ridge_map. The result is in its parameters.

    Returns None if no basis has resolved the ridge. The estimation would not resolve it either,
    and might take the curvature across it for the curvature along it.
    """
    # On heavy-tailed diaries, only Hessians whiten the linear parameters at a moderate cost.
    search = yield from search_optimum(session, scales, _MAX_FIRST_SHARE)
    if search.budget_deficit > 1:
        return search
    ridge = _RidgeSearch(session, scales, search)
    yield from ridge.approach_top()
    if ridge.has_whitened:
        yield from ridge.measure_curvatures(_FIRST_PROBE_DISTANCE)
    yield from ridge.locate_top()
    if not ridge.has_whitened:
        return None
    search = yield from search_optimum(
        session, replace(scales, start=ridge.point, basis=ridge.basis.axes)
    )
    if search.budget_deficit > 1:
        return search
    ridge.point, ridge.basis = search.point, search.basis
    assert session.ridge_map
    is_inner = session.ridge_map.is_inner
    probes = yield from ridge.measure_curvatures(_LAST_PROBE_DISTANCE)
    if probes and compute_ridge_ratio(probes, is_inner) < _MIN_RIDGE_RATIO:
        return None
    slopes = compute_error_slopes(probes, is_inner, scales.units)
    return SearchResult(ridge.point, ridge.basis, error_slopes=slopes)


def compute_ridge_deficit(session: FitSession) -> float:
    """Return the factor by which the budget is too small to measure a ridge, if above 1."""
    return _compute_product_share(session, _FAR_PRODUCT_ERROR) / TUNING.max_round_share


class _RidgeSearch:
    """point and basis are in the parameters of the session's current ridge_map.

    Attributes:
        has_whitened: whether any measured outer products have been near the identity.
    """

    def __init__(self, session: FitSession, scales: Scales, search: SearchResult) -> None:
        self._session, self._scales, size = session, scales, len(scales.start)
        axes = search.basis.axes / search.basis.score_scales
        self.point, self.basis = search.point, WhiteningBasis(axes, np.ones(size), size)
        self._allowance = session.spent_share / 2
        self.has_whitened = False

    def approach_top(self) -> Procedure[None]:
        """Take cheap steps, in a trust region that shrinks when they reverse."""
        radius, last_step = _MAX_RADIUS, 0 * self.point
        for _ in range(_MAX_APPROACH_ROUND_COUNT):
            if not self._can_continue(_MAX_APPROACH_SHARE):
                return
            step, is_reliable = yield from self._take_step(radius, 1.0, is_precise=False)
            current, previous = self.basis.convert_step(np.array([step, last_step]))
            if is_reliable and np.linalg.norm(current) < _NEAR_DISTANCE:
                return
            if self._moves_inner_parameters(step):
                radius *= 1 / 2 if current @ previous < 0 else 3 / 2
                radius, last_step = min(max(radius, _MIN_RADIUS), _MAX_RADIUS), step

    def locate_top(self) -> Procedure[None]:
        """Average precise steps: each reversal shortens the later ones (Kesten 1958)."""
        divisor, last_step = 1, 0 * self.point
        for _ in range(_MAX_PRECISE_ROUND_COUNT):
            if not self._can_continue(_MAX_PRECISE_SHARE):
                return
            step, is_reliable = yield from self._take_step(
                _MAX_RADIUS, 1 / divisor, is_precise=True
            )
            current, previous = self.basis.convert_step(np.array([step, last_step]))
            if is_reliable and np.linalg.norm(current) < _TOLERANCE:
                return
            if self._moves_inner_parameters(step):
                divisor, last_step = divisor + int(current @ previous <= 0), step

    def measure_curvatures(self, distance: float) -> Procedure[list[Measurement]]:
        """Measure the slopes at that whitened distance on both sides, along each ridge.

        Returns those measurements in pairs, or none if the budget ends first.
        """
        scales, is_inner = self._scales, self._map.is_inner
        loadings = (self.basis.axes / scales.units[:, None])[is_inner]
        offsets, slopes, probes = [], [], []
        for direction in np.linalg.svd(loadings, full_matrices=False)[2]:
            direction *= np.copysign(1, direction.sum())  # The same for every operator.
            length = min(distance, 1 / 2 / np.abs(loadings @ direction).max())
            for step in np.outer([length, -length], self.basis.axes @ direction):
                if not self._can_continue(_MAX_CURVATURE_SHARE):
                    return []
                measurement = yield from self._measure_products(self.point + step, True, False)
                probes.append(measurement)
                offsets.append([1, *((measurement.centre - self.point) / scales.units)[is_inner]])
                slopes.append(self._compute_slopes(measurement))
        mean, *changes = np.tensordot(np.linalg.pinv(np.array(offsets)), slopes, 1)
        curvatures = np.stack(changes, axis=-1) / scales.units[is_inner]
        straight = scales.coordinates.convert_to_parameters(self.point)
        ridge_map = self._map.move_anchor(straight, mean)
        ridge_map = replace(ridge_map, curvatures=(curvatures + curvatures.mT) / 2)
        self._replace_map(ridge_map, self.point, 0 * self.point)
        return probes

    @property
    def _map(self) -> RidgeMap:
        assert self._session.ridge_map
        return self._session.ridge_map

    def _moves_inner_parameters(self, step: FloatArray) -> bool:
        return bool(
            (np.abs(step) > _DIFFERENCE_STEP * self._scales.units)[self._map.is_inner].any()
        )

    def _can_continue(self, max_spent_share: float) -> bool:
        session = self._session
        return session.spent_share < max_spent_share + self._allowance and has_spare_iterations(
            session
        )

    def _take_step(
        self, radius: float, fraction: float, is_precise: bool
    ) -> Procedure[tuple[FloatArray, bool]]:
        """Move by fraction of a Newton step, and correct the map's slopes.

        The inner parameters are held while a multiplier is far from its optimum.

        Returns:
            The step, and whether it was measured in a whitening basis and ended within radius.
        """
        scales = self._scales
        measurement = yield from self._measure_products(self.point, False, is_precise)
        centre = measurement.centre
        is_whitened = self._is_whitened(measurement)
        self.has_whitened |= is_whitened
        held = Surrogate(self._limit_step(centre, 0), measurement)
        step, self.basis = held.propose_point() - centre, held.basis
        is_limited = self._map.is_scaled & (np.abs(step) > _MAX_MULTIPLIER_CHANGE * np.abs(centre))
        if not is_limited.any():
            surrogate = Surrogate(self._limit_step(centre, radius), measurement)
            step = surrogate.propose_point(is_shrunk=not is_precise) - centre
            is_limited = self._map.is_inner & np.isclose(np.abs(step), radius * scales.units)
            step *= fraction
        straight = scales.coordinates.convert_to_parameters(centre)
        ridge_map = self._map.move_anchor(straight, self._compute_slopes(measurement))
        return self._replace_map(ridge_map, centre, step), is_whitened and not is_limited.any()

    def _is_whitened(self, measurement: Measurement) -> bool:
        """Only the ridges must be resolved. A rare attribute's axis is kept short on purpose."""
        products = _estimate_products(measurement)
        directions = np.linalg.qr(measurement.basis.axes[self._map.is_inner].T)[0]
        values = np.maximum(products.values, products.resolutions)
        covariance = compute_sandwich_covariance(directions.T, products.compose_matrix(1 / values))
        lowest = 1 / np.linalg.eigvalsh(covariance)[-1]
        return bool(lowest > _WHITENED_RANGE[0] and values.max() < _WHITENED_RANGE[1])

    def _measure_products(
        self, point: FloatArray, has_precise_products: bool, has_precise_score: bool
    ) -> Procedure[Measurement]:
        session, scales, size = self._session, self._scales, len(point)
        share = _compute_product_share(session, _FAR_PRODUCT_ERROR)
        if has_precise_products:
            precise_share = _compute_product_share(session, _NEAR_PRODUCT_ERROR)
            share = max(share, min(precise_share, TUNING.max_round_share / 2))
        score_share = min(8 * share, TUNING.max_round_share) if has_precise_score else share / 2
        blocks = [
            create_score_block(size, score_share, scales.active_fraction),
            create_outer_product_block(self.basis, share),
        ]
        return (
            yield from measure_move(
                session, scales, point, self.basis, blocks, has_linear_weights=True
            )
        )

    def _limit_step(self, centre: FloatArray, radius: float) -> Scales:
        scales = self._scales
        extents = np.where(self._map.is_inner, radius * scales.units, np.inf)
        lower, lowest_centre, upper = np.clip(
            [scales.lower, scales.lowest_centre, scales.upper], centre - extents, centre + extents
        )
        return replace(scales, lower=lower, lowest_centre=lowest_centre, upper=upper)

    def _compute_slopes(self, measurement: Measurement) -> FloatArray:
        """Regress the inner parameters' scores on the followers' scores."""
        ridge_map, units = self._map, self._scales.units
        is_inner, is_follower = ridge_map.is_inner, ridge_map.is_follower
        products = _estimate_products(measurement)
        matrix = compute_sandwich_covariance(
            measurement.basis.convert_step(np.diag(units)), products.floor_matrix()
        )[is_follower]
        steps = np.eye(len(units))[is_inner]
        solution = np.linalg.lstsq(matrix[:, is_follower], matrix[:, is_inner], 0)[0]
        steps[:, is_follower] = -solution.T
        steps *= _DIFFERENCE_STEP * units
        straight = self._scales.coordinates.convert_to_parameters(measurement.centre)
        first, second = ridge_map.bend_parameters(straight + np.array([steps, -steps]))
        slopes = (first - second).T * is_follower[:, None] / (2 * _DIFFERENCE_STEP)
        bent = ridge_map.bend_parameters(straight)[:, None]
        relative = np.divide(
            slopes, bent, out=0 * slopes, where=(bent != 0) & (ridge_map.owners > 0)
        )
        relative = np.clip(relative, -_MAX_SLOPE, _MAX_SLOPE)
        result: FloatArray = (
            np.where(ridge_map.is_scaled[:, None], relative, slopes) / units[is_inner]
        )
        return result

    def _replace_map(self, ridge_map: RidgeMap, centre: FloatArray, step: FloatArray) -> FloatArray:
        """Carry the basis and step over from centre, to the first order, and take the step."""
        session, scales, old = self._session, self._scales, self._map

        def convert_parameters(parameters: FloatArray) -> FloatArray:
            return ridge_map.straighten_parameters(old.bend_parameters(parameters))

        directions = np.vstack([self.basis.axes.T, step])
        # An axis may be so short that rounding would lose a whitened difference step along it.
        sizes = np.abs(directions / np.maximum(scales.units, np.abs(centre))).max(1, keepdims=True)
        lengths = _DIFFERENCE_STEP / np.where(sizes > 0, sizes, 1)
        points = np.vstack([centre, centre + lengths * directions])
        parameters = convert_parameters(scales.coordinates.convert_to_parameters(points))
        centre, *nearby = scales.coordinates.convert_to_point(parameters)
        changes = (np.array(nearby) - centre) / lengths
        axes = changes[:-1]
        step = np.asarray(changes[-1], np.float64)
        self.point = np.clip(centre + step, scales.lowest_centre, scales.upper)
        # An inner parameter's scores are proportional to its multiplier.
        is_moved = old.is_scaled & (self.point != 0)
        ratios = np.abs(np.divide(centre, self.point, out=np.ones_like(centre), where=is_moved))
        factors = np.ones_like(centre)
        factors[old.is_inner] = np.exp(np.log(ratios.clip(1 / 4, 2)) @ old.owners)
        self.basis = replace(self.basis, axes=np.transpose(axes * factors))
        session.incumbent = session.round_parameters(convert_parameters(session.incumbent))
        session.ridge_map = ridge_map
        return step


def _estimate_products(measurement: Measurement) -> MatrixEstimate:
    return estimate_matrix(measurement.releases["score_outer_product"], trusts_basis=True)


def _compute_product_share(session: FitSession, error: float) -> float:
    return max(compute_product_share(session, len(session.incumbent), error), _MIN_QUERY_SHARE)
