"""Spreads a staged model through a failure domain in parts (journal/round-gap.md).

Each aggregator fetches its parts from a coordinator and the others from its peers, so none sends
more than one model's bytes.
"""

import asyncio

from async_lru import alru_cache

from rookfl.core.records.identifiers import BlobId
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.downloads import GetModelPart
from rookfl.node.peers.fetching import HEDGE_SECONDS
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_all, call_hedged
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest

_MIN_PART_SIZE = 2**19
_MAX_PART_COUNT = 16
_CACHE_SIZE = 32
_CACHE_TTL_SECONDS = 5


class ModelParts:
    def __init__(self, view: ClusterView, transport: PeerTransport) -> None:
        self._view = view
        self._transport = transport
        self.load_part = alru_cache(_CACHE_SIZE, ttl=_CACHE_TTL_SECONDS)(self._fetch_part)

    def list_relays(self, blob_id: BlobId, size: int) -> list[Node]:
        """Return the aggregator of each part, or none if the model should be fetched whole."""
        snapshot, domain = self._view.snapshot, self._view.node.failure_domain
        job = snapshot.jobs.get(blob_id.job_id)
        if job is None:
            return []
        aggregators = snapshot.get_active_aggregators(job.job_id).values()
        nodes = [node for node in aggregators if node.failure_domain == domain]
        relays = sorted(nodes, key=lambda node: node.name)[: size // _MIN_PART_SIZE]
        if len(relays) < 2 or blob_id.version <= job.latest.version:
            return []
        # Each part has its own connection, whose congestion window starts small after a pause.
        return relays * max(1, min(_MAX_PART_COUNT, round(size / _MIN_PART_SIZE)) // len(relays))

    async def fetch_model(self, blob_id: BlobId, relays: list[Node]) -> bytes:
        parts = [b""] * len(relays)

        async def fetch_part(index: int) -> None:
            request = GetModelPart(blob_id, index, len(relays))
            if relays[index] == self._view.node:
                parts[index] = await self.load_part(request)
            else:
                parts[index] = await self._transport.call(relays[index].peer_url, request)

        await call_all(fetch_part, range(len(relays)))
        content = b"".join(parts)
        if await asyncio.to_thread(compute_digest, content) != blob_id.digest:
            raise UnavailableError(f"the parts of {blob_id.digest} have another digest")
        return content

    async def _fetch_part(self, request: GetModelPart) -> bytes:
        async def fetch_from(node: Node) -> bytes:
            if content := await self._transport.call(node.peer_url, request):
                return content
            raise UnavailableError(f"{node.name} has no copy of {request.blob_id.digest}")

        sources = self._view.snapshot.get_model_sources(request.blob_id.job_id, self._view.node)
        coordinators = [node for node in sources if node.role == "coordinator"]
        return (await call_hedged(fetch_from, coordinators, hedge_seconds=HEDGE_SECONDS))[0]
