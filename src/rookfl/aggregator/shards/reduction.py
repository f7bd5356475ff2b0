"""An aggregator's share of adding a sealed round's checkpoints, which the leader requests."""

import asyncio

import numpy as np

from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.core.aggregation.accumulator import encode_checkpoint_reports, get_checkpoint_total
from rookfl.node.peers import GetSlice, PeerTransport, SumSlices, decode_slice
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_all
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import Buffer, compute_digest


class SliceReducer:
    """Keeps no state, so any request may be repeated or abandoned."""

    def __init__(
        self, view: ClusterView, transport: PeerTransport, checkpoints: CheckpointStore
    ) -> None:
        self._view = view
        self._transport = transport
        self._checkpoints = checkpoints

    async def encode_reports(self, digest: str) -> bytes:
        content = self._checkpoints.get_checkpoint(digest)
        if await asyncio.to_thread(compute_digest, content) != digest:
            raise UnavailableError(f"{self._view.node.name} has no intact copy of {digest}")
        reports = encode_checkpoint_reports(content)
        return compute_digest(reports).encode() + reports

    def get_slice(self, request: GetSlice) -> Buffer:
        content = self._checkpoints.get_checkpoint(request.digest)
        if not content:
            raise UnavailableError(f"{self._view.node.name} has no copy of {request.digest}")
        return get_checkpoint_total(content)[request.start : request.stop].view(np.uint8).data

    async def sum_slices(self, request: SumSlices) -> Buffer:
        total = np.zeros(request.stop - request.start, np.int64)

        async def add_slice(digest: str) -> None:
            content = await self._fetch_slice(
                request.holders[digest], GetSlice(digest, request.start, request.stop)
            )
            np.add(total, decode_slice(content, total.size), out=total)

        await call_all(add_slice, list(request.holders))
        return total.view(np.uint8).data

    async def _fetch_slice(self, instance: str, request: GetSlice) -> Buffer:
        if instance == self._view.node.instance:
            return self.get_slice(request)
        if holder := self._view.snapshot.live_nodes.get(instance):
            return await self._transport.call(holder.peer_url, request)
        raise UnavailableError(f"{instance} is not live")
