"""How many residents' influence is capped in the estimate that a private fit's intervals are for.

`estimation/pooled/capping.py` defines that estimate, and computes it without privacy noise.
"""

import math

from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units

# A group of outliers is detected from 6 to 7 standard deviations of the scores' noise, which is
# about 15 residents at epsilon 1 (journal/clipped-mean.md).
_CAPPED_COUNT_AT_EPSILON_1 = 100
_MIN_RESIDENTS_PER_CAPPED_RESIDENT = 20


def count_capped_residents(rho_units: int, resident_count: int) -> int:
    """The count is proportional to the standard deviation of the noise that rho_units buy."""
    reference_units = convert_epsilon_to_rho_units(1.0, DEFAULT_DELTA)
    count = round(_CAPPED_COUNT_AT_EPSILON_1 * math.sqrt(reference_units / max(rho_units, 1)))
    return min(count, resident_count // _MIN_RESIDENTS_PER_CAPPED_RESIDENT)


def describe_estimand(capped_count: int) -> str:
    """Return the `Estimate.estimand` of a fit."""
    if not capped_count:
        return "the maximum likelihood estimate"
    return (
        f"the maximum likelihood estimate with the influence of the {capped_count:,} most extreme "
        "residents capped"
    )
