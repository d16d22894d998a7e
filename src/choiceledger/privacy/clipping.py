"""Clipping and quantization, which bound each resident's influence on a released sum."""

import math
import sys
from dataclasses import dataclass

import numpy as np
from numpy.typing import DTypeLike, NDArray

from choiceledger.privacy.accounting import PrivacyParameterError
from choiceledger.privacy.checksums import RESIDENT_WEIGHT, create_checked_vector, get_weights
from choiceledger.privacy.units import QUANTIZED_NORM

# A float64 norm of n words has a relative error below n * 2**-53, so this covers 2**22 words.
_NORM_MARGIN = 1 + 2**-30
# A value below this fraction of its row's divisor would be truncated to zero.
_NEGLIGIBLE_FRACTION = 2**-16 / QUANTIZED_NORM
# Stands in for a smaller norm, whose squares may have underflowed.
_MIN_NORM = 1e-100
# This many products fit in the cache.
_CHUNK_WORD_COUNT = 2**15

_FloatArray = NDArray[np.float64]


@dataclass(frozen=True)
class FactoredVectors:
    """Residents' vectors that consist of outer products, which need not be stored.

    Attributes:
        parts: pairs of factors (resident_count, m) and values (resident_count, n). A pair's m * n
            words are the values times the first factor, then times the second, and so on.
    """

    parts: list[tuple[_FloatArray, _FloatArray]]

    @property
    def shape(self) -> tuple[int, int]:
        word_count = sum(factors.shape[1] * values.shape[1] for factors, values in self.parts)
        return len(self.parts[0][0]), word_count

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> _FloatArray:
        layers = [
            factor[:, None] * values for factors, values in self.parts for factor in factors.T
        ]
        return np.hstack(layers, dtype=dtype)


ResidentVectors = NDArray[np.floating] | FactoredVectors


def sum_clipped_vectors(vectors: ResidentVectors, clip_norm: float) -> NDArray[np.int64]:
    """Return the result of `sum_checked_vectors` without its checksum."""
    return sum_checked_vectors(vectors, clip_norm)[:-1]


def sum_checked_vectors(vectors: ResidentVectors, clip_norm: float) -> NDArray[np.int64]:
    """Clip each row to clip_norm, quantize it, and sum the rows.

    Whatever a row holds, its integers have an L2 norm of at most QUANTIZED_NORM, because
    truncation toward zero never increases a norm. Replacing one row by any other therefore
    moves the sum by at most 2 * QUANTIZED_NORM. A row with a non-finite value counts as zeros.
    The work depends on the shape of vectors alone.

    Args:
        vectors: shape (resident_count, word_count). Not modified.

    Returns:
        Shape (word_count + 1,): the sum, in units of clip_norm / QUANTIZED_NORM, and the sum of
        the rows' checksums. That is exact, so only a fault can make it differ from the sum's.
    """
    if not 0 < clip_norm < math.inf:
        raise PrivacyParameterError(f"{clip_norm=} is not a finite, positive number")
    if not isinstance(vectors, FactoredVectors):
        rows = _scale_to_grid(np.asarray(vectors, np.float64), clip_norm)
        accumulator = _Accumulator(*rows.shape)
        accumulator.add_rows(rows, 0, 0)
        return accumulator.create_checked_sum()
    # A row has the norm of its factors times their values' norms, so clipping those clips the row.
    with np.errstate(all="ignore"):
        norms = [np.sqrt(np.vecdot(values, values))[:, None] for _, values in vectors.parts]
        norms = [np.maximum(norm, _MIN_NORM) for norm in norms]
        products = [factors * norm for (factors, _), norm in zip(vectors.parts, norms, strict=True)]
    stops = np.cumsum([item.shape[1] for item in products])
    products = np.hsplit(_scale_to_grid(np.hstack(products), clip_norm), stops[:-1])
    accumulator, first_word = _Accumulator(*vectors.shape), 0
    for (_, values), norm, product in zip(vectors.parts, norms, products, strict=True):
        factors = product / np.fmin(norm, sys.float_info.max)
        accumulator.add_products(factors, values, np.isfinite(norm), first_word)
        first_word += factors.shape[1] * values.shape[1]
    return accumulator.create_checked_sum()


def clear_values(
    values: _FloatArray, is_kept: NDArray[np.bool], in_place: bool = False
) -> _FloatArray:
    """Return `np.where(is_kept, values, 0)` without a branch or floating-point arithmetic."""
    bits = values.view(np.int64)
    bits = np.bitwise_and(bits, -is_kept.astype(np.int64), out=bits if in_place else None)
    kept: _FloatArray = bits.view(np.float64)
    return kept


def _scale_to_grid(rows: _FloatArray, clip_norm: float) -> _FloatArray:
    """Return clipped rows in units of clip_norm / QUANTIZED_NORM, with a margin for rounding."""
    magnitudes = np.abs(rows)
    divisors = np.maximum(magnitudes.max(axis=1, initial=0.0), clip_norm)[:, None]
    # The comparison is false for all of a non-finite row. Clearing bits needs no branch, and keeps
    # subnormal numbers, which are slow on some processors, out of the arithmetic.
    is_kept = magnitudes > divisors * _NEGLIGIBLE_FRACTION
    bits = np.multiply(rows.view(np.int64), is_kept, out=magnitudes.view(np.int64))
    scaled: _FloatArray = bits.view(float)
    # No square can overflow after this division. A row whose largest magnitude exceeds clip_norm
    # still has a norm of at least 1, so it is scaled to the same result as without it.
    scaled /= np.fmin(divisors, sys.float_info.max)
    norms = np.sqrt(np.vecdot(scaled, scaled))
    scaled *= (QUANTIZED_NORM / np.maximum(norms * _NORM_MARGIN, 1.0))[:, None]
    return scaled


class _Accumulator:
    """Truncates and adds clipped rows. Each row's checksum and norm are taken before it is added.

    All three are exact in float64, in any order of addition: a sum for up to
    2**53 / QUANTIZED_NORM rows, and a checksum by the Cauchy-Schwarz inequality.
    """

    def __init__(self, row_count: int, word_count: int) -> None:
        self._weights = get_weights(word_count).astype(np.float64)
        self._total = np.zeros(word_count)
        self._checksums, self._squared_norms = np.zeros((2, row_count))

    def add_rows(self, rows: _FloatArray, first_row: int, first_word: int) -> None:
        """Overwrites rows, which may be any rectangle of the vectors."""
        row_slice = slice(first_row, first_row + rows.shape[0])
        word_slice = slice(first_word, first_word + rows.shape[1])
        np.trunc(rows, out=rows)
        self._checksums[row_slice] += rows @ self._weights[word_slice]
        self._squared_norms[row_slice] += np.vecdot(rows, rows)
        self._total[word_slice] += np.ones(len(rows)) @ rows

    def add_products(
        self,
        factors: _FloatArray,
        values: _FloatArray,
        is_finite: NDArray[np.bool],
        first_word: int,
    ) -> None:
        word_count = factors.shape[1] * values.shape[1]
        row_count = math.ceil(_CHUNK_WORD_COUNT / word_count)
        for start in range(0, len(values), row_count):
            rows = slice(start, start + row_count)
            chunk = clear_values(values[rows], is_finite[rows])
            products = np.einsum("ik,ij->ikj", factors[rows], chunk)
            self.add_rows(products.reshape(-1, word_count), start, first_word)

    def create_checked_sum(self) -> NDArray[np.int64]:
        """A row above the clip norm is not counted, which invalidates the checksum.

        So a fault before a row's checksum is taken either fails the check, or has no more
        influence than one resident.
        """
        resident_count = int(np.count_nonzero(self._squared_norms <= QUANTIZED_NORM**2))
        with np.errstate(invalid="ignore"):
            checksum = int(self._checksums.astype(np.int64).sum())
            total = self._total.astype(np.int64)
        return create_checked_vector(total, checksum + RESIDENT_WEIGHT * resident_count)
