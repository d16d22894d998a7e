"""A reference for a mixed logit of a preset that shares no code with the parser or the estimator.

It integrates each resident's likelihood by importance sampling around the posterior mode, and takes
one Newton step from the estimate that it checks. The Hessian is that of Louis (1982), and the
standard errors are clustered by resident. The diaries are generated again from the seed.
"""

import functools
from typing import NamedTuple

import numpy as np
from scipy.special import ndtri
from scipy.stats import qmc

from benchmarks.cluster.shared_consortium.scenario import find_batch_trips
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, draw_layout, generate_node

# This fraction of the draws is wider by this factor, which bounds the weights of skewed posteriors.
_WIDE_FRACTION, _WIDE_FACTOR = 0.25, 2.0
_MODE_ITERATION_COUNT = 30
DRAW_COUNT = 1024


class Check(NamedTuple):
    """values has no entry for a coefficient that the model omits."""

    values: dict[str, float]
    has_batch: bool
    revoked_indices: frozenset[int]


class Reference(NamedTuple):
    estimates: dict[str, float]
    standard_errors: dict[str, float]


@functools.cache
def create_points(dimension, draw_count):
    return qmc.Sobol(dimension, seed=0).random(draw_count // 2)


class MixedLogit:
    """The parameters are the fixed coefficients, then the latent means, then their deviations."""

    def __init__(self, model, values, draw_count):
        self._model, self._draw_count = model, draw_count
        random = {name: x.distribution for name, x in model.coefficients.items() if x.distribution}
        fixed_names = [name for name in model.coefficients if name in values]
        self._columns = {name: index for index, name in enumerate([*random, *fixed_names])}
        signs = {"normal": 0, "lognormal": 1, "negative_lognormal": -1}
        self._signs = np.array([signs[each] for each in random.values()])
        suffixes = [("mu", "sigma") if sign else ("mean", "sd") for sign in self._signs]
        self.names = fixed_names + [
            f"{name}.{pair[k]}" for k in (0, 1) for name, pair in zip(random, suffixes, strict=True)
        ]
        self.values = np.array([values[name] for name in self.names])
        boundaries = [len(fixed_names), len(fixed_names) + len(random)]
        self._fixed, self._means, self._deviations = np.split(self.values, boundaries)

    def build_attributes(self, columns, trips):
        """Return differences from the chosen mode, (trip, mode, coefficient), and availability."""
        modes, chosen = self._model.alternatives, columns["choice"][trips].astype(np.intp)
        attributes = np.zeros((len(trips), len(modes), len(self._columns)))
        for index, mode in enumerate(modes):
            for term in mode.terms:
                if term.coefficient in self._columns:
                    values = columns[term.column][trips] if term.column else 1
                    attributes[:, index, self._columns[term.coefficient]] += values / term.divisor
        is_available = np.column_stack([columns[x.availability_column][trips] > 0 for x in modes])
        return attributes - attributes[np.arange(len(trips)), chosen, None], is_available

    def compute_derivatives(self, attributes, is_available, generator):
        """Return one resident's score and negative Hessian."""
        trip_count, mode_count, _ = attributes.shape
        random, fixed = np.split(
            attributes.reshape(trip_count * mode_count, -1), [len(self._signs)], 1
        )
        bases = np.where(is_available.ravel(), fixed @ self._fixed, -np.inf)

        def evaluate(latents, dtype=np.float64):
            """Return the log posteriors of latents, and the probabilities (trip, mode, draw)."""
            coefficients = np.where(self._signs, self._signs * np.exp(latents), latents)
            utilities = random.astype(dtype) @ coefficients.T.astype(dtype)
            utilities += bases[:, None].astype(dtype)
            odds = np.exp(utilities.clip(-60, 60, out=utilities), out=utilities)
            odds = odds.reshape(trip_count, mode_count, -1)
            odds /= (totals := odds.sum(axis=1, keepdims=True))
            log_priors = -0.5 * np.square((latents - self._means) / self._deviations).sum(axis=1)
            return log_priors - np.log(totals[:, 0]).sum(axis=0, dtype=np.float64), odds

        mode, precision = self._find_mode(random, evaluate)
        points, log_densities = self._draw_points(generator)
        latents = mode + points @ np.linalg.inv(np.linalg.cholesky(precision))
        log_posteriors, probabilities = evaluate(latents, np.float32)
        log_weights = log_posteriors - log_densities
        weights = np.exp(log_weights - log_weights.max())
        weights /= weights.sum()
        standard = (latents - self._means) / self._deviations
        flat = probabilities.reshape(len(bases), -1)
        scores = np.hstack(
            [
                -flat.T @ fixed.astype(np.float32),
                standard / self._deviations,
                (standard**2 - 1) / self._deviations,
            ]
        )
        score = weights @ scores
        hessian = np.outer(score, score) - (scores.T * weights) @ scores
        weighted = probabilities * weights.astype(np.float32)
        covariances = -weighted @ probabilities.transpose(0, 2, 1)
        covariances[:, range(mode_count), range(mode_count)] += weighted.sum(axis=2)
        products = covariances @ fixed.reshape(trip_count, mode_count, -1)
        size, count = fixed.shape[1], len(self._signs)
        hessian[:size, :size] += fixed.T @ products.reshape(fixed.shape)
        means, deviations = size + np.arange(count), size + count + np.arange(count)
        hessian[means, means] += 1 / self._deviations**2
        hessian[deviations, deviations] += (3 * weights @ standard**2 - 1) / self._deviations**2
        hessian[means, deviations] += 2 * weights @ standard / self._deviations**2
        hessian[deviations, means] = hessian[means, deviations]
        return score, hessian

    def _find_mode(self, random, evaluate):
        """Use Fisher scoring. The mode only centres the draws, so it need not be exact."""
        mode, step_sizes = self._means, np.array([[1], [0.5], [0.25], [0.05]])
        probabilities = evaluate(mode[None])[1][..., 0]
        for _ in range(_MODE_ITERATION_COUNT):
            slopes = random * np.where(self._signs, self._signs * np.exp(mode), 1)
            weighted = probabilities.reshape(-1, 1) * slopes
            means = weighted.reshape(*probabilities.shape, -1).sum(axis=1)
            precision = slopes.T @ weighted - means.T @ means + np.diag(self._deviations**-2)
            gradient = -means.sum(axis=0) - (mode - self._means) / self._deviations**2
            step = np.linalg.solve(precision, gradient)
            if step @ gradient < 0.01:
                break
            log_posteriors, all_probabilities = evaluate(trials := mode + step_sizes * step)
            best = log_posteriors.argmax()
            mode, probabilities = trials[best], all_probabilities[..., best]
        return mode, precision

    def _draw_points(self, generator):
        """Return antithetic, randomly shifted Sobol points, and their mixture's log densities."""
        dimension = len(self._signs)
        points = ndtri(
            (create_points(dimension, self._draw_count) + generator.random(dimension)) % 1
        )
        points[: round(_WIDE_FRACTION * len(points))] *= _WIDE_FACTOR
        points = np.vstack([points, -points])
        exponents = -0.5 * np.square(points).sum(axis=1)
        return points, np.logaddexp(
            np.log(1 - _WIDE_FRACTION) + exponents,
            np.log(_WIDE_FRACTION / _WIDE_FACTOR**dimension) + exponents / _WIDE_FACTOR**2,
        )


def sum_node_derivatives(population, seed, draw_count, node_index, check):
    """Return the sums of the scores, of their outer products and of the Hessians, stacked."""
    residents, diaries = generate_node(population, seed, node_index)
    first_index = draw_layout(population, seed)[0][node_index]
    is_used = check.has_batch | ~find_batch_trips(diaries.offsets)
    generator = np.random.default_rng([seed, 104, node_index])
    logit = MixedLogit(population.model, check.values, draw_count)
    sums = np.zeros((2 * len(logit.names) + 1, len(logit.names)))
    for row, resident in enumerate(residents):
        if DEMO_PURPOSE in resident.purposes and first_index + row not in check.revoked_indices:
            trips = np.arange(*diaries.offsets[row : row + 2])
            attributes = logit.build_attributes(diaries.columns, trips[is_used[trips]])
            score, hessian = logit.compute_derivatives(*attributes, generator)
            sums += np.vstack([score, np.outer(score, score), hessian])
    return sums


def compute_references(population, seed, checks, map_function=map, draw_count=DRAW_COUNT):
    """map_function may be that of a pool of processes."""
    sum_node = functools.partial(sum_node_derivatives, population, seed, draw_count)
    largest_first = np.argsort(-np.diff(draw_layout(population, seed)[0])).tolist()
    parts = list(
        map_function(sum_node, np.repeat(largest_first, len(checks)), checks * len(largest_first))
    )
    references = []
    for index, check in enumerate(checks):
        logit = MixedLogit(population.model, check.values, draw_count)
        sums = sum(parts[index :: len(checks)])
        products, hessian = np.split(sums[1:], 2)
        inverse = np.linalg.inv(hessian)
        columns = logit.values + inverse @ sums[0], np.sqrt(np.diag(inverse @ products @ inverse))
        references.append(Reference(*(dict(zip(logit.names, x, strict=True)) for x in columns)))
    return references
