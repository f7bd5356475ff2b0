"""What follows from the stored records of a secure round (journal/secure-rounds.md)."""

from collections.abc import Mapping, Sequence
from itertools import takewhile
from typing import NamedTuple

from msgspec import UNSET, structs

from rookfl.core.aggregation.masked_evaluations import create_score_descriptor, list_subject_digests
from rookfl.core.devices.selection import Candidate
from rookfl.core.masking.descriptor import (
    HOLDER_COUNT,
    HOLDER_QUORUM,
    Attempt,
    AttemptKey,
    Descriptor,
)
from rookfl.core.masking.noise_plans import EVALUATION_SERIES, TRAINING_SERIES, NoisePlan
from rookfl.core.masking.policy import SliceTotals
from rookfl.core.privacy.accounting import charge_evaluations, close_account, create_noise_budget
from rookfl.core.queries.rounds import create_query_descriptor
from rookfl.core.records.manifest import RoundPlan
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.rounds import Progress, Round
from rookfl.core.records.secure import BaseCounts
from rookfl.core.rounds.jobs import Job, PlannedRound, ShardHead
from rookfl.core.secure.parameters import create_descriptor, create_encoding_parameters
from rookfl.core.settings.privacy import PrivacyAccount
from rookfl.tensors import Schema


def derive_descriptor(
    job: Job, round_id: int, planned: PlannedRound, plan: RoundPlan, schema: Schema
) -> Descriptor | None:
    """Return None for a plain job. `plan` has its tensor rules, and `schema` is the base's."""
    if not job.is_secure:
        return None
    if job.config.query:
        assert job.latest.privacy
        assert planned.noise
        stage = job.config.query.stages[job.latest.privacy.spent_round_count]
        attempt = job.create_attempt(round_id), planned.attempt_keys
        return create_query_descriptor(stage, plan, *attempt, planned.noise)
    parameters = create_encoding_parameters(job.config, plan, schema, planned.noise)
    return create_descriptor(parameters, job.create_attempt(round_id), planned.attempt_keys)


def derive_score_descriptor(
    job: Job, round_id: int, planned: PlannedRound, evaluation: FleetEvaluation
) -> Descriptor | None:
    """Return None for a plain job."""
    if not job.is_secure:
        return None
    attempt, keys = describe_attempt(job, round_id, evaluation).attempt, planned.attempt_keys
    arguments = planned.plan, evaluation, attempt, keys, planned.noise
    return create_score_descriptor(job.config, *arguments)


class AttemptRequest(NamedTuple):
    """The arguments of `KeyHolderClient.create_attempt_keys`."""

    attempt: Attempt
    quorum: int
    tensor_digest: str
    # With the lowest index that it may have.
    noise: NoisePlan | None


def describe_attempt(job: Job, round_id: int, evaluation: FleetEvaluation | None) -> AttemptRequest:
    attempt, digest = job.create_attempt(round_id), job.latest.tensor_digest or ""
    if evaluation:
        digests = list_subject_digests(evaluation.models)
        attempt, digest = structs.replace(attempt, base_digest=digests[0]), digests[-1]
    config, account, noise = job.config.privacy, job.latest.privacy, None
    if config and account and account.has_holder_noise:
        budget, index = create_noise_budget(config, account), account.spent_round_count + 1
        # A query's sums need independent noise too.
        position = (
            (EVALUATION_SERIES, 1) if evaluation or job.config.query else (TRAINING_SERIES, index)
        )
        noise = NoisePlan(budget, *position)
    return AttemptRequest(attempt, job.config.quorum, digest, noise)


def charge_lost_sums(job: Job) -> Job | None:
    """Return `job` as finished, once the key holders have released its last training sum.

    Return None if it has opened no round, and so a deleted job with its ID has spent the budget.
    """
    config, account, last = job.config.privacy, job.latest.privacy, job.last_training_round
    if job.config.query or not (config and account and last and last.invited_count):
        return None
    return structs.replace(job, final_privacy=close_account(config, account), blocked_reason=None)


def compute_spent_account(job: Job) -> PrivacyAccount | None:
    """Return what the job's versions and its requested evaluations have spent."""
    config, account = job.config.privacy, job.privacy_account
    return (
        charge_evaluations(config, account)
        if config and account and job.evaluation_count
        else account
    )


def limits_next_cohort(job: Job) -> bool:
    """Return whether the training's participation limit excludes devices from the next round."""
    config, account = job.config.privacy, job.latest.privacy
    if not (config and account and job.next_evaluation):
        return job.is_private
    return account.has_holder_noise and create_noise_budget(config, account).is_exclusive


def select_attempt_keys(
    job: Job, keys: Sequence[AttemptKey], listed_device_counts: Mapping[int, int]
) -> tuple[tuple[AttemptKey, ...], BaseCounts]:
    """Return the keys of the next attempt, and `Job.base_counts` once it is open.

    A retry omits a holder whose count has changed, if a quorum remains. That holder has lost its
    disk or was the only one to endorse a list, and its key would make the devices decline.
    A cohort without a device of an earlier attempt gets every key.
    """
    version, stored = job.latest.version, job.base_counts
    counts: list[int | None] = [None] * HOLDER_COUNT
    if stored and stored.base_version == version:
        counts = list(stored.counts)
    for key in keys:
        if counts[key.holder_index] is None:
            counts[key.holder_index] = key.endorsement_count
    unchanged = [key for key in keys if key.endorsement_count == counts[key.holder_index]]
    invited_at = job.invited_rounds[0].invited_at if job.invited_rounds else None
    is_new_cohort = invited_at is not None and not _count_returned_devices(job, version, invited_at)
    selected = tuple(keys if is_new_cohort or len(unchanged) < HOLDER_QUORUM else unchanged)
    has_changed = len(selected) > len(unchanged)
    listed_count = max(listed_device_counts[key.holder_index] for key in selected)
    fields = tuple(counts), has_changed, _is_base_inherited(job), listed_count or UNSET
    return selected, BaseCounts(version, *fields)


def _is_base_inherited(job: Job) -> bool:
    if job.latest.version or not job.ended_rounds:
        return False
    # Only the marker of `skip_round_ids` has no invitations.
    is_first_attempt = job.ended_rounds[-1].invited_count == 0
    return is_first_attempt or bool(job.base_counts and job.base_counts.is_inherited)


def rank_summed_last(candidates: Mapping[bytes, Candidate], count: int) -> dict[bytes, Candidate]:
    """Return `count` candidates. Those of an earlier sum of the base only fill vacancies.

    Their assignments make them decline at once, which is the evidence for `find_exhausted_base`.
    """
    return dict(sorted(candidates.items(), key=lambda item: (item[1].is_summed, item[0]))[:count])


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
    """Return the cause if a secure round lacks its quorum because devices may not train its base.

    Such a device aborts, either before it trains or after the key holders refuse its report.
    """
    counts, active = job.base_counts, job.active_round
    if not (counts and active) or active.evaluation_id:
        return None
    decline_count = progress.abort_count
    if not counts.is_inherited:
        decline_count = min(decline_count, _count_excluded_devices(job, active, counts))
    if progress.update_count + decline_count < job.config.quorum:
        return None
    if not counts.is_inherited and _should_retry_base(job, active, progress):
        return None
    version = job.latest.version
    if counts.listed_device_count:
        rules = "a device is in at most one sum of a model"
        if (privacy := job.config.privacy) and privacy.separation > 1:
            rules += f", and in one of {privacy.separation} consecutive sums, even lost ones"
        return (
            f"too few devices are left for version {version}, because {rules}; "
            "the job continues when other devices join, or with a lower quorum"
        )
    reason = (
        f"too many devices decline version {version}, because the key holders cannot show that "
        f"it has had no sum; `rookfl job rollback --to {version}` lets them train it again"
    )
    if counts.is_inherited:
        reason += ", unless they trained a later version of a deleted job with this ID"
    # The rollback would otherwise finish the job.
    is_last = (job.next_config or job.config).max_version == version + 1
    return f"{reason}; raise max_version first" if is_last else reason


def _count_excluded_devices(job: Job, active: Round, counts: BaseCounts) -> int:
    """Return an upper bound on the members of `active` that may not report on its base."""
    if not counts.has_changed:
        return counts.listed_device_count or 0
    if active.invited_at is None:
        return active.invited_count
    returned_count = _count_returned_devices(job, active.base_version, active.invited_at)
    return (counts.listed_device_count or 0) + returned_count


def _count_returned_devices(job: Job, base_version: int, invited_at: float) -> int:
    """Return an upper bound on a cohort's devices from earlier attempts on `base_version`."""
    # A cohort has no device of a round that was live at its invitation.
    return sum(
        item.invited_count
        for item in job.ended_rounds
        if item.base_version == base_version and item.phase_started_at <= invited_at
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
