"""Keeps the old host of a moved coordinator out of a cluster that has an external etcd."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

from msgspec import structs

from rookfl.core.rounds.nodes import Node
from rookfl.storage.state.view import ClusterView

_PROBE_INTERVAL_SECONDS = 0.5


class AddressGuard:
    """Coordinators with etcd members compare their tables in `Witness`, before etcd starts."""

    def __init__(self, view: ClusterView, coordinator_urls: Mapping[str, str]) -> None:
        self._view = view
        self._urls = view.status.coordinator_urls = coordinator_urls
        # By the name of each coordinator that was last seen live: its URL for this one.
        self._listed_urls: dict[str, str] = {}
        self._has_running_majority = False

    async def run(self, probe_node: Callable[[Node], Awaitable[object]]) -> None:
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            await self.probe_hosts(probe_node)

    async def probe_hosts(self, probe_node: Callable[[Node], Awaitable[object]]) -> None:
        """`probe_node` returns None if no node of this cluster answers at the `peer_url`."""
        if self._find_conflict():
            node = self._view.node
            urls = [url for name, url in self._urls.items() if name != node.name]
            probes = (probe_node(structs.replace(node, peer_url=url)) for url in urls)
            running_count = 1 + sum(reply is not None for reply in await asyncio.gather(*probes))
            self._has_running_majority = 2 * running_count > len(self._urls)

    def find_exclusion(self) -> str | None:
        """Only live coordinators count, so that all of them can move at once.

        A process that has not registered stays excluded when they fail. As the only live
        coordinator, it would exclude each of them on its return.
        """
        snapshot, name = self._view.snapshot, self._view.node.name
        if not self._view.has_classified_nodes:
            return f"{name} has not read the other coordinators' heartbeats yet"
        urls = {
            node.name: url
            for node in snapshot.live_nodes.values()
            if node.name != name
            and (url := (snapshot.heartbeats[node.name].coordinator_urls or {}).get(name))
        }
        if not urls and snapshot.nodes.get(name) != self._view.node:
            urls = self._listed_urls
        self._listed_urls = urls
        if not urls and not self._has_running_majority:
            return self._find_conflict()
        others = [other for other, url in urls.items() if url != self._urls.get(name)]
        if 2 * len(others) <= len(urls):
            return None
        return f"{name} is at {urls[others[0]]} in [coordinators] of {others[0]}"

    def _find_conflict(self) -> str | None:
        """etcd cannot tell the first new host of a move from an old host that runs alone."""
        snapshot, name = self._view.snapshot, self._view.node.name
        if snapshot.nodes.get(name) == self._view.node:
            return None
        for other in sorted(self._urls.keys() & snapshot.nodes.keys()):
            table = snapshot.heartbeats[other].coordinator_urls or {}
            if (url := table.get(other, snapshot.nodes[other].peer_url)) != self._urls[other]:
                return (
                    f"{other} is registered at {url}, not as in [coordinators] of {name}; if that "
                    "table is current, start a majority of its coordinators"
                )
        return None
