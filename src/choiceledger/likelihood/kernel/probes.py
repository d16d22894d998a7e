"""The probes' differences of utilities, in factored form.

Probes are dense, but most coefficients occur in one alternative only. So the differences are kept
along N *directions* that span the probes, most of which change one alternative. Each group of
directions comes from a QR factorization of the probes. The large, cancelling entries that collinear
attributes give a probe then cancel within a trip, before float32 squares them.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.kernel.packs import Utilities, build_utilities, convert_to_float32
from choiceledger.likelihood.kernel.simd import TILE_SIZE
from choiceledger.model.data.design import Terms
from choiceledger.model.expressions import Number

_MIN_PAIRED_PROBE_COUNT = 20
_KEY_TOLERANCE = 1e-6
_FLOAT64_ROUNDING, _FLOAT32_ROUNDING = 2.0**-49, 2.0**-21
# Over the two axes' changes of a standard deviation. Its square bounds a pair's relative error.
_MAX_RELATIVE_REMAINDER = 0.1


class Probes(NamedTuple):
    """The M probes' differences, then a unit change of each standard deviation and location.

    A *pair* is a further probe whose step is the sum of those of two axes: see `pairs`. With any,
    the first K probes are reserved for the kernel, and the axes follow up to axis_count.
    """

    # Both have shape (M + 2K + pair_count, K). A coefficient that directions change has 0.
    locations: NDArray[np.float32]
    standard_deviations: NDArray[np.float32]
    # The other coefficients' differences are loadings @ directions.
    loadings: NDArray[np.float32]  # (M + 2K, N)
    directions: Utilities  # N rows.
    # Directions below group_starts[0] change every alternative, and the range from group_starts[j]
    # to group_starts[j + 1] only alternative j.
    group_starts: NDArray[np.int64]
    utilities: Utilities  # loadings @ directions, with TILE_SIZE probes in a row.
    axis_count: int
    pairs: NDArray[np.int64]  # (pair_count, 2): the later axis, and the earlier one.
    remainders: NDArray[np.float32]  # (pair_count, K): standard_deviations minus the axes' sum.


@functools.lru_cache(maxsize=4)
def find_normal_constants(terms: Terms) -> NDArray[np.bool]:
    """Return whether each random coefficient is normal and multiplies only numbers."""
    is_number = np.array([isinstance(expression, Number) for expression in terms.expressions])
    varying = terms.coefficients[~is_number[terms.features]]
    is_normal: NDArray[np.bool] = terms.exponential_signs == 0
    return is_normal & ~np.isin(np.arange(terms.random_count), varying)


def build_probes(
    terms: Terms, candidates: NDArray[np.floating], allows_pairs: bool = False
) -> tuple[Probes, NDArray[np.int64]]:
    """Return the differences of candidates[1:] from candidates[0], and each one's result index."""
    locations, deviations = terms.expand_parameters(candidates)
    differences, random_count = locations[1:] - locations[0], terms.random_count
    # `Candidates` holds absolute standard deviations.
    changes = (deviations[1:] - deviations[0]) * np.copysign(1, deviations[0])
    indexes, pairs = np.empty(0, np.int64), np.empty((0, 2), np.int64)
    if allows_pairs and len(differences) >= _MIN_PAIRED_PROBE_COUNT:
        indexes, pairs = _find_pairs(differences, changes, locations[0], deviations[0])
    # Directions serve derivatives, which probes need only for their draws.
    has_directions = not allows_pairs or deviations.any()
    remainders = changes[indexes] - changes[pairs[:, 0]] - changes[pairs[:, 1]]
    reserved_count, is_pair = random_count * bool(len(pairs)), np.zeros(len(changes), np.bool)
    is_pair[indexes] = True
    positions = reserved_count + np.argsort(np.argsort(is_pair, kind="stable"))
    pair_latents = differences[indexes, :random_count] * ~find_normal_constants(terms)
    pair_changes = changes[indexes]
    differences, changes = (
        np.vstack([np.zeros((reserved_count, values.shape[1])), values[~is_pair]])
        for values in (differences, changes)
    )
    # A normal constant's change may cancel against an uncentred covariate, so it joins the
    # directions. Any other location's change cancels against the motion of the draws.
    latents = differences[:, : terms.random_count] * ~find_normal_constants(terms)
    differences[:, : terms.random_count] -= latents
    loadings, directions, group_starts = _factorize_differences(terms, differences * has_directions)
    units = np.eye(2 * terms.random_count)
    fields = (
        np.vstack([latents, units[:, random_count:], pair_latents]),
        np.vstack([changes, units[:, :random_count], pair_changes]),
        np.vstack([loadings, np.zeros((len(units), len(directions)))]),
    )
    probes = Probes._make(
        [
            *map(convert_to_float32, fields),
            build_utilities(terms, directions),
            group_starts,
            build_utilities(terms, differences, TILE_SIZE),
            reserved_count + int(pairs.max(initial=-1)) + 1,
            reserved_count + pairs,
            convert_to_float32(remainders),
        ]
    )
    return probes, positions


def _find_pairs(
    differences: NDArray[np.float64],
    changes: NDArray[np.float64],
    locations: NDArray[np.float64],
    deviations: NDArray[np.float64],
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the probes whose steps are sums of two of the first, and those two for each.

    A Hessian's axes are its first probes. The sum is exact in the locations, and near in the
    standard deviations, along which a fit's steps are not straight.
    """
    count = math.isqrt(2 * len(differences)) + 1
    magnitudes = np.abs(differences[:count]).max(axis=0)
    # The standard deviations only break ties, as between axes that change no location.
    keys = _compute_keys(differences, count) + _KEY_TOLERANCE / 10 * _compute_keys(changes, count)
    axes = _list_axis_pairs(count)
    sums = keys[axes[:, 0]] + keys[axes[:, 1]]
    order = np.argsort(sums)
    borders = (sums[order[1:]] + sums[order[:-1]]) / 2
    pairs = axes[order[np.searchsorted(borders, keys[count:])]]
    first, second = pairs.T
    # The products of all axes cost about as much as count probes. Most queries end here.
    if (
        np.count_nonzero(np.abs(keys[count:] - keys[first] - keys[second]) < _KEY_TOLERANCE)
        <= count
    ):
        return first[:0], pairs[:0]
    errors = np.abs(differences[count:] - differences[first] - differences[second])
    is_sum = (errors <= _FLOAT64_ROUNDING * (np.abs(locations) + magnitudes)).all(axis=1)
    limits = _MAX_RELATIVE_REMAINDER * (np.abs(changes[first]) + np.abs(changes[second]))
    limits += _FLOAT32_ROUNDING * np.abs(deviations)
    is_sum &= (np.abs(changes[count:] - changes[first] - changes[second]) <= limits).all(axis=1)
    is_sum &= np.count_nonzero(is_sum) > count
    return count + np.flatnonzero(is_sum), pairs[is_sum]


def _compute_keys(steps: NDArray[np.float64], axis_count: int) -> NDArray[np.float64]:
    """Return a linear function of each step. Incommensurable weights make it differ between two."""
    magnitudes = np.abs(steps[:axis_count]).max(axis=0)
    weights = np.sin(1 + np.arange(len(magnitudes))) / np.where(magnitudes > 0, magnitudes, np.inf)
    keys: NDArray[np.float64] = steps @ weights
    return keys


@functools.lru_cache(maxsize=4)
def _list_axis_pairs(axis_count: int) -> NDArray[np.int64]:
    return np.column_stack(np.tril_indices(axis_count))


def _factorize_differences(
    terms: Terms, differences: NDArray[np.float64]
) -> tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.int64]]:
    """Return loadings, directions and group_starts for differences (M, coefficient_count)."""
    if not (is_changed := differences.any(axis=0)).any():
        return differences[:, :0], differences[:0], np.zeros(terms.alternative_count + 1, np.int64)
    is_shared = np.bincount(terms.coefficients, minlength=terms.coefficient_count) > 1
    shared = _factorize_qr(differences[:, is_changed & is_shared])[0]
    loadings, directions = [shared], [shared.T @ differences]
    remainder = differences - shared @ directions[0]
    for alternative in range(terms.alternative_count):
        indexes = terms.coefficients[terms.alternatives == alternative]
        indexes = indexes[(is_changed & ~is_shared)[indexes]]
        orthonormal, triangular = _factorize_qr(remainder[:, indexes])
        loadings.append(orthonormal)
        directions.append(np.zeros((len(triangular), terms.coefficient_count)))
        directions[-1][:, indexes] = triangular
    group_starts = np.cumsum([len(group) for group in directions])
    return np.hstack(loadings), np.vstack(directions), group_starts


def _factorize_qr(matrix: NDArray[np.float64]) -> tuple[NDArray[np.floating], NDArray[np.floating]]:
    """NumPy takes about as long for an empty matrix as for a small one."""
    return np.linalg.qr(matrix) if matrix.size else (matrix[:, :0], matrix[:0])
