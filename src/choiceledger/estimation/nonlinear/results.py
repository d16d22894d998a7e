"""Converts an estimate from an atlas's coordinates to the reported parameters."""

import math
from itertools import compress

import msgspec
import numpy as np

from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.nonlinear.profiles import compute_profile_intervals
from choiceledger.estimation.nonlinear.utilities import MAX_MAGNITUDE
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.intervals import INTERVAL_Z, replace_intervals
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate

_SKEWED = (
    "skewed interval: {} (read its lower and upper ends; the standard error holds the longer side)"
)
_UNBOUNDED = (
    "unbounded interval: {} (the data do not limit it on one side or on both; raise epsilon, or "
    "fix a parameter of its term)"
)
_AT_EDGE = (
    "not converged: {} (the likelihood still rises toward a limiting shape of a nonlinear term, "
    "such as a step or a pole; write that shape, or bound the term's parameters)"
)
# In standard errors, the most by which an estimate may stop short of the edge of the surface.
_MAX_EDGE_DISTANCE = 3.0
_MAX_NORMAL_Z = 6.0
# Far from the estimate, the quadratic model cannot rank two losses within this ratio.
_MAX_RIVAL_LOSS_RATIO = 1.5
# The reference trips are not the diaries, so this fraction of a change outside the tangent plane
# may really lie along any direction within it.
_FINITE_DIFFERENCE_BIAS = 0.25
# In standard errors, for the derivatives of the delta method.
_DIFFERENCE_STEP = 1e-3
_NOTABLE_SKEW_FACTOR = 2


def convert_estimate(
    atlas: Atlas, estimate: Estimate, point: FloatArray, parameters: FloatArray
) -> Estimate:
    """estimate describes point, whose reported parameters are parameters.

    The covariance is the delta method's. It serves functions of several parameters, such as
    predictions, which are far less skewed than the parameters themselves.
    """
    if not estimate.covariance:
        return estimate
    model, indices = atlas.reported_model, atlas.indices
    search_covariance = unpack_triangle(np.frombuffer(estimate.covariance, "<f8"))
    is_unknown = np.isnan(np.diag(search_covariance))
    has_position = not is_unknown[indices].any()
    search_covariance = np.nan_to_num(search_covariance)
    jacobian = np.eye(len(point))
    if has_position:
        steps = _DIFFERENCE_STEP * np.sqrt(np.diag(search_covariance))[atlas.is_converted]
        offsets = steps[:, None] * jacobian[atlas.is_converted]
        ends = atlas.convert_to_reported(point + np.vstack([offsets, -offsets]), False)[0]
        changes = np.subtract(*np.split(ends, 2)).T
        jacobian[:, atlas.is_converted] = changes / np.where(steps > 0, 2 * steps, 1)
    else:
        is_unknown |= atlas.is_converted
    covariance = compute_sandwich_covariance(jacobian, search_covariance)
    covariance[is_unknown] = covariance[:, is_unknown] = np.nan
    delta_errors = np.sqrt(np.diag(covariance))
    errors = np.where(atlas.is_converted, delta_errors, np.array(estimate.standard_errors, float))
    intervals = parameters + np.outer([-INTERVAL_Z, INTERVAL_Z], np.nan_to_num(errors, nan=np.inf))
    if has_position:
        limits, position, is_accepted = _profile_members(
            atlas, search_covariance, parameters[indices], errors[indices]
        )
        # The others would follow the members from the estimate to the best point of the surface.
        shift = (atlas.move_point(point, position, search_covariance) - point) * ~atlas.is_converted
        shift = np.nan_to_num(shift)
        covariance += np.outer(shift, shift)
        errors = np.hypot(errors, shift)
        intervals = parameters + np.outer(
            [-INTERVAL_Z, INTERVAL_Z], np.nan_to_num(errors, nan=np.inf)
        )
        intervals[:, indices] = limits
        if not is_accepted:
            names = compress(
                model.parameter_names, [x.kind == "position" for x in atlas.model.parameters]
            )
            warnings = *estimate.warnings, _AT_EDGE.format(", ".join(names))
            estimate = msgspec.structs.replace(estimate, converged=False, warnings=warnings)
            intervals[:, indices] = [[-np.inf], [np.inf]]
        sides = np.abs(intervals - parameters).max(axis=0) / INTERVAL_Z
        # The delta method's error ignores the bounds, as that of a linear coefficient does.
        errors[indices] = np.maximum(sides, errors)[indices]
    intervals = intervals.clip(model.lower_bounds, model.upper_bounds)
    new_warnings = [
        template.format(", ".join(compress(model.parameter_names, flags)))
        for template, flags in (
            (_SKEWED, np.isfinite(errors) & (errors > _NOTABLE_SKEW_FACTOR * delta_errors)),
            (_UNBOUNDED, np.isinf(errors)),
        )
        if flags.any()
    ]
    estimate = msgspec.structs.replace(
        estimate,
        standard_errors=tuple(x if math.isfinite(x) else None for x in errors.tolist()),
        covariance=covariance[np.tril_indices(len(point))].astype("<f8").tobytes(),
        warnings=(*estimate.warnings, *new_warnings),
        # A statistic of one coordinate does not describe the parameter of that name.
        statistics={
            name: value
            for name, value in estimate.statistics.items()
            if name.partition(".")[2] not in compress(model.parameter_names, atlas.is_converted)
        },
    )
    pairs = {int(x): (intervals[0, x], intervals[1, x]) for x in np.flatnonzero(atlas.is_converted)}
    return replace_intervals(estimate, pairs)


def _profile_members(
    atlas: Atlas, covariance: FloatArray, parameters: FloatArray, errors: FloatArray
) -> tuple[FloatArray, FloatArray, bool]:
    """Return the members' intervals, their best position, and whether the test accepts parameters.

    The intervals are in reported units.
    """
    utilities = atlas.trips.utilities
    values, is_logarithm = utilities.convert_to_values(parameters), utilities.exponential_signs != 0
    errors = errors * np.where(is_logarithm, np.abs(values), 1)
    position, root = atlas.unbounded_position, atlas.compute_root(covariance)
    if np.isclose(values, utilities.bounds, 1e-6, 0).any():
        if _has_rival_at_bound(atlas, values, position, root):
            return np.outer([-np.inf, np.inf], np.ones(len(values))), position, False
        # As for a linear coefficient, the interval is centred on the bound that holds the estimate.
        position = atlas.chart.compute_positions(values)
    problem = atlas.chart.create_problems(position[None], root)
    starts = np.array([values, *atlas.unresolved_shapes])
    minima, losses = problem.select_problems(np.zeros(len(starts), int)).solve(starts)
    own_loss = np.sum(((atlas.chart.compute_positions(values) - position) @ root) ** 2)
    best = atlas.chart.compute_positions(minima[0])
    # The estimate itself stops short of an edge of the surface, where no step has a scale.
    minima[0] = values if own_loss - losses[0] < 1 else minima[0]
    # The scan of other shapes would have shown one with as much outside the plane as within it.
    chart = atlas.chart
    variance = np.trace(chart.compute_gram() @ np.linalg.inv(root @ root.T)) / len(values)
    limit = chart.measure_nonlinear_variation() + _MAX_NORMAL_Z**2 * variance

    def compute_factors(trials: FloatArray) -> FloatArray:
        distances = chart.measure_normal_distances(trials)
        factors = (1 + _FINITE_DIFFERENCE_BIAS**2 * distances / variance) ** -0.5
        return np.where(distances < limit, factors, np.inf)

    ends = np.vstack(
        [
            values,
            *(
                compute_profile_intervals(problem, item, losses[0], errors, compute_factors)
                for item in minima[losses < losses[0] + INTERVAL_Z**2]
            ),
        ]
    )
    limits = np.array([ends.min(axis=0), ends.max(axis=0)])
    converted = utilities.convert_to_parameters(limits)
    is_open = (
        np.abs(np.where(is_logarithm, np.exp(np.abs(converted.clip(-99, 99))), limits))
        > MAX_MAGNITUDE / 2
    )
    converted = np.where(is_open, np.copysign(np.inf, converted), converted)
    return np.sort(converted, axis=0), best, bool(own_loss - losses[0] < _MAX_EDGE_DISTANCE**2)


def _has_rival_at_bound(
    atlas: Atlas, values: FloatArray, position: FloatArray, root: FloatArray
) -> bool:
    """Return whether a distant part of the surface is about as near to position as values are."""
    starts = np.vstack([values, atlas.shapes, -atlas.shapes])
    problem = atlas.chart.create_problems(np.tile(position, (len(starts), 1)), root)
    # A chain that may cross 0 jumps back to values from any start.
    utilities = atlas.trips.utilities
    is_kept = np.stack([starts > 0, starts < 0], axis=1) & ~utilities.is_outer
    problem.bounds[:] = np.where(is_kept, np.clip(0, *utilities.bounds), problem.bounds)
    minima, losses = problem.solve(starts)
    offsets = (atlas.chart.compute_positions(minima) - atlas.chart.compute_positions(values)) @ root
    is_distant = np.vecdot(offsets, offsets) > losses[0] + _MAX_EDGE_DISTANCE**2
    is_rival = is_distant & (losses < _MAX_RIVAL_LOSS_RATIO * losses[0])
    return bool(losses[0] > _MAX_EDGE_DISTANCE**2 and is_rival.any())
