"""One term of a leader: a driver for each job, and the decision to resign."""

import asyncio
from collections.abc import Callable

from rookfl.coordinator.leader.driver import JobDriver
from rookfl.coordinator.leader.fleet_collector import FleetCollector
from rookfl.coordinator.leader.steering import PaceSteering
from rookfl.coordinator.leader.supervisor import JobSupervisor
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Leader
from rookfl.node.peers.transport import PeerTransport
from rookfl.node.reachability import find_unreachable_peers, is_leader_partitioned
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView


class LeaderTerm:
    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        count_coordinators: Callable[[], int],
        create_driver: Callable[[asyncio.TaskGroup, str], JobDriver],
    ) -> None:
        self._view = view
        self._transport = transport
        self._count_coordinators = count_coordinators
        self._create_driver = create_driver
        self._task_group = asyncio.TaskGroup()
        self._supervisors: dict[str, tuple[JobSupervisor, asyncio.Task[None]]] = {}
        self._drivers: dict[str, JobDriver] = {}
        self._steering = PaceSteering(view, transport, self._drivers.__getitem__)
        self._unreachable: set[str] = set()
        self._membership: object = None

    async def run(self, leader: Leader) -> None:
        """Return once this node is deposed, or once another coordinator should replace it."""
        view, events = self._view, self._view.events
        async with self._task_group:
            fleet = FleetCollector(view, self._transport)
            coroutines = self._probe_peers(), self._steering.run(), fleet.run()
            tasks = list(map(self._task_group.create_task, coroutines))
            for job_id, job in view.snapshot.jobs.items():
                self._update_supervisor(job_id, None, job)
            events.job_listeners.append(self._update_supervisor)
            events.listeners.append(self._wake_supervisors)
            try:
                while view.snapshot.leader == leader and not self._is_partitioned():
                    await events.changed.wait()
            finally:
                events.job_listeners.remove(self._update_supervisor)
                events.listeners.remove(self._wake_supervisors)
            for task in tasks + [task for _, task in self._supervisors.values()]:
                task.cancel()

    async def _probe_peers(self) -> None:
        while True:
            self._unreachable = await find_unreachable_peers(self._view, self._transport)
            is_healthy = not self._unreachable
            await asyncio.sleep(
                self._view.timeout_seconds if is_healthy else self._view.poll_seconds
            )

    def _is_partitioned(self) -> bool:
        """A failing job alone is no reason to resign: it would fail under every leader."""
        return (
            bool(self._unreachable)
            and is_leader_partitioned(
                self._view.snapshot, self._unreachable, self._count_coordinators()
            )
            and any(supervisor.has_failing_requests for supervisor, _ in self._supervisors.values())
        )

    def _update_supervisor(self, job_id: str, before: Job | None, after: Job | None) -> None:
        if before is None:
            driver = self._drivers[job_id] = self._create_driver(self._task_group, job_id)
            supervisor = JobSupervisor(self._view, driver, job_id)
            self._supervisors[job_id] = supervisor, self._task_group.create_task(supervisor.run())
        elif after is None:
            self._supervisors.pop(job_id)[1].cancel()
            del self._drivers[job_id]
            self._steering.discard_job(job_id)

    def _wake_supervisors(self, snapshot: Snapshot) -> None:
        membership = snapshot.live_nodes, snapshot.get_ready_nodes(), snapshot.format_version
        job_ids = snapshot.changed_job_ids if membership == self._membership else snapshot.jobs
        self._membership = membership
        for job_id in job_ids:
            if job_id in self._supervisors:
                self._supervisors[job_id][0].wake()
        for node in snapshot.live_nodes.values():
            for job_id in snapshot.heartbeats[node.name].jobs_with_candidates:
                if job_id in self._supervisors:
                    self._supervisors[job_id][0].wake_if_idle()
