"""Formulates a latent class model from its class model's derivatives, and searches its maxima.

In shapes, C counts classes, n residents, P parameters and V the class model's.
"""

from collections.abc import Iterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.derivatives import Derivatives, RowDerivatives
from choiceledger.estimation.pooled.formulation import LOGIT_TOLERANCE, Formulation
from choiceledger.estimation.pooled.inference import compute_inference
from choiceledger.estimation.pooled.objective import Objective
from choiceledger.estimation.pooled.optimizer import Optimum, create_space, maximize_likelihood
from choiceledger.model.data.design import Design
from choiceledger.model.families.latent_class import ClassMixture
from choiceledger.model.formulas import Array, compute_softmax

_SAMPLE_TRIP_COUNT = 30_000
_MIN_SAMPLE_RESIDENT_COUNT = 1000
_STARTS_PER_CLASS = 8
_REFINED_START_COUNT = 3
# In standard errors.
_ROUGH_TOLERANCE = 0.05
# Log-likelihoods this close belong to one maximum, or to equivalent ones.
_TIE_TOLERANCE = 0.1


def formulate_class_mixture(
    mixture: ClassMixture, within: Formulation, objective: Objective
) -> Formulation:
    """within formulates mixture.class_model on objective."""
    model, positions = mixture.model, within.parameter_positions
    common, class_units = within.logit_optimum.values[positions], within.space.units[positions]
    features = np.vstack([item.resident_features[item.weights > 0] for item in objective.designs])
    magnitudes = np.abs(mixture.membership_jacobians).max(axis=0).T @ np.sqrt(
        np.mean(features**2, 0)
    )
    units = np.where(
        mixture.owners < 0, 1 / np.where(magnitudes > 0, magnitudes, 1), class_units[mixture.owners]
    )
    space, evaluate = create_space(model, units), partial(_evaluate_mixture, mixture, within)
    count = _STARTS_PER_CLASS * len(mixture.class_jacobians)
    starts = mixture.draw_starts(common, class_units, np.random.default_rng(0), count)
    has_start = [item.has_start for item in model.parameters]
    starts[0] = np.where(has_start, model.start_values, starts[0])

    def maximize_all(target: Objective, points: Array, tolerance: float) -> list[Optimum]:
        """Return the distinct maxima, highest first."""
        function, optima = partial(evaluate, target, 1), list[Optimum]()
        for point in points:
            optimum = maximize_likelihood(function, space, point, tolerance)
            if all(abs(optimum.log_likelihood - x.log_likelihood) > _TIE_TOLERANCE for x in optima):
                optima.append(optimum)
        return sorted(optima, key=lambda item: -item.log_likelihood)

    mean_length = objective.trip_count // len(objective.usable_rows)
    sample = objective.create_sample(
        max(_SAMPLE_TRIP_COUNT, _MIN_SAMPLE_RESIDENT_COUNT * mean_length)
    )
    optima = maximize_all(sample, starts, _ROUGH_TOLERANCE)
    # Classes that the model file tells apart have a maximum for each assignment of their roles.
    relabelings, is_exact = mixture.list_relabelings(optima[0].values)
    starts = np.vstack([[x.values for x in optima], relabelings[~is_exact][:count]])
    optima = maximize_all(sample, starts, _ROUGH_TOLERANCE)
    starts = np.array([item.values for item in optima[:_REFINED_START_COUNT]])
    values = maximize_all(objective, starts, _ROUGH_TOLERANCE)[0].values
    values, _ = mixture.order_classes(values, model.start_values, units)
    [optimum] = maximize_all(objective, values[np.newaxis], LOGIT_TOLERANCE)
    return Formulation(
        evaluate=evaluate,
        differentiate=partial(_differentiate_mixture, mixture, within),
        space=space,
        parameter_positions=np.arange(len(values)),
        start=optimum.values,
        logit_optimum=optimum,
        logit=compute_inference(space, optimum),
        logit_indexes={},
        error_factors=np.ones(len(values)),
        is_nonlinear=np.ones(len(values), np.bool),
    )


def compute_mean_shares(mixture: ClassMixture, objective: Objective, values: Array) -> Array:
    """Return shape (C, 1 + P): each class's weighted mean probability, and its gradient."""
    totals = np.zeros((len(mixture.class_jacobians), 1 + len(values)))
    for design in objective.designs:
        log_shares, scores = _differentiate_shares(mixture, design.resident_features, values)
        weights = np.exp(log_shares) * design.weights
        totals += np.column_stack([weights.sum(axis=1), np.einsum("cn,cnp->cp", weights, scores)])
    means: Array = totals / totals[:, 0].sum()
    return means


def _evaluate_mixture(
    mixture: ClassMixture,
    within: Formulation,
    objective: Objective,
    draw_count: int,
    values: Array,
    is_selected: NDArray[np.bool] | None = None,
) -> Derivatives:
    differentiate = partial(_differentiate_mixture, mixture, within, values=values)
    return objective.sum_derivatives("latent classes", differentiate, len(values), is_selected)


def _differentiate_shares(
    mixture: ClassMixture, features: Array, values: Array
) -> tuple[Array, Array]:
    """Return the classes' log-probabilities (C, n), and their gradients (C, n, P)."""
    log_shares = mixture.compute_log_shares(values[np.newaxis], features)[..., 0]
    attributes = features @ mixture.membership_jacobians
    return log_shares, attributes - np.einsum("cn,cnp->np", np.exp(log_shares), attributes)


def _differentiate_mixture(
    mixture: ClassMixture, within: Formulation, design: Design, *, values: Array, shifts: Array
) -> Iterator[RowDerivatives]:
    """Louis (1982) gives the derivatives from those of each class's joint probability."""
    positions, count = within.parameter_positions, len(mixture.class_jacobians)
    class_values = np.tile(within.logit_optimum.values, (count, 1))
    class_values[:, positions] = mixture.split_candidates(values[np.newaxis])[:, 0]
    jacobians = np.zeros((*class_values.shape, len(values)))
    jacobians[:, positions] = mixture.class_jacobians
    iterators = [within.differentiate(design, values=x, shifts=shifts) for x in class_values]
    for chunks in zip(*iterators, strict=True):
        rows, log_likelihoods, scores, hessians = map(np.array, zip(*chunks, strict=True))
        log_shares, share_scores = _differentiate_shares(
            mixture, design.resident_features[rows[0]], values
        )
        posteriors, totals = compute_softmax(log_shares + log_likelihoods)
        scores = scores @ jacobians + share_scores
        means = np.einsum("cn,cnp->np", posteriors, scores)
        result = _compute_second_moments(np.exp(log_shares), share_scores)
        result -= _compute_second_moments(posteriors, scores - means)
        for weights, hessian, jacobian in zip(posteriors, hessians, jacobians, strict=True):
            result += jacobian.T @ (weights[:, None, None] * hessian) @ jacobian
        yield RowDerivatives(rows[0], totals, means, result)


def _compute_second_moments(weights: Array, vectors: Array) -> Array:
    """Reduce weights (C, n) and vectors (C, n, P) to shape (n, P, P)."""
    return (weights[..., None] * vectors).transpose(1, 2, 0) @ vectors.transpose(1, 0, 2)
