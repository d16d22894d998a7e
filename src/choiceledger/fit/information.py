"""Tests that the likelihood falls along a curved ridge as fast as the Hessian claims.

Beside a curved ridge, the Hessian along the ridge contains the gradient across it times the ridge's
curvature. That term can exceed the true curvature a hundredfold, so Newton steps and standard
errors are short at a point that is no maximum. The scores' outer product has no such term. By the
information identity it equals the curvature along the ridge itself, in any parameters.
"""

import math
from dataclasses import replace

import numpy as np

from choiceledger.fit.basis import create_outer_product_block, create_score_block
from choiceledger.fit.inference import Inference
from choiceledger.fit.matrices import (
    compute_triangle_weights,
    estimate_matrix,
    unpack_layers,
)
from choiceledger.fit.measurements import count_iterations, measure_move
from choiceledger.fit.scaling import Mask, Scales
from choiceledger.fit.session import FitSession, Procedure
from choiceledger.fit.tuning import TUNING
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

# The scores along the other axes are divided by this, so that they use none of the clip norm.
_IGNORED_SCORE_SCALE = 1e3
# A noisier release must not vouch for an estimate by its noise alone.
_MAX_NOISE_ALLOWANCE = 0.1
# Noise hides a vanishing outer product, so wrong estimates have had ratios of up to 0.52.
_MIN_RIDGE_RATIO = 0.6
# Of the mean ratio over all axes, which is well above 1 in a misspecified model.
_MIN_RELATIVE_RIDGE_RATIO = 0.4
_RIDGE_TEST_ERROR = 0.08


def find_curved_parameters(model: Model) -> Mask:
    """Return the parameters of nonlinear terms, nests and correlations."""
    names = {x.location.name for x in model.coefficients if x.name in model.nonlinear_names}
    return np.array([item.name in names or item.is_dimensionless for item in model.parameters])


def count_information_iterations(session: FitSession) -> int:
    test_count = bool(find_curved_parameters(session.model).any()) + bool(session.ridge_map)
    return count_iterations(session, False) * test_count


def compute_test_share(session: FitSession) -> float:
    if not (size := int(find_curved_parameters(session.model).sum())):
        return 0.0
    share = session.compute_share(2 * size * math.sqrt(size), TUNING.information_error)
    return min(max(share, session.precision.min_round_share), TUNING.max_information_share)


def compute_ridge_test_share(session: FitSession) -> float:
    size = len(session.incumbent)
    share = session.compute_share(2 * size * math.sqrt((size + 1) / 2), _RIDGE_TEST_ERROR)
    share = min(max(share, session.precision.min_round_share), TUNING.max_information_share)
    return share * bool(session.ridge_map)


def compute_mixing_ratios(inference: Inference, is_tested: Mask) -> FloatArray:
    """Test the parameters of distributions, with the outer products that the estimation has.

    Their scores have long tails, so those products include whatever undetected residents could add.
    The result is that of `measure_information_ratios`, but 1 unless the estimate is refuted.
    """
    transform = _find_ridges(inference, is_tested)[2][:, : is_tested.sum()]
    values = np.linalg.eigvalsh(transform.T @ inference.derivatives.score_covariance @ transform)
    lowest = values.min(initial=1)
    return np.where(is_tested & (lowest < TUNING.min_information_ratio), lowest, 1.0)


def measure_information_ratios(
    session: FitSession, scales: Scales, inference: Inference, is_tested: Mask
) -> Procedure[FloatArray]:
    """Return, per parameter, its variance by the Hessian over that by the outer products.

    The result errs high by its noise. It is 1 outside is_tested.
    """
    derivatives, size = inference.derivatives, int(is_tested.sum())
    basis = derivatives.basis
    root, directions, transform = _find_ridges(inference, is_tested)
    variance = (
        np.trace((transform.T @ derivatives.score_covariance @ transform)[:size, :size]) / size
    )
    score_scales = np.where(np.arange(len(root)) < size, 1, _IGNORED_SCORE_SCALE)
    score_scales = score_scales * math.sqrt(max(variance, 1))
    basis = replace(basis, axes=basis.axes @ transform, score_scales=score_scales)

    share = min(compute_test_share(session), session.remaining_share * 3 / 4)
    blocks = [
        create_score_block(len(root), share * TUNING.significance_level),
        create_outer_product_block(basis, share, size),
    ]
    measurement = yield from measure_move(session, scales, inference.point, basis, blocks)
    release = measurement.releases["score_outer_product"]
    layers = unpack_layers(release)[:, *np.tril_indices(size)] * compute_triangle_weights(size)
    products = estimate_matrix(replace(release, layers=layers))
    # Clipping must not pass for a lack of information, so an undetected second layer counts too.
    first, second = np.trace(unpack_layers(release)[:2, :size, :size], axis1=1, axis2=2)
    factor = 1 + (products.layer_count == 1) * max(second, 0) / max(first, release.noise[0])
    variance = score_scales[0] ** 2
    allowances = np.minimum(variance * products.resolutions, _MAX_NOISE_ALLOWANCE)
    values = factor * (variance * np.maximum(products.values, 0) + allowances)
    loadings = (directions @ np.linalg.solve(root, transform)[:, :size] @ products.vectors) ** 2
    ratios = np.ones(len(root))
    # The Hessian's own ridge may be turned away from the true one, so every direction counts.
    is_refuted = values.min() < TUNING.min_information_ratio
    ratios[is_tested] = values.min() if is_refuted else 1 / (loadings @ (1 / values))
    return ratios


def measure_ridge_ratios(
    session: FitSession, scales: Scales, inference: Inference, is_tested: Mask
) -> Procedure[FloatArray]:
    """Return 0 for each parameter that new outer products along every axis refute, and else 1.

    The ridge of a term that is collinear with linear ones may leave the Hessian's own ridges.
    """
    basis = inference.derivatives.basis
    root, directions, _ = _find_ridges(inference, is_tested)
    variance = max(np.trace(root @ inference.derivatives.score_covariance @ root) / len(root), 1)
    basis = replace(basis, axes=basis.axes @ root, score_scales=np.full(len(root), variance**0.5))
    share = min(compute_ridge_test_share(session), session.remaining_share / 2)
    blocks = [
        create_score_block(len(root), share * TUNING.significance_level),
        create_outer_product_block(basis, share),
    ]
    measurement = yield from measure_move(session, scales, inference.point, basis, blocks)
    products = estimate_matrix(measurement.releases["score_outer_product"])
    ratios = np.ones(len(root))
    ratios[is_tested] = variance / (
        (directions @ products.vectors) ** 2 @ (1 / products.floor_values())
    )
    is_refuted = is_tested & (ratios < max(_MIN_RIDGE_RATIO, _MIN_RELATIVE_RIDGE_RATIO * variance))
    return np.where(is_refuted, 0.0, 1.0)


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
