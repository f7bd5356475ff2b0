"""A report's public header, and the key holders' signatures of an attempt's list of headers."""

import struct
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from rookfl.core.masking.descriptor import (
    HOLDER_QUORUM,
    Descriptor,
    MaskingError,
    verify_signature,
)
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.system.serialization.hashing import hash_parts

_LISTED_FORMAT = struct.Struct("<16sHQ")
_HEADER_FORMAT = struct.Struct(_LISTED_FORMAT.format + "32s32s")
HEADER_SIZE = _HEADER_FORMAT.size


class ListedUpdate(NamedTuple):
    """The fields of a header that a manifest keeps."""

    update_id: str
    slice_index: int
    weight: int

    def encode(self) -> bytes:
        return _LISTED_FORMAT.pack(bytes.fromhex(self.update_id), self.slice_index, self.weight)


class ReportHeader(NamedTuple):
    update: ListedUpdate
    # By seed index. They make both holders of a pair derive the same mask.
    seed_commitments: tuple[bytes, ...]

    def encode(self) -> bytes:
        return self.update.encode() + b"".join(self.seed_commitments)


def decode_header(descriptor: Descriptor, content: bytes) -> ReportHeader:
    if len(content) != HEADER_SIZE:
        raise MaskingError(f"the report header has {len(content)} bytes; expected {HEADER_SIZE}")
    update_id, slice_index, weight, *commitments = _HEADER_FORMAT.unpack(content)
    if slice_index >= descriptor.slice_count:
        raise MaskingError(f"slice_index is {slice_index}; slice_count is {descriptor.slice_count}")
    if not 0 < weight < 2**53:
        raise MaskingError(f"the report's weight is {weight}; expected 1 to 2^53 - 1")
    return ReportHeader(ListedUpdate(update_id.hex(), slice_index, weight), tuple(commitments))


def compute_header_digest(headers: Iterable[ReportHeader]) -> bytes:
    """Bind the seed commitments, so that a manifest needs one digest in place of all of them."""
    return hash_parts("headers", b"".join(sorted(header.encode() for header in headers)))


def compute_endorsement_message(
    descriptor: Descriptor,
    updates: Iterable[ListedUpdate],
    header_digest: bytes,
    noise: NoisePlan | None = None,
) -> bytes:
    """Return what a key holder signs. The order of `updates` does not matter."""
    listed = b"".join(sorted(update.encode() for update in updates))
    noise_digests = [noise.compute_digest()] if noise else []
    return hash_parts("endorsement", descriptor.digest, listed, header_digest, *noise_digests)


def verify_endorsements(
    descriptor: Descriptor, message: bytes, signatures: Mapping[int, bytes]
) -> None:
    """`signatures` is by holder index. The caller has called `descriptor.verify_keys`."""
    keys = [key for key in descriptor.attempt_keys if key.holder_index in signatures]
    if len(keys) < HOLDER_QUORUM:
        raise MaskingError(
            f"{len(keys)} of the attempt's key holders endorsed the list; expected {HOLDER_QUORUM}"
        )
    for key in keys:
        index = key.holder_index
        verify_signature(key.signing_key, signatures[index], message, f"key holder {index}")
