"""Each resident's log-likelihood and its finite differences, by dense quadrature in float64.

The grid is fixed in the latent coefficients, so it need not resolve the likelihood's derivatives.
"""

import functools
import itertools

import numpy as np

from choiceledger.likelihood.kernel_evaluator import Expansion
from choiceledger.model.data.design import build_design, build_terms

GRID_RADIUS = 8.0


def expand_by_quadrature(model, diaries, centre, point_counts) -> Expansion:
    """Expand along the parameter axes. point_counts is by random coefficient, normal ones first."""
    compute = create_integrator(model, diaries, centre, point_counts)
    sizes = 1e-3 * np.abs(centre)
    terms = build_terms(model)
    for index, deviation in enumerate(terms.expand_parameters(centre)[1]):
        sizes[terms.parameter_positions % terms.coefficient_count == index] = 3e-4 * deviation
    steps = np.diag(sizes)
    scores = np.column_stack([compute(centre + step) - compute(centre - step) for step in steps])
    hessians = np.zeros((*scores.shape, len(centre)))
    for a, b in itertools.combinations_with_replacement(range(len(centre)), 2):
        hessians[:, a, b] = hessians[:, b, a] = sum(
            first * second * compute(centre + first * steps[a] + second * steps[b])
            for first, second in itertools.product((1, -1), repeat=2)
        )
    return Expansion(compute(centre), scores / (2 * sizes), -hessians / np.outer(4 * sizes, sizes))


def compute_log_likelihoods(model, diaries, parameters, point_counts):
    return create_integrator(model, diaries, parameters, point_counts)(parameters)


def create_integrator(model, diaries, centre, point_counts):
    terms, design = build_terms(model), build_design(model, diaries)
    random_count, signs = terms.random_count, terms.exponential_signs
    attributes = np.zeros((diaries.trip_count, len(design.available), terms.coefficient_count))
    attributes[:, terms.alternatives, terms.coefficients] = design.features[terms.features].T
    attributes -= attributes[np.arange(diaries.trip_count), design.chosen, np.newaxis]
    axes = [np.linspace(-GRID_RADIUS, GRID_RADIUS, count) for count in point_counts]
    points = np.array(list(itertools.product(*axes)))
    points = points[np.linalg.norm(points, axis=1) <= GRID_RADIUS]
    locations, deviations = terms.expand_parameters(centre)
    latents = locations[:random_count] + deviations * points
    coefficients = np.where(signs, signs * np.exp(latents * np.abs(signs)), latents)

    @functools.cache
    def evaluate_grid(fixed_values):
        bases = np.where(design.available.T, attributes[..., random_count:] @ fixed_values, -np.inf)
        values = np.zeros((diaries.resident_count, len(points)))
        rows = np.repeat(np.arange(diaries.resident_count), np.diff(diaries.offsets))
        for trip, row in enumerate(rows):
            utilities = bases[trip, :, None] + attributes[trip, :, :random_count] @ coefficients.T
            peak = utilities.max(axis=0)
            values[row] -= peak + np.log(np.exp(np.maximum(utilities - peak, -99)).sum(axis=0))
        peaks = values.max(axis=1)
        return peaks, np.exp(np.maximum(values - peaks[:, None], -300))

    def integrate(parameters):
        locations, deviations = terms.expand_parameters(parameters)
        peaks, likelihoods = evaluate_grid(tuple(locations[random_count:]))
        weights = np.exp(-0.5 * (((latents - locations[:random_count]) / deviations) ** 2).sum(1))
        return peaks + np.log(likelihoods @ weights / weights.sum())

    return integrate
