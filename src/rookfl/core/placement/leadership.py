"""Which coordinator should lead. etcd's leadership follows it."""

from collections.abc import Mapping, Sequence

from rookfl.core.records.health import NodeHealth

# Coordinators in different sites differ by less, so equal ones never exchange the leadership.
_COMMIT_FACTOR = 1.5
_COMMIT_MARGIN_SECONDS = 0.04


def estimate_commit_seconds(
    round_trips: Sequence[float], coordinator_count: int, fsync_seconds: float
) -> float | None:
    """`round_trips` has one time per other coordinator that answers. None without a majority."""
    peer_count = coordinator_count // 2
    if len(round_trips) < peer_count:
        return None
    return max(sorted(round_trips)[:peer_count], default=0.0) + fsync_seconds


def is_better_leader(candidate: NodeHealth, leader: NodeHealth) -> bool:
    if candidate.impairment or candidate.commit_seconds is None:
        return False
    if leader.impairment:
        return True
    limit_seconds = _COMMIT_FACTOR * candidate.commit_seconds + _COMMIT_MARGIN_SECONDS
    return leader.commit_seconds is not None and leader.commit_seconds > limit_seconds


def find_better_leader(leader: NodeHealth, candidates: Mapping[str, NodeHealth]) -> str | None:
    """Return the key of the fastest of `candidates`, if it is clearly better than `leader`."""
    better = [key for key, health in candidates.items() if is_better_leader(health, leader)]
    return min(better, key=lambda key: candidates[key].commit_seconds or 0.0, default=None)


def should_resign_from_etcd(
    round_trips: Sequence[float],
    peer_commit_seconds: Sequence[float | None],
    election_timeout_seconds: float,
) -> bool:
    """Whether this member is too slow for a transfer, while the others can elect a fast leader.

    `peer_commit_seconds` has one value per other coordinator. If every link is slow, an election
    would fail, so the leader must stay.
    """
    coordinator_count = 1 + len(peer_commit_seconds)
    quorum_seconds = estimate_commit_seconds(round_trips, coordinator_count, 0.0) or 0.0
    fast_count = sum(
        seconds is not None and seconds < election_timeout_seconds / 2
        for seconds in peer_commit_seconds
    )
    return quorum_seconds > election_timeout_seconds and fast_count > coordinator_count // 2
