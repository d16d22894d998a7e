"""Tests that the likelihood falls along a curved ridge as fast as the Hessian claims.

Beside a curved ridge, the Hessian along the ridge contains the gradient across it times the ridge's
curvature. That term can exceed the true curvature a hundredfold, so Newton steps and standard
errors are short at a point that is no maximum. The scores' outer product has no such term. By the
information identity it equals the curvature along the ridge itself, in any parameters.
"""

import math
from dataclasses import replace

import numpy as np

from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.measurement.basis import create_outer_product_block, create_score_block
from choiceledger.estimation.measurement.matrices import estimate_matrix, unpack_layers
from choiceledger.estimation.measurement.measurements import measure_move
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.families.latent_class import find_mixture
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

# The kinds of the parameters in which no utility is linear.
_CURVED_KINDS = "sd", "mu", "sigma", "nest", "correlation", "position"
# A lower ratio of the detected outer products widens an interval no further.
_MIN_DETECTED_RATIO = 0.15
_MIN_CHART_RATIO, _CRITICAL_Z = 0.3, 3.0


def count_information_iterations(session: FitSession) -> int:
    return int(_has_information_query(session.model))


def compute_test_fraction(session: FitSession) -> float:
    """Return the budget that the tests after the estimation need."""
    if session.atlas and session.atlas.near_rivals:
        return TUNING.max_information_fraction
    if not _has_information_query(session.model):
        return 0.0
    share = session.compute_budget_fraction(2 * len(session.incumbent), TUNING.information_error)
    return min(max(share, session.precision.min_round_fraction), TUNING.max_information_fraction)


def measure_information_ratios(
    session: FitSession, scales: Scales, inference: Inference, is_free: Mask
) -> Procedure[FloatArray]:
    """Return, per parameter, the Hessian's standard error over the one that the test allows.

    The curved parameters fail, with the result 0, if even the outer products that clipping may hide
    are too small. If only the detected ones are, the intervals are widened until those would pass.
    """
    derivatives, is_tested = inference.derivatives, is_free & _find_curved_parameters(session.model)
    if not is_tested.any():
        return np.ones(len(is_free))
    hessian = derivatives.negative_hessian
    root = hessian.compose_matrix(hessian.floor_values() ** -0.5)
    products = derivatives.outer_products, derivatives.score_covariance
    if session.model.weight_column:
        products = yield from _measure_weighted_products(session, scales, inference, root)
    # Along these whitened axes, the other parameters follow the tested ones to their optimum.
    directions = derivatives.basis.axes[is_tested] @ root
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)
    ridges = root @ np.linalg.qr(directions.T)[0]
    detected, possible = (np.linalg.eigvalsh(ridges.T @ item @ ridges)[0] for item in products)
    ratio = min(max(detected, _MIN_DETECTED_RATIO) / TUNING.min_information_ratio, 1.0)
    if derivatives.score.relative_cap > 2:
        # The scores' measured tail holds what the outer products lack.
        ratio = 1.0
    elif session.atlas and detected + _CRITICAL_Z * _compute_noise(inference) < _MIN_CHART_RATIO:
        # Without a tail nothing is hidden, and no widening makes up for a stalled search.
        ratio = 0.0
    return np.where(is_tested, ratio * (possible >= TUNING.min_information_ratio), 1.0)


def _compute_noise(inference: Inference) -> float:
    """Return the noise in an entry of the estimation's whitened outer products."""
    derivatives = inference.derivatives
    noise = sum(item.noise[0] ** -2 for item in derivatives.product_releases) ** -0.5
    return float(noise * derivatives.basis.score_scales.max() ** 2)


def _find_curved_parameters(model: Model) -> Mask:
    is_curved = np.array([item.kind in _CURVED_KINDS for item in model.parameters])
    if mixture := find_mixture(model):
        is_curved |= mixture.is_class_specific
    return is_curved


def _has_information_query(model: Model) -> bool:
    return bool(model.weight_column and _find_curved_parameters(model).any())


def _measure_weighted_products(
    session: FitSession, scales: Scales, inference: Inference, root: FloatArray
) -> Procedure[tuple[FloatArray, FloatArray]]:
    """Return the detected and the possible outer products, with each resident's weight once.

    The estimation's own have its square. root is the inverse root of the negative Hessian.
    """
    derivatives, size = inference.derivatives, len(root)
    share = min(compute_test_fraction(session), session.remaining_fraction * 3 / 4)
    variance = max(np.trace(root @ derivatives.score_covariance @ root) / size, 1)
    basis = replace(
        derivatives.basis,
        axes=derivatives.basis.axes @ root,
        score_scales=np.full(size, math.sqrt(variance)),
    )
    blocks = [
        create_score_block(size, share * TUNING.significance_level),
        create_outer_product_block(basis, share),
    ]
    measurement = yield from measure_move(
        session, scales, inference.point, basis, blocks, has_linear_weights=True
    )
    release = measurement.releases["score_outer_product"]
    products = estimate_matrix(release)
    # Clipping must not pass for a lack of information, so an undetected second layer counts too.
    first, second = np.linalg.trace(unpack_layers(release)[:2])
    factor = 1 + (products.layer_count == 1) * max(second, 0) / max(first, release.noise[0])
    matrix = variance * factor * products.compose_matrix(products.values)
    inverse, hidden = np.linalg.inv(root), variance * products.hidden_value * np.eye(size)
    return inverse @ matrix @ inverse, inverse @ (matrix + hidden) @ inverse
