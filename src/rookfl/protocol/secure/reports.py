"""The body of a masked upload: a header, an envelope per key holder and the masked vector."""

import secrets
import zlib
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from numpy.typing import NDArray

from rookfl.core.masking.descriptor import SEED_COUNT, Descriptor, MaskingError, get_seed_index
from rookfl.core.masking.endorsements import HEADER_SIZE, ListedUpdate, ReportHeader, decode_header
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.secure import envelopes, masks

# As the length of a safetensors header this exceeds every limit, so a plain job refuses a report.
MAGIC = b"rookfl\x00\x01"

_SIZE_OFFSET = len(MAGIC) + HEADER_SIZE
_ENVELOPES_OFFSET = _SIZE_OFFSET + 2
_CRC_SIZE = 4

Integers = NDArray[np.integer[Any]]


class Report(NamedTuple):
    header: ReportHeader
    # By holder index.
    envelopes: dict[int, bytes]
    masked: masks.CheckedVector


def create_report(
    descriptor: Descriptor,
    update: ListedUpdate,
    values: Integers,
    tail: Integers,
    token: str,
    device_key: Ed25519PrivateKey,
    seeds: Sequence[bytes] | None = None,
) -> bytes:
    """The caller has called `descriptor.verify_keys`. Only test vectors pass `seeds`."""
    if (values.shape, tail.shape) != ((descriptor.value_count,), (descriptor.tail_count,)):
        raise MaskingError(
            f"the encoded update has {values.size} values and {tail.size} tail words; "
            f"the descriptor has {descriptor.value_count} and {descriptor.tail_count}"
        )
    seeds = seeds or [secrets.token_bytes(envelopes.SEED_SIZE) for _ in range(SEED_COUNT)]
    header = ReportHeader(update, tuple(map(envelopes.compute_seed_commitment, seeds)))
    message = envelopes.compute_report_message(descriptor, header)
    signature = device_key.sign(message)
    sealed = []
    for key in descriptor.attempt_keys:
        seed = seeds[get_seed_index(key.holder_index)]
        content = envelopes.EnvelopeContent(seed, signature, token)
        sealed.append(envelopes.seal_envelope(key, message, content))
    # Each of these arrays can be as large as the model (journal/device-memory.md).
    dtype = masks.get_word_dtype(descriptor.bits)
    words = values.view(dtype) if values.itemsize == dtype.itemsize else values.astype(dtype)
    masked = masks.mask_values(
        descriptor, masks.Vector(words, tail.astype(masks.TAIL_DTYPE)), seeds
    )
    del words
    parts = masks.pack_vector(descriptor, masked)
    del masked
    prefix = b"".join([MAGIC, header.encode(), len(sealed[0]).to_bytes(2, "little"), *sealed])
    return b"".join([prefix, _compute_crc(prefix), *parts])


def read_update_id(content: bytes) -> str | None:
    """Return None unless `content` starts like a report."""
    return content[len(MAGIC) : len(MAGIC) + 16].hex() if content.startswith(MAGIC) else None


def get_report_size(
    descriptor: Descriptor, envelope_size: int = envelopes.MAX_ENVELOPE_SIZE
) -> int:
    envelopes_size = len(descriptor.attempt_keys) * envelope_size
    return _ENVELOPES_OFFSET + envelopes_size + _CRC_SIZE + masks.get_packed_size(descriptor)


def parse_report(descriptor: Descriptor, content: bytes | bytearray | memoryview) -> Report:
    """Raise `RefusalError` for any other layout. The result does not refer to `content`."""
    view = memoryview(content)
    if not MAGIC.startswith(view[: len(MAGIC)].tobytes()):
        message = "the job uses secure aggregation, and the body is not a masked report"
        raise RefusalError(ErrorCode.MALFORMED_UPDATE, message)
    if len(view) < _ENVELOPES_OFFSET:
        raise RefusalError(ErrorCode.TRUNCATED_BODY, f"the report has only {len(view)} bytes")
    size = int.from_bytes(view[_SIZE_OFFSET:_ENVELOPES_OFFSET], "little")
    if not envelopes.MIN_ENVELOPE_SIZE <= size <= envelopes.MAX_ENVELOPE_SIZE:
        raise RefusalError(
            ErrorCode.MALFORMED_UPDATE,
            f"the report's envelope size is {size}; "
            f"expected {envelopes.MIN_ENVELOPE_SIZE} to {envelopes.MAX_ENVELOPE_SIZE}",
        )
    if len(view) != (expected_size := get_report_size(descriptor, size)):
        code = ErrorCode.TRUNCATED_BODY if len(view) < expected_size else ErrorCode.OVERSIZED_BODY
        raise RefusalError(code, f"the report has {len(view)} bytes; expected {expected_size}")
    try:
        header = decode_header(descriptor, view[len(MAGIC) : _SIZE_OFFSET].tobytes())
    except MaskingError as error:
        raise RefusalError(ErrorCode.MALFORMED_UPDATE, str(error)) from error
    sealed, offset = {}, _ENVELOPES_OFFSET
    for holder_index in descriptor.holder_indices:
        sealed[holder_index] = view[offset : offset + size].tobytes()
        offset += size
    if view[offset : offset + _CRC_SIZE] != _compute_crc(view[:offset]):
        raise RefusalError(ErrorCode.MALFORMED_UPDATE, "the report's CRC-32 is wrong")
    return Report(header, sealed, masks.unpack_vector(descriptor, view[offset + _CRC_SIZE :]))


def _compute_crc(content: bytes | memoryview) -> bytes:
    """Only its holder can open an envelope, and that one may be down when the report arrives."""
    return zlib.crc32(content).to_bytes(_CRC_SIZE, "little")
