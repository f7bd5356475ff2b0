"""Tensor schemas, and conversion between safetensors bytes and flat float32 vectors."""

import hashlib
import io
import math
from collections.abc import Iterable, Iterator, Mapping
from fnmatch import fnmatchcase
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

Buffer = bytes | memoryview
FloatVector = NDArray[np.float32]
IntVector = NDArray[np.int64]
# A model's tensors are float32, integer or boolean. Those of a delta are all float32.
Tensors = dict[str, NDArray[Any]]
# Tensor name to shape. A flat vector holds the tensors in ascending order of name.
Schema = dict[str, tuple[int, ...]]
# The `__metadata__` of a safetensors file.
Metadata = Mapping[str, str]

MAX_MODEL_BYTES = 256 * 2**20
# A safetensors file starts with the size of its JSON header, in this many bytes.
LENGTH_SIZE = 8
METADATA_FIELD = "__metadata__"
# The metadata key of a file with quantized tensors.
QUANTIZATION_KEY = "rookfl.quantization.v1"
_COPY_BLOCK_SIZE = 4 * 2**20
_DTYPES = {"BOOL": "?", "C64": "<c8"} | {
    f"{kind.upper()}{8 * size}": f"<{kind}{size}" for kind in "fiu" for size in (1, 2, 4, 8)
}


class _Header(msgspec.Struct, frozen=True):
    metadata: dict[str, str] | None = msgspec.field(name=METADATA_FIELD, default=None)


class TensorEntry(msgspec.Struct, frozen=True):
    dtype: str
    shape: tuple[int, ...]
    # From the end of the header.
    data_offsets: tuple[int, int]


class InvalidModelError(ValueError):
    """The bytes are not a model that rookfl can train."""


def compute_digest(content: bytes | bytearray | memoryview) -> str:
    """Return the lowercase hexadecimal SHA-256 digest that addresses `content`."""
    return hashlib.sha256(content).hexdigest()


def get_schema(tensors: Mapping[str, NDArray[Any]]) -> Schema:
    return {name: tensors[name].shape for name in sorted(tensors)}


def is_float_tensor(tensor: NDArray[Any]) -> bool:
    return tensor.dtype.kind == "f"


def count_parameters(schema: Schema) -> int:
    return sum(math.prod(shape) for shape in schema.values())


def matches_any_pattern(tensor_name: str, patterns: Iterable[str]) -> bool:
    return any(fnmatchcase(tensor_name, pattern) for pattern in patterns)


def iterate_slices(schema: Schema) -> Iterator[tuple[str, slice]]:
    """Yield each tensor's name and its slice of the flat vector."""
    start = 0
    for name in sorted(schema):
        stop = start + math.prod(schema[name])
        yield name, slice(start, stop)
        start = stop


def flatten_tensors(tensors: Mapping[str, NDArray[np.float32]]) -> FloatVector:
    return np.concatenate([tensors[name].ravel() for name in sorted(tensors)])


def split_vector(vector: NDArray[Any], schema: Schema) -> Tensors:
    """Return views of `vector` with the names and shapes in `schema`."""
    return {name: vector[span].reshape(schema[name]) for name, span in iterate_slices(schema)}


def encode_tensors(tensors: Mapping[str, NDArray[Any]], metadata: Metadata | None = None) -> bytes:
    """Return the bytes of `safetensors.numpy.save`, with sorted metadata keys.

    That function holds the GIL for the whole copy, which stops a node's heartbeats for seconds.
    """
    header, arrays = _encode_header(tensors, metadata)
    # `BytesIO` writes into this object and returns it, without a copy.
    output = io.BytesIO(bytes(len(header) + sum(array.nbytes for array in arrays)))
    output.write(header)
    for block in _iterate_data_blocks(arrays):
        output.write(block)
    return output.getvalue()


def compute_file_digest(tensors: Mapping[str, NDArray[Any]]) -> str:
    """Return the digest of `encode_tensors(tensors)`, without the memory for that file."""
    header, arrays = _encode_header(tensors, None)
    digest = hashlib.sha256(header)
    for block in _iterate_data_blocks(arrays):
        digest.update(block)
    return digest.hexdigest()


def _encode_header(
    tensors: Mapping[str, NDArray[Any]], metadata: Metadata | None
) -> tuple[bytes, list[NDArray[Any]]]:
    """Return the header with its length prefix, and the arrays in the order of the file."""
    arrays = {name: np.asarray(tensor) for name, tensor in tensors.items()}
    # The library validates the input, and chooses the tensors' order and the dtypes' names.
    empty_arrays = {name: np.empty(0, array.dtype) for name, array in arrays.items()}
    template = safetensors.numpy.save(empty_arrays, dict(metadata) if metadata else None)
    entries, size = {}, 0
    for name, entry in get_tensor_entries(template).items():
        offsets = size, size + arrays[name].nbytes
        entries[name], size = TensorEntry(entry.dtype, arrays[name].shape, offsets), offsets[1]
    fields = {METADATA_FIELD: dict(sorted(metadata.items()))} if metadata else {}
    header = msgspec.json.encode(fields | entries)
    header += b" " * (-len(header) % LENGTH_SIZE)
    return len(header).to_bytes(LENGTH_SIZE, "little") + header, [arrays[name] for name in entries]


def _iterate_data_blocks(arrays: Iterable[NDArray[Any]]) -> Iterator[memoryview]:
    for array in arrays:
        contiguous = np.ascontiguousarray(array, array.dtype.newbyteorder("<"))
        data = contiguous.reshape(-1).view(np.uint8).data
        for start in range(0, len(data), _COPY_BLOCK_SIZE):
            yield data[start : start + _COPY_BLOCK_SIZE]


def decode_tensors(content: bytes) -> dict[str, NDArray[Any]]:
    """The names are in ascending order. The library's order differs in each call."""
    return dict(sorted(safetensors.numpy.load(content).items()))


def view_tensors(content: bytes) -> Tensors:
    """Return read-only views of a valid file's tensors. Unlike a copy, this takes no time."""
    data = np.frombuffer(content, np.uint8, offset=LENGTH_SIZE + len(get_header(content)))
    return {
        name: data[slice(*entry.data_offsets)].view(_DTYPES[entry.dtype]).reshape(entry.shape)
        for name, entry in get_tensor_entries(content).items()
    }


def get_tensor_entries(content: bytes) -> dict[str, TensorEntry]:
    fields = msgspec.json.decode(get_header(content), type=dict[str, msgspec.Raw])
    fields.pop(METADATA_FIELD, None)
    return {name: msgspec.json.decode(field, type=TensorEntry) for name, field in fields.items()}


def get_header(content: bytes) -> bytes:
    """Return the JSON header of a safetensors file."""
    return content[LENGTH_SIZE : LENGTH_SIZE + int.from_bytes(content[:LENGTH_SIZE], "little")]


def get_metadata(content: bytes) -> dict[str, str]:
    """Return the metadata of a valid safetensors file."""
    return msgspec.json.decode(get_header(content), type=_Header).metadata or {}
