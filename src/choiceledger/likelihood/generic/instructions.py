"""Writes the LLVM instructions of each `Opcode`, on vectors of float64 lanes.

No instruction turns a vector into a number, and `exp` and `log` are polynomials, so no value can
change a branch, an address or the time.
"""

import math
import struct
from collections.abc import Callable

import numpy as np
from numpy.polynomial import Chebyshev, Polynomial

from choiceledger.model.families.graph import Opcode
from choiceledger.model.formulas import Array

LANE_COUNT = 8
FLOATS, _INTEGERS = f"<{LANE_COUNT} x double>", f"<{LANE_COUNT} x i64>"
_MAX_EXPONENT = 700.0
_SQRT_HALF_BITS = int(np.float64(math.sqrt(0.5)).view(np.int64))
# Adding 1.5 * 2**52 rounds to an integer, and leaves it in the low bits.
_ROUNDING_BIAS = 1.5 * 2**52
DECLARATIONS = f"""
declare {FLOATS} @llvm.sqrt.v{LANE_COUNT}f64({FLOATS})
declare {FLOATS} @llvm.fmuladd.v{LANE_COUNT}f64({FLOATS}, {FLOATS}, {FLOATS})"""

# The name of a vector, or a number in every lane.
Vector = str | float


def _fit_polynomial(function: Callable[[Array], Array], degree: int, *domain: float) -> list[float]:
    """Return an interpolant's coefficients in ascending order. Those below err by under 1e-12."""
    series = Chebyshev.interpolate(function, degree, domain)
    return [float(item) for item in series.convert(kind=Polynomial).coef]


# expm1(x) / x. So exp(0) is exactly 1, as is the probability of an alternative without a rival.
_EXPM1_COEFFICIENTS = _fit_polynomial(
    lambda x: np.expm1(x) / x, 9, -math.log(2) / 2, math.log(2) / 2
)
# log((1 + s) / (1 - s)) / s, by the powers of s * s, for (1 + s) / (1 - s) up to sqrt(2).
_LOG_COEFFICIENTS = _fit_polynomial(lambda x: 2 * np.arctanh(np.sqrt(x)) / np.sqrt(x), 5, 0, 0.03)


class InstructionWriter:
    """Appends to lines. Each method returns the name of its result, which begins with prefix."""

    def __init__(self, prefix: str) -> None:
        self._prefix, self.lines = prefix, list[str]()

    def write_line(self, template: str, *operands: Vector) -> str:
        name = f"%{self._prefix}.{len(self.lines)}"
        self.lines.append(f"{name} = {template.format(*map(format_vector, operands))}")
        return name

    def load_vector(self, array: str, index: int | str) -> str:
        address = self.write_line(f"getelementptr {FLOATS}, ptr {array}, i64 {index}")
        return self.write_line(f"load {FLOATS}, ptr {address}, align 8")

    def store_vector(self, vector: Vector, array: str, index: int | str) -> None:
        address = self.write_line(f"getelementptr {FLOATS}, ptr {array}, i64 {index}")
        self.lines.append(f"store {FLOATS} {format_vector(vector)}, ptr {address}, align 8")

    def broadcast_number(self, array: str, index: int) -> str:
        address = self.write_line(f"getelementptr double, ptr {array}, i64 {index}")
        number = self.write_line(f"load double, ptr {address}")
        vector = self.write_line(f"insertelement {FLOATS} poison, double {number}, i64 0")
        lanes = f"<{LANE_COUNT} x i32> zeroinitializer"
        return self.write_line(f"shufflevector {FLOATS} {vector}, {FLOATS} poison, {lanes}")

    def write_operation(self, opcode: Opcode, *operands: Vector) -> str:
        match opcode, *operands:
            case Opcode.ADD | Opcode.SUBTRACT | Opcode.MULTIPLY | Opcode.DIVIDE, _, _:
                name = opcode.name[:3].lower()
                return self.write_line(f"f{name} contract {FLOATS} {{}}, {{}}", *operands)
            case Opcode.MAXIMUM | Opcode.SHIFT, left, right:
                return self._select(left, right, left, right)
            case Opcode.SELECT, condition, if_positive, otherwise:
                return self._select(condition, 0.0, if_positive, otherwise)
            case Opcode.SQRT, value:
                return self._call_intrinsic("sqrt", value)
            case Opcode.EXP | Opcode.EXPM1, value:
                value = self._select(value, _MAX_EXPONENT, _MAX_EXPONENT, value)
                return self._write_exp(value, opcode == Opcode.EXPM1)
            case Opcode.EXP_NEGATIVE, value:
                return self._write_exp(value, False)
            case Opcode.LOG, value:
                return self._select(value, 0.0, self._write_log(value), math.nan)
        raise AssertionError(f"{opcode!r} has no instruction for {len(operands)} operands")

    def _select(self, left: Vector, right: Vector, if_greater: Vector, otherwise: Vector) -> str:
        """A comparison with NaN is false."""
        flags = self.write_line(f"fcmp ogt {FLOATS} {{}}, {{}}", left, right)
        template = f"select <{LANE_COUNT} x i1> {{}}, {FLOATS} {{}}, {FLOATS} {{}}"
        return self.write_line(template, flags, if_greater, otherwise)

    def _multiply_add(self, left: Vector, right: Vector, addend: Vector) -> str:
        return self._call_intrinsic("fmuladd", left, right, addend)

    def _call_intrinsic(self, name: str, *operands: Vector) -> str:
        arguments = ", ".join([f"{FLOATS} {{}}"] * len(operands))
        return self.write_line(
            f"call {FLOATS} @llvm.{name}.v{LANE_COUNT}f64({arguments})", *operands
        )

    def _write_polynomial(self, argument: str, coefficients: list[float]) -> Vector:
        """Horner's rule in the square of argument halves the chain of dependent instructions."""
        square = self.write_operation(Opcode.MULTIPLY, argument, argument)
        result, *others = (
            self._multiply_add(argument, coefficients[index + 1], coefficients[index])
            for index in reversed(range(0, len(coefficients), 2))
        )
        for term in others:
            result = self._multiply_add(result, square, term)
        return result

    def _write_exp(self, value: Vector, subtracts_one: bool) -> str:
        """value is at most _MAX_EXPONENT, or NaN."""
        value, bias = (
            self._select(-_MAX_EXPONENT, value, -_MAX_EXPONENT, value),
            _ROUNDING_BIAS + 1023,
        )
        biased = self._multiply_add(value, 1 / math.log(2), bias)
        exponent = self.write_operation(Opcode.SUBTRACT, biased, bias)
        remainder = self._multiply_add(exponent, -math.log(2), value)
        power = self._apply_to_bits(biased, "shl {} {}, splat (i64 52)")
        addend = self.write_operation(Opcode.SUBTRACT, power, 1.0) if subtracts_one else power
        factor = self.write_operation(Opcode.MULTIPLY, remainder, power)
        return self._multiply_add(
            self._write_polynomial(remainder, _EXPM1_COEFFICIENTS), factor, addend
        )

    def _write_log(self, value: Vector) -> str:
        """Split a positive value into mantissa * 2**exponent, with a mantissa near 1."""
        shifted = self._apply_to_bits(
            value, f"add {{}} {{}}, splat (i64 {(1023 << 52) - _SQRT_HALF_BITS})"
        )
        mantissa = self._apply_to_bits(
            shifted,
            f"and {{}} {{}}, splat (i64 {2**52 - 1})",
            f"add {{}} {{}}, splat (i64 {_SQRT_HALF_BITS})",
        )
        biased = self._apply_to_bits(
            shifted, "lshr {} {}, splat (i64 52)", f"or {{}} {{}}, splat (i64 {1075 << 52})"
        )
        exponent = self.write_operation(Opcode.SUBTRACT, biased, 2.0**52 + 1023)
        ratio = self.write_operation(
            Opcode.DIVIDE,
            self.write_operation(Opcode.SUBTRACT, mantissa, 1.0),
            self.write_operation(Opcode.ADD, mantissa, 1.0),
        )
        square = self.write_operation(Opcode.MULTIPLY, ratio, ratio)
        series = self._write_polynomial(square, _LOG_COEFFICIENTS)
        addend = self.write_operation(Opcode.MULTIPLY, exponent, math.log(2))
        return self._multiply_add(ratio, series, addend)

    def _apply_to_bits(self, value: Vector, *templates: str) -> str:
        bits = self.write_line(f"bitcast {FLOATS} {{}} to {_INTEGERS}", value)
        for template in templates:
            bits = self.write_line(template, _INTEGERS, bits)
        return self.write_line(f"bitcast {_INTEGERS} {{}} to {FLOATS}", bits)


def format_vector(vector: Vector) -> str:
    if isinstance(vector, str):
        return vector
    return f"splat (double 0x{struct.pack('>d', vector).hex()})"
