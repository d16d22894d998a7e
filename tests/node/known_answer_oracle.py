"""The known answers from the models' formulas and Gauss-Hermite quadrature."""

import numpy as np

from choiceledger.node.scoring.known_answers import (
    DIARIES,
    MOVE_LENGTH,
    PARAMETER_VALUES,
    PROBE_LENGTH,
)

X, Y, CHOICES = (DIARIES.columns[name] for name in ("x", "y", "choice"))


def compute_probabilities(is_linear, is_mixed, offset=0.0):
    """Return the probabilities by alternative, draw and trip, and the draws' weights."""
    values = {name: value + offset for name, value in PARAMETER_VALUES.items()}
    nodes, weights = np.polynomial.hermite_e.hermegauss(24 if is_mixed else 1)
    first, second = (each.reshape(-1, 1) for each in np.meshgrid(nodes, nodes))
    a, b = values["a"] + first, values["b"]
    if is_mixed:
        correlation = 0 if is_linear else values["b.correlation.a"]
        second = correlation * first + np.sqrt(1 - correlation**2) * second
        a = values["a.mean"] + values["a.sd"] * first
        b = -np.exp(values["b.mu"] + values["b.sigma"] * second)
    theta, power = 1 if is_linear else values["theta"], values["power"]
    y = Y if is_linear else (Y**power - 1) / power
    pair = np.array(np.broadcast_arrays(np.exp((a + b * X) / theta), np.exp(b * y / theta)))
    nest, third = pair.sum(axis=0) ** theta, np.exp(values["c"] * X * Y)
    probabilities = [*(pair / pair.sum(axis=0) * nest / (nest + third)), third / (nest + third)]
    return np.array(probabilities), np.outer(weights, weights).ravel() / weights.sum() ** 2


def compute_log_likelihood(is_linear, is_mixed, offset=0.0):
    probabilities, weights = compute_probabilities(is_linear, is_mixed, offset)
    chosen = np.choose(CHOICES.astype(int) - 1, probabilities)
    diaries = np.split(chosen, DIARIES.offsets[1:-1], axis=1)
    return sum(np.log(weights @ diary.prod(axis=1)) for diary in diaries)


def compute_known_answer(is_linear, is_mixed):
    base = compute_log_likelihood(is_linear, is_mixed)
    gains = [
        (compute_log_likelihood(is_linear, is_mixed, length) - base) / length
        for length in (MOVE_LENGTH, PROBE_LENGTH)
    ]
    probabilities, weights = compute_probabilities(is_linear, is_mixed)
    return np.array([base, *gains]), weights @ probabilities.sum(axis=2).T


def compute_table_sum():
    return (np.log(X) * (Y > 1) + np.sqrt(Y) / np.exp(X)).sum()
