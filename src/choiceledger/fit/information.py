"""Tests that the likelihood falls along a curved ridge as fast as the Hessian claims.

Beside a curved ridge, the Hessian along the ridge contains the gradient across it times the ridge's
curvature. That term can exceed the true curvature a hundredfold, so Newton steps and standard
errors are short at a point that is no maximum. The scores' outer product has no such term. By the
information identity it equals the curvature along the ridge itself, in any parameters.
"""

import math
from dataclasses import dataclass, replace
from itertools import compress

import numpy as np

from choiceledger.fit.basis import create_outer_product_block, create_score_block
from choiceledger.fit.inference import Inference
from choiceledger.fit.matrices import estimate_matrix, unpack_layers
from choiceledger.fit.measurements import count_iterations, measure_move
from choiceledger.fit.scaling import Mask, Scales
from choiceledger.fit.session import FitSession, Procedure
from choiceledger.fit.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

# A ratio is confirmed if it exceeds this limit by this many standard errors.
_MIN_CONFIRMED_RATIO, _CONFIDENCE_Z = 0.15, 2.5
# The limit for nests and correlations. Their ranges are short, so widening covers any error.
_MIN_BOUNDED_RATIO = 0.05
# Misspecification raises the ratio along every axis. This quantile of the others is the reference.
_REFERENCE_QUANTILE = 0.25
# Above this noise, the axes outside the ridges get less of the clip norm.
_MAX_TEST_ERROR = 0.03


@dataclass(frozen=True)
class _Information:
    """Outer products along axes that whiten the Hessian, of which the first are its ridges.

    Attributes:
        transform: those axes, as columns, along the inference's basis.
        loadings: the release's eigenvectors, as columns, along those axes.
        variances: of the release's entries, in the basis of its eigenvectors.
        hidden_value: an eigenvalue that undetected residents could add.
    """

    transform: FloatArray
    matrix: FloatArray
    loadings: FloatArray
    variances: FloatArray
    hidden_value: float


def find_curved_parameters(model: Model) -> Mask:
    """Return the parameters of nests, correlations, functions and products of coefficients.

    While these are fixed, the utilities are linear in the other coefficients.
    """
    return np.array([item.kind in ("nest", "correlation") for item in model.parameters])


def count_information_iterations(session: FitSession) -> int:
    return count_iterations(session, False) * _has_information_query(session.model)


def compute_test_share(session: FitSession) -> float:
    if session.atlas and session.atlas.near_rivals:
        return TUNING.max_information_share
    if not _has_information_query(session.model):
        return 0.0
    share = session.compute_share(2 * len(session.incumbent), TUNING.information_error)
    return min(max(share, session.precision.min_round_share), TUNING.max_information_share)


def measure_information_ratios(
    session: FitSession, scales: Scales, inference: Inference, is_free: Mask
) -> Procedure[FloatArray]:
    """Return, per parameter, the Hessian's standard error over the one that the test allows.

    The result is 0 for a parameter that fails the test, and 1 outside is_free.
    """
    model, derivatives = session.model, inference.derivatives
    is_curved = is_free & find_curved_parameters(model)
    is_mixing = is_free & _find_mixing_parameters(model)
    ratios = np.ones(len(is_free))
    detected, possible = derivatives.outer_products, derivatives.score_covariance
    if is_curved.any() or (model.weight_column and is_mixing.any()):
        information = yield from _measure_information(session, scales, inference, is_curved)
        if is_curved.any():
            kinds = {item.kind for item in compress(model.parameters, is_curved)}
            is_bounded = kinds <= {"nest", "correlation"}
            curved_ratios = _compute_curved_ratios(inference, information, is_curved, is_bounded)
            ratios[is_free] = curved_ratios[is_free]
        if model.weight_column:
            # The estimation's outer products have the squares of the weights.
            inverse = np.asarray(np.linalg.inv(information.transform).T, np.float64)
            detected = compute_sandwich_covariance(inverse, information.matrix)
            possible = detected + information.hidden_value * inverse @ inverse.T
    mixing_ratio = _compute_mixing_ratio(inference, detected, possible, is_mixing)
    return np.where(is_mixing, np.minimum(ratios, mixing_ratio), ratios)


def regress_ridges(
    products: FloatArray, size: int, min_value: float
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Regress the scores along the first size axes on those along the others.

    The other axes have no curved ridge, so only noise or clipping gives them less than min_value.

    Returns:
        The residuals' outer products, the slopes, and the other axes' floored eigenvalues.
    """
    values, vectors = np.linalg.eigh(products[size:, size:])
    values = np.maximum(values, min_value)
    slopes = vectors / values @ vectors.T @ products[size:, :size]
    return products[:size, :size] - products[:size, size:] @ slopes, slopes, values


def _find_mixing_parameters(model: Model) -> Mask:
    return np.array([item.kind in ("sd", "mu", "sigma") for item in model.parameters])


def _has_information_query(model: Model) -> bool:
    is_weighted_mixture = model.weight_column and _find_mixing_parameters(model).any()
    return bool(is_weighted_mixture or find_curved_parameters(model).any())


def _compute_mixing_ratio(
    inference: Inference, detected: FloatArray, possible: FloatArray, is_tested: Mask
) -> float:
    """Test the parameters of distributions, whose scores have tails that clipping hides.

    They fail if even the possible outer products are too small. If only the detected ones are,
    the intervals are widened until those would pass.
    """
    ridges = _find_ridges(inference, is_tested)[2][:, : is_tested.sum()]
    lower, upper = (
        float(np.linalg.eigvalsh(ridges.T @ item @ ridges).min(initial=1))
        for item in (detected, possible)
    )
    if upper < TUNING.min_information_ratio:
        return 0.0
    if inference.derivatives.score.relative_cap > 2:
        # The scores' measured tail holds what the outer products lack.
        return 1.0
    return min(max(lower, _MIN_CONFIRMED_RATIO) / TUNING.min_information_ratio, 1.0)


def _measure_information(
    session: FitSession, scales: Scales, inference: Inference, is_tested: Mask
) -> Procedure[_Information]:
    derivatives, size = inference.derivatives, len(is_tested)
    ridge_count = int(is_tested.sum()) or size
    root, _, transform = _find_ridges(inference, is_tested)
    share = min(compute_test_share(session), session.remaining_share * 3 / 4)
    affordable_count = int(math.sqrt(share / session.compute_share(2, _MAX_TEST_ERROR)))
    axis_count = min(max(affordable_count, 2 * ridge_count), size)
    variance = max(np.trace(root @ derivatives.score_covariance @ root) / size, 1)
    score_scales = np.full(size, math.sqrt(variance))
    score_scales[ridge_count:] *= math.sqrt((size - ridge_count) / max(axis_count - ridge_count, 1))
    basis = replace(
        derivatives.basis, axes=derivatives.basis.axes @ transform, score_scales=score_scales
    )
    blocks = [
        create_score_block(size, share * TUNING.significance_level),
        create_outer_product_block(basis, share, axis_count),
    ]
    measurement = yield from measure_move(
        session, scales, inference.point, basis, blocks, has_linear_weights=True
    )
    release = measurement.releases["score_outer_product"]
    products = estimate_matrix(release)
    # Clipping must not pass for a lack of information, so an undetected second layer counts too.
    first, second = np.linalg.trace(unpack_layers(release)[:2, :ridge_count, :ridge_count])
    factor = 1 + (products.layer_count == 1) * max(second, 0) / max(first, release.noise[0])
    loadings = math.sqrt(factor) * score_scales[:, None] * products.vectors
    return _Information(
        transform,
        loadings * products.values @ loadings.T,
        loadings,
        products.variances,
        variance * products.hidden_value,
    )


def _compute_curved_ratios(
    inference: Inference, information: _Information, is_tested: Mask, is_bounded: bool
) -> FloatArray:
    """Return each parameter's standard error by the Hessian over that by the outer products.

    The Hessian's own ridges may be turned away from the true ones, so their scores are regressed
    on those along the other axes. The untested parameters follow the true ridges. The result is 0
    for is_tested unless the residuals' outer products stand clear of their noise in every
    direction: too noisy a release confirms nothing.
    """
    matrix, size = information.matrix, int(is_tested.sum())
    residuals, slopes, other_values = regress_ridges(matrix, size, TUNING.min_information_ratio)
    values, vectors = np.linalg.eigh(residuals)
    ridges = np.vstack([vectors, -slopes @ vectors])
    squares = (ridges.T @ information.loadings) ** 2
    variances = information.variances * (2 - np.eye(len(matrix)))
    errors = np.sqrt(np.vecdot(squares @ variances, squares))
    reference = max(np.quantile(other_values, _REFERENCE_QUANTILE), 1) if len(slopes) else 1
    lower_limits = values - _CONFIDENCE_Z * errors
    is_confirmed = lower_limits > _MIN_CONFIRMED_RATIO * reference
    is_confirmed &= values + errors > TUNING.min_information_ratio
    if not (lower_limits > _MIN_BOUNDED_RATIO if is_bounded else is_confirmed).all():
        return np.where(is_tested, 0.0, 1.0)
    directions = inference.derivatives.basis.axes @ information.transform
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)
    typical = max(np.median(other_values), 1) if len(slopes) and not is_bounded else 1
    loadings, factors = directions @ ridges, typical / values
    # A parameter's error, per unit error of the gradient, if the outer products have the ridges.
    sensitivities = loadings * factors @ ridges.T
    sensitivities[:, size:] += directions[:, size:]
    norms = np.linalg.norm(sensitivities, axis=1)
    ratios: FloatArray = 1 / np.where(is_tested, loadings**2 @ factors, norms)
    return ratios


def _find_ridges(
    inference: Inference, is_tested: Mask
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the Hessian's inverse root, the tested parameters' ridges in it, and whitening axes.

    Along the first of those axes, the other parameters follow the tested ones to their optimum.
    """
    hessian = inference.derivatives.negative_hessian
    root = hessian.compose_matrix(hessian.floor_values() ** -0.5)
    directions = inference.derivatives.basis.axes[is_tested] @ root
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)
    return root, directions, root @ np.linalg.qr(directions.T, "complete")[0]
