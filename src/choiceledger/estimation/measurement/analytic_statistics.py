"""The measurements of `--proposer newton`: derivatives instead of finite differences.

A whole Hessian then takes one iteration, where second differences take 14 for 40 parameters. It is
off by default, because nodes would compute more than log-likelihoods, and only linear utilities
have this code. Turn it on for a wide model when time matters more than the method. See
journal/derivative-free-search.md.
"""

from functools import cached_property, lru_cache

import numpy as np

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.estimation.measurement.matrices import list_triangle_indices
from choiceledger.estimation.measurement.resident_statistics import ResidentStatistics
from choiceledger.estimation.measurement.statistics import FitStatistic
from choiceledger.likelihood.interface import LogLikelihoods
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.queries.radial_code import FloatArray

# A Hessian's simulation error stays far below the differences between residents' Hessians.
_DRAWS_PER_HESSIAN_DRAW = 4


class AnalyticStatistics(ResidentStatistics):
    likelihood: LikelihoodEvaluator

    @cached_property
    def _values(self) -> LogLikelihoods:
        """The probes only give directions, so they are not evaluated."""
        statistic = self.statistic
        stop = statistic.probes.centre_index + 1 if statistic.probes else None
        return self.likelihood.score_candidates(
            self.candidates[:stop], self.rows, statistic.draw_count, statistic.anchors[:stop]
        )

    def _compute_first_differences(self) -> FloatArray:
        candidates = self.candidates[self._probes.centre_index :]
        scores = self.likelihood.compute_scores(candidates, self.rows, self.statistic.draw_count)
        return scores[:, : self._probes.size]

    def _compute_second_differences(self) -> FloatArray:
        candidates = self.candidates[self._probes.centre_index :]
        draw_count, (left, right) = (
            self.statistic.draw_count,
            list_triangle_indices(self._probes.size),
        )
        expansion = self.likelihood.expand_log_likelihoods(
            candidates, self.rows, draw_count, draw_count // _DRAWS_PER_HESSIAN_DRAW
        )
        matrices = expansion.negative_hessians.reshape(len(self.rows), -1)
        entries: FloatArray = matrices.take(left * (len(candidates) - 1) + right, axis=1).astype(
            np.float64
        )
        if self.statistic.coordinates.indices:
            factors = _compute_axis_curvature_factors(self.statistic, candidates.tobytes())
            entries -= np.linalg.multi_dot([expansion.scores, *factors])
        return entries


@lru_cache(maxsize=4)
@count_as_fixed_cost()
def _compute_axis_curvature_factors(
    statistic: FitStatistic, candidate_bytes: bytes
) -> tuple[FloatArray, FloatArray]:
    """The scores along the probes, times both, are what curved axes add to a packed Hessian.

    The derivatives are along straight lines, but the axes curve in a standard deviation.
    """
    assert statistic.probes
    coordinates, (left, right) = statistic.coordinates, list_triangle_indices(statistic.probes.size)
    candidates = np.frombuffer(candidate_bytes).reshape(-1, statistic.probes.size)
    centre, probes = candidates[0], candidates[1:] - candidates[0]
    indices, norms = list(coordinates.indices), np.linalg.norm(probes, axis=0)
    targets, cutoff = np.eye(len(norms))[:, indices], len(norms) * np.finfo(np.float64).eps
    matrix = (probes / np.where(norms, norms, 1)).T
    combinations = np.linalg.lstsq(matrix, targets, cutoff)[0]
    combinations *= coordinates.compute_second_derivatives(centre) / norms[indices]
    changes = (probes / coordinates.compute_derivatives(centre))[:, indices]
    return combinations, (changes[left] * changes[right]).T
