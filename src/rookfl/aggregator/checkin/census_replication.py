"""Copies the census to the other aggregators, so that it outlasts this process."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec

from rookfl.aggregator.checkin.census import CensusRow, FleetCensus
from rookfl.aggregator.checkin.census_backlog import CensusBacklog
from rookfl.core.formats import get_format_rules
from rookfl.core.quality.census import CENSUS_SAMPLE_SIZE
from rookfl.core.rounds.nodes import Node
from rookfl.node import peers
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.notifications import Signal, wait_for_event

_INTERVAL_SECONDS = 0.25
_FLUSH_TIMEOUT_SECONDS = 2.0
_DECODER = msgspec.msgpack.Decoder(list[CensusRow])


@dataclass
class _Peer:
    node: Node
    # By job ID and rank. None if the peer needs all rows, because it is new or has missed some.
    unsent_rows: dict[tuple[str, int], CensusRow] | None = None
    task: asyncio.Task[None] | None = None


class CensusReplicator:
    def __init__(
        self,
        view: ClusterView,
        transport: peers.PeerTransport,
        census: FleetCensus,
        backlog: CensusBacklog,
    ) -> None:
        self._view = view
        self._transport = transport
        self._census = census
        self._backlog = backlog
        # The other live aggregators, by instance.
        self._peers: dict[str, _Peer] = {}
        self._dispatched = Signal()

    async def run(self) -> None:
        """Each peer has its own task, so that an unresponsive one delays no other."""
        self._view.events.listeners.append(self._enable_backlog)
        self._enable_backlog(self._view.snapshot)
        async with asyncio.TaskGroup() as task_group:
            while True:
                await wait_for_event(self._backlog.replication_requested, _INTERVAL_SECONDS)
                self._backlog.replication_requested.clear()
                self._update_peers()
                self._queue_changes()
                for peer in self._peers.values():
                    if peer.unsent_rows != {} and (peer.task is None or peer.task.done()):
                        peer.task = task_group.create_task(self._synchronize_peer(peer))
                self._dispatched.notify()

    async def flush_rows(self) -> None:
        """Call before the process exits. A peer that has just restarted may have no rows yet."""
        with contextlib.suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(_FLUSH_TIMEOUT_SECONDS):
                self._backlog.replication_requested.set()
                await self._dispatched.wait()
                if tasks := [peer.task for peer in self._peers.values() if peer.task]:
                    await asyncio.wait(tasks)
                while self._has_outdated_heartbeat():
                    await self._view.read()

    async def receive_rows(self, request: peers.PutCensus) -> None:
        rows = _DECODER.decode(request.content)
        if any(row.job_id not in self._view.snapshot.jobs for row in rows):
            await self._view.read()
        for row in rows:
            self._census.merge_row(row)
        if request.completion_times is not None:
            self._census.merge_completion_times(request.completion_times)

    def _has_outdated_heartbeat(self) -> bool:
        """Return whether the stored heartbeat lists a backlog that a peer has since confirmed."""
        heartbeat = self._view.snapshot.heartbeats.get(self._view.node.name)
        rows = heartbeat.return_times.values() if heartbeat else ()
        return any(row.unreplicated for row in rows) and not self._backlog.get_expiry_times()

    def _is_peer(self, node: Node) -> bool:
        rules = get_format_rules(self._view.snapshot.format_version)
        is_other = node.name != self._view.node.name
        return rules.reports_absences and is_other and node.role == "aggregator"

    def _enable_backlog(self, snapshot: Snapshot) -> None:
        self._backlog.is_enabled = any(map(self._is_peer, snapshot.nodes.values()))

    def _update_peers(self) -> None:
        previous = self._peers
        self._peers = {
            node.instance: previous.pop(node.instance, _Peer(node))
            for node in filter(self._is_peer, self._view.snapshot.live_nodes.values())
        }
        for peer in previous.values():
            if peer.task:
                peer.task.cancel()

    def _queue_changes(self) -> None:
        changes = {(row.job_id, row.rank): row for row in self._census.take_changes()}
        for peer in self._peers.values():
            if peer.unsent_rows is not None:
                peer.unsent_rows |= changes

    async def _synchronize_peer(self, peer: _Peer) -> None:
        self._queue_changes()
        rows, peer.unsent_rows = peer.unsent_rows, {}
        change_count, sent_at = self._backlog.change_count, self._view.clock.get_time()
        try:
            if rows is None:
                completion_times = dict(self._census.completion_times)
                await self._send_rows(peer.node, self._census.iterate_rows())
                await self._send_batch(peer.node, [], completion_times)
            else:
                await self._send_rows(peer.node, rows.values())
        except (UnavailableError, TimeoutError):
            peer.unsent_rows = None
            await asyncio.sleep(_INTERVAL_SECONDS)
        else:
            self._backlog.confirm_changes(change_count, sent_at)
            if peer.unsent_rows:
                self._backlog.replication_requested.set()

    async def _send_rows(self, node: Node, rows: Iterable[CensusRow]) -> None:
        iterator = iter(rows)
        while batch := list(itertools.islice(iterator, CENSUS_SAMPLE_SIZE)):
            await self._send_batch(node, batch)

    async def _send_batch(
        self, node: Node, rows: list[CensusRow], completion_times: dict[str, float] | None = None
    ) -> None:
        request = peers.PutCensus(msgspec.msgpack.encode(rows), completion_times)
        async with asyncio.timeout(self._view.timeout_seconds):
            await self._transport.call(node.peer_url, request)
