"""The deltas of a run. The update ID determines the delta, so the history need not store it."""

import random
import zlib

import numpy as np
import safetensors
import safetensors.numpy

from benchmarks.instant_phones import get_deltas
from rookfl.core.tensors import Schema
from tests.robustness.history import Payload, Run


def create_delta(run: Run, update_id: str) -> np.ndarray:
    """Norms span a factor of 10, so that clipping changes the result."""
    factor = np.float32(10 ** random.Random(update_id).random())
    return factor * get_deltas(run.parameter_count, run.seed).create_vector(update_id, 0)


def describe_payload(body: bytes, schema: Schema) -> Payload:
    header = body[8 : 8 + int.from_bytes(body[:8], "little")]
    has_metadata = b"__metadata__" in header
    try:
        tensors = safetensors.numpy.load(body)
    except safetensors.SafetensorError:
        return Payload(None, not has_metadata)
    is_valid = {name: tensor.shape for name, tensor in tensors.items()} == schema and all(
        tensor.dtype == np.float32 and np.isfinite(tensor).all() for tensor in tensors.values()
    )
    checksum = 0
    for name in sorted(tensors):
        checksum = zlib.crc32(tensors[name], checksum)
    return Payload(checksum if is_valid else None, not has_metadata and set(tensors) <= set(schema))
