"""Fetches content by digest from the first peer that has it."""

import asyncio
from collections.abc import Sequence

from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.downloads import GetBlob
from rookfl.node.peers.tasks import GetCheckpoint
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_hedged
from rookfl.tensors import compute_digest

HEDGE_SECONDS = 0.5
_FETCH_BYTES_PER_SECOND = 16 * 2**20


async def fetch_content(
    transport: PeerTransport,
    nodes: Sequence[Node],
    request: GetBlob | GetCheckpoint,
    expected_size: int = 0,
) -> bytes:
    """Return the content from the first of `nodes` that has an intact copy."""
    digest = request.blob_id.digest if isinstance(request, GetBlob) else request.digest

    async def fetch_from(node: Node) -> bytes:
        content = await transport.call(node.peer_url, request)
        if await asyncio.to_thread(compute_digest, content) != digest:
            raise UnavailableError(f"{node.name} has no intact copy of {digest}")
        return content

    return (await call_hedged(fetch_from, nodes, hedge_seconds=get_hedge_seconds(expected_size)))[0]


def get_hedge_seconds(expected_size: int) -> float:
    """A second copy of content that is merely large would halve the bandwidth of the first."""
    return HEDGE_SECONDS + expected_size / _FETCH_BYTES_PER_SECOND
