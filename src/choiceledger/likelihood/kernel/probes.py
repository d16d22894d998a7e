"""The probes' differences of utilities, in factored form.

Probes are dense, but most coefficients occur in one alternative only. So the differences are kept
along N *directions* that span the probes, most of which change one alternative. Each group of
directions comes from a QR factorization of the probes. The large, cancelling entries that collinear
attributes give a probe then cancel within a trip, before float32 squares them.
"""

import functools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.kernel.packs import Utilities, build_utilities, convert_to_float32
from choiceledger.likelihood.kernel.simd import TILE_SIZE
from choiceledger.model.data.design import Terms
from choiceledger.model.expressions import Number


class Probes(NamedTuple):
    """The M probes' differences, then a unit change of each standard deviation and location."""

    locations: NDArray[np.float32]  # (M + 2K, K); 0 for a coefficient that directions change.
    standard_deviations: NDArray[np.float32]  # (M + 2K, K)
    # The other coefficients' differences are loadings @ directions.
    loadings: NDArray[np.float32]  # (M + 2K, N)
    directions: Utilities  # N rows.
    # Directions below group_starts[0] change every alternative, and the range from group_starts[j]
    # to group_starts[j + 1] only alternative j.
    group_starts: NDArray[np.int64]
    utilities: Utilities  # loadings @ directions, with TILE_SIZE probes in a row.


@functools.lru_cache(maxsize=4)
def find_normal_constants(terms: Terms) -> NDArray[np.bool]:
    """Return whether each random coefficient is normal and multiplies only numbers."""
    is_number = np.array([isinstance(expression, Number) for expression in terms.expressions])
    varying = terms.coefficients[~is_number[terms.features]]
    is_normal: NDArray[np.bool] = terms.exponential_signs == 0
    return is_normal & ~np.isin(np.arange(terms.random_count), varying)


def build_probes(terms: Terms, candidates: NDArray[np.floating]) -> Probes:
    """Return the differences of candidates[1:] from candidates[0]."""
    locations, deviations = terms.expand_parameters(candidates)
    differences = locations[1:] - locations[0]
    # A normal constant's change may cancel against an uncentred covariate, so it joins the
    # directions. Any other location's change cancels against the motion of the draws.
    latents = differences[:, : terms.random_count] * ~find_normal_constants(terms)
    differences[:, : terms.random_count] -= latents
    loadings, directions, group_starts = _factorize_differences(terms, differences)
    # `Candidates` holds absolute standard deviations.
    changes = (deviations[1:] - deviations[0]) * np.copysign(1, deviations[0])
    units = np.eye(2 * terms.random_count)
    fields = (
        np.vstack([latents, units[:, terms.random_count :]]),
        np.vstack([changes, units[:, : terms.random_count]]),
        np.vstack([loadings, np.zeros((len(units), len(directions)))]),
    )
    return Probes._make(
        [
            *map(convert_to_float32, fields),
            build_utilities(terms, directions),
            group_starts,
            build_utilities(terms, differences, TILE_SIZE),
        ]
    )


def _factorize_differences(
    terms: Terms, differences: NDArray[np.float64]
) -> tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.int64]]:
    """Return loadings, directions and group_starts for differences (M, coefficient_count)."""
    is_changed = differences.any(axis=0)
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
