"""The aggregators from which a file arrives sooner than this one could derive it."""

import asyncio
import contextlib
from collections import Counter

from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.downloads import MeasureRoundTrip
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.view import ClusterView

# A difference takes about five round trips on an idle connection, and 100 ms to derive.
_MAX_ROUND_TRIP_SECONDS = 0.02
# A busy peer answers late, so a domain is measured repeatedly.
_MAX_MEASUREMENT_COUNT = 16


class NearbyPeers:
    def __init__(self, view: ClusterView, transport: PeerTransport) -> None:
        self._view = view
        self._transport = transport
        self._domains = {view.node.failure_domain}
        self._measurement_counts = Counter[str]()

    def list_aggregators(self, job_id: str) -> list[Node]:
        """Return the job's active aggregators in this region, by name."""
        nodes = self._view.snapshot.get_active_aggregators(job_id).values()
        return sorted((n for n in nodes if n.failure_domain in self._domains), key=lambda n: n.name)

    async def measure_domains(self, job_id: str) -> None:
        """Time one request to each of the job's failure domains that may still be nearby."""
        nodes = {
            node.failure_domain: node
            for node in self._view.snapshot.get_active_aggregators(job_id).values()
            if node.failure_domain not in self._domains
            and self._measurement_counts[node.failure_domain] < _MAX_MEASUREMENT_COUNT
        }
        await asyncio.gather(*map(self._measure_node, nodes.values()))

    async def _measure_node(self, node: Node) -> None:
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        with contextlib.suppress(UnavailableError):
            await self._transport.call(node.peer_url, MeasureRoundTrip())
            self._measurement_counts[node.failure_domain] += 1
            if get_time() - started_at <= _MAX_ROUND_TRIP_SECONDS:
                self._domains.add(node.failure_domain)
