"""Clipping and quantization, which bound each resident's influence on a released sum."""

import math
import sys
from dataclasses import dataclass

import numpy as np
from numpy.typing import DTypeLike, NDArray

from choiceledger.privacy.accounting import PrivacyParameterError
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
    """Clip each row to clip_norm, quantize it, and sum the rows.

    Whatever a row holds, its integers have an L2 norm of at most QUANTIZED_NORM, because
    truncation toward zero never increases a norm. Replacing one row by any other therefore
    moves the sum by at most 2 * QUANTIZED_NORM. A row with a non-finite value counts as zeros.
    The work depends on the shape of vectors alone.

    Args:
        vectors: shape (resident_count, word_count). Not modified.

    Returns:
        Shape (word_count,), in units of clip_norm / QUANTIZED_NORM.
    """
    if not 0 < clip_norm < math.inf:
        raise PrivacyParameterError(f"{clip_norm=} is not a finite, positive number")
    if not isinstance(vectors, FactoredVectors):
        return _sum_truncated_rows(_scale_to_grid(np.asarray(vectors, np.float64), clip_norm))
    # A row has the norm of its factors times their values' norms, so clipping those clips the row.
    with np.errstate(all="ignore"):
        norms = [np.sqrt(np.vecdot(values, values))[:, None] for _, values in vectors.parts]
        norms = [np.maximum(norm, _MIN_NORM) for norm in norms]
        products = [factors * norm for (factors, _), norm in zip(vectors.parts, norms, strict=True)]
    stops = np.cumsum([item.shape[1] for item in products])
    products = np.hsplit(_scale_to_grid(np.hstack(products), clip_norm), stops[:-1])
    return np.concatenate(
        [
            _sum_truncated_products(
                product / np.fmin(norm, sys.float_info.max), values, np.isfinite(norm)
            )
            for (_, values), norm, product in zip(vectors.parts, norms, products, strict=True)
        ]
    )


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


def _sum_truncated_rows(rows: _FloatArray) -> NDArray[np.int64]:
    """Overwrites rows."""
    # A float64 sum of these integers is exact for up to 2**53 / QUANTIZED_NORM rows.
    sums: NDArray[np.int64] = np.trunc(rows, out=rows).sum(axis=0).astype(np.int64)
    return sums


def _sum_truncated_products(
    factors: _FloatArray, values: _FloatArray, is_finite: NDArray[np.bool]
) -> NDArray[np.int64]:
    total = np.zeros((factors.shape[1], values.shape[1]), np.int64)
    row_count = math.ceil(_CHUNK_WORD_COUNT / total.size)
    for start in range(0, len(values), row_count):
        rows = slice(start, start + row_count)
        chunk = clear_values(values[rows], is_finite[rows])
        total += _sum_truncated_rows(np.einsum("ik,ij->ikj", factors[rows], chunk))
    return total.ravel()
