"""Monitoring records that nodes exchange outside etcd (journal/monitoring.md).

Merging is idempotent and independent of order, so every coordinator converges on the same records.
"""

from collections import Counter
from collections.abc import Mapping
from typing import Literal

import msgspec
from msgspec import Struct

from rookfl.core.records.rounds import Round
from rookfl.core.rounds.jobs import Job
from rookfl.storage.state.snapshot import Snapshot

EventKind = Literal[
    "leader_elected",
    "shard_moved",
    "node_down",
    "node_returned",
    "node_restarted",
    "etcd_outage",
    "job_state_changed",
]


class Event(Struct, frozen=True):
    kind: EventKind
    message: str
    unix_time: float
    cluster_time: float
    job_id: str | None = None


class RequestCounts(Struct):
    """What one aggregator process counted in one attempt. `errors` has update requests by code."""

    download_count: int = 0
    errors: dict[str, int] = msgspec.field(default_factory=dict)


class StratumCounts(Struct, frozen=True):
    invited_count: int
    correction_weight: int


class Attempt(Struct):
    """The counts of a round that the job record does not keep."""

    abort_count: int = 0
    strata: dict[str, StratumCounts] = msgspec.field(default_factory=dict)
    stratum_update_counts: dict[str, int] = msgspec.field(default_factory=dict)
    # By instance, so that the counts of an aggregator outlive its process.
    requests: dict[str, RequestCounts] = msgspec.field(default_factory=dict)
    # The cluster time at which a coordinator first saw a quorum of committed updates.
    quorum_reached_at: float | None = None

    def get_download_count(self) -> int:
        return sum(counts.download_count for counts in self.requests.values())

    def get_error_counts(self) -> Counter[str]:
        return sum((Counter(counts.errors) for counts in self.requests.values()), Counter())


# A job ID and a round ID.
AttemptKey = tuple[str, int]
# Over all jobs. A node discards the attempt that changed least recently.
MAX_ATTEMPT_COUNT = 1024


class Activity(Struct):
    """The reply to `GetActivity`. Every observer of an event derives the same key for it."""

    sequence: int = 0
    attempts: dict[AttemptKey, Attempt] = msgspec.field(default_factory=dict)
    events: dict[str, Event] = msgspec.field(default_factory=dict)


def list_recent_rounds(job: Job) -> list[Round]:
    """Return the opened rounds that the job record holds, oldest first."""
    return [*job.ended_rounds, job.active_round] if job.active_round else job.ended_rounds


def is_recent_attempt(snapshot: Snapshot, key: AttemptKey) -> bool:
    job = snapshot.jobs.get(key[0])
    rounds = list_recent_rounds(job) if job else []
    return bool(rounds) and rounds[0].round_id <= key[1] <= rounds[-1].round_id


def list_expired_attempts(before: Job | None, after: Job | None) -> list[AttemptKey]:
    """Return the attempts that a change of a job's record has removed from it."""
    if before is None:
        return []
    retained_ids = {round_.round_id for round_ in list_recent_rounds(after)} if after else set()
    round_ids = (round_.round_id for round_ in list_recent_rounds(before))
    return [(before.job_id, round_id) for round_id in round_ids if round_id not in retained_ids]


def merge_attempts(first: Attempt, second: Attempt) -> Attempt:
    requests = first.requests | second.requests
    for instance in first.requests.keys() & second.requests.keys():
        left, right = first.requests[instance], second.requests[instance]
        requests[instance] = RequestCounts(
            max(left.download_count, right.download_count), _merge_counts(left.errors, right.errors)
        )
    return Attempt(
        abort_count=max(first.abort_count, second.abort_count),
        strata=first.strata or second.strata,
        stratum_update_counts=_merge_counts(
            first.stratum_update_counts, second.stratum_update_counts
        ),
        requests=requests,
        quorum_reached_at=min(
            filter(None, (first.quorum_reached_at, second.quorum_reached_at)), default=None
        ),
    )


def _merge_counts(first: Mapping[str, int], second: Mapping[str, int]) -> dict[str, int]:
    return dict(Counter(first) | Counter(second))
