"""The leader's side of time budgets: it collects arrivals and chooses budgets."""

import asyncio
from collections import deque

import msgspec

from rookfl.coordinator.leader.candidates import call_aggregators
from rookfl.coordinator.leader.cohorts import TrackedCohort
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.convergence import get_work_level
from rookfl.core.config import JobConfig
from rookfl.core.placement.impairment import remove_impaired_rounds
from rookfl.core.records.budgets import (
    ArrivalChanges,
    OpenRoundStatus,
    RoundArrivals,
    RoundBudget,
    merge_arrivals,
)
from rookfl.core.records.manifest import Manifest
from rookfl.core.rounds.arrival_history import MAX_HISTORY_LENGTH
from rookfl.core.rounds.budget import choose_budget
from rookfl.core.rounds.downloads import add_copy_spacing, estimate_download_size
from rookfl.core.rounds.jobs import Job
from rookfl.node.peers.learning import GetArrivals
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.encodings import estimate_transfer_sizes
from rookfl.storage.state.view import ClusterView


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

    async def collect_arrivals(self) -> dict[str, OpenRoundStatus | None]:
        """Return the status of each instance that answered."""
        statuses = {}
        replies = await call_aggregators(
            self._view,
            self._transport,
            lambda node: GetArrivals(self._job_id, self._sequences.get(node.instance, 0)),
        )
        for instance, reply in replies.items():
            changes = msgspec.msgpack.decode(reply, type=ArrivalChanges)
            statuses[instance] = changes.status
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
        return statuses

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

    async def choose_budget(self, job: Job, parent: Manifest, cohort: TrackedCohort) -> RoundBudget:
        config, members = job.config, cohort.list_timed_members()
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
            job.numbering.get_index(parent.version),
            prefetch_size=cohort.prefetch_size,
            unsampled_size=unsampled_size,
        )
        return add_copy_spacing(config, budget, members, level, job.latest.model_size)

    async def _load_sizes(self, job: Job) -> tuple[int, int, int]:
        if self._sizes is None or self._sizes[0] != job.config:
            # An early plan's `job.latest` may be on no disk yet.
            content = await self._replicator.read_published_model(job.job_id)
            sizes = await asyncio.to_thread(estimate_transfer_sizes, job.config, content)
            self._sizes = job.config, sizes
        return self._sizes[1]
