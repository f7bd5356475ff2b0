"""The next job record and shard heads for each round transition. No I/O and no clock."""

from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec import structs

from rookfl.core.config import JobConfig
from rookfl.core.manifest import VersionRecord
from rookfl.core.rounds import Phase, Round, advance_round, get_next_cohort_size
from rookfl.storage.records import FORMAT_VERSION, Job, Node, ShardHead

_SERVED_VERSION_COUNT = 4
_ENDED_ROUND_COUNT = 16


def create_job(job_id: str, salt: str, config: JobConfig, record: VersionRecord, now: float) -> Job:
    return Job(
        format_version=FORMAT_VERSION,
        job_id=job_id,
        salt=salt,
        config=config,
        recent_versions=[record],
        selecting_round=Round(1, Phase.SELECTING, now),
        cohort_size=config.cohort_size,
    )


def start_selection(job: Job, active: Round, now: float) -> Job:
    selecting = job.selecting_round or Round(active.round_id + 1, Phase.SELECTING, now)
    return structs.replace(job, selecting_round=selecting)


def open_round(
    job: Job, selecting: Round, invited_count: int, aggregators: Mapping[str, Node], now: float
) -> tuple[Job, list[ShardHead]]:
    owners = _interleave_domains(aggregators)[: job.config.max_shard_count]
    round_ = advance_round(
        selecting,
        Phase.OPEN,
        now,
        base_version=job.latest.version,
        opened_at=now,
        deadline=now + job.config.deadline_seconds,
        invited_count=invited_count,
        shard_count=len(owners),
    )
    heads = [
        ShardHead(
            job_id=job.job_id,
            round_id=round_.round_id,
            index=index,
            owner=owner,
            holders=list(aggregators),
        )
        for index, owner in enumerate(owners)
    ]
    return structs.replace(job, active_round=round_, selecting_round=None), heads


def advance_active_round(job: Job, active: Round, phase: Phase, now: float) -> Job:
    round_ = advance_round(active, phase, now)
    return structs.replace(start_selection(job, active, now), active_round=round_)


def publish_round(
    job: Job, active: Round, record: VersionRecord, update_count: int, now: float
) -> Job:
    round_ = advance_round(active, Phase.PUBLISHED, now, update_count=update_count)
    job = _end_round(job, active, round_)
    is_last = record.version == job.config.max_version
    return structs.replace(
        job,
        recent_versions=[*job.recent_versions, record][-_SERVED_VERSION_COUNT:],
        selecting_round=None if is_last else job.selecting_round,
    )


def abandon_round(job: Job, active: Round, reason: str, update_count: int, now: float) -> Job:
    round_ = advance_round(
        active, Phase.ABANDONED, now, update_count=update_count, abandon_reason=reason
    )
    return _end_round(job, active, round_)


def reassign_shard(
    head: ShardHead, heads: Sequence[ShardHead], aggregators: Mapping[str, Node]
) -> ShardHead:
    """Give the shard to the least loaded aggregator, preferring one that has the checkpoint."""
    shard_counts = Counter(other.owner for other in heads)
    owner = min(aggregators, key=lambda node: (shard_counts[node], node not in head.holders))
    return structs.replace(head, epoch=head.epoch + 1, owner=owner)


def _end_round(job: Job, active: Round, ended: Round) -> Job:
    # The update count of a round that a fault ended before its seal says nothing about dropout.
    if active.phase is Phase.SEALED:
        cohort_size = get_next_cohort_size(job.config, ended.invited_count, ended.update_count)
        job = structs.replace(job, cohort_size=cohort_size)
    return structs.replace(
        start_selection(job, ended, ended.phase_started_at),
        active_round=None,
        ended_rounds=[*job.ended_rounds, ended][-_ENDED_ROUND_COUNT:],
    )


def _interleave_domains(aggregators: Mapping[str, Node]) -> list[str]:
    """Order the instances so that every prefix spreads evenly over the failure domains."""
    domain_counts: Counter[str] = Counter()
    ranks = {}
    for instance, node in aggregators.items():
        ranks[instance] = domain_counts[node.failure_domain]
        domain_counts[node.failure_domain] += 1
    return sorted(ranks, key=ranks.__getitem__)
