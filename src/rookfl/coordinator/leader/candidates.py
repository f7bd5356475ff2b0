"""The leader's requests for the devices that wait at the aggregators."""

import asyncio
import contextlib

import msgspec

from rookfl.core.records.rounds import Round
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.node import peers
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

# In multiples of node_timeout_seconds.
_CANDIDATE_TIMEOUT_FACTOR = 0.5


class CandidateCollector:
    def __init__(self, view: ClusterView, transport: peers.PeerTransport, job_id: str) -> None:
        self._view = view
        self._transport = transport
        self._job_id = job_id
        self._loop = asyncio.get_running_loop()
        self._had_candidates = False
        # An evaluation's ID, and since when only devices that cannot evaluate have filled a quorum.
        self._training_delayed_since: dict[int, float] = {}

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
            for node in snapshot.live_nodes.values()
        )

    async def gather_candidates(
        self, snapshot: Snapshot, round_id: int, is_evaluation: bool
    ) -> dict[bytes, str]:
        """Return the candidates of the aggregators that answer in time."""
        candidates: dict[bytes, str] = {}
        if self.expects_candidates(snapshot, snapshot.jobs[self._job_id]):
            # Asking all of them keeps the delay of a heartbeat from excluding any device.
            request = peers.GetCandidates(self._job_id, round_id, is_evaluation)
            for reply in await self.call_aggregators(request):
                candidates |= msgspec.msgpack.decode(reply, type=dict[bytes, str])
        # A running job without evaluators may still have other candidates.
        if candidates or not (is_evaluation and snapshot.jobs[self._job_id].is_running):
            self._had_candidates = bool(candidates)
        return candidates

    async def call_aggregators(self, request: peers.PeerRequest) -> list[bytes]:
        replies = []

        async def call(node: Node) -> None:
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(_CANDIDATE_TIMEOUT_FACTOR * self._view.timeout_seconds):
                    replies.append(await self._transport.call(node.peer_url, request))

        nodes = [n for n in self._view.snapshot.live_nodes.values() if n.role == "aggregator"]
        await asyncio.gather(*map(call, nodes))
        if nodes and not replies and isinstance(request, peers.GetCandidates):
            raise UnavailableError("no aggregator answered")
        return replies

    async def find_evaluator_shortage(
        self, snapshot: Snapshot, job: Job, selecting: Round, evaluator_count: int
    ) -> str | None:
        """Return a reason once training has waited too long for devices that can evaluate."""
        config, number = job.config, job.pending_evaluations[0].evaluation_id
        since = self._training_delayed_since.pop(number, self._loop.time())
        if evaluator_count >= config.quorum or not job.is_running:
            return None
        count = len(await self.gather_candidates(snapshot, selecting.round_id, False))
        if count < config.quorum:
            return None
        self._training_delayed_since = {number: since}
        if self._loop.time() < since + config.selection_timeout_seconds:
            return None
        return (
            f"{evaluator_count} of {count} waiting devices have an app that can evaluate; "
            f"the quorum is {config.quorum}"
        )
