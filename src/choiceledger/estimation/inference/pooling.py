"""Combines the estimation queries, made at several points and in several bases, into one."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
import scipy

from choiceledger.estimation.inference.nonlinearity import Nonlinearity, describe_nonlinearity
from choiceledger.estimation.inference.pooled_hessian import pool_hessians
from choiceledger.estimation.inference.population_changes import allow_for_changes
from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.matrices import MatrixEstimate
from choiceledger.estimation.measurement.measurements import Measurement, pool_releases
from choiceledger.estimation.measurement.tails import MeanEstimate, estimate_mean
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.absence import NodeAbsence, average_absences
from choiceledger.queries.blocks import Release
from choiceledger.queries.radial_code import FloatArray


@dataclass(frozen=True)
class PooledDerivatives:
    """Means over the residents, along the axes of the last measurement's basis.

    Attributes:
        centre: the last measurement's, in the fit's coordinates.
        offset: from centre to the weighted mean of all centres, which is where score applies.
        score_axes: maps score, whose noise is isotropic, to the axes of basis.
        outer_products: those of the scores, as far as their own release detects them.
        score_covariance: outer_products with an allowance for undetected residents.
        remainder_covariance: of the error from carrying the scores to centre.
        absence_variance: what offline residents add to the variance of a mean of unit variance.
        node_absence: that of the scores, with the latest replicates.
        far_moment: that of `PooledHessian`.
        changed_share: the session's, for the population that node_absence allows for.
        recent_changed_share: the part of it that is later than the first pooled Hessian.
    """

    basis: WhiteningBasis
    centre: FloatArray
    offset: FloatArray
    score: MeanEstimate
    score_axes: FloatArray
    negative_hessian: MatrixEstimate
    outer_products: FloatArray
    score_covariance: FloatArray
    nonlinearity: Nonlinearity
    remainder_covariance: FloatArray
    absence_variance: float
    node_absence: NodeAbsence
    far_moment: FloatArray
    changed_share: float
    recent_changed_share: float
    hessian_measurements: Sequence[Measurement]
    product_releases: Sequence[Release]

    def measure_curvature_loss(self, step: FloatArray, critical_z: float = 0.0) -> float:
        """Return the fall in the log of the curvature along step, from the first to the last.

        The fall is first reduced by critical_z standard deviations of its noise.
        """
        curvatures, variance = [], 0.0
        for item in (self.hessian_measurements[0], self.hessian_measurements[-1]):
            hessian = item.negative_hessian
            squares = (item.basis.convert_step(step) @ hessian.vectors) ** 2
            curvatures.append(squares @ hessian.floor_values())
            variance += float(2 * squares @ hessian.variances @ squares)
        first, last = curvatures[0], curvatures[1] + critical_z * math.sqrt(variance)
        return math.log(first / last) if first > last else 0.0

    def estimate_active_fractions(self, directions: FloatArray) -> FloatArray:
        """Return the fraction of the residents who hold the information along each row.

        If a fraction f holds it, the norms of their Hessians are at least its mean over f.
        """
        information = np.vecdot(directions @ self.negative_hessian.floor_matrix(), directions)
        moments = np.vecdot(directions @ self.far_moment, directions).clip(0)
        fractions: FloatArray = 1 / (
            1 + moments * np.vecdot(directions, directions) / np.square(information).clip(1e-300)
        )
        return fractions

    def compute_gradient(self) -> FloatArray:
        """Return the gradient at centre."""
        correction = self.negative_hessian.floor_matrix() @ self.offset
        return self.score_axes @ self.score.values + correction

    def compute_tail_products(
        self, signal_ratio: float = TUNING.marginal_signal_ratio
    ) -> FloatArray:
        """Return both parts of `MeanEstimate.compute_tail_products`."""
        products = np.array(self.score.compute_tail_products(signal_ratio))
        return compute_sandwich_covariance(self.score_axes, products)


def pool_measurements(
    scales: Scales, measurements: Sequence[Measurement], capped_share: float
) -> PooledDerivatives:
    """A measurement's weight falls with its noise and with its distance from the last one."""
    basis, centre = measurements[-1].basis, measurements[-1].centre
    changed_share, active_fraction = measurements[-1].latest_changed_share, scales.active_fraction
    measurements = [allow_for_changes(x, changed_share, active_fraction) for x in measurements]
    # Each maps derivatives along one measurement's axes to derivatives along the last axes.
    transforms = np.array([item.basis.convert_step(basis.axes.T) for item in measurements])
    to_axes = transforms * [[item.basis.score_scales] for item in measurements]
    offsets = basis.convert_step(np.array([item.centre for item in measurements]) - centre)
    distances = np.linalg.norm(offsets / basis.score_scales, axis=1)
    norms = pool_releases([item.releases["score_norm"] for item in measurements])
    estimate_score = partial(
        estimate_mean,
        norms=norms,
        capped_share=capped_share,
        has_unknown_unit=not scales.is_scale_known.all(),
    )
    last_score = estimate_score(measurements[-1].releases["score"])
    # A third moment of the whitened scores grows in proportion to their cap.
    third_derivative = TUNING.third_derivative * last_score.relative_cap

    pooled_hessian = pool_hessians(scales, measurements, transforms, offsets, third_derivative)
    hessian, products = pooled_hessian.negative_hessian, pooled_hessian.products
    nonlinearity = describe_nonlinearity(scales, basis, hessian.floor_matrix())
    outer_products = compute_sandwich_covariance(
        np.diag(basis.score_scales), products.compose_matrix(np.maximum(products.values, 0))
    )
    hidden_variance = products.hidden_value * basis.score_scales.max() ** 2
    remainders = nonlinearity.compute_remainders(offsets)
    # The error of the Hessian grows with the distance over which it carries a gradient.
    error_variances = (offsets @ hessian.vectors) ** 2 @ hessian.variances
    hessian_errors = hessian.compose_matrix(error_variances[:, None])
    changes = pooled_hessian.deviations @ offsets[..., None]
    hessian_errors += changes @ changes.mT
    weights, remainder_covariance = _compute_weights(
        measurements,
        to_axes,
        last_score.variance,
        remainders,
        third_derivative * distances**2,
        hessian_errors,
    )
    release, score_axes = _pool_scores(measurements, weights @ to_axes)
    matrix = hessian.floor_matrix()
    variance_steps = basis.convert_step(np.eye(len(centre))[list(scales.coordinates.indices)])
    score = estimate_score(
        release, skewed_directions=np.linalg.inv(score_axes) @ matrix @ variance_steps.T
    )
    mean_weights = np.linalg.trace(weights) / len(centre)
    return PooledDerivatives(
        basis=basis,
        centre=centre,
        offset=np.linalg.solve(matrix, np.einsum("mij,mj->i", weights, offsets @ matrix)),
        score=score,
        score_axes=score_axes,
        negative_hessian=hessian,
        outer_products=outer_products,
        score_covariance=_raise_toward(outer_products, hessian.floor_matrix(), hidden_variance),
        # The same residents may be offline throughout, so this does not average out.
        absence_variance=max(
            float(mean_weights @ [item.absence_variance for item in measurements]), 0
        ),
        node_absence=_pool_absences(
            measurements, np.abs(mean_weights), to_axes / basis.score_scales[:, None]
        ),
        far_moment=pooled_hessian.far_moment,
        changed_share=changed_share,
        recent_changed_share=changed_share - pooled_hessian.measurements[0].hessian_changed_share,
        nonlinearity=nonlinearity,
        remainder_covariance=remainder_covariance,
        hessian_measurements=pooled_hessian.measurements,
        product_releases=pooled_hessian.product_releases,
    )


def merge_measurements(first: Measurement, second: Measurement) -> Measurement:
    """Add the score of second, which was measured nearby in the same basis, to first."""
    earlier, later = first.releases["score"], second.releases["score"]
    # Rounding makes the axes differ a little.
    transform = second.basis.convert_step(first.basis.axes.T) * second.basis.score_scales
    later = replace(later, layers=later.layers @ transform.T / first.basis.score_scales)
    weight = earlier.noise[0] ** 2 / (earlier.noise[0] ** 2 + later.noise[0] ** 2)
    return replace(
        first,
        centre=first.centre + weight * (second.centre - first.centre),
        releases=first.releases | {"score": pool_releases([earlier, later])},
        absence_variance=(1 - weight) * first.absence_variance + weight * second.absence_variance,
        changed_share=(1 - weight) * first.changed_share + weight * second.changed_share,
        latest_changed_share=second.latest_changed_share,
    )


def _pool_absences(
    measurements: Sequence[Measurement], weights: FloatArray, transforms: FloatArray
) -> NodeAbsence:
    """transforms map each measurement's scores to those of the last one."""
    absences = [item.releases["score"].absence for item in measurements]
    absence = average_absences(absences, weights)
    for item, transform in zip(absences, transforms, strict=True):
        if replicates := item.replicates:
            replicates = replace(replicates, layers=replicates.layers @ transform.T)
            absence = replace(absence, replicates=replicates)
    return absence


def _raise_toward(matrix: FloatArray, target: FloatArray, max_increase: float) -> FloatArray:
    """Raise matrix where it is below the positive definite target, by at most max_increase.

    The outer products of a rare choice or attribute lie in layers that noise hides, and by the
    information identity they make up what is missing from the Hessian.
    """
    values, vectors = scipy.linalg.eigh(matrix, target)
    raised = np.clip(
        1,
        values,
        values + max_increase * np.sum(vectors**2, axis=0),
    )
    return compute_sandwich_covariance(target @ vectors, np.diag(raised))


def _compute_weights(
    measurements: Sequence[Measurement],
    transforms: FloatArray,
    last_variance: float,
    remainders: FloatArray,
    cubic_errors: FloatArray,
    hessian_errors: FloatArray,
) -> tuple[FloatArray, FloatArray]:
    """Return each gradient's matrix of weights, and the covariance of their sum's remainder.

    This is generalized least squares. A third derivative gives all measurements the same remainder
    per squared offset, so it is fitted. Higher derivatives give each an error of its own.
    """
    size = transforms.shape[1]
    noise = np.array([item.releases["score"].noise[0] for item in measurements])
    variances = last_variance * (noise / noise[-1]) ** 2
    variances += cubic_errors**2 / size
    variances += [item.absence_variance + item.change_variance for item in measurements]
    own_errors = remainders @ remainders.mT / 2**2
    noise_covariances = variances[:, None, None] * transforms @ transforms.mT
    precisions = np.linalg.inv(noise_covariances + own_errors + hessian_errors)
    designs = np.concatenate([np.broadcast_to(np.eye(size), remainders.shape), remainders], axis=2)
    information = (designs.mT @ precisions @ designs).sum(axis=0) + np.diag(np.repeat([0, 1], size))
    weights = np.linalg.solve(information, designs.mT @ precisions)[:, :size]
    shared = (weights @ remainders).sum(axis=0)
    return weights, shared @ shared.T + compute_sandwich_covariance(weights, own_errors).sum(axis=0)


def _pool_scores(
    measurements: Sequence[Measurement], weights: FloatArray
) -> tuple[Release, FloatArray]:
    """Return the weighted sum of the scores, with isotropic noise, and its map to the last axes.

    The layers are pooled before the tail is inferred, so that all of the budget detects it.
    """
    releases, size = [item.releases["score"] for item in measurements], weights.shape[1]
    noise_ratios = np.array([item.noise[0] / releases[-1].noise[0] for item in releases])
    root = np.linalg.cholesky(np.tensordot(noise_ratios**2, weights @ weights.mT, 1))
    scales = measurements[-1].basis.score_scales
    factor = float(np.exp(np.log(np.diag(root) / scales).sum() / size))
    layers = np.einsum("mij,mkj->ik", weights, [item.layers for item in releases])
    layers = factor * np.linalg.solve(root, layers).T
    return Release(layers, factor * releases[-1].noise, releases[-1].knots), root / factor
