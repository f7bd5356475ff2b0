"""The keys and values that the cluster keeps in etcd. Values are MessagePack.

Every node keeps a copy of all keys under `STATE_PREFIX`, so large or numerous values live
outside it.
"""

from typing import cast

import msgspec

from rookfl.core.formats import MIN_LIVE_FORMAT_VERSION
from rookfl.core.records.migrations import (
    export_record,
    import_stored_record,
)
from rookfl.core.rounds.jobs import Job, ShardHead
from rookfl.core.rounds.transitions import upgrade_job
from rookfl.storage.state.checksums import decode_fields
from rookfl.system.serialization.unknown_fields import (
    ExtensibleRecord,
    Fields,
    Record,
    convert_fields,
)

STATE_PREFIX = "state/"
LEADER_KEY = "state/leader"
CLUSTER_KEY_ID_KEY = "state/cluster-key-id"
RELEASE_KEYS_KEY = "state/release-keys"
NODE_PREFIX = "state/nodes/"
HEARTBEAT_PREFIX = "state/heartbeats/"
JOB_PREFIX = "state/jobs/"
JOB_LEADER_PREFIX = "state/job-leaders/"
SHARD_PREFIX = "state/shards/"
CHANGE_PREFIX = "changes/"

# Marks a round record, which is incomplete without the job's other records.
SPLIT_FIELD = "is_split"

# Of the values that one transaction compares and writes. etcd accepts 1.5 MiB, keys included.
MAX_TRANSACTION_SIZE = 1500 * 1024
# By prefix. Valid settings stay below these, which let a reader bound the size of a reply.
_MAX_VALUE_SIZES = {
    HEARTBEAT_PREFIX: 24 * 1024,
    SHARD_PREFIX: 48 * 1024,
    NODE_PREFIX: 48 * 1024,
    JOB_PREFIX: 256 * 1024,
    # The copies of those records.
    CHANGE_PREFIX: 256 * 1024,
    "versions/": 2 * 1024,
    # An event has a release and its description, with the targeting that 0.6.0 allowed.
    "outbox/": 64 * 1024,
    "cohorts/": MAX_TRANSACTION_SIZE,
    "invitations/": MAX_TRANSACTION_SIZE,
    "evaluations/": 256 * 1024,
    "fleets/": 256 * 1024,
    "receipts/": MAX_TRANSACTION_SIZE,
    "": 128 * 1024,
}


class OversizedRecordError(ValueError):
    """A write would exceed a size limit, and was not sent to etcd."""


def get_max_value_size(key: str) -> int:
    return next(size for prefix, size in _MAX_VALUE_SIZES.items() if key.startswith(prefix))


def encode_record(record: object) -> bytes:
    if not isinstance(record, ExtensibleRecord):
        return msgspec.msgpack.encode(record)
    return msgspec.msgpack.encode(export_record(record))


def decode_record(content: bytes, record_type: type[Record]) -> Record:
    if record_type is Job:
        return cast(Record, decode_job(content))
    if issubclass(record_type, ExtensibleRecord):
        return convert_fields(decode_fields(content), record_type)
    return msgspec.msgpack.decode(content, type=record_type)


def decode_job(content: bytes) -> Job:
    """`content` is a whole job, as in a backup. `job_records.load_job` reads one in etcd."""
    return convert_job(decode_fields(content))


def convert_job(fields: Fields) -> Job:
    """A job of the previous format keeps it, because nodes of that format may still need it."""
    if SPLIT_FIELD in fields:
        raise ValueError("expected a whole job, got a round record")

    def get_added_fields(fields: Fields) -> Fields:
        latest_version = fields["recent_versions"][-1]["version"]
        expired_count = latest_version - fields["config"]["verifiable_version_count"]
        return {"first_sum_version": max(0, expired_count)}

    job = import_stored_record(fields, Job, get_added_fields)
    return upgrade_job(job) if job.format_version < MIN_LIVE_FORMAT_VERSION else job


def list_obsolete_prefixes(before: Job, after: Job) -> list[str]:
    """Return the keys of the rounds that the change from `before` to `after` ends or cancels."""
    job_id, live_ids = before.job_id, {round_.round_id for round_ in after.live_rounds}
    prefixes = [
        format_cohort_key(job_id, round_.round_id)
        for round_ in before.live_rounds
        if round_.round_id not in live_ids and round_.invited_at is not None
    ]
    if before.active_round and not after.active_round:
        # This includes the plan of a round that `decode_job` has abandoned.
        plan_prefix = _format_plan_prefix(job_id)
        prefixes += [format_shard_fence_key(job_id), format_shard_prefix(job_id), plan_prefix]
    elif before.active_round and after.active_round and has_ended_round(before, after):
        # The next round overwrites the other keys, and etcd refuses to delete and put one key.
        indices = range(after.active_round.shard_count, before.active_round.shard_count)
        prefixes.append(format_plan_key(job_id, before.active_round.round_id))
        prefixes += [format_shard_key(job_id, index) for index in indices]
    return prefixes


def has_ended_round(before: Job, after: Job) -> bool:
    ended, active = before.active_round, after.active_round
    return ended is not None and (active is None or active.round_id != ended.round_id)


def format_copy_key(key: str) -> str:
    """This key holds a copy of one of a job's records."""
    return f"{CHANGE_PREFIX}keys/{key}"


def format_shard_prefix(job_id: str) -> str:
    return f"{SHARD_PREFIX}{job_id}/"


def format_shard_key(job_id: str, index: int) -> str:
    return f"{format_shard_prefix(job_id)}{index:02}"


def format_head_key(head: ShardHead) -> str:
    return format_shard_key(head.job_id, head.index)


def format_shard_fence_key(job_id: str) -> str:
    """This key holds the active round's ID until the seal. Every shard commit compares it."""
    return f"gates/{job_id}/"


def format_cohort_prefix(job_id: str) -> str:
    return f"cohorts/{job_id}/"


def format_cohort_key(job_id: str, round_id: int) -> str:
    return f"{format_cohort_prefix(job_id)}{round_id}/"


def _format_plan_prefix(job_id: str) -> str:
    return f"invitations/{job_id}/"


def format_plan_key(job_id: str, round_id: int) -> str:
    """This key holds the active round's `PlannedRound`."""
    return f"{_format_plan_prefix(job_id)}{round_id}/"


def format_endorsement_key(job_id: str, round_id: int) -> str:
    """This key holds the signatures of a sealed secure round. It is deleted with the plan."""
    return f"{format_plan_key(job_id, round_id)}endorsements"


def format_version_prefix(job_id: str) -> str:
    return f"versions/{job_id}/"


def format_version_key(job_id: str, index: int) -> str:
    """`index` is the version's number only until a restore. See `versions.format_record_key`."""
    return f"{format_version_prefix(job_id)}{index:016}"


def format_fleet_key(job_id: str) -> str:
    """This key holds the job's `FleetSummary`."""
    return f"fleets/{job_id}/"


def format_outbox_prefix(job_id: str) -> str:
    return f"outbox/{job_id}/"


def format_command_prefix(job_id: str) -> str:
    return f"commands/{job_id}/"


def format_command_key(job_id: str, idempotency_key: str) -> str:
    """This key exists once the command has taken effect. No such key is a prefix of another."""
    return f"{format_command_prefix(job_id)}{idempotency_key.encode().hex()}/"


def format_restore_key(job_id: str) -> str:
    """This key holds the salt of the restore that is writing the job's records.

    Each key under it holds the `restore_id` with which one evaluation was uploaded.
    """
    return f"restores/{job_id}/"
