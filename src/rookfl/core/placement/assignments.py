"""The nodes that work for a job (journal/interfaces.md)."""

from collections.abc import Mapping

from msgspec import Struct

from rookfl.core.rounds.nodes import Leader, Node


class JobAssignment(Struct, frozen=True):
    # The job's own, or else the cluster's.
    leader: Leader
    # The etcd comparison that fails once `leader` is deposed.
    fence: Mapping[str, bytes | None]
    # The live ones by instance, whether they are ready or not. A shard's owner is always one.
    aggregators: Mapping[str, Node]

    def is_led_by(self, node: Node) -> bool:
        return self.leader.instance == node.instance
