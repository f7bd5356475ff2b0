"""The record of a run: events in `*.jsonl` files, and the final manifests and models."""

import enum
import gzip
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
from msgspec import Struct

from rookfl.core.config import JobConfig

T = TypeVar("T")

# Forked load processes inherit this offset, so all clients share one clock that never steps.
_clock_offset = time.time() - time.monotonic()


def get_time() -> float:
    """Return a monotonic time that approximates Unix time."""
    return time.monotonic() + _clock_offset


def set_clock_offset(offset_seconds: float) -> None:
    global _clock_offset
    _clock_offset = offset_seconds


class Event(Struct, frozen=True, kw_only=True, omit_defaults=True, tag=True):
    """One line of a history file."""


class Run(Event, frozen=True):
    format_version: Literal[2]
    job_id: str
    seed: int
    parameter_count: int
    # The first configuration; a `Command` may replace it.
    config: JobConfig
    start: float
    uses_simulator: bool = False
    # Of a secure job: the public keys of each key holder.
    holder_keys: list[list[str]] = []


class Payload(Struct, frozen=True):
    """An upload's body, as read from the bytes that were given to the transport."""

    # Whether the whole body is finite and has the model's schema.
    is_valid: bool
    has_only_model_tensors: bool
    encoding: str | None = None
    is_sampled: bool = False
    # The CRC-32 of this request's bytes, and when its last byte was about to be written. Both are
    # None if the upload was cut before that.
    checksum: int | None = None
    sent_time: float | None = None


class Exchange(Event, frozen=True):
    """One HTTP request and its reply. Without `status`, the outcome is unknown."""

    client: str
    method: str
    url: str
    start: float
    end: float
    headers: dict[str, str] = {}
    request: dict[str, Any] | None = None
    payload: Payload | None = None
    status: int | None = None
    reply: dict[str, Any] = {}
    # The SHA-256 digest and size of the part of a model or blob that arrived.
    content_digest: str | None = None
    content_size: int = 0
    # The transport error, if the request failed or its reply is incomplete.
    error: str | None = None


class Operation(Event, frozen=True):
    """One call of an SDK client that has the default timeouts, its retries included."""

    client: str
    name: str
    start: float
    end: float


class Command(Event, frozen=True):
    """An operator's command, which took effect between `start` and `end` unless it was refused."""

    name: Literal["pause", "resume", "stop", "update", "rollback", "prune"]
    start: float
    end: float
    refusal_code: str | None = None
    # The last round that had opened at the time of the reply.
    last_round_id: int = 0
    version: int = 0
    config: JobConfig | None = None


class ReleaseCommand(Event, frozen=True):
    """It runs concurrently with the `Command` events."""

    name: Literal["release", "rollout", "withdraw"]
    start: float
    end: float
    version: int
    percentage: int
    refusal: str | None = None


class AuditLog(Event, frozen=True):
    """The idempotency keys of the job's audit entries at one coordinator, oldest first."""

    # None for an entry without a key, such as the regression guard's.
    keys: list[str | None]


class RotationStep(Event, frozen=True):
    secret: str
    step: str
    time: float


class NoiseKey(Event, frozen=True):
    """The key that is stored with the sum of a private version, in hexadecimal."""

    version: int
    key: str


class MaskedReport(Event, frozen=True):
    """What a phone masked. `tail` has the nonzero words, by index."""

    update_id: str
    slice_index: int
    weight: int
    fingerprint: list[int]
    tail: dict[int, int]
    # The uniform number from which the SDK derived the random factor of the metrics' weight.
    jitter_draw: float = 0.0


class UnmaskedSum(Event, frozen=True):
    """The fingerprint of each slice of a version's stored sum, without its stored masks."""

    version: int
    fingerprints: list[list[int]]


class Decline(Event, frozen=True):
    """A phone has refused to report again on the base version of this round."""

    round_id: int
    client: str = ""


class Endorsement(Event, frozen=True):
    """A line of a key holder's log."""

    holder_name: str
    job_id: str
    round_id: int
    base_version: int


class HolderLimits(Event, frozen=True):
    """From the key holders' node files."""

    min_effective_size: int


class RoundKind(enum.StrEnum):
    # Most phones upload, and the last ones race against the close.
    NORMAL = "normal"
    # Exactly a quorum of phones uploads. The others abort, or stay silent until the deadline.
    EXACT = "exact"
    EXACT_SILENT = "exact_silent"
    # One phone fewer than a quorum uploads.
    SHORT = "short"
    SHORT_SILENT = "short_silent"


class RoundIntent(Event, frozen=True):
    """How the load treats a round, so that an intended abandonment is not blamed on the cluster."""

    round_id: int
    kind: RoundKind


class LoadEnd(Event, frozen=True):
    """One more round opens after this time."""

    time: float


class Fault(Event, frozen=True):
    """The fault is fully in effect from `start` to `end`."""

    kind: str
    start: float
    end: float
    description: str = ""
    # False if it affects more than a minority of coordinators, one failure domain and one holder.
    is_tolerated: bool = True
    has_majority: bool = True
    recovery_seconds: float = 0.0


class Finding(Event, frozen=True):
    """A broken promise that the replies do not show, such as a blob missing from a disk."""

    promise: str
    message: str


class MemorySample(Event, frozen=True):
    node: str
    time: float
    resident_bytes: int


class CallCounts(Event, frozen=True):
    """How often all nodes together took each code path that `instrumented_node.py` logs."""

    counts: dict[str, int]


EVENT_DECODER = msgspec.json.Decoder(
    Run
    | Exchange
    | Operation
    | Command
    | AuditLog
    | ReleaseCommand
    | RotationStep
    | NoiseKey
    | MaskedReport
    | UnmaskedSum
    | Decline
    | Endorsement
    | HolderLimits
    | RoundIntent
    | LoadEnd
    | Fault
    | Finding
    | MemorySample
    | CallCounts
)


@dataclass(frozen=True)
class History:
    events: list[Event]
    # Indexed by version.
    manifests: list[bytes]
    models: list[bytes]

    def select_events(self, event_type: type[T]) -> list[T]:
        return [event for event in self.events if isinstance(event, event_type)]


class HistoryWriter:
    """The fault injector follows plain files while they grow. A compressed one needs `close`."""

    def __init__(self, directory: Path, name: str, is_compressed: bool = False) -> None:
        if is_compressed:
            self._file = gzip.open(directory / f"{name}.jsonl.gz", "xb", compresslevel=1)  # noqa: SIM115
        else:
            self._file = (directory / f"{name}.jsonl").open("xb", buffering=0)

    def close(self) -> None:
        self._file.close()

    def write_event(self, event: Event) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")


def write_version(directory: Path, version: int, manifest: bytes, model: bytes) -> None:
    (directory / "versions").mkdir(exist_ok=True)
    (directory / "versions" / f"{version:06}.json").write_bytes(manifest)
    (directory / "versions" / f"{version:06}.safetensors").write_bytes(model)


def iterate_event_files(directory: Path) -> Iterator[bytes]:
    for path in sorted(directory.glob("*.jsonl*")):
        yield gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()


def read_history(directory: Path) -> History:
    return History(
        events=[
            event
            for content in iterate_event_files(directory)
            for event in EVENT_DECODER.decode_lines(content)
        ],
        manifests=[path.read_bytes() for path in sorted(directory.glob("versions/*.json"))],
        models=[path.read_bytes() for path in sorted(directory.glob("versions/*.safetensors"))],
    )
