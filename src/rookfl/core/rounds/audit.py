"""What the audit log records of a change."""

import msgspec

from rookfl.core.rounds.jobs import Job
from rookfl.system.serialization.unknown_fields import Fields

# Viewers read the log, so a field is absent until it is listed. The salts are secrets.
_AUDITED_FIELDS = (
    "state",
    "first_model_version",
    "first_manifest_version",
    "pinned_versions",
    "releases",
    "pending_evaluations",
)


def get_audited_fields(job: Job) -> Fields:
    values = {name: getattr(job, name) for name in _AUDITED_FIELDS} | {
        "version": job.latest.version,
        "model_digest": job.latest.model_digest,
        "config": job.next_config or job.config,
    }
    return msgspec.json.decode(msgspec.json.encode(values), type=Fields)


def compute_difference(before: Fields, after: Fields) -> tuple[Fields, Fields]:
    """Return both without their equal values. A list of records loses the common records."""
    removed, added = dict(before), dict(after)
    for key in before.keys() & after.keys():
        old, new = before[key], after[key]
        if old == new:
            del removed[key], added[key]
        elif isinstance(old, dict) and isinstance(new, dict):
            removed[key], added[key] = compute_difference(old, new)
        elif _is_record_list(old) and _is_record_list(new):
            removed[key] = [item for item in old if item not in new]
            added[key] = [item for item in new if item not in old]
    return removed, added


def _is_record_list(value: object) -> bool:
    return isinstance(value, list) and all(isinstance(item, dict) for item in value)
