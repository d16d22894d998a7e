"""Importance draws: randomly shifted lattices under Student's t with 4 degrees of freedom.

Its tails are heavier than any posterior's, so the integrand vanishes smoothly at the faces of the
unit cube, where a lattice rule converges fastest. Its quantiles have a closed form.
"""

from functools import cache

import numpy as np

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.model.formulas import Array

# One in this many pairs is defensive: it is as wide as the prior, and bounds the weights of all.
_DEFENSIVE_DIVISOR = 8
# In standard deviations of the prior. Beyond it the posterior is negligible, and may overflow.
_MAX_OFFSET = 12.0
_MAX_MULTIPLIER_COUNT = 128
_EPSILON = float(np.finfo(np.float64).eps)


def create_draws(
    shifts: Array, draw_count: int, modes: Array, factors: Array, inverse_factors: Array
) -> tuple[Array, Array]:
    """Return the points (n, K, R), and the logarithm (n, R) of R times their mixture's density.

    shifts, shape (n, B, K) and uniform on [0, 1), give each resident B lattices, which share the
    R = draw_count points. Point R / 2 + i is the antithetic partner of point i, and each lattice's
    pairs are adjacent. The other arguments have a first axis for the modes, which take turns.
    """
    pair_count = draw_count // (2 * shifts.shape[1])
    defensive_count = -(-pair_count // _DEFENSIVE_DIVISOR)
    main, defensive = (
        _compute_quantiles(create_lattice(shifts.shape[2], count).T[:, None] + shifts.mT[..., None])
        for count in (pair_count - defensive_count, defensive_count)
    )
    row_count, size, lattice_count, _ = main.shape
    parts = [main[..., index :: len(modes)] for index in range(len(modes))]
    halves, origin = [], modes[0][..., None]
    for mode, inverse, part in zip(modes, inverse_factors, parts, strict=True):
        offsets = inverse.mT @ part.reshape(row_count, size, -1)
        halves.append((mode[..., None], offsets.reshape(part.shape)))
    halves = [(x, np.clip(y, -_MAX_OFFSET, _MAX_OFFSET)) for x, y in [*halves, (origin, defensive)]]
    points = np.stack(
        [np.concatenate([x + sign * y for x, y in halves], axis=3) for sign in (1, -1)], axis=2
    ).reshape(row_count, size, -1)
    intensities = defensive.shape[3] * _compute_densities(points - modes[0])
    for mode, factor, part in zip(modes, factors, parts, strict=True):
        scales = part.shape[3] * np.einsum("nkk->nk", factor).prod(axis=1, keepdims=True)
        intensities += scales * _compute_densities(factor.mT @ (points - mode))
    return points, np.log(2 * lattice_count * intensities)


def _compute_densities(points: Array) -> Array:
    products = (4 + points * points).prod(axis=1)
    densities: Array = 12.0 ** points.shape[1] / (products * products * np.sqrt(products))
    return densities


@cache
@count_as_fixed_cost()
def create_lattice(dimension: int, point_count: int) -> Array:
    """Return the Korobov lattice, shape (point_count, dimension), with the least P2 criterion."""

    def create_points(multiplier: int) -> Array:
        generator = [pow(multiplier, power, point_count) for power in range(dimension)]
        return np.outer(np.arange(point_count), generator) % point_count / point_count

    def compute_criterion(points: Array) -> float:
        return float(np.prod(1 + 3 * (points * (points - 1) + 1 / 6), axis=1).sum())

    multipliers = np.random.default_rng(0).permutation(np.arange(1, point_count // 2 + 2, 2))
    return min(
        map(create_points, multipliers[:_MAX_MULTIPLIER_COUNT].tolist()), key=compute_criterion
    )


def _compute_quantiles(fractions: Array) -> Array:
    """Take fractions modulo 1. Shaw (2006), Sampling Student's T distribution."""
    fractions = fractions - np.floor(fractions)
    roots = np.sqrt(np.clip(4 * fractions * (1 - fractions), _EPSILON, 1))
    magnitudes = 2 * np.sqrt(np.abs(np.cos(np.arccos(roots) / 3) / roots - 1))
    quantiles: Array = np.copysign(magnitudes, fractions - 0.5)
    return quantiles
