"""A simulated consortium: per-resident derivatives, clipped noised means and their accounting."""

import math
import re

import numpy as np

from choiceledger.likelihood import create_likelihood, uses_tuned_kernel
from choiceledger.model.specification import parse_model

NOISE_INFLATION, OFFLINE_FRACTION = 1.3, 0.03
# The largest a for which r**2 + (a * (1 - r**8))**2 <= 1 on [0, 1].
SLACK_AMPLITUDE = 0.719
PROBE_LENGTH = 2e-3


class Respondents:
    """Evaluates each distinct diary once. Analytic derivatives replace finite differences."""

    def __init__(self, model_text, diaries, seed=0, draw_count=16):
        self.model, self.model_text, self.diaries = parse_model(model_text), model_text, diaries
        self.likelihood = create_likelihood(self.model, diaries, np.random.default_rng([seed, 2]))
        self.rows, self.draw_count = np.arange(diaries.resident_count), draw_count

    def remove_distributions(self):
        """Return the logit that results if every standard deviation is 0."""
        return Respondents(re.sub(r'distribution = "\w+"', "", self.model_text), self.diaries)

    def compute_gains(self, point, offsets, is_anchored=False):
        results = []
        for chunk in np.split(offsets, range(63, len(offsets), 63)):
            candidates = np.vstack([point, point + chunk])
            anchors = [0] * len(candidates) if is_anchored else ()
            values = self.likelihood.score_candidates(
                candidates, self.rows, self.draw_count, anchors
            )
            results.append(values.differences[:, 1:])
        return np.hstack(results)

    def compute_derivatives(self, point, basis):
        """Return the scores and negative Hessians along the columns of basis."""
        if uses_tuned_kernel(self.model):
            candidates = np.vstack([point, point + basis.T])
            result = self.likelihood.expand_log_likelihoods(candidates, self.rows, self.draw_count)
            return result.scores, result.negative_hessians
        size, steps = len(point), PROBE_LENGTH * basis.T
        rows, columns = np.tril_indices(size)
        gains = self.compute_gains(point, np.vstack([steps, steps[rows] + steps[columns]]), True)
        hessians = np.empty((len(gains), size, size))
        second = (gains[:, rows] + gains[:, columns] - gains[:, size:]) / PROBE_LENGTH**2
        hessians[:, rows, columns] = hessians[:, columns, rows] = second
        corrections = np.diagonal(hessians, axis1=1, axis2=2) * PROBE_LENGTH / 2
        return gains[:, :size] / PROBE_LENGTH + corrections, hessians


class Consortium:
    """Releases means under replace-one zCDP. Row i of a value stands for counts[i] residents."""

    def __init__(self, counts, rho, seed):
        self.counts, self.rho, self.remaining_fraction = counts, rho, 1.0
        self.resident_count, self.generator = counts.sum(), np.random.default_rng([seed, 1])
        self.online_count = (1 - OFFLINE_FRACTION) * self.resident_count
        self.round_count = 0

    def start_round(self):
        """Start a set of concurrent queries, none of which depends on another's result."""
        self.round_count += 1
        self.online_counts = self.generator.binomial(self.counts, 1 - OFFLINE_FRACTION)

    def compute_noise(self, bound, share):
        return bound * math.sqrt(2 * NOISE_INFLATION / (share * self.rho)) / self.online_count

    def compute_budget_fraction(self, bound, noise):
        return (self.compute_noise(bound, 1) / noise) ** 2

    def release_mean(self, vectors, bound, share):
        """Return the clipped mean and the tail mass, mean(min(norm / bound, 1) ** 8).

        The tail mass occupies the norm that unclipped residents leave unused, so it costs no rho.
        """
        self.remaining_fraction -= share
        assert self.remaining_fraction > -1e-9, f"{share=} overspends: {self.remaining_fraction=}"
        ratios = np.sqrt(np.vecdot(vectors, vectors)) / bound
        weights = self.online_counts / self.online_counts.sum()
        slack = bound * SLACK_AMPLITUDE * (1 - np.minimum(ratios, 1) ** 8)
        mean = np.r_[weights / np.maximum(ratios, 1) @ vectors, weights @ slack]
        mean += self.generator.normal(0, self.compute_noise(bound, share), len(mean))
        return mean[:-1], 1 - mean[-1] / (bound * SLACK_AMPLITUDE)

    def release_matrix(self, matrices, bound, share, is_tiled=True):
        """As release_mean, for symmetric matrices. With is_tiled, each tile is its own query."""
        size = matrices.shape[1]
        pairs = np.array(np.tril_indices(size))
        pairs = pairs[:, np.lexsort([pairs[1], pairs[0] // 7])]
        # An iteration holds 7 + 7 axes and their 49 sums.
        tile_count = math.ceil(pairs.shape[1] / 49) if is_tiled else 1
        tiles = np.array_split(pairs, tile_count, axis=1)
        mean, tail_masses = np.zeros((size, size)), []
        for rows, columns in tiles:
            weights = np.where(rows == columns, 1, math.sqrt(2))
            entries, tail_mass = self.release_mean(
                matrices[:, rows, columns] * weights,
                bound / math.sqrt(len(tiles)),
                share / len(tiles),
            )
            mean[rows, columns] += entries / weights
            tail_masses.append(tail_mass)
        return mean + np.tril(mean, -1).T, np.mean(tail_masses)
