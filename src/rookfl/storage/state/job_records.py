"""Stores a job as a round, a release and a quality record (journal/job-records.md).

The round record has every field that the other two lack. A job of formats 1 to 5 is one value
under the round record's key, as is a job in a backup.
"""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec

from rookfl.core.records.migrations import export_record
from rookfl.core.rounds.jobs import Job
from rookfl.storage.state import checksums, records
from rookfl.system.serialization.unknown_fields import Fields

# By the suffix of the record's key.
_SECONDARY_FIELDS = {
    "/release": (
        "provenance",
        "releases",
        "release_pins",
        "pinned_versions",
        "webhook_event_count",
        "idempotency_keys",
    ),
    "/quality": ("guard", "regression", "flagged_ranges", "gate_candidates"),
}


@dataclass(frozen=True)
class RoundRecord:
    """As the value of a put, it writes `job` without its release and quality records."""

    job: Job


def list_job_keys(job_id: str) -> list[str]:
    """The round record's key comes first."""
    return [records.JOB_PREFIX + job_id + suffix for suffix in ("", *_SECONDARY_FIELDS)]


def parse_job_id(key: str) -> str:
    """`key` is that of one of a job's records, of its leader, or of a shard's head."""
    return key.split("/")[2]


def is_round_change(values: Mapping[str, bytes], before: Job, after: Job) -> bool:
    """Whether a `RoundRecord` stores the change, which then needs no other record's comparison.

    Releases, pins and the guard protect versions, so a change of `Job.retained` depends on them.
    """
    names = [name for names in _SECONDARY_FIELDS.values() for name in names]
    is_split = all(key in values for key in list_job_keys(before.job_id))
    return is_split and all(getattr(before, n) == getattr(after, n) for n in (*names, "retained"))


def encode_job(job: Job) -> dict[str, bytes]:
    """Return the job's records by key."""
    key, fields = records.JOB_PREFIX + job.job_id, export_record(job)
    tables = {key: fields}
    fields[records.SPLIT_FIELD] = True
    for suffix, names in _SECONDARY_FIELDS.items():
        table = {name: fields.pop(name) for name in names if name in fields}
        tables[key + suffix] = {"salt": job.salt, **table}
    return {key: checksums.add_checksum(msgspec.msgpack.encode(t)) for key, t in tables.items()}


def load_job(values: Mapping[str, bytes | None], job_id: str) -> Job:
    """Join the job's records in `values`. Raises `ValueError` if one is absent or damaged."""
    round_key, *secondary_keys = list_job_keys(job_id)
    fields = checksums.decode_fields(values.get(round_key) or b"")
    if fields.pop(records.SPLIT_FIELD, False):
        for key in secondary_keys:
            fields |= decode_secondary_record(values.get(key), key, fields["salt"])
    job = records.convert_job(fields)
    # Every reader of a job relies on these.
    if job.job_id != job_id or not job.recent_versions:
        raise ValueError("job_id differs from the key, or recent_versions is empty")
    return job


def decode_secondary_record(content: bytes | None, key: str, salt: str) -> Fields:
    if not content or (fields := checksums.decode_fields(content)).get("salt") != salt:
        raise ValueError(f"{key} is absent, or belongs to another job")
    return fields
