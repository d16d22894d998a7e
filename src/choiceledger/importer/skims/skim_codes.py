"""Tells a skim matrix's codes from its quantities, before a sum or a unit disguises them.

Skims are public, so unlike a diary's cell, a matrix's cell may be read in the light of the others.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.constraints import match_codes
from choiceledger.importer.readers.values import widen_floats
from choiceledger.importer.skims.skim_files import Matrix
from choiceledger.importer.validation.profiles import CANDIDATE_CODES

# Network models write infinity as 1e20, or as the limit of int32 or float32.
_MIN_INFINITE_VALUE = 999_999_999
# 999 is a common price in cents, 1,800 a common time in seconds, and -3 may be a subsidy.
_MIN_TIME_CODE, _MIN_LARGE_CODE, _MAX_CERTAIN_CODE = 997, 9997, -99
_CODES = np.r_[CANDIDATE_CODES, 2**15 - 1, 2**16 - 1]
# A usual code is at least the first of these times every quantity. Any other large time that is
# the second times all others is a code too, such as 1,000,000.
_CODE_GAP_RATIO, _TIME_GAP_RATIO = 2, 10
# A matrix with fewer distinct values holds classes, such as half of each headway.
_MIN_CONTINUOUS_VALUE_COUNT = 16


@dataclass(frozen=True)
class Skim:
    """A matrix whose quantities lie in [minimum, limit), and differ from codes."""

    matrix: Matrix
    minimum: float
    limit: float
    codes: Sequence[float]

    def read_cells(self, cells: NDArray[np.int64]) -> NDArray[np.float64]:
        """Return the values at the flat indices in cells, with NaN in place of a code."""
        values = widen_floats(self.matrix.take(cells))
        is_code = (values < self.minimum) | (values >= self.limit) | match_codes(values, self.codes)
        return np.where(is_code, np.nan, values)


def create_time_skim(matrix: Matrix, no_path_values: Sequence[float]) -> Skim:
    limit = _find_limit(matrix, _MIN_TIME_CODE)
    highest = float(matrix.max(where=matrix < limit, initial=0))
    second = float(matrix.max(where=matrix < highest, initial=0))
    if second and highest >= max(_MIN_LARGE_CODE, _TIME_GAP_RATIO * second):
        limit = highest / 2
    return Skim(matrix, 0, limit, no_path_values)


def find_suspected_code(skim: Skim, is_first_summand: bool) -> float | None:
    """Return the largest time if many pairs share it, and it stands apart from continuous values.

    A later summand, such as a waiting time, needs a wider gap, since many paths share a headway.
    """
    matrix = skim.matrix
    is_time = (matrix < skim.limit) & ~np.isin(matrix, np.array(skim.codes, matrix.dtype))
    highest = matrix.max(where=is_time, initial=0)
    is_lower = is_time & (matrix < highest)
    ratio = _CODE_GAP_RATIO if is_first_summand else _TIME_GAP_RATIO
    is_suspected = (
        highest >= ratio * matrix.max(where=is_lower, initial=0) > 0
        and np.count_nonzero(matrix == highest) >= len(matrix)
        and len(np.unique(matrix[is_lower])) >= _MIN_CONTINUOUS_VALUE_COUNT
    )
    return float(str(highest)) if is_suspected else None


def hides_missing_paths(first: Skim, later: Skim) -> bool:
    """Return whether later is the main part of a sum, and is 0 where first shows a path."""
    is_path = (first.matrix > 0) & (first.matrix < first.limit) & (later.matrix < later.limit)
    is_used = is_path & (later.matrix > 0)
    if not (is_used.any() and (later.matrix[is_path] == 0).any()):
        return False
    return bool(np.median(later.matrix[is_used]) > np.median(first.matrix[is_used]))


def create_cost_skim(matrix: Matrix) -> Skim:
    """Small negative codes, such as -1, count only if the matrix has no other negative value."""
    negatives = matrix[(matrix < 0) & (matrix > -_MIN_INFINITE_VALUE)]
    is_code = np.isin(negatives, _CODES.astype(matrix.dtype))
    is_centred = -negatives.min(initial=0) == np.fmax.reduce(matrix, axis=None, initial=0)
    minimum = 0 if is_code.all() and not is_centred else 1 - _MIN_INFINITE_VALUE
    codes = _CODES[_CODES <= _MAX_CERTAIN_CODE].tolist() if is_code.any() else []
    return Skim(matrix, minimum, _find_limit(matrix, _MIN_LARGE_CODE), codes)


def _find_limit(matrix: Matrix, min_code: float) -> float:
    """Return a value above the largest quantity, from which on matrix holds only codes."""
    large = matrix[(matrix >= min_code) & (matrix < _MIN_INFINITE_VALUE)]
    highest = max(
        matrix.max(where=matrix < min_code, initial=0),
        large.max(where=~np.isin(large, _CODES.astype(matrix.dtype)), initial=0),
    )
    return min(max(_CODE_GAP_RATIO * float(highest), min_code), _MIN_INFINITE_VALUE)
