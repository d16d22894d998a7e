"""A private Huber M-estimator: a damped Newton search, then pooled one-step estimates.

The estimand solves mean(clip(basis.T @ score, score_bound)) = 0 for the search's final basis and
score_bound. Its covariance is the plain sandwich with the Jacobian of the clipped score.
Shares are fractions of the job's rho. `Consortium.release_mean` defines the tail mass.
"""

import math
from dataclasses import dataclass, replace

import numpy as np
from scipy.optimize import isotonic_regression

CURVATURE_BIN_EDGES = 16.0 ** np.arange(-5, 10)
STEP_LIMITS = {"mu": 1.0, "sigma": 0.5, "exponent": 0.5, "nest": 0.2}


@dataclass(frozen=True)
class Settings:
    tail_mass: float = 22.0  # Of the scores, in noise standard deviations at the whole rho.
    hessian_tail_mass: float = 120.0  # In the same unit.
    max_hessian_tail_mass: float = 0.07
    score_fraction: float = 0.006  # Per search round, at level 0.
    max_hessian_fraction: float = 0.02  # Per search round.
    hessian_noise: float = 0.3  # The search's target spectral norm.
    max_search_fraction: float = 0.45
    level_count: int = 3
    round_weights: tuple = (0.2, 0.3, 0.5)
    jacobian_noise: float = 0.15
    max_jacobian_share: float = 0.2  # This and the next are of what the search leaves.
    outer_product_fraction: float = 0.04
    # Ablations.
    jacobian_kind: str = "clipped"  # Or "weighted", "unweighted", "outer_product".
    search_matrix_kind: str = "weighted"
    pools_rounds: bool = True
    is_tiled: bool = True


@dataclass
class State:
    """The columns of basis whiten the mean negative Hessian. Bounds are norms in that basis."""

    point: np.ndarray
    basis: np.ndarray
    score_bound: float
    hessian_bound: float


@dataclass(frozen=True)
class Fit:
    estimates: np.ndarray
    covariance: np.ndarray
    failure: str
    state: State
    search_share: float


def transform_eigenvalues(matrix, function):
    values, vectors = np.linalg.eigh(matrix)
    return vectors * function(values) @ vectors.T


def shrink_matrix(matrix, entry_noise):
    """Remove the spreading of the eigenvalues that Gaussian noise causes (Stein's shrinkage)."""

    def shrink_eigenvalues(values):
        gaps = values[:, None] - values
        repulsion = np.sum(gaps / (gaps**2 + entry_noise**2), axis=1)
        return isotonic_regression(values - entry_noise**2 * repulsion).x

    return transform_eigenvalues(matrix, shrink_eigenvalues)


def update_bound(bound, tail_mass, target, noise):
    """Take one step toward the bound at which the tail mass is target."""
    return bound * np.clip(((max(tail_mass, 0) + noise) / (target + noise)) ** (1 / 3), 0.5, 2.5)


def clip_scores(scores, bound):
    """Return the clipped scores and each resident's weight."""
    weights = bound / np.maximum(np.linalg.norm(scores, axis=1), bound)
    return scores * weights[:, None], weights


def compute_jacobians(scores, hessians, bound, kind):
    """Return each resident's symmetrized negative Jacobian of the clipped score, or a proxy."""
    clipped, weights = clip_scores(scores, bound)
    if kind == "unweighted":
        return hessians
    if kind == "outer_product":
        return clipped[:, :, None] * scores[:, None]
    jacobians = hessians * weights[:, None, None]
    if kind == "clipped":
        indices = np.flatnonzero(weights < 1)
        directions = clipped[indices] / bound
        radial = directions[:, :, None] * (directions[:, None] @ jacobians[indices])
        jacobians[indices] -= (radial + radial.transpose(0, 2, 1)) / 2
    return jacobians


def find_start(respondents, consortium):
    """Take units from one histogram of the null logit's curvatures per trip, and of trip counts."""
    logit, model = respondents.remove_distributions(), respondents.model
    start, trip_counts = logit.model.start_values, logit.likelihood.trip_counts[:, None]
    hessians = logit.compute_derivatives(start, np.eye(len(start)))[1]
    curvatures = np.diagonal(hessians, axis1=1, axis2=2) / np.maximum(trip_counts, 1)
    bins = np.searchsorted(CURVATURE_BIN_EDGES, np.hstack([curvatures, 3 * trip_counts]))
    votes = (bins[..., None] == np.arange(1, len(CURVATURE_BIN_EDGES))).reshape(len(bins), -1)
    bound = math.sqrt(bins.shape[1])
    share = np.clip(consortium.compute_budget_fraction(bound, 0.015), 0.002, 0.04)
    consortium.start_round()
    masses = consortium.release_mean(votes.astype(float), bound, share)[0]
    masses *= masses > 4 * consortium.compute_noise(bound, share)
    means = masses.reshape(bins.shape[1], -1) @ (4 * CURVATURE_BIN_EDGES[:-1])
    *units, diary_unit = np.where(means > 0, means, 0.1) ** -0.5
    units = dict(zip(logit.model.parameter_names, units, strict=True))
    size = len(model.parameters)
    point, scales = np.zeros((2, size))
    for index, parameter in enumerate(model.parameters):
        unit = units[parameter.name.split(".")[0]]
        point[index], scales[index] = {
            "sd": (unit / 2, unit),
            "mu": (math.log(unit / 2), 1),
            "sigma": (0.7, 1),
            "exponent": (parameter.value, 1),
        }.get(parameter.kind, (parameter.value, parameter.scale or unit))
    basis = np.diag(scales) * min(1, math.sqrt(3) * diary_unit)
    return State(point, basis, 2 * math.sqrt(size), 2.0 * size)


def limit_step(model, state, gradient, damping=0.0):
    """Return the Newton step, with a penalty on each parameter that exceeds its step limit."""
    point, basis = state.point, state.basis
    limits = np.array([STEP_LIMITS.get(x.kind, x.scale or np.inf) for x in model.parameters])
    is_deviation = np.array([x.is_standard_deviation for x in model.parameters])
    upper = np.where(is_deviation, np.minimum(point, limits), limits)
    lower = np.where(is_deviation, np.minimum(point / 2, limits), limits)
    penalties = np.zeros(len(point))
    for _ in range(100):
        curvature = (1 + damping) * np.eye(len(point)) + basis.T * penalties @ basis
        step = np.linalg.solve(curvature, gradient)
        is_too_long = (basis @ step > upper) | (basis @ step < -lower)
        if not is_too_long.any():
            break
        penalties += is_too_long * (0.3 * penalties + 0.1 / np.sum(basis**2, axis=1))
    return step


def accept_move(gains, length, bound, consortium):
    """Run the Metropolis test on the gain per unit of length."""
    share = np.clip(consortium.compute_budget_fraction(bound, length / 10), 1e-4, 0.002)
    gain = consortium.release_mean(gains / length, bound, share)[0][0]
    temperature = 2 * consortium.compute_noise(bound, share) + length / 4
    return gain > temperature * (math.log(consortium.generator.random()) - 0.5)


def shrink_gradient(score, noise, drift):
    """Return the denoised gradient and its slope along drift, where a small slope is detectable."""
    direction = drift / (np.linalg.norm(drift) + 1e-300)
    slope = direction @ score
    residual = score - slope * direction
    residual *= max(0.4, 1 - len(score) * noise**2 / (residual @ residual))
    factor = 1.5 if slope > 1.5 * noise else 0.4 if slope > -2 * noise else 1
    return residual + factor * slope * direction, slope


def run_search(respondents, consortium, state, settings, level=0):
    """Move state to the neighbourhood of the estimand. Every round tests one move.

    level rises after each round whose gradient noise explains. It doubles the score's share.
    """
    size, model = len(state.point), respondents.model
    identity, drift, step, gradient = np.eye(size), *np.zeros((3, size))
    incumbent, damping, round_share = None, 0.0, 0.0
    while (
        level < settings.level_count
        and consortium.remaining_fraction > 1 - settings.max_search_fraction
    ):
        consortium.start_round()
        if incumbent:
            gains = -respondents.compute_gains(state.point, (incumbent.point - state.point)[None])
            if not accept_move(gains, np.linalg.norm(step) + 1e-9, state.score_bound, consortium):
                # The score and the Hessian at the rejected move ran concurrently and are paid for.
                consortium.remaining_fraction -= round_share
                damping = 2 * damping + 2
                step = limit_step(model, incumbent, gradient, damping)
                state.point = incumbent.point + state.basis @ step
                continue
            damping /= 4

        scores, hessians = respondents.compute_derivatives(state.point, state.basis)
        score_fraction = settings.score_fraction * 2**level
        score, score_tail_mass = consortium.release_mean(scores, state.score_bound, score_fraction)
        score_noise = consortium.compute_noise(state.score_bound, score_fraction)
        share = consortium.compute_budget_fraction(
            state.hessian_bound, settings.hessian_noise / math.sqrt(2 * size)
        )
        share = np.clip(share, 0.001, settings.max_hessian_fraction)
        matrices = compute_jacobians(
            scores, hessians, state.score_bound, settings.search_matrix_kind
        )
        change, hessian_tail_mass = consortium.release_matrix(
            matrices - identity, state.hessian_bound, share, settings.is_tiled
        )
        noise, round_share = (
            consortium.compute_noise(state.hessian_bound, share),
            score_fraction + share,
        )

        values, vectors = np.linalg.eigh(shrink_matrix(identity + change, noise))
        values = np.maximum(np.abs(values), 0.05)
        gradient, slope = shrink_gradient(score, score_noise, np.linalg.solve(state.basis, drift))
        # The step uses an upper bound of each eigenvalue, and the next basis the estimate itself.
        gradient = (
            vectors * (values**0.5 / (values + noise * math.sqrt(size / 2))) @ vectors.T @ gradient
        )
        state.basis = state.basis @ (vectors * values**-0.5 @ vectors.T)
        target = (
            settings.tail_mass
            * consortium.compute_noise(1, 1)
            * 1.5 ** (settings.level_count - 1 - level)
        )
        state.score_bound = update_bound(
            state.score_bound, score_tail_mass, min(target, 0.3), score_noise / state.score_bound
        ) / math.sqrt(values.mean())
        target = min(
            settings.hessian_tail_mass * consortium.compute_noise(1, 1),
            settings.max_hessian_tail_mass,
        )
        hessian_bound = update_bound(
            state.hessian_bound, hessian_tail_mass, target, noise / state.hessian_bound
        )
        state.hessian_bound = max(0.3 * math.sqrt(size), hessian_bound / values.mean())

        incumbent, step = replace(state), limit_step(model, state, gradient, damping)
        state.point, drift = state.point + state.basis @ step, 0.6 * drift + state.basis @ step
        level += bool(
            values.max() < 3 * values.min()
            and np.linalg.norm(score) < max(0.15, 1.6 * math.sqrt(size) * score_noise)
            and slope < max(0.05, 1.5 * score_noise)
        )


def run_estimation(respondents, consortium, state, settings):
    """Spend the rest of rho with a fixed estimand, and pool the rounds by least squares."""
    size, budget, bound = (
        len(state.point),
        consortium.remaining_fraction,
        1.25 * state.hessian_bound,
    )
    jacobian_share = consortium.compute_budget_fraction(
        bound, settings.jacobian_noise / math.sqrt(2 * size)
    )
    jacobian_share = np.clip(jacobian_share / budget, 0.03, settings.max_jacobian_share)
    score_fraction = 1 - jacobian_share - settings.outer_product_fraction
    points, means, precisions, jacobian, jacobian_precision = [], [], [], np.eye(size), 0.0
    used = slice(None) if settings.pools_rounds else slice(-1, None)
    for weight in settings.round_weights:
        consortium.start_round()
        scores, hessians = respondents.compute_derivatives(state.point, state.basis)
        share = budget * score_fraction * weight
        points.append(np.linalg.solve(state.basis, state.point))
        means.append(consortium.release_mean(scores, state.score_bound, share)[0])
        precisions.append(consortium.compute_noise(state.score_bound, share) ** -2)

        share = budget * jacobian_share * weight
        matrices = compute_jacobians(scores, hessians, state.score_bound, settings.jacobian_kind)
        change = consortium.release_matrix(matrices - jacobian, bound, share, settings.is_tiled)[0]
        precision = consortium.compute_noise(bound, share) ** -2
        jacobian_precision += precision
        jacobian, noise = (
            jacobian + change * precision / jacobian_precision,
            jacobian_precision**-0.5,
        )
        floor = max(3 * noise, 0.1)
        inverse = transform_eigenvalues(
            shrink_matrix(jacobian, noise), lambda x, floor=floor: 1 / np.maximum(x, floor)
        )

        weights = np.array(precisions[used]) / sum(precisions[used])
        extrapolation = inverse @ (weights @ means[used])
        estimate = weights @ points[used] + extrapolation
        state.point = state.point + state.basis @ limit_step(
            respondents.model, state, estimate - points[-1]
        )

    clipped, share = (
        clip_scores(scores, state.score_bound)[0],
        budget * settings.outer_product_fraction,
    )
    products, bound = clipped[:, :, None] * clipped[:, None], state.score_bound**2
    outer = consortium.release_matrix(products, bound, share, is_tiled=False)[0]
    outer = shrink_matrix(outer, consortium.compute_noise(bound, share))
    middle = transform_eigenvalues(outer, lambda x: np.maximum(x, 0)) / consortium.online_count
    middle += np.eye(size) * (
        1 / sum(precisions[used]) + noise**2 * (extrapolation @ extrapolation) / 2
    )
    covariance = state.basis @ inverse @ middle @ inverse @ state.basis.T
    failure = ""
    if np.linalg.eigvalsh(jacobian)[0] < 2 * noise:
        failure = "singular_jacobian"
    elif np.any(np.abs(state.basis @ (estimate - points[-1])) > 4 * np.sqrt(np.diag(covariance))):
        failure = "long_last_step"
    return Fit(state.basis @ estimate, covariance, failure, state, 1 - budget)


def fit_model(respondents, consortium, settings=Settings(), state=None):
    """Fit from the null model, or from a copy of the state of an earlier fit."""
    level = settings.level_count - 1 if state else 0
    state = replace(state) if state else find_start(respondents, consortium)
    run_search(respondents, consortium, state, settings, level)
    return run_estimation(respondents, consortium, state, settings)
