"""The pooled estimator's loops over trips, in float64 and without the global interpreter lock.

They are the reference for the nodes' kernel, so they share no code with it. In shapes, S counts the
alternatives that were not chosen, C coefficients, K random coefficients and R draws.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from choiceledger.likelihood.compilation import compile_cached
from choiceledger.model.data.design import Design, Terms
from choiceledger.model.formulas import Array

Indexes = NDArray[np.int64]

_UNAVAILABLE_UTILITY = -1e300
# Odds below the exponential of this are 0, so that no product of probabilities is subnormal.
_MIN_EXPONENT = -200.0
# A product of this many probabilities, each at least 1/16, does not underflow.
_PRODUCT_LENGTH = 128
_CACHED_ELEMENT_COUNT = 1 << 14
_MIN_TILE_SIZE = 16
# The Taylor series of exp(x) on |x| <= log(2) / 2, with relative error 1e-14.
_EXP_COEFFICIENTS = tuple(1 / math.factorial(power) for power in reversed(range(12)))

_compile = functools.partial(compile_cached, nogil=True, error_model="numpy", fastmath={"contract"})


class PackedTrips(NamedTuple):
    """A design's arrays, and the part of it that every draw needs, in a dense form.

    Attributes:
        usable_trips: the indexes of the usable trips.
        offsets: resident r has usable_trips[offsets[r]:offsets[r + 1]].
        feature_indexes: shape (C, S + 1), the row of features for a coefficient and an alternative,
            or -1.
        random_attributes: resident after resident, as `_get_random_attributes` returns them.
    """

    features: Array
    available: NDArray[np.bool]
    chosen: NDArray[np.int8]
    usable_trips: Indexes
    offsets: Indexes
    feature_indexes: Indexes
    random_count: int
    random_attributes: Array


def pack_trips(design: Design, terms: Terms, fixed_coefficients: Array) -> PackedTrips:
    """fixed_coefficients are the values of the last C - K coefficients."""
    alternative_count, usable_trips = len(design.available), np.flatnonzero(design.is_usable)
    feature_indexes = np.full((terms.coefficient_count, alternative_count), -1)
    feature_indexes[terms.coefficients, terms.alternatives] = terms.features
    trips = PackedTrips(
        np.asarray(design.features, np.float64),
        design.available,
        design.chosen,
        usable_trips,
        np.cumulative_sum(design.usable_trip_counts, include_initial=True),
        feature_indexes,
        terms.random_count,
        np.empty((len(usable_trips), (alternative_count - 1) * (terms.random_count + 1))),
    )
    _fill_random_attributes(trips, np.flatnonzero(design.usable_trip_counts), fixed_coefficients)
    return trips


@_compile
def compute_gradients(
    trips: PackedTrips, rows: Indexes, coefficients: Array
) -> tuple[Array, Array]:
    """Return log-likelihoods (row_count, R) and their gradients (row_count, C, R).

    coefficients, shape (row_count, K, R), are the random ones.
    """
    draw_count = coefficients.shape[2]
    log_likelihoods = np.empty((len(rows), draw_count))
    gradients = np.empty((len(rows), len(trips.feature_indexes), draw_count))
    for index, row in enumerate(rows):
        attributes = _gather_attributes(trips, row)
        tile_count = 1 + _CACHED_ELEMENT_COUNT // (_MIN_TILE_SIZE * attributes.shape[1])
        for start in range(0, draw_count, _MIN_TILE_SIZE * tile_count):
            tile = coefficients[index, :, start : start + _MIN_TILE_SIZE * tile_count]
            probabilities, values = _compute_probabilities(trips, row, tile)
            means = attributes @ probabilities
            for draw in range(len(values)):
                log_likelihoods[index, start + draw] = values[draw]
            for k in range(len(means)):
                output = gradients[index, k, start:]
                for draw in range(len(values)):
                    output[draw] = -means[k, draw]
    return log_likelihoods, gradients


@_compile
def compute_information(
    trips: PackedTrips, rows: Indexes, coefficients: Array, random_only: bool
) -> tuple[Array, Array, Array]:
    """Return log-likelihoods (row_count, R), with gradients and negative Hessians on further axes.

    The derivatives are by the K random coefficients if random_only, and otherwise by all C.
    """
    count = trips.random_count if random_only else len(trips.feature_indexes)
    shape = len(rows), coefficients.shape[2]
    log_likelihoods, gradients = np.empty(shape), np.empty((*shape, count))
    information = np.empty((*shape, count, count))
    for index, row in enumerate(rows):
        if random_only:
            attributes = _get_random_attributes(trips, row)[:count]
        else:
            attributes = _gather_attributes(trips, row)
        trip_count = trips.offsets[row + 1] - trips.offsets[row]
        values = attributes.reshape(count, -1, trip_count)
        means, deviations = np.empty(trip_count), np.empty_like(values)
        for draw in range(shape[1]):
            tile = coefficients[index, :, draw : draw + 1]
            probabilities, totals = _compute_probabilities(trips, row, tile)
            log_likelihoods[index, draw], shares = totals[0], probabilities.reshape(-1, trip_count)
            for k in range(count):
                means[:] = 0
                for other in range(len(shares)):
                    for trip in range(trip_count):
                        means[trip] += shares[other, trip] * values[k, other, trip]
                for other in range(len(shares)):
                    for trip in range(trip_count):
                        deviation = values[k, other, trip] - means[trip]
                        deviations[k, other, trip] = shares[other, trip] * deviation
            np.dot(attributes, -probabilities.reshape(-1), gradients[index, draw])
            np.dot(deviations.reshape(count, -1), attributes.T, information[index, draw])
    return log_likelihoods, gradients, information


@_compile
def find_largest_attributes(trips: PackedTrips, rows: Indexes) -> Array:
    """Return shape (row_count, K): the largest magnitude of a difference from the chosen one's."""
    magnitudes = np.empty((len(rows), trips.random_count))
    for index, row in enumerate(rows):
        attributes = _get_random_attributes(trips, row)
        for k in range(trips.random_count):
            magnitudes[index, k] = np.abs(attributes[k]).max()
    return magnitudes


@_compile
def _gather_attributes(trips: PackedTrips, row: int) -> Array:
    """Return a resident's attributes minus the chosen alternative's, shape (C, S * trip_count)."""
    indexes = trips.usable_trips[trips.offsets[row] : trips.offsets[row + 1]]
    coefficient_count, alternative_count = trips.feature_indexes.shape
    chosen, trip_count = trips.chosen[indexes].astype(np.int64), len(indexes)
    values, chosen_values = np.empty((alternative_count, trip_count)), np.empty(trip_count)
    attributes = np.empty((coefficient_count, alternative_count - 1, trip_count))
    for k in range(coefficient_count):
        values[:] = chosen_values[:] = 0
        for alternative, feature in enumerate(trips.feature_indexes[k]):
            for trip in range(trip_count if feature >= 0 else 0):
                values[alternative, trip] = trips.features[feature, indexes[trip]]
            for trip in range(trip_count if feature >= 0 else 0):
                chosen_values[trip] += values[alternative, trip] * (chosen[trip] == alternative)
        for other in range(alternative_count - 1):
            for trip in range(trip_count):
                lower, upper = values[other, trip], values[other + 1, trip]
                value = lower if other < chosen[trip] else upper
                attributes[k, other, trip] = value - chosen_values[trip]
    return attributes.reshape(coefficient_count, -1)


@_compile
def _get_random_attributes(trips: PackedTrips, row: int) -> Array:
    """Return the first K rows of `_gather_attributes`, and a row with the rest of the utility."""
    block = trips.random_attributes[trips.offsets[row] : trips.offsets[row + 1]]
    return block.reshape(trips.random_count + 1, -1)


@_compile
def _fill_random_attributes(trips: PackedTrips, rows: Indexes, fixed_coefficients: Array) -> None:
    for row in rows:
        attributes, output = _gather_attributes(trips, row), _get_random_attributes(trips, row)
        for k in range(trips.random_count):
            for column in range(output.shape[1]):
                output[k, column] = attributes[k, column]
        np.dot(fixed_coefficients, attributes[trips.random_count :], output[-1])
        indexes = trips.usable_trips[trips.offsets[row] : trips.offsets[row + 1]]
        utilities = output[-1].reshape(-1, len(indexes))
        for other in range(len(utilities)):
            for column, trip in enumerate(indexes):
                is_unavailable = not trips.available[other + (other >= trips.chosen[trip]), trip]
                utilities[other, column] += _UNAVAILABLE_UTILITY * is_unavailable


@_compile
def _compute_probabilities(
    trips: PackedTrips, row: int, coefficients: Array
) -> tuple[Array, Array]:
    """Return one resident's probabilities (S * trip_count, R) and log-likelihoods (R,)."""
    random_count, draw_count = coefficients.shape
    multipliers = np.ones((random_count + 1, draw_count))
    for k in range(random_count):
        for draw in range(draw_count):
            multipliers[k, draw] = coefficients[k, draw]
    values = _get_random_attributes(trips, row).T @ multipliers
    maxima, inverse_totals = _apply_softmax(values.reshape(len(trips.available) - 1, -1))
    maxima, inverse_totals = maxima.reshape(-1, draw_count), inverse_totals.reshape(-1, draw_count)
    log_likelihoods = np.zeros(draw_count)
    for start in range(0, len(maxima), _PRODUCT_LENGTH):
        products = np.ones(draw_count)
        for trip in range(start, min(start + _PRODUCT_LENGTH, len(maxima))):
            for draw in range(draw_count):
                products[draw] *= inverse_totals[trip, draw]
                log_likelihoods[draw] -= maxima[trip, draw]
        for draw in range(draw_count):
            log_likelihoods[draw] += math.log(products[draw])
    return values, log_likelihoods


@_compile
def _apply_softmax(values: Array) -> tuple[Array, Array]:
    """Replace utility differences, shape (S, size), with probabilities.

    Returns:
        The largest difference or 0, and the probability of the alternative that has it.
    """
    other_count, size = values.shape
    maxima, totals = np.zeros(size), np.empty(size)
    for other in range(other_count):
        for index in range(size):
            maxima[index] = max(maxima[index], values[other, index])
    for index in range(size):
        totals[index] = _compute_odds(-maxima[index])
    for other in range(other_count):
        for index in range(size):
            values[other, index] = odds = _compute_odds(values[other, index] - maxima[index])
            totals[index] += odds
    for index in range(size):
        totals[index] = 1 / totals[index]
    for other in range(other_count):
        for index in range(size):
            values[other, index] *= totals[index]
    return maxima, totals


@njit(inline="always")
def _compute_odds(exponent: float) -> float:
    """Return exp(exponent) for exponent <= 0. Unlike `math.exp`, LLVM can vectorize this."""
    # Adding 1.5 * 2**52 rounds to an integer, and 1023 makes its low bits a float64 exponent.
    bias, limited = 1.5 * 2**52 + 1023, max(exponent, _MIN_EXPONENT)
    biased = limited * (1 / math.log(2)) + bias
    remainder, series = limited - (biased - bias) * math.log(2), 0.0
    for coefficient in _EXP_COEFFICIENTS:
        series = series * remainder + coefficient
    power = np.int64(np.float64(biased).view(np.int64) << 52).view(np.float64)
    return float(series * power) if exponent > _MIN_EXPONENT else 0.0
