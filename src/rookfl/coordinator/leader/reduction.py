"""Adds the checkpoints of a sealed round (journal/publication.md).

Each aggregator adds one slice of all checkpoints, so the leader receives one sum and not one per
shard. If that fails or is slow, the leader fetches the checkpoints. Both ways give equal results.
"""

import asyncio
import contextlib
import logging
from collections.abc import Sequence
from functools import partial

from rookfl.core.aggregation.accumulator import Accumulator, is_checksum_valid
from rookfl.core.rounds.jobs import Job, ShardHead
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.fetching import fetch_content, get_hedge_seconds
from rookfl.node.peers.slices import MAX_SLICE_LENGTH, SliceAssignment, assign_slices, is_sum_sliced
from rookfl.node.peers.tasks import GetCheckpoint, GetReports, SumSlices, add_slice_reply
from rookfl.node.peers.transport import PeerTransport
from rookfl.node.reachability import NodeLostError, call_while_live
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_all, call_hedged
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest

logger = logging.getLogger(__name__)

# More bytes at once fill the leader's link, and it is deposed for missing its heartbeats.
_MAX_CONCURRENT_FETCH_BYTES = 48 * 2**20
_DIGEST_LENGTH = 64
# In multiples of node_timeout_seconds: the most that counts of the time between two failed fetches.
_MAX_FAILURE_GAP_FACTOR = 10


class UnreachableCheckpointError(UnavailableError):
    """Neither the slices nor the checkpoints could be fetched."""


class ShardReducer:
    def __init__(self, view: ClusterView, transport: PeerTransport) -> None:
        self._view = view
        self._transport = transport
        # By job ID: the round ID, the local time of its last failed fetch, and the failing seconds.
        self._failures: dict[str, tuple[int, float, float]] = {}
        view.events.job_listeners.append(self._discard_failures)

    def record_failure(self, job_id: str, round_id: int) -> float:
        """Return the seconds for which this node has failed to fetch the round, in all its terms.

        A long wait between two fetches, as for storage or for an etcd majority, does not count.
        """
        now, seconds = asyncio.get_running_loop().time(), 0.0
        if (failure := self._failures.get(job_id)) and failure[0] == round_id:
            _, failed_at, seconds = failure
            seconds += min(now - failed_at, _MAX_FAILURE_GAP_FACTOR * self._view.timeout_seconds)
        self._failures[job_id] = round_id, now, seconds
        return seconds

    def _discard_failures(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if job is None or job.active_round is None:
            self._failures.pop(job_id, None)

    async def sum_shards(
        self,
        heads: Sequence[ShardHead],
        parameter_count: int,
        reports: asyncio.Future[Accumulator] | None = None,
    ) -> Accumulator:
        """`reports` gets an accumulator as soon as all but its `total` is complete."""
        reports = reports or asyncio.Future()
        methods = [partial(self._fetch_live_slices, heads, parameter_count, reports)]
        if not is_sum_sliced(len(heads), parameter_count):
            methods.clear()
        # The whole checkpoints are too many bytes for a follower, whose result is optional.
        assignment = self._view.snapshot.get_job_assignment(heads[0].job_id)
        if not methods or assignment.is_led_by(self._view.node):
            methods.append(partial(self._fetch_checkpoints, heads, parameter_count))
        # A slice crosses two links.
        hedge_seconds = get_hedge_seconds(2 * 8 * parameter_count)
        try:
            results = await call_hedged(lambda call: call(), methods, hedge_seconds=hedge_seconds)
        except UnavailableError as error:
            raise UnreachableCheckpointError(error.message, detail=error.detail) from error
        accumulator = results[0]
        self._failures.pop(heads[0].job_id, None)
        if not reports.done():
            reports.set_result(accumulator)
        return accumulator

    async def _fetch_live_slices(
        self, heads: Sequence[ShardHead], parameter_count: int, reports: asyncio.Future[Accumulator]
    ) -> Accumulator:
        """Start again with other reducers and holders when one of the job's aggregators fails."""
        while True:
            instances = self._view.snapshot.get_active_aggregators(heads[0].job_id)
            with contextlib.suppress(NodeLostError):
                call = self._fetch_slices(heads, parameter_count, reports)
                return await call_while_live(self._view, instances, call)

    async def _fetch_slices(
        self, heads: Sequence[ShardHead], parameter_count: int, reports: asyncio.Future[Accumulator]
    ) -> Accumulator:
        snapshot, accumulator = self._view.snapshot, Accumulator(parameter_count)
        holders = {str(head.digest): snapshot.get_holders(head) for head in heads}
        ready_nodes = snapshot.get_active_aggregators(job_id := heads[0].job_id)
        slices = assign_slices(snapshot, job_id, parameter_count)
        fetch_slots = _create_fetch_slots(8 * MAX_SLICE_LENGTH)

        def choose_holder(nodes: Sequence[Node], reducer: Node) -> Node:
            return min(
                nodes,
                key=lambda node: (
                    node.instance not in ready_nodes,
                    node.instance not in snapshot.live_nodes,
                    node.failure_domain != reducer.failure_domain,
                    node != reducer,
                ),
            )

        async def fetch_slice(assignment: SliceAssignment) -> None:
            reducer, start, stop = assignment
            sources = {
                key: choose_holder(nodes, reducer).instance for key, nodes in holders.items()
            }
            request = SumSlices(sources, start, stop, job_id)
            async with fetch_slots:
                content = await self._transport.call(reducer.peer_url, request)
            add_slice_reply(accumulator.total[start:stop], content)

        async def fetch_reports(digest: str) -> None:
            holder = holders[digest][0]
            reply = await self._transport.call(holder.peer_url, GetReports(digest))
            content = reply[_DIGEST_LENGTH:]
            if compute_digest(content).encode() != reply[:_DIGEST_LENGTH]:
                raise UnavailableError(f"{holder.name} sent corrupt reports of {digest}")
            accumulator.add_reports(content)

        async def fetch_all_reports() -> None:
            await call_all(fetch_reports, list(holders))
            if not reports.done():
                reports.set_result(accumulator)

        if not (slices and all(holders.values())):
            raise UnavailableError("no aggregator is ready, or a checkpoint has no holder")
        fetches = [partial(fetch_all_reports), *(partial(fetch_slice, item) for item in slices)]
        await call_all(lambda fetch: fetch(), fetches)
        # A slice has no committed digest, but the reports have, and they determine the checksum.
        entries = accumulator.entries.values()
        if not await asyncio.to_thread(is_checksum_valid, accumulator.total, entries):
            logger.error("the aggregators' sum has a wrong checksum; fetching the checkpoints")
            raise UnavailableError("the sum of the slices has a wrong checksum")
        return accumulator

    async def _fetch_checkpoints(
        self, heads: Sequence[ShardHead], parameter_count: int
    ) -> Accumulator:
        accumulator = Accumulator(parameter_count)
        size = accumulator.total.nbytes
        fetch_slots = _create_fetch_slots(size)

        async def fetch_checkpoint(head: ShardHead) -> None:
            request = GetCheckpoint(str(head.digest))
            async with fetch_slots:
                snapshot = self._view.snapshot
                # A checkpoint that has been committed meanwhile has more holders.
                committed = snapshot.shard_heads.get(head.job_id, ())
                latest = next((other for other in committed if other.digest == head.digest), head)
                holders = snapshot.get_holders(latest)
                content = await fetch_content(self._transport, holders, request, size)
            accumulator.add_checkpoint(content)

        await call_all(fetch_checkpoint, heads)
        return accumulator


def _create_fetch_slots(reply_size: int) -> asyncio.Semaphore:
    return asyncio.Semaphore(max(1, _MAX_CONCURRENT_FETCH_BYTES // max(1, reply_size)))
