"""The log-likelihood of a design and its derivatives, by importance sampling.

Derivatives are by the "values" of `Terms`: every location, then every standard deviation. They are
taken while each draw u follows the posterior, along du/dlocations = velocities. For one draw, a
standard deviation acts as u times its location. That change of variables leaves the integral
unchanged, and keeps the derivatives precise for long diaries and for standard deviations near zero.

In shapes, n counts residents, C coefficients, K random coefficients, V values and R draws.
"""

from collections.abc import Iterator

import numpy as np

from choiceledger.estimation.pooled.derivatives import RowDerivatives
from choiceledger.estimation.pooled.kernel import Indexes
from choiceledger.estimation.pooled.posterior import LaplaceApproximation, Posteriors
from choiceledger.estimation.pooled.proposal import draw_points
from choiceledger.model.data.design import Design, Terms
from choiceledger.model.formulas import Array, compute_softmax

_MAX_ELEMENT_COUNT = 3 << 20
# Beyond about this `Posteriors.measure_steepness`, few draws land on the edge that a trip makes.
_EDGE_STEEPNESS = 20.0
_MAX_EDGE_PRECISION = 1e12


def integrate_design(
    terms: Terms,
    design: Design,
    values: Array,
    *,
    quantiles: Array,
    shifts: Array,
    hessian_draw_count: int,
) -> Iterator[RowDerivatives]:
    """Yield the rows of design that have a weight, in chunks.

    shifts, shape (resident_count, 1 + K), are uniform on [0, 1): one for the resample of
    hessian_draw_count draws, and the others for quantiles. They make residents' errors independent.
    """
    posteriors, all_rows = Posteriors(terms, design, values), np.flatnonzero(design.weights)
    approximations = posteriors.approximate_posteriors(all_rows) if terms.random_count else ()
    element_count = len(values) * max(2 * quantiles.shape[1], len(values) * hessian_draw_count)
    chunk_size = max(1, _MAX_ELEMENT_COUNT // element_count)
    sigmas = posteriors.standard_deviations[terms.exponential_signs != 0]
    for indexes in np.array_split(np.arange(len(all_rows)), -(-len(all_rows) // chunk_size)):
        rows = all_rows[indexes]
        if approximations:
            first, second = (item.select_rows(indexes) for item in approximations)
            points, log_weights = draw_points(
                first, second, sigmas, quantiles + shifts[rows, 1:, None]
            )
            draws = _MovingDraws(posteriors, rows, first)
            results = draws.integrate(points, log_weights, hessian_draw_count, shifts[rows, 0])
        else:
            results = posteriors.expand_log_likelihoods(rows, np.empty((len(rows), 0)))
        yield RowDerivatives(rows, *results)


def compute_edge_precisions(steepness: Array) -> Array:
    """Return the information that holds draws in place, which is small unless an edge is steep."""
    precisions: Array = np.minimum((steepness / _EDGE_STEEPNESS) ** 4, _MAX_EDGE_PRECISION)
    return precisions


class _MovingDraws:
    """The change of variables under which the draws of some residents follow their modes."""

    def __init__(
        self, posteriors: Posteriors, rows: Indexes, approximation: LaplaceApproximation
    ) -> None:
        self._posteriors, self._rows = posteriors, rows
        random_count, coefficient_count = posteriors.random_count, len(posteriors.locations)
        scales = posteriors.standard_deviations[:, None]
        self._divisors = np.where(scales > 0, scales, 1)
        self._mode_information = posteriors.expand_log_likelihoods(rows, approximation.modes)[2]
        # Beside its mode, a wide lognormal coefficient's posterior has a steep edge. This added
        # information holds the coefficient nearly constant, so that no draw crosses that edge.
        # A normal coefficient has such an edge at 0 if an attribute is a code, such as 99,999.
        edge_precisions = compute_edge_precisions(posteriors.measure_steepness(rows)[..., None])
        self._edge_weights = edge_precisions / (1 + edge_precisions)
        edges = (posteriors.signs[:, None] * scales) ** 4 + edge_precisions / self._divisors**2
        edges = edges * np.eye(random_count, coefficient_count)
        mixed_derivatives = -scales * (self._mode_information[:, :random_count] + edges)
        precisions = approximation.compute_power(1) + scales**2 * edges[..., :random_count]
        self._covariance = approximation.compute_power(-1)
        self._velocities = np.linalg.solve(precisions, mixed_derivatives)  # (n, K, C)
        # The total derivatives of location + standard_deviation * u by the locations: (n, C, C).
        self._jacobians = np.tile(np.eye(coefficient_count), (len(rows), 1, 1))
        self._jacobians[:, :random_count] += scales * self._velocities
        # For each value, its coefficient, and its factor among (1, u_1, ..., u_K).
        self._coefficients = np.r_[:coefficient_count, :random_count]
        self._factors = np.r_[np.zeros(coefficient_count, np.int64), 1 : random_count + 1]

    def integrate(
        self, points: Array, log_weights: Array, hessian_draw_count: int, offsets: Array
    ) -> tuple[Array, Array, Array]:
        """Return log-likelihoods (n,), scores (n, V) and negative Hessians (n, V, V)."""
        posteriors, random_count = self._posteriors, self._posteriors.random_count
        draw_log_likelihoods, gradients = posteriors.evaluate_points(self._rows, points)
        weights, log_likelihoods = compute_softmax(log_weights + draw_log_likelihoods, axis=1)
        factors = np.concatenate([np.ones_like(points[:, :1]), points], axis=1)
        weighted_factors = factors * weights[:, None]
        moments = factors @ weighted_factors.mT
        gradient_moments = gradients[:, :random_count] @ weighted_factors.mT
        # Integration by parts gives the same moments without the gradients at an edge.
        prior_moments = (moments - np.eye(1 + random_count))[:, 1:] / self._divisors
        gradient_moments += self._edge_weights * (prior_moments - gradient_moments)
        point_gradients = gradients[:, :random_count] * posteriors.standard_deviations[:, None]
        point_gradients -= points

        gradients += self._velocities.mT @ point_gradients
        draw_scores = np.concatenate([gradients, gradients[:, :random_count] * points], axis=1)
        scores = draw_scores @ weights[..., None]
        draw_scores -= scores
        draw_scores *= np.sqrt(weights)[:, None]
        # The Jacobian determinant of the change of variables.
        scores[:, -random_count:, 0] += np.diagonal(self._velocities, axis1=1, axis2=2)

        # A skewed posterior has most of its information at the draws with steep gradients.
        squared_norms = weights * (self._covariance @ point_gradients * point_gradients).sum(axis=1)
        probabilities = weights + squared_norms / squared_norms.sum(axis=1, keepdims=True)
        picks = _resample_draws(probabilities / 2, offsets, hessian_draw_count)
        sample_weights = np.take_along_axis(2 * weights / probabilities, picks, axis=1)
        negative_hessians = self._average_information(
            np.take_along_axis(factors, picks[:, None], axis=2).mT,
            sample_weights / hessian_draw_count,
            moments,
        )
        negative_hessians -= draw_scores @ draw_scores.mT
        cross_terms = self._velocities[..., self._coefficients]
        cross_terms *= gradient_moments[..., self._factors]
        negative_hessians[:, -random_count:] -= cross_terms
        negative_hessians[:, :, -random_count:] -= cross_terms.mT
        square = self._velocities[..., :random_count]
        negative_hessians[:, -random_count:, -random_count:] += square * square.mT
        return log_likelihoods, scores[..., 0], negative_hessians

    def _average_information(self, factors: Array, weights: Array, moments: Array) -> Array:
        """Return the posterior mean of the joint density's information about the values.

        The information is costly, so only its difference from the mode's is averaged, over the
        resampled factors (n, hessian_draw_count, 1 + K). moments are those of all draws' factors.
        """
        jacobians, velocities = self._jacobians, self._velocities
        changes = self._posteriors.expand_log_likelihoods(self._rows, factors[..., 1:])[2]
        changes -= self._mode_information[:, None]
        changes *= weights[..., None, None]
        derivatives = jacobians[:, None, :, self._coefficients] * factors[:, :, None, self._factors]
        stacked_shape = len(factors), -1, len(self._factors)
        products = (changes @ derivatives).reshape(stacked_shape)
        result: Array = derivatives.reshape(stacked_shape).mT @ products
        at_mode = jacobians.mT @ self._mode_information @ jacobians + velocities.mT @ velocities
        result += (
            at_mode[:, self._coefficients[:, None], self._coefficients]
            * moments[:, self._factors[:, None], self._factors]
        )
        return result


def _resample_draws(weights: Array, offsets: Array, count: int) -> Indexes:
    """Return a systematic resample, shape (n, count), from offsets that are uniform on [0, 1)."""
    row_count, draw_count = weights.shape
    rows = np.arange(row_count)[:, None]
    thresholds = rows + (np.arange(count) + offsets[:, None]) / count
    picks: Indexes = np.searchsorted(weights.cumsum(), thresholds) - rows * draw_count
    return np.clip(picks, 0, draw_count - 1)
