"""One consistent read of the cluster's state."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from typing import TypeVar, cast

from msgspec import structs

from rookfl.core.formats import FORMAT_VERSION
from rookfl.core.placement import overload, shares
from rookfl.core.placement.assignments import JobAssignment
from rookfl.core.placement.job_aggregators import plan_job_aggregators
from rookfl.core.privacy.floor import PrivacyFloor
from rookfl.core.records.health import LOSSY, SLOW, UNREACHABLE, NodeHealth
from rookfl.core.records.identifiers import Role
from rookfl.core.records.rounds import Progress
from rookfl.core.rounds.blocking import format_reason
from rookfl.core.rounds.jobs import Job, ShardHead, sum_progress
from rookfl.core.rounds.nodes import Heartbeat, Leader, Node
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.state import job_records, records

Record = TypeVar("Record")


@dataclass(frozen=True)
class Snapshot:
    # The stored bytes by key, for use as the expected values of a transaction.
    values: Mapping[str, bytes] = field(default_factory=dict)
    leader: Leader = field(default_factory=Leader)
    # By job ID. `leader` leads all other jobs.
    job_leaders: Mapping[str, Leader] = field(default_factory=dict)
    nodes: Mapping[str, Node] = field(default_factory=dict)
    heartbeats: Mapping[str, Heartbeat] = field(default_factory=dict)
    jobs: Mapping[str, Job] = field(default_factory=dict)
    # The heads of each job's active round, in order of index.
    shard_heads: Mapping[str, list[ShardHead]] = field(default_factory=dict)
    # The nodes whose heartbeat has changed recently, by instance.
    live_nodes: Mapping[str, Node] = field(default_factory=dict)
    # By job ID: why this node cannot decode the job's records. Such a job is not in `jobs`.
    unreadable_jobs: Mapping[str, str] = field(default_factory=dict)
    # The jobs whose records, leader or shard heads differ from those of the previous snapshot.
    changed_job_ids: Sequence[str] = ()
    # Caches by job ID.
    _assigned_aggregators: dict[str, Mapping[str, Node]] = field(
        default_factory=dict, init=False, compare=False
    )
    _device_limits: dict[str, Mapping[str, float]] = field(
        default_factory=dict, init=False, compare=False
    )

    @cached_property
    def format_version(self) -> int:
        """The highest format that every registered node has. A dead node may return."""
        versions = (heartbeat.format_version for heartbeat in self.heartbeats.values())
        return min(versions, default=FORMAT_VERSION)

    @property
    def privacy_floor(self) -> PrivacyFloor:
        """The strictest of any coordinator, so that no election or crash lowers it."""
        heartbeats = self.heartbeats.values()
        return PrivacyFloor(
            max((heartbeat.min_quorum for heartbeat in heartbeats), default=1),
            any(heartbeat.requires_secure_aggregation for heartbeat in heartbeats),
        )

    def check_readable_jobs(self, action: str) -> None:
        """Refuse `action`, which checks every job, because an unreadable one is not absent."""
        for job_id, reason in self.unreadable_jobs.items():
            message = f"{action} must check every job, and job {job_id!r} is blocked: {reason}"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)

    def get_ready_nodes(self, role: Role | None = None) -> dict[str, Node]:
        """Return the live nodes that accept work, by instance. `role` filters them."""
        return {
            instance: node
            for instance, node in self.live_nodes.items()
            if role in (None, node.role)
            and self.heartbeats[node.name].is_ready
            and not self.is_outdated(node)
        }

    def get_ready_nodes_with_history(self) -> dict[str, Node]:
        """Return those that operators see as ready, and take as a sign to replace another node."""
        nodes = self.get_ready_nodes().items()
        return {key: node for key, node in nodes if not self.heartbeats[node.name].lacks_blobs}

    def get_store_aggregators(self) -> dict[str, list[Node]]:
        """Return the aggregators by their `[artifact_store]`, those without a problem first.

        Dead ones count only if all are dead.
        """
        nodes = [node for node in self.nodes.values() if node.role == "aggregator"]
        nodes = [node for node in nodes if node.instance in self.live_nodes] or nodes
        nodes.sort(key=lambda n: (bool(self.heartbeats[n.name].artifact_store_problem), n.name))
        stores: dict[str, list[Node]] = {}
        for node in nodes:
            if url := self.heartbeats[node.name].artifact_store_url:
                stores.setdefault(url, []).append(node)
        return stores

    def get_store_problems(self) -> dict[str, str]:
        """Return what live aggregators report of their `[artifact_store]`, by node name."""
        names = sorted(node.name for node in self.live_nodes.values())
        return {n: text for n in names if (text := self.heartbeats[n].artifact_store_problem)}

    def is_outdated(self, node: Node) -> bool:
        """Whether `node` runs an earlier release than some job's format requires."""
        format_version = self.heartbeats[node.name].format_version
        return format_version < FORMAT_VERSION and format_version < self._max_job_format_version

    @cached_property
    def _max_job_format_version(self) -> int:
        return max((job.format_version for job in self.jobs.values()), default=0)

    @property
    def compares_hosts(self) -> bool:
        """Whether the nodes measure their health. On one host they share a link and its cores."""
        return len({node.host for node in self.nodes.values() if node.role != "selector"}) > 1

    @cached_property
    def is_overloaded(self) -> bool:
        """Whether most hosts with a live aggregator have a congested node."""
        congested_hosts = self._find_congested_hosts(self.live_check_in_nodes.values())
        return bool(congested_hosts) and overload.is_overloaded(
            {node.host for node in self.live_aggregators.values()}, congested_hosts
        )

    @cached_property
    def are_coordinators_overloaded(self) -> bool:
        nodes = self.get_ready_nodes("coordinator").values()
        hosts = {node.host for node in nodes}
        return overload.is_overloaded(hosts, self._find_congested_hosts(nodes))

    def _find_congested_hosts(self, nodes: Iterable[Node]) -> set[str]:
        return {
            node.host
            for node in nodes
            if (health := self.heartbeats[node.name].health) and health.is_congested
        }

    def get_healths(self, role: Role) -> dict[str, NodeHealth]:
        """Return what the ready nodes have reported, with `get_impairment`, by instance."""
        return {
            instance: structs.replace(
                heartbeat.health or NodeHealth(), impairment=self.get_impairment(node)
            )
            for instance, node in self.get_ready_nodes(role).items()
            if (heartbeat := self.heartbeats[node.name]).health or self.get_impairment(node)
        }

    @cached_property
    def _link_impairments(self) -> Mapping[str, str]:
        """By host: what one of its live aggregators has found about the link that they share."""
        if not self.compares_hosts:
            return {}
        return {
            node.host: health.impairment
            for node in self.live_nodes.values()
            if node.role == "aggregator"
            and (health := self.heartbeats[node.name].health)
            and health.impairment in (SLOW, LOSSY)
        }

    @cached_property
    def unreachable_aggregators(self) -> set[str]:
        """The instances that no ready coordinator reaches, unless that holds for all of them."""
        nodes = self.get_ready_nodes("coordinator").values()
        lists = [self.heartbeats[node.name].unreachable_instances for node in nodes]
        if not (lists and all(lists)) or self.is_overloaded:
            return set()
        instances = set(self.live_aggregators).intersection(*lists)
        return instances if len(instances) < len(self.live_aggregators) else set()

    @cached_property
    def weights(self) -> Mapping[str, float]:
        """By the instance of each ready aggregator that is not set aside."""
        aggregators = self.get_ready_nodes("aggregator")
        return shares.compute_weights(aggregators, self.get_healths("aggregator"))

    @cached_property
    def host_aggregator_counts(self) -> Counter[str]:
        return Counter(self.live_nodes[instance].host for instance in self.weights)

    def get_device_limits(self, job_id: str) -> Mapping[str, float]:
        """Return the `compute_device_limits` of the job's active aggregators."""
        if (limits := self._device_limits.get(job_id)) is None:
            weights = {key: self.weights[key] for key in self.get_active_aggregators(job_id)}
            limits = self._device_limits[job_id] = shares.compute_device_limits(weights)
        return limits

    def get_job_assignment(self, job_id: str) -> JobAssignment:
        """A job without a leader of its own has the cluster's, and so does an unknown ID."""
        fence = self.get_expected(records.JOB_LEADER_PREFIX + job_id)
        if job_id not in self.job_leaders:
            fence |= self.get_expected(records.LEADER_KEY)
        aggregators = self._get_assigned_aggregators(job_id)
        return JobAssignment(self.get_job_leader(job_id), fence, aggregators)

    def get_job_leader(self, job_id: str) -> Leader:
        return self.job_leaders.get(job_id, self.leader)

    def is_assigned(self, job_id: str, node: Node) -> bool:
        """Return whether the aggregator `node` works for the job, once it is live."""
        aggregators = self._get_assigned_aggregators(job_id)
        has_all = aggregators is self.live_aggregators and node.role == "aggregator"
        return has_all or node.instance in aggregators

    def has_work(self, job_id: str, node: Node) -> bool:
        """Return whether `node` may be assigned to the job, or has a shard or a replica."""
        if (job := self.jobs.get(job_id)) is None or node.role != "aggregator":
            return False
        heads = self.shard_heads.get(job_id, ())
        is_holder = any(node.instance in (head.owner, *head.holders) for head in heads)
        return is_holder or not job.aggregator_names or node.name in job.aggregator_names

    @cached_property
    def live_check_in_nodes(self) -> Mapping[str, Node]:
        """The aggregators and selectors. Each answers the rejected check-ins of every job."""
        return {key: node for key, node in self.live_nodes.items() if node.role != "coordinator"}

    @cached_property
    def live_aggregators(self) -> Mapping[str, Node]:
        return {key: node for key, node in self.live_nodes.items() if node.role == "aggregator"}

    @cached_property
    def planned_aggregators(self) -> Mapping[str, tuple[str, ...]]:
        """By job ID: the `Job.aggregator_names` that its leader should store."""
        return plan_job_aggregators(self.jobs.values(), self.nodes.values(), self.weights)

    def _get_assigned_aggregators(self, job_id: str) -> Mapping[str, Node]:
        """An aggregator that has lost the job keeps its shard and its uploads for the round."""
        if not ((job := self.jobs.get(job_id)) and job.aggregator_names):
            return self.live_aggregators
        if job_id not in self._assigned_aggregators:
            owners = {head.owner for head in self.shard_heads.get(job_id, ())}
            self._assigned_aggregators[job_id] = {
                instance: node
                for instance, node in self.live_aggregators.items()
                if node.name in job.aggregator_names or instance in owners
            } or self.live_aggregators
        return self._assigned_aggregators[job_id]

    def get_job_fence(self, job_id: str) -> dict[str, bytes | None]:
        """Return the comparison that fails once the job's leader or its record has changed."""
        fence = self.get_job_assignment(job_id).fence
        return {**fence, **self.get_expected(records.JOB_PREFIX + job_id)}

    @cached_property
    def set_aside_instances(self) -> frozenset[str]:
        """The ready aggregators that get work only if no other can do it."""
        return frozenset(self.get_ready_nodes("aggregator").keys() - self.weights.keys())

    def get_weight(self, node: Node) -> float | None:
        """Return 0 if `node` is set aside, and None unless it is a ready aggregator."""
        return 0.0 if node.instance in self.set_aside_instances else self.weights.get(node.instance)

    def get_impairment(self, node: Node) -> str | None:
        if node.instance not in self.live_nodes:
            return None
        if node.instance in self.unreachable_aggregators:
            return UNREACHABLE
        health, isolation = self.heartbeats[node.name].health, self.heartbeats[node.name].isolation
        if isolation or health is None:
            return isolation
        is_shared = node.role == "aggregator" and not health.impairment
        return self._link_impairments.get(node.host) if is_shared else health.impairment

    def get_ready_aggregators(self, job_id: str) -> dict[str, Node]:
        """Return the job's ready aggregators, by instance."""
        aggregators = self.get_job_assignment(job_id).aggregators
        return {key: node for key, node in self.get_ready_nodes().items() if key in aggregators}

    def get_active_aggregators(self, job_id: str) -> dict[str, Node]:
        """Return the job's ready aggregators that are not set aside, by instance."""
        aggregators = self.get_job_assignment(job_id).aggregators
        return {key: aggregators[key] for key in self.weights if key in aggregators}

    def get_owner_candidates(self, job_id: str) -> dict[str, Node]:
        """Return the aggregators that should own the shards of this job, by instance."""
        aggregators = self.get_job_aggregators(job_id)
        # An isolated aggregator that is not set aside can still hold replicas.
        return {
            key: aggregators[key]
            for key in self.weights
            if key in aggregators and not self.heartbeats[aggregators[key].name].isolation
        } or aggregators

    def is_unfit_to_lead(self, node: Node) -> bool:
        return self.is_outdated(node) or self.heartbeats[node.name].isolation is not None

    def get_job(self, job_id: str) -> Job:
        """Return a job that an earlier snapshot had. A retry learns why it is absent."""
        if (job := self.jobs.get(job_id)) is None:
            raise UnavailableError(f"job {job_id!r} was deleted or cannot be decoded")
        return job

    def get_job_aggregators(self, job_id: str) -> dict[str, Node]:
        """Return the ready aggregators that accept shards of this job, by instance."""
        return {
            instance: node
            for instance, node in self.get_ready_aggregators(job_id).items()
            if job_id not in self.heartbeats[node.name].job_failures
        }

    def get_job_failures(self, job_id: str) -> dict[str, str]:
        """Return the job's errors on the other ready aggregators, by node name."""
        return {
            node.name: reason
            for node in self.get_ready_aggregators(job_id).values()
            if (reason := self.heartbeats[node.name].job_failures.get(job_id))
        }

    def get_available_disk_bytes(self) -> dict[str, int]:
        """Return what each live coordinator has reported, by name."""
        return {
            node.name: size
            for node in self.live_nodes.values()
            if node.role == "coordinator"
            and (size := self.heartbeats[node.name].available_disk_bytes) is not None
        }

    def get_cluster_key_id(self) -> str | None:
        """Return None unless every registered aggregator has reported the same ID."""
        names = (name for name, node in self.nodes.items() if node.role == "aggregator")
        key_ids = {self.heartbeats[name].cluster_key_id for name in names}
        return key_ids.pop() if len(key_ids) == 1 else None

    def get_progress(self, job_id: str) -> Progress:
        return sum_progress(self.shard_heads.get(job_id, []))

    def get_stratum_update_counts(self, job_id: str) -> Counter[str]:
        """Return the committed updates of the active round, over all shards."""
        update_counts: Counter[str] = Counter()
        for head in self.shard_heads[job_id]:
            update_counts.update(head.stratum_update_counts)
        return update_counts

    def get_holders(self, head: ShardHead) -> list[Node]:
        """Return the holders of the checkpoint that have not restarted, live ones first."""
        holders = [node for node in self.nodes.values() if node.instance in head.holders]
        holders.sort(key=lambda node: node.instance in self.set_aside_instances)
        return sorted(holders, key=lambda node: node.instance not in self.live_nodes)

    def get_coordinators(self) -> list[Node]:
        """Return every registered coordinator, ready ones first."""
        ready_nodes = self.get_ready_nodes("coordinator")
        coordinators = [node for node in self.nodes.values() if node.role == "coordinator"]
        coordinators.sort(key=lambda node: self.get_impairment(node) is not None)
        return sorted(coordinators, key=lambda node: node.instance not in ready_nodes)

    def rank_coordinators(self, job_id: str) -> list[Node]:
        """Return `get_coordinators`, of which the first majority derives the job's versions."""
        assignment, ready_nodes = self.get_job_assignment(job_id), self.get_ready_nodes()
        return sorted(
            self.get_coordinators(),
            key=lambda node: (
                node.instance not in ready_nodes,
                not assignment.is_led_by(node),
                self.get_impairment(node) is not None,
                shares.compute_device_rank(f"{job_id} {node.name}"),
            ),
        )

    def list_derivers(self, job_id: str) -> list[Node]:
        return (nodes := self.rank_coordinators(job_id))[: len(nodes) // 2 + 1]

    def find_listing_coordinators(self, name: str) -> list[str]:
        """Return the registered coordinators whose node file may list coordinator `name`."""
        return [
            node.name
            for node in self.get_coordinators()
            if name in (self.heartbeats[node.name].coordinator_names or [name])
        ]

    def is_member(self, node: Node) -> bool:
        """A coordinator joins every majority of disks, so only the others can admit its name."""
        if node.role != "coordinator" or node.name in self.nodes:
            return True
        count = len(self.get_coordinators())
        return count == 0 or 2 * len(self.find_listing_coordinators(node.name)) > count

    def get_model_sources(self, job_id: str, aggregator: Node) -> list[Node]:
        """Return the nodes that `aggregator` asks for a model, in order.

        Only the first aggregator of each failure domain starts with a coordinator, and the domains
        use different ones. A relay has a lower name than its client, so requests form no cycle.
        """
        aggregators = [aggregator, *self.get_active_aggregators(job_id).values()]
        domain = aggregator.failure_domain
        relay = min((n for n in aggregators if n.failure_domain == domain), key=lambda n: n.name)
        sources, ready_nodes = self.rank_coordinators(job_id), self.get_ready_nodes()
        if derivers := [
            node
            for node in self.list_derivers(job_id)
            if node.instance in ready_nodes and self.get_impairment(node) is None
        ]:
            domain_index = sorted({node.failure_domain for node in aggregators}).index(domain)
            # The leader is the busiest, so it comes last.
            first = derivers[-1 - domain_index % len(derivers)]
            sources.sort(key=lambda node: node != first)
        return sources if relay == aggregator else [relay, *sources]

    def get_expected(self, *keys: str) -> dict[str, bytes | None]:
        """The key of a job stands for all of its records."""
        expanded = list(keys)
        for key in keys:
            if key.startswith(records.JOB_PREFIX):
                expanded += job_records.list_job_keys(job_records.parse_job_id(key))
        return {key: self.values.get(key) for key in expanded}


def update_snapshot(previous: Snapshot, changes: Mapping[str, bytes | None]) -> Snapshot:
    """Decode only `changes`, in which None is a deleted key. `live_nodes` is left empty."""

    def decode_changes(prefix: str, record_type: type[Record]) -> dict[str, Record | None]:
        return {
            key.removeprefix(prefix): None if value is None else _decode_record(value, record_type)
            for key, value in changes.items()
            if key.startswith(prefix)
        }

    values = _merge_changes(previous.values, changes)
    job_prefixes = records.JOB_PREFIX, records.JOB_LEADER_PREFIX, records.SHARD_PREFIX
    job_ids = sorted(
        {job_records.parse_job_id(key) for key in changes if key.startswith(job_prefixes)}
    )
    jobs: dict[str, Job | None] = dict.fromkeys(job_ids)
    heads: dict[str, list[ShardHead] | None] = dict.fromkeys(job_ids)
    errors: dict[str, str | None] = dict.fromkeys(job_ids)
    for job_id in job_ids:
        keys = job_records.list_job_keys(job_id)
        if keys[0] in values:
            try:
                job = previous.jobs.get(job_id) if changes.keys().isdisjoint(keys) else None
                job = job or _load_cached_job(job_id, *map(values.get, keys))
                jobs[job_id], heads[job_id] = job, _decode_heads(values, job_id, job) or None
            except Exception as error:
                errors[job_id] = format_reason(f"its records cannot be decoded: {error!r}")
    return Snapshot(
        values=values,
        leader=decode_changes(records.LEADER_KEY, Leader).get("", previous.leader) or Leader(),
        job_leaders=_merge_changes(
            previous.job_leaders, decode_changes(records.JOB_LEADER_PREFIX, Leader)
        ),
        nodes=_merge_changes(previous.nodes, decode_changes(records.NODE_PREFIX, Node)),
        heartbeats=_merge_changes(
            previous.heartbeats, decode_changes(records.HEARTBEAT_PREFIX, Heartbeat)
        ),
        jobs=_merge_changes(previous.jobs, jobs),
        shard_heads=_merge_changes(previous.shard_heads, heads),
        unreadable_jobs=_merge_changes(previous.unreadable_jobs, errors),
        changed_job_ids=job_ids,
    )


def _decode_heads(values: Mapping[str, bytes], job_id: str, job: Job) -> list[ShardHead]:
    indices = range(job.active_round.shard_count if job.active_round else 0)
    keys = (records.format_shard_key(job_id, index) for index in indices)
    return [_decode_record(values[key], ShardHead) for key in keys]


def _merge_changes(
    items: Mapping[str, Record], changes: Mapping[str, Record | None]
) -> Mapping[str, Record]:
    """Return `items` with `changes`, in order of key. Without changes, snapshots share `items`."""
    merged, has_new_key = None, False
    for key, item in changes.items():
        if items.get(key) is item:
            continue
        if merged is None:
            merged = dict(items)
        if item is None:
            del merged[key]
        else:
            has_new_key |= key not in merged
            merged[key] = item
    if merged is None:
        return items
    return {key: merged[key] for key in sorted(merged)} if has_new_key else merged


def _decode_record(content: bytes, record_type: type[Record]) -> Record:
    return cast(Record, _decode_cached_record(content, cast(type, record_type)))


@lru_cache(maxsize=64)
def _load_cached_job(job_id: str, *contents: bytes | None) -> Job:
    values = dict(zip(job_records.list_job_keys(job_id), contents, strict=True))
    return job_records.load_job(values, job_id)


_decode_cached_record = lru_cache(maxsize=256)(records.decode_record)
