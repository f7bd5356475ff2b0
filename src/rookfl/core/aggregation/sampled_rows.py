"""A delta with sampled rows, which is measured and added at a cost proportional to their number."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from rookfl.core.aggregation import kernels
from rookfl.core.aggregation.kernels import (
    CHECKSUM_MODULUS,
    ByteVector,
    EncodedDelta,
    Layout,
    Norms,
    add_tile,
    compile_loop,
    get_coefficient,
    read_segment,
)
from rookfl.system.jit.vector_width import prefer_wide_vectors
from rookfl.tensors import FloatVector, IntVector
from rookfl.tensors.quantization import BLOCK_SIZE

_SEGMENT_SIZE = 1024
_TILE_SIZE = _SEGMENT_SIZE + 2 * BLOCK_SIZE
# The deltas of a batch share each row's coefficients and its cache misses (journal/upload-cost.md).
SAMPLE_BATCH_SIZE = 32
# This many strided rows are added at a time, so that their values fill whole cache lines.
_STRIDED_ROW_COUNT = 16
# The partial sums of a norm, whose last bits depend on their number.
_LANE_COUNT = 512
_NO_ROW = 2**62


class SampledRows(NamedTuple):
    """The kept rows of one tensor. The loops do not check that they lie within the flat vector."""

    # One quantized run: row after row, each divided by its probability.
    values: EncodedDelta
    # In the flat vector: the index of each row's first value, and the distance between its values.
    starts: IntVector
    stride: int
    row_length: int
    probabilities: NDArray[np.float64]


class Delta(Protocol):
    """What the sum and the outlier rule need of an upload in any encoding."""

    @property
    def dense(self) -> EncodedDelta:
        """The tensors that are sent whole. Its layout omits the values of the others."""

    @property
    def samples(self) -> Sequence[SampledRows]: ...

    def compute_norms(self) -> Norms: ...

    def compute_dot_product(self, vector: FloatVector) -> float: ...


class SampledDelta(NamedTuple):
    dense: EncodedDelta
    samples: list[SampledRows]

    def compute_norms(self) -> Norms:
        l1_norm, dense_norm, _ = self.dense.compute_norms()
        magnitudes, squares = np.zeros((2, _LANE_COUNT), np.float32), np.zeros((2, _LANE_COUNT))
        tile = np.empty(_TILE_SIZE, np.float32)
        for rows in self.samples:
            _add_powers(
                *rows.values, rows.row_length, rows.probabilities, magnitudes, squares, tile
            )
        norm, estimate = np.sqrt(dense_norm * dense_norm + squares.sum(axis=1)).tolist()
        # Like a real norm, the estimate must bound every value, or the sum could overflow.
        estimate = max(estimate, float(magnitudes[1].max()))
        return Norms(l1_norm + float(magnitudes[0].sum(dtype=np.float64)), norm, estimate)

    def compute_dot_product(self, vector: FloatVector) -> float:
        tile = np.empty(_TILE_SIZE, np.float32)
        return self.dense.compute_dot_product(vector) + math.fsum(
            _sum_products(*rows.values, rows.starts, rows.stride, rows.row_length, vector, tile)
            for rows in self.samples
        )


class _Batch(NamedTuple):
    """The samples of one tensor in several deltas, each of which is a lane."""

    contents: tuple[ByteVector, ...]
    layouts: NDArray[np.int64]
    # Each lane's ascending `SampledRows.starts`, then `_NO_ROW`.
    starts: IntVector
    # Each lane's first index in `starts`.
    first_rows: IntVector
    scales: NDArray[np.float64]
    weights: IntVector


# Each lane's next index in `starts` and its checksum, then a tile and a segment's coefficients.
_Scratch = tuple[IntVector, IntVector, FloatVector, NDArray[np.int32]]


def add_samples(
    total: IntVector, deltas: Sequence[Delta], scales: Sequence[float], weights: Sequence[int]
) -> list[int]:
    """Like `kernels.add_fixed_point`, for the sampled tensors of any number of deltas."""
    checksums, groups = [0] * len(deltas), defaultdict(list)
    for index, delta in enumerate(deltas):
        for position, rows in enumerate(delta.samples):
            key = index // SAMPLE_BATCH_SIZE, position, rows.stride, rows.row_length
            groups[key].append((index, rows))
    for (*_, stride, row_length), group in groups.items():
        indices, samples = zip(*group, strict=True)
        # A tuple of another length would be compiled again.
        padded = [samples[lane % len(group)] for lane in range(SAMPLE_BATCH_SIZE)]
        batch = _Batch(
            tuple(rows.values.content for rows in padded),
            np.stack([rows.values.layout for rows in samples]),
            np.concatenate([np.append(rows.starts, _NO_ROW) for rows in samples]),
            np.cumsum([0, *(len(rows.starts) + 1 for rows in samples[:-1])]),
            np.array([scales[index] for index in indices], np.float64),
            np.array([weights[index] for index in indices], np.int64),
        )
        cursors, sums = batch.first_rows.copy(), np.zeros(len(group), np.int64)
        scratch = cursors, sums, np.empty(_TILE_SIZE, np.float32), np.empty(_SEGMENT_SIZE, np.int32)
        if stride == 1:
            _add_contiguous_rows(total, batch, row_length, scratch)
        else:
            # The padding spreads a column of the buffer over the cache's sets.
            buffer = np.zeros((min(stride, _STRIDED_ROW_COUNT), row_length + 8), np.int64)
            _add_strided_rows(total, batch, row_length, scratch, stride, buffer)
        for index, checksum in zip(indices, sums.tolist(), strict=True):
            checksums[index] = (checksums[index] + checksum) % CHECKSUM_MODULUS
    return checksums


@compile_loop
def _add_powers(
    content: ByteVector,
    layout: Layout,
    row_length: int,
    probabilities: NDArray[np.float64],
    magnitudes: NDArray[np.float32],
    squares: NDArray[np.float64],
    tile: FloatVector,
) -> None:
    """Accumulate the sum and maximum of the magnitudes, and the plain and weighted squares."""
    prefer_wide_vectors()
    sums, maxima, square_sums, weighted_sums = magnitudes[0], magnitudes[1], squares[0], squares[1]
    for row, probability in enumerate(probabilities):
        for first in range(0, row_length, _LANE_COUNT):
            count = min(_LANE_COUNT, row_length - first)
            values = read_segment(content, layout, row * row_length + first, count, tile)
            # A partial result per lane vectorizes without reordering any addition.
            for lane in range(values.size):
                value = abs(values[lane])
                sums[lane] += value
                maxima[lane] = value if value > maxima[lane] else maxima[lane]
            for lane in range(values.size):
                square = np.float64(values[lane]) * np.float64(values[lane])
                square_sums[lane] += square
                weighted_sums[lane] += probability * square


@compile_loop
def _sum_products(
    content: ByteVector,
    layout: Layout,
    starts: IntVector,
    stride: int,
    row_length: int,
    vector: FloatVector,
    tile: FloatVector,
) -> float:
    total = 0.0
    for row, start in enumerate(starts):
        for first in range(0, row_length, _SEGMENT_SIZE):
            count = min(_SEGMENT_SIZE, row_length - first)
            values = read_segment(content, layout, row * row_length + first, count, tile)
            for offset in range(count):
                total += np.float64(values[offset]) * vector[start + (first + offset) * stride]
    return total


@compile_loop
def _advance_cursors(starts: IntVector, cursors: IntVector, start: int | np.int64) -> int:
    """Skip the row at `start`, and return the start of the next row that any lane has."""
    next_start = _NO_ROW
    for lane in range(cursors.size):
        cursors[lane] += starts[cursors[lane]] == start
        next_start = min(next_start, starts[cursors[lane]])
    return next_start


@compile_loop
def _add_segment(
    targets: IntVector,
    batch: _Batch,
    row_length: int,
    scratch: _Scratch,
    stride: int,
    start: int,
    first: int,
    count: int,
) -> None:
    """Add `count` values from index `first` of the row at `start`, in the lanes that have it."""
    prefer_wide_vectors()
    cursors, checksums, tile, coefficients = scratch
    for offset in range(count):
        coefficients[offset] = get_coefficient(start + (first + offset) * stride)
    for lane in range(cursors.size):
        if batch.starts[cursors[lane]] == start:
            position = (cursors[lane] - batch.first_rows[lane]) * row_length + first
            values = read_segment(batch.contents[lane], batch.layouts[lane], position, count, tile)
            checksum = add_tile(
                targets, values, coefficients, batch.scales[lane], batch.weights[lane]
            )
            checksums[lane] = (checksums[lane] + checksum) % CHECKSUM_MODULUS


@compile_loop
def _add_contiguous_rows(
    total: IntVector, batch: _Batch, row_length: int, scratch: _Scratch
) -> None:
    start = _advance_cursors(batch.starts, scratch[0], np.int64(-1))
    while start != _NO_ROW:
        for first in range(0, row_length, _SEGMENT_SIZE):
            count = min(_SEGMENT_SIZE, row_length - first)
            _add_segment(total[start + first :], batch, row_length, scratch, 1, start, first, count)
        start = _advance_cursors(batch.starts, scratch[0], start)


@compile_loop
def _add_strided_rows(
    total: IntVector,
    batch: _Batch,
    row_length: int,
    scratch: _Scratch,
    stride: int,
    buffer: NDArray[np.int64],
) -> None:
    """A strided row touches one cache line per value, so adjacent rows are summed in `buffer`."""
    start = _advance_cursors(batch.starts, scratch[0], np.int64(-1))
    while start != _NO_ROW:
        lowest, row_count = start, 0
        while start < lowest + len(buffer):
            for first in range(0, row_length, _SEGMENT_SIZE):
                count, targets = min(_SEGMENT_SIZE, row_length - first), buffer[start - lowest]
                _add_segment(
                    targets[first:], batch, row_length, scratch, stride, start, first, count
                )
            row_count = start - lowest + 1
            start = _advance_cursors(batch.starts, scratch[0], start)
        for offset in range(row_length):
            targets = total[lowest + offset * stride :]
            for row in range(row_count):
                targets[row] += buffer[row, offset]
        for row in range(row_count):
            for offset in range(row_length):
                buffer[row, offset] = 0


def compile_kernels() -> None:
    """Compile every loop of both modules now, so that no request waits for the compiler."""
    kernels.compile_kernels()
    values = kernels.create_encoded_delta(memoryview(bytes(256)), np.array([[1, 0, 8]]))
    samples = [SampledRows(values, np.zeros(1, np.int64), s, 1, np.ones(1)) for s in (1, 2)]
    delta = SampledDelta(values, samples)
    delta.compute_norms()
    delta.compute_dot_product(np.zeros(1, np.float32))
    add_samples(np.zeros(1, np.int64), [delta], [1.0], [1])
