"""Measures how far a fit is from the maximum on the trips on which `screening` tests a term.

A score test is valid only near that maximum. The fit misses it if the term has a value only on
unusual trips, or if the diaries or the residents have changed since.
"""

import math
from typing import NamedTuple

import numpy as np
import scipy

from choiceledger.queries.clipped_mean import estimate_clipped_mean
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common import norms
from choiceledger.tasks.handlers import Answer

SCORE_BLOCK_NAME, NORM_BLOCK_NAME = "base_scores", "base_norms"

_MAX_P_VALUE = 1e-4
# In standard deviations. A step along a direction that is all noise could be arbitrarily long.
_MIN_COMPONENT = 2.5
# Of Levenberg's damping, per length of the score. Far from the maximum, a plain step along a flat
# direction throws a standard deviation or a nest's parameter to its bound.
_RIDGE_FACTOR = 0.5


class BaseScore(NamedTuple):
    """Lengths are in a basis in which the Hessian of a resident's log-likelihood is the identity.

    Attributes:
        step: a damped Newton step, in the basis of the query's probes.
        distance: the length of the undamped step, or 0 if the score may be noise.
        scale: the mean magnitude of a resident's score along one direction.
        noise: the further distance that the score's noise may hide.
        is_hidden: whether noise hides even the scores' norms, so that nothing bounds the distance.
        mean: the score in the basis of the query's probes, unless it is hidden.
        entry_noise: the standard deviation of each entry of mean.
    """

    step: FloatArray
    distance: float = 0.0
    scale: float = 1.0
    noise: float = 0.0
    is_hidden: bool = False
    mean: FloatArray | None = None
    entry_noise: float = 0.0

    def compute_bias(self, distance: float) -> float:
        """Return the order of the second-order term that distance leaves in a candidate's score."""
        return distance**2 / (2 * self.scale)


def read_base_score(answer: Answer, hessian: FloatArray, basis: FloatArray) -> BaseScore:
    """hessian is the query's, and positive definite. The step is within the orthonormal basis."""
    magnitudes = answer.releases[NORM_BLOCK_NAME]
    no_step, size = np.zeros(len(hessian)), basis.shape[1]
    if not (mean_norm := norms.estimate_mean_norm(magnitudes)):
        return BaseScore(no_step, is_hidden=True)
    # Scores are skewed, so clipping them within their tail gives a mean even at the maximum.
    min_cap = norms.read_norms(magnitudes).cap
    mean = estimate_clipped_mean(answer.releases[SCORE_BLOCK_NAME], min_cap=min_cap)
    score, noise = mean.values, math.sqrt(mean.variance.mean())
    scale = mean_norm / math.sqrt(len(hessian))
    # The test itself allows for an offset of the size of the sampling error.
    deviation = math.hypot(noise, scale / math.sqrt(answer.cohort_size))
    eigenvalues, eigenvectors = np.linalg.eigh(basis.T @ hessian @ basis)
    eigenvectors = basis @ eigenvectors
    components = score @ eigenvectors
    if np.square(components / deviation).sum() < scipy.special.chdtri(size, _MAX_P_VALUE):
        # An estimate of the squared distance, plus one standard deviation of its noise.
        square = max(components @ components - size * deviation**2, 0)
        square += math.sqrt(2 * size) * noise**2
        return BaseScore(no_step, 0.0, scale, math.sqrt(square), False, score, noise)
    components *= np.abs(components) > _MIN_COMPONENT * deviation
    distance = float(np.linalg.norm(components / np.sqrt(eigenvalues)))
    ridge = _RIDGE_FACTOR * np.linalg.norm(components) / scale
    step = eigenvectors @ (components / (eigenvalues + ridge))
    step *= scale / max(math.sqrt(step @ hessian @ step), scale)
    return BaseScore(step, distance, scale, noise * math.sqrt(size), False, score, noise)
