"""Explicit SIMD for Numba: tiles of 16-lane float32 vectors, and raw pointers.

A tile is a fixed number of vectors that stay in registers. Arithmetic is elementwise; a number or a
shorter tile is tiled to match the other operand. LLVM lowers a vector to AVX-512, AVX2 or
NEON, whichever the host has. Nothing here checks bounds.
"""

import math
import operator
from collections.abc import Callable
from typing import Any

from llvmlite import binding, ir
from numba import config, njit, types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

LANE_COUNT = 16
# With AVX-512 the registers hold 32 vectors; with AVX2 or NEON, 8.
HAS_AVX512 = "+avx512f" in (config.CPU_FEATURES or binding.get_host_cpu_features().flatten())

# Tiles are unrolled already, and loops over terms or alternatives are short. Unrolling them again
# costs more in prologues than it saves. LLVM has this switch for the whole process only.
binding.set_option("", "-unroll-runtime=false")

# Static types of values that exist only in compiled code.
Tile = Any
Pointer = Any

# For functions that only compiled code calls. They are cached as part of their caller.
_OPTIONS = {"error_model": "numpy", "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
compile_function = njit(**_OPTIONS)
# A call would pass tiles through memory, so functions that take or return one are inlined.
inline_function = njit(forceinline=True, **_OPTIONS)

_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_INTEGERS = ir.VectorType(ir.IntType(32), LANE_COUNT)
# A minimax fit to exp(x) on |x| <= log(2) / 2, with relative error 1.1e-7.
_EXP_COEFFICIENTS = (1.0, 1.0, 0.49999231, 0.16667114, 0.04189012, 0.00831252)


class _TileType(types.Type):  # type: ignore[misc]
    def __init__(self, count: int) -> None:
        self.count = count
        super().__init__(f"Tile{count}")


@register_model(_TileType)
class _TileModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, tile_type: _TileType) -> None:
        super().__init__(manager, tile_type, ir.ArrayType(_FLOATS, tile_type.count))


def _emit_splat(builder: Any, scalar: Any) -> Any:
    vector = builder.insert_element(_FLOATS(ir.Undefined), scalar, ir.IntType(32)(0))
    return builder.shuffle_vector(vector, vector, _INTEGERS(0))


def _emit_call(builder: Any, name: str, result_type: Any, *arguments: Any, **options: Any) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, arguments, **options)


def _emit_address(builder: Any, pointer: Any, stride: Any, index: int) -> Any:
    return builder.gep(pointer, [builder.mul(stride, stride.type(index))])


def _emit_fma(builder: Any, left: Any, right: Any, addend: Any) -> Any:
    return _emit_call(builder, "llvm.fmuladd.v16f32", _FLOATS, left, right, addend)


def _emit_maximum(builder: Any, left: Any, right: Any) -> Any:
    return builder.select(builder.fcmp_ordered(">", left, right), left, right)


def _emit_minimum(builder: Any, left: Any, right: Any) -> Any:
    return builder.select(builder.fcmp_ordered("<", left, right), left, right)


def _emit_polynomial(builder: Any, argument: Any, coefficients: tuple[float, ...]) -> Any:
    result = _FLOATS(coefficients[-1])
    for coefficient in reversed(coefficients[:-1]):
        result = _emit_fma(builder, result, argument, _FLOATS(coefficient))
    return result


def _emit_exp(builder: Any, value: Any) -> Any:
    # Adding 1.5 * 2**23 rounds to an integer, and 127 makes its low bits a float32 exponent.
    bias = _FLOATS(1.5 * 2**23 + 127)
    biased = _emit_fma(builder, value, _FLOATS(1 / math.log(2)), bias)
    remainder = _emit_fma(builder, builder.fsub(biased, bias), _FLOATS(-math.log(2)), value)
    power = builder.bitcast(builder.shl(builder.bitcast(biased, _INTEGERS), _INTEGERS(23)), _FLOATS)
    return builder.fmul(_emit_polynomial(builder, remainder, _EXP_COEFFICIENTS), power)


def _emit_exp2(builder: Any, value: Any) -> Any:
    # In base 2 the range reduction and the scaling need no multiplier, which is the busiest unit.
    bias = _FLOATS(1.5 * 2**23)
    biased = builder.fadd(value, bias)
    remainder = builder.fsub(value, builder.fsub(biased, bias))
    coefficients = tuple(factor * math.log(2) ** n for n, factor in enumerate(_EXP_COEFFICIENTS))
    bits = builder.bitcast(_emit_polynomial(builder, remainder, coefficients), _INTEGERS)
    exponent = builder.shl(builder.bitcast(biased, _INTEGERS), _INTEGERS(23))
    return builder.bitcast(builder.add(bits, exponent), _FLOATS)


def _emit_log(builder: Any, value: Any) -> Any:
    # value = mantissa * 2**exponent, with the mantissa in [sqrt(1/2), sqrt(2)).
    bits = builder.bitcast(value, _INTEGERS)
    exponent = builder.ashr(builder.sub(bits, _INTEGERS(0x3F3504F3)), _INTEGERS(23))
    mantissa = builder.bitcast(builder.sub(bits, builder.shl(exponent, _INTEGERS(23))), _FLOATS)
    ratio = builder.fdiv(builder.fsub(mantissa, _FLOATS(1.0)), builder.fadd(mantissa, _FLOATS(1.0)))
    series = _emit_polynomial(
        builder, builder.fmul(ratio, ratio), (2.0, 2 / 3, 2 / 5, 2 / 7, 2 / 9)
    )
    logarithm = builder.fmul(ratio, series)
    return _emit_fma(builder, builder.sitofp(exponent, _FLOATS), _FLOATS(math.log(2)), logarithm)


def _get_result_type(*operand_types: Any) -> _TileType | None:
    counts = [operand.count for operand in operand_types if isinstance(operand, _TileType)]
    return _TileType(max(counts)) if counts else None


def _lower_elementwise(emit: Callable[..., Any]) -> Callable[..., Any]:
    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        def get_vector(value: Any, value_type: Any, index: int) -> Any:
            if isinstance(value_type, _TileType):
                return builder.extract_value(value, index % value_type.count)
            return _emit_splat(builder, context.cast(builder, value, value_type, types.float32))

        operands = list(zip(arguments, signature.args, strict=True))
        vectors = [
            emit(builder, *(get_vector(*operand, index) for operand in operands))
            for index in range(signature.return_type.count)
        ]
        return cgutils.pack_array(builder, vectors)

    return lower


def _define_unary(emit: Callable[..., Any]) -> Any:
    return intrinsic(lambda _, tile: (tile(tile), _lower_elementwise(emit)))


def _define_binary(emit: Callable[..., Any]) -> Any:
    def define(_: Any, left: Any, right: Any) -> Any:
        result_type: Any = _get_result_type(left, right)
        return result_type(left, right), _lower_elementwise(emit)

    return intrinsic(define)


def _define_operator(instruction: str, *functions: Any) -> None:
    lower = _lower_elementwise(
        lambda builder, left, right: getattr(builder, instruction)(left, right, flags=["contract"])
    )
    for function in functions:
        type_callable(function)(lambda _: lambda left, right: _get_result_type(left, right))
        lower_builtin(function, _TileType, _TileType)(lower)
        lower_builtin(function, _TileType, types.Number)(lower)
        lower_builtin(function, types.Number, _TileType)(lower)


_define_operator("fadd", operator.add, operator.iadd)
_define_operator("fsub", operator.sub, operator.isub)
_define_operator("fmul", operator.mul, operator.imul)
_define_operator("fdiv", operator.truediv)

maximum = _define_binary(_emit_maximum)
minimum = _define_binary(_emit_minimum)
# 1 where the operands are equal, and 0 elsewhere.
equal = _define_binary(
    lambda builder, left, right: builder.uitofp(builder.fcmp_ordered("==", left, right), _FLOATS)
)
absolute = _define_unary(lambda builder, x: _emit_call(builder, "llvm.fabs.v16f32", _FLOATS, x))
sqrt = _define_unary(lambda builder, x: _emit_call(builder, "llvm.sqrt.v16f32", _FLOATS, x))
log = _define_unary(_emit_log)
# 2**x; valid for |x| < 125.
exp2 = _define_unary(_emit_exp2)
# Valid for x < 87; exactly 0 below -88.
exp = _define_unary(
    lambda builder, x: _emit_exp(builder, _emit_maximum(builder, _FLOATS(-88.0), x))
)


def _define_load(emit: Callable[..., Any]) -> Any:
    def define(_: Any, pointer: Any, count: Any, stride: Any) -> Any:
        def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            vectors = [
                emit(builder, _emit_address(builder, arguments[0], arguments[2], index))
                for index in range(count.literal_value)
            ]
            return cgutils.pack_array(builder, vectors)

        if isinstance(count, types.IntegerLiteral):
            return _TileType(count.literal_value)(pointer, count, types.intp), lower
        return None

    return intrinsic(prefer_literal=True)(define)


def _emit_load(builder: Any, pointer: Any) -> Any:
    return builder.load(builder.bitcast(pointer, _FLOATS.as_pointer()), align=4)


# load_tile(pointer, count, stride): vector i starts at pointer[i * stride]; count is a constant.
load_tile = _define_load(_emit_load)
# broadcast_tile(pointer, count, stride): every lane of vector i is pointer[i * stride].
broadcast_tile = _define_load(lambda builder, pointer: _emit_splat(builder, builder.load(pointer)))


@intrinsic(prefer_literal=True)
def fill_tile(_: Any, value: Any, count: Any) -> Any:
    """Return count vectors with value in every lane."""
    if not isinstance(count, types.IntegerLiteral):
        return None
    lower = _lower_elementwise(lambda builder, vector, _: vector)
    return _TileType(count.literal_value)(types.float32, count), lower


@intrinsic(prefer_literal=True)
def repeat_vectors(_: Any, tile: Any, count: Any) -> Any:
    """Repeat each vector count times. Multiplied by count vectors, that is an outer product."""
    if not isinstance(count, types.IntegerLiteral):
        return None

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vectors = cgutils.unpack_tuple(builder, arguments[0], tile.count)
        repeated = [vector for vector in vectors for _ in range(count.literal_value)]
        return cgutils.pack_array(builder, repeated)

    return _TileType(tile.count * count.literal_value)(tile, count), lower


@intrinsic
def store_tile(_: Any, pointer: Any, stride: Any, tile: Any) -> Any:
    """Store vector i at pointer[i * stride]."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        for index in range(tile.count):
            address = _emit_address(builder, arguments[0], arguments[1], index)
            vector = builder.extract_value(arguments[2], index)
            builder.store(vector, builder.bitcast(address, _FLOATS.as_pointer()), align=4)

    return types.void(pointer, types.intp, tile), lower


@intrinsic
def prefetch(_: Any, pointer: Any) -> Any:
    """Start to read a cache line into the second-level cache. Any address is safe."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address = builder.bitcast(arguments[0], cgutils.voidptr_t)
        options = map(ir.IntType(32), (0, 2, 1))  # Read; moderate locality; data.
        _emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), address, *options)

    return types.void(pointer), lower


def _define_fold(emit: Callable[..., Any]) -> Any:
    def define(_: Any, tile: Any) -> Any:
        def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            vectors = cgutils.unpack_tuple(builder, arguments[0], tile.count)
            while len(vectors) > 1:
                vectors = [*vectors[2:], emit(builder, *vectors[:2])]
            return cgutils.pack_array(builder, vectors)

        return _TileType(1)(tile), lower

    return intrinsic(define)


# Combine a tile's vectors into one, lane by lane.
add_vectors = _define_fold(lambda builder, left, right: builder.fadd(left, right))
multiply_vectors = _define_fold(lambda builder, left, right: builder.fmul(left, right))
maximize_vectors = _define_fold(_emit_maximum)


def _define_reduction(emit: Callable[..., Any]) -> Any:
    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = builder.extract_value(arguments[0], 0)
        for distance in (8, 4, 2, 1):
            partners = _INTEGERS([lane ^ distance for lane in range(LANE_COUNT)])
            vector = emit(builder, vector, builder.shuffle_vector(vector, vector, partners))
        return builder.extract_element(vector, ir.IntType(32)(0))

    return intrinsic(lambda _, vector: (types.float32(_TileType(1)), lower))


# Combine the lanes of one vector into a number.
add_lanes = _define_reduction(lambda builder, left, right: builder.fadd(left, right))
maximize_lanes = _define_reduction(_emit_maximum)


@type_callable(operator.add)
def _type_pointer_addition(_: Any) -> Any:
    return lambda pointer, offset: pointer if isinstance(pointer, types.CPointer) else None


@lower_builtin(operator.add, types.CPointer, types.Integer)
def _lower_pointer_addition(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return builder.gep(arguments[0], [arguments[1]])


@intrinsic
def get_pointers(_: Any, record: Any) -> Any:
    """Return a named tuple with each array replaced by a pointer, which the caller keeps valid.

    Pointers spare the inner loops reference counts and the test for negative indexes.
    """
    field_types = [
        types.CPointer(field.dtype) if isinstance(field, types.Array) else field for field in record
    ]
    result_type = types.BaseTuple.from_types(field_types, record.instance_class)

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        fields = [
            context.make_array(field)(context, builder, value).data
            if isinstance(field, types.Array)
            else value
            for field, value in zip(
                record, cgutils.unpack_tuple(builder, arguments[0]), strict=True
            )
        ]
        return context.make_tuple(builder, result_type, fields)

    return result_type(record), lower
