"""The leader's requests for the devices that wait at the aggregators."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec

from rookfl.core.devices.selection import Candidate
from rookfl.core.records.rounds import Round, format_candidate_shortage
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.core.rounds.pipeline import get_selection_purpose
from rookfl.core.rounds.routed_evaluations import (
    MAX_RETURN_SECONDS,
    DeferredDevices,
    get_return_seconds,
    list_routed_jobs,
    list_sharing_jobs,
)
from rookfl.node.peers import PeerRequest
from rookfl.node.peers.selection import (
    GetCandidates,
    GetDeferredDevices,
    GetFleetSample,
    GetRanksByJob,
    ListSampledJobs,
    TakeSlots,
)
from rookfl.node.peers.transport import PeerTransport
from rookfl.node.reachability import AGGREGATOR_TIMEOUT_FACTOR
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

_REQUESTS_FOR_ALL = (
    GetDeferredDevices,
    GetFleetSample,
    GetRanksByJob,
    ListSampledJobs,
    TakeSlots,
)
_CANDIDATE_DECODER = msgspec.msgpack.Decoder(dict[bytes, Candidate])


async def call_aggregators(
    view: ClusterView,
    transport: PeerTransport,
    request: PeerRequest | Callable[[Node], PeerRequest],
) -> dict[str, bytes]:
    """Return the replies of the live aggregators that answer in time, by instance.

    A request with a `job_id` goes only to the aggregators of that job, unless it concerns the
    rejected check-ins, which every aggregator and selector answers.
    """
    snapshot, replies = view.snapshot, {}

    async def call(node: Node) -> None:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(AGGREGATOR_TIMEOUT_FACTOR * view.timeout_seconds):
                replies[node.instance] = await transport.call(node.peer_url, create_request(node))

    def create_request(node: Node) -> PeerRequest:
        return request(node) if callable(request) else request

    def is_addressed(node: Node) -> bool:
        is_for_all = isinstance(request, _REQUESTS_FOR_ALL)
        if not is_for_all and (job_id := getattr(create_request(node), "job_id", None)):
            return node.instance in snapshot.get_job_assignment(job_id).aggregators
        return node.role == "aggregator" or (node.role == "selector" and is_for_all)

    nodes = list(filter(is_addressed, snapshot.live_nodes.values()))
    if not isinstance(request, ListSampledJobs | GetFleetSample):
        # A set-aside one redirects its candidates, and would delay every call.
        nodes = [node for node in nodes if node.instance not in snapshot.set_aside_instances]
    await asyncio.gather(*map(call, nodes))
    needs_reply = isinstance(request, GetCandidates | GetDeferredDevices)
    if nodes and needs_reply and not replies:
        raise UnavailableError("no aggregator answered")
    return replies


class CandidateCollector:
    def __init__(self, view: ClusterView, transport: PeerTransport, job_id: str) -> None:
        self._view = view
        self._transport = transport
        self._job_id = job_id
        self._had_candidates = False
        # The latest `continued_return_time` that the last `gather_deferred_devices` found.
        self._continued_time = 0.0

    def expects_candidates(self, snapshot: Snapshot, job: Job) -> bool:
        if job.selecting_round is None or self._view.clock.get_time() < job.earliest_selection_time:
            return False
        if self._had_candidates:
            # Each heartbeat of an aggregator with many jobs lists only some of them.
            return True
        # A heartbeat takes up to three polls to report the devices that arrive after a round.
        idle_since = max(r.phase_started_at for r in [job.selecting_round, *job.ended_rounds])
        return self._view.clock.get_time() < idle_since + self._view.timeout_seconds or any(
            self._job_id in snapshot.heartbeats[node.name].jobs_with_candidates
            for node in snapshot.get_job_assignment(self._job_id).aggregators.values()
        )

    async def gather_candidates(
        self, snapshot: Snapshot, round_id: int, is_evaluation: bool
    ) -> dict[bytes, Candidate]:
        """Return the candidates of the aggregators that answer in time."""
        job = snapshot.jobs[self._job_id]
        candidates: dict[bytes, Candidate] = {}
        if self.expects_candidates(snapshot, job):
            # Asking all of them keeps the delay of a heartbeat from excluding any device.
            active_id = job.live_rounds[0].round_id if job.live_rounds else 0
            purpose = get_selection_purpose(job)
            request = GetCandidates(self._job_id, round_id, is_evaluation, active_id, purpose)
            for reply in (await call_aggregators(self._view, self._transport, request)).values():
                candidates |= _CANDIDATE_DECODER.decode(reply)
        # A running job without evaluators may still have other candidates.
        if candidates or not (is_evaluation and job.is_running):
            self._had_candidates = bool(candidates)
        return candidates

    async def gather_deferred_devices(
        self, snapshot: Snapshot, job: Job
    ) -> tuple[list[Job], float]:
        """Return the jobs that share the devices of `job`, and the last return time of those."""
        request = GetDeferredDevices(self._job_id)
        replies = await call_aggregators(self._view, self._transport, request)
        reports = [
            msgspec.msgpack.decode(reply, type=DeferredDevices) for reply in replies.values()
        ]
        named_ids = {job_id for report in reports for job_id in report.job_ids}
        jobs = list_sharing_jobs(snapshot.jobs, job, named_ids)
        times = [report.retargeted_return_time for report in reports]
        continued_times = [report.continued_return_time for report in reports]
        for heartbeat in snapshot.heartbeats.values():
            stored = heartbeat.get_return_times(job.job_id)
            times.append(stored.retargeted)
            continued_times.append(stored.continued)
        self._continued_time = max(continued_times, default=0.0)
        if jobs:
            # Without other jobs all devices sleep alike, so those that have returned are a sample.
            times.append(self._continued_time)
        return jobs, max(times, default=0.0)

    async def find_evaluator_shortage(
        self, snapshot: Snapshot, job: Job, selecting: Round, evaluator_count: int, is_shared: bool
    ) -> tuple[str, float] | None:
        """If training waits for devices that can evaluate, return why, and for how long it may.

        `is_shared` is true if other jobs can use the same devices.
        """
        config = job.config
        if evaluator_count >= config.quorum:
            return None
        routed_jobs = list_routed_jobs(snapshot.jobs.values(), job.job_id)
        if evaluator_count and (is_shared or not job.is_running):
            # The waiting devices train no other job.
            seconds = config.selection_timeout_seconds + get_return_seconds(job, routed_jobs)
            reason = format_candidate_shortage(config, evaluator_count)
            sleep_seconds = self._continued_time - self._view.clock.get_time()
            if sleep_seconds > MAX_RETURN_SECONDS:
                reason += (
                    "; others were sent away before a change of the job, and the last returns in "
                    f"{sleep_seconds:.0f} s, so start it again then"
                )
            elif sleep_seconds > 0:
                return None
            return reason, seconds
        if not job.is_running:
            return None
        count = len(await self.gather_candidates(snapshot, selecting.round_id, False))
        if count < config.quorum:
            return None
        reason = (
            f"{evaluator_count} of {count} waiting devices have an app that can evaluate; "
            f"the quorum is {config.quorum}"
        )
        seconds = config.selection_timeout_seconds
        if job.next_evaluation and job.next_evaluation.is_check:
            # No operator has asked for this wait, so it lasts only while the evaluators arrive at
            # a rate that reaches the quorum in time. The minimum outlasts an outdated count.
            seconds = max(seconds * evaluator_count / config.quorum, self._view.timeout_seconds)
        return reason, seconds
