"""Combines the matrices that the estimation measured at several points and in several bases."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from choiceledger.estimation.inference.nonlinearity import describe_nonlinearity
from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.matrices import (
    MatrixEstimate,
    estimate_matrix,
    transform_release,
    unpack_layers,
)
from choiceledger.estimation.measurement.measurements import Measurement, pool_releases
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.blocks import Release
from choiceledger.queries.radial_code import FloatArray


@dataclass(frozen=True)
class PooledHessian:
    """Means over the residents, along the axes of the last measurement's basis.

    Attributes:
        products: the outer products of the scores, after division by score_scales.
        measurements: those whose Hessians were pooled.
        deviations: per measurement, its own Hessian minus the pooled one; zero if it has none.
        far_moment: the sum of the Hessian's detected layers beyond the second, times their knots.
        product_releases: those that products pools, each along its own axes.
    """

    negative_hessian: MatrixEstimate
    products: MatrixEstimate
    measurements: Sequence[Measurement]
    deviations: FloatArray
    far_moment: FloatArray
    product_releases: Sequence[Release]


def pool_hessians(
    scales: Scales,
    measurements: Sequence[Measurement],
    transforms: FloatArray,
    offsets: FloatArray,
    third_derivative: float,
) -> PooledHessian:
    """Per measurement, transforms map derivatives to the last axes, and offsets lie along them."""
    basis = measurements[-1].basis
    indices = [index for index, item in enumerate(measurements) if "hessian" in item.releases]
    indices = indices or [0]
    selected, all_transforms = [measurements[index] for index in indices], transforms
    transforms = transforms[indices]
    matrices = compute_sandwich_covariance(
        transforms, np.array([item.negative_hessian.floor_matrix() for item in selected])
    )
    errors = third_derivative * np.linalg.norm(offsets / basis.score_scales, axis=1)
    errors[indices] += TUNING.third_derivative * _measure_disagreements(
        selected, transforms, matrices
    )

    releases = [item.hessian_release for item in selected]
    release, weights = _pool_matrices(releases, transforms, errors[indices])
    pooled = estimate_matrix(release)
    hessian = _localize_hessian(scales, pooled, selected, weights, offsets[indices], basis)
    far = slice(2, pooled.layer_count)
    far_moment = np.tensordot(release.knots[far], unpack_layers(release)[far], 1)
    deviations = np.zeros((len(measurements), *matrices.shape[1:]))
    deviations[indices] = matrices - hessian.floor_matrix()

    # A later round may measure the outer products alone, which needs no second differences.
    indices += [
        index
        for index, item in enumerate(measurements)
        if index > indices[0] and index not in indices and "score_outer_product" in item.releases
    ]
    indices.sort()
    transforms = all_transforms[indices] * [[measurements[x].basis.score_scales] for x in indices]
    releases = [measurements[index].releases["score_outer_product"] for index in indices]
    transforms /= basis.score_scales[:, None]
    release, _ = _pool_matrices(releases, transforms, errors[indices])
    products = estimate_matrix(release, trusts_basis=True)
    return PooledHessian(hessian, products, selected, deviations, far_moment, releases)


def _measure_disagreements(
    measurements: Sequence[Measurement], transforms: FloatArray, matrices: FloatArray
) -> FloatArray:
    """Return by how much each Hessian differs from the last, beyond what either could hide.

    A few residents with extreme attributes can multiply the curvature within a short distance.
    """
    hidden_values = np.array([item.negative_hessian.hidden_value for item in measurements])
    hidden_values *= np.linalg.matrix_norm(transforms, ord=2) ** 2
    values = np.linalg.eigvalsh(matrices - matrices[-1])
    excess: FloatArray = np.maximum(
        values[:, -1] - hidden_values[-1], -values[:, 0] - hidden_values
    )
    return excess.clip(0)


def _pool_matrices(
    releases: Sequence[Release], transforms: FloatArray, errors: FloatArray
) -> tuple[Release, FloatArray]:
    """Return the mean and its weights. errors are those from each matrix's distance."""
    releases = list(map(transform_release, releases, transforms))
    remainders = errors / transforms.shape[1]
    weights = 1 / (np.array([item.sum_layers(2)[1] for item in releases]) ** 2 + remainders**2)
    return pool_releases(releases, weights), weights


def _localize_hessian(
    scales: Scales,
    pooled: MatrixEstimate,
    measurements: Sequence[Measurement],
    weights: FloatArray,
    offsets: FloatArray,
    basis: WhiteningBasis,
) -> MatrixEstimate:
    """Along each parameter that has moved, use only the Hessians that were measured nearby."""
    nonlinearity = describe_nonlinearity(scales, basis, pooled.floor_matrix())
    expected = np.vecdot(nonlinearity.steps, nonlinearity.gradient_changes)
    ratios, variances = [], []
    for item in measurements:
        hessian = item.negative_hessian
        steps = item.basis.convert_step(nonlinearity.steps @ basis.axes.T)
        squares = (steps @ hessian.vectors) ** 2 / expected[:, None]
        ratios.append(squares @ hessian.floor_values())
        variances.append(2 * np.vecdot(squares @ hessian.variances, squares))
    changes = TUNING.curvature_slope * offsets @ nonlinearity.scaling_matrix.T
    local, overall = (
        np.average(np.maximum(ratios, 1 / 16), 0, weights[:, None] / (1 + squares / variances))
        for squares in (changes**2, 0 * changes)
    )
    # The directions overlap, so their factors are combined by least squares.
    values = pooled.floor_values()
    directions = nonlinearity.steps @ pooled.vectors * np.sqrt(values / expected[:, None])
    overlaps = (directions @ directions.T) ** 2 + np.eye(len(values)) / 16
    amounts = np.linalg.solve(overlaps, np.log(local / overall))
    logarithms, vectors = np.linalg.eigh(directions.T * amounts @ directions)
    transform = vectors * np.exp(logarithms / 2) @ vectors.T * np.sqrt(values[:, None] / values)
    return pooled.transform_matrix(transform)
