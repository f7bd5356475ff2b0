"""Which members elect a leader first while a log is suspect (journal/etcd-exit-marker.md).

A suspect log may lack acknowledged entries. So no member starts etcd if it and the running ones
could elect a leader without the most recent log.
"""

from collections.abc import Iterable, Mapping

from msgspec import Struct

# The term and index of a log's last entry.
LogPosition = tuple[int, int]

# It exceeds every position.
_MAX_PRIORITY = 2**62, 0


class StartStatus(Struct, frozen=True):
    # From before the last check of a start until etcd has exited.
    is_running: bool
    # False for a learner, and for data that only a rejoin can replace.
    can_vote: bool = True
    # From an exit of etcd or an error of the disk until the member has voted again.
    has_failed: bool = False
    is_log_suspect: bool = False
    # None until it is read. The log of a running etcd can be ahead of it.
    log_position: LogPosition | None = None
    # Another voter may run etcd on a suspect log, even if its node does not answer.
    has_suspect_peer: bool = False

    @property
    def is_suspect_voter(self) -> bool:
        return self.is_log_suspect and self.can_vote


def has_suspect_voter(statuses: Iterable[StartStatus]) -> bool:
    return any(status.is_suspect_voter or status.has_suspect_peer for status in statuses)


def list_preferred_voters(
    own_name: str, statuses: Mapping[str, StartStatus], absent_count: int = 0
) -> list[str]:
    """Return the members that precede `own_name`, which waits if they are a majority.

    `absent_count` voters have no status. Each may run etcd, and is missing from the result.
    """
    voters = {name: status for name, status in statuses.items() if status.can_vote}
    # A failed member may never run, so it has no priority if more than `absent_count` of these
    # have its entries.
    available_positions = {
        name: status.log_position
        for name, status in voters.items()
        if status.log_position and (status.is_running or not status.has_failed or name == own_name)
    }
    priorities = {}
    for name, status in voters.items():
        other_positions = (item for key, item in available_positions.items() if key != name)
        if status.is_running or status.log_position is None:
            priorities[name] = _MAX_PRIORITY, name
            continue
        holder_count = sum(position >= status.log_position for position in other_positions)
        if not status.has_failed or holder_count <= absent_count:
            priorities[name] = status.log_position, name
    return sorted(name for name in priorities if priorities[name] > priorities.get(own_name, ()))
