"""Decides whether a screened term moves the fit's parameters off their bounds, as a refit would.

`score_tests` holds those parameters while it measures a candidate's score. The maximum of the
quadratic log-likelihood within the bounds then follows from that score and the fit's own.
"""

import math
from typing import NamedTuple

import numpy as np
import scipy

from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

# In standard errors, the distance within which an estimate is at its bound.
_BOUND_TOLERANCE = 0.01
_ROUNDING_ERROR = 1e-6


def find_inward_signs(model: Model, values: FloatArray, errors: FloatArray) -> FloatArray:
    """Return 1 for a value at its lower bound, -1 at its upper bound, and 0 for the others."""
    tolerances = _BOUND_TOLERANCE * errors
    is_at_upper_bound = model.upper_bounds - values < tolerances
    return np.where(values - model.lower_bounds < tolerances, 1.0, -1.0 * is_at_upper_bound)


class ActiveBounds(NamedTuple):
    """Vectors are in the basis of the probes before the hold, whose Hessian is the identity.

    Attributes:
        normals: a row per held parameter, with its inward change along each of the fit's probes.
        slopes: a column per candidate, with the same changes along its probe.
        base_score: the score along the fit's probes.
        base_noise: the standard deviation of each entry of base_score.
    """

    normals: FloatArray
    slopes: FloatArray
    base_score: FloatArray
    base_noise: float

    def compute_loadings(self) -> FloatArray:
        """Return a column per candidate: the fit's probes that the hold subtracts from its own."""
        return np.asarray(np.linalg.pinv(self.normals) @ self.slopes)

    def adjust_score(self, index: int, score: float) -> tuple[float, float, float]:
        """Return a candidate's score within the bounds, a factor for its error, and added noise.

        score is along the candidate's held probe, whose information is 1.
        """
        loadings = self.compute_loadings()[:, index]
        length = math.sqrt(1 + loadings @ loadings)
        free_step = np.append(self.base_score, length * score + loadings @ self.base_score)
        normals = np.column_stack([self.normals, self.slopes[:, index]])
        normals /= np.linalg.norm(normals, axis=1, keepdims=True)
        # The dual of the projection of free_step on the cone normals @ step >= 0.
        multipliers, _ = scipy.optimize.nnls(normals.T, -free_step)
        adjusted = length * float(free_step[-1] + normals[:, -1] @ multipliers)
        if math.isclose(adjusted, score, rel_tol=_ROUNDING_ERROR):
            return score, 1.0, 0.0
        return adjusted, length, length * float(np.linalg.norm(loadings)) * self.base_noise
