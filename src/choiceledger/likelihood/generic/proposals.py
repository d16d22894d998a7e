"""Fits each resident's importance distribution to the modes of the posterior under an anchor.

A proposal is a row of float32, so that a `ModeCache` can keep it. Any proposal gives a valid
integral. In shapes, n counts residents, K random coefficients and P parameters.
"""

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.generic.posteriors import Mode, Posteriors, factor_precisions
from choiceledger.likelihood.subnormals import flush_subnormals
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model

Proposals = NDArray[np.float32]

# The points that Newton's method evaluates from z = 0.
NEWTON_STEP_COUNT = 10
# Above this sigma of a lognormal coefficient, a second search starts at this z.
_MAX_UNIMODAL_SIGMA = 1.0
_SECOND_START = 3.0
# A second mode whose log-density is lower by this much gets no draws.
_NEGLIGIBLE_LOG_RATIO = 5.0
# In conditional standard deviations of the posterior.
_SECANT_STEP = 2.5
# Beyond this precision, only rounding errors grow.
_MAX_PRECISION_RATIO = 1e4


def create_layout(model: Model) -> np.dtype[np.void]:
    """Return the fields of a proposal.

    start is the first search's mode, from which a later search can resume. The next three are those
    of `Mode`, for the highest mode and a second one. The last two are for the draws' motion.
    """
    size = len(model.random_coefficients)
    shapes = {
        "start": (size, 1),
        "points": (2, size, 1),
        "factors": (2, size, size),
        "inverse_factors": (2, size, size),
        "covariances": (size, size),
        "cross_derivatives": (size, len(model.parameters)),
    }
    return np.dtype([(name, np.float32, shape) for name, shape in shapes.items()])


def count_modes(sigmas: Array) -> int:
    return 2 if (sigmas > _MAX_UNIMODAL_SIGMA).any() else 1


@np.errstate(all="ignore")
@flush_subnormals()
def find_proposals(
    posteriors: Posteriors, candidate: Array, sigmas: Array, starts: Array, step_count: int
) -> Proposals:
    """sigmas are those of `Anchor`. starts have shape (n, K, 1)."""
    lower = first = second = posteriors.find_mode(candidate, starts, step_count)
    inverses = first.inverse_factors
    if count_modes(sigmas) == 2:
        # The likelihood is flat while a lognormal coefficient is negligible, so a search from
        # z = 0 can miss a distant mode.
        starts = np.where(sigmas[:, np.newaxis] > _MAX_UNIMODAL_SIGMA, _SECOND_START, lower.points)
        upper = posteriors.find_mode(candidate, starts, NEWTON_STEP_COUNT)
        gains = upper.log_densities - lower.log_densities
        first, second = (lower.replace_where(flags, upper) for flags in (gains > 0, gains <= 0))
        second = second.replace_where(np.abs(gains) > _NEGLIGIBLE_LOG_RATIO, first)
        inverses = _factor_secant_precisions(posteriors, candidate, first)
    fields = [
        lower.points,
        *(
            getattr(x, name)
            for name in ("points", "factors", "inverse_factors")
            for x in (first, second)
        ),
        inverses.mT @ inverses,
        first.cross_derivatives,
    ]
    return np.hstack([item.reshape(len(starts), -1) for item in fields], dtype=np.float32)


def _factor_secant_precisions(posteriors: Posteriors, candidate: Array, mode: Mode) -> Array:
    """Return `Mode.inverse_factors` of the precisions, raised to the secants along each axis.

    A posterior may be flat at its mode and fall steeply nearby. Draws must not cross that edge.
    """
    identity, precisions = np.eye(mode.points.shape[1]), mode.factors @ mode.factors.mT
    offsets = identity * _SECANT_STEP / np.sqrt(np.einsum("nkk->nk", precisions))[:, np.newaxis]
    points = mode.points + np.concatenate([offsets, -offsets], axis=2)
    values = posteriors.evaluate_densities(candidate[np.newaxis], points[:, np.newaxis])
    ratios = (2 * mode.log_densities[:, None, None] - sum(np.split(values, 2, 2))) / _SECANT_STEP**2
    precisions *= 1 + identity * np.fmin(np.fmax(ratios - 1, 0), _MAX_PRECISION_RATIO)
    inverses: Array = factor_precisions(precisions)[1]
    return inverses
