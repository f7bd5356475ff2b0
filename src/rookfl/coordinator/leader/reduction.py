"""Adds the checkpoints of a sealed round (journal/publication.md).

Each aggregator adds one slice of all checkpoints, so the leader receives one sum and not one per
shard. If that fails or is slow, the leader fetches the checkpoints. Both ways give equal results.
"""

import asyncio
import logging
from collections.abc import Sequence
from functools import partial

from rookfl.core.aggregation.accumulator import Accumulator, is_checksum_valid
from rookfl.core.rounds.jobs import ShardHead
from rookfl.core.rounds.nodes import Node
from rookfl.core.rounds.transitions import interleave_domains
from rookfl.node import peers
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_all, call_hedged
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest

logger = logging.getLogger(__name__)

# More bytes at once fill the leader's link, and it is deposed for missing its heartbeats.
_MAX_CONCURRENT_FETCH_BYTES = 48 * 2**20
# In values, which have 8 bytes each.
_SLICE_LENGTH = 2**17
_DIGEST_LENGTH = 64


class ShardReducer:
    def __init__(self, view: ClusterView, transport: peers.PeerTransport) -> None:
        self._view = view
        self._transport = transport

    async def sum_shards(self, heads: Sequence[ShardHead], parameter_count: int) -> Accumulator:
        if len(heads) == 1 or parameter_count <= _SLICE_LENGTH:
            return await self._fetch_checkpoints(heads, parameter_count)
        accumulators = await call_hedged(
            lambda method: method(heads, parameter_count),
            [self._fetch_slices, self._fetch_checkpoints],
            # A slice crosses two links.
            hedge_seconds=peers.get_hedge_seconds(2 * 8 * parameter_count),
        )
        return accumulators[0]

    async def _fetch_slices(self, heads: Sequence[ShardHead], parameter_count: int) -> Accumulator:
        snapshot, accumulator = self._view.snapshot, Accumulator(parameter_count)
        holders = {str(head.digest): snapshot.get_holders(head) for head in heads}
        ready_nodes = snapshot.get_ready_nodes("aggregator")
        reducers = [ready_nodes[instance] for instance in interleave_domains(ready_nodes)]
        fetch_slots = _create_fetch_slots(8 * _SLICE_LENGTH)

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

        async def fetch_slice(start: int) -> None:
            reducer = reducers[start // _SLICE_LENGTH % len(reducers)]
            sources = {
                key: choose_holder(nodes, reducer).instance for key, nodes in holders.items()
            }
            target = accumulator.total[start : start + _SLICE_LENGTH]
            request = peers.SumSlices(sources, start, start + target.size)
            async with fetch_slots:
                content = await self._transport.call(reducer.peer_url, request)
            target[:] = peers.decode_slice(content, target.size)

        async def fetch_reports(digest: str) -> None:
            holder = holders[digest][0]
            reply = await self._transport.call(holder.peer_url, peers.GetReports(digest))
            reports = reply[_DIGEST_LENGTH:]
            if compute_digest(reports).encode() != reply[:_DIGEST_LENGTH]:
                raise UnavailableError(f"{holder.name} sent corrupt reports of {digest}")
            accumulator.add_reports(reports)

        if not (reducers and all(holders.values())):
            raise UnavailableError("no aggregator is ready, or a checkpoint has no holder")
        starts = range(0, parameter_count, _SLICE_LENGTH)
        fetches = [partial(fetch_slice, start) for start in starts]
        fetches += [partial(fetch_reports, digest) for digest in holders]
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
            request = peers.GetCheckpoint(str(head.digest))
            async with fetch_slots:
                holders = self._view.snapshot.get_holders(head)
                content = await peers.fetch_content(self._transport, holders, request, size)
            accumulator.add_checkpoint(content)

        await call_all(fetch_checkpoint, heads)
        return accumulator


def _create_fetch_slots(reply_size: int) -> asyncio.Semaphore:
    return asyncio.Semaphore(max(1, _MAX_CONCURRENT_FETCH_BYTES // max(1, reply_size)))
