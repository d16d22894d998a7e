"""The importance sampler's proposal: a map from the unit cube to z.

The cube's last coordinate selects one of up to three logistic densities: one fitted at the mode,
one at a second mode, and a defensive one that covers the prior and so bounds the weights
(Hesterberg 1995).
"""

from typing import NamedTuple

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    allocate_array,
    allocate_uninitialized,
)
from choiceledger.likelihood.kernel.laplace import Mode, find_mode
from choiceledger.likelihood.kernel.posterior import Posterior
from choiceledger.likelihood.kernel.simd import (
    TILE_SIZE,
    Tile,
    Vector,
    absolute,
    compile_function,
    exp,
    fill_tile,
    inline_function,
    log,
    maximum,
    minimum,
    select_greater,
    sqrt,
)

# The logistic scale per standard deviation; 0.55 would match a normal density's variance.
_LOGISTIC_SCALE = 0.7
# A lognormal coefficient's lower scale matches the posterior this many standard deviations out.
_MATCHED_DISTANCE = 2.5
# The proposal follows a ridge until the lognormal coefficient has grown by this exponent.
MAX_RIDGE_EXPONENT = 1.5
# A wide lognormal coefficient matters only in its upper tail, so its defensive z is centred here.
_DEFENSIVE_CENTRE = 0.8
# That tail's typical information, which neither mode shows. Draws that ignore it move too far.
_TAIL_INFORMATION = 0.05
# The lognormal coefficients' z at which the search for a second mode starts.
_SECOND_START = 2.5


class Component(NamedTuple):
    mode: Array
    factor: Array  # From `factorize_precision`. Its diagonal holds the scales above the mode.
    lower_scales: Array
    ridge: Array  # (K,) tiles of scratch memory.


class Proposal(NamedTuple):
    defensive_share: float
    first: Component
    has_second: bool
    second_share: Vector
    second: Component


@compile_function
def fit_proposal(
    arena: Arena, posterior: Posterior, mode: Mode, draw_count: int, second_iteration_count: int
) -> Proposal:
    """Fit the proposal, and mix a second mode's information into that of mode, by its mass.

    A wide lognormal coefficient can explain a rare choice by an extreme value. Newton's method then
    finds another mode from above, in second_iteration_count steps.
    """
    # Many draws mean a posterior that may be far from normal.
    share = 0.5 if draw_count >= 128 else 0.25 if draw_count >= 64 else 0.0
    first = _fit_component(arena, posterior, mode)
    if not second_iteration_count:
        return Proposal(share, first, second_iteration_count > 0, fill_tile(0, 1), first)
    start = allocate_array(arena, (len(first.mode),), 1)
    for k in range(len(start)):
        start[k] = _SECOND_START * abs(posterior.exponential_signs[k])
    lane_counts = fill_tile(second_iteration_count, 1)
    other = find_mode(arena, posterior, start, second_iteration_count, lane_counts)
    log_odds = mode.log_density - other.log_density
    for k in range(len(start)):
        log_odds += log(mode.factor[k, k] / other.factor[k, k])
    mass = 1 / (1 + exp(minimum(log_odds, 80)))
    for k in range(len(start)):
        for m in range(len(start)):
            mode.information[k, m] += mass * (other.information[k, m] - mode.information[k, m])
        mode.information[k, k] += _TAIL_INFORMATION * abs(posterior.exponential_signs[k])
    second_share = (1 - share) * sqrt(mass) / (sqrt(mass) + sqrt(1 - mass))
    second = _fit_component(arena, posterior, other)
    return Proposal(share, first, second_iteration_count > 0, second_share, second)


@compile_function
def _fit_component(arena: Arena, posterior: Posterior, laplace: Mode) -> Component:
    """Fit a logistic density to a Laplace approximation.

    Below the mode a lognormal coefficient approaches 0 and the likelihood levels off. That side
    gets its own scale (Geweke 1989), from the log-likelihood as a quadratic in the coefficient.
    """
    mode, factor = laplace.point.values[0], laplace.factor
    lower_scales = allocate_uninitialized(arena, (len(mode),), 1)
    for k in range(len(mode)):
        scale, deviation = factor[k, k], posterior.standard_deviations[k]
        information = maximum(1 / (scale * scale) - 1 + minimum(deviation * mode[k], 0), 0)
        for _ in range(3 if posterior.exponential_signs[k] else 0):
            offset = -_MATCHED_DISTANCE * scale
            linear = _linearize_offset(offset, deviation)
            drop = offset * offset + 2 * mode[k] * (offset - linear) + information * linear * linear
            scale = minimum(scale * _MATCHED_DISTANCE / sqrt(maximum(drop, 1)), 1)
        lower_scales[k] = scale
    ridge = allocate_uninitialized(arena, (len(mode),), TILE_SIZE)
    return Component(mode, factor, lower_scales, ridge)


@inline_function
def _linearize_offset(offset: Tile, deviation: float) -> Tile:
    """Return the offset in z that gives a lognormal coefficient's change if it were linear."""
    deviation = maximum(fill_tile(deviation, 1), 1e-2)
    return (exp(minimum(deviation * offset, MAX_RIDGE_EXPONENT)) - 1) / deviation


@inline_function
def _compute_logistic_density(value: Tile) -> Tile:
    odds = exp(0 - absolute(value))
    return odds / ((1 + odds) * (1 + odds))


@inline_function
def _compute_conditional(component: Component, k: int) -> tuple[Tile, Vector, Vector]:
    """Return the centre and the lower and upper scales of z[k], given the later coordinates."""
    centre, factor = fill_tile(0, TILE_SIZE) + component.mode[k], component.factor
    for m in range(k + 1, len(factor)):
        centre -= factor[k, k] * factor[m, k] * component.ridge[m]
    return centre, _LOGISTIC_SCALE * component.lower_scales[k], _LOGISTIC_SCALE * factor[k, k]


@inline_function
def _record_coordinate(posterior: Posterior, component: Component, k: int, value: Tile) -> Tile:
    """Condition the earlier coordinates on z[k] = value, and return its conditional density."""
    centre, lower, upper = _compute_conditional(component, k)
    # The data tie other coefficients to a lognormal coefficient, not to its logarithm, so they
    # follow a curved ridge. The map stays triangular, and its determinant unchanged.
    component.ridge[k] = value - component.mode[k]
    if posterior.exponential_signs[k]:
        component.ridge[k] = _linearize_offset(component.ridge[k], posterior.standard_deviations[k])
    variate = (value - centre) * select_greater(value, centre, 1 / upper, 1 / lower)
    return _compute_logistic_density(variate) * (2 / (lower + upper))


@compile_function
def transform_quantiles(
    posterior: Posterior, proposal: Proposal, quantiles: Array, point: Array
) -> Tile:
    """Write the z of a tile of points in the unit cube, and return the mixture's log-density."""
    share, rate = proposal.defensive_share, 1 / _LOGISTIC_SCALE
    selector = absolute(2 * quantiles[len(point)] - 1)  # Equal within an antithetic pair.
    second_start, zeros = 1 - proposal.second_share, fill_tile(0, TILE_SIZE)
    first_density, second_density = zeros + (second_start - share), zeros + proposal.second_share
    defensive_density = zeros + share
    for k in range(len(point) - 1, -1, -1):
        centre, first_lower, first_upper = _compute_conditional(proposal.first, k)
        lower, upper = zeros + first_lower, zeros + first_upper
        if proposal.has_second:
            other_centre, other_lower, other_upper = _compute_conditional(proposal.second, k)
            centre = select_greater(selector, second_start, other_centre, centre)
            lower = select_greater(selector, second_start, other_lower, lower)
            upper = select_greater(selector, second_start, other_upper, upper)
        quantile = quantiles[k]
        lower_mass = select_greater(selector, share, lower / (lower + upper), 0.5)
        tail = select_greater(quantile, lower_mass, 1 - quantile, quantile)
        mass = select_greater(quantile, lower_mass, 1 - lower_mass, lower_mass)
        variate = log(2 * mass / tail - 1) * select_greater(quantile, lower_mass, 1, -1)
        fitted = centre + variate * select_greater(variate, 0, upper, lower)
        offset = _DEFENSIVE_CENTRE * (proposal.has_second * abs(posterior.exponential_signs[k]))
        defensive = offset + _LOGISTIC_SCALE * variate
        value = point[k] = select_greater(selector, share, fitted, defensive)
        defensive_density *= _compute_logistic_density((value - offset) * rate) * rate
        first_density *= _record_coordinate(posterior, proposal.first, k, value)
        if proposal.has_second:
            second_density *= _record_coordinate(posterior, proposal.second, k, value)
    return log(first_density + second_density + defensive_density)
