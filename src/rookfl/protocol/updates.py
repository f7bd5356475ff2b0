"""Validation of an uploaded safetensors body.

The safetensors library copies every tensor and reports all faults alike. This parser reads the
buffer in place, and gives each fault its own error code.
"""

import itertools
import math
import reprlib

import msgspec
import numpy as np
from msgspec import Struct

from rookfl.core.tensors import FloatVector, Schema
from rookfl.protocol.errors import ErrorCode, RefusalError

_LENGTH_SIZE = 8
_EXTRA_HEADER_BYTES = 64 * 1024
_DTYPE_NAME = "F32"
_DTYPE = np.dtype("<f4")


class _TensorHeader(Struct, frozen=True):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


def get_max_update_size(model: bytes) -> int:
    """Return the body size limit, which leaves room for a header that is formatted differently."""
    return len(model) + int.from_bytes(model[:_LENGTH_SIZE], "little") + _EXTRA_HEADER_BYTES


def decode_update(body: memoryview, schema: Schema) -> FloatVector:
    """Return the flat delta, which may share memory with `body`. Values are not checked."""
    headers, data = _split_body(body)
    _check_schema(headers, schema)
    _check_layout(headers, data_size=len(data), body_size=len(body))
    spans = [headers[name].data_offsets for name in sorted(schema)]
    if all(left[1] == right[0] for left, right in itertools.pairwise(spans)):
        return np.require(np.frombuffer(data, _DTYPE), requirements=["ALIGNED", "WRITEABLE"])
    return np.concatenate([np.frombuffer(data[start:end], _DTYPE) for start, end in spans])


def _split_body(body: memoryview) -> tuple[dict[str, _TensorHeader], memoryview]:
    if bytes(body[_LENGTH_SIZE : _LENGTH_SIZE + 1]) not in (b"", b"{"):
        raise _create_malformed_error("the header does not start with '{' at byte 8")
    data_start = _LENGTH_SIZE + int.from_bytes(body[:_LENGTH_SIZE], "little")
    if len(body) < data_start:
        raise RefusalError(
            ErrorCode.TRUNCATED_BODY,
            f"the body has {len(body)} bytes; expected {data_start} for the header alone",
        )
    try:
        fields = msgspec.json.decode(body[_LENGTH_SIZE:data_start], type=dict[str, msgspec.Raw])
        fields.pop("__metadata__", None)
        headers = {
            name: msgspec.json.decode(field, type=_TensorHeader) for name, field in fields.items()
        }
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise _create_malformed_error(f"the header is invalid: {error}") from error
    return headers, body[data_start:]


def _check_schema(headers: dict[str, _TensorHeader], schema: Schema) -> None:
    if headers.keys() != schema.keys():
        raise RefusalError(
            ErrorCode.WRONG_TENSOR_NAMES,
            f"missing tensors: {reprlib.repr(sorted(schema.keys() - headers.keys()))}; "
            f"unexpected tensors: {reprlib.repr(sorted(headers.keys() - schema.keys()))}",
        )
    for name, header in headers.items():
        if header.dtype != _DTYPE_NAME:
            raise RefusalError(
                ErrorCode.WRONG_TENSOR_DTYPE,
                f"tensor {name!r} has dtype {reprlib.repr(header.dtype)}; expected {_DTYPE_NAME}",
            )
        if header.shape != schema[name]:
            raise RefusalError(
                ErrorCode.WRONG_TENSOR_SHAPE,
                f"tensor {name!r} has shape {reprlib.repr(list(header.shape))}; "
                f"expected {list(schema[name])}",
            )


def _check_layout(headers: dict[str, _TensorHeader], data_size: int, body_size: int) -> None:
    end = 0
    for name, header in sorted(headers.items(), key=lambda item: item[1].data_offsets):
        expected_offsets = (end, end + _DTYPE.itemsize * math.prod(header.shape))
        if header.data_offsets != expected_offsets:
            raise _create_malformed_error(
                f"tensor {name!r} has data_offsets {reprlib.repr(list(header.data_offsets))}; "
                f"expected {list(expected_offsets)}"
            )
        end = expected_offsets[1]
    if data_size != end:
        raise RefusalError(
            ErrorCode.TRUNCATED_BODY if data_size < end else ErrorCode.OVERSIZED_BODY,
            f"the body has {body_size} bytes; expected {body_size - data_size + end}",
        )


def _create_malformed_error(reason: str) -> RefusalError:
    return RefusalError(ErrorCode.MALFORMED_UPDATE, f"the body is not safetensors: {reason}")
