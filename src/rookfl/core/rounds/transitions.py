"""The next job record and shard heads for each round transition. No I/O and no clock."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from msgspec import UNSET, structs

from rookfl.core.config import JobConfig
from rookfl.core.devices.slots import Pacing
from rookfl.core.legacy.stored_releases import upgrade_releases
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.migrations import upgrade_config
from rookfl.core.records.rounds import Phase, Progress, Round, advance_round, get_next_cohort_size
from rookfl.core.rounds import pipeline
from rookfl.core.rounds.dependencies import get_protected_versions
from rookfl.core.rounds.guard import convert_metric_trends
from rookfl.core.rounds.jobs import Job, ShardHead
from rookfl.core.rounds.nodes import Node, get_domain_ranks
from rookfl.core.settings.retention import SERVED_VERSION_COUNT, apply_policy

_ENDED_ROUND_COUNT = 16
# One transaction writes all heads, so their size must not grow with the number of aggregators.
_INITIAL_HOLDER_COUNT = 16


def create_job(job_id: str, salt: str, config: JobConfig, record: VersionRecord, now: float) -> Job:
    return Job(
        job_id=job_id,
        salt=salt,
        config=config,
        recent_versions=[record],
        selecting_round=Round(1, Phase.SELECTING, now),
        cohort_size=config.cohort_size,
    )


def skip_round_ids(job: Job, last_round_id: int, reason: str, now: float) -> Job:
    """Replace the job's rounds by an abandoned one, so that no ID up to `last_round_id` recurs."""
    marker = Round(last_round_id + 1, Phase.ABANDONED, now, opened_at=now, abandon_reason=reason)
    job = structs.replace(
        job, active_round=None, invited_rounds=(), selecting_round=None, ended_rounds=[marker]
    )
    # Their times may be those of another cluster's clock.
    job = structs.replace(job, pacing=Pacing(), first_slot_time=None)
    return apply_requests(job, now)


def update_selection(job: Job, now: float) -> Job:
    """Schedule the next round's selection, or cancel it if the job needs no further cohort."""
    if job.config.is_steered:
        job = structs.replace(job, first_slot_time=pipeline.get_first_slot_time(job, now))
    if job.next_round_id is None or not pipeline.needs_cohort(job):
        return structs.replace(job, selecting_round=None)
    selecting, earliest_time = job.selecting_round, job.earliest_selection_time
    evaluation_id = pipeline.get_next_evaluation_id(job)
    if (
        selecting is None
        or max(selecting.phase_started_at, earliest_time) > now
        # Training and each attempt of an evaluation draw their candidates from different devices.
        or selecting.evaluation_id != evaluation_id
    ):
        start_time = max(now, earliest_time, pipeline.get_selection_time(job, now))
        selecting = Round(
            job.next_round_id, Phase.SELECTING, start_time, evaluation_id=evaluation_id
        )
    return structs.replace(job, selecting_round=selecting)


def apply_requests(job: Job, now: float) -> Job:
    """Act on `requested_state` and `next_config`. An active round keeps its configuration."""
    # A new policy applies at once, because the active round may be waiting for disk space.
    if policy := (job.next_config or job.config).retention:
        protected_versions = get_protected_versions(job)
        retained = apply_policy(
            job.retained, policy, protected_versions, job.latest.version, job.numbering
        )
        job = job.replace_retained(retained)
    job = structs.replace(job, invited_rounds=pipeline.list_valid_invitations(job))
    if job.active_round is not None:
        return update_selection(job, now)
    if config := job.next_config:
        is_resized = config.cohort_size != job.config.cohort_size
        size = config.cohort_size if is_resized else min(job.cohort_size, config.invitation_limit)
        job = structs.replace(job, config=config, next_config=None, cohort_size=size)
        # The new settings may have finished the job.
        job = structs.replace(job, invited_rounds=pipeline.list_valid_invitations(job))
    return update_selection(job, now)


def upgrade_job(job: Job) -> Job:
    """Convert a job to the current format. Its active round is abandoned, and no cohort is kept.

    The result depends only on `job`, so every node that reads the record gets the same one.
    """
    if job.is_upgraded:
        return job
    job = convert_metric_trends(job)
    rounds = filter(None, (*job.ended_rounds[-1:], *job.live_rounds, job.selecting_round))
    now = min((round_.phase_started_at for round_ in rounds), default=0.0)
    job = structs.replace(
        job,
        config=upgrade_config(job.config),
        next_config=job.next_config and upgrade_config(job.next_config),
        releases=upgrade_releases(job),
        invited_rounds=(),
    )
    if active := job.active_round:
        reason = "the round was open when the cluster was upgraded"
        return abandon_round(job, active, reason, Progress(), active.phase_started_at, None)
    return update_selection(job, now)


def count_state_change(before: Job, after: Job) -> Job:
    count = before.state_change_count + (before.state != after.state)
    return structs.replace(after, state_change_count=count)


def set_publication_time(record: VersionRecord, unix_time: float) -> VersionRecord:
    return structs.replace(record, published_unix_time=unix_time)


def add_version(job: Job, record: VersionRecord) -> Job:
    first_version = job.numbering.offset_version(
        record.version, -job.config.verifiable_version_count
    )
    return structs.replace(
        job,
        recent_versions=[*job.recent_versions, record][-SERVED_VERSION_COUNT:],
        first_sum_version=max(job.first_sum_version, first_version),
    )


def invite_round(job: Job, selecting: Round, invited_count: int, now: float) -> Job:
    """Append `selecting` to the invited rounds, and schedule the next selection."""
    invited = _end_selection(job, selecting, Phase.INVITED, invited_count, now)
    job = structs.replace(
        job,
        selecting_round=None,
        invited_rounds=(*job.invited_rounds, structs.replace(invited, invited_at=now)),
        last_invited_round_id=invited.round_id,
        selection_seconds=now - selecting.phase_started_at,
    )
    return update_selection(job, now)


def cancel_invitations(job: Job, round_ids: Collection[int], now: float) -> Job:
    remaining = (round_ for round_ in job.invited_rounds if round_.round_id not in round_ids)
    return update_selection(structs.replace(job, invited_rounds=tuple(remaining)), now)


def open_round(
    job: Job,
    round_: Round,
    invited_count: int,
    aggregators: Mapping[str, Node],
    now: float,
    owners: Sequence[str] = (),
) -> tuple[Job, list[ShardHead]]:
    """Open the first invited round, or the selecting one if none is invited.

    By default, the first of `aggregators` in each failure domain own the shards.
    """
    instances = interleave_domains(aggregators)
    owners = owners or instances[: job.config.max_shard_count]
    instances = [*owners, *(instance for instance in instances if instance not in owners)]
    if round_.phase is Phase.SELECTING:
        selection_seconds = now - round_.phase_started_at
        round_ = _end_selection(job, round_, Phase.OPEN, invited_count, now)
        job = structs.replace(job, selecting_round=None, selection_seconds=selection_seconds)
    else:
        idle_seconds = (round_.selection_seconds or 0.0) + _get_idle_seconds(job, round_, now)
        round_ = advance_round(round_, Phase.OPEN, now, selection_seconds=idle_seconds)
    extension_seconds = round_.budget.extension_seconds if round_.budget else 0.0
    round_ = structs.replace(
        round_,
        base_version=job.latest.version,
        opened_at=now,
        deadline=now + job.config.deadline_seconds + extension_seconds,
        shard_count=len(owners),
        quorum=job.config.quorum,
    )
    heads = [
        ShardHead(
            job_id=job.job_id,
            round_id=round_.round_id,
            index=index,
            owner=owner,
            holders=(instances[index:] + instances[:index])[:_INITIAL_HOLDER_COUNT],
        )
        for index, owner in enumerate(owners)
    ]
    job = structs.replace(job, active_round=round_, invited_rounds=job.invited_rounds[1:])
    return update_selection(job, now), heads


def advance_active_round(
    job: Job, active: Round, phase: Phase, now: float, can_reopen: bool = False
) -> Job:
    time_field = "closed_at" if phase is Phase.DRAINING else "sealed_at"
    round_ = advance_round(active, phase, now, can_reopen=can_reopen or UNSET, **{time_field: now})
    return update_selection(structs.replace(job, active_round=round_), now)


def reopen_round(
    job: Job, active: Round, heads: Sequence[ShardHead], now: float
) -> tuple[Job, list[ShardHead]]:
    """A shard stays closed for its epoch, so each continues from its checkpoint in a new one."""
    round_ = advance_round(active, Phase.OPEN, now, closed_at=None, can_reopen=UNSET)
    heads = [structs.replace(head, epoch=head.epoch + 1, is_drained=False) for head in heads]
    return update_selection(structs.replace(job, active_round=round_), now), heads


def publish_round(
    job: Job, active: Round, record: VersionRecord, progress: Progress, now: float, unix_time: float
) -> Job:
    round_ = advance_round(active, Phase.PUBLISHED, now, ended_unix_time=unix_time)
    return _end_round(add_version(job, record), active, round_, progress)


def end_evaluation_round(
    job: Job, active: Round, progress: Progress, now: float, unix_time: float
) -> Job:
    round_ = advance_round(active, Phase.EVALUATED, now, ended_unix_time=unix_time)
    return _end_round(job, active, round_, progress)


def abandon_round(
    job: Job, active: Round, reason: str, progress: Progress, now: float, unix_time: float | None
) -> Job:
    round_ = advance_round(
        active, Phase.ABANDONED, now, abandon_reason=reason, ended_unix_time=unix_time
    )
    evaluations = tuple(
        structs.replace(item, abandoned_round_count=item.abandoned_round_count + 1)
        if item.evaluation_id == active.evaluation_id
        else item
        for item in job.pending_evaluations
    )
    job = structs.replace(job, pending_evaluations=evaluations)
    return _end_round(job, active, round_, progress)


def reassign_shard(
    head: ShardHead, heads: Sequence[ShardHead], aggregators: Mapping[str, Node]
) -> ShardHead:
    """Give the shard to the least loaded aggregator, preferring one that has the checkpoint."""
    shard_counts = Counter(other.owner for other in heads)
    owner = min(aggregators, key=lambda node: (shard_counts[node], node not in head.holders))
    return structs.replace(head, epoch=head.epoch + 1, owner=owner)


def _end_selection(
    job: Job, selecting: Round, phase: Phase, invited_count: int, now: float
) -> Round:
    return advance_round(
        selecting,
        phase,
        now,
        wait_reason=None,
        quorum_wait_seconds=UNSET,
        evaluator_wait=UNSET,
        invited_count=invited_count,
        evaluation_id=pipeline.get_next_evaluation_id(job),
        selection_seconds=0.0 if job.live_rounds else _get_idle_seconds(job, selecting, now),
    )


def _get_idle_seconds(job: Job, round_: Round, now: float) -> float:
    """Return the part of the current phase of `round_` since the previous round ended."""
    return max(0.0, now - max(item.phase_started_at for item in [round_, *job.ended_rounds[-1:]]))


def _end_round(job: Job, active: Round, ended: Round, progress: Progress) -> Job:
    ended = structs.replace(
        ended, update_count=progress.update_count, outlier_counts=progress.outlier_counts
    )
    # The update count of a round that a fault ended before its seal says nothing about dropout.
    if active.phase is Phase.SEALED and ended.phase is not Phase.EVALUATED:
        cohort_size = get_next_cohort_size(job.config, ended.invited_count, ended.update_count)
        job = structs.replace(job, cohort_size=cohort_size)
    ended_rounds = [*job.ended_rounds, ended][-_ENDED_ROUND_COUNT:]
    last_training = job.last_training_round
    if last_training and all(item.evaluation_id for item in ended_rounds):
        # `round_interval_seconds` and the expiry of private sums start from it.
        ended_rounds[0] = last_training
    job = structs.replace(
        job,
        active_round=None,
        ended_rounds=ended_rounds,
        blocked_reason=job.blocked_reason if job.blocked_reason == ended.abandon_reason else None,
    )
    return apply_requests(job, ended.phase_started_at)


def interleave_domains(aggregators: Mapping[str, Node]) -> list[str]:
    """Order the instances so that every prefix spreads evenly over the failure domains."""
    ranks = get_domain_ranks(aggregators.values())
    return sorted(ranks, key=ranks.__getitem__)
