"""Explicit SIMD for Numba: tiles of float32 vectors.

A tile is a fixed number of vectors that stay in registers, and a vector is a tile of one.
Arithmetic is elementwise, and a number or a vector is repeated to match the other operand. LLVM
lowers a vector to AVX-512, AVX2 or NEON, whichever the host has.
"""

import functools
import math
import operator
from collections.abc import Callable
from itertools import repeat
from typing import Any

from llvmlite import binding, ir
from numba import config, njit, types
from numba.core import cgutils
from numba.core.codegen import get_host_cpu_features
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

# These are the features in the cache's key. NUMBA_CPU_NAME=generic makes them an empty string.
CPU_FEATURES = get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES
HAS_AVX512 = "+avx512f" in CPU_FEATURES
LANE_COUNT = 16 if HAS_AVX512 else 8
# The square of this many vectors fits in the registers.
TILE_SIZE = 4 if HAS_AVX512 else 3

# Tiles are unrolled already, and loops over terms or alternatives are short. Unrolling them again
# costs more in prologues than it saves. LLVM has this switch for the whole process only.
binding.set_option("", "-unroll-runtime=false")

# Static types of values that exist only in compiled code.
Tile = Any
Vector = Any

# For functions that only compiled code calls. They are cached as part of their caller.
_OPTIONS = {"error_model": "numpy", "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
compile_function = njit(_nrt=False, **_OPTIONS)
# A call would pass a tile through memory.
inline_function = njit(_nrt=False, forceinline=True, **_OPTIONS)

FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_INTEGERS = ir.VectorType(ir.IntType(32), LANE_COUNT)
# A minimax fit to exp(x) on |x| <= log(2) / 2, with relative error 1.1e-7.
_EXP_COEFFICIENTS = (1.0, 1.0, 0.49999231, 0.16667114, 0.04189012, 0.00831252)
# Likewise for expm1(x) / x, with the first two derivatives of expm1 exact at 0.
_EXPM1_COEFFICIENTS = (1.0, 0.5, 0.16666577, 0.04166655, 0.00836314, 0.00139262)
# The x86 MXCSR register's default, with the flush-to-zero and denormals-are-zero flags.
FLUSH_SUBNORMALS = 0x1F80 | 0x8040


class TileType(types.Type):  # type: ignore[misc]
    def __init__(self, count: int) -> None:
        self.count = count
        super().__init__(f"Tile{count}")


@register_model(TileType)
class _TileModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, tile_type: TileType) -> None:
        super().__init__(manager, tile_type, ir.ArrayType(FLOATS, tile_type.count))


def emit_call(builder: Any, name: str, *arguments: Any, result_type: Any = FLOATS) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, arguments)


def _emit_intrinsic(builder: Any, name: str, *vectors: Any) -> Any:
    return emit_call(builder, f"llvm.{name}.v{LANE_COUNT}f32", *vectors)


def _emit_fma(builder: Any, left: Any, right: Any, addend: Any) -> Any:
    return _emit_intrinsic(builder, "fmuladd", left, right, addend)


def _emit_selection(builder: Any, left: Any, right: Any, if_greater: Any, otherwise: Any) -> Any:
    return builder.select(builder.fcmp_ordered(">", left, right), if_greater, otherwise)


def _emit_maximum(builder: Any, left: Any, right: Any) -> Any:
    return _emit_selection(builder, left, right, left, right)


def _emit_polynomial(builder: Any, argument: Any, coefficients: tuple[float, ...]) -> Any:
    result = FLOATS(coefficients[-1])
    for coefficient in reversed(coefficients[:-1]):
        result = _emit_fma(builder, result, argument, FLOATS(coefficient))
    return result


def _emit_range_reduction(builder: Any, value: Any) -> tuple[Any, Any]:
    """Return remainder and power, with exp(value) = exp(remainder) * power."""
    value = _emit_selection(builder, FLOATS(-88.0), value, FLOATS(-88.0), value)
    # Adding 1.5 * 2**23 rounds to an integer, and 127 makes its low bits a float32 exponent.
    bias = FLOATS(1.5 * 2**23 + 127)
    biased = _emit_fma(builder, value, FLOATS(1 / math.log(2)), bias)
    remainder = _emit_fma(builder, builder.fsub(biased, bias), FLOATS(-math.log(2)), value)
    power = builder.bitcast(builder.shl(builder.bitcast(biased, _INTEGERS), _INTEGERS(23)), FLOATS)
    return remainder, power


def _emit_exp(builder: Any, value: Any) -> Any:
    remainder, power = _emit_range_reduction(builder, value)
    return builder.fmul(_emit_polynomial(builder, remainder, _EXP_COEFFICIENTS), power)


def _emit_expm1(builder: Any, value: Any) -> Any:
    remainder, power = _emit_range_reduction(builder, value)
    ratio = _emit_polynomial(builder, remainder, _EXPM1_COEFFICIENTS)
    addend = builder.fsub(power, FLOATS(1.0))
    return _emit_fma(builder, builder.fmul(remainder, power), ratio, addend)


def _emit_log(builder: Any, value: Any, excess: Any = None) -> Any:
    # value = mantissa * 2**exponent, with the mantissa in [sqrt(1/2), sqrt(2)).
    bits = builder.bitcast(value, _INTEGERS)
    exponent = builder.ashr(builder.sub(bits, _INTEGERS(0x3F3504F3)), _INTEGERS(23))
    mantissa = builder.bitcast(builder.sub(bits, builder.shl(exponent, _INTEGERS(23))), FLOATS)
    numerator = builder.fsub(mantissa, FLOATS(1.0))
    if excess is not None:
        is_near_one = builder.icmp_signed("==", exponent, _INTEGERS(0))
        numerator = builder.select(is_near_one, excess, numerator)
    ratio = builder.fdiv(numerator, builder.fadd(mantissa, FLOATS(1.0)))
    series = _emit_polynomial(
        builder, builder.fmul(ratio, ratio), (2.0, 2 / 3, 2 / 5, 2 / 7, 2 / 9)
    )
    logarithm = builder.fmul(ratio, series)
    return _emit_fma(builder, builder.sitofp(exponent, FLOATS), FLOATS(math.log(2)), logarithm)


def _emit_xor(builder: Any, left: Any, right: Any) -> Any:
    bits = builder.xor(builder.bitcast(left, _INTEGERS), builder.bitcast(right, _INTEGERS))
    return builder.bitcast(bits, FLOATS)


def emit_transposition(builder: Any, vectors: list[Any]) -> list[Any]:
    """Transpose a square of LANE_COUNT vectors, by interleaving its two halves repeatedly."""
    half = LANE_COUNT // 2
    lanes = [lane // 2 + lane % 2 * LANE_COUNT for lane in range(2 * LANE_COUNT)]
    for _ in range(half.bit_length()):
        vectors = [
            builder.shuffle_vector(vectors[index], vectors[half + index], _INTEGERS(mask))
            for index in range(half)
            for mask in (lanes[:LANE_COUNT], lanes[LANE_COUNT:])
        ]
    return vectors


def emit_vector(context: Any, builder: Any, value: Any, value_type: Any, index: int) -> Any:
    """Return vector `index` of a tile, or a number in every lane."""
    if isinstance(value_type, TileType):
        return builder.extract_value(value, index % value_type.count)
    scalar = context.cast(builder, value, value_type, types.float32)
    vector = builder.insert_element(FLOATS(ir.Undefined), scalar, ir.IntType(32)(0))
    return builder.shuffle_vector(vector, vector, _INTEGERS(0))


def _get_result_type(*operand_types: Any) -> Any:
    counts = [operand.count for operand in operand_types if isinstance(operand, TileType)]
    return TileType(max(counts)) if counts else None


class _VectorGroup(list[Any]):
    type = FLOATS


class _InterleavingBuilder:
    """Emits each instruction for a whole `_VectorGroup` before the next instruction.

    LLVM keeps that order, in which the processor overlaps the latencies of a long formula.
    """

    def __init__(self, builder: Any) -> None:
        self._builder, self.module = builder, builder.module

    def call(self, function: Any, arguments: Any) -> Any:
        return self._emit(lambda *items: self._builder.call(function, items), *arguments)

    def __getattr__(self, name: str) -> Any:
        return functools.partial(self._emit, getattr(self._builder, name))

    @staticmethod
    def _emit(emit: Callable[..., Any], *arguments: Any, **options: Any) -> _VectorGroup:
        groups = [item if isinstance(item, _VectorGroup) else repeat(item) for item in arguments]
        return _VectorGroup(emit(*items, **options) for items in zip(*groups, strict=False))


def _lower_elementwise(emit: Callable[..., Any]) -> Callable[..., Any]:
    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        indexes, vectors = range(signature.return_type.count), []
        for start in indexes[::TILE_SIZE]:
            group = indexes[start : start + TILE_SIZE]
            operands = [
                _VectorGroup(emit_vector(context, builder, *operand, index) for index in group)
                for operand in zip(arguments, signature.args, strict=True)
            ]
            vectors += emit(_InterleavingBuilder(builder), *operands)
        return cgutils.pack_array(builder, vectors)

    return lower


def _define_function(emit: Callable[..., Any]) -> Any:
    def define(_: Any, *operands: Any) -> Any:
        result_type = _get_result_type(*operands)

        def lower(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
            values = cgutils.unpack_tuple(builder, arguments[0], len(operands))
            return _lower_elementwise(emit)(context, builder, result_type(*operands), values)

        return result_type(types.StarArgTuple.from_types(operands)), lower

    return intrinsic(define)


def _define_operator(instruction: str, *functions: Any) -> None:
    lower = _lower_elementwise(
        lambda builder, left, right: getattr(builder, instruction)(left, right, flags=["contract"])
    )
    for function in functions:
        type_callable(function)(lambda _: lambda left, right: _get_result_type(left, right))
        lower_builtin(function, TileType, TileType)(lower)
        lower_builtin(function, TileType, types.Number)(lower)
        lower_builtin(function, types.Number, TileType)(lower)


_define_operator("fadd", operator.add, operator.iadd)
_define_operator("fsub", operator.sub, operator.isub)
_define_operator("fmul", operator.mul, operator.imul)
_define_operator("fdiv", operator.truediv, operator.itruediv)

# select_greater(left, right, if_greater, otherwise); a comparison with NaN is false.
select_greater = _define_function(_emit_selection)
# Both return their second operand if either is NaN.
maximum = _define_function(_emit_maximum)
minimum = _define_function(lambda builder, x, y: _emit_selection(builder, y, x, x, y))
absolute = _define_function(lambda builder, x: _emit_intrinsic(builder, "fabs", x))
sqrt = _define_function(lambda builder, x: _emit_intrinsic(builder, "sqrt", x))
# Valid for positive, finite x.
log = _define_function(_emit_log)
# log_near_one(x, x - 1) is log(x), with the relative precision of its second argument.
log_near_one = _define_function(_emit_log)
# Valid for x < 87; exactly 0 below -88.
exp = _define_function(_emit_exp)
expm1 = _define_function(_emit_expm1)
xor_bits = _define_function(_emit_xor)


@inline_function
def log1p(value: Tile) -> Tile:
    return log_near_one(1 + value, value)


@inline_function
def clip(value: Tile, lower: float, upper: float) -> Tile:
    """NaN becomes upper."""
    return maximum(minimum(value, upper), lower)


@intrinsic(prefer_literal=True)
def fill_tile(_: Any, value: Any, count: Any) -> Any:
    """Return count vectors with value in every lane; count is a constant."""
    if not isinstance(count, types.IntegerLiteral):
        return None
    lower = _lower_elementwise(lambda builder, vector, _: vector)
    return TileType(count.literal_value)(types.float32, count), lower


@intrinsic
def multiply_outer(_: Any, left: Any, right: Any) -> Any:
    """Return the products of each vector of left with each vector of right, in row-major order."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        rows, columns = (cgutils.unpack_tuple(builder, argument) for argument in arguments)
        products = [builder.fmul(x, y, flags=["contract"]) for x in rows for y in columns]
        return cgutils.pack_array(builder, products)

    return TileType(left.count * right.count)(left, right), lower


def _define_fold(emit: Callable[..., Any], result_count: int) -> Any:
    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vectors = cgutils.unpack_tuple(builder, arguments[0])
        # Independent chains overlap their latencies.
        chain_count = math.ceil(len(vectors) / TILE_SIZE) if result_count == 1 else result_count
        for count in (chain_count, result_count):
            for index in range(count, len(vectors)):
                vectors[index % count] = emit(builder, vectors[index % count], vectors[index])
            del vectors[count:]
        return cgutils.pack_array(builder, vectors)

    return intrinsic(lambda _, tile: (TileType(result_count)(tile), lower))


def _emit_sum(builder: Any, left: Any, right: Any) -> Any:
    return builder.fadd(left, right, flags=["contract"])


# Combine a tile's vectors into one, lane by lane.
add_vectors = _define_fold(_emit_sum, 1)
multiply_vectors = _define_fold(lambda builder, x, y: builder.fmul(x, y), 1)
# The product of (1 + x), minus 1.
compound_vectors = _define_fold(
    lambda builder, x, y: _emit_fma(builder, x, y, builder.fadd(x, y)), 1
)
# Combine the tiles that `load_tiles` has concatenated.
add_tiles = _define_fold(_emit_sum, TILE_SIZE)
maximize_tiles = _define_fold(_emit_maximum, TILE_SIZE)


@intrinsic
def sum_lane_groups(_: Any, vector: Any, group_size: Any) -> Any:
    """Give each lane the sum over its group of group_size adjacent lanes, a power of 2."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        total, size = builder.extract_value(arguments[0], 0), arguments[1]
        for distance in (2**power for power in range(LANE_COUNT.bit_length() - 1)):
            partners = _INTEGERS([lane ^ distance for lane in range(LANE_COUNT)])
            sums = builder.fadd(total, builder.shuffle_vector(total, total, partners))
            total = builder.select(builder.icmp_signed(">", size, size.type(distance)), sums, total)
        return cgutils.pack_array(builder, [total])

    return TileType(1)(TileType(1), types.intp), lower


@intrinsic
def exchange_float_mode(_: Any, mode: Any) -> Any:
    """Set this thread's MXCSR register and return its previous value; no effect outside x86."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        previous, new = (cgutils.alloca_once_value(builder, arguments[0]) for _ in range(2))
        if binding.get_process_triple().startswith("x86_64"):
            emit_call(builder, "llvm.x86.sse.stmxcsr", previous, result_type=ir.VoidType())
            emit_call(builder, "llvm.x86.sse.ldmxcsr", new, result_type=ir.VoidType())
        return builder.load(previous)

    return types.int32(types.int32), lower
