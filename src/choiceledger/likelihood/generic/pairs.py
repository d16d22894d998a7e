"""Interpolates a Hessian's *pairs*: the probes whose steps are the sums of two axes' steps.

The pair a + b lies halfway between the probes 2a and 2b. A cubic through their log-likelihoods and
gradients gives its value with an error of the fourth order in the step, so a query with m axes
costs about 3m evaluations instead of m * m / 2. See journal/compiled-models.md.

In shapes, F counts the coordinates of a probe, L probes and m axes.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.formulas import Array

# Interpolation makes a Hessian of 40 parameters several times faster. It is off because a pair's
# value then comes from gradients, and the method scores every candidate from function values. Turn
# it on only if that requirement is dropped (journal/compiled-models.md).
INTERPOLATES_PAIRS = False
# With this many axes or fewer, the gradients cost about as much as the pairs that they replace.
_MAX_EVALUATED_AXIS_COUNT = 12
# A fit's axes may be curved. A pair may lie this many axes' lengths from the midpoint; half of the
# square bounds its relative error. A pair beyond that is evaluated.
_MAX_REMAINDER = 0.03
# The same for one coordinate, over its largest step.
_MAX_COORDINATE_REMAINDER = 0.1
_FLOAT32_ROUNDING = 2.0**-21

_Indexes = NDArray[np.int64]


class Pairs(NamedTuple):
    """Divides probes into those that need a value, those that need a gradient too, and pairs.

    Attributes:
        evaluated: the indexes of the first kind.
        doubled: shape (m,), the indexes of the second: twice each axis.
        interpolated: the indexes of the pairs.
        axes: shape (2, pair_count), their two axes.
        weights: shape (m, m, F). [i, j] multiplies gradient i in the value of the pair with axis j.
    """

    evaluated: _Indexes
    doubled: _Indexes
    interpolated: _Indexes
    axes: _Indexes
    weights: Array

    def assemble_values(self, values: Array, gradients: Array) -> Array:
        """Return shape (..., L).

        values are those of evaluated and then doubled, and gradients have shape (..., m, F).
        """
        rows = values.reshape(-1, values.shape[-1]).T
        halves = self.weights @ gradients.reshape(-1, *gradients.shape[-2:]).transpose(1, 2, 0)
        halves += rows[len(self.evaluated) :, np.newaxis] / 2
        results = np.empty((len(rows) + len(self.interpolated), rows.shape[1]))
        results[self.evaluated], results[self.doubled] = np.split(rows, [len(self.evaluated)])
        results[self.interpolated] = halves[*self.axes] + halves[*self.axes[::-1]]
        return np.ascontiguousarray(results.T).reshape(*values.shape[:-1], len(results))


def find_pairs(anchor: Array, changes: Array, start: int = 0) -> Pairs:
    """changes, shape (F, L), begin with the differences of the probes' parameters from anchor.

    From index start, a Hessian has its axes, and then their sums as a lower triangle by rows.
    """
    probe_count = changes.shape[1]
    max_count = (math.isqrt(9 + 8 * (probe_count - start)) - 3) // 2
    for count in range(max_count * INTERPOLATES_PAIRS, _MAX_EVALUATED_AXIS_COUNT, -1):
        # The first sum is twice the first axis, which identifies the count.
        axes, first_sum = changes[:, start : start + count], changes[:, start + count]
        limits = _MAX_COORDINATE_REMAINDER * np.abs(axes).max(axis=1)
        if not (np.abs(first_sum - 2 * axes[:, 0]) <= limits).all():
            continue
        rows, columns = np.tril_indices(count)
        indexes = start + count + np.arange(len(rows))
        doubled = changes[:, indexes[rows == columns]]
        remainders = changes[:, indexes] - (doubled[:, rows] + doubled[:, columns]) / 2
        is_pair = (np.abs(remainders) <= limits[:, np.newaxis]).all(axis=0) & (rows != columns)
        is_pair &= _is_short(anchor, axes[: len(anchor)], remainders[: len(anchor)])
        if np.count_nonzero(is_pair) < 2 * count:
            continue
        weights = (doubled.T - doubled.T[:, np.newaxis]) / 8
        weights[rows, columns] += remainders.T / 2
        weights[columns, rows] += remainders.T / 2
        known = np.concatenate([indexes[rows == columns], indexes[is_pair]])
        evaluated = np.setdiff1d(np.arange(probe_count), known, assume_unique=True)
        pair_axes = np.array([rows[is_pair], columns[is_pair]])
        return Pairs(evaluated, known[:count], known[count:], pair_axes, weights)
    empty = np.empty(0, np.int64)
    return Pairs(np.arange(probe_count), empty, empty, empty, np.empty(0))


def _is_short(anchor: Array, axes: Array, remainders: Array) -> NDArray[np.bool]:
    """The axes are whitened, so lengths along them are those in which the likelihood bends."""
    if not (np.isfinite(axes).all() and remainders.any()):
        return np.full(remainders.shape[1], not remainders.any())
    scales = np.abs(axes).max(axis=1, keepdims=True)
    scales[scales == 0] = 1
    components = np.linalg.pinv(axes / scales) @ (remainders / scales)
    tolerances = _FLOAT32_ROUNDING * (np.abs(anchor)[:, np.newaxis] + scales)
    is_spanned = (np.abs(remainders - axes @ components) <= tolerances).all(axis=0)
    is_short: NDArray[np.bool] = is_spanned & (np.linalg.norm(components, axis=0) < _MAX_REMAINDER)
    return is_short
