"""The leader's side of time budgets: it collects arrivals, chooses budgets and times the close."""

import asyncio
import math
from collections import deque

import msgspec

from rookfl.coordinator.leader.candidates import call_aggregators
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.convergence import get_work_level, should_cover_slow_groups
from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member
from rookfl.core.placement.impairment import remove_impaired_rounds
from rookfl.core.records.budgets import (
    ArrivalChanges,
    RoundArrivals,
    RoundBudget,
    merge_arrivals,
)
from rookfl.core.records.manifest import Manifest
from rookfl.core.records.rounds import Round
from rookfl.core.rounds.budget import MAX_HISTORY_LENGTH, choose_budget
from rookfl.core.rounds.close_rule import (
    Disturbance,
    decide_without_arrivals,
    is_close_due,
    is_nearly_complete,
)
from rookfl.core.rounds.downloads import add_copy_spacing, estimate_download_size
from rookfl.core.rounds.jobs import Job
from rookfl.node.peers.learning import GetArrivals
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.encodings import estimate_transfer_sizes
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

# A round that stays open after its budget is checked again after this fraction of its age.
_POLL_FRACTION = 0.02
_MIN_POLL_SECONDS = 0.05


class ArrivalCollector:
    """Nothing is stored in etcd: a new leader reads the same history from the aggregators."""

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        task_group: asyncio.TaskGroup,
        job_id: str,
    ) -> None:
        self.has_collected = False
        self._view = view
        self._transport = transport
        self._task_group = task_group
        self._job_id = job_id
        self._sequences: dict[str, int] = {}
        # By round ID and aggregator instance.
        self._rounds: dict[int, dict[str, RoundArrivals]] = {}
        self._set_aside_instances = view.snapshot.set_aside_instances
        # The cluster times at which aggregators were set aside.
        self._impairment_times: deque[float] = deque(maxlen=MAX_HISTORY_LENGTH)

    def start_collection(self) -> None:
        self._task_group.create_task(self.collect_arrivals())

    async def collect_arrivals(self) -> set[str]:
        """Return the instances that answered."""
        replies = await call_aggregators(
            self._view,
            self._transport,
            lambda node: GetArrivals(self._job_id, self._sequences.get(node.instance, 0)),
        )
        for instance, reply in replies.items():
            changes = msgspec.msgpack.decode(reply, type=ArrivalChanges)
            # The replies to concurrent calls can be reordered.
            if changes.sequence > self._sequences.get(instance, 0):
                self._sequences[instance] = changes.sequence
                for arrivals in changes.rounds:
                    self._rounds.setdefault(arrivals.round_id, {})[instance] = arrivals
        self._rounds = dict(sorted(self._rounds.items())[-MAX_HISTORY_LENGTH:])
        live_nodes = self._view.snapshot.live_nodes
        self._sequences = {key: n for key, n in self._sequences.items() if key in live_nodes}
        instances = self._view.snapshot.set_aside_instances
        if not instances <= self._set_aside_instances:
            self._impairment_times.append(self._view.clock.get_time())
        self._set_aside_instances = instances
        self.has_collected = True
        return set(replies)

    def get_round(self, round_id: int) -> RoundArrivals | None:
        parts = self._rounds.get(round_id)
        return merge_arrivals(list(parts.values())) if parts else None

    def get_history(self) -> list[RoundArrivals]:
        """Leave out the rounds that an aggregator delayed before it was set aside."""
        history = [merge_arrivals(list(parts.values())) for parts in self._rounds.values()]
        return remove_impaired_rounds(history, self._impairment_times)


class BudgetPlanner:
    def __init__(self, collector: ArrivalCollector, replicator: BlobReplicator) -> None:
        self._collector = collector
        self._replicator = replicator
        # The download and upload sizes under a configuration. A job's tensors never change shape.
        self._sizes: tuple[JobConfig, tuple[int, int, int]] | None = None

    async def choose_budget(self, job: Job, parent: Manifest, members: list[Member]) -> RoundBudget:
        config = job.config
        if job.ended_rounds and not self._collector.has_collected:
            await self._collector.collect_arrivals()
        has_reports = any(member.report for member in members)
        sizes = await self._load_sizes(job) if has_reports else (0, 0, 0)
        plain_size, upload_size, unsampled_size = sizes
        download_size = estimate_download_size(config, job.recent_versions, plain_size)
        level, history = get_work_level(config, parent), self._collector.get_history()
        budget = choose_budget(
            config,
            members,
            level,
            history,
            download_size,
            upload_size,
            should_cover_slow_groups(job.numbering.get_index(parent.version)),
            prefetch_size=plain_size,
            unsampled_size=unsampled_size,
        )
        return add_copy_spacing(config, budget, members, level, job.latest.model_size)

    async def _load_sizes(self, job: Job) -> tuple[int, int, int]:
        if self._sizes is None or self._sizes[0] != job.config:
            digest = job.latest.model_digest
            blobs = await self._replicator.read_blobs(job.job_id, job.latest, [digest])
            sizes = await asyncio.to_thread(estimate_transfer_sizes, job.config, blobs[digest])
            self._sizes = job.config, sizes
        return self._sizes[1]


class BudgetMonitor:
    """Decides when the open round closes."""

    def __init__(self, view: ClusterView, collector: ArrivalCollector) -> None:
        self._view = view
        self._collector = collector
        # A new leader's term also starts with an outage. None once a round has accounted for it.
        self._outage_at: float | None = view.clock.get_time()
        self._round_id = 0
        self._epochs: list[int] = []
        self._disturbance: Disturbance | None = None
        self._disturbed_since: float | None = None
        self._has_missed_reply = False
        self._next_poll_at = 0.0

    def record_outage(self) -> None:
        """Call while etcd is unreachable, because aggregators may then refuse uploads."""
        self._outage_at = self._view.clock.get_time()

    def get_poll_seconds(self, active: Round) -> float:
        """Return the time until the next moment at which `active` may be due."""
        assert active.budget is not None
        now = self._view.clock.get_time()
        due_at = active.opened_at + active.budget.planned_close_seconds
        if now >= due_at:
            due_at = now + _POLL_FRACTION * (now - active.opened_at)
        return max(min(due_at, active.deadline) - now, _MIN_POLL_SECONDS)

    async def wait_for_imminent_close(self, active: Round) -> None:
        """The next step would wait for a read, which across sites is too late by 0.1 to 0.3 s."""
        assert active.budget is not None
        due_at = active.opened_at + active.budget.planned_close_seconds
        if 0 < (seconds := due_at - self._view.clock.get_time()) < 2 * self._view.poll_seconds:
            await asyncio.sleep(seconds)

    async def is_close_due(self, snapshot: Snapshot, job: Job, active: Round) -> bool:
        assert active.budget is not None
        now = self._view.clock.get_time()
        age_seconds = math.inf if now >= active.deadline else now - active.opened_at
        self._observe_shards(snapshot, job, active, now)
        progress = snapshot.get_progress(job.job_id)
        state = job.config, active.budget, active.invited_count, progress
        is_complete = is_nearly_complete(active, progress.update_count, job.ended_rounds)
        disturbance = None if is_complete else self._disturbance
        is_due = decide_without_arrivals(*state, age_seconds, disturbance)
        if is_due is not None or now < self._next_poll_at:
            return bool(is_due)
        self._next_poll_at = now + max(_MIN_POLL_SECONDS, _POLL_FRACTION * age_seconds) / 2
        instances = await self._collector.collect_arrivals()
        owners = {head.owner for head in snapshot.shard_heads[job.job_id]}
        # An owner may have failed too recently for its heartbeat to have timed out.
        if not (owners <= instances or self._has_missed_reply):
            self._has_missed_reply = True
            self._extend_disturbance(active, self._view.clock.get_time())
            return False
        arrivals = self._collector.get_round(active.round_id)
        groups = arrivals.groups if arrivals else []
        return is_close_due(*state, groups, age_seconds, disturbance)

    def _observe_shards(self, snapshot: Snapshot, job: Job, active: Round, now: float) -> None:
        heads = snapshot.shard_heads[job.job_id]
        epochs = [head.epoch for head in heads]
        if active.round_id != self._round_id:
            self._round_id, self._has_missed_reply = active.round_id, False
            self._epochs, self._disturbance, self._disturbed_since = epochs, None, None
        is_disturbed = epochs != self._epochs or active.opened_at < (self._outage_at or 0.0)
        self._epochs, self._outage_at = epochs, None
        if is_disturbed or any(head.owner not in snapshot.live_nodes for head in heads):
            self._extend_disturbance(active, now)
        else:
            self._disturbed_since = None

    def _extend_disturbance(self, active: Round, now: float) -> None:
        if self._disturbed_since is None:
            # A failure is noticed one timeout after it has stalled the devices.
            self._disturbed_since = now - self._view.timeout_seconds
        earlier_seconds = self._disturbance.stall_seconds if self._disturbance else 0.0
        stall_seconds = max(earlier_seconds, now - self._disturbed_since)
        self._disturbance = Disturbance(now - active.opened_at, stall_seconds)
