"""Shard checkpoints in memory, and their replication to other failure domains."""

import asyncio
import contextlib
from collections import Counter
from functools import partial

from rookfl.aggregator.array_pool import ArrayPool
from rookfl.aggregator.shards.checkpoint_relay import CheckpointRelay
from rookfl.core.aggregation.accumulator import (
    get_max_checkpoint_size,
    pack_checkpoint,
    slice_checkpoint,
)
from rookfl.core.optimizers.threads import split_range
from rookfl.core.rounds.jobs import ShardHead
from rookfl.core.rounds.nodes import Node, get_domain_ranks
from rookfl.node.peers.fetching import HEDGE_SECONDS, fetch_content
from rookfl.node.peers.tasks import (
    CheckpointKey,
    GetCheckpoint,
    GetSlice,
    PutCheckpoint,
    PutCheckpointPart,
    PutIncrement,
)
from rookfl.node.peers.transport import PeerTransport
from rookfl.node.reachability import send_probe
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_all, call_hedged
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.notifications import Signal
from rookfl.system.tasks import start_task
from rookfl.system.timeouts import limit_wait
from rookfl.tensors import Buffer

# A second copy of a checkpoint that is merely slow adds to the load that made it slow.
_HEDGE_BYTES_PER_SECOND = 4 * 2**20
# Each part has its own connection. One connection needs six round trips for 10 MB, because its
# congestion window starts small after a pause (journal/round-costs.md).
_MIN_PART_SIZE = 2**20
_MAX_PART_COUNT = 8


class CheckpointStore:
    def __init__(
        self, view: ClusterView, transport: PeerTransport, arrays: ArrayPool, relay: CheckpointRelay
    ) -> None:
        self._view = view
        self._transport = transport
        self._arrays = arrays
        self._relay = relay
        # The targets of a failed replication that have answered no direct request since.
        self._unreachable_names: set[str] = set()
        self._checkpoints: dict[CheckpointKey, PutCheckpoint] = {}
        # By key, then by index.
        self._parts: dict[CheckpointKey, dict[int, memoryview]] = {}
        # The keys of those whose job was absent from the last snapshot.
        self._orphaned_keys: set[CheckpointKey] = set()
        # By digest: the values that reducers have fetched.
        self._served_counts = Counter[str]()
        self._slice_served = Signal()
        # The live aggregators that neither a coordinator nor this node reaches. They count as down.
        self._down_instances: set[str] = set()
        # By instance.
        self._probes: dict[str, asyncio.Task[None]] = {}
        view.events.listeners.append(self._drop_obsolete)
        view.events.listeners.append(self._probe_unreachable_nodes)

    async def copy_checkpoint(self, parts: list[memoryview]) -> memoryview:
        output = self._arrays.lease_buffer(get_max_checkpoint_size(parts))
        return await asyncio.to_thread(pack_checkpoint, parts, output)

    def put_checkpoint(self, checkpoint: PutCheckpoint) -> None:
        self._checkpoints[checkpoint.key] = checkpoint

    def put_part(self, part: PutCheckpointPart) -> None:
        if part.key in self._checkpoints:
            return
        parts = self._parts.setdefault(part.key, {})
        parts[part.part_index] = part.content
        if len(parts) == part.part_count:
            content = memoryview(b"".join(parts[index] for index in range(len(parts))))
            self.put_checkpoint(PutCheckpoint(*part.key, content))
            del self._parts[part.key]

    def get_checkpoint(self, digest: str) -> Buffer:
        """Return the content, or no bytes if this node has no copy."""
        matches = (item.content for item in self._checkpoints.values() if item.digest == digest)
        return next(matches, b"")

    def get_slice(self, request: GetSlice) -> Buffer:
        if not (content := self.get_checkpoint(request.digest)):
            raise UnavailableError(f"{self._view.node.name} has no copy of {request.digest}")
        self._served_counts[request.digest] += request.stop - request.start
        self._slice_served.notify()
        return slice_checkpoint(content, request.start, request.stop)

    async def wait_for_slices(self, digest: str, value_count: int, timeout_seconds: float) -> bool:
        """Return whether reducers have fetched `value_count` values of the checkpoint."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while self._served_counts[digest] < value_count:
                    await self._slice_served.wait()
        return self._served_counts[digest] >= value_count

    async def fetch_checkpoint(self, head: ShardHead, digest: str) -> Buffer:
        holders = self._view.snapshot.get_holders(head)
        content = self.get_checkpoint(digest)
        return content or await fetch_content(self._transport, holders, GetCheckpoint(digest))

    def get_replica_targets(self, head: ShardHead) -> list[Node]:
        """Return one aggregator per other failure domain: ready, the job's, holders first."""
        snapshot, own_domain = self._view.snapshot, self._view.node.failure_domain
        assigned = snapshot.get_job_assignment(head.job_id).aggregators
        nodes = list(assigned.values())
        sizes = Counter(node.failure_domain for node in nodes)
        ranks = get_domain_ranks(nodes)
        own_rank = ranks.get(self._view.node.instance, 0)
        # The node of equal rank in the next domain comes first, which spreads replicas evenly.
        nodes.sort(key=lambda node: (node.failure_domain < own_domain, node.failure_domain))
        nodes.sort(key=lambda node: (own_rank - ranks[node.instance]) % sizes[node.failure_domain])
        nodes.sort(key=lambda n: (n.instance not in head.holders, ranks[n.instance] != own_rank))
        # A replica needs none of the job's files, so it does not wait for a new assignment.
        nodes += [node for key, node in snapshot.live_aggregators.items() if key not in assigned]
        nodes.sort(key=lambda node: node.instance in snapshot.set_aside_instances)
        nodes.sort(key=lambda node: not snapshot.heartbeats[node.name].is_ready)
        nodes.sort(key=lambda node: node.instance in snapshot.unreachable_aggregators)
        targets: dict[str, Node] = {}
        for node in nodes:
            if node.instance not in self._down_instances:
                targets.setdefault(node.failure_domain, node)
        return [node for domain, node in targets.items() if domain != own_domain]

    async def replicate_checkpoint(
        self,
        checkpoint: PutCheckpoint,
        targets: list[Node],
        replica_count: int,
        increment: memoryview | None = None,
    ) -> list[str]:
        """Copy a local `checkpoint` to `replica_count` targets. Return all holders' instances."""

        async def put_on(node: Node) -> str:
            if (await self._call_while_live(node, checkpoint, increment)).decode() != node.instance:
                raise UnavailableError(f"{node.name} has restarted")
            return node.instance

        hedge_seconds = _get_hedge_seconds(checkpoint)
        try:
            replicas = await call_hedged(
                put_on, targets, hedge_seconds=hedge_seconds, success_count=replica_count
            )
        except UnavailableError:
            self._unreachable_names.update(node.name for node in targets)
            raise
        return [self._view.node.instance, *replicas]

    async def _send_checkpoint(
        self, node: Node, checkpoint: PutCheckpoint, increment: memoryview | None
    ) -> bytes:
        async def send_directly() -> bytes:
            reply = b""
            # An increment has individual updates, so it never passes through a coordinator.
            if increment and self._view.snapshot.is_assigned(checkpoint.job_id, node):
                request = PutIncrement(*checkpoint.key, increment)
                reply = await self._transport.call(node.peer_url, request)
            reply = reply or await self._send_parts(node, checkpoint)
            self._unreachable_names.discard(node.name)
            return reply

        if node.name not in self._unreachable_names:
            return await send_directly()
        paths = [partial(send_directly), partial(self._relay.send_checkpoint, node, checkpoint)]
        hedge_seconds = _get_hedge_seconds(checkpoint)
        return (await call_hedged(lambda send: send(), paths, hedge_seconds=hedge_seconds))[0]

    async def _send_parts(self, node: Node, checkpoint: PutCheckpoint) -> bytes:
        """Return the instance that has received every part, or no bytes."""
        content = checkpoint.content
        count = min(_MAX_PART_COUNT, len(content) // _MIN_PART_SIZE)
        if count < 2:
            return await self._transport.call(node.peer_url, checkpoint)
        parts = [
            PutCheckpointPart(checkpoint.key, index, count, content[span])
            for index, span in enumerate(split_range(len(content), count))
        ]
        replies = await call_all(partial(self._transport.call, node.peer_url), parts)
        return replies[0] if len(set(replies)) == 1 else b""

    async def _call_while_live(
        self, node: Node, checkpoint: PutCheckpoint, increment: memoryview | None
    ) -> bytes:
        is_last_resort = node.instance in self._view.snapshot.set_aside_instances

        def check_liveness(snapshot: Snapshot) -> None:
            is_replaced = node.instance in snapshot.set_aside_instances and not is_last_resort
            is_gone = is_replaced or node.instance not in snapshot.live_nodes
            if is_gone and not interruption.expired():
                interruption.reschedule(0)

        try:
            async with asyncio.timeout(None) as interruption:
                self._view.events.listeners.append(check_liveness)
                try:
                    return await self._send_checkpoint(node, checkpoint, increment)
                finally:
                    self._view.events.listeners.remove(check_liveness)
        except TimeoutError:
            raise UnavailableError(f"{node.name} is not live, or was set aside") from None

    def _probe_unreachable_nodes(self, snapshot: Snapshot) -> None:
        """This node's probes alone are no evidence, because it may be the isolated one."""
        instances = snapshot.unreachable_aggregators
        if instances:
            # Another node of the domain takes the replica if it can.
            nodes = snapshot.live_aggregators
            domains = {nodes[key].failure_domain for key in nodes.keys() - instances}
            domains.add(self._view.node.failure_domain)
            instances = {key for key in instances if nodes[key].failure_domain not in domains}
        self._down_instances &= instances
        for instance in self._probes.keys() - instances:
            self._probes.pop(instance).cancel()
        for instance in instances - self._probes.keys():
            self._probes[instance] = start_task(self._repeat_probe(snapshot.live_nodes[instance]))

    async def _repeat_probe(self, node: Node) -> None:
        while True:
            try:
                async with limit_wait(self._view.timeout_seconds):
                    await send_probe(self._transport, node)
                self._down_instances.discard(node.instance)
            except (UnavailableError, TimeoutError):
                self._down_instances.add(node.instance)
            await asyncio.sleep(self._view.poll_seconds)

    def _drop_obsolete(self, snapshot: Snapshot) -> None:
        orphaned_keys = {
            key
            for key in (*self._checkpoints, *self._parts)
            if key[0] not in snapshot.jobs and key[0] not in snapshot.unreadable_jobs
        }
        # One snapshot may predate the job. The next was read after the checkpoint had arrived.
        deleted_keys, self._orphaned_keys = orphaned_keys & self._orphaned_keys, orphaned_keys
        self._checkpoints = {
            key: item
            for key, item in self._checkpoints.items()
            if key not in deleted_keys and not _is_obsolete(key, snapshot)
        }
        self._parts = {
            key: parts
            for key, parts in self._parts.items()
            if key not in deleted_keys and not _is_obsolete(key, snapshot)
        }
        for digest in [key for key in self._served_counts if not self.get_checkpoint(key)]:
            del self._served_counts[digest]


def _get_hedge_seconds(checkpoint: PutCheckpoint) -> float:
    return HEDGE_SECONDS + len(checkpoint.content) / _HEDGE_BYTES_PER_SECOND


def _is_obsolete(key: CheckpointKey, snapshot: Snapshot) -> bool:
    """Each condition stays true once it is true, so a stale snapshot never drops too much."""
    job_id, round_id, index, epoch, sequence, digest = key
    job = snapshot.jobs.get(job_id)
    if job is None:
        return False
    if job.active_round is None or job.active_round.round_id != round_id:
        return job.has_round_ended(round_id)
    head = snapshot.shard_heads[job_id][index]
    is_fenced = epoch < head.epoch and digest != head.digest
    return is_fenced or sequence < head.sequence
