"""Removes what noise explains from the gradients and Hessians that steer a fit.

These are priors, so they only choose where to measure. No reported value uses them.
"""

from dataclasses import replace

import numpy as np
import scipy

from choiceledger.estimation.inference.nonlinearity import describe_nonlinearity
from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.matrices import MatrixEstimate
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.radial_code import FloatArray

# A change of a nest parameter that alters the curvature as much as a unit of a coefficient does.
_NEST_UNIT = 0.3
# In units. The mean of a move's prior grows with a coefficient only up to this size.
_MAX_POSITION = 2.0
# Per squared unit. That mean fades for a coefficient that more residents inform.
_RARE_CURVATURE = 0.15


def compute_unit_scaling_matrix(
    scales: Scales, basis: WhiteningBasis, negative_hessian: FloatArray
) -> FloatArray:
    """Return `Nonlinearity.gauges`, in which the coefficients cannot cancel a nest's change."""
    scaling_matrix = describe_nonlinearity(scales, basis, negative_hessian).scaling_matrix
    scaling_matrix[scales.is_nest] = basis.axes[scales.is_nest] / _NEST_UNIT
    return scaling_matrix


def shrink_gradient(
    scales: Scales,
    basis: WhiteningBasis,
    negative_hessian: FloatArray,
    gradient: FloatArray,
    covariance: FloatArray,
    centre: FloatArray,
    unit_count: float = 1.0,
    min_signal_ratio: float = np.inf,
) -> FloatArray:
    """Return the expected gradient, given a measured one whose noise has covariance.

    The prior step changes each parameter by about unit_count units, so that noise alone cannot take
    a weakly determined one to where its curvature is different. Its whitened length is the measured
    one, but its square is at least min_signal_ratio times that of the noise.

    The prior's mean reverts toward zero. Farther from zero, the scores of a rare choice are fewer
    and larger, so clipping shortens them and their noise grows (journal/rare-choices.md).
    """
    inverse, size = np.linalg.inv(negative_hessian), len(gradient)
    precision = np.linalg.inv(covariance)
    signal_ratio = max(float(gradient @ precision @ gradient) / size - 1, min_signal_ratio)
    changes = compute_unit_scaling_matrix(scales, basis, negative_hessian) @ inverse / unit_count
    prior_precision = inverse * np.vdot(precision, negative_hessian) / (size * signal_ratio)
    prior_precision += changes.T @ changes
    is_linear = ~(scales.is_logarithmic | scales.is_nest)
    is_linear[scales.atlas.indices if scales.atlas else []] = False
    positions = np.clip(is_linear * centre / scales.units, -_MAX_POSITION, _MAX_POSITION)
    hessian_diagonal = basis.compute_diagonal(negative_hessian) * scales.units**2
    positions /= 1 + (hessian_diagonal / _RARE_CURVATURE) ** 2
    gradient = gradient - covariance @ changes.T @ (TUNING.prior_reversion * positions)
    return np.linalg.solve(np.eye(size) + covariance @ prior_precision, gradient)


def shrink_eigenvalues(hessian: MatrixEstimate) -> MatrixEstimate:
    """Return the expected curvature along each eigenvector (Bun, Bouchaud and Potters 2017).

    Noise makes eigenvalues repel each other. Without that repulsion, a cluster of small ones is
    known to be smaller than the noise, so a basis can lengthen its axes faster.
    """
    gaps = np.subtract.outer(hessian.values, hessian.values)
    repulsions = 2 * hessian.variances * gaps / (gaps**2 + 2**2 * hessian.variances)
    values = scipy.optimize.isotonic_regression(hessian.values - repulsions.sum(axis=1)).x
    return replace(hessian, values=values, resolutions=TUNING.basis_floor * hessian.resolutions)
