"""Tensor schemas, and conversion between safetensors bytes and flat float32 vectors."""

import hashlib
import math
from collections.abc import Iterable, Iterator, Mapping
from fnmatch import fnmatchcase
from typing import Any

import numpy as np
import safetensors
import safetensors.numpy
from numpy.typing import NDArray

Buffer = bytes | memoryview
FloatVector = NDArray[np.float32]
IntVector = NDArray[np.int64]
# A model's tensors are float32, integer or boolean. Those of a delta are all float32.
Tensors = dict[str, NDArray[Any]]
# Tensor name to shape. A flat vector holds the tensors in ascending order of name.
Schema = dict[str, tuple[int, ...]]

MAX_MODEL_BYTES = 256 * 2**20

_FLOAT_DTYPES: dict[str, Any] = {
    "F64": np.float64,
    "F32": np.float32,
    "F16": np.float16,
    "BF16": np.uint16,
}
_INTEGER_DTYPES: dict[str, Any] = {
    "BOOL": np.bool_,
    **{f"I{bit_count}": f"<i{bit_count // 8}" for bit_count in (8, 16, 32, 64)},
    **{f"U{bit_count}": f"<u{bit_count // 8}" for bit_count in (8, 16, 32, 64)},
}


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


def encode_tensors(tensors: Mapping[str, NDArray[Any]]) -> bytes:
    # safetensors writes an array's memory as it is, so a transposed view must be copied first.
    return safetensors.numpy.save(
        {name: np.asarray(tensor, order="C") for name, tensor in tensors.items()}
    )


def decode_tensors(content: bytes) -> dict[str, NDArray[Any]]:
    return safetensors.numpy.load(content)


def import_model(content: bytes) -> Tensors:
    """Convert a user's safetensors model to the tensors that a job trains."""
    try:
        views = safetensors.deserialize(content)  # type: ignore[no-untyped-call]
    except safetensors.SafetensorError as error:
        raise InvalidModelError(f"the model is not a safetensors file: {error}") from error
    tensors: Tensors = {}
    for name, view in views:
        if integer_dtype := _INTEGER_DTYPES.get(view["dtype"]):
            tensors[name] = np.frombuffer(view["data"], integer_dtype).reshape(view["shape"])
            continue
        if view["dtype"] not in _FLOAT_DTYPES:
            raise InvalidModelError(
                f"tensor {name!r} has dtype {view['dtype']}; "
                f"supported dtypes are {', '.join(_FLOAT_DTYPES | _INTEGER_DTYPES)}"
            )
        values = np.frombuffer(view["data"], _FLOAT_DTYPES[view["dtype"]])
        if view["dtype"] == "BF16":
            # bfloat16 is the upper half of a float32. Importing ml_dtypes for it takes a second.
            values = (values.astype(np.uint32) << 16).view(np.float32)
        with np.errstate(over="ignore"):
            tensors[name] = values.astype(np.float32).reshape(view["shape"])
        if not np.isfinite(tensors[name]).all():
            raise InvalidModelError(f"tensor {name!r} has a value that is not finite in float32")
    byte_count = 4 * count_parameters(get_schema(tensors))
    if not 0 < byte_count <= MAX_MODEL_BYTES:
        raise InvalidModelError(
            f"the model has {byte_count} bytes of float32 parameters; "
            f"the supported range is 4 to {MAX_MODEL_BYTES}"
        )
    return tensors
