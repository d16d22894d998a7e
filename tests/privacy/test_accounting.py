import functools
import math
import operator

import opendp.prelude as opendp
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from choiceledger.privacy import accounting
from choiceledger.privacy.accounting import (
    PrivacyParameterError,
    convert_epsilon_to_rho_units,
    convert_rho_units_to_epsilon,
)
from choiceledger.privacy.units import MAX_ALLOWANCE_RHO_UNITS, RHO_UNIT


def compute_opendp_epsilon(rho, delta):
    opendp.enable_features("contrib")
    gaussian = opendp.m.make_gaussian(
        opendp.atom_domain(T=float, nan=False),
        opendp.absolute_distance(T=float),
        scale=1 / math.sqrt(2 * rho),
    )
    return opendp.c.make_zCDP_to_approxDP(gaussian).map(1.0).epsilon(delta)


@pytest.mark.parametrize("delta", [1e-12, 1e-7, 1e-3])
@pytest.mark.parametrize("rho_units", [10**4, 10**6, 243_600_000, 10**10, 10**12])
def test_epsilon_agrees_with_opendp(rho_units, delta):
    expected = compute_opendp_epsilon(rho_units * RHO_UNIT, delta)
    assert convert_rho_units_to_epsilon(rho_units, delta) == pytest.approx(expected, rel=1e-9)


@settings(derandomize=True, max_examples=500, deadline=None)
@given(st.floats(0, 1e12), st.floats(1e-300, 0.999))
def test_round_trip_never_exceeds_epsilon_and_is_tight(epsilon, delta):
    rho_units = convert_epsilon_to_rho_units(epsilon, delta)
    assert convert_rho_units_to_epsilon(rho_units, delta) <= epsilon
    if epsilon > 0 and rho_units < MAX_ALLOWANCE_RHO_UNITS:
        assert convert_rho_units_to_epsilon(rho_units + 2 + rho_units // 10**9, delta) > epsilon


def test_huge_epsilon_saturates():
    assert convert_epsilon_to_rho_units(1e308, 1e-7) == MAX_ALLOWANCE_RHO_UNITS


@pytest.mark.parametrize("epsilon", [math.nan, math.inf, -1.0])
def test_invalid_epsilon_is_rejected(epsilon):
    with pytest.raises(PrivacyParameterError, match="epsilon="):
        convert_epsilon_to_rho_units(epsilon, 1e-7)


@pytest.mark.parametrize("delta", [math.nan, 0.0, 1.0, -1e-7])
@pytest.mark.parametrize("convert", [convert_epsilon_to_rho_units, convert_rho_units_to_epsilon])
def test_invalid_delta_is_rejected(convert, delta):
    with pytest.raises(PrivacyParameterError, match="delta="):
        convert(1, delta)


def test_negative_rho_units_are_rejected():
    with pytest.raises(PrivacyParameterError, match="rho_units=-1"):
        convert_rho_units_to_epsilon(-1, 1e-7)


def test_conversion_does_not_depend_on_the_interpreters_sum(monkeypatch):
    """Python 3.12 began to compensate the rounding of sum()."""
    results, convert = [], convert_rho_units_to_epsilon.__wrapped__
    for sum_floats in (functools.partial(functools.reduce, operator.add), math.fsum):
        monkeypatch.setattr(accounting, "sum", sum_floats, raising=False)
        results.append([convert(7**power, 1e-7) for power in range(1, 20)])
    assert results[0] == results[1]
