"""Runs a `Program` on 64 lanes of float64, or 32 without AVX-512.

It is compiled once, whatever the model.
The lanes hold *columns* (candidates, draws or both) of one trip. Fewer columns leave room for up
to 8 trips side by side, whose results are then added.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.compilation import compile_cached
from choiceledger.likelihood.generic.assembly import Program
from choiceledger.likelihood.generic.instructions import (
    GROUP_SIZE,
    LANE_COUNT,
    prefetch_element,
    run_instruction,
)
from choiceledger.likelihood.kernel.simd import (
    FLUSH_SUBNORMALS,
    compile_function,
    exchange_float_mode,
    inline_function,
)
from choiceledger.model.families.graph import Opcode, Stage
from choiceledger.model.formulas import Array

_CACHE_LINE_BYTES = 64


@contextmanager
def flush_subnormals() -> Iterator[None]:
    """Make this thread treat subnormal numbers, on which processors are slow, as zero."""
    previous_mode = _exchange_mode(FLUSH_SUBNORMALS)
    try:
        yield
    finally:
        _exchange_mode(previous_mode)


@compile_cached
def _exchange_mode(mode: int) -> int:
    return int(exchange_float_mode(mode))


def run_program(
    program: Program,
    parameters: Array,
    inputs: Array,
    features: Array,
    trip_ranges: NDArray[np.int64],
) -> Array:
    """Return shape (n, result_count, L), for n rows and L columns.

    Args:
        parameters: shape (1 or L, parameter_count).
        inputs: shape (n, input_count, L).
        features: shape (trip_count + 1, feature_count). The last trip adds nothing to any sum.
        trip_ranges: shape (n, 2), each row's first trip and the one after its last. If a row has
            trips, every result must be linear in sums over them.
    """
    width = min(max(1 << (inputs.shape[2] - 1).bit_length(), GROUP_SIZE), LANE_COUNT)
    # Any other layout would be another signature, and compile inside a query.
    arrays = (np.require(x, None, ["C", "W"]) for x in (parameters, inputs, features, trip_ranges))
    with flush_subnormals():
        results: Array = run_columns(*program, *arrays, width)
    return results[..., : inputs.shape[2]]


@partial(compile_cached, nogil=True, error_model="numpy")
def run_columns(
    instructions: NDArray[np.uint32],
    starts: NDArray[np.int64],
    constants: Array,
    register_count: int,
    result_registers: NDArray[np.int64],
    parameters: Array,
    inputs: Array,
    features: Array,
    trip_ranges: NDArray[np.int64],
    width: int,
) -> Array:
    """Evaluate width columns at a time. Spare lanes repeat the last column."""
    row_count, _, column_count = inputs.shape
    results = np.zeros((row_count, len(result_registers), -(-column_count // width) * width))
    storage = np.empty((register_count + 1) * LANE_COUNT)
    start = -np.int64(storage.ctypes.data) % _CACHE_LINE_BYTES // storage.itemsize
    registers = storage[start : start - LANE_COUNT]
    for first_column in range(0, column_count, width):
        for index in range(starts[Stage.CALL.value], starts[Stage.BEFORE_TRIPS.value]):
            opcode, target, source = instructions[index, :3]
            if opcode == Opcode.LOAD_CONSTANT.value:
                _load_columns(
                    registers[LANE_COUNT * target :], constants[source : source + 1], 0, 1
                )
            elif opcode == Opcode.LOAD_PARAMETER.value:
                _load_columns(
                    registers[LANE_COUNT * target :], parameters[:, source], first_column, width
                )
            else:
                _run_trips(instructions[index : index + 1], registers, features, 0, 1, LANE_COUNT)
        for row in range(row_count):
            first_index = starts[Stage.BEFORE_TRIPS.value]
            while instructions[first_index, 0] == Opcode.LOAD_INPUT.value:
                _, target, source = instructions[first_index, :3]
                _load_columns(
                    registers[LANE_COUNT * target :], inputs[row, source], first_column, width
                )
                first_index += 1
            for stage in range(Stage.BEFORE_TRIPS.value, Stage.AFTER_TRIPS.value + 1):
                first_trip, end_trip = 0, 1
                if stage == Stage.TRIP.value:
                    first_trip, end_trip = trip_ranges[row, 0], trip_ranges[row, 1]
                part = instructions[max(starts[stage], first_index) : starts[stage + 1]]
                _run_trips(part, registers, features, first_trip, end_trip, width)
            for index, register in enumerate(result_registers):
                _add_columns(
                    results[row, index, first_column:], registers[LANE_COUNT * register :], width
                )
    return results


@compile_function
def _run_trips(
    instructions: NDArray[np.uint32],
    registers: Array,
    features: Array,
    first_trip: int,
    end_trip: int,
    width: int,
) -> None:
    step = LANE_COUNT // width
    for trip in range(first_trip, end_trip, step):
        arguments = trip, end_trip, step, len(features) - 1
        trips = (
            _find_trip(0, *arguments),
            _find_trip(1, *arguments),
            _find_trip(2, *arguments),
            _find_trip(3, *arguments),
            _find_trip(4, *arguments),
            _find_trip(5, *arguments),
            _find_trip(6, *arguments),
            _find_trip(7, *arguments),
        )
        start, size = (trip + 2 * step) * features.shape[1], step * features.shape[1]
        for offset in range(0, size, _CACHE_LINE_BYTES // features.itemsize):
            prefetch_element(features, start + offset)
        index = 0
        while index < len(instructions):
            index += run_instruction(instructions[np.uint64(index)], registers, features, trips)


@inline_function
def _find_trip(group: int, first_trip: int, end_trip: int, step: int, spare_trip: int) -> int:
    trip = first_trip + group * step // (LANE_COUNT // GROUP_SIZE)
    return trip if trip < end_trip else spare_trip


@inline_function
def _load_columns(register: Array, values: Array, first_column: int, width: int) -> None:
    for lane in range(LANE_COUNT):
        register[lane] = values[np.uint64(min(first_column + (lane & width - 1), len(values) - 1))]


@inline_function
def _add_columns(totals: Array, register: Array, width: int) -> None:
    for start in range(0, LANE_COUNT, width):
        for lane in range(width):
            totals[lane] += register[np.uint64(start + lane)]
