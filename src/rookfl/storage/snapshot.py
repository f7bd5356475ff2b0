"""One consistent read of the cluster's state."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import lru_cache
from typing import TypeVar

from rookfl.core.migrations import MIN_NODE_FORMAT_VERSION
from rookfl.core.rounds import Progress
from rookfl.protocol.operator import Role
from rookfl.storage import records
from rookfl.storage.records import Heartbeat, Job, Leader, Node, ShardHead

Record = TypeVar("Record")


@dataclass(frozen=True)
class Snapshot:
    # The stored bytes by key, for use as the expected values of a transaction.
    values: Mapping[str, bytes] = field(default_factory=dict)
    leader: Leader = field(default_factory=Leader)
    nodes: Mapping[str, Node] = field(default_factory=dict)
    heartbeats: Mapping[str, Heartbeat] = field(default_factory=dict)
    jobs: Mapping[str, Job] = field(default_factory=dict)
    # The heads of each job's active round, in order of index.
    shard_heads: Mapping[str, list[ShardHead]] = field(default_factory=dict)
    # The nodes whose heartbeat has changed recently, by instance.
    live_nodes: Mapping[str, Node] = field(default_factory=dict)

    @property
    def format_version(self) -> int:
        """The highest format that every registered node has. A dead node may return."""
        versions = (heartbeat.format_version for heartbeat in self.heartbeats.values())
        return min(versions, default=MIN_NODE_FORMAT_VERSION)

    def get_ready_nodes(self, role: Role | None = None) -> dict[str, Node]:
        """Return the live nodes that accept work, by instance. `role` filters them."""
        return {
            instance: node
            for instance, node in self.live_nodes.items()
            if role in (None, node.role) and self.heartbeats[node.name].is_ready
        }

    def get_progress(self, job_id: str) -> Progress:
        heads = self.shard_heads.get(job_id, [])
        return Progress(
            update_count=sum(head.update_count for head in heads),
            abort_count=sum(head.abort_count for head in heads),
        )

    def get_stratum_update_counts(self, job_id: str) -> Counter[str]:
        """Return the committed updates of the active round, over all shards."""
        update_counts: Counter[str] = Counter()
        for head in self.shard_heads[job_id]:
            update_counts.update(head.stratum_update_counts)
        return update_counts

    def get_holders(self, head: ShardHead) -> list[Node]:
        """Return the holders of the checkpoint that have not restarted, live ones first."""
        holders = [node for node in self.nodes.values() if node.instance in head.holders]
        return sorted(holders, key=lambda node: node.instance not in self.live_nodes)

    def get_coordinators(self) -> list[Node]:
        """Return every registered coordinator, ready ones first."""
        ready_nodes = self.get_ready_nodes("coordinator")
        coordinators = [node for node in self.nodes.values() if node.role == "coordinator"]
        return sorted(coordinators, key=lambda node: node.instance not in ready_nodes)

    def get_model_sources(self, aggregator: Node) -> list[Node]:
        """Return the nodes that `aggregator` asks for a model, in order.

        Only the first aggregator of each failure domain starts with a coordinator, and the domains
        use different ones. A relay has a lower name than its client, so requests form no cycle.
        """
        aggregators = [aggregator, *self.get_ready_nodes("aggregator").values()]
        domain = aggregator.failure_domain
        relay = min((n for n in aggregators if n.failure_domain == domain), key=lambda n: n.name)
        sources = self.get_coordinators()
        if ready_count := len(self.get_ready_nodes("coordinator")):
            domain_index = sorted({node.failure_domain for node in aggregators}).index(domain)
            sources.insert(0, sources.pop(domain_index % ready_count))
        return sources if relay == aggregator else [relay, *sources]

    def get_expected(self, *keys: str) -> dict[str, bytes | None]:
        return {key: self.values.get(key) for key in keys}


def decode_snapshot(values: Mapping[str, bytes]) -> Snapshot:
    """Decode the values under `STATE_PREFIX`. `live_nodes` is left empty."""

    def decode_prefix(prefix: str, record_type: type[Record]) -> dict[str, Record]:
        return {
            key.removeprefix(prefix): _decode_record(value, record_type)  # type: ignore[arg-type]
            for key, value in values.items()
            if key.startswith(prefix)
        }

    shard_heads: dict[str, list[ShardHead]] = {}
    for head in decode_prefix(records.SHARD_PREFIX, ShardHead).values():
        shard_heads.setdefault(head.job_id, []).append(head)
    return Snapshot(
        values=values,
        leader=decode_prefix(records.LEADER_KEY, Leader).get("", Leader()),
        nodes=decode_prefix(records.NODE_PREFIX, Node),
        heartbeats=decode_prefix(records.HEARTBEAT_PREFIX, Heartbeat),
        jobs=decode_prefix(records.JOB_PREFIX, Job),
        shard_heads=shard_heads,
    )


_decode_record = lru_cache(maxsize=1024)(records.decode_record)
