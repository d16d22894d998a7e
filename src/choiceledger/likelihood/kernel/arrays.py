"""Strided arrays of tiles for compiled code, allocated from an arena, and their matrix product.

An array supports `len`, integer indexes, assignment to an element, and `array[start:stop]` on its
first axis. Nothing but allocation checks bounds.
"""

import operator
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable
from numpy.typing import NDArray

from choiceledger.likelihood.kernel.simd import (
    FLOATS,
    LANE_COUNT,
    TILE_SIZE,
    TileType,
    compile_function,
    emit_call,
    emit_transposition,
    emit_vector,
    fill_tile,
    inline_function,
    multiply_outer,
)

Array = Any  # Exists only in compiled code.
_VECTOR_BYTES = 4 * LANE_COUNT
_PREFETCH_BYTES = 1024
_INDEX = ir.IntType(64)
_HALF_TILE_SIZE = TILE_SIZE // 2


class Arena(NamedTuple):
    """A stack of scratch memory. Restoring `cursor[0]` frees what was allocated since."""

    cursor: NDArray[np.int64]  # One element: the first free address, aligned to a vector.
    end_address: int
    memory: NDArray[np.uint8]  # Keeps the addresses valid.


def create_arena(vector_count: int) -> Arena:
    memory = np.empty((vector_count + 1) * _VECTOR_BYTES, np.uint8)
    address = memory.ctypes.data
    return Arena(np.array([address + -address % _VECTOR_BYTES]), address + len(memory), memory)


class _ArrayType(types.Type):  # type: ignore[misc]
    def __init__(self, axis_count: int, tile_size: int) -> None:
        self.axis_count, self.tile_size = axis_count, tile_size
        super().__init__(f"Array{axis_count}x{tile_size}")


@register_model(_ArrayType)
class _ArrayModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, array_type: _ArrayType) -> None:
        fields = [FLOATS.as_pointer(), *[_INDEX] * (2 * array_type.axis_count)]
        super().__init__(manager, array_type, ir.LiteralStructType(fields))


class _View:
    """An array's address, shape and strides (in vectors) during code generation."""

    def __init__(self, builder: Any, array: Any) -> None:
        self.builder = builder
        self.address, *fields = cgutils.unpack_tuple(builder, array, len(array.type.elements))
        self.shape, self.strides = fields[: len(fields) // 2], fields[len(fields) // 2 :]

    def apply_index(self, index: Any) -> None:
        is_scalar = isinstance(index.type, ir.IntType)
        for value in [index] if is_scalar else cgutils.unpack_tuple(self.builder, index):
            self.address = self.emit_address(value)
            del self.shape[0], self.strides[0]

    def emit_address(self, *indexes: Any) -> Any:
        address = self.address
        for index, stride in zip(indexes, self.strides, strict=False):
            address = self.builder.gep(address, [self.builder.mul(index, stride)])
        return address

    def emit_column(self, first_row: Any, count: int, *indexes: Any) -> list[Any]:
        """Load a vector from each of count rows. The last row stands in for rows past the end."""
        builder = self.builder
        last_row = builder.sub(self.shape[0], _INDEX(1))
        rows = [builder.add(first_row, _INDEX(offset)) for offset in range(count)]
        rows = [_emit_minimum(builder, row, last_row) for row in rows]
        return [builder.load(self.emit_address(row, *indexes)) for row in rows]

    def emit_array(self) -> Any:
        fields = [self.address, *self.shape, *self.strides]
        return cgutils.make_anonymous_struct(self.builder, fields)


def _emit_minimum(builder: Any, left: Any, right: Any) -> Any:
    return builder.select(builder.icmp_signed("<", left, right), left, right)


def _emit_load(builder: Any, address: Any, count: int) -> Any:
    vectors = [builder.load(builder.gep(address, [_INDEX(index)])) for index in range(count)]
    return cgutils.pack_array(builder, vectors)


@type_callable(operator.getitem)
def _type_getitem(_: Any) -> Any:
    def get_result_type(array: Any, index: Any) -> Any:
        if not isinstance(array, _ArrayType):
            return None
        if isinstance(index, types.SliceType):
            return array
        axis_count = array.axis_count - (len(index) if isinstance(index, types.BaseTuple) else 1)
        return _ArrayType(axis_count, array.tile_size) if axis_count else TileType(array.tile_size)

    return get_result_type


@lower_builtin(operator.getitem, _ArrayType, types.Integer)
@lower_builtin(operator.getitem, _ArrayType, types.BaseTuple)
def _lower_getitem(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    view = _View(builder, arguments[0])
    view.apply_index(arguments[1])
    if view.shape:
        return view.emit_array()
    return _emit_load(builder, view.address, signature.return_type.count)


@lower_builtin(operator.getitem, _ArrayType, types.SliceType)
def _lower_slice(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    view = _View(builder, arguments[0])
    bounds = context.make_helper(builder, signature.args[1], arguments[1])
    view.address = view.emit_address(bounds.start)
    view.shape[0] = builder.sub(_emit_minimum(builder, bounds.stop, view.shape[0]), bounds.start)
    return view.emit_array()


@type_callable(operator.setitem)
def _type_setitem(_: Any) -> Any:
    return lambda array, index, value: types.none if isinstance(array, _ArrayType) else None


@lower_builtin(operator.setitem, _ArrayType, types.Any, types.Any)
def _lower_setitem(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    view = _View(builder, arguments[0])
    view.apply_index(arguments[1])
    assert not view.shape, f"{signature} does not assign to one element"
    for index in range(signature.args[0].tile_size):
        vector = emit_vector(context, builder, arguments[2], signature.args[2], index)
        builder.store(vector, builder.gep(view.address, [_INDEX(index)]))


@type_callable(len)
def _type_len(_: Any) -> Any:
    return lambda array: types.intp if isinstance(array, _ArrayType) else None


@lower_builtin(len, _ArrayType)
def _lower_len(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return _View(builder, arguments[0]).shape[0]


def _lower_view(change_view: Callable[[_View], None]) -> Callable[..., Any]:
    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        view = _View(builder, arguments[0])
        change_view(view)
        return view.emit_array()

    return lower


@intrinsic
def transpose(_: Any, array: Any) -> Any:
    def reverse_axes(view: _View) -> None:
        view.shape.reverse()
        view.strides.reverse()

    return array(array), _lower_view(reverse_axes)


@intrinsic
def flatten_rows(_: Any, array: Any) -> Any:
    """View a contiguous array as a matrix of vectors with the same first axis."""

    def merge_axes(view: _View) -> None:
        view.shape[1:], view.strides[1:] = view.strides[:1], [_INDEX(1)]

    return _ArrayType(2, 1)(array), _lower_view(merge_axes)


@intrinsic
def flatten_matrix(_: Any, matrix: Any) -> Any:
    """View a contiguous matrix of vectors as one row."""

    def merge_axes(view: _View) -> None:
        view.shape, view.strides = [view.builder.mul(*view.shape)], view.strides[1:]

    return _ArrayType(1, 1)(matrix), _lower_view(merge_axes)


def _define_allocation(arena: Any, shape: Any, tile_size: Any, is_cleared: bool) -> Any:
    if not isinstance(tile_size, types.IntegerLiteral):
        return None

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        cursor, end_address = cgutils.unpack_tuple(builder, arguments[0], 2)
        cursor = context.make_array(arena[0])(context, builder, cursor).data
        lengths = cgutils.unpack_tuple(builder, arguments[1])
        strides = [_INDEX(tile_size.literal_value)]
        for length in reversed(lengths):
            strides.insert(0, builder.mul(length, strides[0]))
        start, byte_count = builder.load(cursor), builder.mul(strides[0], _INDEX(_VECTOR_BYTES))
        stop = builder.add(start, byte_count)
        with cgutils.if_unlikely(builder, builder.icmp_signed(">", stop, end_address)):
            context.call_conv.return_user_exc(builder, MemoryError, ("the arena is exhausted",))
        builder.store(stop, cursor)
        address = builder.inttoptr(start, FLOATS.as_pointer())
        if is_cleared:
            cgutils.memset(builder, address, byte_count, 0)
        return cgutils.make_anonymous_struct(builder, [address, *lengths, *strides[1:]])

    shape = types.UniTuple(types.intp, len(shape))
    return _ArrayType(len(shape), tile_size.literal_value)(arena, shape, tile_size), lower


@intrinsic(prefer_literal=True)
def allocate_array(_: Any, arena: Any, shape: Any, tile_size: Any) -> Any:
    """Return a contiguous array of zeros. Each element is tile_size vectors, a constant."""
    return _define_allocation(arena, shape, tile_size, is_cleared=True)


@intrinsic(prefer_literal=True)
def allocate_uninitialized(_: Any, arena: Any, shape: Any, tile_size: Any) -> Any:
    """As `allocate_array`, for an array whose elements are written before they are read."""
    return _define_allocation(arena, shape, tile_size, is_cleared=False)


@intrinsic(prefer_literal=True)
def load_tiles(_: Any, array: Any, start: Any, count: Any) -> Any:
    """Return count elements of a contiguous array as one tile. count is a constant."""
    if not isinstance(count, types.IntegerLiteral):
        return None
    size = count.literal_value * array.tile_size

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _emit_load(builder, _View(builder, arguments[0]).emit_address(arguments[1]), size)

    return TileType(size)(array, types.intp, count), lower


@intrinsic
def store_tiles(_: Any, array: Any, start: Any, tile: Any) -> Any:
    """Invert `load_tiles`. The elements need not be adjacent."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        view = _View(builder, arguments[0])
        for index, vector in enumerate(cgutils.unpack_tuple(builder, arguments[2])):
            element, offset = map(_INDEX, divmod(index, array.tile_size))
            address = view.emit_address(builder.add(arguments[1], element))
            builder.store(vector, builder.gep(address, [offset]))

    return types.void(array, types.intp, tile), lower


@intrinsic
def load_vector(_: Any, values: Any, start: Any) -> Any:
    """Return LANE_COUNT values of a contiguous float32 NumPy array, from a flat index.

    It also prefetches later values: the processor does not follow one sequence for each lane.
    """

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(values)(context, builder, arguments[0]).data
        address = builder.bitcast(builder.gep(data, [arguments[1]]), FLOATS.as_pointer())
        later = builder.gep(address, [_INDEX(_PREFETCH_BYTES // _VECTOR_BYTES)])
        # The flags mean a read, for every cache level, of data.
        operands = [builder.bitcast(later, cgutils.voidptr_t), *map(ir.IntType(32), (0, 3, 1))]
        emit_call(builder, "llvm.prefetch.p0", *operands, result_type=ir.VoidType())
        return cgutils.pack_array(builder, [builder.load(address, align=4)])

    return TileType(1)(values, types.intp), lower


@intrinsic
def broadcast_values(_: Any, values: Any, start: Any) -> Any:
    """Return TILE_SIZE values of a contiguous float32 NumPy array, each in every lane."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(values)(context, builder, arguments[0]).data
        address = builder.gep(data, [arguments[1]])
        items = [builder.load(builder.gep(address, [_INDEX(i)])) for i in range(TILE_SIZE)]
        vectors = [emit_vector(context, builder, item, types.float32, 0) for item in items]
        return cgutils.pack_array(builder, vectors)

    return TileType(TILE_SIZE)(values, types.intp), lower


@intrinsic
def transpose_lanes(_: Any, source: Any, target: Any) -> Any:
    """Copy lane j of source[i] to lane i of target[j], for i and j within LANE_COUNT and bounds."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        source, target = (_View(builder, argument) for argument in arguments)
        vectors = source.emit_column(_INDEX(0), LANE_COUNT)
        for index, vector in enumerate(emit_transposition(builder, vectors)):
            with builder.if_then(builder.icmp_signed("<", _INDEX(index), target.shape[0])):
                builder.store(vector, target.emit_address(_INDEX(index)))

    return types.void(source, target), lower


@intrinsic
def get_lane_pointer(_: Any, array: Any) -> Any:
    """Return a float32 pointer to a contiguous array, only to copy values in and out."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(_View(builder, arguments[0]).address, ir.FloatType().as_pointer())

    return types.CPointer(types.float32)(array), lower


@intrinsic(prefer_literal=True)
def _load_column_tile(_: Any, matrix: Any, first_row: Any, column: Any, count: Any) -> Any:
    if not isinstance(count, types.IntegerLiteral):
        return None

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        view = _View(builder, arguments[0])
        vectors = view.emit_column(arguments[1], count.literal_value, arguments[2])
        return cgutils.pack_array(builder, vectors)

    return TileType(count.literal_value)(matrix, types.intp, types.intp, count), lower


@intrinsic
def _add_tile(_: Any, matrix: Any, first_row: Any, first_column: Any, tile: Any) -> Any:
    """Add rows of TILE_SIZE vectors to matrix, except the vectors that lie outside it."""

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        view = _View(builder, arguments[0])
        for index, vector in enumerate(cgutils.unpack_tuple(builder, arguments[3])):
            row = builder.add(arguments[1], _INDEX(index // TILE_SIZE))
            column = builder.add(arguments[2], _INDEX(index % TILE_SIZE))
            is_inside = builder.and_(
                builder.icmp_signed("<", row, view.shape[0]),
                builder.icmp_signed("<", column, view.shape[1]),
            )
            with builder.if_then(is_inside, likely=True):
                address = view.emit_address(row, column)
                builder.store(builder.fadd(builder.load(address), vector), address)

    return types.void(matrix, types.intp, types.intp, tile), lower


@inline_function
def _add_row_products(result: Array, left: Array, right: Array, row: int, row_count: int) -> None:
    zeros = multiply_outer(fill_tile(0, row_count), fill_tile(0, TILE_SIZE))
    for column in range(0, len(result[0]), TILE_SIZE):
        total = zeros
        for index in range(len(left[0])):
            total += multiply_outer(
                _load_column_tile(left, row, index, row_count),
                _load_column_tile(right, column, index, TILE_SIZE),
            )
        _add_tile(result, row, column, total)


@compile_function
def add_products(result: Array, left: Array, right: Array) -> None:
    """Add left @ right.T to result, lane by lane.

    The shape of result selects the rows of both, and that of left the columns of right.
    """
    for row in range(0, len(result), TILE_SIZE):
        if len(result) - row > _HALF_TILE_SIZE:
            _add_row_products(result, left, right, row, TILE_SIZE)
        else:
            _add_row_products(result, left, right, row, _HALF_TILE_SIZE)


@inline_function
def slice_columns(matrix: Array, start: int, stop: int) -> Array:
    return transpose(transpose(matrix)[start:stop])


@compile_function
def add_lower_products(result: Array, left: Array, right: Array) -> None:
    """As `add_products`, but the result is valid only on and below the diagonal."""
    for row in range(0, len(result), TILE_SIZE):
        rows = result[row : row + TILE_SIZE]
        add_products(slice_columns(rows, 0, row + TILE_SIZE), left[row:], right)


@compile_function
def mirror_lower_triangle(matrix: Array) -> None:
    for row in range(len(matrix)):
        for column in range(row):
            matrix[column, row] = matrix[row, column]
