"""What follows from the stored records of a secure round (journal/secure-rounds.md)."""

from collections.abc import Sequence

from msgspec import UNSET, UnsetType

from rookfl.core.masking.descriptor import HOLDER_COUNT, HOLDER_QUORUM, AttemptKey, Descriptor
from rookfl.core.masking.policy import SliceTotals
from rookfl.core.records.manifest import RoundPlan
from rookfl.core.records.rounds import Phase, Progress
from rookfl.core.records.secure import BaseCounts
from rookfl.core.rounds.jobs import Job, PlannedRound, ShardHead
from rookfl.core.secure.parameters import create_descriptor, create_encoding_parameters
from rookfl.tensors import Schema


def derive_descriptor(
    job: Job, round_id: int, attempt_keys: Sequence[AttemptKey], plan: RoundPlan, schema: Schema
) -> Descriptor | None:
    """Return None for a plain job. `plan` has its tensor rules, and `schema` is the base's."""
    if not job.is_secure:
        return None
    parameters = create_encoding_parameters(job.config, plan, schema)
    return create_descriptor(parameters, job.create_attempt(round_id), attempt_keys)


def select_attempt_keys(
    job: Job, keys: Sequence[AttemptKey]
) -> tuple[tuple[AttemptKey, ...], BaseCounts | UnsetType]:
    """Return the keys of the next attempt, and `Job.base_counts` once it is open.

    A retry omits a holder whose count has changed, if a quorum remains. That holder has lost its
    disk or was the only one to endorse a list, and its key would make the devices decline.
    """
    if not keys:
        return (), UNSET
    version, stored = job.latest.version, job.base_counts
    counts: list[int | None] = [None] * HOLDER_COUNT
    if stored and stored.base_version == version:
        counts = list(stored.counts)
    for key in keys:
        if counts[key.holder_index] is None:
            counts[key.holder_index] = key.endorsement_count
    unchanged = [key for key in keys if key.endorsement_count == counts[key.holder_index]]
    has_changed = len(unchanged) < HOLDER_QUORUM
    base_counts = BaseCounts(version, tuple(counts), has_changed, _is_base_inherited(job))
    return tuple(keys if has_changed else unchanged), base_counts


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
    """Return the remedy if a secure round lacks its quorum because its devices declined the base.

    The leader does not apply it, because two sums of one model can reveal a device in only one.
    """
    version = job.latest.version
    reason = (
        f"too many devices decline version {version}, because the key holders may have released "
        f"a sum with their updates; `rookfl job rollback --to {version}` lets them train it again"
    )
    counts = job.base_counts
    if not counts or progress.update_count + progress.abort_count < job.config.quorum:
        return None
    if counts.is_inherited and job.generation:
        return f"{reason}, unless they trained a later version of a deleted job with this ID"
    return reason if counts.has_changed or counts.is_inherited else None
