"""An aggregator's share of adding a sealed round's checkpoints, which the leader requests."""

import asyncio

import numpy as np
from async_lru import alru_cache

from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.aggregator.shards.partial_sums import PartialSumCollector
from rookfl.core.aggregation.accumulator import encode_checkpoint_reports
from rookfl.core.aggregation.packing import pack_values
from rookfl.node.peers.tasks import GetSlice, SumSlices, add_slice_reply
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_all
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import Buffer, compute_digest

# Every coordinator makes the same requests at about the same time.
_CACHE_SIZE = 64
_CACHE_TTL_SECONDS = 2


class SliceReducer:
    """Any request may be repeated or abandoned."""

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        checkpoints: CheckpointStore,
        partial_sums: PartialSumCollector,
    ) -> None:
        self._view = view
        self._transport = transport
        self._checkpoints = checkpoints
        self._partial_sums = partial_sums
        cache = alru_cache(_CACHE_SIZE, ttl=_CACHE_TTL_SECONDS)
        self.encode_reports = cache(self._encode_reports)
        self._load_sum = cache(self._add_slices)

    async def _encode_reports(self, digest: str) -> bytes:
        content = self._checkpoints.get_checkpoint(digest)
        if await asyncio.to_thread(compute_digest, content) != digest:
            raise UnavailableError(f"{self._view.node.name} has no intact copy of {digest}")
        reports = encode_checkpoint_reports(content)
        return compute_digest(reports).encode() + reports

    async def sum_slices(self, request: SumSlices) -> Buffer:
        holders = tuple(request.holders.items())
        return await self._load_sum(holders, request.start, request.stop, request.job_id)

    async def _add_slices(
        self, holders: tuple[tuple[str, str], ...], start: int, stop: int, job_id: str
    ) -> Buffer:
        total = np.zeros(stop - start, np.int64)
        missing = dict(holders)
        for item in await self._partial_sums.take_prefetched_sums(job_id, start, stop):
            if missing.keys() >= set(item.digests):
                add_slice_reply(total, item.content, item.start)
                missing = {key: missing[key] for key in missing if key not in item.digests}

        async def add_slice(holder: tuple[str, str]) -> None:
            digest, instance = holder
            content = await self._fetch_slice(instance, GetSlice(digest, start, stop))
            add_slice_reply(total, content, start)

        await call_all(add_slice, list(missing.items()))
        return pack_values(total)

    async def _fetch_slice(self, instance: str, request: GetSlice) -> Buffer:
        if instance == self._view.node.instance:
            return self._checkpoints.get_slice(request)
        if holder := self._view.snapshot.live_nodes.get(instance):
            return await self._transport.call(holder.peer_url, request)
        raise UnavailableError(f"{instance} is not live")
