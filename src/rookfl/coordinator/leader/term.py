"""A driver for each job that this coordinator leads."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from rookfl.coordinator.leader.driver import JobDriver
from rookfl.coordinator.leader.fleet_collector import FleetCollector
from rookfl.coordinator.leader.steering import PaceSteering
from rookfl.coordinator.leader.supervisor import JobSupervisor
from rookfl.coordinator.rolling_upgrade import find_unupgraded_coordinator
from rookfl.core.records.identifiers import Role
from rookfl.core.rounds.nodes import Leader
from rookfl.node.peers.transport import PeerTransport
from rookfl.node.reachability import report_unreachable_peers
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView


class _Term(NamedTuple):
    # The job's leader record and salt. Another value needs a new driver.
    identity: tuple[Leader, str]
    driver: JobDriver
    supervisor: JobSupervisor
    task: asyncio.Task[None]


class JobTerms:
    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        create_driver: Callable[[asyncio.TaskGroup, str], JobDriver],
    ) -> None:
        self._view = view
        self._transport = transport
        self._create_driver = create_driver
        self._task_group = asyncio.TaskGroup()
        self._terms: dict[str, _Term] = {}
        self._steering = PaceSteering(view, transport, lambda job_id: self._terms[job_id].driver)
        self._membership: object = None

    async def run(self) -> None:
        view = self._view
        async with self._task_group as tasks:
            tasks.create_task(self._steering.run())
            tasks.create_task(FleetCollector(view, self._transport).run())
            view.events.listeners.append(self._observe_snapshot)
            try:
                await report_unreachable_peers(view, self._transport, self._list_suspect_roles)
            finally:
                view.events.listeners.remove(self._observe_snapshot)

    def _list_suspect_roles(self) -> list[Role]:
        supervisors = [term.supervisor for term in self._terms.values()]
        snapshot = self._view.snapshot
        # A shard fails while it waits for a replica on an unreachable aggregator.
        has_failed_shard = any(
            snapshot.heartbeats[node.name].job_failures
            for node in snapshot.live_aggregators.values()
        )
        if has_failed_shard or any(supervisor.is_failing for supervisor in supervisors):
            return ["coordinator", "aggregator"]
        # An overload slows steps too, and the aggregators' probes have a short timeout.
        is_slow = any(supervisor.is_slow for supervisor in supervisors)
        return ["coordinator"] if is_slow or self._is_peer_partitioned() else []

    def _is_peer_partitioned(self) -> bool:
        """Its jobs may move to this node, which may be behind the same partition."""
        snapshot = self._view.snapshot
        nodes = snapshot.get_ready_nodes("coordinator")
        return any(
            nodes.keys() & snapshot.heartbeats[node.name].unreachable_instances
            for node in nodes.values()
            if node != self._view.node
        )

    def _observe_snapshot(self, snapshot: Snapshot) -> None:
        nodes = snapshot.live_nodes, snapshot.get_ready_nodes(), snapshot.format_version
        may_lead = not find_unupgraded_coordinator(snapshot)
        membership = may_lead, snapshot.leader, snapshot.set_aside_instances, *nodes
        job_ids = snapshot.changed_job_ids
        if membership != self._membership:
            self._membership, job_ids = membership, sorted({*snapshot.jobs, *self._terms})
        for job_id in job_ids:
            self._update_term(snapshot, job_id, may_lead)
        for node in snapshot.live_nodes.values():
            for job_id in snapshot.heartbeats[node.name].jobs_with_candidates:
                if job_id in self._terms:
                    self._terms[job_id].supervisor.wake_if_idle()

    def _update_term(self, snapshot: Snapshot, job_id: str, may_lead: bool) -> None:
        job, leader = snapshot.jobs.get(job_id), snapshot.get_job_leader(job_id)
        is_leader = may_lead and leader.instance == self._view.node.instance
        identity = (leader, job.salt) if job and is_leader else None
        if term := self._terms.get(job_id):
            if term.identity == identity:
                term.supervisor.wake()
                return
            self._terms.pop(job_id).task.cancel()
            self._steering.discard_job(job_id)
        if identity:
            driver = self._create_driver(self._task_group, job_id)
            supervisor = JobSupervisor(self._view, driver, job_id)
            task = self._task_group.create_task(supervisor.run())
            self._terms[job_id] = _Term(identity, driver, supervisor, task)
