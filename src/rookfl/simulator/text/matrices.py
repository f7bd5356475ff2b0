"""Products of the small float32 matrices of one phone's step (journal/real-text.md).

Row and column counts are multiples of `LANE_COUNT`. Nothing here checks bounds.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic
from numpy.typing import NDArray

from rookfl.system.jit.lazy_numba import njit

LANE_COUNT = 16
# Two multiply-add units with a latency of 4 cycles need 8 independent sums.
_SUM_COUNT = 8
_VECTOR = ir.VectorType(ir.FloatType(), LANE_COUNT)
_INDICES = ir.VectorType(ir.IntType(32), LANE_COUNT)
_INT64 = ir.IntType(64)

Matrix = NDArray[np.float32]
# NaN and infinity keep their meaning, so that a diverged update is rejected as on a real phone.
compile_kernel = njit(
    fastmath={"reassoc", "contract", "arcp", "nsz"}, cache=True, nogil=True, error_model="numpy"
)


class _Operand:
    """Emits the loads and stores of one matrix, at constant offsets from an `origin`."""

    def __init__(self, context: Any, builder: Any, array_type: Any, value: Any) -> None:
        array = context.make_array(array_type)(context, builder, value)
        self._builder = builder
        self._data = builder.bitcast(array.data, ir.IntType(8).as_pointer())
        self._strides = [builder.extract_value(array.strides, axis) for axis in (0, 1)]

    def get_pointer(self, value_type: Any, origin: tuple[Any, Any], *offsets: int) -> Any:
        builder, pointer = self._builder, self._data
        for start, offset, stride in zip(origin, offsets, self._strides, strict=True):
            index = builder.add(start, _INT64(offset))
            pointer = builder.gep(pointer, [builder.mul(index, stride)])
        return builder.bitcast(pointer, value_type.as_pointer())

    def load_vector(self, origin: tuple[Any, Any], row: int) -> Any:
        return self._builder.load(self.get_pointer(_VECTOR, origin, row, 0), align=4)

    def store_vector(self, vector: Any, origin: tuple[Any, Any], row: int) -> None:
        self._builder.store(vector, self.get_pointer(_VECTOR, origin, row, 0), align=4)

    def broadcast_element(self, origin: tuple[Any, Any], row: int, column: int) -> Any:
        element = self._builder.load(self.get_pointer(ir.FloatType(), origin, row, column))
        vector = self._builder.insert_element(_VECTOR(None), element, _INT64(0))
        return self._builder.shuffle_vector(vector, vector, _INDICES(None))


def _create_tile_product(row_count: int) -> Any:
    """Return an intrinsic that adds a tile of `row_count` rows and one vector to the target."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        target, left, right = (
            _Operand(context, builder, signature.args[index], arguments[index])
            for index in range(3)
        )
        row, column, depth = arguments[3:]
        entry, loop, end = builder.block, builder.append_basic_block(), builder.append_basic_block()
        builder.branch(loop)
        builder.position_at_end(loop)
        inner, *sums = variables = [builder.phi(kind) for kind in [_INT64] + [_VECTOR] * _SUM_COUNT]
        next_inner, next_sums = builder.add(inner, _INT64(_SUM_COUNT // row_count)), []
        for index, total in enumerate(sums):
            inner_offset, row_offset = divmod(index, row_count)
            factor = left.broadcast_element((row, inner), row_offset, inner_offset)
            vector = right.load_vector((inner, column), inner_offset)
            product = builder.fmul(factor, vector, flags=["contract"])
            next_sums.append(builder.fadd(total, product, flags=["contract"]))
        for variable, value in zip(variables, [next_inner, *next_sums], strict=True):
            variable.add_incoming(variable.type(None), entry)
            variable.add_incoming(value, loop)
        builder.cbranch(builder.icmp_signed("<", next_inner, depth), loop, end)
        builder.position_at_end(end)
        for row_offset in range(row_count):
            total = target.load_vector((row, column), row_offset)
            for value in next_sums[row_offset::row_count]:
                total = builder.fadd(total, value, flags=["reassoc", "nsz"])
            target.store_vector(total, (row, column), row_offset)

    def add_tile(
        _: Any, target: Any, left: Any, right: Any, row: Any, column: Any, depth: Any
    ) -> Any:
        return types.void(target, left, right, *[types.int64] * 3), generate_code

    return intrinsic(add_tile)


def _type_transposition(_: Any, target: Any, source: Any, row: Any, column: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        target, source = (
            _Operand(context, builder, signature.args[index], arguments[index]) for index in (0, 1)
        )
        row, column = arguments[2:]
        vectors = [source.load_vector((row, column), index) for index in range(LANE_COUNT)]
        half = LANE_COUNT // 2
        masks = [
            _INDICES([start + lane // 2 + lane % 2 * LANE_COUNT for lane in range(LANE_COUNT)])
            for start in (0, half)
        ]
        # Each interleaving rotates the 8 bits of (row, column) by one.
        for _ in range(4):
            vectors = [
                builder.shuffle_vector(vectors[index], vectors[index + half], mask)
                for index in range(half)
                for mask in masks
            ]
        for index, vector in enumerate(vectors):
            target.store_vector(vector, (column, row), index)

    return types.void(target, source, types.int64, types.int64), generate_code


_add_tile_product = _create_tile_product(_SUM_COUNT)
_add_row_product = _create_tile_product(1)
_transpose_tile: Any = intrinsic(_type_transposition)


@compile_kernel
def add_product(target: Matrix, left: Matrix, right: Matrix) -> None:
    """Add `left @ right` to `target`. The rows of `target` and `right` must be contiguous."""
    for row in range(0, target.shape[0], _SUM_COUNT):
        for column in range(0, target.shape[1], LANE_COUNT):
            _add_tile_product(target, left, right, row, column, len(right))


@compile_kernel
def add_row_product(target: Matrix, left: Matrix, right: Matrix, row: int) -> None:
    """Add `left[row] @ right` to `target[row]`."""
    for column in range(0, target.shape[1], LANE_COUNT):
        _add_row_product(target, left, right, row, column, len(right))


@compile_kernel
def create_zeros(row_count: int, column_count: int) -> Matrix:
    """Like `np.zeros`, but no vector of the matrix spans two cache lines."""
    size = row_count * column_count
    buffer = np.zeros(size + LANE_COUNT, np.float32)
    start = -(np.int64(buffer.ctypes.data) // 4) % LANE_COUNT
    return buffer[start : start + size].reshape(row_count, column_count)


@compile_kernel
def multiply_matrices(left: Matrix, right: Matrix) -> Matrix:
    product = create_zeros(left.shape[0], right.shape[1])
    add_product(product, left, right)
    return product


@compile_kernel
def transpose_matrix(source: Matrix) -> Matrix:
    """Return a contiguous copy of `source.T`. The rows of `source` must be contiguous."""
    target = create_zeros(source.shape[1], source.shape[0])
    for row in range(0, source.shape[0], LANE_COUNT):
        for column in range(0, source.shape[1], LANE_COUNT):
            _transpose_tile(target, source, row, column)
    return target


@compile_kernel
def multiply_transposed(left: Matrix, right: Matrix) -> Matrix:
    """Return `left @ right.T`, without a copy of `right`, which is the larger one."""
    return transpose_matrix(multiply_matrices(right, transpose_matrix(left)))
