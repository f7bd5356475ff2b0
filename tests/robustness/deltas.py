"""The deltas of a run. The update ID determines the body, so the history need not store it."""

import json
import random
import zlib
from typing import get_args

import numpy as np
import safetensors

from benchmarks.instant_phones import get_deltas
from rookfl.core.config import Encoding
from rookfl.core.tensors import Schema, flatten_tensors, split_vector
from rookfl.protocol.encodings import METADATA_KEY, decode_quantized, encode_quantized, get_header
from tests.robustness.history import Payload, Run


def create_body(run: Run, update_id: str) -> bytes:
    """Every encoding occurs. Norms span a factor of 10, so that clipping changes the result."""
    generator = random.Random(update_id)
    deltas = get_deltas(run.parameter_count, run.seed)
    delta = np.float32(10 ** generator.random()) * deltas.create_vector(update_id, 0)
    encoding = generator.choice(get_args(Encoding))
    rounding_generator = np.random.default_rng(generator.getrandbits(64))
    return encode_quantized(split_vector(delta, deltas.schema), encoding, (), rounding_generator)


def create_delta(run: Run, update_id: str) -> np.ndarray:
    """Decode the body with the SDK's NumPy decoder; an aggregator uses a compiled one."""
    return flatten_tensors(decode_quantized(create_body(run, update_id)))


def describe_payload(body: bytes, schema: Schema) -> Payload:
    metadata = json.loads(get_header(body)).get("__metadata__", {})
    description = json.loads(metadata.pop(METADATA_KEY, "{}"))
    has_extra_data = bool(metadata or description.keys() - {"encoding", "shapes"})
    try:
        tensors = decode_quantized(body)
    except safetensors.SafetensorError:
        return Payload(None, not has_extra_data)
    is_valid = {name: tensor.shape for name, tensor in tensors.items()} == schema and all(
        tensor.dtype == np.float32 and np.isfinite(tensor).all() for tensor in tensors.values()
    )
    checksum = zlib.crc32(flatten_tensors(tensors)) if is_valid else None
    return Payload(checksum, not has_extra_data and set(tensors) <= set(schema))
