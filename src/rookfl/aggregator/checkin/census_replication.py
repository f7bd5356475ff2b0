"""Copies the census to the other aggregators, so that it outlasts this process."""

import asyncio
import itertools
from collections.abc import Iterable

import msgspec

from rookfl.aggregator.checkin.census import CensusRow, FleetCensus
from rookfl.core.formats import get_format_rules
from rookfl.core.quality.census import CENSUS_SAMPLE_SIZE
from rookfl.core.rounds.nodes import Node
from rookfl.node import peers
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.view import ClusterView

_INTERVAL_SECONDS = 0.25
_DECODER = msgspec.msgpack.Decoder(list[CensusRow])


class CensusReplicator:
    def __init__(
        self, view: ClusterView, transport: peers.PeerTransport, census: FleetCensus
    ) -> None:
        self._view = view
        self._transport = transport
        self._census = census

    async def run(self) -> None:
        """Send the changes to each aggregator, or all rows if it is new or has missed some."""
        current_instances: set[str] = set()
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            changes, snapshot = self._census.take_changes(), self._view.snapshot
            if not get_format_rules(snapshot.format_version).reports_absences:
                continue
            calls = {
                instance: self._send_rows(
                    node, changes if instance in current_instances else self._census.iterate_rows()
                )
                for instance, node in snapshot.live_nodes.items()
                if node.role == "aggregator" and instance != self._view.node.instance
            }
            results = await asyncio.gather(*calls.values())
            current_instances = set(itertools.compress(calls, results))

    async def receive_rows(self, request: peers.PutCensus) -> None:
        rows = _DECODER.decode(request.content)
        if any(row.job_id not in self._view.snapshot.jobs for row in rows):
            await self._view.read()
        for row in rows:
            self._census.merge_row(row)

    async def _send_rows(self, node: Node, rows: Iterable[CensusRow]) -> bool:
        """Return whether `node` has confirmed all of `rows`."""
        iterator = iter(rows)
        try:
            while batch := list(itertools.islice(iterator, CENSUS_SAMPLE_SIZE)):
                request = peers.PutCensus(msgspec.msgpack.encode(batch))
                async with asyncio.timeout(self._view.timeout_seconds):
                    await self._transport.call(node.peer_url, request)
        except (UnavailableError, TimeoutError):
            return False
        return True
