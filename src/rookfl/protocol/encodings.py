"""safetensors files whose large tensors are quantized (docs/protocol.md, "Encodings")."""

import math
from collections.abc import Collection

import msgspec
import numpy as np
from msgspec import Struct

from rookfl.core.config import AdaptiveConfig, Encoding, JobConfig, WhitenedConfig
from rookfl.core.secure.parameters import estimate_upload_size
from rookfl.core.tensor_roles import decode_model
from rookfl.tensors import (
    METADATA_FIELD,
    QUANTIZATION_KEY,
    Metadata,
    Schema,
    Tensors,
    decode_tensors,
    encode_tensors,
    get_header,
    get_metadata,
    get_schema,
    is_float_tensor,
    view_tensors,
)
from rookfl.tensors.control_variates import is_control
from rookfl.tensors.layer_names import LAYER_NAMES_KEY, record_layer_names
from rookfl.tensors.quantization import (
    dequantize_values,
    get_blocks_shape,
    is_narrow,
    quantize_values,
)
from rookfl.tensors.role_inference import Roles
from rookfl.tensors.sampling import allocate_sample_sizes, decode_sample, encode_sample

# A smaller tensor, such as a bias or a normalization gain, would save too few bytes.
_MIN_QUANTIZED_SIZE = 1024
_FINGERPRINT_STRIDE = 251
# The nodes of an earlier format must derive equal copies, and omit `LAYER_NAMES_KEY`.
MIN_LAYER_NAMES_FORMAT = 7


class Quantization(Struct, frozen=True, omit_defaults=True):
    """The JSON value of `QUANTIZATION_KEY`: the original shape of each quantized tensor."""

    encoding: str
    shapes: Schema
    # The tensors of `shapes` that are stored as sampled rows. Only an upload has any.
    sampled: tuple[str, ...] = ()


class _Header(Struct, frozen=True):
    metadata: dict[str, object] | None = msgspec.field(name=METADATA_FIELD, default=None)


def find_exact_tensors(
    config: JobConfig, model: Tensors, roles: Roles, *, is_download: bool
) -> tuple[str, ...]:
    """Return the large tensors that a download or an upload does not quantize."""

    def is_exact(name: str) -> bool:
        if roles[name] == "trained":
            # Only its exact values show which part of a narrow tensor's delta is a penalty.
            return is_amplified and not is_download and is_narrow(model[name].shape)
        # An earlier SDK uploads frozen tensors, which the server skips.
        return (roles[name] == "averaged" or is_download) and not is_control(name)

    is_amplified = (
        isinstance(config.optimizer, AdaptiveConfig | WhitenedConfig) and not config.privacy
    )
    return tuple(filter(is_exact, select_quantized_tensors(get_schema(model), ())))


def encode_model_copy(config: JobConfig, content: bytes) -> bytes | None:
    """Return the model `content` in `download_encoding`, or None if no tensor would change."""
    model, roles = decode_model(config, content)
    exact_tensors = find_exact_tensors(config, model, roles, is_download=True)
    if not select_quantized_tensors(get_schema(model), exact_tensors):
        return None
    metadata = select_copy_metadata(config, content)
    return encode_quantized(model, config.download_encoding, exact_tensors, metadata=metadata)


def select_copy_metadata(config: JobConfig, content: bytes) -> Metadata:
    """Return the metadata of the model `content` that a device needs in a copy."""
    text = get_metadata(content).get(LAYER_NAMES_KEY)
    is_kept = config.format_version >= MIN_LAYER_NAMES_FORMAT
    return {LAYER_NAMES_KEY: text} if text and is_kept else {}


def estimate_transfer_sizes(config: JobConfig, content: bytes) -> tuple[int, int, int]:
    """Return the bytes of a download and an upload of `content`, and those that no sample omits."""
    model, roles = decode_model(config, content)

    def count_bytes(tensors: Tensors, encoding: Encoding, is_download: bool) -> int:
        exact_tensors = find_exact_tensors(config, model, roles, is_download=is_download)
        shapes = select_quantized_tensors(get_schema(tensors), exact_tensors)
        return sum(
            math.prod(get_blocks_shape(tensor.size, encoding))
            if name in shapes and encoding != "float32"
            else tensor.nbytes
            for name, tensor in tensors.items()
        )

    uploaded = {name: tensor for name, tensor in model.items() if roles[name] != "frozen"}
    download_size = count_bytes(model, config.download_encoding, True)
    if config.secure_aggregation:
        sizes = [tensor.size for tensor in uploaded.values()]
        return download_size, estimate_upload_size(config, sizes), 0
    exact_tensors = find_exact_tensors(config, model, roles, is_download=False)
    names = uploaded.keys() - select_quantized_tensors(get_schema(uploaded), exact_tensors).keys()
    upload_size = count_bytes(uploaded, config.assigned_upload_encoding, False)
    return download_size, upload_size, sum(uploaded[name].nbytes for name in names)


def select_quantized_tensors(schema: Schema, exact_tensors: Collection[str]) -> Schema:
    return {
        name: schema[name]
        for name in sorted(schema.keys() - set(exact_tensors))
        if math.prod(schema[name]) >= _MIN_QUANTIZED_SIZE
    }


def encode_quantized(
    tensors: Tensors,
    encoding: Encoding,
    exact_tensors: Collection[str] = (),
    generator: np.random.Generator | None = None,
    row_fraction: float = 1.0,
    metadata: Metadata | None = None,
) -> bytes:
    """Encode a delta with a `generator`, and a model without one, which is deterministic."""
    schema = {name: tensor.shape for name, tensor in tensors.items() if is_float_tensor(tensor)}
    shapes = select_quantized_tensors(schema, exact_tensors)
    if encoding == "float32" or not shapes:
        return encode_tensors(tensors, metadata)
    stored_tensors = dict(tensors)
    sizes = allocate_sample_sizes(shapes, encoding, row_fraction)
    # Tied tensors have equal deltas, and stay equal only if those are sampled and rounded equally.
    for name, tied_name in _find_tied_names(tensors, shapes).items():
        if tied_name != name:
            stored_tensors[name] = stored_tensors[tied_name]
        elif generator and name in sizes:
            stored_tensors[name] = encode_sample(tensors[name], encoding, sizes[name], generator)
        else:
            stored_tensors[name] = quantize_values(tensors[name].ravel(), encoding, generator)
    return encode_blocks(stored_tensors, encoding, shapes, metadata)


def encode_blocks(
    stored_tensors: Tensors, encoding: Encoding, shapes: Schema, metadata: Metadata | None = None
) -> bytes:
    """Encode a file in which each tensor of `shapes` has been replaced by blocks or a sample."""
    sampled = tuple(name for name in shapes if stored_tensors[name].ndim == 1)
    text = msgspec.json.encode(Quantization(encoding, shapes, sampled)).decode()
    return encode_tensors(stored_tensors, {**(metadata or {}), QUANTIZATION_KEY: text})


def _find_tied_names(tensors: Tensors, shapes: Schema) -> dict[str, str]:
    """Return for each name of `shapes` the first one whose tensor has the same shape and bytes."""
    candidates: dict[object, list[str]] = {}
    tied_names = {}
    for name, shape in shapes.items():
        values = tensors[name].ravel()
        names = candidates.setdefault((shape, values[::_FINGERPRINT_STRIDE].tobytes()), [])
        equal_names = (item for item in names if tensors[item].tobytes() == values.tobytes())
        tied_names[name] = next(equal_names, name)
        if tied_names[name] == name:
            names.append(name)
    return tied_names


def decode_quantized(content: bytes) -> Tensors:
    """Return the tensors of a trusted file in any encoding."""
    tensors = _dequantize_tensors(decode_tensors(content), content)
    record_layer_names(tensors, get_metadata(content))
    return tensors


def view_quantized(content: bytes) -> Tensors:
    """Like `decode_quantized` for a valid file. An unquantized tensor is a read-only view."""
    return _dequantize_tensors(view_tensors(content), content)


def _dequantize_tensors(tensors: Tensors, content: bytes) -> Tensors:
    if quantization := parse_quantization(get_header(content)):
        for name, shape in quantization.shapes.items():
            decode = decode_sample if name in quantization.sampled else dequantize_values
            values = decode(tensors[name], quantization.encoding, math.prod(shape))
            tensors[name] = values.reshape(shape)
    return tensors


def parse_quantization(header: bytes | memoryview) -> Quantization | None:
    """Read a safetensors JSON header. Raises `msgspec.DecodeError`."""
    metadata = msgspec.json.decode(header, type=_Header).metadata or {}
    if QUANTIZATION_KEY not in metadata:
        return None
    return msgspec.json.decode(msgspec.convert(metadata[QUANTIZATION_KEY], str), type=Quantization)
