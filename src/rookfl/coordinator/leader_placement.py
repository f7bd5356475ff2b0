"""The cluster leader's task that spreads the jobs' leaders over the other coordinators."""

import asyncio
import contextlib
import logging

from rookfl.core.placement import job_leaders
from rookfl.core.placement.job_leaders import LedJob
from rookfl.core.placement.leadership import find_better_leader
from rookfl.core.rounds.nodes import Leader, get_node_name
from rookfl.node.reachability import is_leader_partitioned
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state import records
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

# In multiples of node_timeout_seconds: how long a coordinator gets no job after a problem.
_BACKOFF_FACTOR = 15
_MOVES_PER_TRANSACTION = 100


class LeaderPlacement:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        # By instance: the local time until which it gets no job.
        self._excluded_until: dict[str, float] = {}
        # The jobs that may have a load. Most of a cluster's jobs can be inactive.
        self._job_ids: set[str] = set()
        view.events.job_listeners.append(lambda job_id, *_: self._job_ids.add(job_id))

    async def run(self) -> None:
        view = self._view
        while True:
            await asyncio.sleep(view.poll_seconds)
            snapshot = view.snapshot
            # A leader that is catching up on its blobs is not replaced, so it must still move jobs.
            is_informed = view.is_connected and view.is_member and view.has_classified_nodes
            if snapshot.leader.instance == view.node.instance and is_informed:
                with isolate_errors("placing leaders"), contextlib.suppress(UnavailableError):
                    await self._move_jobs(snapshot)

    async def _move_jobs(self, snapshot: Snapshot) -> None:
        own_instance, jobs = self._view.node.instance, self._list_jobs(snapshot)
        failed = {job.leader for job in jobs if self._has_failed(snapshot, job.leader)}
        usable = self._list_usable_coordinators(snapshot)
        candidates = self._select_candidates(snapshot, usable)
        moves = job_leaders.plan_moves(jobs, own_instance, candidates, failed, usable)
        # A job without a record of its own follows the cluster's leader.
        moves |= {
            job_id: own_instance
            for job_id in snapshot.job_leaders
            if job_id not in snapshot.jobs and job_id not in snapshot.unreadable_jobs
        }
        expected, puts, delete_keys = snapshot.get_expected(records.LEADER_KEY), {}, []
        for job_id, instance in list(moves.items())[:_MOVES_PER_TRANSACTION]:
            key, previous = records.JOB_LEADER_PREFIX + job_id, snapshot.get_job_leader(job_id)
            logger.info("job %s: moving its leadership to %s", job_id, get_node_name(instance))
            expected |= snapshot.get_expected(key)
            if instance == own_instance:
                delete_keys.append(key)
            else:
                puts[key] = Leader(max(previous.term, snapshot.leader.term) + 1, instance)
        if moves:
            await self._view.commit(expected, puts, (), delete_keys)

    def _list_jobs(self, snapshot: Snapshot) -> list[LedJob]:
        now, jobs, nodes = self._view.clock.get_time(), [], snapshot.get_coordinators()
        job_ids = self._job_ids | snapshot.job_leaders.keys()
        if self._view.status.unreachable_instances:
            job_ids |= {job_id for job_id, job in snapshot.jobs.items() if job.has_rounds}
        for job_id in sorted(job_ids):
            job = snapshot.jobs.get(job_id)
            load = job_leaders.estimate_load(job, now) if job and job.is_upgraded else 0.0
            if not load:
                self._job_ids.discard(job_id)
            if job is None:
                continue
            partitioned = {n.instance for n in nodes if is_leader_partitioned(snapshot, n, job_id)}
            if load or partitioned or job_id in snapshot.job_leaders:
                leader = snapshot.get_job_leader(job_id).instance or ""
                is_movable = job_leaders.is_movable(job, now)
                jobs.append(LedJob(job_id, leader, load, is_movable, partitioned))
        return jobs

    def _has_failed(self, snapshot: Snapshot, instance: str) -> bool:
        """The election, and not this task, replaces the cluster's leader."""
        if instance == self._view.node.instance:
            return False
        node = snapshot.live_nodes.get(instance)
        return node is None or snapshot.is_unfit_to_lead(node)

    def _list_usable_coordinators(self, snapshot: Snapshot) -> list[str]:
        return [
            instance
            for instance, node in snapshot.get_ready_nodes("coordinator").items()
            if not snapshot.heartbeats[node.name].is_compiling
            and not self._has_failed(snapshot, instance)
        ]

    def _select_candidates(self, snapshot: Snapshot, instances: list[str]) -> list[str]:
        now, healths = asyncio.get_running_loop().time(), snapshot.get_healths("coordinator")
        excluded = {key: time for key, time in self._excluded_until.items() if time > now}
        for node in snapshot.get_coordinators():
            health = healths.get(node.instance)
            is_slow = health and (health.impairment or find_better_leader(health, healths))
            if is_slow or self._has_failed(snapshot, node.instance):
                excluded[node.instance] = now + _BACKOFF_FACTOR * self._view.timeout_seconds
        self._excluded_until = excluded
        return job_leaders.select_candidates(instances, excluded, len(snapshot.get_coordinators()))
