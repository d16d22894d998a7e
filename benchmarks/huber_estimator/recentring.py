"""Clipping bias of logits, with and without Fisher-consistent recentring, in sampling errors.

Figures are for 20,000 residents, with 2% of them clipped, and have no privacy noise.
"""

import numpy as np
from scipy.special import softmax

from benchmarks.accuracy.surveys import load_specification
from benchmarks.huber_estimator.roofline import compute_inverse_root

NAMES = (
    "canada",
    "canada_rich",
    "mtc_small",
    "mtc",
    "london_logit",
    "optima_rich",
    "swissmetro",
    "swissmetro_rich",
)
SIMULATION_COUNT, CLIPPED_FRACTION, RESIDENT_COUNT = 60, 0.02, 20_000


def compute_biases(name):
    """Return the first-order shifts of the Huber estimand and of the recentred one."""
    reference, generator = load_specification(name)[1], np.random.default_rng(0)
    attributes, is_available, choices, offsets = reference._data
    probabilities = softmax(np.where(is_available, attributes @ reference.optimum, -np.inf), axis=1)
    deviations = attributes - np.einsum("tj,tjk->tk", probabilities, attributes)[:, None]
    _, scores, hessians = reference.compute_derivatives(reference.optimum)
    whitening = compute_inverse_root(scores.T @ scores / len(scores))
    norms = np.linalg.norm(scores @ whitening, axis=1)
    bound = np.quantile(norms, 1 - CLIPPED_FRACTION)

    def compute_clipped_mean(selected):
        totals = np.add.reduceat(deviations[np.arange(len(selected)), selected], offsets[:-1])
        return (
            bound
            / np.maximum(np.linalg.norm(totals @ whitening, axis=1), bound)
            @ totals
            / len(totals)
        )

    draws = (generator.random((len(choices), 1)) for _ in range(SIMULATION_COUNT))
    expected = np.mean(
        [compute_clipped_mean((x > probabilities.cumsum(1)[:, :-1]).sum(1)) for x in draws], axis=0
    )
    jacobian = np.tensordot(bound / np.maximum(norms, bound), hessians, 1) / len(scores)
    means = np.array([compute_clipped_mean(choices), compute_clipped_mean(choices) - expected])
    shifts = np.linalg.solve(jacobian, means.T).T / reference.unit_errors * np.sqrt(RESIDENT_COUNT)
    return np.sqrt(np.mean(shifts**2, axis=1))


if __name__ == "__main__":
    for name in NAMES:
        print(f"{name:18} Huber, recentred:", compute_biases(name).round(2), flush=True)
