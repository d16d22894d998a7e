"""The convergence test, on the estimation queries alone.

A fit has converged if the likelihood's curvature determines every parameter, and the Newton step
from the last measured point is short beside the standard errors.
"""

from dataclasses import dataclass

import numpy as np
import scipy

from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.inference.pooling import PooledDerivatives
from choiceledger.estimation.search.newton import MAX_AXIS_LENGTH
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.absence import compute_outage_ratios
from choiceledger.queries.intervals import INTERVAL_Z as INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray

# The longest last step, in standard errors. Noise alone exceeds it for 1 parameter in 370 at most.
_MAX_STEP_ERRORS = 3
# A parameter is saturated above this variance of the scores, over the curvature times the trips,
# and this standard error in whitened units.
_MAX_VARIANCE_RATIO, _MAX_STRAIGHT_ERROR = 8.0, 0.2
# The logarithm of the factor by which the curvature may fall along the path in a chart.
_MAX_CHART_CURVATURE_LOSS = 2.5
# Above this, an undetermined coefficient of a rare choice has most of another's variance.
_MAX_RARE_CORRELATION = 0.5**0.5


@dataclass(frozen=True)
class ConvergenceStatus:
    """Per parameter. The fit has converged if both masks are empty."""

    is_undetermined: Mask
    is_moving: Mask


def check_convergence(
    scales: Scales, inference: Inference, is_separated: Mask, has_held_nest: bool = False
) -> ConvergenceStatus:
    # Collinearity does not enlarge a parameter's error given the others; a flat likelihood does.
    is_flat = inference.conditional_errors > TUNING.max_conditional_error * scales.units
    # An interval over which the mean log-likelihood falls by whole units is beyond any quadratic.
    basis, hessian = inference.derivatives.basis, inference.derivatives.negative_hessian
    unit_variances = (basis.axes @ hessian.vectors) ** 2 @ (1 / hessian.floor_values())
    is_flat |= inference.sampling_errors**2 + inference.noise_errors**2 > unit_variances
    # No basis follows a longer ridge, so the curvature along it is noise.
    is_flat |= unit_variances > (MAX_AXIS_LENGTH * scales.units) ** 2
    is_unresolved = _find_unresolved(inference.derivatives, has_held_nest)
    is_undetermined = is_flat | is_unresolved | is_separated | _find_diverging(scales, inference)
    is_undetermined |= _find_misscaled(scales, inference.derivatives, is_undetermined)
    # An undetermined parameter may be any number of standard errors off, and takes others with it.
    roots = basis.axes @ hessian.vectors / np.sqrt(hessian.floor_values() * unit_variances[:, None])
    # A rare choice's gradient saturates within a unit, so the step includes most of its effect.
    is_rare_choice = is_separated | ~is_unresolved
    is_rare_choice &= ~(scales.is_logarithmic | scales.is_nest | bool(scales.atlas))
    limits = np.where(is_rare_choice, _MAX_RARE_CORRELATION, TUNING.max_undetermined_correlation)
    is_correlated = np.abs(roots @ roots.T) > limits
    is_undetermined |= is_correlated @ is_undetermined
    # The step counts only as far as another measurement could follow it.
    step = np.maximum(inference.newton_point, scales.lowest_centre) - inference.derivatives.centre
    share = inference.derivatives.recent_changed_share
    shifts = compute_outage_ratios(share, inference.active_fractions) * np.sqrt(unit_variances)
    is_moving = np.abs(step) > _MAX_STEP_ERRORS * np.hypot(inference.standard_errors, shifts)
    is_saturated = _find_saturated(scales, inference, unit_variances)
    return ConvergenceStatus(
        is_undetermined & ~is_saturated, is_moving & ~is_undetermined | is_saturated
    )


def _find_saturated(scales: Scales, inference: Inference, unit_variances: FloatArray) -> Mask:
    """Find the parameters whose wide interval comes from a likelihood that is straight.

    Where probabilities are saturated, the scores vary although the curvature has vanished. The
    sandwich then gives so wide an interval that it holds any step. Correlated trips alone can raise
    the scores' variance only to about the curvature times the number of trips.
    """
    derivatives = inference.derivatives
    axes, matrix = derivatives.basis.axes, derivatives.negative_hessian.floor_matrix()
    # A bound may hold a parameter at saturated probabilities, so those at bounds count as fixed.
    held = axes[inference.is_at_bound]
    free = scipy.linalg.null_space(held / np.linalg.norm(held, axis=1, keepdims=True))
    traces = axes @ free @ np.linalg.solve(free.T @ matrix @ free, free.T)
    limit = _MAX_VARIANCE_RATIO * scales.trip_count / scales.active_fraction
    variances = np.vecdot(traces @ derivatives.outer_products, traces)
    is_straight = (variances > limit * np.vecdot(traces, axes)) & ~inference.is_at_bound
    # Noisy outer products are shrunk toward the identity, even where no score varies.
    is_straight &= variances > 2 * np.vecdot(traces, traces)
    is_wide = inference.standard_errors**2 > _MAX_STRAIGHT_ERROR**2 * unit_variances
    is_saturated: Mask = is_wide & is_straight
    return is_saturated


def _find_misscaled(scales: Scales, derivatives: PooledDerivatives, is_undetermined: Mask) -> Mask:
    """Find the parameters whose unit was a guess that the Hessian contradicts.

    Their few residents then have distant scores, of which noise shows only some. That outer part of
    the Hessian can also hide every other parameter's curvature.
    """
    basis, matrix = derivatives.basis, derivatives.negative_hessian.floor_matrix()
    ratios = basis.compute_diagonal(matrix) / basis.compute_diagonal(np.eye(len(matrix)))
    is_known = scales.is_scale_known
    are_others_undetermined = is_known.any() and is_undetermined[is_known].mean() > 1 / 2
    is_misscaled: Mask = (ratios > TUNING.max_condition_number) | are_others_undetermined
    return is_misscaled & ~is_known


def _find_diverging(scales: Scales, inference: Inference) -> Mask:
    """Find the parameters that drifted by over a unit, to where the last Hessians vanish."""
    values, variances = [], []
    for item in inference.derivatives.hessian_measurements[-2:]:
        hessian = item.negative_hessian
        squares = (item.basis.convert_step(inference.drift) @ hessian.vectors) ** 2
        values.append(squares @ hessian.values)
        variances.append(2 * squares @ hessian.variances @ squares)
    has_vanished = sum(values) < INTERVAL_Z * np.sqrt(sum(variances))
    loss = inference.derivatives.measure_curvature_loss(inference.drift)
    has_vanished &= loss > 2
    is_diverging: Mask = has_vanished & (np.abs(inference.drift) > scales.units)
    if scales.atlas and loss > _MAX_CHART_CURVATURE_LOSS:
        # The chart stretches ever more along this path, so short steps do not show an end.
        indices = scales.atlas.indices
        is_diverging[indices] |= (np.abs(inference.drift) > 2 * scales.units)[indices]
    return is_diverging & ~scales.is_logarithmic


def _find_unresolved(derivatives: PooledDerivatives, has_held_nest: bool) -> Mask:
    """Find the parameters along which the Hessian does not stand clear of its noise."""
    hessian = derivatives.negative_hessian
    is_unresolved = hessian.compute_relative_errors() > TUNING.max_hessian_error
    is_unresolved |= (
        scipy.special.ndtr(-hessian.values / hessian.resolutions) > TUNING.significance_level
    )
    if has_held_nest:
        # The fit is reported as not converged, and its errors include the Hessian's noise.
        is_unresolved = hessian.values < INTERVAL_Z * hessian.resolutions
    loadings = (derivatives.basis.axes @ hessian.vectors) ** 2
    is_affected: Mask = loadings @ is_unresolved > TUNING.max_hessian_error**2 * loadings.sum(1)
    return is_affected
