"""What every device and key holder of one attempt must agree on."""

from collections.abc import Collection, Sequence
from functools import cached_property
from typing import Annotated

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import Meta, Struct

from rookfl.system.serialization.hashing import hash_parts

HOLDER_COUNT = 4
SEED_COUNT = 2
# Any two sets of this size share two key holders, and each set has both seeds.
HOLDER_QUORUM = 3
CHECKSUM_LENGTH = 64
WORD_BITS = (8, 9, 10, 12, 16, 17, 18, 20, 24, 32)

HolderIndex = Annotated[int, Meta(ge=0, lt=HOLDER_COUNT)]
PublicKey = Annotated[bytes, Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, Meta(min_length=64, max_length=64)]
_Count = Annotated[int, Meta(ge=0, le=2**53)]
# For each holder index, its accepted Ed25519 public keys: one, or two during a rotation.
PinnedKeys = Sequence[Collection[bytes]]


class MaskingError(Exception):
    """A descriptor, report or endorsement is invalid. The message holds no secret."""


class Attempt(Struct, frozen=True):
    job_id: str
    round_id: _Count
    base_version: _Count
    base_digest: str

    @property
    def subject(self) -> tuple[str, int, str]:
        """Equal for an attempt and its retries, in which a device would send the same values."""
        return self.job_id, self.base_version, self.base_digest

    def compute_digest(self) -> bytes:
        return hash_parts("attempt", self.round_id, *self.subject)


class AttemptKey(Struct, frozen=True):
    """A key holder's X25519 key for one attempt, signed with its long-term `signing_key`."""

    holder_index: HolderIndex
    signing_key: PublicKey
    encryption_key: PublicKey
    # The lists that the holder had endorsed for `Attempt.subject` when it created the key.
    endorsement_count: _Count
    signature: Signature


class Descriptor(Struct, frozen=True, dict=True):
    """A report has `value_count` words modulo 2^`bits`, and `tail_count` modulo 2^64."""

    attempt: Attempt
    # By ascending `holder_index`.
    attempt_keys: tuple[AttemptKey, ...]
    slice_count: Annotated[int, Meta(ge=1, lt=2**16)]
    value_count: Annotated[int, Meta(ge=1, lt=2**31, multiple_of=CHECKSUM_LENGTH)]
    bits: int
    tail_count: Annotated[int, Meta(ge=0, lt=2**20)]
    # How a device encodes its values. It is JSON text, so that every language hashes equal bytes.
    plan: str

    def __post_init__(self) -> None:
        if self.bits not in WORD_BITS:
            raise ValueError(f"bits is {self.bits}; expected one of {WORD_BITS}")

    @cached_property
    def digest(self) -> bytes:
        sizes = self.slice_count, self.value_count, self.bits, self.tail_count
        keys = [_get_signed_message(self.attempt, key) for key in self.attempt_keys]
        return hash_parts("descriptor", *sizes, self.plan, *keys)

    @property
    def holder_indices(self) -> list[int]:
        return [key.holder_index for key in self.attempt_keys]

    def verify_keys(self, pinned_keys: PinnedKeys | None) -> None:
        """Without `pinned_keys`, whoever wrote the descriptor chose the key holders."""
        indices = self.holder_indices
        if len(indices) < HOLDER_QUORUM or indices != sorted(set(indices)):
            raise MaskingError(
                f"the descriptor has keys of the holders {indices}; "
                f"expected at least {HOLDER_QUORUM} in ascending order"
            )
        if len({key.signing_key for key in self.attempt_keys}) < len(indices):
            raise MaskingError("two key holders have the same signing_key")
        for key in self.attempt_keys:
            name = f"key holder {key.holder_index}"
            if pinned_keys is not None and key.signing_key not in pinned_keys[key.holder_index]:
                raise MaskingError(f"the key {key.signing_key.hex()} of {name} is not pinned")
            verify_attempt_key(self.attempt, key)


def get_seed_index(holder_index: int) -> int:
    """Holders 0 and 1 receive seed 0, and holders 2 and 3 receive seed 1."""
    return holder_index // 2


def sign_attempt_key(
    private_key: Ed25519PrivateKey,
    attempt: Attempt,
    holder_index: int,
    encryption_key: bytes,
    endorsement_count: int,
) -> AttemptKey:
    signing_key = private_key.public_key().public_bytes_raw()
    fields = holder_index, signing_key, encryption_key, endorsement_count
    return AttemptKey(*fields, private_key.sign(_compute_key_message(attempt, *fields)))


def verify_attempt_key(attempt: Attempt, key: AttemptKey) -> None:
    message = _get_signed_message(attempt, key)
    verify_signature(key.signing_key, key.signature, message, f"key holder {key.holder_index}")


def verify_signature(public_key: bytes, signature: bytes, message: bytes, signer: str) -> None:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except (InvalidSignature, ValueError) as error:
        raise MaskingError(f"the signature of {signer} is invalid") from error


def _compute_key_message(attempt: Attempt, *fields: int | bytes) -> bytes:
    return hash_parts("attempt-key", attempt.compute_digest(), *fields)


def _get_signed_message(attempt: Attempt, key: AttemptKey) -> bytes:
    fields = key.holder_index, key.signing_key, key.encryption_key, key.endorsement_count
    return _compute_key_message(attempt, *fields)
