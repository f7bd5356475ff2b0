"""The keys and values that the cluster keeps in etcd. Values are MessagePack.

Every node keeps a copy of all keys under `STATE_PREFIX`, so large or numerous values live
outside it.
"""

from collections import Counter
from collections.abc import Iterable
from typing import Literal, cast

import msgspec
from msgspec import Struct

from rookfl.core.config import FORMAT_VERSION, MAX_COHORT_SIZE, JobConfig
from rookfl.core.devices.selection import Cohort, compute_pseudonym
from rookfl.core.records.manifest import RoundPlan, VersionRecord
from rookfl.core.records.migrations import (
    MIN_NODE_FORMAT_VERSION,
    decode_stored_record,
    export_record,
)
from rookfl.core.records.outliers import OutlierCount
from rookfl.core.records.rounds import Round
from rookfl.core.rounds.opening import get_earliest_selection_time
from rookfl.core.settings.retention import RetainedBlobs
from rookfl.protocol.operator import JobState, Role
from rookfl.storage.blobs import BlobId
from rookfl.system.serialization.unknown_fields import (
    ExtensibleRecord,
    Fields,
    Record,
    convert_fields,
)
from rookfl.tensors import compute_digest

STATE_PREFIX = "state/"
LEADER_KEY = "state/leader"
NODE_PREFIX = "state/nodes/"
HEARTBEAT_PREFIX = "state/heartbeats/"
JOB_PREFIX = "state/jobs/"
SHARD_PREFIX = "state/shards/"
CHANGE_PREFIX = "changes/"

# Of the values that one transaction compares and writes. etcd accepts 1.5 MiB, keys included.
MAX_TRANSACTION_SIZE = 1500 * 1024
# By prefix. Valid settings stay below these, which let a reader bound the size of a reply.
_MAX_VALUE_SIZES = {
    HEARTBEAT_PREFIX: 24 * 1024,
    SHARD_PREFIX: 48 * 1024,
    NODE_PREFIX: 48 * 1024,
    "versions/": 2 * 1024,
    "invitations/": MAX_TRANSACTION_SIZE,
    "": 128 * 1024,
}


class OversizedRecordError(ValueError):
    """A write would exceed a size limit, and was not sent to etcd."""


class Leader(Struct, frozen=True):
    """Every write by a leader compares this record, so a deposed leader changes nothing."""

    term: int = 0
    instance: str | None = None


class Node(Struct, frozen=True):
    """`instance` names one run of a process: a restarted node has lost its memory."""

    name: str
    instance: str
    role: Role
    failure_domain: str
    url: str
    peer_url: str


class Heartbeat(Struct, frozen=True):
    instance: str
    cluster_time: float
    is_ready: bool
    jobs_with_candidates: list[str]
    # By job: the cluster time until which an overload has thinned the check-in slots.
    thinned_until: dict[str, float] = {}
    # Of an aggregator's `upload_listener`. It is not in `Node`, which older releases must read.
    upload_url: str | None = None
    # The highest format that the node reads and writes.
    format_version: int = MIN_NODE_FORMAT_VERSION
    # By job: why this aggregator takes none of its shards.
    job_failures: dict[str, str] = {}
    # The free space above `min_free_disk_bytes`.
    available_disk_bytes: int | None = None
    min_quorum: int = 1
    # Identifies an aggregator's `cluster.key`, on which a private job's device tags depend.
    cluster_key_id: str | None = None


class Job(ExtensibleRecord, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    job_id: str
    # Makes the job's keys differ from those of an earlier job with the same ID and cluster key.
    # It is also the secret behind a private job's noise.
    salt: str
    config: JobConfig
    # The versions that aggregators serve, oldest first.
    recent_versions: list[VersionRecord]
    selecting_round: Round | None
    # How many devices the next round invites.
    cohort_size: int
    active_round: Round | None = None
    ended_rounds: list[Round] = msgspec.field(default_factory=list)
    requested_state: Literal["running", "paused", "stopped"] = "running"
    # Replaces `config` when the active round ends.
    next_config: JobConfig | None = None
    # The fields of `RetainedBlobs`.
    first_model_version: int = 0
    kept_versions: tuple[int, ...] = ()
    first_sum_version: int = 0
    first_manifest_version: int = 0
    last_erased_version: int = 0
    is_privacy_state_erased: bool = False
    pinned_versions: tuple[int, ...] = ()
    # This many pages of version records have moved from etcd to blobs.
    version_page_count: int = 0
    # The number of deleted jobs that had this ID.
    generation: int = 0
    # The first `salt` of a restored private job, which keeps the tags of its devices.
    pseudonym_salt: str | None = None
    # Those of the most recent operator commands, oldest first. `format_command_key` has all.
    idempotency_keys: tuple[str, ...] = ()
    blocked_reason: str | None = None
    # Identifies each change of `state`, so that its observers record one event for it.
    state_change_count: int = 0

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "format_version", self.config.format_version)

    @property
    def latest(self) -> VersionRecord:
        return self.recent_versions[-1]

    @property
    def state(self) -> JobState:
        max_version = self.config.max_version
        budget, account = self.config.privacy, self.latest.privacy
        is_complete = (max_version and self.latest.version >= max_version) or (
            budget and account and account.spent_round_count >= budget.round_count
        )
        if self.requested_state != "stopped" and is_complete:
            return "finished"
        if self.requested_state == "running" and self.blocked_reason:
            return "blocked"
        return self.requested_state

    @property
    def is_running(self) -> bool:
        """Whether the job starts further rounds. A blocked job keeps trying to."""
        return self.state in ("running", "blocked")

    @property
    def is_private(self) -> bool:
        return self.config.privacy is not None

    @property
    def candidate_limit(self) -> int:
        """How many candidates an aggregator offers. Only the leader knows the excluded ones."""
        return MAX_COHORT_SIZE if self.is_private else self.cohort_size

    @property
    def is_finished(self) -> bool:
        return self.state in ("stopped", "finished")

    @property
    def last_round_id(self) -> int:
        """The last round that has opened, or 0."""
        if self.active_round is not None:
            return self.active_round.round_id
        return self.ended_rounds[-1].round_id if self.ended_rounds else 0

    @property
    def next_round_id(self) -> int | None:
        """The round that opens next, even if its selection has not started."""
        return self.last_round_id + 1 if self.is_running else None

    def compute_pseudonym(self, job_key: bytes, round_id: int, device_id: str) -> bytes:
        """A private job's pseudonyms have the device tag that its participation limit needs."""
        return compute_pseudonym(job_key, round_id, device_id, has_tag=self.is_private)

    @property
    def earliest_selection_time(self) -> float:
        """The cluster time before which `round_interval_seconds` allows no next selection."""
        previous = self.active_round or next(reversed(self.ended_rounds), None)
        return get_earliest_selection_time(self.next_config or self.config, previous)

    @property
    def salt_digest(self) -> str:
        """Tells this job from every other with its ID, and is no secret."""
        return compute_digest(self.salt.encode())

    @property
    def retained(self) -> RetainedBlobs:
        return msgspec.convert(self, RetainedBlobs, from_attributes=True)

    def replace_retained(self, retained: RetainedBlobs) -> "Job":
        return msgspec.structs.replace(self, **msgspec.structs.asdict(retained))

    def get_retained_digests(self, record: VersionRecord) -> list[str]:
        """Re-deriving a version needs its sum, and its parent's model and optimizer state."""
        version = record.version
        is_recent = version >= max(self.first_model_version, self.first_sum_version)
        has_privacy_state = version >= self.last_erased_version and not self.is_privacy_state_erased
        conditions = [
            (record.manifest_digest, version >= self.first_manifest_version),
            (record.model_digest, self.retained.has_model(version) and not record.is_lost),
            (record.sum_digest, is_recent and version > self.last_erased_version),
            (record.optimizer_digest, is_recent),
            (record.privacy_digest, is_recent and has_privacy_state),
        ]
        return [digest for digest, is_retained in conditions if digest and is_retained]

    def create_blob_id(self, version: int, digest: str) -> BlobId:
        return BlobId(self.job_id, version, digest, self.generation)

    def has_round_ended(self, round_id: int) -> bool:
        return bool(self.ended_rounds) and round_id <= self.ended_rounds[-1].round_id


class Invitation(Struct, frozen=True):
    """The active round's cohort and plan. They are written by the transaction that opens it."""

    cohort: Cohort
    plan: RoundPlan


class ShardHead(ExtensibleRecord, frozen=True, kw_only=True):
    """A shard's owner and its last committed checkpoint."""

    job_id: str
    round_id: int
    index: int
    epoch: int = 0
    owner: str
    sequence: int = 0
    digest: str | None = None
    # The instances that hold the checkpoint. Before the first one: some that were ready.
    holders: list[str]
    update_count: int = 0
    stratum_update_counts: dict[str, int] = msgspec.field(default_factory=dict)
    abort_count: int = 0
    outlier_counts: tuple[OutlierCount, ...] = ()
    is_drained: bool = False

    @property
    def key(self) -> str:
        return format_shard_key(self.job_id, self.index)


def get_max_value_size(key: str) -> int:
    return next(size for prefix, size in _MAX_VALUE_SIZES.items() if key.startswith(prefix))


def encode_record(record: object) -> bytes:
    if not isinstance(record, ExtensibleRecord):
        return msgspec.msgpack.encode(record)
    fields = export_record(record)
    if isinstance(record, ShardHead) and not record.outlier_counts:
        # An owner of format 2 compares its own encoding of the head, so a new key stops it.
        del fields["outlier_counts"]
    return msgspec.msgpack.encode(fields)


def decode_record(content: bytes, record_type: type[Record]) -> Record:
    if record_type is Job:
        return cast(Record, decode_job(content))
    if issubclass(record_type, ExtensibleRecord):
        return convert_fields(msgspec.msgpack.decode(content, type=dict), record_type)
    return msgspec.msgpack.decode(content, type=record_type)


def decode_job(content: bytes) -> Job:
    def get_added_fields(fields: Fields) -> Fields:
        latest_version = fields["recent_versions"][-1]["version"]
        expired_count = latest_version - fields["config"]["verifiable_version_count"]
        return {"first_sum_version": max(0, expired_count)}

    return decode_stored_record(msgspec.msgpack.decode, content, Job, get_added_fields)


def format_round_prefixes(job_id: str, round_id: int) -> list[str]:
    """Return the keys that are deleted when the active round ends."""
    return [
        format_gate_key(job_id),
        format_shard_prefix(job_id),
        format_invitation_key(job_id, round_id),
    ]


def format_shard_prefix(job_id: str) -> str:
    return f"{SHARD_PREFIX}{job_id}/"


def format_shard_key(job_id: str, index: int) -> str:
    return f"{format_shard_prefix(job_id)}{index:02}"


def format_gate_key(job_id: str) -> str:
    """This key holds the active round's ID until the seal. Every shard commit compares it."""
    return f"gates/{job_id}/"


def format_invitation_key(job_id: str, round_id: int) -> str:
    return f"invitations/{job_id}/{round_id}/"


def format_version_prefix(job_id: str) -> str:
    return f"versions/{job_id}/"


def format_version_key(job_id: str, version: int) -> str:
    return f"{format_version_prefix(job_id)}{version:016}"


def format_command_prefix(job_id: str) -> str:
    return f"commands/{job_id}/"


def format_command_key(job_id: str, idempotency_key: str) -> str:
    """This key exists once the command has taken effect. No such key is a prefix of another."""
    return f"{format_command_prefix(job_id)}{idempotency_key.encode().hex()}/"


def create_instance(node_name: str, nonce: str) -> str:
    return f"{node_name}:{nonce}"


def get_node_name(instance: str) -> str:
    return instance.partition(":")[0]


def count_domains(nodes: Iterable[Node]) -> int:
    return len({node.failure_domain for node in nodes if node.role == "aggregator"})


def get_domain_ranks(nodes: Iterable[Node]) -> dict[str, int]:
    """Return each instance's index among the `nodes` of its failure domain."""
    domain_counts: Counter[str] = Counter()
    ranks = {}
    for node in nodes:
        ranks[node.instance] = domain_counts[node.failure_domain]
        domain_counts[node.failure_domain] += 1
    return ranks
