"""Scrambled Sobol generators, equal to those of `scipy.stats.qmc`, whose import takes 63 MiB."""

import functools

import numpy as np
from numpy.typing import NDArray

BIT_COUNT = 30
# Joe and Kuo (2008): each dimension after the first has a primitive polynomial, and initial values.
_INITIAL_VALUES = {
    3: (1,),
    7: (1, 3),
    11: (1, 3, 1),
    13: (1, 1, 1),
    19: (1, 1, 3, 3),
    25: (1, 3, 5, 13),
    37: (1, 1, 5, 5, 17),
    41: (1, 1, 5, 5, 5),
    47: (1, 1, 7, 11, 19),
    55: (1, 1, 5, 1, 1),
    59: (1, 1, 1, 3, 11),
    61: (1, 3, 5, 5, 31),
}
_BIT_POSITIONS = np.arange(BIT_COUNT)[::-1]


def create_sobol_generators(seed: int) -> NDArray[np.uint32]:
    """Return shape (BIT_COUNT, 13): row k is the exclusive or of points 0 and 2**k, as integers."""
    directions, generator = _compute_direction_numbers(), np.random.default_rng(seed)
    generator.integers(2, size=directions.shape, dtype=np.uint32)  # The shift, which cancels.
    bits = generator.integers(2, size=(*directions.shape, BIT_COUNT), dtype=np.uint32)
    scrambles = np.tril(bits, -1) + np.eye(BIT_COUNT, dtype=np.int64)
    digits = scrambles @ (directions[:, np.newaxis] >> _BIT_POSITIONS[:, np.newaxis] & 1) % 2
    values = ((1 << _BIT_POSITIONS) @ digits).T.astype(np.uint32)
    return np.vstack([values[:1], values[1:] ^ values[:-1]])  # The points are in Gray code order.


@functools.cache
def _compute_direction_numbers() -> NDArray[np.int64]:
    rows = [[1] * BIT_COUNT]
    for polynomial, initial_values in _INITIAL_VALUES.items():
        row, degree = list(initial_values), len(initial_values)
        while len(row) < BIT_COUNT:
            value = row[-degree]
            for lag in range(1, degree + 1):
                value ^= (polynomial >> (degree - lag) & 1) * row[-lag] << lag
            row.append(value)
        rows.append(row)
    return np.array(rows, np.int64) << _BIT_POSITIONS
