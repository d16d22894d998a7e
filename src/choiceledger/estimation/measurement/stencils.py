"""Arranges an iteration's probes, and combines their log-likelihoods into finite differences.

A probe is a candidate at a small offset from the *centre*. Offsets are whole multiples of one
short step along each axis, so that float32 candidates can hold them exactly. The leader and the
nodes derive the same stencil from the same few integers.
"""

import itertools
import math
from collections import Counter
from dataclasses import dataclass
from functools import cache, cached_property, lru_cache
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import CANDIDATE_COUNT

Indices = NDArray[np.int64]
Pair = tuple[int, int]
StencilKind = Literal["first_differences", "second_differences", "derivatives"]

# The other candidates are the incumbent, the centre and a probe for each of 12 standard deviations.
_MAX_DERIVATIVE_AXIS_COUNT = CANDIDATE_COUNT - 14
# 7 + 7 axes and their 49 sums fill an iteration.
_TILE_SIZE = math.isqrt(CANDIDATE_COUNT) - 1


@dataclass(frozen=True, eq=False)
class Stencil:
    """The probes of one iteration, and the entries of a symmetric matrix that it releases.

    Attributes:
        axes: the indices of the axes that it uses. The first probes are one step along each.
        offsets: shape (probe_count, len(axes)), in steps.
        pairs: shape (2, entry_count), each entry's row and column as positions in axes.
        repeat_counts: per entry, how many of the measurement's stencils have it.
    """

    axes: Indices
    offsets: Indices
    pairs: Indices
    repeat_counts: Indices

    @cached_property
    def entry_indices(self) -> Indices:
        """The entries' positions in the whole matrix's lower triangle."""
        rows, columns = self.axes[self.pairs]
        indices: Indices = rows * (rows + 1) // 2 + columns
        return indices

    @cached_property
    def entry_weights(self) -> FloatArray:
        """With these factors, the entries of all stencils have the matrix's Frobenius norm."""
        weights: FloatArray = np.sqrt((1 + np.not_equal(*self.pairs)) / self.repeat_counts)
        return weights

    @property
    def first_difference_weights(self) -> FloatArray:
        """Shape (probe_count, len(axes)). Maps the probes' gains to the gain per step."""
        return _fit_quadratic(self)[0]

    @property
    def second_difference_weights(self) -> FloatArray:
        """Shape (probe_count, entry_count). Maps the probes' gains to the negative Hessian."""
        return _fit_quadratic(self)[1]


# The weights of all of a large Hessian's stencils would take 1 MiB in each node.
@lru_cache(maxsize=4)
def _fit_quadratic(stencil: Stencil) -> list[FloatArray]:
    """Fit a quadratic through the centre. An axis with one length of step has no square."""
    offsets, is_used = stencil.offsets, stencil.offsets != 0
    rows, columns = stencil.pairs[:, (is_used.T @ is_used)[*stencil.pairs]]
    has_square = np.any(offsets**2 != offsets, axis=0)
    factors = np.where(rows == columns, has_square[rows] / 2, 1)
    products = -factors * offsets[:, rows] * offsets[:, columns]
    has_square[rows[rows == columns]] = False
    other_squares = -(offsets[:, has_square] ** 2) / 2
    weights = np.linalg.pinv(np.hstack([offsets, products, other_squares]), 1e-10).T
    return np.hsplit(weights, np.cumsum([len(stencil.axes), len(rows)]))


@cache
def create_stencils(kind: StencilKind, size: int, probe_count: int) -> list[Stencil]:
    """Return the iterations of one measurement along size axes. Every two axes meet in one."""
    if kind == "second_differences":
        tiles = _tile_triangle(size, probe_count)
    else:
        limit = _MAX_DERIVATIVE_AXIS_COUNT if kind == "derivatives" else CANDIDATE_COUNT - 2
        tiles = [_list_pairs(group) for group in _group_axes(size, limit)]
    counts, stencils = Counter(itertools.chain.from_iterable(tiles)), []
    for tile in tiles:
        axes, pairs = np.unique(np.transpose(tile), return_inverse=True)
        offsets = np.eye(len(axes), dtype=np.int64)
        if kind == "second_differences":
            offsets = np.vstack([offsets, offsets[pairs].sum(axis=0)])
        if kind != "derivatives":
            offsets = _add_multiples(offsets, probe_count)
        stencils.append(Stencil(axes, offsets, pairs, np.array([counts[pair] for pair in tile])))
    return stencils


def _list_pairs(axes: list[int]) -> list[Pair]:
    return [(row, column) for row in axes for column in axes if column <= row]


def _group_axes(size: int, limit: int) -> list[list[int]]:
    if size <= limit:
        return [list(range(size))]
    parts = np.array_split(np.arange(size), math.ceil(size / (limit // 2)))
    return [np.concatenate(pair).tolist() for pair in itertools.combinations(parts, 2)]


def _tile_triangle(size: int, probe_count: int) -> list[list[Pair]]:
    """Cover a lower triangle with tiles. A tile needs a probe for each axis and for each entry."""

    def has_room(tile: list[Pair], pair: Pair) -> bool:
        return len(tile) + len({*itertools.chain(pair, *tile)}) < probe_count

    pairs = _list_pairs(list(range(size)))
    tiles: list[list[Pair]] = [[]]
    for pair in sorted(pairs, key=lambda pair: (pair[0] // _TILE_SIZE, pair[1])):
        if not has_room(tiles[-1], pair):
            tiles.append([])
        tiles[-1].append(pair)
    for tile in tiles:
        # Spare probes repeat other tiles' entries, first those that need no further axis.
        for pair in _list_pairs(sorted({*itertools.chain(*tile)})) + pairs[:probe_count]:
            if has_room(tile, pair) and pair not in tile:
                tile.append(pair)
    return tiles


def _add_multiples(offsets: Indices, probe_count: int) -> Indices:
    """Spare probes mirror and lengthen the others, which reduces the differences' errors."""
    factors = (sign * factor for factor in itertools.count(1) for sign in (1, -1))
    distinct: dict[tuple[int, ...], None] = {}
    while len(distinct) < probe_count:
        distinct |= dict.fromkeys(map(tuple, next(factors) * offsets))
    return np.array(list(distinct)[:probe_count])
