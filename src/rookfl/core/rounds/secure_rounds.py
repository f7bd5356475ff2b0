"""What follows from the stored records of a secure round (journal/secure-rounds.md)."""

import math
from collections.abc import Sequence
from itertools import takewhile

from msgspec import UNSET, UnsetType

from rookfl.core.masking.descriptor import HOLDER_COUNT, HOLDER_QUORUM, AttemptKey, Descriptor
from rookfl.core.masking.policy import OVERLAP_REASON, SliceTotals
from rookfl.core.records.manifest import RoundPlan
from rookfl.core.records.rounds import Phase, Progress, Round
from rookfl.core.records.secure import BaseCounts
from rookfl.core.rounds.jobs import Job, PlannedRound, ShardHead
from rookfl.core.secure.parameters import create_descriptor, create_encoding_parameters
from rookfl.tensors import Schema

# In standard deviations of a reduced cohort's update count.
_DROPOUT_MARGIN = 2.0


def derive_descriptor(
    job: Job, round_id: int, attempt_keys: Sequence[AttemptKey], plan: RoundPlan, schema: Schema
) -> Descriptor | None:
    """Return None for a plain job. `plan` has its tensor rules, and `schema` is the base's."""
    if not job.is_secure:
        return None
    parameters = create_encoding_parameters(job.config, plan, schema)
    return create_descriptor(parameters, job.create_attempt(round_id), attempt_keys)


def select_attempt_keys(
    job: Job, keys: Sequence[AttemptKey], compares_lists: bool
) -> tuple[tuple[AttemptKey, ...], BaseCounts | UnsetType]:
    """Return the keys of the next attempt, and `Job.base_counts` once it is open.

    A retry omits a holder whose count has changed, if a quorum remains. That holder has lost its
    disk or was the only one to endorse a list, and its key would make the devices decline.
    """
    if not keys:
        return (), UNSET
    version, stored = job.latest.version, job.base_counts
    counts: list[int | None] = [None] * HOLDER_COUNT
    has_single_list = job.config.rules.bounds_secure_sums
    if stored and stored.base_version == version:
        counts, has_single_list = list(stored.counts), bool(stored.has_single_list)
    for key in keys:
        if counts[key.holder_index] is None:
            counts[key.holder_index] = key.endorsement_count
    unchanged = [key for key in keys if key.endorsement_count == counts[key.holder_index]]
    has_changed = len(unchanged) < HOLDER_QUORUM
    # A holder with a new disk starts its counts at a random number.
    single_count = sum(
        counts[key.holder_index] in (key.endorsement_count, key.endorsement_count - 1)
        for key in keys
    )
    has_single_list &= compares_lists and single_count >= HOLDER_QUORUM
    base_counts = BaseCounts(
        version,
        tuple(counts),
        has_changed,
        _is_base_inherited(job),
        has_single_list or UNSET,
        get_retry_norm(job),
    )
    return tuple(keys if has_changed else unchanged), base_counts


def get_retry_norm(job: Job) -> float | UnsetType:
    """Return `BaseCounts.max_norm` if the latest version has the model that it was measured on."""
    counts = job.base_counts
    versions = [r.version for r in job.recent_versions if r.model_digest == job.latest.model_digest]
    return counts.max_norm if counts and counts.base_version in versions else UNSET


def _is_base_inherited(job: Job) -> bool:
    if not job.ended_rounds or job.ended_rounds[-1].phase is Phase.PUBLISHED:
        return False
    # Only the marker of `skip_round_ids` has no invitations.
    is_first_attempt = job.ended_rounds[-1].invited_count == 0
    return is_first_attempt or bool(job.base_counts and job.base_counts.is_inherited)


def find_slice_shortage(planned: PlannedRound, heads: Sequence[ShardHead]) -> str | None:
    """Return why the key holders of a secure round would not unmask the sum of `heads`."""
    assert planned.plan.secure
    assert planned.holder_policy
    for index in range(planned.plan.secure.slice_count):
        parts = ((head.slice_totals or {}).get(index, SliceTotals()) for head in heads)
        if violation := planned.holder_policy.find_slice_violation(sum(parts, SliceTotals())):
            return f"slice {index} has {violation} at the key holders"
    return None


def find_exhausted_base(job: Job, progress: Progress) -> str | None:
    """Return the cause if a secure round lacks its quorum because its devices declined the base."""
    counts = job.base_counts
    if not (counts and (counts.has_changed or counts.is_inherited)):
        return None
    decline_count, active = progress.abort_count, job.active_round
    if active and active.invited_at is not None and not counts.is_inherited:
        # A cohort has no device of a round that was live at its invitation.
        earlier_count = sum(
            item.invited_count
            for item in job.ended_rounds
            if item.base_version == active.base_version
            and item.phase_started_at <= active.invited_at
        )
        decline_count = min(decline_count, earlier_count)
    if progress.update_count + decline_count < job.config.quorum:
        return None
    if active and not counts.is_inherited and _should_retry_base(job, active, progress):
        return None
    return (
        f"too many devices decline version {job.latest.version}, because the key holders may have "
        "released a sum with their updates"
    )


def _should_retry_base(job: Job, active: Round, progress: Progress) -> bool:
    """Only a cohort of the maximum size without an update shows that no other device is left.

    The retries end with the first cohort that was sized and selected after a shortage.
    """
    sealed = [
        item
        for item in reversed(job.ended_rounds)
        if item.sealed_at and item.base_version == active.base_version and not item.evaluation_id
    ]
    short_rounds = list(takewhile(lambda item: item.update_count < job.config.quorum, sealed))
    has_retried = any(
        active.invited_at is None or item.phase_started_at <= active.invited_at
        for item in short_rounds
    )
    has_update = progress.update_count > 0 or any(item.update_count for item in short_rounds)
    can_grow = active.invited_count < job.config.invitation_limit
    return (has_update or can_grow) and not has_retried


def choose_invited_count(job: Job) -> int:
    """Return `job.cohort_size`, or less after the key holders refused a nearly repeated list.

    If they refuse the smaller list too, a full cohort follows, whose list may equal the lost one.
    """
    ended = reversed(job.ended_rounds)
    refused = list(takewhile(lambda item: OVERLAP_REASON in (item.abandon_reason or ""), ended))
    if job.active_round or not refused:
        return job.cohort_size
    quorum, largest = job.config.quorum, max(refused, key=lambda item: item.invited_count)
    rate = max(1, largest.update_count) / largest.invited_count
    required_count = math.ceil((quorum + _DROPOUT_MARGIN * math.sqrt(quorum * (1 - rate))) / rate)
    # The omitted devices must not suffice for a third list, which would complete the first.
    count = max(required_count, largest.invited_count - quorum // 2)
    return min(count, job.cohort_size) if count < refused[0].invited_count else job.cohort_size


def format_rollback_advice(job: Job) -> str:
    advice = f"`rookfl job rollback --to {job.latest.version}` lets them train it again"
    if job.base_counts and job.base_counts.is_inherited and job.generation:
        advice += ", unless they trained a later version of a deleted job with this ID"
    return advice if _has_spare_version(job) else f"{advice}; raise max_version first"


def can_repeat_base(job: Job) -> bool:
    """Return whether the leader may end the active round by publishing its base again.

    Enough sums of one model isolate every device, so it must have had at most one in this job.
    """
    counts, latest = job.base_counts, job.latest
    if not (counts and counts.has_single_list) or counts.is_inherited:
        return False
    is_rollback = latest.version > 0 and latest.sum_digest is None
    return _has_spare_version(job) and not is_rollback


def _has_spare_version(job: Job) -> bool:
    """Return False if a rollback would finish the job."""
    max_version = (job.next_config or job.config).max_version
    return max_version is None or job.latest.version + 1 < max_version
