"""The log-likelihood and its derivatives in float64, for the pooled estimator.

Each resident's integral over the standardized random coefficients u uses quasi-random importance
sampling around the posterior mode. Derivatives are taken while u follows the mode, along
du/dparameters = velocity. That change of variables leaves the integral unchanged and keeps the
derivatives precise for both long diaries and spreads near zero.

Derivatives are by the "values" of `Terms`: every location, then every spread. In shapes, n counts
residents, S the alternatives that were not chosen, T trips, C coefficients, K random coefficients
and V values.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.design import Design, Terms

Array = NDArray[np.float64]

_LOGISTIC_SCALE = 0.7
_MAX_CONTROL_RATIO = 1.5
_MAX_EXPONENT = 100.0
_MAX_NEWTON_STEP = 3.0
_CACHED_ELEMENT_COUNT = 1 << 17


@dataclass(frozen=True)
class Derivatives:
    """Sums over residents."""

    log_likelihood: float
    score: Array
    score_products: Array
    hessian: Array

    def __add__(self, other: "Derivatives") -> "Derivatives":
        return Derivatives(
            self.log_likelihood + other.log_likelihood,
            self.score + other.score,
            self.score_products + other.score_products,
            self.hessian + other.hessian,
        )


class ResidentBatch:
    """Some residents' trips as dense arrays, padded to the longest diary, at one parameter set."""

    def __init__(
        self, terms: Terms, design: Design, rows: NDArray[np.int64], parameters: Array
    ) -> None:
        starts, stops = design.offsets[rows, None], design.offsets[rows + 1, None]
        trips = starts + np.arange((stops - starts).max())
        is_real = trips < stops
        trips = np.minimum(trips, stops - 1)
        alternative_count = len(design.available)
        attributes = np.zeros((terms.coefficient_count, alternative_count, *trips.shape))
        attributes[terms.coefficients, terms.alternatives] = design.features[:, trips][
            terms.features
        ]
        chosen, slots = design.chosen[trips], np.arange(alternative_count - 1)[:, None, None]
        others = np.where(slots < chosen, attributes[:, :-1], attributes[:, 1:])
        others -= np.take_along_axis(attributes, chosen[None, None], axis=1)
        # Attributes minus the chosen alternative's: (n, C, S * T).
        others = np.ascontiguousarray(others.transpose(2, 0, 1, 3))
        self._attributes = others.reshape(len(rows), len(attributes), -1)
        is_available = design.available[slots + (slots >= chosen), trips] & is_real
        self._locations, self._spreads = terms.expand_parameters(parameters)
        self._signs, self._random_count = terms.exponential_signs, terms.random_count
        fixed = self._locations[terms.random_count :] @ self._attributes[:, terms.random_count :]
        self._fixed_utilities = fixed.reshape(len(rows), len(slots), -1)
        self._fixed_utilities[~is_available.swapaxes(0, 1)] = -1e300

    def find_modes(self, modes: Array) -> Array:
        """Return the posterior modes of u, shape (n, K), by damped Newton steps from `modes`."""
        random_count = self._random_count
        steps, best_values = np.zeros_like(modes), np.full(len(modes), -np.inf)
        for _ in range(100):
            points = (modes + steps)[:, None]
            values, gradients = self._evaluate_points(points, random_count)
            is_better = values[:, 0] >= best_values - 1e-9
            best_values = np.where(is_better, values[:, 0], best_values)
            modes = np.where(is_better[:, None], points[:, 0], modes)
            jacobians = self._transform_points(points)[1][:, 0] * self._spreads
            information = self._compute_information(points[:, 0], random_count)
            slopes = jacobians * gradients[:, 0] - points[:, 0]
            directions = _solve_precision(information, jacobians, slopes[..., None])[..., 0]
            lengths = np.abs(directions).max(axis=1, keepdims=True, initial=_MAX_NEWTON_STEP)
            steps = np.where(is_better[:, None], directions * _MAX_NEWTON_STEP / lengths, steps / 3)
            if is_better.all() and (directions * slopes).sum(axis=1).max() < 1e-3:
                return modes + steps
        return modes

    def integrate(self, modes: Array, quantiles: Array, hessian_draw_count: int) -> Derivatives:
        """Integrate over quantiles, shape (n, draw_count, K), which are uniform on (0, 1)."""
        random_count, coefficient_count = self._random_count, len(self._locations)
        slopes = self._transform_points(modes)[1]
        information = self._compute_information(modes, coefficient_count)
        random_information = information[:, :random_count, :random_count]
        jacobians = slopes * self._spreads
        mixed = -information[:, :random_count] @ self._differentiate_coefficients(modes, slopes)
        velocities = _solve_precision(random_information, jacobians, jacobians[..., None] * mixed)
        factors = _factorize_covariance(random_information, jacobians)
        # Moving u is the same as moving the locations: the derivatives of both, (n, V, V).
        flow = np.tile(np.eye(coefficient_count + random_count), (len(modes), 1, 1))
        flow[:, :random_count] += self._spreads[:, None] * velocities

        draws = _LOGISTIC_SCALE * np.log(quantiles / (1 - quantiles))
        points = modes[:, None] + self._bend_deviations(draws @ factors.mT, factors @ factors.mT)
        log_weights, gradients = self._evaluate_points(points, coefficient_count)
        densities = quantiles * (1 - quantiles) * (np.sqrt(2 * np.pi) / _LOGISTIC_SCALE)
        log_weights -= np.log(densities.prod(axis=2) * quantiles.shape[1])
        peaks = log_weights.max(axis=1, keepdims=True)
        weights = np.exp(log_weights - peaks)
        totals = weights.sum(axis=1, keepdims=True)
        weights /= totals
        log_likelihood = (peaks + np.log(totals)).sum() + np.linalg.slogdet(factors)[1].sum()

        gradients[..., :random_count] *= self._transform_points(points)[1]
        random_gradients = gradients[..., :random_count]
        draw_scores = np.concatenate([gradients, random_gradients * points], axis=2)
        point_gradients = random_gradients * self._spreads - points
        draw_scores += point_gradients @ velocities
        scores = (weights[:, None] @ draw_scores)[:, 0]
        deviations = (draw_scores - scores[:, None]) * np.sqrt(weights)[..., None]
        # By Stein's identity these terms have mean zero. They cancel most of the noise in a
        # spread's score, in proportion to the share of the precision that comes from the data.
        controls = (weights[:, None] @ (point_gradients * (points - modes[:, None]) + 1))[:, 0]
        precisions = np.diagonal(random_information, axis1=1, axis2=2) * slopes * jacobians
        scores[:, coefficient_count:] -= controls * precisions / (1 + precisions * self._spreads)
        hessian = _sum_products(deviations, deviations) - _sum_products(velocities, velocities)
        hessian += self._sum_gradient_terms(
            points, weights[..., None] * random_gradients, velocities, flow
        )
        # The information is costly, so it is averaged over a resample. The information at the mode
        # serves as a control variate for the error of that.
        steepness = np.square(point_gradients @ factors).sum(axis=2)
        offsets = quantiles[:, -1, :1].sum(axis=1)
        for picks, pick_weights in _resample_draws(weights, steepness, offsets, hessian_draw_count):
            pick_information = self._compute_information(points[picks], coefficient_count)
            hessian -= self._sum_information(
                points[picks][:, None], pick_weights[:, None], pick_information, flow
            )
            weights[picks] -= pick_weights
        # A large lognormal coefficient saturates the choices, so its information is far below the
        # mode's. Without a limit, one such draw would dominate the control variate.
        limits = _MAX_CONTROL_RATIO * np.abs(slopes)[:, None]
        hessian -= self._sum_information(points, weights, information, flow, limits)
        return Derivatives(float(log_likelihood), scores.sum(axis=0), scores.T @ scores, hessian)

    def _bend_deviations(self, deviations: Array, covariances: Array) -> Array:
        """Make normal coefficients follow the lognormal ones, not their logarithms.

        The posterior lies along such a curved ridge. The map is a shear, with determinant 1.
        """
        split = np.count_nonzero(self._signs == 0)
        spreads = np.maximum(np.abs(self._spreads[split:]), 1e-2)
        changes = np.minimum(spreads * deviations[..., split:], 30)
        slopes = np.linalg.pinv(covariances[:, split:, split:]) @ covariances[:, split:, :split]
        deviations[..., :split] += (np.expm1(changes) - changes) / spreads @ slopes
        return deviations

    def _transform_points(self, points: Array) -> tuple[Array, Array]:
        """Return the random coefficients at u = points, and their derivatives by their location."""
        values = self._locations[: self._random_count] + self._spreads * points
        exponentials = self._signs * np.exp(np.minimum(values, _MAX_EXPONENT))
        return np.where(self._signs, exponentials, values), np.where(self._signs, exponentials, 1.0)

    def _differentiate_coefficients(self, points: Array, slopes: Array) -> Array:
        """Return the derivatives of the coefficients at fixed u, shape (n, C, V)."""
        coefficient_count, random = len(self._locations), np.arange(self._random_count)
        identity = np.eye(coefficient_count, coefficient_count + self._random_count)
        derivatives = np.tile(identity, (len(points), 1, 1))
        derivatives[:, random, random] = slopes
        derivatives[:, random, coefficient_count + random] = slopes * points
        return derivatives

    def _compute_probabilities(self, coefficients: Array, rows: slice) -> tuple[Array, Array]:
        """Return probabilities (n, S, T, draw_count) and log-likelihoods (n, draw_count)."""
        fixed = self._fixed_utilities[rows, ..., None]
        odds = self._attributes[rows, : self._random_count].mT @ coefficients.mT
        odds = odds.reshape(*fixed.shape[:3], -1)
        odds += fixed
        peaks = odds.max(axis=1, keepdims=True, initial=0)
        odds -= peaks
        # The lower bound avoids the slow path of exp for results that underflow.
        np.exp(np.maximum(odds, -300, out=odds), out=odds)
        totals = odds.sum(axis=1, keepdims=True) + np.exp(-peaks)
        odds *= 1 / totals
        return odds, -(np.log(totals) + peaks).sum(axis=(1, 2))

    def _evaluate_points(self, points: Array, column_count: int) -> tuple[Array, Array]:
        """Return the joint log-density at points, and gradients by the first coefficients."""
        coefficients = self._transform_points(points)[0]
        log_densities = -0.5 * np.square(points).sum(axis=2)
        gradients = np.empty((*log_densities.shape, column_count))
        slot_count = self._attributes.shape[2]
        draw_step = min(points.shape[1], max(16, _CACHED_ELEMENT_COUNT // slot_count))
        row_step = max(1, _CACHED_ELEMENT_COUNT // (slot_count * draw_step))
        for row in range(0, len(points), row_step):
            for draw in range(0, points.shape[1], draw_step):
                part = np.s_[row : row + row_step, draw : draw + draw_step]
                probabilities, values = self._compute_probabilities(coefficients[part], part[0])
                log_densities[part] += values
                probabilities = probabilities.reshape(len(values), slot_count, -1)
                gradients[part] = -(self._attributes[part[0], :column_count] @ probabilities).mT
        return log_densities, gradients

    def _compute_information(self, points: Array, count: int) -> Array:
        """Return minus the second derivatives by the first `count` coefficients."""
        coefficients = self._transform_points(points[:, None])[0]
        probabilities = self._compute_probabilities(coefficients, slice(None))[0][..., 0]
        attributes = self._attributes[:, :count].reshape(
            len(points), count, *probabilities.shape[1:]
        )
        deviations = attributes - np.einsum("ncst,nst->nct", attributes, probabilities)[:, :, None]
        deviations *= probabilities[:, None]
        deviations = deviations.reshape(len(points), count, self._attributes.shape[2])
        information: Array = deviations @ self._attributes[:, :count].mT
        return information

    def _sum_information(
        self,
        points: Array,
        weights: Array,
        information: Array,
        flow: Array,
        limits: Array | float = np.inf,
    ) -> Array:
        """Sum the information about the values over draws, given that about the coefficients.

        limits bound the derivatives of the random coefficients by their locations.
        """
        random_count, coefficient_count = self._random_count, len(self._locations)
        slopes = np.clip(self._transform_points(points)[1], -limits, limits)
        ones = np.ones((*weights.shape, coefficient_count - random_count))
        multipliers = np.concatenate([slopes, ones, slopes * points], axis=2)
        moments = multipliers.mT @ (weights[..., None] * multipliers)
        owners = np.arange(multipliers.shape[2]) % coefficient_count
        return _sum_products(flow, moments * information[:, owners[:, None], owners] @ flow)

    def _sum_gradient_terms(
        self, points: Array, gradients: Array, velocities: Array, flow: Array
    ) -> Array:
        """Sum the part of the Hessian that is due to the coefficients' own second derivatives.

        gradients, shape (n, draw_count, K), are by location and carry the draws' weights.
        """
        totals = gradients.sum(axis=1)
        moments = [
            (gradients * np.abs(self._signs) * points**power).sum(axis=1) for power in range(3)
        ]
        exponents = flow[:, : self._random_count]
        hessian = _sum_products(exponents, moments[0][..., None] * exponents)
        mixed = (totals[..., None] * velocities + moments[1][..., None] * exponents).sum(axis=0)
        spreads = np.s_[len(self._locations) :]
        hessian[spreads] += mixed
        hessian[:, spreads] += mixed.T
        hessian[spreads, spreads] += np.diag(moments[2].sum(axis=0))
        return hessian


def _resample_draws(
    weights: Array, steepness: Array, offsets: Array, count: int
) -> Iterator[tuple[tuple[NDArray[np.int64], NDArray[np.int64]], Array]]:
    """Yield count times the index of one draw per resident, and its new weight.

    The resample is systematic, from offsets in (0, 1). It favours draws with steep gradients,
    where a skewed posterior has most of its curvature.
    """
    preferences = 0.5 + 0.5 * steepness / ((weights * steepness).sum(axis=1, keepdims=True) + 1e-30)
    cumulative_weights = (weights * preferences).cumsum(axis=1)[:, :-1]
    for index in range(count):
        thresholds = (index + offsets[:, None]) / count
        picks = np.arange(len(weights)), (cumulative_weights < thresholds).sum(axis=1)
        yield picks, 1 / (count * preferences[picks])


def _sum_products(left: Array, right: Array) -> Array:
    """Sum the outer products of the last axes over all other axes."""
    return left.reshape(-1, left.shape[-1]).T @ right.reshape(-1, right.shape[-1])


def _factorize_covariance(information: Array, jacobians: Array) -> Array:
    """Return F such that F @ F.T is the posterior covariance of u in the Laplace approximation."""
    curvature = jacobians[:, :, None] * information * jacobians[:, None]
    # The symmetric root is continuous in the parameters and cannot fail through rounding.
    eigenvalues, eigenvectors = np.linalg.eigh(curvature)
    factors: Array = eigenvectors / np.sqrt(1 + np.abs(eigenvalues[:, None])) @ eigenvectors.mT
    return factors


def _solve_precision(information: Array, jacobians: Array, right_sides: Array) -> Array:
    factors = _factorize_covariance(information, jacobians)
    return factors @ (factors.mT @ right_sides)
