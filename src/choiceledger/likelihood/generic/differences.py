"""Residents' scores and Hessians by central differences of log-likelihoods with common draws."""

from collections.abc import Callable

import numpy as np

from choiceledger.model.formulas import Array


def compute_central_differences(
    evaluate: Callable[[Array], Array], centre: Array, steps: Array
) -> tuple[Array, Array, Array]:
    """Return log-likelihoods (n,), and per step scores (n, S) and negative Hessians (n, S, S).

    steps has shape (S, parameter_count). evaluate maps L candidates to shape (n, L), with the first
    candidate as the anchor of all.
    """
    size = len(steps)
    first, second = np.triu_indices(size, 1)
    offsets = np.vstack([steps, steps[first] + steps[second]])
    values = evaluate(np.vstack([centre, centre + offsets, centre - offsets]))
    above, below = np.hsplit(values[:, 1:] - values[:, :1], 2)
    losses = -(above + below)
    hessians = losses[:, :size, np.newaxis] * np.eye(size)
    cross_terms = (losses[:, size:] - losses[:, first] - losses[:, second]) / 2
    hessians[:, first, second] = hessians[:, second, first] = cross_terms
    return values[:, 0], (above - below)[:, :size] / 2, hessians
