"""Collects a reducer's slices of the last checkpoints, from the close on (journal/round-bytes.md).

The coordinators name the checkpoints only once every owner has answered the leader. Meanwhile each
reducer fetches its slices, as one sum per other failure domain. A partial sum lists its digests,
and is used only if the coordinators name them all, so a failure here costs only time.
"""

import asyncio
import contextlib
from collections import defaultdict
from functools import partial

import msgspec
import numpy as np

from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.aggregator.shards.manager import ShardManager
from rookfl.core.aggregation.packing import pack_values
from rookfl.node.peers.slices import assign_slices, is_sum_sliced
from rookfl.node.peers.tasks import (
    CloseShard,
    GetPartialSum,
    GetSlice,
    PartialSum,
    ShardOwner,
    add_slice_reply,
)
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_all
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import start_task

# In multiples of node_timeout_seconds: how long a prefetch stays available.
_LIFETIME_FACTOR = 2

# A job ID, and the start and the stop of a slice.
_SliceKey = tuple[str, int, int]


class PartialSumCollector:
    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        shards: ShardManager,
        checkpoints: CheckpointStore,
    ) -> None:
        self._view = view
        self._transport = transport
        self._shards = shards
        self._checkpoints = checkpoints
        self._prefetches: dict[_SliceKey, asyncio.Task[list[PartialSum]]] = {}
        # By job ID: the round ID and the owners of a recent prefetch, and the timer of its expiry.
        self._closes: dict[str, tuple[int, list[ShardOwner], asyncio.TimerHandle]] = {}

    def start_prefetch(self, close: CloseShard, value_count: int) -> None:
        """Call once this node has accepted `close`. A repeated call has no effect."""
        snapshot, job_id = self._view.snapshot, close.job_id
        heads = snapshot.shard_heads.get(job_id, ())
        owners = [ShardOwner(head.index, head.epoch, head.owner) for head in heads]
        if job_id in self._closes and self._closes[job_id][:2] == (close.round_id, owners):
            return
        self._discard_prefetches(job_id)
        has_live_owners = all(owner.instance in snapshot.live_nodes for owner in owners)
        if not (has_live_owners and is_sum_sliced(len(owners), value_count)):
            return
        lifetime_seconds = _LIFETIME_FACTOR * self._view.timeout_seconds
        timer = asyncio.get_running_loop().call_later(
            lifetime_seconds, self._discard_prefetches, job_id
        )
        self._closes[job_id] = close.round_id, owners, timer
        domains = defaultdict[str, list[ShardOwner]](list)
        for owner in owners:
            domains[snapshot.live_nodes[owner.instance].failure_domain].append(owner)
        local_owners = domains.pop(self._view.node.failure_domain, [])
        slices = assign_slices(snapshot, job_id, value_count)
        for index, (reducer, start, stop) in enumerate(slices):
            if reducer == self._view.node:
                # The reducers' domains alternate, and the owners of a domain take turns in adding.
                turn = index // (len(domains) + 1)
                groups = [[owner] for owner in local_owners]
                groups += [_rotate_owners(group, turn) for group in domains.values()]
                request = GetPartialSum(job_id, close.round_id, [], reducer.instance, start, stop)
                task = start_task(self._fetch_sums(request, groups))
                self._prefetches[job_id, start, stop] = task

    async def take_prefetched_sums(self, job_id: str, start: int, stop: int) -> list[PartialSum]:
        """Return the sums of the values `start:stop`, which may be of other checkpoints."""
        task = self._prefetches.pop((job_id, start, stop), None)
        return await task if task else []

    async def serve_partial_sum(self, request: GetPartialSum) -> bytes:
        return msgspec.msgpack.encode(await self._compute_sum(request))

    async def _compute_sum(self, request: GetPartialSum) -> PartialSum:
        if len(request.owners) == 1:
            return await self._read_own_slice(request)
        items = await self._fetch_sums(request, [[owner] for owner in request.owners])
        total = np.zeros(request.stop - request.start, np.int64)
        for item in items:
            add_slice_reply(total, item.content, item.start)
        return PartialSum([digest for item in items for digest in item.digests], pack_values(total))

    async def _read_own_slice(self, request: GetPartialSum) -> PartialSum:
        [(index, epoch, _)] = request.owners
        shard = self._shards.get_owned_shard((request.job_id, request.round_id, index), epoch)
        head = await shard.wait_for_last_head()
        # A reducer that holds the checkpoint needs no transfer.
        if not (head.digest and head.update_count) or request.reducer in head.holders:
            return PartialSum([], memoryview(b""))
        content = self._checkpoints.get_slice(GetSlice(head.digest, request.start, request.stop))
        return PartialSum([head.digest], memoryview(content), request.start)

    async def _fetch_sums(
        self, request: GetPartialSum, groups: list[list[ShardOwner]]
    ) -> list[PartialSum]:
        """Send `request` to the first owner of each group. Omit empty and failed replies."""
        items = await call_all(partial(self._fetch_sum, request), groups)
        return [item for item in items if item and item.digests]

    async def _fetch_sum(
        self, request: GetPartialSum, group: list[ShardOwner]
    ) -> PartialSum | None:
        request = msgspec.structs.replace(request, owners=group)
        node = self._view.snapshot.live_nodes.get(group[0].instance)
        with contextlib.suppress(UnavailableError, msgspec.DecodeError):
            if node == self._view.node:
                return await self._compute_sum(request)
            if node:
                reply = await self._transport.call(node.peer_url, request)
                return msgspec.msgpack.decode(reply, type=PartialSum)
        return None

    def _discard_prefetches(self, job_id: str) -> None:
        if job_id in self._closes:
            self._closes.pop(job_id)[2].cancel()
        for key in [key for key in self._prefetches if key[0] == job_id]:
            self._prefetches.pop(key).cancel()


def _rotate_owners(owners: list[ShardOwner], offset: int) -> list[ShardOwner]:
    offset %= len(owners)
    return owners[offset:] + owners[:offset]
