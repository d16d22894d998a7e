"""The checker's own step rule, checksums, hold-out sample and privacy conversion."""

import decimal
import functools
import hashlib
import math
from collections.abc import Sequence
from fractions import Fraction
from typing import Any

import numpy as np
from scipy.optimize import minimize_scalar

RHO_UNIT = 1e-10
_QUANTIZED_NORM = 2**24


def decide_step(plan: dict[str, Any], sums: Sequence[int], seed: int, step: int) -> int:
    """Accept the first move of the largest gain if a uniform variate <= exp(gain / temperature)."""
    best_index, best_gain = 0, None
    for candidate_index, word_index, gain_scale in plan["moves"]:
        gain = Fraction(gain_scale) * Fraction(plan["clip_norm"]) * sums[word_index]
        if best_gain is None or gain > best_gain:
            best_index, best_gain = candidate_index, gain
    if best_gain is None or best_gain >= 0:
        return best_index
    if plan["temperature"] == 0:
        return 0
    exponent = max(Fraction(-1000), best_gain / _QUANTIZED_NORM / Fraction(plan["temperature"]))
    digest = hashlib.sha256(b"choiceledger step rule 1:%d:%d" % (seed, step)).hexdigest()
    with decimal.localcontext(prec=60):
        probability = (decimal.Decimal(exponent.numerator) / exponent.denominator).exp()
        return best_index if int(digest[:16], 16) + 1 <= probability * 2**64 else 0


def compute_checksum(resident_indices: np.ndarray) -> int:
    mixed = (resident_indices.astype(np.uint64) + 1) * np.uint64(0x9E3779B97F4A7C15)
    return int(((mixed ^ (mixed >> 32)) * np.uint64(0xD6E8FEB86659FD93)).sum())


def has_word_checksum(vector: bytes, resident_count: int = 0) -> bool:
    """The last word is a weighted sum of the others, and of the number of residents."""
    *words, checksum = np.frombuffer(vector, "<u8").tolist()
    total = sum(word * ((2 * index + 1) ** 3 * 0x9E377 % 2**20) for index, word in enumerate(words))
    return checksum == (total + resident_count * 0x9E3779B97F4A7C15) % 2**64


def compute_holdout(nonce: bytes, row_count: int) -> np.ndarray:
    stream = hashlib.shake_256(b"choiceledger/holdout/v1" + nonce).digest(row_count // 8 + 1)
    return np.unpackbits(np.frombuffer(stream, np.uint8))[:row_count] == 1


@functools.cache
def compute_epsilon(rho_units: int, delta: float) -> float:
    """Minimize the bound of Canonne, Kamath and Steinke (2020) over the Renyi order."""

    def compute_bound(log_excess: float) -> float:
        excess = math.exp(log_excess)
        return (
            (1 + excess) * rho_units * RHO_UNIT
            - math.log1p(1 / excess)
            - (math.log(delta) + math.log1p(excess)) / excess
        )

    return max(0.0, minimize_scalar(compute_bound, bounds=(-25, 25), method="bounded").fun)


def matches_epsilon(epsilon: float, rho_units: int, delta: float) -> bool:
    return math.isclose(epsilon, compute_epsilon(rho_units, delta), rel_tol=1e-8, abs_tol=1e-12)


def exceeds_epsilon(rho_units: int, epsilon: float, delta: float) -> bool:
    return compute_epsilon(rho_units, delta) > epsilon * (1 + 1e-8)
