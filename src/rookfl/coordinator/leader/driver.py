"""The leader's steps for one job. `JobSupervisor` schedules them.

Each step reads a snapshot and makes one fenced change, so a new leader carries on from the stored
state and a write with an unknown outcome needs no special case. Later cohorts are selected, and
their reports collected, in background tasks, so that neither delays the active round.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

from msgspec import UNSET, structs

from rookfl.coordinator.leader.budgets import ArrivalCollector, BudgetPlanner
from rookfl.coordinator.leader.candidates import CandidateCollector
from rookfl.coordinator.leader.classification import EarlyClassifier
from rookfl.coordinator.leader.closing import RoundCloser
from rookfl.coordinator.leader.cohorts import CohortTracker
from rookfl.coordinator.leader.departures import DepartureMonitor
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.leader.eligibility import EligibilityFilter
from rookfl.coordinator.leader.evaluation_task import EvaluationTask
from rookfl.coordinator.leader.fleet_collector import FleetCollector
from rookfl.coordinator.leader.guard import ScoreCollector
from rookfl.coordinator.leader.opening import RoundOpener
from rookfl.coordinator.leader.preparation import VersionPreparer
from rookfl.coordinator.leader.publishing import RoundPublisher
from rookfl.coordinator.leader.query_task import QueryTask
from rookfl.coordinator.leader.selection import CohortSelector
from rookfl.coordinator.leader.sum_protocols import MaskedSum, PlainSum, SumProtocol
from rookfl.coordinator.leader.task import Task
from rookfl.coordinator.leader.training_task import TrainingTask
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.coordinator.plugin_process import PluginProcess
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.coordinator.rolling_upgrade import find_upgrade_wait
from rookfl.core.devices.slots import SlotSet
from rookfl.core.records import rounds
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds import transitions
from rookfl.core.rounds.blocking import JobBlockedError
from rookfl.core.rounds.jobs import Job
from rookfl.node.key_holders.client import KeyHolderClient
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.device import CANDIDATE_HOLD_SECONDS
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

_FAST_POLL_SECONDS = 0.05
_DRAIN_POLL_SECONDS = 0.015
# The leader notices that an invited round is due within this fraction of the round's age.
_POLL_FRACTION = 0.1
# The same for a selection, each of whose polls returns every candidate.
_SELECTION_POLL_FRACTION = 0.03
# In multiples of node_timeout_seconds: how long invited devices wait for a blocked job.
_BLOCKED_TIMEOUT_FACTOR = 30
# With this many invited rounds, the next one has had time to report, and no selection is urgent.
_MIN_PAUSED_ROUND_COUNT = 2
# An aggregator turns a candidate away if the leader sends no request during its whole wait.
_MAX_PAUSE_SECONDS = 0.75 * CANDIDATE_HOLD_SECONDS


class JobDriver:
    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        key_holders: KeyHolderClient,
        replicator: BlobReplicator,
        deriver: VersionDeriver,
        plugin_timeout_seconds: float,
        task_group: asyncio.TaskGroup,
        job_id: str,
    ) -> None:
        self.writer = writer = JobWriter(view, transport, task_group)
        self._view = view
        self._task_group = task_group
        self._job_id = job_id
        self._collector = CandidateCollector(view, transport, job_id)
        self._cohorts = cohorts = CohortTracker(view, transport, job_id)
        eligibility = EligibilityFilter(replicator)
        fleet = FleetCollector(view, transport)
        self._selector = CohortSelector(view, writer, self._collector, eligibility, cohorts, fleet)
        arrivals = ArrivalCollector(view, transport, task_group, job_id)
        self._departures = DepartureMonitor(view, writer, cohorts, arrivals)
        budgets = BudgetPlanner(arrivals, replicator)
        self._plain_sum, self._masked_sum = PlainSum(), MaskedSum(view, key_holders, job_id)
        select_task, select_protocol = self._select_task, self._select_protocol
        self._opener = RoundOpener(
            view, writer, replicator, self._selector, cohorts, select_task, select_protocol
        )
        self._closer = RoundCloser(view, writer, arrivals, select_protocol)
        self._publisher = RoundPublisher(
            view, writer, self._closer, replicator, deriver, select_task, select_protocol
        )
        self._classifier = EarlyClassifier(view, replicator, cohorts, budgets)
        plugin_process = PluginProcess(plugin_timeout_seconds)
        start_planning = self._opener.start_planning
        self._preparer = VersionPreparer(
            view, transport, replicator, deriver, plugin_process, arrivals, start_planning
        )
        steps = self._classifier, self._preparer, select_protocol, self._opener.prepare_opening
        self._training, self._query = (
            create_task(view, writer, replicator, budgets, *steps)
            for create_task in (TrainingTask, QueryTask)
        )
        self._evaluation = EvaluationTask(view, writer, deriver)
        self._scores = ScoreCollector(view, transport, writer, replicator, task_group)
        self._background_tasks: list[asyncio.Task[None]] = []
        self._blocked_since = math.inf

    @property
    def eligible_fraction(self) -> float:
        return self._selector.eligible_fraction

    @property
    def used_slots(self) -> SlotSet:
        return self._selector.used_slots

    def close(self) -> None:
        """End the plugin's process and the background tasks. A later step starts others."""
        self._preparer.close()
        self._masked_sum.close()
        self._scores.close()
        self._opener.discard_plan()
        self._classifier.discard_result()
        self._stop_background_tasks()

    def discard_observations(self) -> None:
        """Call after a failed step, which leaves a gap in the observations."""
        self._closer.discard_observations()

    def is_idle(self, job: Job) -> bool:
        """Return whether only a candidate, a command or a node's change needs another step."""
        if job.live_rounds or job.blocked_reason or self._scores.expects_scores(job):
            return False
        idle_reason = rounds.format_candidate_shortage(job.config, 0)
        return job.selecting_round is None or job.selecting_round.wait_reason == idle_reason

    def get_poll_seconds(self, snapshot: Snapshot, job: Job) -> float:
        active = job.active_round
        if active is None and job.invited_rounds:
            age_seconds = self._view.clock.get_time() - job.invited_rounds[0].phase_started_at
            return min(max(_DRAIN_POLL_SECONDS, _POLL_FRACTION * age_seconds), _FAST_POLL_SECONDS)
        if active is None:
            if not (job.selecting_round and self._collector.expects_candidates(snapshot, job)):
                return math.inf
            age_seconds = self._view.clock.get_time() - job.selecting_round.phase_started_at
            return max(_FAST_POLL_SECONDS, _SELECTION_POLL_FRACTION * age_seconds)
        if active.phase is Phase.OPEN:
            return self._closer.budget_monitor.get_poll_seconds(active)
        return _DRAIN_POLL_SECONDS if active.phase is Phase.DRAINING else _FAST_POLL_SECONDS

    async def run_step(self, snapshot: Snapshot, job: Job) -> None:
        if not snapshot.get_job_assignment(self._job_id).is_led_by(self._view.node):
            return
        self._update_background_tasks(job)
        self._scores.start_if_due(job)
        active = job.active_round
        names = snapshot.planned_aggregators.get(job.job_id, job.aggregator_names) or UNSET
        if job.invited_rounds and not job.is_upgraded:
            round_ids = [round_.round_id for round_ in job.invited_rounds]
            await self.writer.cancel_invitations(snapshot, job, round_ids, "the job is upgraded")
        elif self._view.has_classified_nodes and names != job.aggregator_names:
            await self.writer.commit_job(snapshot, structs.replace(job, aggregator_names=names))
        elif active is None:
            self._preparer.discard_version()
            if not job.is_upgraded:
                await self._upgrade_job(snapshot, job)
            elif job.selecting_round or job.invited_rounds:
                await self._opener.open_round(snapshot, job)
            else:
                self._selector.reset_timeout()
        elif active.phase is Phase.OPEN:
            self._preparer.discard_version()
            self._classifier.start_if_due(job, active)
            await self._closer.monitor_round(snapshot, job, active)
        elif active.phase is Phase.DRAINING:
            await self._publisher.finish_drain(snapshot, job, active)
        else:
            await self._publisher.publish_round(snapshot, job, active)

    def _select_task(self, evaluation_id: int | None) -> Task:
        if self._view.snapshot.get_job(self._job_id).config.query:
            return self._query
        return self._evaluation if evaluation_id else self._training

    def _select_protocol(self, job: Job) -> SumProtocol:
        return self._masked_sum if job.is_secure else self._plain_sum

    async def _upgrade_job(self, snapshot: Snapshot, job: Job) -> None:
        if (reason := find_upgrade_wait(snapshot)) is None:
            await self.writer.commit_job(snapshot, transitions.upgrade_job(job))
        elif job.selecting_round:
            raise JobBlockedError(reason)

    def _update_background_tasks(self, job: Job) -> None:
        if not (job.live_rounds and job.is_upgraded):
            self._stop_background_tasks()
        elif not self._background_tasks:
            self._background_tasks = [
                self._task_group.create_task(self._repeat_step(step))
                for step in (self._invite_ahead, self._collect_reports)
            ]

    def _stop_background_tasks(self) -> None:
        while self._background_tasks:
            self._background_tasks.pop().cancel()
        self._blocked_since = math.inf
        self._cohorts.discard_cohorts()

    async def _repeat_step(self, step: Callable[[Snapshot, Job], Awaitable[float]]) -> None:
        """`step` returns the longest delay before its next call.

        Its errors block nothing: the same work fails in `run_step` once the live rounds have ended.
        """
        view = self._view
        while job := view.snapshot.jobs.get(self._job_id):
            delay_seconds = math.inf
            is_leader = view.snapshot.get_job_assignment(self._job_id).is_led_by(view.node)
            if job.live_rounds and is_leader and not self._is_polling_paused(job):
                description = f"inviting devices of job {self._job_id}"
                with isolate_errors(description), contextlib.suppress(UnavailableError):
                    view.check_connection()
                    delay_seconds = await step(view.snapshot, job)
            await asyncio.sleep(min(max(delay_seconds, _DRAIN_POLL_SECONDS), view.poll_seconds))

    def _is_polling_paused(self, job: Job) -> bool:
        """The replies' decoding would take the GIL from the optimizer and the next plan."""
        active = job.active_round
        if not (active and active.closed_at and len(job.invited_rounds) >= _MIN_PAUSED_ROUND_COUNT):
            return False
        return self._view.clock.get_time() < active.closed_at + _MAX_PAUSE_SECONDS

    async def _invite_ahead(self, snapshot: Snapshot, job: Job) -> float:
        now = self._view.clock.get_time()
        is_blocked = job.blocked_reason and job.invited_rounds
        self._blocked_since = min(self._blocked_since, now) if is_blocked else math.inf
        if now > self._blocked_since + _BLOCKED_TIMEOUT_FACTOR * self._view.timeout_seconds:
            round_ids = [round_.round_id for round_ in job.invited_rounds]
            await self.writer.cancel_invitations(snapshot, job, round_ids, "the job is blocked")
        return await self._selector.invite_ahead(snapshot, job)

    async def _collect_reports(self, snapshot: Snapshot, job: Job) -> float:
        await self._cohorts.collect_reports(job)
        await self._departures.cancel_departed_cohorts(job)
        if job.active_round and job.active_round.phase is Phase.OPEN:
            # These are most of a leader's requests, and an opening collects what it lacks itself.
            await asyncio.sleep(self._view.poll_seconds)
        return math.inf
