"""Conversion between zero-concentrated differential privacy (zCDP) and (epsilon, delta).

For every Renyi order alpha > 1, rho-zCDP implies (epsilon, delta)-DP with

    epsilon = alpha * rho + ln(1 - 1/alpha) + (ln(1/delta) - ln(alpha)) / (alpha - 1)

(Canonne, Kamath and Steinke 2020). An inexact search for the best order therefore costs
tightness, never validity. Both conversions round against the spender.

The results depend on the C library's logarithm in their last bits, so the ledger records rho
units and never recomputes them while it applies an entry.
"""

import functools
import math
from collections.abc import Callable

from choiceledger.errors import ChoiceLedgerError
from choiceledger.privacy.units import MAX_ALLOWANCE_RHO_UNITS, RHO_UNIT

DEFAULT_DELTA = 1e-7

# Covers the rounding of the few floating-point operations in the bound.
_RELATIVE_MARGIN = 1e-13

# The interval of ln(alpha - 1) holds the best order of every rho from 1 to 2**63 units.
_LOG_ORDER_INTERVAL = (-32.0, 32.0)
_BISECTION_COUNT = 40


class PrivacyParameterError(ChoiceLedgerError, ValueError):
    """A privacy parameter is outside its range."""


def validate_delta(delta: float) -> None:
    if not 0 < delta < 1:
        raise PrivacyParameterError(f"{delta=} is outside (0, 1)")


@functools.lru_cache(maxsize=4096)
def convert_rho_units_to_epsilon(rho_units: int, delta: float) -> float:
    """Return the smallest epsilon that rho_units imply at delta, rounded up."""
    validate_delta(delta)
    if not 0 <= rho_units < 2**63:
        raise PrivacyParameterError(f"{rho_units=} is outside [0, 2**63)")
    if rho_units == 0:
        return 0.0
    rho = int(rho_units) * RHO_UNIT
    excess = _find_order_excess(lambda excess: _compute_matching_rho(excess, delta) > rho)
    return max(0.0, _compute_epsilon(rho, excess, delta))


@functools.lru_cache(maxsize=4096)
def convert_epsilon_to_rho_units(epsilon: float, delta: float) -> int:
    """Return the largest budget within (epsilon, delta), up to MAX_ALLOWANCE_RHO_UNITS.

    Converting the result back never exceeds epsilon.
    """
    validate_delta(delta)
    if not 0 <= epsilon < math.inf:
        raise PrivacyParameterError(f"{epsilon=} is not a finite, non-negative number")
    if epsilon == 0:
        return 0

    def is_order_too_low(excess: float) -> bool:
        rho = _compute_matching_rho(excess, delta)
        return rho > 0 and _compute_epsilon(rho, excess, delta) > epsilon

    excess = _find_order_excess(is_order_too_low)
    rho = (epsilon - _compute_epsilon(0.0, excess, delta)) / (1 + excess)
    rho_units = int(max(0.0, min(rho / RHO_UNIT, MAX_ALLOWANCE_RHO_UNITS)))
    decrement = 1 + (rho_units >> 44)
    while convert_rho_units_to_epsilon(rho_units, delta) > epsilon:
        rho_units = max(0, rho_units - decrement)
        decrement *= 2
    return rho_units


def _compute_epsilon(rho: float, excess: float, delta: float) -> float:
    """Evaluate the bound at alpha = 1 + excess, rounded up."""
    terms = (
        (1 + excess) * rho,
        -math.log1p(1 / excess),
        -math.log(delta) / excess,
        -math.log1p(excess) / excess,
    )
    # The rounding of sum() differs between versions of Python.
    return math.fsum(terms) + _RELATIVE_MARGIN * math.fsum(map(abs, terms))


def _compute_matching_rho(excess: float, delta: float) -> float:
    """Return the rho whose best order is 1 + excess: the bound's derivative is zero there."""
    return (-math.log(delta) - math.log1p(excess)) / excess**2


def _find_order_excess(is_order_too_low: Callable[[float], bool]) -> float:
    """Bisect for the alpha - 1 at which is_order_too_low(alpha - 1) becomes false."""
    low, high = _LOG_ORDER_INTERVAL
    for _ in range(_BISECTION_COUNT):
        middle = (low + high) / 2
        if is_order_too_low(math.exp(middle)):
            low = middle
        else:
            high = middle
    return math.exp(high)
