"""The machine code of each `Opcode`, as operations on one LLVM vector of float64 lanes.

LLVM splits that vector into those of the host. No operation turns it into a number, and `exp` and
`log` are polynomials, so no value can change a branch, an address or the time.
"""

import math
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.polynomial import Chebyshev, Polynomial

from choiceledger.likelihood.kernel.simd import HAS_AVX512
from choiceledger.model.families.graph import Opcode
from choiceledger.model.formulas import Array

# A value is 8 of the processor's vectors. More would not stay in the 16 registers of AVX2.
LANE_COUNT = 64 if HAS_AVX512 else 32
# This many adjacent lanes always work on one trip.
GROUP_SIZE = LANE_COUNT // 8

_FLOATS = ir.VectorType(ir.DoubleType(), LANE_COUNT)
_INTEGERS = ir.VectorType(ir.IntType(64), LANE_COUNT)
_FIELD_COUNT = 6
_MAX_EXPONENT = 700.0
_SQRT_HALF_BITS = int(np.float64(math.sqrt(0.5)).view(np.int64))


def _fit_polynomial(function: Callable[[Array], Array], degree: int, *domain: float) -> list[float]:
    """Return an interpolant's coefficients in ascending order. Those below err by under 1e-12."""
    series = Chebyshev.interpolate(function, degree, domain)
    return [float(item) for item in series.convert(kind=Polynomial).coef]


# exp(0) is exactly 1, so an alternative without a rival has a probability of exactly 1.
_EXP_COEFFICIENTS = [1.0, *_fit_polynomial(np.exp, 9, -math.log(2) / 2, math.log(2) / 2)[1:]]
# expm1(x) / x, likewise.
_EXPM1_COEFFICIENTS = _fit_polynomial(
    lambda x: np.expm1(x) / x, 9, -math.log(2) / 2, math.log(2) / 2
)
# log((1 + s) / (1 - s)) / s, by the powers of s * s, for |s| <= 1 / 3.
_LOG_COEFFICIENTS = _fit_polynomial(lambda x: 2 * np.arctanh(np.sqrt(x)) / np.sqrt(x), 7, 0, 1 / 9)


def _emit_intrinsic(builder: Any, name: str, *vectors: Any) -> Any:
    function_type = ir.FunctionType(_FLOATS, [_FLOATS] * len(vectors))
    name = f"llvm.{name}.v{LANE_COUNT}f64"
    return builder.call(
        cgutils.get_or_insert_function(builder.module, function_type, name), vectors
    )


def _emit_fma(builder: Any, *vectors: Any) -> Any:
    return _emit_intrinsic(builder, "fmuladd", *vectors)


def _emit_maximum(builder: Any, left: Any, right: Any) -> Any:
    """The result is right if either is NaN, as for `_emit_minimum`."""
    return builder.select(builder.fcmp_ordered(">", left, right), left, right)


def _emit_minimum(builder: Any, left: Any, right: Any) -> Any:
    return builder.select(builder.fcmp_ordered("<", left, right), left, right)


def _emit_selection(builder: Any, condition: Any, if_positive: Any, otherwise: Any) -> Any:
    is_positive = builder.fcmp_ordered(">", condition, _FLOATS(0.0))
    return builder.select(is_positive, if_positive, otherwise)


def _emit_polynomial(builder: Any, argument: Any, coefficients: list[float]) -> Any:
    result = _FLOATS(coefficients[-1])
    for coefficient in reversed(coefficients[:-1]):
        result = _emit_fma(builder, result, argument, _FLOATS(coefficient))
    return result


def _emit_range_reduction(builder: Any, exponent: Any, sign: float) -> tuple[Any, Any]:
    """Return remainder and power, with exp(sign * exponent) = exp(sign * remainder) * power."""
    # Adding 1.5 * 2**52 rounds to an integer, and 1023 makes its low bits a float64 exponent.
    bias = _FLOATS(1.5 * 2**52 + 1023)
    biased = _emit_fma(builder, exponent, _FLOATS(sign / math.log(2)), bias)
    remainder = _emit_fma(
        builder, builder.fsub(biased, bias), _FLOATS(-sign * math.log(2)), exponent
    )
    power = builder.bitcast(builder.shl(builder.bitcast(biased, _INTEGERS), _INTEGERS(52)), _FLOATS)
    return remainder, power


def _emit_exp(builder: Any, exponent: Any, sign: float = 1.0) -> Any:
    """Return exp(sign * exponent), for an exponent within _MAX_EXPONENT of zero, or NaN."""
    remainder, power = _emit_range_reduction(builder, exponent, sign)
    coefficients = [item * sign**order for order, item in enumerate(_EXP_COEFFICIENTS)]
    return builder.fmul(_emit_polynomial(builder, remainder, coefficients), power)


def _emit_bounded(builder: Any, exponent: Any) -> Any:
    exponent = _emit_minimum(builder, _FLOATS(_MAX_EXPONENT), exponent)
    return _emit_maximum(builder, _FLOATS(-_MAX_EXPONENT), exponent)


def _emit_exp_difference(builder: Any, left: Any, right: Any) -> Any:
    return _emit_exp(builder, _emit_bounded(builder, builder.fsub(left, right)))


def _emit_expm1(builder: Any, exponent: Any) -> Any:
    remainder, power = _emit_range_reduction(builder, _emit_bounded(builder, exponent), 1.0)
    excess = builder.fmul(remainder, _emit_polynomial(builder, remainder, _EXPM1_COEFFICIENTS))
    return _emit_fma(builder, excess, power, builder.fsub(power, _FLOATS(1.0)))


def _emit_log1p(builder: Any, value: Any, addend: Any) -> Any:
    """Return log(1 + value) + addend, for a value from -1 / 2 to 1."""
    ratio = builder.fdiv(value, builder.fadd(value, _FLOATS(2.0)))
    series = _emit_polynomial(builder, builder.fmul(ratio, ratio), _LOG_COEFFICIENTS)
    return _emit_fma(builder, ratio, series, addend)


def _emit_log(builder: Any, value: Any) -> Any:
    """Return NaN unless value is positive."""
    # value = mantissa * 2**exponent, with the mantissa in [sqrt(1/2), sqrt(2)).
    bits = builder.bitcast(value, _INTEGERS)
    exponent = builder.ashr(builder.sub(bits, _INTEGERS(_SQRT_HALF_BITS)), _INTEGERS(52))
    mantissa = builder.bitcast(builder.sub(bits, builder.shl(exponent, _INTEGERS(52))), _FLOATS)
    exponent = builder.sitofp(
        builder.trunc(exponent, ir.VectorType(ir.IntType(32), LANE_COUNT)), _FLOATS
    )
    addend = builder.fmul(exponent, _FLOATS(math.log(2)))
    logarithm = _emit_log1p(builder, builder.fsub(mantissa, _FLOATS(1.0)), addend)
    return _emit_selection(builder, value, logarithm, _FLOATS(math.nan))


def _emit_logaddexp(builder: Any, left: Any, right: Any) -> Any:
    distance = _emit_intrinsic(builder, "fabs", builder.fsub(left, right))
    ratio = _emit_exp(builder, _emit_minimum(builder, _FLOATS(_MAX_EXPONENT), distance), -1.0)
    return _emit_log1p(builder, ratio, _emit_maximum(builder, left, right))


# Each opcode's operands, as the registers a, b, c or the feature f, and its emitter.
_EMITTERS: dict[Opcode, tuple[str, Callable[..., Any]]] = {
    Opcode.ADD: ("ab", ir.IRBuilder.fadd),
    Opcode.SUBTRACT: ("ab", ir.IRBuilder.fsub),
    Opcode.MULTIPLY: ("ab", ir.IRBuilder.fmul),
    Opcode.DIVIDE: ("ab", ir.IRBuilder.fdiv),
    Opcode.MAXIMUM: ("ab", _emit_maximum),
    Opcode.SQRT: ("a", lambda builder, a: _emit_intrinsic(builder, "sqrt", a)),
    Opcode.EXP_DIFFERENCE: ("ab", _emit_exp_difference),
    Opcode.EXPM1: ("a", _emit_expm1),
    Opcode.LOG: ("a", _emit_log),
    Opcode.LOGADDEXP: ("ab", _emit_logaddexp),
    Opcode.SELECT: ("abc", _emit_selection),
    Opcode.CLEAR: ("", lambda _: _FLOATS(0.0)),
    Opcode.LOAD_FEATURE: ("f", lambda _, feature: feature),
    Opcode.MULTIPLY_ADD: ("abc", _emit_fma),
    Opcode.MULTIPLY_FEATURE: ("af", ir.IRBuilder.fmul),
    Opcode.MULTIPLY_FEATURE_ADD: ("afb", _emit_fma),
}


def _emit_features(builder: Any, rows: list[Any], index: Any) -> Any:
    """Return feature number index of each row, in that row's group of lanes."""
    if len(rows) == 1:
        value = builder.load(builder.gep(rows[0], [index]))
        left = right = builder.insert_element(
            ir.VectorType(value.type, 1)(None), value, index.type(0)
        )
        lanes = [0] * GROUP_SIZE
    else:
        half = len(rows) // 2
        left, right = (_emit_features(builder, part, index) for part in (rows[:half], rows[half:]))
        lanes = list(range(len(rows) * GROUP_SIZE))
    return builder.shuffle_vector(left, right, ir.VectorType(ir.IntType(32), len(lanes))(lanes))


@intrinsic
def prefetch_element(_: Any, values: Any, index: Any) -> Any:
    """Start to load values.flat[index] into the cache. index may be out of bounds."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        operands = [builder.gep(data, arguments[1:]), *map(ir.IntType(32), (0, 2, 1))]
        function_type = ir.FunctionType(ir.VoidType(), [item.type for item in operands])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        builder.call(function, operands)
        return context.get_dummy_value()

    return types.void(values, types.int64), lower


@intrinsic
def run_instruction(_: Any, instruction: Any, registers: Any, features: Any, trips: Any) -> Any:
    """Run an instruction of `_EMITTERS` and those that continue its sum, and return their number.

    trips is a tuple of each group's row of features.
    """

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        fields, values, table = (
            context.make_array(item)(context, builder, argument)
            for item, argument in zip(signature.args[:3], arguments, strict=False)
        )

        def load_field(offset: Any, position: int) -> Any:
            start = builder.mul(offset, offset.type(_FIELD_COUNT))
            pointer = builder.gep(fields.data, [builder.add(start, offset.type(position))])
            return builder.zext(builder.load(pointer), offset.type)

        def locate_register(offset: Any, position: int) -> Any:
            pointer = builder.bitcast(values.data, _FLOATS.as_pointer())
            return builder.gep(pointer, [load_field(offset, position)])

        def load_operands(offset: Any, names: str, rows: list[Any]) -> Iterator[Any]:
            for name in names:
                if name == "f":
                    yield _emit_features(builder, rows, load_field(offset, 2))
                else:
                    yield builder.load(locate_register(offset, 3 + "abc".index(name)), align=64)

        width = builder.extract_value(table.shape, 1)
        indexes = cgutils.unpack_tuple(builder, arguments[3])
        rows = [builder.gep(table.data, [builder.mul(index, width)]) for index in indexes]
        zero, one = ir.IntType(64)(0), ir.IntType(64)(1)
        result, count = (
            cgutils.alloca_once(builder, _FLOATS),
            cgutils.alloca_once_value(builder, one),
        )
        test, continuation, end = (builder.append_basic_block() for _ in range(3))
        switch = builder.switch(load_field(zero, 0), invalid := builder.append_basic_block())
        for opcode, (names, emit) in _EMITTERS.items():
            builder.position_at_end(block := builder.append_basic_block())
            switch.add_case(opcode.value, block)
            builder.store(emit(builder, *load_operands(zero, names, rows)), result)
            builder.branch(test)
        builder.position_at_end(invalid)
        builder.unreachable()
        builder.position_at_end(test)
        offset = builder.load(count)
        opcode = load_field(offset, 0)
        is_continued = builder.icmp_unsigned("==", opcode, opcode.type(Opcode.CONTINUE_SUM.value))
        builder.cbranch(is_continued, continuation, end)
        builder.position_at_end(continuation)
        # If all groups work on one trip, one load of the feature serves them.
        with builder.if_else(builder.icmp_signed("==", indexes[0], indexes[-1])) as branches:
            for branch, sources in zip(branches, (rows[:1] * len(rows), rows), strict=True):
                with branch:
                    operands = load_operands(offset, "af", sources)
                    builder.store(_emit_fma(builder, *operands, builder.load(result)), result)
        builder.store(builder.add(offset, one), count)
        builder.branch(test)
        builder.position_at_end(end)
        builder.store(builder.load(result), locate_register(builder.sub(offset, one), 1), align=64)
        return offset

    return types.int64(instruction, registers, features, trips), lower
