"""Finds the newest intact records of a job in one member's database, for a salvage."""

import contextlib
from collections.abc import Mapping

import msgspec

from rookfl.core.rounds.jobs import Job
from rookfl.storage.etcd.database_file import DatabaseFile, KeyRevision
from rookfl.storage.etcd.transactions import Entry
from rookfl.storage.state import checksums, job_records, records

# By the suffix of the record's key.
_CONTENTS = {
    "/release": "its releases, its pins and the origin of its initial model",
    "/quality": "the regression guard's flags, so release no version without a gate",
}


def recover_job(
    job_id: str, entries: Mapping[str, Entry], database: DatabaseFile
) -> tuple[Job, str | None]:
    """Return the job, and what it may lack. `entries` has what etcd has served, by key.

    etcd serves the previous revision of a record if the key of the last one is damaged.
    """
    round_key, *secondary_keys = job_records.list_job_keys(job_id)
    reason = "it has blobs, but no job record"
    candidates = _list_candidates(round_key, entries, database)
    # The others may belong to a job with a similar ID.
    own_revisions = [item.revision for item in candidates if item.key == round_key]
    for candidate in candidates:
        # A later release or quality record may name a version that `candidate` lacks.
        end_revision = min((n for n in own_revisions if n > candidate.revision), default=None)
        values, lost_keys = {round_key: candidate.value}, []
        try:
            fields = checksums.decode_fields(candidate.value)
            for key in secondary_keys if records.SPLIT_FIELD in fields else ():
                copies = _list_candidates(key, entries, database)
                if (value := _select_copy(copies, key, fields["salt"], end_revision)) is None:
                    lost_keys.append(key)
                values[key] = value or msgspec.msgpack.encode({"salt": fields["salt"]})
            job = job_records.load_job(values, job_id)
        except Exception as error:  # The migration of a damaged record can raise any error.
            if candidate is entries.get(round_key):
                reason = f"its record cannot be decoded: {error!r}"
            continue
        if lost_keys:
            losses = (f"{key} ({_CONTENTS[key.removeprefix(round_key)]})" for key in lost_keys)
            return job, f"job {job_id!r} is saved without its damaged {' and '.join(losses)}"
        if all(key in entries and entries[key].value == value for key, value in values.items()):
            return job, None
        return job, (
            f"the record of job {job_id!r} is damaged, so its newest intact copy is used, which "
            "may lack the last changes"
        )
    raise ValueError(reason)


def _list_candidates(
    key: str, entries: Mapping[str, Entry], database: DatabaseFile
) -> list[Entry | KeyRevision]:
    """Return the revisions of `key` since its last deletion, the newest first."""
    candidates: list[Entry | KeyRevision] = [entries[key]] if key in entries else []
    for name in (key, records.format_copy_key(key)):
        candidates += database.list_revisions(name)
    candidates.sort(key=lambda item: -item.revision)
    for index, candidate in enumerate(candidates):
        if not candidate.value and (candidate.key or "").endswith(key):
            return candidates[:index]
    return candidates


def _select_copy(
    copies: list[Entry | KeyRevision], key: str, salt: str, end_revision: int | None
) -> bytes | None:
    for copy in copies:
        if end_revision is None or copy.revision < end_revision:
            with contextlib.suppress(ValueError):
                job_records.decode_secondary_record(copy.value, key, salt)
                return copy.value
    return None
