"""Fetches content by digest from the first peer that has it."""

import asyncio
from collections.abc import Sequence

from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.downloads import GetBlob
from rookfl.node.peers.tasks import GetCheckpoint
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_hedged
from rookfl.system.tasks import run_to_completion
from rookfl.tensors import compute_digest

HEDGE_SECONDS = 0.5
_FETCH_BYTES_PER_SECOND = 16 * 2**20


async def fetch_content(
    transport: PeerTransport,
    nodes: Sequence[Node],
    request: GetBlob | GetCheckpoint,
    expected_size: int = 0,
    *,
    is_small: bool = False,
) -> bytes:
    """Return the content from the first of `nodes` that has an intact copy.

    With `is_small`, a request that loses its hedge keeps its connection. A busy node loses most of
    them, and the handshakes of the next connections would slow it further.
    """
    digest = request.blob_id.digest if isinstance(request, GetBlob) else request.digest

    async def fetch_from(node: Node) -> bytes:
        call = transport.call(node.peer_url, request)
        content = await (run_to_completion(call) if is_small else call)
        if await asyncio.to_thread(compute_digest, content) != digest:
            raise UnavailableError(f"{node.name} has no intact copy of {digest}")
        return content

    return (await call_hedged(fetch_from, nodes, hedge_seconds=get_hedge_seconds(expected_size)))[0]


def get_hedge_seconds(expected_size: int) -> float:
    """A second copy of content that is merely large would halve the bandwidth of the first."""
    return HEDGE_SECONDS + expected_size / _FETCH_BYTES_PER_SECOND
