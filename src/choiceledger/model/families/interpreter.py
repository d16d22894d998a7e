"""Runs a `Program` on 64 lanes of float64. It is compiled once, whatever the model.

Every instruction is a loop without branches over the lanes, which LLVM vectorizes. Subnormal
numbers are flushed to zero, and `exp` and `log` are polynomials, so no value changes the time.
"""

import math
from functools import partial
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from choiceledger.model.compilation import compile_cached
from choiceledger.model.families.graph import Opcode, Program, Stage
from choiceledger.model.formulas import Array
from choiceledger.model.kernel.simd import FLUSH_SUBNORMALS, exchange_float_mode

LANE_COUNT = 64

_CACHE_LINE_BYTES = 64
_MAX_EXPONENT = 700.0
# The Taylor series of exp(x) on |x| <= log(2) / 2, with relative error 1e-14.
_EXP_COEFFICIENTS = tuple(1 / math.factorial(power) for power in reversed(range(12)))
# log(m) = 2 atanh(s) with s = (m - 1) / (m + 1). These multiply s times the powers of s * s.
_LOG_COEFFICIENTS = tuple(2 / (2 * power + 1) for power in reversed(range(9)))
_SQRT_HALF_BITS = int(np.float64(math.sqrt(0.5)).view(np.int64))

_inline = njit(_nrt=False, forceinline=True, error_model="numpy", fastmath={"contract"})


class Inputs(NamedTuple):
    """What the load instructions read, for n residents.

    Attributes:
        parameters: shape (parameter_count, LANE_COUNT).
        resident_inputs: shape (input_count, n, LANE_COUNT).
        draws: shape (n, block_count, input_count).
        features: shape (feature_count, trip_count).
        trip_ranges: shape (n, 2), each resident's first trip and the one after their last.
    """

    parameters: Array
    resident_inputs: Array
    draws: Array
    features: Array
    trip_ranges: NDArray[np.int64]


@partial(compile_cached, nogil=True, error_model="numpy")
def run_program(program: Program, inputs: Inputs) -> Array:
    """Return the program's result, shape (n, block_count, LANE_COUNT)."""
    row_count, block_count = inputs.draws.shape[:2]
    results = np.empty((row_count, block_count, LANE_COUNT))
    storage = np.empty((program.register_count + 1) * LANE_COUNT)
    start = -np.int64(storage.ctypes.data) % _CACHE_LINE_BYTES // storage.itemsize
    registers = storage[start : start - LANE_COUNT]
    float_mode = exchange_float_mode(FLUSH_SUBNORMALS)
    _run_stage(program, inputs, registers, Stage.CALL.value, 0, 0)
    for row in range(row_count):
        _run_stage(program, inputs, registers, Stage.RESIDENT.value, row, 0)
        for block in range(block_count):
            for stage in range(Stage.BEFORE_TRIPS.value, Stage.AFTER_TRIPS.value + 1):
                _run_stage(program, inputs, registers, stage, row, block)
            for lane in range(LANE_COUNT):
                results[row, block, lane] = registers[program.result_register * LANE_COUNT + lane]
    exchange_float_mode(float_mode)
    return results


@njit(_nrt=False, error_model="numpy", no_cpython_wrapper=True)
def _run_stage(
    program: Program, inputs: Inputs, registers: Array, stage: int, row: int, block: int
) -> None:
    first_trip, end_trip = 0, 1
    if stage == Stage.TRIP.value:
        first_trip, end_trip = inputs.trip_ranges[row, 0], inputs.trip_ranges[row, 1]
    for trip in range(first_trip, end_trip):
        for index in range(program.starts[stage], program.starts[stage + 1]):
            instruction = program.instructions[index]
            opcode, source = instruction[0], instruction[2]
            target = LANE_COUNT * np.int64(instruction[1])
            if opcode < Opcode.LOAD_CONSTANT.value:
                _run_arithmetic(instruction, registers)
            elif opcode == Opcode.LOAD_FEATURE.value:
                _fill_register(registers, target, inputs.features[source, trip])
            elif opcode == Opcode.LOAD_DRAW.value:
                _fill_register(registers, target, inputs.draws[row, block, source])
            elif opcode == Opcode.LOAD_CONSTANT.value:
                _fill_register(registers, target, program.constants[source])
            elif opcode == Opcode.LOAD_PARAMETER.value:
                for lane in range(LANE_COUNT):
                    registers[target + lane] = inputs.parameters[source, lane]
            else:
                for lane in range(LANE_COUNT):
                    registers[target + lane] = inputs.resident_inputs[source, row, lane]


@_inline
def _run_arithmetic(instruction: NDArray[np.uint32], values: Array) -> None:
    opcode, target = instruction[0], LANE_COUNT * np.int64(instruction[1])
    a = LANE_COUNT * np.int64(instruction[2])
    b = LANE_COUNT * np.int64(instruction[3])
    c = LANE_COUNT * np.int64(instruction[4])
    if opcode == Opcode.ADD.value:
        for i in range(LANE_COUNT):
            values[target + i] = values[a + i] + values[b + i]
    elif opcode == Opcode.SUBTRACT.value:
        for i in range(LANE_COUNT):
            values[target + i] = values[a + i] - values[b + i]
    elif opcode == Opcode.MULTIPLY.value:
        for i in range(LANE_COUNT):
            values[target + i] = values[a + i] * values[b + i]
    elif opcode == Opcode.MULTIPLY_ADD.value:
        for i in range(LANE_COUNT):
            values[target + i] = values[a + i] * values[b + i] + values[c + i]
    elif opcode == Opcode.DIVIDE.value:
        for i in range(LANE_COUNT):
            values[target + i] = values[a + i] / values[b + i]
    elif opcode == Opcode.MAXIMUM.value:
        for i in range(LANE_COUNT):
            values[target + i] = _select(
                values[a + i] > values[b + i], values[a + i], values[b + i]
            )
    elif opcode == Opcode.SQRT.value:
        for i in range(LANE_COUNT):
            values[target + i] = np.sqrt(values[a + i])
    elif opcode == Opcode.EXP_DIFFERENCE.value:
        for i in range(LANE_COUNT):
            values[target + i] = compute_exponential(values[a + i] - values[b + i])
    elif opcode == Opcode.LOG.value:
        for i in range(LANE_COUNT):
            values[target + i] = _compute_logarithm(values[a + i])
    elif opcode == Opcode.SELECT.value:
        for i in range(LANE_COUNT):
            values[target + i] = _select(values[a + i] > 0, values[b + i], values[c + i])
    elif opcode == Opcode.ACCUMULATE.value:
        for i in range(LANE_COUNT):
            values[target + i] += values[b + i]
    else:
        _fill_register(values, target, 0.0)


@_inline
def _fill_register(registers: Array, start: int, value: float) -> None:
    for lane in range(LANE_COUNT):
        registers[start + lane] = value


@_inline
def _select(condition: bool, if_true: float, if_false: float) -> float:
    """Both values are evaluated before the call, so this compiles to a blend."""
    return if_true if condition else if_false


@_inline
def compute_exponential(exponent: float) -> float:
    """Return exp(exponent), with exponent limited to +-700. NaN is kept."""
    limited = _select(exponent < -_MAX_EXPONENT, -_MAX_EXPONENT, exponent)
    limited = _select(limited > _MAX_EXPONENT, _MAX_EXPONENT, limited)
    # Adding 1.5 * 2**52 rounds to an integer, and 1023 makes its low bits a float64 exponent.
    bias = 1.5 * 2**52 + 1023
    biased = limited * (1 / math.log(2)) + bias
    remainder, series = limited - (biased - bias) * math.log(2), _EXP_COEFFICIENTS[0]
    for coefficient in _EXP_COEFFICIENTS[1:]:
        series = series * remainder + coefficient
    return float(series * np.int64(np.float64(biased).view(np.int64) << 52).view(np.float64))


@_inline
def _compute_logarithm(value: float) -> float:
    """Return log(value), or NaN unless value is positive."""
    # value = mantissa * 2**exponent, with the mantissa in [sqrt(1/2), sqrt(2)).
    bits = np.float64(value).view(np.int64)
    exponent = (bits - _SQRT_HALF_BITS) >> 52
    mantissa = np.int64(bits - (exponent << 52)).view(np.float64)
    ratio, series = (mantissa - 1) / (mantissa + 1), _LOG_COEFFICIENTS[0]
    for coefficient in _LOG_COEFFICIENTS[1:]:
        series = series * (ratio * ratio) + coefficient
    return float(_select(value > 0, ratio * series + np.int32(exponent) * math.log(2), math.nan))
