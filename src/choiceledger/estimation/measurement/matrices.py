"""Symmetric matrices: their packed form, their functions, and their estimation from a release."""

import math
from dataclasses import dataclass, replace
from functools import cache

import numpy as np
import scipy
from numpy.typing import NDArray

from choiceledger.estimation.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.blocks import Release
from choiceledger.queries.radial_code import FloatArray

# However little noise there is, a smaller eigenvalue may be rounding or simulation error.
_RELATIVE_PRECISION = 1e-3


@dataclass(frozen=True)
class MatrixEstimate:
    """A symmetric matrix, with eigenvalues in ascending order.

    Attributes:
        variances: of the error in each entry, in the basis of the eigenvectors.
        resolutions: per eigenvalue, the size that noise alone would give it.
        layer_count: the layers of the release that the estimate includes.
        unit_noise: the noise in the share of the residents that a layer holds.
        hidden_value: an eigenvalue that the next two layers could hold without being detected.
    """

    values: FloatArray
    vectors: FloatArray
    variances: FloatArray
    resolutions: FloatArray
    layer_count: int
    unit_noise: float
    hidden_value: float

    def compose_matrix(self, values: FloatArray) -> FloatArray:
        """Return the matrix with these eigenvectors and the given eigenvalues."""
        return self.vectors * values @ self.vectors.T

    def floor_values(self, multiple: float = 1.0) -> FloatArray:
        """Return the eigenvalues' magnitudes, raised smoothly to a multiple of their resolution."""
        halves = np.abs(self.values) / 2
        floored: FloatArray = halves + np.hypot(halves, multiple * self.resolutions)
        return floored

    def floor_matrix(self, multiple: float = 1.0) -> FloatArray:
        """Return the positive definite matrix that has the floored eigenvalues."""
        return self.compose_matrix(self.floor_values(multiple))

    def transform_matrix(self, transform: FloatArray) -> "MatrixEstimate":
        """Return transform @ matrix @ transform.T, for a transform along the eigenvectors."""
        values, rotation = np.linalg.eigh(transform * self.values @ transform.T)
        # An error grows with its entry, but never shrinks with it: the noise is additive.
        factors = np.array([rotation.T @ transform, rotation.T]) ** 2
        variances = compute_sandwich_covariance(factors, self.variances).max(axis=0)
        return replace(
            self,
            values=values,
            vectors=self.vectors @ rotation,
            variances=variances,
            resolutions=_compute_resolutions(values, variances),
        )

    def add_matrix(self, matrix: FloatArray) -> "MatrixEstimate":
        """Return the sum with a symmetric matrix that has no error."""
        values, vectors = np.linalg.eigh(self.compose_matrix(self.values) + matrix)
        variances = compute_sandwich_covariance((vectors.T @ self.vectors) ** 2, self.variances)
        resolutions = _compute_resolutions(values, variances)
        return replace(
            self, values=values, vectors=vectors, variances=variances, resolutions=resolutions
        )

    def compute_relative_errors(self) -> FloatArray:
        """Return, per eigenvector, the norm of its row of errors once the matrix is whitened."""
        inverses = 1 / self.floor_values()
        errors = np.sqrt(self.variances @ inverses / inverses)
        relative_errors: FloatArray = errors / np.maximum(self.values, errors)
        return relative_errors


def pack_triangle(matrix: FloatArray) -> bytes:
    """Return the lower triangle by rows, as an `Estimate` records a symmetric matrix."""
    return matrix[np.tril_indices(len(matrix))].astype("<f8").tobytes()


def unpack_triangle(values: FloatArray) -> FloatArray:
    """Return the symmetric matrix whose lower triangle, by rows, is values."""
    size = math.isqrt(2 * len(values))
    matrix = np.zeros((size, size))
    matrix[np.tril_indices(size)] = values
    return matrix + np.tril(matrix, -1).T


@cache
def list_triangle_indices(size: int) -> NDArray[np.int64]:
    """Return the rows and the columns of a lower triangle's entries."""
    return np.array(np.tril_indices(size))


def compute_triangle_weights(size: int) -> FloatArray:
    """Return the factors that give a lower triangle the Frobenius norm of its matrix."""
    return np.where(np.equal(*list_triangle_indices(size)), 1, math.sqrt(2))


def count_detected_layers(p_values: FloatArray) -> int:
    """Count the layers up to the last one that holds residents, and at least one.

    Any layer may hold outliers, so each is tested on its own.
    """
    layer_count = 1
    for index in range(1, len(p_values)):
        if p_values[index] < _compute_test_level(index - layer_count):
            layer_count = index + 1
    return layer_count


def _compute_test_level(gap: int) -> float:
    """Return the significance level for a layer that follows gap empty ones.

    A detected layer is usually followed by another. Beyond that, the variance that a false
    detection adds quadruples with each layer, so its chance must fall as fast.
    """
    return (
        math.sqrt(TUNING.significance_level)
        if gap <= 0
        else TUNING.significance_level / 4.0 ** (gap - 1)
    )


def estimate_scalar(release: Release) -> tuple[float, float]:
    """Return the mean of one value per resident, and its noise.

    The layer after the last detected one is included, so that the noise covers the clipping.
    """
    p_values = scipy.special.chdtrc(1, (release.layers[:, 0] / release.noise) ** 2)
    mean, noise = release.sum_layers(count_detected_layers(p_values) + 1)
    return float(mean[0]), noise


def transform_release(release: Release, transform: FloatArray) -> Release:
    """Return the release of transform @ matrix @ transform.T, with the noise of its worst entry."""
    size = len(transform)
    layers = compute_sandwich_covariance(transform, unpack_layers(release))
    packed = layers[:, *np.tril_indices(size)] * compute_triangle_weights(size)
    stretch = np.linalg.norm(transform, 2) ** 2
    return Release(packed, release.noise * stretch, release.knots)


def unpack_layers(release: Release) -> FloatArray:
    weights = compute_triangle_weights(math.isqrt(2 * release.layers.shape[1]))
    return np.array([unpack_triangle(row) for row in release.layers / weights])


def estimate_matrix(release: Release, trusts_basis: bool = False) -> MatrixEstimate:
    """Return the mean of one matrix per resident, packed by `compute_triangle_weights`.

    A layer counts if its trace or its largest eigenvalue is significant. The first is taken as it
    is, and each later one is denoised toward a multiple of the sum of the earlier ones. With
    trusts_basis, the first is also denoised, toward a multiple of the identity, and a marginal
    layer is shrunk. Those are priors, so the Hessian behind an interval must not use them.
    """
    layers, noise = unpack_layers(release), release.noise
    size = layers.shape[1]
    trace_p_values = scipy.special.ndtr(-np.linalg.trace(layers) / noise / math.sqrt(size))
    spike_p_values = _compute_spike_p_values(np.linalg.eigvalsh(layers) / noise[:, None])[:, -1]
    p_values = np.minimum(trace_p_values, spike_p_values)
    layer_count = count_detected_layers(p_values)
    if trusts_basis:
        multiple, rest, _ = _denoise_layer(layers[0], noise[0], np.ones(size), is_first=True)
        layers[0] = multiple * np.eye(size) + rest
    values, vectors = np.linalg.eigh(layers[0])
    variances = noise[0] ** 2 * (1 + np.eye(size)) / 2
    used_count = layer_count
    for index in range(1, len(layers)):
        layer = vectors.T @ layers[index] @ vectors
        level = _compute_test_level(index - layer_count)
        rest = _search_extreme_directions(layer, noise[index], values, level)
        gains, growth = np.not_equal(rest, 0).astype(np.float64), np.ones(size)
        if index < layer_count:
            is_target = (values > 0) & (np.diag(rest) == 0)
            multiple, denoised, denoised_gains = _denoise_layer(
                layer - rest, noise[index], values * is_target
            )
            if trusts_basis:
                # A layer that has barely passed its test owes most of its size to noise.
                deviations = scipy.special.ndtri([_compute_test_level(0), p_values[index]])
                factor = 1 - (deviations[0] / min(deviations)) ** 2
                multiple, denoised = factor * multiple, factor * denoised
            rest, gains = rest + denoised, np.maximum(gains, denoised_gains)
            growth += multiple * is_target
        elif gains.any():
            used_count = index + 1
        else:
            continue
        variances *= np.outer(growth, growth).clip(0)
        variances += gains * noise[index] ** 2 * (1 + np.eye(size)) / 2
        values, rotation = np.linalg.eigh(np.diag(growth * values) + rest)
        vectors = vectors @ rotation
        variances = compute_sandwich_covariance(rotation.T**2, variances)
    variances += (_RELATIVE_PRECISION * np.abs(values).mean()) ** 2
    resolutions = _compute_resolutions(values, variances)
    hidden_value = -scipy.special.ndtri(TUNING.significance_level) * noise[: used_count + 2][-1]
    return MatrixEstimate(
        values,
        vectors,
        variances,
        resolutions,
        used_count,
        noise[0] / release.knots[0],
        hidden_value,
    )


def _compute_resolutions(values: FloatArray, variances: FloatArray) -> FloatArray:
    """Noise mixes an eigenvalue with those that are about as small."""
    mixing = 1 / (1 + values**2 / variances.sum(axis=1))
    resolutions: FloatArray = np.sqrt(np.maximum(variances @ mixing, np.diag(variances)))
    return resolutions


def _search_extreme_directions(
    layer: FloatArray, noise: float, values: FloatArray, level: float
) -> FloatArray:
    """Return the significant part of layer where values, of the earlier layers, are extreme.

    Large residents most often lie there, and a test within a few directions is much more sensitive
    than one over all of them.
    """
    part, is_weak, is_strong = (
        np.zeros_like(layer),
        4 * values < values.mean(),
        values > 1.25 * np.median(values),
    )
    for is_selected in filter(np.any, (is_weak, is_strong & (values == values.max()))):
        entries = np.ix_(is_selected, is_selected)
        spikes = _extract_spikes(layer[entries], noise, level)
        part[entries] = spikes * (np.trace(spikes) > 0)
    return part


def _denoise_layer(
    layer: FloatArray, noise: float, target: FloatArray, is_first: bool = False
) -> tuple[float, FloatArray, FloatArray]:
    """Split layer into a multiple of diag(target), the rest, and noise.

    The rest has the eigenvalues that stand out of the noise, and each remaining entry times its
    Wiener gain. An entry's prior variance is proportional to the product of its two targets, so a
    noisy layer cannot fill a direction that the earlier layers found empty.

    Returns:
        The multiple, the rest, and the part of the noise's variance that each entry keeps.
    """
    size, total = len(target), np.abs(target).sum()
    if total == 0:
        return 0.0, layer, np.ones_like(layer)
    spikes = _extract_spikes(
        layer - np.diag(target * np.trace(layer) / total),
        noise,
        math.sqrt(TUNING.significance_level),
    )
    trace = float(np.trace(layer - spikes))
    residual = layer - spikes - np.diag(target * trace / total)
    shape = 1 + np.eye(size)
    noise_variances, products = noise**2 / 2 * shape, np.abs(np.outer(target, target)) * shape
    # This moment estimate is floored at half of its own standard error.
    level = max(
        np.sum((residual**2 - noise_variances) * products) / np.sum(products**2),
        noise**2 / np.linalg.norm(products) / 2,
    )
    if not is_first:
        # A positive matrix without spikes deviates from its mean by less than that mean.
        level = min(level, (np.trace(layer) / total) ** 2 / (size + 1))
    gains = level * products / (level * products + noise_variances)
    return trace / total, spikes + gains * residual, gains


def _compute_spike_p_values(values: FloatArray) -> FloatArray:
    """Return the chance that unit noise has an eigenvalue as large as each of values.

    The Tracy-Widom distribution is approximated by a shifted gamma distribution (Chiani 2014).
    """
    size = values.shape[-1]
    deviations = (np.abs(values) - math.sqrt(2 * size)) * math.sqrt(2) * size ** (1 / 6)
    p_values: FloatArray = scipy.special.gammaincc(
        46.446, np.maximum(deviations + 9.848, 0) / 0.18605
    )
    return p_values


def _extract_spikes(matrix: FloatArray, noise: float, level: float) -> FloatArray:
    """Return the part of matrix whose eigenvalues lie outside the semicircle of Wigner noise.

    noise is that of a diagonal entry. The shrinkage minimizes the squared error.
    """
    values, vectors = np.linalg.eigh(matrix)
    spikes = np.sign(values) * np.sqrt(np.maximum(values**2 - 2 * len(values) * noise**2, 0))
    spikes *= _compute_spike_p_values(values / noise) < level
    part: FloatArray = vectors * spikes @ vectors.T
    return part
