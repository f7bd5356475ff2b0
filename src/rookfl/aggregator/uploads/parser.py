"""Validation of an uploaded safetensors body.

The safetensors library copies every tensor and reports all faults alike. This parser reads the
buffer in place, and gives each fault its own error code.
"""

import functools
import math
import reprlib
from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Struct

from rookfl.aggregator.uploads.samples import parse_sample
from rookfl.core.aggregation.kernels import (
    FLOAT32_BITS,
    OMITTED_BITS,
    EncodedDelta,
    Layout,
    compute_norm,
    create_encoded_delta,
    find_invalid_scale,
)
from rookfl.core.aggregation.sampled_rows import Delta, SampledDelta
from rookfl.protocol.encodings import Quantization, parse_quantization
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.tensors import (
    LENGTH_SIZE,
    METADATA_FIELD,
    QUANTIZATION_KEY,
    Schema,
    get_header,
    iterate_slices,
)
from rookfl.tensors.quantization import CODE_BITS, get_blocks_shape, get_scales
from rookfl.tensors.sampling import HEADER_SIZE, WORD_SIZE

_EXTRA_HEADER_BYTES = 64 * 1024
_ITEM_SIZES = {"F32": 4, "U8": 1}
_ENCODINGS = {bit_count: encoding for encoding, bit_count in CODE_BITS.items()}
# Each row fraction has its own header.
_CACHED_HEADER_COUNT = 64
_MIN_CACHED_HEADER_COUNT = 4
_MAX_CACHED_HEADER_SIZE = 2**18
# A quantized tensor has two entries in a header. Each has its name and at most this many bytes.
_HEADER_ENTRY_SIZE = 128
_NO_QUANTIZATION = Quantization("float32", {})
_JSON_ERRORS = (msgspec.DecodeError, UnicodeError, RecursionError)


class _TensorHeader(Struct, frozen=True):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class _ParsedHeader(NamedTuple):
    layout: Layout
    # Of the frozen tensors that are present and must be finite.
    frozen_layout: Layout
    data_size: int
    encoding: str
    # By tensor name: the bytes of its sample in the data.
    sample_spans: dict[str, slice]


def get_max_update_size(model: bytes) -> int:
    """Return the body size limit, which leaves room for a header that is formatted differently."""
    return len(model) + len(get_header(model)) + _EXTRA_HEADER_BYTES


class UpdateParser:
    """Caches recent headers, because devices with the same software send the same one."""

    def __init__(
        self,
        schema: Schema,
        tensor_scales: Mapping[str, float] | None = None,
        frozen_tensors: Collection[str] = (),
        finite_frozen_tensors: Collection[str] = (),
        accepts_samples: bool = False,
    ) -> None:
        """A body may omit any of `frozen_tensors`, whose values are never added.

        Only those in `finite_frozen_tensors` must be finite: the delta of an infinite mask is NaN.
        """
        self._names = sorted(schema.keys() - set(frozen_tensors))
        indices = {name: index for index, name in enumerate(self._names)}
        self._factors = [(indices[name], factor) for name, factor in (tensor_scales or {}).items()]
        self._spans = dict(iterate_slices({name: schema[name] for name in self._names}))
        self._sampled_names = indices.keys() - (tensor_scales or {}) if accepts_samples else set()
        header_size = sum(2 * (len(name.encode()) + _HEADER_ENTRY_SIZE) for name in schema)
        self._max_cached_size = max(_MAX_CACHED_HEADER_SIZE, header_size)
        count = _CACHED_HEADER_COUNT * _MAX_CACHED_HEADER_SIZE // self._max_cached_size
        self._parse_header = functools.lru_cache(max(count, _MIN_CACHED_HEADER_COUNT))(
            functools.partial(_parse_header, schema, self._names, finite_frozen_tensors)
        )

    def parse_update(self, body: memoryview) -> Delta:
        """Return the scaled delta, which may share memory with `body` and may be non-finite."""
        header_text, data = _split_body(body)
        # A body that is nearly all header must not stay in the cache.
        is_cacheable = len(header_text) <= self._max_cached_size
        parse = self._parse_header if is_cacheable else self._parse_header.__wrapped__
        layout, frozen_layout, data_size, encoding, sample_spans = parse(bytes(header_text))
        if len(data) != data_size:
            raise RefusalError(
                ErrorCode.TRUNCATED_BODY if len(data) < data_size else ErrorCode.OVERSIZED_BODY,
                f"the body has {len(body)} bytes; expected {len(body) - len(data) + data_size}",
            )
        if len(frozen_layout):
            _check_frozen_values(create_encoded_delta(data, frozen_layout))
        delta = create_encoded_delta(data, layout)
        _check_scales(delta, self._names)
        if whole_names := sample_spans.keys() - self._sampled_names:
            message = f"the job accepts no sampled rows of {reprlib.repr(sorted(whole_names))}"
            raise RefusalError(ErrorCode.INVALID_ENCODING, message)
        delta, samples = self._scale_tensors(delta) if self._factors else delta, []
        for name, span in sample_spans.items():
            samples.append(parse_sample(name, delta.content[span], encoding, self._spans[name]))
            _check_scales(samples[-1].values, [name])
        return SampledDelta(delta, samples) if samples else delta

    def _scale_tensors(self, delta: EncodedDelta) -> EncodedDelta:
        content = delta.content.copy()
        for index, factor in self._factors:
            count, offset, bit_count = delta.layout[index].tolist()
            if bit_count == FLOAT32_BITS:
                values = content[offset : offset + 4 * count].view(np.float32)
            else:
                shape = get_blocks_shape(count, _ENCODINGS[bit_count])
                values = get_scales(content[offset : offset + math.prod(shape)].reshape(shape))
            # Infinity times 0 is NaN, which the norm detects.
            with np.errstate(invalid="ignore"):
                values *= np.float32(factor)
        return create_encoded_delta(content.data, delta.layout)


def _check_scales(delta: EncodedDelta, names: list[str]) -> None:
    tensor_index, block_index, scale = find_invalid_scale(*delta)
    if tensor_index >= 0:
        is_finite = math.isfinite(scale)
        raise RefusalError(
            ErrorCode.INVALID_ENCODING if is_finite else ErrorCode.NON_FINITE_UPDATE,
            f"block {block_index} of tensor {names[tensor_index]!r} has a "
            f"{'negative' if is_finite else 'non-finite'} scale; "
            "expected a finite value of at least 0",
        )


def _check_frozen_values(delta: EncodedDelta) -> None:
    if not math.isfinite(compute_norm(delta)):
        raise RefusalError(ErrorCode.NON_FINITE_UPDATE, "a frozen tensor holds NaN or infinity")


def _parse_header(
    schema: Schema, names: list[str], optional_names: Collection[str], header_text: bytes
) -> _ParsedHeader:
    headers = _parse_tensor_headers(header_text)
    quantization = _parse_quantization(header_text, schema)
    _check_names(headers.keys(), schema, names)
    if unknown_names := set(quantization.sampled) - (quantization.shapes.keys() & headers.keys()):
        message = f"sampled lists tensors without blocks: {reprlib.repr(sorted(unknown_names))}"
        raise RefusalError(ErrorCode.INVALID_ENCODING, message)
    _check_schema(headers, schema, quantization)
    data_size = _check_offsets(headers)
    present_names = [name for name in optional_names if name in headers]
    create_layout = functools.partial(_create_layout, headers, schema, quantization)
    spans = {name: slice(*headers[name].data_offsets) for name in sorted(quantization.sampled)}
    return _ParsedHeader(
        create_layout(names), create_layout(present_names), data_size, quantization.encoding, spans
    )


def _create_layout(
    headers: dict[str, _TensorHeader], schema: Schema, quantization: Quantization, names: list[str]
) -> Layout:
    bit_counts = dict.fromkeys(quantization.shapes, CODE_BITS.get(quantization.encoding))
    bit_counts |= dict.fromkeys(quantization.sampled, OMITTED_BITS)
    runs = [
        (math.prod(schema[name]), headers[name].data_offsets[0], bit_counts.get(name, FLOAT32_BITS))
        for name in names
    ]
    return np.array(runs, np.int64).reshape(-1, 3)


def _split_body(body: memoryview) -> tuple[memoryview, memoryview]:
    if bytes(body[LENGTH_SIZE : LENGTH_SIZE + 1]) not in (b"", b"{"):
        raise _create_malformed_error("the header does not start with '{' at byte 8")
    data_start = LENGTH_SIZE + int.from_bytes(body[:LENGTH_SIZE], "little")
    if len(body) < data_start:
        raise RefusalError(
            ErrorCode.TRUNCATED_BODY,
            f"the body has {len(body)} bytes; expected {data_start} for the header alone",
        )
    return body[LENGTH_SIZE:data_start], body[data_start:]


def _parse_tensor_headers(header_text: bytes) -> dict[str, _TensorHeader]:
    try:
        fields = msgspec.json.decode(header_text, type=dict[str, msgspec.Raw])
        fields.pop(METADATA_FIELD, None)
        return {
            name: msgspec.json.decode(field, type=_TensorHeader) for name, field in fields.items()
        }
    except _JSON_ERRORS as error:
        raise _create_malformed_error(f"the header is invalid: {error}") from error


def _parse_quantization(header_text: bytes, schema: Schema) -> Quantization:
    try:
        quantization = parse_quantization(header_text)
    except _JSON_ERRORS as error:
        message = f"__metadata__ or its key {QUANTIZATION_KEY} is invalid: {error}"
        raise RefusalError(ErrorCode.INVALID_ENCODING, message) from error
    if quantization is None:
        return _NO_QUANTIZATION
    if quantization.encoding not in CODE_BITS:
        raise RefusalError(
            ErrorCode.INVALID_ENCODING,
            f"the encoding is {reprlib.repr(quantization.encoding)}; "
            f"expected one of {', '.join(CODE_BITS)}",
        )
    if unknown_names := quantization.shapes.keys() - schema.keys():
        raise RefusalError(
            ErrorCode.WRONG_TENSOR_NAMES,
            f"{QUANTIZATION_KEY} lists unexpected tensors: {reprlib.repr(sorted(unknown_names))}",
        )
    return quantization


def _check_names(names: Collection[str], schema: Schema, required_names: list[str]) -> None:
    missing, unexpected = set(required_names).difference(names), set(names).difference(schema)
    if missing or unexpected:
        raise RefusalError(
            ErrorCode.WRONG_TENSOR_NAMES,
            f"missing tensors: {reprlib.repr(sorted(missing))}; "
            f"unexpected tensors: {reprlib.repr(sorted(unexpected))}",
        )


def _check_schema(
    headers: dict[str, _TensorHeader], schema: Schema, quantization: Quantization
) -> None:
    sampled_names = set(quantization.sampled)
    for name, header in headers.items():
        expected_dtype = "U8" if name in quantization.shapes else "F32"
        if header.dtype != expected_dtype:
            raise RefusalError(
                ErrorCode.WRONG_TENSOR_DTYPE,
                f"tensor {name!r} has dtype {reprlib.repr(header.dtype)}; "
                f"expected {expected_dtype}",
            )
        _check_shape(f"tensor {name!r}", quantization.shapes.get(name, header.shape), schema[name])
        if name in sampled_names:
            _check_sample_shape(name, header.shape)
        elif name in quantization.shapes:
            blocks_shape = get_blocks_shape(math.prod(schema[name]), quantization.encoding)
            _check_shape(
                f"the {quantization.encoding} data of {name!r}", header.shape, blocks_shape
            )


def _check_sample_shape(name: str, shape: tuple[int, ...]) -> None:
    if len(shape) != 1 or shape[0] < HEADER_SIZE or shape[0] % WORD_SIZE:
        raise RefusalError(
            ErrorCode.WRONG_TENSOR_SHAPE,
            f"the sample of {name!r} has shape {reprlib.repr(list(shape))}; "
            f"expected one multiple of {WORD_SIZE} that is at least {HEADER_SIZE}",
        )


def _check_shape(subject: str, shape: tuple[int, ...], expected_shape: tuple[int, ...]) -> None:
    if shape != expected_shape:
        raise RefusalError(
            ErrorCode.WRONG_TENSOR_SHAPE,
            f"{subject} has shape {reprlib.repr(list(shape))}; expected {list(expected_shape)}",
        )


def _check_offsets(headers: dict[str, _TensorHeader]) -> int:
    """Return the end of the last tensor."""
    end = 0
    for name, header in sorted(headers.items(), key=lambda item: item[1].data_offsets):
        expected_offsets = (end, end + _ITEM_SIZES[header.dtype] * math.prod(header.shape))
        if header.data_offsets != expected_offsets:
            raise _create_malformed_error(
                f"tensor {name!r} has data_offsets {reprlib.repr(list(header.data_offsets))}; "
                f"expected {list(expected_offsets)}"
            )
        end = expected_offsets[1]
    return end


def _create_malformed_error(reason: str) -> RefusalError:
    return RefusalError(ErrorCode.MALFORMED_UPDATE, f"the body is not safetensors: {reason}")
