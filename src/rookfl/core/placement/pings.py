"""What a node's continuous pings show about its link, and which peers it pings and tests.

A host's TCP counters cannot show its loss. They also count loopback, tunnels and pure
acknowledgments, which dilute it, and the phones' own losses (journal/link-pings.md).
"""

import math
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from rookfl.core.rounds.nodes import Node

PING_PEER_COUNT = 4
PING_INTERVAL_SECONDS = 0.4
# A peer is overdue once it has not answered for this long.
OVERDUE_SECONDS = PING_INTERVAL_SECONDS + 1.0

_WINDOW_SECONDS = 5.0
# A round trip that stays longer for this long is that of a new route, and no queue.
_BASE_SECONDS = 30.0
_MIN_SEGMENT_COUNT = 20
_MIN_QUEUE_SECONDS = 0.02
_QUEUE_REPLY_COUNT = 2


class SegmentCounts(NamedTuple):
    """Of one end of a connection. `sent_count` includes the retransmissions."""

    sent_count: int = 0
    retransmission_count: int = 0


class Ping(NamedTuple):
    seconds: float
    # This node's and the peer's segments since the previous reply.
    counts: Sequence[SegmentCounts]


class PingHistory:
    """Peers are identified by instance."""

    def __init__(self) -> None:
        # The time of each peer's last reply, or of its addition.
        self._reply_times: dict[str, float] = {}
        self._replies: dict[str, deque[tuple[float, Ping]]] = {}
        self._round_trips: dict[str, deque[float]] = {}

    def add_peer(self, peer: str, now: float) -> None:
        self._reply_times[peer] = now
        self._round_trips[peer] = deque(maxlen=round(_BASE_SECONDS / PING_INTERVAL_SECONDS))
        self._replies[peer] = deque(maxlen=round(_WINDOW_SECONDS / PING_INTERVAL_SECONDS) + 1)

    def remove_peer(self, peer: str) -> None:
        del self._reply_times[peer], self._replies[peer], self._round_trips[peer]

    def add_reply(self, peer: str, now: float, ping: Ping) -> None:
        self._reply_times[peer] = now
        self._replies[peer].append((now, ping))
        self._round_trips[peer].append(ping.seconds)

    def has_answered(self, peer: str, start_time: float) -> bool:
        return self._reply_times.get(peer, start_time) > start_time

    def is_majority_overdue(self, now: float) -> bool:
        count = sum(time < now - OVERDUE_SECONDS for time in self._reply_times.values())
        return count > max(1, len(self._reply_times) / 2)

    def is_queueing(self, now: float) -> bool:
        """Return whether the last pings to most peers were delayed or lost."""

        def is_delayed(peer: str) -> bool:
            last = [ping for _, ping in self._replies[peer]][-_QUEUE_REPLY_COUNT:]
            limit_seconds = min(self._round_trips[peer], default=math.inf) + _MIN_QUEUE_SECONDS
            is_late = bool(last) and all(ping.seconds > limit_seconds for ping in last)
            is_lost = any(ping.counts[0].retransmission_count for ping in last)
            return is_late or is_lost or not self.has_answered(peer, now - OVERDUE_SECONDS)

        return 2 * sum(map(is_delayed, self._replies)) > len(self._replies)

    def compute_loss(self, now: float) -> float:
        """Return the loss in the worse direction, without the worst peer, which may cause it."""
        losses = []
        for end_index in range(2):
            totals = [
                sum_counts(ping.counts[end_index] for t, ping in items if t > now - _WINDOW_SECONDS)
                for items in self._replies.values()
            ]
            total = sum_counts(sorted(totals, key=lambda item: item.retransmission_count)[:-1])
            losses.append(total.retransmission_count / max(total.sent_count, _MIN_SEGMENT_COUNT))
        return max(losses)


def sum_counts(counts: Iterable[SegmentCounts]) -> SegmentCounts:
    return SegmentCounts(*map(sum, zip(SegmentCounts(), *counts, strict=True)))


def choose_ping_peers(own: Node, nodes: Iterable[Node]) -> list[Node]:
    """Return nodes of different other hosts. The order of `nodes` breaks ties.

    They cover the failure domains evenly, so one lossy path between two sites implicates no host.
    The other domains come first, because checkpoints go there.
    """
    hosts, domain_counts, ranked = {own.host}, Counter[tuple[str, str]](), []
    for node in sorted(nodes, key=lambda node: node.role != "aggregator"):
        if node.host not in hosts:
            hosts.add(node.host)
            domain_counts[key := (node.role, node.failure_domain)] += 1
            is_local = node.failure_domain == own.failure_domain
            ranked.append(((node.role != "aggregator", domain_counts[key], is_local), node))
    return [node for _, node in sorted(ranked, key=lambda item: item[0])[:PING_PEER_COUNT]]
