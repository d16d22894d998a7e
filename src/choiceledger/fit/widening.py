"""Widens the reported intervals for errors that the quadratic model of `inference.py` omits.

Neither the search nor the convergence test uses the result.
"""

import numpy as np

from choiceledger.fit.convergence import INTERVAL_Z
from choiceledger.fit.inference import Inference
from choiceledger.fit.scaling import Scales
from choiceledger.fit.tails import BULK_LAYER_COUNT, MeanEstimate
from choiceledger.fit.tuning import TUNING
from choiceledger.queries.radial_code import FloatArray

# The probabilities that must lie within these numbers of reported standard errors.
_LEVELS, _MAX_ERRORS = np.array([0.95, 0.995]), np.array([INTERVAL_Z, 5])
_DRAW_COUNT = 2048
# The share of the residents that a search query may lack.
_MAX_LATE_FRACTION = 0.1
_MAX_SKEW_FACTOR = 1e12


def compute_widening_factors(scales: Scales, inference: Inference) -> FloatArray:
    """The first three causes are alternative accounts of the same error, so the largest counts."""
    factors: FloatArray = np.maximum.reduce(
        [
            _compute_flattening_factors(inference),
            _compute_hidden_choice_factors(scales, inference),
            _compute_tail_factors(scales, inference),
        ]
    )
    factors = np.hypot(factors, _compute_far_group_shifts(inference))
    return factors * _compute_late_node_factors(inference)


def _compute_far_group_shifts(inference: Inference) -> FloatArray:
    """Return, in standard errors, the step toward a group of outliers that the estimate omits."""
    derivatives = inference.derivatives
    gradient = derivatives.score_axes @ derivatives.score.find_far_group()
    step = np.linalg.solve(derivatives.negative_hessian.floor_matrix(), gradient)
    return derivatives.basis.axes @ step / inference.standard_errors


def _compute_late_node_factors(inference: Inference) -> FloatArray:
    """Return the factors that allow for the slow nodes that the search's Hessian lacks.

    If they do not inform a parameter, that Hessian exceeds everyone's outer products.
    """
    derivatives = inference.derivatives
    if not derivatives.hessian_measurements[-1].search_hessian:
        return np.ones(len(inference.point))
    matrix, axes = derivatives.negative_hessian.floor_matrix(), derivatives.basis.axes
    traces = np.linalg.solve(matrix, axes.T).T
    ratios = np.vecdot(traces @ derivatives.outer_products, traces) / np.vecdot(traces, axes)
    factors: FloatArray = 1 / np.clip(ratios, 1 - _MAX_LATE_FRACTION, 1)
    return factors


def _compute_flattening_factors(inference: Inference) -> FloatArray:
    """Return the factors by which a falling curvature may lengthen the standard errors.

    The curvature changes by TUNING.curvature_slope per unit, so an error of a sizeable part of a
    unit is longer on the flatter side. There, each step also falls short, by more the longer the
    estimation has drifted. Sampling error is left as a non-private fit would report it.
    """
    derivatives, errors = inference.derivatives, inference.standard_errors
    traces = derivatives.basis.convert_step(inference.covariance / errors[:, None])
    noise_fractions = np.sqrt(np.maximum(1 - (inference.sampling_errors / errors) ** 2, 0))
    changes = np.abs(np.vecdot(traces, derivatives.nonlinearity.gauges)) * noise_fractions
    changes *= TUNING.curvature_slope
    drifts = np.minimum(np.abs(inference.drift) / errors, TUNING.max_remaining_drift * 2)
    factors: FloatArray = np.hypot(
        1 + np.minimum(changes, 1 / 2), drifts * np.minimum(2 * changes, 1 / 2)
    )
    return factors


def _compute_hidden_choice_factors(scales: Scales, inference: Inference) -> FloatArray:
    """Return the factors that allow for the residents who make a rare choice.

    Their scores balance everyone else's. If the outer products are far below the Hessian, noise
    hides them, and the error in their share of the residents is the noise of a whole layer.
    """
    derivatives = inference.derivatives
    curvatures = derivatives.basis.compute_diagonal(derivatives.negative_hessian.floor_matrix())
    ratios = derivatives.basis.compute_diagonal(derivatives.outer_products) / curvatures
    hidden_fractions = np.maximum(1 - ratios / TUNING.min_information_ratio, 0)
    release = derivatives.score.release
    # Such a resident's score is the attribute, which is about twice its standard deviation.
    errors = release.noise[0] / release.knots[0] * 2 / scales.units / curvatures
    errors *= hidden_fractions * ~scales.is_logarithmic
    factors: FloatArray = np.hypot(1, errors / inference.standard_errors)
    return factors


def _compute_tail_factors(scales: Scales, inference: Inference) -> FloatArray:
    """Return the factors that allow for a tail that a few parameters hold most of.

    The tail's prior is right on average over the parameters, and too small for those few:

    - Along some, the undetected layers continue the last visible one. Even a tail that is light on
      average can, as with misreported values of one attribute. The score of a variance has a long
      side without such a tail.
    - Where the model omits differences between residents, scores grow in proportion to a diary's
      length, and not to its root. So a heavy tail lies where their variance exceeds the curvature.

    The outer products lack a heavy tail too. Its factor matters only where noise and sampling error
    are comparable.
    """
    derivatives, errors = inference.derivatives, inference.standard_errors
    matrix, axes = derivatives.negative_hessian.floor_matrix(), derivatives.basis.axes
    traces = np.linalg.solve(matrix, axes.T).T
    score, loadings = derivatives.score, traces @ derivatives.score_axes / errors[:, None]
    shifts = loadings @ score.hidden_tail
    ratios = np.vecdot(traces, axes) / np.vecdot(traces @ derivatives.score_covariance, traces)
    excess_weights = 1 + TUNING.excess_variance_weight * np.maximum(1 - ratios, 0)
    sampling_fractions = np.minimum(inference.sampling_errors / errors, 1) ** 2
    heavy_variances = sampling_fractions * (
        (1 - sampling_fractions) * excess_weights + TUNING.hidden_tail_weight * shifts**2
    )
    light_variances = _compute_light_tail_variances(score, loadings)
    light_variances[list(scales.coordinates.indices)] = 0
    probability = derivatives.heavy_tail_probability
    factors: FloatArray = np.sqrt(
        1 + probability * heavy_variances + (1 - probability) * light_variances
    )
    return factors


def _compute_light_tail_variances(score: MeanEstimate, loadings: FloatArray) -> FloatArray:
    """Return the squared bias from shrinking the first layer beyond the bulk.

    loadings map score to the parameters, in standard errors. The bias either shows significantly
    in that layer and its continuation, or is within its noise.
    """
    shifts = loadings @ score.hidden_tail
    noise_variances = np.vecdot(loadings, loadings) * score.release.noise[BULK_LAYER_COUNT] ** 2
    limits = np.minimum(noise_variances, TUNING.max_light_tail_factor**2 - 1)
    differences = loadings @ (score.release.sum_layers(BULK_LAYER_COUNT + 1)[0] - score.values)
    differences += shifts
    visible = np.maximum(differences**2 - INTERVAL_Z**2 * noise_variances, 0)
    visible *= differences * shifts > 0
    variances: FloatArray = visible + np.minimum(TUNING.light_tail_weight * shifts**2, limits)
    return variances


def widen_covariance(covariance: FloatArray, factors: FloatArray) -> FloatArray:
    """Multiply each standard error by at least its factor, along the parameter's own ridge.

    Correlated parameters widen with it, and the combinations across the ridge keep their precision.
    """
    result = covariance.copy()
    for index in np.argsort(-factors):
        variance = covariance[index, index]
        if (deficit := factors[index] ** 2 * variance - result[index, index]) > 0:
            slopes = covariance[index] / variance
            result += deficit * np.outer(slopes, slopes)
    return result
