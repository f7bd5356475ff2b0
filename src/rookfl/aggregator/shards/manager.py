"""Starts and stops this node's shards to match the owners recorded in etcd."""

import asyncio
import contextlib
import logging

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.aggregator.shards.shard import Shard
from rookfl.auth.tickets import Ticket
from rookfl.core.placement.overload import OVERLOAD_TIMEOUT_FACTOR
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.blocking import format_reason
from rookfl.core.rounds.jobs import ShardHead
from rookfl.node.peers.tasks import CloseShard
from rookfl.node.peers.transport import PeerTransport
from rookfl.node.reachability import find_unreachable_peers, is_aggregator_partitioned
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import format_head_key
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

# In multiples of node_timeout_seconds.
_MAX_FAILURE_FACTOR = 2
_SUSPENSION_FACTOR = 5
_HANDOVER_TIMEOUT_FACTOR = 2
_ONLY_COPY_TIMEOUT_FACTOR = 20

# A job ID, a round ID and a shard index.
ShardKey = tuple[str, int, int]


class ShardManager:
    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        caches: JobCaches,
        checkpoints: CheckpointStore,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self._view = view
        self._transport = transport
        self._caches = caches
        self._checkpoints = checkpoints
        self._task_group = task_group
        self._loop = asyncio.get_running_loop()
        self._shards: dict[ShardKey, tuple[Shard, asyncio.Task[None]]] = {}
        # A shard that restarts after an error must not accept updates again once it was closed.
        self._closed_epochs: dict[ShardKey, int] = {}
        # By job: the local time until which this node takes none of its shards, and the reason.
        self._suspended_jobs: dict[str, tuple[float, str]] = {}
        self._suspended_until = 0.0
        self._probe_task: asyncio.Task[None] | None = None
        self._is_leaving = False
        view.events.listeners.append(self._reconcile_shards)
        view.events.listeners.append(self._update_readiness)
        view.events.disconnection_listeners.append(self._wake_requests)

    def get_shard(self, ticket: Ticket) -> Shard | None:
        owned = self._shards.get((ticket.job_id, ticket.round_id, ticket.shard_index))
        return owned[0] if owned else None

    def get_owned_shard(self, key: ShardKey, epoch: int) -> Shard:
        owned = self._shards.get(key)
        if owned is None or epoch != owned[0].head.epoch:
            name = self._view.node.name
            raise UnavailableError(f"{name} does not own shard {key[2]} in epoch {epoch}")
        return owned[0]

    def close_shard(self, request: CloseShard) -> Shard:
        """Start the drain, which this node would otherwise learn of from its next read."""
        key = request.job_id, request.round_id, request.index
        shard = self.get_owned_shard(key, request.epoch)
        self._closed_epochs[key] = request.epoch
        shard.observe_phase(Phase.DRAINING)
        return shard

    async def hand_over_shards(self) -> None:
        """Return once this node can exit at no cost to a round.

        A partial upload does not move with its shard, and a slow device has no time to repeat it.
        The node therefore serves until no upload is under way, at the latest until the rounds
        that are open now have closed. Without etcd, it waits only for the sake of a checkpoint.
        """
        view = self._view
        logger.info("draining: waiting for the uploads in progress; SIGINT stops at once")
        with contextlib.suppress(UnavailableError):
            # The overlapping rounds of several jobs would otherwise keep this node busy forever.
            initial_keys = set(self._shards)
            while initial_keys & self._shards.keys() and not all(
                shard.is_idle for shard, _ in self._shards.values()
            ):
                view.check_connection()
                await view.events.changed.wait()
        self._is_leaving, view.status.accepts_work = True, False
        deadline = self._loop.time() + _HANDOVER_TIMEOUT_FACTOR * view.timeout_seconds
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_ONLY_COPY_TIMEOUT_FACTOR * view.timeout_seconds):
                with contextlib.suppress(UnavailableError):
                    await view.read()
                has_lost_etcd = False
                while True:
                    # During an outage, and while slow transactions follow it, the snapshot can
                    # show a crashed holder as ready, and a healthy successor as dead.
                    has_lost_etcd |= not view.is_connected
                    if has_lost_etcd:
                        if not self._list_held_checkpoints(view.snapshot):
                            return
                    elif not self._is_needed(view.snapshot) or (
                        self._loop.time() >= deadline and not self._has_only_copy(view.snapshot)
                    ):
                        return
                    await view.events.changed.wait()

    def _get_ready_peers(self, snapshot: Snapshot) -> set[str]:
        """A snapshot from before the loss of etcd still shows this node as ready."""
        return snapshot.get_ready_nodes("aggregator").keys() - {self._view.node.instance}

    def _is_needed(self, snapshot: Snapshot) -> bool:
        """Return whether this node has a shard or a checkpoint that another node could take."""
        instance = self._view.node.instance
        return any(
            self._get_ready_peers(snapshot)
            for heads in snapshot.shard_heads.values()
            for head in heads
            if head.owner == instance or (head.digest is not None and instance in head.holders)
        )

    def _has_only_copy(self, snapshot: Snapshot) -> bool:
        """Return whether this node has a committed checkpoint that no other ready node has."""
        return any(
            self._get_ready_peers(snapshot).isdisjoint(head.holders)
            for head in self._list_held_checkpoints(snapshot)
        )

    def _list_held_checkpoints(self, snapshot: Snapshot) -> list[ShardHead]:
        return [
            head
            for heads in snapshot.shard_heads.values()
            for head in heads
            if head.digest is not None and self._view.node.instance in head.holders
        ]

    def _wake_requests(self) -> None:
        for shard, _ in self._shards.values():
            shard.observe_disconnection()

    def _reconcile_shards(self, snapshot: Snapshot) -> None:
        owned: dict[ShardKey, tuple[ShardHead, Phase]] = {
            (job_id, head.round_id, head.index): (head, round_.phase)
            for job_id, heads in snapshot.shard_heads.items()
            if (round_ := snapshot.get_job(job_id).active_round)
            and round_.phase is not Phase.SEALED
            for head in heads
            if head.owner == self._view.node.instance
        }
        self._closed_epochs = {k: e for k, e in self._closed_epochs.items() if k in owned}
        for key, (shard, task) in list(self._shards.items()):
            if key not in owned or owned[key][0].epoch != shard.head.epoch:
                shard.stop()
                task.cancel()
                del self._shards[key]
        for key, (head, phase) in owned.items():
            if key not in self._shards:
                shard = Shard(self._view, self._caches, self._checkpoints, head)
                self._shards[key] = shard, self._task_group.create_task(self._run_shard(key, shard))
            is_closed = self._closed_epochs.get(key) == head.epoch
            self._shards[key][0].observe_phase(Phase.DRAINING if is_closed else phase)

    async def _run_shard(self, key: ShardKey, shard: Shard) -> None:
        try:
            await shard.run()
        except Exception as error:
            logger.exception("shard %s failed", format_head_key(shard.head))
            self._suspend_job(shard, repr(error))
            shard.stop()
        # Unless the shard moves meanwhile, the next snapshot restarts it from its checkpoint.
        await asyncio.sleep(self._view.timeout_seconds)
        del self._shards[key]
        shard.changed.notify()

    def _suspend_job(self, shard: Shard, cause: str) -> None:
        until = self._loop.time() + _SUSPENSION_FACTOR * self._view.timeout_seconds
        self._suspended_jobs[shard.head.job_id] = until, format_reason(f"a shard failed: {cause}")

    async def _suspend_if_partitioned(self) -> None:
        """Give up the shards of every job if etcd is reachable but the peers are not."""
        view = self._view
        unreachable = await find_unreachable_peers(view, self._transport)
        if is_aggregator_partitioned(view.snapshot, unreachable, view.node.failure_domain):
            logger.warning("giving up all shards: peers are unreachable")
            self._suspended_until = self._loop.time() + _SUSPENSION_FACTOR * view.timeout_seconds

    def _update_readiness(self, snapshot: Snapshot) -> None:
        """The heartbeat alone would keep this node the owner of shards that it cannot commit."""
        now, timeout_seconds = self._loop.time(), self._view.timeout_seconds
        factor = _MAX_FAILURE_FACTOR * (OVERLOAD_TIMEOUT_FACTOR if snapshot.is_overloaded else 1)
        for shard, _ in self._shards.values():
            failing_since = shard.failing_since
            if failing_since and now - failing_since > factor * timeout_seconds:
                logger.warning(
                    "giving up shard %s: %s", format_head_key(shard.head), shard.last_error
                )
                shard.failing_since = None
                self._suspend_job(shard, shard.last_error)
                if self._probe_task is None or self._probe_task.done():
                    self._probe_task = self._task_group.create_task(self._suspend_if_partitioned())
        self._suspended_jobs = {
            k: item for k, item in self._suspended_jobs.items() if now < item[0]
        }
        self._view.status.job_failures = {
            key: item[1] for key, item in self._suspended_jobs.items()
        }
        self._view.status.accepts_work = now >= self._suspended_until and not self._is_leaving
