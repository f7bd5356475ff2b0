"""Pings a few other hosts continuously."""

import asyncio
import contextlib
from collections.abc import Sequence

from rookfl.core.placement import pings
from rookfl.core.rounds.nodes import Node
from rookfl.node.health.probes import LinkProber
from rookfl.storage.state.view import ClusterView

_CHOICE_SECONDS = 1.0


class PeerPinger:
    def __init__(self, view: ClusterView, prober: LinkProber) -> None:
        self._view = view
        self._prober = prober
        self._get_time = asyncio.get_running_loop().time
        self.history = pings.PingHistory()
        self._peers: list[Node] = []

    async def run(self) -> None:
        running: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._peers = self._choose_peers()
                for instance in running.keys() - {peer.instance for peer in self._peers}:
                    running.pop(instance).cancel()
                    self.history.remove_peer(instance)
                for peer in self._peers:
                    if peer.instance not in running:
                        self.history.add_peer(peer.instance, self._get_time())
                        running[peer.instance] = tasks.create_task(self._ping_peer(peer))
                await asyncio.sleep(_CHOICE_SECONDS)

    def list_peers(self) -> list[Node]:
        """Return the pinged peers, overdue ones last."""
        start_time = self._get_time() - pings.OVERDUE_SECONDS
        return sorted(self._peers, key=lambda peer: not self.has_answered([peer], start_time))

    def has_answered(self, peers: Sequence[Node], start_time: float) -> bool:
        return any(self.history.has_answered(peer.instance, start_time) for peer in peers)

    def _choose_peers(self) -> list[Node]:
        snapshot, own = self._view.snapshot, self._view.node
        nodes = [
            node
            for node in snapshot.get_ready_nodes().values()
            if snapshot.compares_hosts
            and node.role != "selector"
            and not snapshot.get_impairment(node)
        ]
        # The hash keeps each node's choice stable, and spreads the choices of all nodes.
        nodes.sort(key=lambda node: hash((own.instance, node.instance)))
        return pings.choose_ping_peers(own, nodes)

    async def _ping_peer(self, peer: Node) -> None:
        while True:
            replies = self._prober.stream_pings(peer, pings.PING_INTERVAL_SECONDS)
            async with contextlib.aclosing(replies):
                async for ping in replies:
                    self.history.add_reply(peer.instance, self._get_time(), ping)
            await asyncio.sleep(pings.PING_INTERVAL_SECONDS)
