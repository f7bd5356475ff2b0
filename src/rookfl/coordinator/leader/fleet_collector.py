"""The leader's task that merges the aggregators' samples of check-ins into one record per job."""

import asyncio
import contextlib
from collections.abc import Collection

import msgspec

from rookfl.coordinator.leader.candidates import call_aggregators
from rookfl.core.quality import fleet_sample
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import get_return_seconds, list_routed_jobs
from rookfl.node.peers.selection import GetFleetSample, ListSampledJobs
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state import fleet_summaries
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.fleet_summaries import FleetSummary, SampledCheckIn
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

COLLECTION_INTERVAL_SECONDS = 60.0
# Of the requests to an aggregator that is alive. One late reply must not make a gate refuse.
_ATTEMPT_COUNT = 3
_SAMPLE_DECODER = msgspec.msgpack.Decoder(dict[int, SampledCheckIn])
_JOB_IDS_DECODER = msgspec.msgpack.Decoder(list[str])


class FleetCollector:
    def __init__(self, view: ClusterView, transport: PeerTransport) -> None:
        self._view = view
        self._transport = transport

    async def run(self) -> None:
        while True:
            await asyncio.sleep(COLLECTION_INTERVAL_SECONDS)
            replies = await call_aggregators(self._view, self._transport, ListSampledJobs())
            job_ids = {
                item for reply in replies.values() for item in _JOB_IDS_DECODER.decode(reply)
            }
            for job_id in sorted(job_ids):
                with isolate_errors("sampling the fleet"), contextlib.suppress(UnavailableError):
                    snapshot = self._view.snapshot
                    is_leader = snapshot.get_job_assignment(job_id).is_led_by(self._view.node)
                    if is_leader and (job := snapshot.jobs.get(job_id)):
                        await self.update_summary(job, self._view.clock.get_time())

    async def update_summary(self, job: Job, now: float) -> FleetSummary:
        """Add the check-ins up to the cluster time `now`, and store the result."""
        view = self._view
        stored = await fleet_summaries.read_summary(view.store, job)
        aggregators = view.snapshot.live_check_in_nodes
        summary = stored or FleetSummary(job.salt_digest, now, tuple(aggregators))
        routed_jobs = list_routed_jobs(view.snapshot.jobs.values(), job.job_id)
        names = _list_attribute_names([job, *routed_jobs])
        request = GetFleetSample(job.job_id, job.salt_digest, names)
        replies: dict[str, bytes] = {}
        for _ in range(_ATTEMPT_COUNT):
            replies |= await call_aggregators(view, self._transport, request)
            aggregators = view.snapshot.live_check_in_nodes
            if has_all_replies := replies.keys() >= aggregators.keys():
                break
        seconds = max(fleet_sample.WINDOW_SECONDS, get_return_seconds(job, routed_jobs))
        samples = list(map(_SAMPLE_DECODER.decode, replies.values()))
        summary = fleet_summaries.add_check_ins(summary, samples, now - 2 * seconds)
        # An aggregator that is alive still has its check-ins, so a later call can cover this time.
        if has_all_replies and now > summary.collected_at:
            is_covered = _has_all_check_ins(view.snapshot, summary, replies)
            summary = fleet_summaries.advance_summary(summary, now, replies, is_covered)
        await self._store_summary(job, summary)
        return summary

    async def _store_summary(self, job: Job, summary: FleetSummary) -> None:
        puts = fleet_summaries.encode_summary(job.job_id, summary)
        async with self._view.lock_job(job.job_id):
            snapshot = self._view.snapshot
            current = snapshot.jobs.get(job.job_id)
            is_leader = snapshot.get_job_assignment(job.job_id).is_led_by(self._view.node)
            if is_leader and current and current.salt == job.salt:
                await self._view.commit(snapshot.get_job_fence(job.job_id), puts)


def _has_all_check_ins(
    snapshot: Snapshot, summary: FleetSummary, instances: Collection[str]
) -> bool:
    """Return whether `instances` has every aggregator that ran since `summary.collected_at`."""
    return set(summary.instances).issubset(instances) and all(
        heartbeat.instance in instances and heartbeat.predecessor_time <= summary.collected_at
        for name, heartbeat in snapshot.heartbeats.items()
        if heartbeat.cluster_time > summary.collected_at
        and (node := snapshot.nodes.get(name))
        and node.role != "coordinator"
    )


def _list_attribute_names(jobs: list[Job]) -> list[str]:
    names: set[str] = set()
    for job in jobs:
        names.update((job.next_config or job.config).stratum_attributes)
        names.update(
            job.config.stratum_attributes, job.targeting.attributes if job.targeting else ()
        )
    return sorted(names)
