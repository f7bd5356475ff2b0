"""int8 copies of a version on grids that match its last step (journal/difference-downloads.md).

A value needs little more precision than the next step leaves it, and the small codes of a coarse
grid compress. Sums run in a fixed order, so every machine derives equal bytes.
"""

import math

import numpy as np
from numpy.typing import NDArray

from rookfl.core.config import JobConfig
from rookfl.core.optimizers.averaging import compute_step_ratio
from rookfl.core.rounds.downloads import NO_VARIANT, VARIANT_COUNT, Grid
from rookfl.core.tensor_roles import resolve_roles
from rookfl.protocol.encodings import (
    encode_blocks,
    find_exact_tensors,
    select_copy_metadata,
    select_quantized_tensors,
)
from rookfl.system.jit.lazy_numba import njit
from rookfl.tensors import FloatVector, get_metadata, get_schema, is_float_tensor, view_tensors
from rookfl.tensors.quantization import BLOCK_SIZE, SCALE_BYTES, Blocks, get_blocks_shape

Deviations = NDArray[np.float64]

# A block that hardly moved, such as the embedding of a rare word, would cost 8 bits per value.
_MIN_DEVIATION_FRACTION = 0.25
# A small tensor is equal in all variants, and its bytes matter less, so its grid is finer.
_SMALL_TENSOR_FRACTION = 1 / 8
# If int8 cannot hold a block on a grid this much coarser than asked for, it has no variants.
_MAX_SPACING_EXCESS = 1.5
# A scale keeps 3 bits of its mantissa, so that it compresses too.
_SCALE_MASK = 2**20 - 1
_MAX_FLOAT = float(np.finfo(np.float32).max)
_MAX_FLOAT_BITS = 0x7F7FFFFF


class ModelStep:
    """A published model and its parent, from the bytes of both."""

    def __init__(
        self, config: JobConfig, content: bytes, parent_content: bytes, lookahead: float = 0
    ) -> None:
        """`lookahead` is the model's `VersionRecord.copy_lookahead`."""
        # During a rolling upgrade, a job of format 6 needs the bytes that its assignments name.
        self._lookahead, self._keeps_zeros = lookahead, config.format_version > 6
        self._model, self._metadata = view_tensors(content), select_copy_metadata(config, content)
        roles = resolve_roles(config, self._model, get_metadata(content))
        exact_tensors = find_exact_tensors(config, self._model, roles, is_download=True)
        self._shapes = select_quantized_tensors(get_schema(self._model), exact_tensors)
        parent = view_tensors(parent_content)
        self._parent = {
            name: parent[name].ravel()
            for name, tensor in self._model.items()
            if roles[name] == "trained" and is_float_tensor(tensor) and tensor.size
        }
        self._deviations = {name: self._measure_deviations(name) for name in self._parent}

    def _measure_deviations(self, name: str) -> Deviations:
        """Return the unit of each block's grid. 0 selects the finest grid."""
        tensor, parent = self._model[name], self._parent[name]
        is_vector, values = tensor.size <= max(tensor.shape, default=1), tensor.ravel()
        if is_vector and not parent.any():
            # The first step of a bias can be far larger than its later ones.
            parent = values
        return _measure_steps(values, parent)

    def encode_copy(self, grid: Grid) -> bytes | None:
        """Return an int8 file with the layout of the plain copy, or None if there is none."""
        if not self._shapes:
            return None
        grid = Grid(
            grid.spacing * compute_step_ratio(self._lookahead),
            grid.extrapolation + self._lookahead,
            grid.variant,
        )
        stored_tensors = dict(self._model)
        for name in self._shapes:
            stored_tensors[name] = self._quantize_tensor(name, grid)
        for name in self._parent.keys() - self._shapes.keys():
            spacing = _SMALL_TENSOR_FRACTION * self._compute_spacings(name, grid).min()
            values = self._model[name]
            if self._lookahead:
                step = values.astype(float) - self._parent[name].reshape(values.shape)
                values = np.clip(values + grid.extrapolation * step, -_MAX_FLOAT, _MAX_FLOAT)
            stored_tensors[name] = _round_values(np.asarray(values, np.float32), spacing)
        return encode_blocks(stored_tensors, "int8", self._shapes, self._metadata)

    def _quantize_tensor(self, name: str, grid: Grid) -> Blocks:
        values = self._model[name].ravel()
        blocks = np.zeros(get_blocks_shape(values.size, "int8"), np.uint8)
        # A tensor that is not trained, such as a control variate, keeps the finest grid.
        parent = self._parent.get(name, values)
        is_trained = name in self._parent
        spacings = self._compute_spacings(name, grid) if is_trained else np.zeros(len(blocks))
        options = grid.extrapolation, grid.variant, self._keeps_zeros
        _quantize_values(values, parent, spacings, *options, blocks)
        return blocks

    def _compute_spacings(self, name: str, grid: Grid) -> Deviations:
        return grid.spacing * self._deviations[name]


class InitialModelStep(ModelStep):
    """The coarse copies of a version 0 in format 6, which a rolling upgrade must still serve."""

    def _measure_deviations(self, name: str) -> Deviations:
        tensor, values = self._model[name], self._model[name].ravel()
        is_vector = tensor.size <= max(tensor.shape, default=1)
        zeros = np.frombuffer(bytes(4 * values.size), np.float32)
        return _measure_steps(values, values if is_vector else zeros) / 4


def compile_copy_kernels() -> None:
    # It is read-only like a model's tensors, so the kernels need one signature.
    values = np.frombuffer(bytes(4), np.float32)
    blocks = np.zeros(get_blocks_shape(1, "int8"), np.uint8)
    _quantize_values(values, values, _measure_steps(values, values), 0.0, NO_VARIANT, True, blocks)


def _round_values(values: NDArray[np.float32], max_spacing: float) -> NDArray[np.float32]:
    """Round to multiples of a power of two, which clears the low bytes of each value."""
    if not max_spacing > 0:
        return values
    spacing = math.ldexp(0.5, math.frexp(max_spacing)[1])
    rounded = np.rint(values.astype(np.float64) / spacing) * spacing
    return np.asarray(np.clip(rounded, -_MAX_FLOAT, _MAX_FLOAT), np.float32)


@njit(cache=True, nogil=True, error_model="numpy")
def _measure_steps(values: FloatVector, parent: FloatVector) -> Deviations:
    """Return the RMS of each block's step, but at least a fraction of the tensor's."""
    deviations = np.empty(-(-values.size // BLOCK_SIZE))
    total = 0.0
    for block in range(deviations.size):
        start, stop = block * BLOCK_SIZE, min((block + 1) * BLOCK_SIZE, values.size)
        square_sum = 0.0
        for index in range(np.uint64(start), np.uint64(stop)):
            step = np.float64(values[index]) - np.float64(parent[index])
            square_sum += step * step
        deviations[block] = math.sqrt(square_sum / (stop - start))
        total += square_sum
    min_deviation = _MIN_DEVIATION_FRACTION * math.sqrt(total / values.size)
    for block in range(deviations.size):
        deviations[block] = max(deviations[block], min_deviation)
    return deviations


@njit(cache=True, nogil=True, error_model="numpy")
def _quantize_values(
    values: FloatVector,
    parent: FloatVector,
    spacings: NDArray[np.float64],
    extrapolation: float,
    variant: int,
    keeps_zeros: bool,
    blocks: Blocks,
) -> None:
    """Round each block to multiples of its spacing, which grows if int8 cannot hold the block."""
    targets = np.empty(BLOCK_SIZE, np.float64)
    for block in range(len(blocks)):
        start = block * BLOCK_SIZE
        block_values = values[start : start + BLOCK_SIZE]
        block_parent = parent[start : start + BLOCK_SIZE]
        for index in range(block_values.size):
            value = np.float64(block_values[index])
            targets[index] = value + extrapolation * (value - np.float64(block_parent[index]))
        largest, has_zero = 0.0, False
        for index in range(block_values.size):
            largest = max(largest, abs(targets[index]))
            has_zero |= keeps_zeros and targets[index] == 0
        if largest == 0:
            continue
        scale, stride, phase = 127 * spacings[block], 1, 0
        if variant != NO_VARIANT:
            scale /= VARIANT_COUNT
            # The nearest code of a variant may be one beyond the nearest of all.
            # Only one variant has a code for 0, and a pruned value must stay 0.
            if not has_zero and largest * (127 / 126) <= _MAX_SPACING_EXCESS * scale:
                largest, stride, phase = largest * (127 / 126), VARIANT_COUNT, variant
        bits = int(np.float32(min(max(largest, scale), _MAX_FLOAT)).view(np.int32))
        bits = min((max(bits, 1) + _SCALE_MASK) & ~_SCALE_MASK, _MAX_FLOAT_BITS)
        for index in range(SCALE_BYTES):
            blocks[block, index] = bits >> 8 * index & 255
        factor = 127 / np.float64(np.int32(bits).view(np.float32)) / stride
        targets[block_values.size :] = 0
        codes = blocks[block, SCALE_BYTES:]
        for index in range(BLOCK_SIZE):
            code = np.rint(targets[index] * factor - phase / stride) * stride + phase
            codes[index] = np.int32(min(127.0, max(-127.0, code))) & 255
