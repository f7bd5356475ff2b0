"""Requests to a key holder. Each is one MessagePack POST, and can be repeated.

A refusal is an `ErrorReply`: `not_found` if the holder has no key for the descriptor or lacks the
budget ledger for a key, and `forbidden` if the request violates its policy.
"""

from typing import Annotated

from msgspec import Meta, Struct

from rookfl.core.masking.descriptor import (
    Attempt,
    AttemptKey,
    Descriptor,
    HolderIndex,
    PublicKey,
    Signature,
)
from rookfl.core.masking.noise_plans import MAX_SUM_COUNT, NoisePlan
from rookfl.core.masking.policy import HolderPolicy
from rookfl.node.config import PublicKeyText

KEY_HOLDER_PATH = "/v1/key-holder"
MAX_LEDGER_PAGE_SIZE = 8 * 2**20
# Of the three other holders' ledgers. Two of them have each released sum.
MAX_MISSING_LEDGER_COUNT = 1
MAX_REMOVED_KEY_COUNT = 64

# A job ID, the name of a series and the index of a sum.
LedgerKey = tuple[str, str, Annotated[int, Meta(ge=-1, le=MAX_SUM_COUNT)]]


class SealedReport(Struct, frozen=True, array_like=True):
    header: bytes
    envelope: bytes
    # The envelope must hold a token of this device.
    device_id: str


class CreateAttemptKey(Struct, frozen=True, tag=True):
    """The reply is a `CreatedKey`."""

    attempt: Attempt
    # The shortest list that the leader may seal. It is checked before any device trains.
    quorum: int
    # Of the base without controls and metadata. Bases that share it count as one model.
    tensor_digest: Annotated[str, Meta(max_length=64)] = ""
    # The holder endorses and releases the attempt's sum only with this noise.
    noise: NoisePlan | None = None


class CreatedKey(Struct, frozen=True):
    key: AttemptKey
    policy: HolderPolicy
    # The devices in the model's earlier lists, whose reports the holder refuses.
    listed_device_count: Annotated[int, Meta(ge=0, le=2**32)] = 0
    # Of the series of `noise`. The key is unusable unless `noise` has a larger index.
    last_noise_index: Annotated[int, Meta(ge=0, le=MAX_SUM_COUNT)] | None = None
    has_job_budgets: bool = False
    # The UTF-8 encodings of the newest keys that it had in `enrollment_keys` at an earlier start.
    removed_enrollment_keys: Annotated[
        list[Annotated[bytes, Meta(max_length=64)]], Meta(max_length=MAX_REMOVED_KEY_COUNT)
    ] = []


class RegisterReports(Struct, frozen=True, tag=True):
    """The reply has a `RegistrationResult` for each report."""

    descriptor: Descriptor
    reports: list[SealedReport]
    # The caller's. They only classify a refusal: the holder accepts no token because of them.
    enrollment_keys: list[PublicKeyText] = []


class RegistrationResult(Struct, frozen=True, array_like=True):
    # Of the report's mask. It is empty after a refusal.
    residual: bytes
    refusal: str = ""
    # The token is valid under one of the caller's `enrollment_keys`, so the device is not at fault.
    # It is False for a key that the holder has removed.
    lacks_enrollment_key: bool = False
    # The holder works, but has removed the token's key or has the device in an earlier list.
    is_policy_refusal: bool = False


class EndorseList(Struct, frozen=True, tag=True):
    """The reply is a signature, or the indices of the headers whose envelopes the holder needs."""

    descriptor: Descriptor
    headers: list[bytes]
    # By index in `headers`.
    envelopes: dict[int, bytes] = {}
    # The holder then only checks the list, and replies with no indices in place of a signature.
    is_dry_run: bool = False


class ReleaseSums(Struct, frozen=True, tag=True):
    """The reply is a `ReleasedSums`."""

    descriptor: Descriptor
    # By holder index.
    signatures: dict[int, Signature]


class ReleasedSums(Struct, frozen=True):
    """The sums of one seed's masks over the endorsed list, one slice after another.

    With noise, `words` are those sums minus the noise, and `tail` has zeros.
    """

    tail: memoryview
    words: memoryview


class EraseAttempts(Struct, frozen=True, tag=True):
    """Erases the keys, seeds and sums of a round. The reply is nil."""

    job_id: str
    round_id: int


class LedgerRecovery(Struct, frozen=True):
    """The budget ledgers that a holder with an empty or copied database has yet to copy."""

    # It is random, so no page from before the loss is valid.
    recovery_id: bytes
    # By the sender's index: the last row that the holder has.
    start_keys: dict[HolderIndex, LedgerKey]


class ReadLedger(Struct, frozen=True, tag=True):
    """The reply is a `LedgerPage`."""

    recipient_key: PublicKey
    recovery_id: bytes
    start_key: LedgerKey


class LedgerPage(Struct, frozen=True):
    sender_key: PublicKey
    # Only the recipient can decrypt it.
    content: bytes


class ImportLedger(Struct, frozen=True, tag=True):
    """The reply is the next `LedgerRecovery`, or nil after the last page of all."""

    page: LedgerPage


class GetStatus(Struct, frozen=True, tag=True):
    """The reply is a `HolderStatus`."""


class HolderStatus(Struct, frozen=True):
    holder_index: int
    signing_key: bytes
    policy: HolderPolicy
    # The `encryption_key` of each attempt that it can serve.
    encryption_keys: list[bytes]
    # Set while it refuses the reports of every device, or the tokens of a caller's enrollment key.
    problem: str | None = None
    ledger_recovery: LedgerRecovery | None = None


HolderRequest = (
    CreateAttemptKey
    | RegisterReports
    | EndorseList
    | ReleaseSums
    | EraseAttempts
    | ReadLedger
    | ImportLedger
    | GetStatus
)
