"""Importance draws: randomly shifted lattices under Student's t with 4 degrees of freedom.

Its tails are heavier than any posterior's, so the integrand vanishes smoothly at the faces of the
unit cube, where a lattice rule converges fastest. Its quantiles have a closed form.
"""

import math
from collections.abc import Sequence
from functools import cache

import numpy as np

from choiceledger.fixed_costs import count_as_fixed_cost
from choiceledger.model.families.graph import Apply, Operand
from choiceledger.model.formulas import Array

PAIRS_PER_BLOCK = 4
# Two blocks, whose defensive draws form an antithetic pair.
MIN_DRAW_COUNT = 4 * PAIRS_PER_BLOCK

_SCALE = 1.0
_MAX_MULTIPLIER_COUNT = 128
_EPSILON = float(np.finfo(np.float64).eps)


def create_draws(shifts: Array, draw_count: int) -> Array:
    """Return `Inputs.draws` for shifts, shape (n, K) and uniform on [0, 1).

    draw_count, a multiple of MIN_DRAW_COUNT, excludes the defensive draws.
    """
    main, defensive = (
        _compute_quantiles((create_lattice(shifts.shape[1], count) + shifts[:, np.newaxis]) % 1)
        for count in (draw_count // 2, draw_count // MIN_DRAW_COUNT)
    )
    defensive = np.concatenate([defensive, -defensive], axis=1)
    return np.concatenate([main.reshape(*defensive.shape[:2], -1), defensive], axis=2)


def compute_density(apply: Apply, point: Sequence[Operand]) -> Operand:
    """Return the density of the draws."""
    product = math.prod(1.0 + value * value * (0.25 / _SCALE**2) for value in point)
    return (0.375 / _SCALE) ** len(point) / (product * product * apply("sqrt", product))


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
    """Shaw (2006), Sampling Student's T distribution."""
    roots = np.sqrt(np.clip(4 * fractions * (1 - fractions), _EPSILON, 1))
    magnitudes = 2 * _SCALE * np.sqrt(np.abs(np.cos(np.arccos(roots) / 3) / roots - 1))
    quantiles: Array = np.copysign(magnitudes, fractions - 0.5)
    return quantiles
