"""Arranges a query's probes, and combines their log-likelihoods into finite differences.

A probe is a candidate at a small offset from the *centre*. Offsets are whole multiples of one
short step along each axis, so that float32 candidates can hold them exactly. The leader and the
nodes derive the same stencil from the same few integers.
"""

import itertools
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import count_candidates, count_filled_iterations

Indices = NDArray[np.int64]
StencilKind = Literal["first_differences", "second_differences", "derivatives"]


class _Differences(NamedTuple):
    """Second differences at one multiple of the step.

    Attributes:
        entries: their positions in the Hessian's lower triangle.
        probes: shape (3, len(entries)), the probes along each of the two axes and along their sum.
    """

    multiple: int
    entries: Indices
    probes: Indices


@dataclass(frozen=True, eq=False)
class Stencil:
    """The probes of one query.

    Attributes:
        offsets: shape (probe_count, size), in steps. The first are one step along each axis.
    """

    offsets: NDArray[np.int8]
    differences: list[_Differences]

    @cached_property
    def axis_probes(self) -> Indices:
        """The probes along a single axis. No other has a weight in a first difference."""
        return np.flatnonzero(np.count_nonzero(self.offsets, axis=1) == 1)

    @cached_property
    def first_difference_weights(self) -> FloatArray:
        """Shape (probe_count, size). Maps the probes' gains to the gain per step.

        It fits a quadratic along each axis, or a line if the axis has a single probe.
        """
        weights = np.zeros(self.offsets.shape)
        for axis, column in enumerate(self.offsets.T):
            rows = self.axis_probes[column[self.axis_probes] != 0]
            powers = column[rows, None] ** np.array([1.0, 2.0][: len(rows)])
            weights[rows, axis] = np.linalg.pinv(powers)[0]
        return weights

    def compute_second_differences(self, gains: FloatArray) -> FloatArray:
        """Map the probes' gains, one row a resident, to the negative Hessian's lower triangle."""
        (_, entries, probes), *others = self.differences
        totals: FloatArray = gains.take(probes[0], axis=1)
        totals += gains.take(probes[1], axis=1)
        totals -= gains.take(probes[2], axis=1)
        precisions = np.ones(len(entries))
        for multiple, entries, (first, second, both) in others:
            totals[:, entries] += multiple**2 * (
                gains[:, first] + gains[:, second] - gains[:, both]
            )
            precisions[entries] += multiple**4
        totals /= precisions
        return totals


@lru_cache(maxsize=8)
def create_stencil(kind: StencilKind, size: int, centre_index: int) -> Stencil:
    """Return probes that fill whole iterations, after the incumbent and a centre at that index.

    Spare probes mirror and lengthen the others, which reduces the differences' errors.
    """
    axes, pairs = np.eye(size, dtype=np.int8), np.array(np.tril_indices(size))
    if kind == "derivatives":
        return Stencil(axes, [])
    shapes = np.vstack([axes, axes[pairs[0]] + axes[pairs[1]]])
    shapes = shapes if kind == "second_differences" else axes
    iteration_count = count_filled_iterations(1 + centre_index + len(shapes))
    probe_count = count_candidates(iteration_count) - 1 - centre_index
    indices: dict[bytes, int] = {}
    differences = []
    for multiple in (sign * factor for factor in itertools.count(1) for sign in (1, -1)):
        keys = [row.tobytes() for row in multiple * shapes]
        for key in keys:
            if len(indices) < probe_count:
                indices.setdefault(key, len(indices))
        probes = np.array([indices.get(key, -1) for key in keys])
        if kind == "second_differences":
            triples = np.vstack([probes[pairs], probes[size:]])
            entries = np.flatnonzero((triples >= 0).all(axis=0))
            differences.append(_Differences(multiple, entries, triples[:, entries]))
        if len(indices) == probe_count:
            break
    return Stencil(np.frombuffer(b"".join(indices), np.int8).reshape(-1, size), differences)
