"""Turns the surrogate into standard errors, and into warnings that name the parameters at fault."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.structure import Model
from choiceledger.search.arrays import FloatArray, compute_quadratic_forms, invert_information
from choiceledger.search.fit_statistics import NULL_OFFSET, Measurement
from choiceledger.search.records import Estimate
from choiceledger.search.scales import Scales
from choiceledger.search.surrogate import Surrogate

INTERVAL_Z = 1.96
# Collinearity that multiplies a variance by more than this counts as a lack of identification.
_MAX_VARIANCE_INFLATION = 1000
# An estimate is too noisy above this standard error, in `Scales.units`.
_MAX_RELATIVE_ERROR = 0.5
# Above this privacy noise, in one resident's standard errors, the matrices are mostly noise too.
_MAX_WHITENED_NOISE = 0.06
_MAX_CURVATURE_ERROR = 0.3

Mask = NDArray[np.bool_]


@dataclass(frozen=True)
class Evidence:
    """What the search has established besides the surrogate.

    Attributes:
        is_settled: whether several queries agreed with the surrogate at its optimum.
        information_scale: the mean square of the slopes as the refine phase clips them, over what
            the information predicts. The information is clipped harder, so this corrects it.
        bias_covariance: the expected outer product of the clipping bias in the gradient.
    """

    resident_count: float
    is_settled: bool
    information_scale: float
    information_scale_noise: float
    bias_covariance: FloatArray


def create_estimate(
    model: Model,
    surrogate: Surrogate,
    incumbent: FloatArray,
    evidence: Evidence,
    progress: float,
    statistics: dict[str, tuple[float, float]],
) -> Estimate:
    scales = surrogate.scales
    point = scales.coordinates.convert_to_points(incumbent)
    inverse = invert_information(surrogate.curvature)
    trust = 0.1**2 / (0.1**2 + evidence.information_scale_noise**2)
    information_scale = 1 + trust * (min(max(evidence.information_scale, 0.7), 2.0) - 1)
    sampling_scale = information_scale / evidence.resident_count
    slope_covariance = sampling_scale * surrogate.information + surrogate.gradient_covariance
    point_covariance = inverse @ (slope_covariance + evidence.bias_covariance) @ inverse
    shortfall = surrogate.point + surrogate.compute_step() - point
    point_errors = np.sqrt(np.diag(point_covariance))
    if progress == 1:
        point_covariance += np.outer(shortfall, shortfall)
    covariance = _convert_covariance(scales, point, point_covariance)
    is_unidentified = _find_unidentified(surrogate, inverse)
    standard_errors = tuple(
        None if unidentified else math.sqrt(variance)
        for variance, unidentified in zip(np.diag(covariance), is_unidentified, strict=True)
    )
    if progress < 1:
        return Estimate(progress, standard_errors=standard_errors)

    is_noisy = point_errors > _MAX_RELATIVE_ERROR * scales.units
    is_noisy |= (
        surrogate.measure_gradient_variance() > _MAX_WHITENED_NOISE**2 and evidence.is_settled
    )
    is_unsettled = (np.abs(shortfall) > point_errors) | (not evidence.is_settled)
    failures = [
        _describe(
            model,
            is_unidentified,
            "not identified by these data at this epsilon",
            "remove or fix one of them",
        ),
        _describe(
            model,
            is_noisy & ~is_unidentified,
            "too noisy to interpret",
            "raise epsilon or use fewer parameters",
        ),
        _describe(
            model,
            is_unsettled & ~is_unidentified,
            "not converged",
            "allow more iterations or raise epsilon",
        ),
    ]
    margins = np.minimum(point - scales.lower, scales.upper - point)
    is_at_bound = (margins < 1e-3 * point_errors) & ~is_unidentified
    is_imprecise = surrogate.curvature_error > _MAX_CURVATURE_ERROR and not is_unidentified.any()
    cautions = [
        _describe(model, is_at_bound, "at a bound", "the interval is one-sided"),
        f"standard errors are uncertain by {surrogate.curvature_error:.0%}" if is_imprecise else "",
    ]
    if statistics and not any(failures):
        # Noise in the slopes leaves the log-likelihood below its maximum by a quadratic form.
        losses = evidence.resident_count * inverse @ surrogate.gradient_covariance
        moments = float(np.trace(losses)) / 2, math.sqrt(np.trace(losses @ losses) / 2)
        statistics = {**statistics, "log_likelihood_shortfall": moments}
    return Estimate(
        progress=1.0,
        converged=not any(failures),
        standard_errors=standard_errors,
        covariance=covariance[np.tril_indices(len(point))].astype("<f8").tobytes(),
        warnings=tuple(filter(None, failures + cautions)),
        statistics=statistics,
    )


def create_unconverged_estimate(
    model: Model, statistics: dict[str, tuple[float, float]]
) -> Estimate:
    """Return the last estimate of a fit that ended before it could measure standard errors."""
    is_affected = np.ones(len(model.parameters), bool)
    warning = _describe(model, is_affected, "not converged", "allow more iterations")
    standard_errors = (None,) * len(model.parameters)
    return Estimate(
        1.0, standard_errors=standard_errors, warnings=(warning,), statistics=statistics
    )


def compute_fit_statistics(
    likelihoods: Measurement, cohort_size: int, parameter_count: int
) -> dict[str, tuple[float, float]]:
    """Return name -> (value, noise). The sample size in the BIC is the number of residents."""
    shifted_null, improvement = (cohort_size * likelihoods.means).tolist()
    null_log_likelihood = shifted_null - cohort_size * NULL_OFFSET * likelihoods.bound
    log_likelihood = null_log_likelihood + improvement
    word_noise = cohort_size * likelihoods.noise
    noise = math.sqrt(2) * word_noise
    statistics = {
        "log_likelihood": (log_likelihood, noise),
        "null_log_likelihood": (null_log_likelihood, word_noise),
        "aic": (2 * parameter_count - 2 * log_likelihood, 2 * noise),
        "bic": (parameter_count * math.log(cohort_size) - 2 * log_likelihood, 2 * noise),
    }
    if null_log_likelihood < -3 * word_noise:
        ratio = improvement / -null_log_likelihood
        ratio_noise = word_noise * math.hypot(1, ratio) / -null_log_likelihood
        statistics["rho_squared"] = (ratio, ratio_noise)
    return statistics


def _convert_covariance(scales: Scales, point: FloatArray, covariance: FloatArray) -> FloatArray:
    """Convert to reported units, so that estimate +- 1.96 errors contains the mapped interval.

    The delta method fails for a standard deviation near zero, where the map is a square root.
    """
    convert = scales.coordinates.convert_to_parameters
    errors = np.sqrt(np.diag(covariance))
    half_widths = np.minimum(INTERVAL_Z * errors, 10.0)
    parameters = convert(point)
    reach = np.maximum(
        convert(point + half_widths) - parameters, parameters - convert(point - half_widths)
    )
    factors = np.where(
        scales.coordinates.is_spread, (1 + 1e-6) * reach / (INTERVAL_Z * errors), 1.0
    )
    converted: FloatArray = covariance * np.outer(factors, factors)
    return converted


def _find_unidentified(surrogate: Surrogate, inverse_curvature: FloatArray) -> Mask:
    variances = np.diag(inverse_curvature)
    own_information = np.maximum(np.diag(surrogate.curvature), 0.1 * surrogate.scales.information)
    is_unidentified: Mask = variances * own_information > _MAX_VARIANCE_INFLATION
    # An attribute that the scale query did not see, and that informs nothing, is zero throughout.
    scales = surrogate.scales
    is_unidentified |= ~scales.is_scale_known & (
        np.diag(surrogate.curvature) < 0.005 * scales.information
    )
    if surrogate.curvature_fit is not None:
        directions = surrogate.curvature_fit.flat_directions
        curvatures = compute_quadratic_forms(surrogate.curvature, directions)
        is_unidentified |= (1 / curvatures) @ directions**2 > 0.5 * variances
    return is_unidentified


def _describe(model: Model, is_affected: Mask, problem: str, advice: str) -> str:
    names = [name for name, flag in zip(model.parameter_names, is_affected, strict=True) if flag]
    return f"{problem}: {', '.join(names)} ({advice})" if names else ""
