"""Validation and conversion of a user's safetensors file (docs/models.md, "Files")."""

import math
import re
import reprlib
from collections.abc import Mapping
from typing import Annotated, Any

import msgspec
import numpy as np
import safetensors
from numpy.typing import NDArray

from rookfl.tensors import (
    LENGTH_SIZE,
    MAX_MODEL_BYTES,
    METADATA_FIELD,
    QUANTIZATION_KEY,
    InvalidModelError,
    Schema,
    Tensors,
    count_parameters,
    get_header,
    get_metadata,
)

MAX_HEADER_SIZE = 2**24
MAX_TENSOR_COUNT = 2**16
# The default optimizer's state has seven tensors per name, and safetensors a header of 100 MB.
MAX_TOTAL_NAME_SIZE = 8_000_000
# The limit of NumPy 1.
MAX_RANK = 32

_DTYPES = {
    "F64": "<f8",
    "F32": "<f4",
    "F16": "<f2",
    "BF16": "<u2",
    "BOOL": "?",
    **{f"I{bit_count}": f"<i{bit_count // 8}" for bit_count in (8, 16, 32, 64)},
    **{f"U{bit_count}": f"<u{bit_count // 8}" for bit_count in (8, 16, 32, 64)},
}
_SHARD_NAME = re.compile(r"(.*)-(\d{1,9})-of-(\d{1,9})\.safetensors")
_SIGNATURE_SIZE = 4096
_EXPORT_ADVICE = "load it in its framework, and write the arrays with safetensors.numpy.save_file"
# Each pattern matches the start of a file. The first match applies.
_FILE_SIGNATURES = {
    rb"\Z": "an empty file",
    rb"version https://git-lfs": "a Git LFS pointer; run `git lfs pull` to get the file",
    rb"PK\x03\x04.*data\.pkl|\x80[\x02-\x05]": (
        "a pickle, such as a PyTorch checkpoint, which can run code when it is read; load it into "
        "its module and call rookfl.client.pytorch.save_module"
    ),
    rb"PK\x03\x04.{26}[^\0]*\.npy": "a NumPy archive; `rookfl job create` reads a file named *.npz",
    rb"PK\x03\x04|\x1f\x8b": "a zip or gzip archive; extract it, or " + _EXPORT_ADVICE,
    rb"\x93NUMPY": "a single NumPy array; name it with safetensors.numpy.save_file",
    rb"\x89HDF": "an HDF5 file; " + _EXPORT_ADVICE,
    rb"GGUF": "a GGUF file; " + _EXPORT_ADVICE,
    rb"....TFL3": "a TensorFlow Lite model; " + _EXPORT_ADVICE,
    rb"\x08[\x03-\x1f][\x12\x3a]": "an ONNX model; " + _EXPORT_ADVICE,
    rb'(\xef\xbb\xbf)?\s*\{.*"weight_map"': (
        "the index of a sharded checkpoint; `rookfl job create` reads a file named *.json"
    ),
    rb'(\xef\xbb\xbf)?\s*\{\s*"': "a JSON file",
    rb"(?i:\s*<(!doctype|html))": "an HTML page; download the file itself",
}


class _TensorShape(msgspec.Struct):
    shape: tuple[Annotated[int, msgspec.Meta(ge=0)], ...]


def import_model(content: bytes) -> Tensors:
    """Return the tensors that a job trains. Floating-point ones become float32."""
    check_limits(parse_schema(content))
    try:
        views = safetensors.deserialize(content)  # type: ignore[no-untyped-call]
    except safetensors.SafetensorError as error:
        raise InvalidModelError(f"the model is truncated or corrupt: {error}") from error
    if QUANTIZATION_KEY in get_metadata(content):
        raise InvalidModelError("the model is a quantized copy; `rookfl job fetch` gets the model")
    return {name: _convert_view(name, view) for name, view in sorted(views)}


def parse_schema(start: bytes) -> Schema:
    """`start` is a whole file, or its first `LENGTH_SIZE + MAX_HEADER_SIZE` bytes."""
    size = int.from_bytes(start[:LENGTH_SIZE], "little")
    if size >= 2**32 or start[LENGTH_SIZE : LENGTH_SIZE + 1] != b"{":
        raise InvalidModelError(f"the model is not a safetensors file: {_describe_file(start)}")
    if size > MAX_HEADER_SIZE:
        raise InvalidModelError(
            f"the model has a header of {size} bytes; the limit is {MAX_HEADER_SIZE}"
        )
    try:
        fields = msgspec.json.decode(get_header(start), type=dict[str, msgspec.Raw])
        fields.pop(METADATA_FIELD, None)
        return {
            name: msgspec.json.decode(field, type=_TensorShape).shape
            for name, field in fields.items()
        }
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidModelError(f"the model has an invalid safetensors header: {error}") from error


def check_limits(schema: Schema) -> None:
    if len(schema) > MAX_TENSOR_COUNT:
        raise InvalidModelError(
            f"the model has {len(schema)} tensors; the limit is {MAX_TENSOR_COUNT}"
        )
    if (name_size := len(msgspec.json.encode(list(schema)))) > MAX_TOTAL_NAME_SIZE:
        raise InvalidModelError(
            f"the model's tensor names have {name_size} bytes; the limit is {MAX_TOTAL_NAME_SIZE}"
        )
    for name, shape in schema.items():
        if len(shape) > MAX_RANK:
            raise InvalidModelError(
                f"tensor {name!r} has {len(shape)} dimensions; the limit is {MAX_RANK}"
            )
        # NumPy multiplies the other dimensions of an empty array.
        if 0 in shape and math.prod(filter(None, shape)) > MAX_MODEL_BYTES:
            raise InvalidModelError(f"tensor {name!r} has the oversized shape {list(shape)}")
    byte_count = 4 * count_parameters(schema)
    if not 0 < byte_count <= MAX_MODEL_BYTES:
        raise InvalidModelError(
            f"the model has {byte_count} bytes of float32 parameters; "
            f"the supported range is 4 to {MAX_MODEL_BYTES}"
        )


def is_shard_name(file_name: str) -> bool:
    return _SHARD_NAME.fullmatch(file_name) is not None


def check_file_name(file_name: str) -> None:
    """Refuse a shard, which is itself a valid safetensors file."""
    if (match := _SHARD_NAME.fullmatch(file_name)) and int(match[3]) > 1:
        raise InvalidModelError(
            f"the model is shard {int(match[2])} of {int(match[3])} of a checkpoint; "
            f"pass {match[1] + '.safetensors.index.json'!r} to `rookfl job create`"
        )


def _describe_file(start: bytes) -> str:
    for signature, description in _FILE_SIGNATURES.items():
        if re.match(signature, start[:_SIGNATURE_SIZE], re.DOTALL):
            return f"it is {description}"
    return f"it starts with {reprlib.repr(start[:16])}; expected a header length and JSON"


def _convert_view(name: str, view: Mapping[str, Any]) -> NDArray[Any]:
    if view["dtype"] not in _DTYPES:
        raise InvalidModelError(
            f"tensor {name!r} has dtype {view['dtype']}; supported dtypes are {', '.join(_DTYPES)}"
        )
    values = np.frombuffer(view["data"], _DTYPES[view["dtype"]])
    if view["dtype"] == "BF16":
        # bfloat16 is the upper half of a float32. Importing ml_dtypes for it takes a second.
        values = (values.astype(np.uint32) << 16).view(np.float32)
    if values.dtype.kind == "f":
        with np.errstate(over="ignore", invalid="ignore"):
            values = values.astype(np.float32)
    return values.reshape(view["shape"])
