"""What the scores' outer products on both sides of a measured ridge's top say of its intervals."""

from collections.abc import Sequence

import numpy as np

from choiceledger.fit.convergence import INTERVAL_Z
from choiceledger.fit.information import regress_ridges
from choiceledger.fit.matrices import estimate_matrix
from choiceledger.fit.measurements import Measurement
from choiceledger.fit.scaling import Mask
from choiceledger.fit.tuning import TUNING
from choiceledger.queries.radial_code import FloatArray

# Noise hides a lower information along a ridge, relative to that along the other axes.
_MIN_VISIBLE_RATIO = 0.05
# Below this, a quadratic does not describe the interval, however it is widened.
_MIN_END_RATIO = 0.3
# Per unit, where noise or the budget leaves it unmeasured. It doubles an error of 0.6 units.
_DEFAULT_ERROR_SLOPE = 0.6


def compute_ridge_ratio(probes: Sequence[Measurement], is_inner: Mask) -> float:
    """Return the best probe's least information along a ridge, over that across the ridges."""
    ratios = [np.linalg.eigvalsh(_estimate_information(item, is_inner)[0])[0] for item in probes]
    return float(max(ratios))


def compute_error_slopes(
    probes: Sequence[Measurement], is_inner: Mask, units: FloatArray
) -> FloatArray:
    """Return `SearchResult.error_slopes`, each from the pair in which its parameter moves most."""
    slopes, log_errors = is_inner * _DEFAULT_ERROR_SLOPE / units, []
    if not probes:
        return slopes
    for probe in probes:
        information, loadings = _estimate_information(probe, is_inner)
        values, vectors = np.linalg.eigh(information)
        variances = (loadings @ vectors) ** 2 @ (
            1 / np.where(values > _MIN_VISIBLE_RATIO, values, np.nan)
        )
        log_errors.append(np.log(variances) / 2)
    changes, offsets = (
        np.abs(item[::2] - item[1::2])
        for item in (np.array(log_errors), np.array([x.centre[is_inner] for x in probes]))
    )
    indices = offsets.argmax(axis=0), np.arange(is_inner.sum())
    # Bounds may hold both probes at one value.
    measured = changes[indices] / np.where(offsets[indices] > 0, offsets[indices], np.nan)
    slopes[is_inner] = np.where(np.isnan(measured), slopes[is_inner], measured)
    return slopes


def compute_end_ratios(error_slopes: FloatArray, errors: FloatArray) -> FloatArray:
    """Return each standard error over that at its interval's flatter end, or 0 if that is far."""
    ratios = np.exp(-INTERVAL_Z * error_slopes * errors)
    return np.where(ratios < _MIN_END_RATIO, 0.0, ratios)


def _estimate_information(probe: Measurement, is_inner: Mask) -> tuple[FloatArray, FloatArray]:
    """Return the relative information along the ridges, and the inner parameters along them.

    Clipping and misspecification scale every axis alike, so the other axes are the reference.
    """
    products, size = estimate_matrix(probe.releases["score_outer_product"]), int(is_inner.sum())
    axes = probe.basis.axes[is_inner]
    rotation = np.linalg.qr(axes.T, "complete")[0]
    matrix = rotation.T @ products.compose_matrix(products.values) @ rotation
    others = np.abs(np.linalg.eigvalsh(matrix[size:, size:]))
    reference = np.median(others) if len(others) else 1.0
    information = regress_ridges(matrix / reference, size, TUNING.min_information_ratio)[0]
    return information, axes @ rotation[:, :size]
