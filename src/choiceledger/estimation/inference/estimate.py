"""The estimate and its covariance, as a pure function of the estimation queries."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
import scipy

from choiceledger.estimation.inference.estimand import count_capped_residents
from choiceledger.estimation.inference.nonlinearity import widen_covariance
from choiceledger.estimation.inference.pooling import PooledDerivatives, pool_measurements
from choiceledger.estimation.inference.population_changes import allow_for_outdated_hessian
from choiceledger.estimation.measurement.measurements import Measurement
from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.search.newton import (
    compute_step_penalty,
    compute_trusted_fraction,
    solve_newton_step,
)
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import JobContext

# In units. It allows for the rounding of a centre to float32.
_BOUND_TOLERANCE = 1e-4
# A search query is sealed without at most this share of the residents.
_MAX_LATE_SHARE = 0.1
# The step is damped along a layer whose signal is below this multiple of its noise.
_DAMPED_SIGNAL_RATIO = 2.0


@dataclass(frozen=True)
class Inference:
    """Vectors and covariance are in the fit's coordinates.

    Attributes:
        newton_point: where the damped Newton step ends. point stops at the trust region's edge.
        unprojected_point: newton_point before its projection onto the points that an atlas has.
        drift: from the first measurement's centre to newton_point.
        sampling_covariance: the part of covariance that a non-private fit would have too.
        outage_covariance: the part for residents who were in an outage during every measurement.
        inverse_hessian: the inverse of the negative Hessian of all residents' log-likelihood.
        noise_errors: the part from privacy noise, clipping and the quadratic model. The rest is
            from absent nodes and departures.
        conditional_errors: each parameter's standard error if the others were known.
        active_fractions: the fraction of the residents who determine each parameter.
        outlier_shift: how far a separate group of extreme residents has moved the estimate.
        uncapped_shift: the uncapped estimate minus point, to first order; 0 where noise hides that.
        optimality_gap: the mean and standard deviation of the amount by which noise leaves the
            log-likelihood at the estimate below its maximum.
        noise_ratio: the error from privacy noise over the sampling error.
    """

    derivatives: PooledDerivatives
    point: FloatArray
    is_at_bound: Mask
    newton_point: FloatArray
    unprojected_point: FloatArray
    drift: FloatArray
    covariance: FloatArray
    standard_errors: FloatArray
    sampling_covariance: FloatArray
    outage_covariance: FloatArray
    inverse_hessian: FloatArray
    noise_errors: FloatArray
    conditional_errors: FloatArray
    active_fractions: FloatArray
    outlier_shift: FloatArray
    uncapped_shift: FloatArray
    uncapped_shift_noise: FloatArray
    optimality_gap: tuple[float, float]
    noise_ratio: float

    @property
    def sampling_errors(self) -> FloatArray:
        return np.sqrt(np.diag(self.sampling_covariance))

    def compute_flat_side_ratios(self) -> FloatArray:
        """Return the distance to the end of each interval's flatter side, over its half-width.

        Only the error from noise counts. A non-private fit reports its sampling error as it is.
        """
        errors, derivatives = self.standard_errors, self.derivatives
        ridges = derivatives.basis.convert_step(self.covariance / errors[:, None] ** 2)
        steps = INTERVAL_Z * self.noise_errors[:, None] * ridges
        return derivatives.nonlinearity.compute_curvature_ratios(steps)


def infer_optimum(
    scales: Scales,
    measurements: Sequence[Measurement],
    context: JobContext,
    atlas: Atlas | None = None,
) -> Inference:
    """Return the one-step estimator on the pooled measurements, with its sandwich covariance."""
    resident_count = context.resident_count
    capped_share = count_capped_residents(context.rho_units, resident_count) / resident_count
    derivatives = _reflect_held_curvature(
        scales, pool_measurements(scales, measurements, capped_share), resident_count
    )
    basis, centre, hessian = derivatives.basis, derivatives.centre, derivatives.negative_hessian
    score, score_axes = derivatives.score, derivatives.score_axes

    gradient = derivatives.compute_gradient()
    # A layer that is mostly noise must not move the estimate far. The gradient that this withholds
    # counts as an error (journal/clipped-mean.md).
    damping = derivatives.compute_tail_products(_DAMPED_SIGNAL_RATIO)[1]
    damping /= 2 * np.mean(basis.score_scales**2)
    damped = hessian.floor_matrix() + damping
    damped += compute_step_penalty(scales, basis, hessian, gradient)
    step = solve_newton_step(basis, damped, gradient, scales.lower - centre, scales.upper - centre)
    is_held, unprojected_point = np.zeros(len(step), bool), centre + step
    if atlas:
        metric = compute_sandwich_covariance(basis.axes, np.linalg.inv(damped))
        point, is_held = atlas.project_point(centre + step, metric)
        step = point - centre

    noise_covariance = _compute_gradient_covariance(derivatives, basis.convert_step(step), damping)
    covariance = derivatives.score_covariance / resident_count + noise_covariance
    inverse = hessian.compose_matrix(1 / hessian.floor_values())
    precision = hessian.floor_matrix() @ np.linalg.solve(covariance, hessian.floor_matrix())
    losses = resident_count * inverse @ noise_covariance
    score_variance = np.mean(np.diag(derivatives.score_covariance) / basis.score_scales**2)
    move = _limit_flattening_step(
        scales, derivatives, damped, step, centre - measurements[0].centre
    )
    point = centre + move * compute_trusted_fraction(scales, basis, score, score_axes, move)
    if atlas:
        point = atlas.project_point(point, metric)[0]
    covariance = compute_sandwich_covariance(basis.axes @ inverse, covariance)
    unit_covariance = compute_sandwich_covariance(
        basis.axes @ inverse, derivatives.score_covariance
    )
    active_fractions = derivatives.estimate_active_fractions(basis.axes @ inverse)
    unit_steps = basis.convert_step(np.eye(len(point)))
    group_fractions = scales.term_groups.estimate_active_fractions(
        compute_sandwich_covariance(unit_steps, hessian.floor_matrix()), scales.nonzero_fractions
    )
    active_fractions = active_fractions.clip(max=scales.active_fraction * group_fractions)
    absence = derivatives.node_absence
    lasting_share = min(item.releases["score"].absence.outage_share for item in measurements)
    absence_covariance, answered_covariance = (
        each.compute_covariance(
            unit_covariance, basis.axes @ inverse * basis.score_scales, active_fractions
        )
        for each in (absence, absence.exclude_outage(lasting_share))
    )
    covariance += absence_covariance
    covariance = allow_for_outdated_hessian(
        covariance,
        unit_covariance,
        step - basis.axes @ derivatives.offset,
        derivatives.recent_changed_share,
        active_fractions,
    )
    score_loadings = basis.axes @ inverse @ score_axes
    shift = score_loadings @ score.mean.excess
    shift_noise = np.linalg.norm(score_loadings, axis=1) * score.mean.excess_noise
    group_biases = np.hypot(shift, shift_noise)
    shift *= np.abs(shift) > INTERVAL_Z * shift_noise
    group_biases = group_biases if score.omits_outliers else shift
    # A detectable excess may be of more residents than the estimand caps. Their gradient saturates
    # within about a unit.
    group_biases = group_biases / max(np.abs(group_biases / scales.units).max(), 1)
    biases = np.hypot(score.measure_biases(score_loadings), group_biases)
    factors = np.sqrt(1 + biases**2 / np.diag(covariance))
    if derivatives.hessian_measurements[0].search_hessian:
        factors *= _compute_late_node_factors(derivatives)
    covariance = widen_covariance(covariance, factors)
    errors = np.sqrt(np.diag(covariance))
    return Inference(
        derivatives=derivatives,
        point=point,
        is_at_bound=is_held
        | (np.minimum(point - scales.lower, scales.upper - point) < errors / 1000),
        newton_point=centre + step,
        unprojected_point=unprojected_point,
        drift=centre + step - measurements[0].centre,
        covariance=covariance,
        standard_errors=errors,
        sampling_covariance=unit_covariance / resident_count,
        outage_covariance=absence_covariance - answered_covariance,
        inverse_hessian=compute_sandwich_covariance(basis.axes, inverse) / resident_count,
        noise_errors=np.sqrt(
            np.diag(compute_sandwich_covariance(basis.axes @ inverse, noise_covariance))
        ),
        conditional_errors=basis.compute_diagonal(precision) ** -0.5,
        active_fractions=active_fractions,
        outlier_shift=score_loadings @ score.compute_outlier_part(),
        uncapped_shift=shift,
        uncapped_shift_noise=shift_noise,
        optimality_gap=(float(np.trace(losses)) / 2, math.sqrt(np.trace(losses @ losses) / 2)),
        noise_ratio=math.sqrt(resident_count * score.variance / score_variance),
    )


def _compute_late_node_factors(derivatives: PooledDerivatives) -> FloatArray:
    """Return what widens each standard error, if its Hessian is a mean without the late nodes.

    That is too large for a parameter that they do not inform. Everyone's scores then vary less
    than it implies, by the same ratio.
    """
    matrix = derivatives.negative_hessian.floor_matrix()
    curvatures, products, variances = map(
        derivatives.basis.compute_diagonal,
        (matrix, derivatives.outer_products, derivatives.score_covariance),
    )
    # Clipping lowers the outer products of all parameters alike.
    products /= min(float(np.median(products / curvatures)), 1)
    ratios = np.clip(products / curvatures, 1 - _MAX_LATE_SHARE, 1)
    factors: FloatArray = np.maximum(np.sqrt(np.minimum(products / variances, 1)) / ratios, 1)
    return factors


def _limit_flattening_step(
    scales: Scales,
    derivatives: PooledDerivatives,
    negative_hessian: FloatArray,
    step: FloatArray,
    drift: FloatArray,
) -> FloatArray:
    """Return the best step within a unit, or the part of drift that cut the curvature by e.

    Parameters that diverge together have so little curvature that they pass for collinear. Noise
    would move them any distance, to where the basis can measure no other parameter either.
    """
    basis, centre = derivatives.basis, derivatives.centre
    if (loss := derivatives.measure_curvature_loss(step)) <= 1:
        return step
    limits = scales.units * max(1, np.abs(drift / scales.units).max() / loss)
    lower, upper = np.clip([scales.lower - centre, scales.upper - centre], -limits, limits)
    gradient = negative_hessian @ basis.convert_step(step)
    return solve_newton_step(basis, negative_hessian, gradient, lower, upper)


def _reflect_held_curvature(
    scales: Scales, derivatives: PooledDerivatives, resident_count: int
) -> PooledDerivatives:
    """Reverse a negative curvature along each parameter that the gradient holds at a bound.

    The point is a maximum all the same. The Hessian of the other parameters does not change.
    """
    basis, centre, hessian = derivatives.basis, derivatives.centre, derivatives.negative_hessian
    tolerances = _BOUND_TOLERANCE * scales.units
    directions = 1.0 * (scales.upper - centre < tolerances) - (centre - scales.lower < tolerances)
    gradient = basis.convert_step(np.diag(directions)) @ derivatives.compute_gradient()
    covariance = compute_sandwich_covariance(derivatives.score_axes, derivatives.score.covariance)
    variances = basis.compute_diagonal(covariance + derivatives.score_covariance / resident_count)
    is_held = scipy.special.ndtr(-gradient / np.sqrt(variances)) < TUNING.significance_level
    for loadings in basis.axes[is_held]:
        if (variance := (loadings @ hessian.vectors) ** 2 @ (1 / hessian.values)) < 0:
            hessian = hessian.add_matrix(np.outer(loadings, loadings) * -2 / variance)
    return replace(derivatives, negative_hessian=hessian)


def _compute_gradient_covariance(
    derivatives: PooledDerivatives, step: FloatArray, damping: FloatArray
) -> FloatArray:
    """Return the covariance of the error in the cohort's gradient at the end of step."""
    score, axes, hessian = derivatives.score, derivatives.score_axes, derivatives.negative_hessian
    withheld_gradient = damping @ step
    extrapolation = step - derivatives.offset
    # Where the likelihood is flattening, the pooled Hessian is too large and the step too short.
    loss = derivatives.measure_curvature_loss(derivatives.basis.axes @ extrapolation, INTERVAL_Z)
    # `Nonlinearity` accounts for a fall by more than a factor of e.
    remainder = min(loss, 1) * hessian.floor_matrix() @ extrapolation
    step_remainders = derivatives.nonlinearity.compute_remainders(step)
    covariance: FloatArray = (
        axes @ score.covariance @ axes.T
        + np.outer(withheld_gradient, withheld_gradient)
        + hessian.compose_matrix(hessian.variances @ (extrapolation @ hessian.vectors) ** 2)
        + np.outer(remainder, remainder)
        + derivatives.remainder_covariance
        + step_remainders @ step_remainders.T
        + derivatives.absence_variance * derivatives.score_covariance
    )
    return covariance
