"""Decides when a partition has stalled etcd's streams (journal/bugs/raft-streams-stall.md).

etcd 3.5 keeps a stream through a partition. TCP then resends only after about the partition's
duration, and until then two followers cannot exchange votes. A restart of either ends that.
"""

from collections.abc import Set

# After a shorter partition, TCP resends within about 6 s.
_MIN_ISOLATION_SECONDS = 10.0


class StreamMonitor:
    """Only a member that has reached no majority restarts, so the others keep their quorum."""

    def __init__(self) -> None:
        # By peer: the time of its last reply, and the run of etcd that it named.
        self._last_replies: dict[str, tuple[float, str | None]] = {}
        # The peers that have not answered since this member was isolated.
        self._silent_names: set[str] = set()
        self.has_stalled_stream = False

    def reset_streams(self) -> None:
        """Call it at each start of etcd."""
        self._silent_names.clear()
        self.has_stalled_stream = False

    def record_reply(
        self, name: str, run_id: str | None, now: float, voter_names: Set[str]
    ) -> None:
        """A coordinator that is listed but is no voter has no part in a majority."""
        reply_times = {
            peer: reply[0] for peer, reply in self._last_replies.items() if peer in voter_names
        }
        silent_names = {
            peer
            for peer, reply_time in reply_times.items()
            if now - reply_time > _MIN_ISOLATION_SECONDS
        }
        if len(reply_times) - len(silent_names) < len(voter_names) // 2:
            self._silent_names |= silent_names
        if name in self._silent_names:
            self._silent_names.remove(name)
            # An etcd that has restarted meanwhile has new streams.
            self.has_stalled_stream |= run_id == self._last_replies[name][1]
        self._last_replies[name] = now, run_id
