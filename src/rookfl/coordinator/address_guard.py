"""Keeps the old host of a moved coordinator out of a cluster that has an external etcd."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

import aiohttp
import msgspec
from aiohttp import web

from rookfl.auth.key_rings import KeyRing
from rookfl.node.peers.transport import send_peer_request
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.view import ClusterView

_PROBE_INTERVAL_SECONDS = 0.5
_TABLE_PATH = "/peer/coordinators"


class AddressGuard:
    """Coordinators with etcd members compare their tables in `Witness`, before etcd starts."""

    def __init__(self, view: ClusterView, coordinator_urls: Mapping[str, str]) -> None:
        self._view = view
        self._urls = view.status.coordinator_urls = coordinator_urls
        # By the name of each coordinator that was last seen live: its URL for this one.
        self._listed_urls: dict[str, str] = {}
        self._has_running_majority = False
        self.routes = [web.get(_TABLE_PATH, self._get_table)]

    async def run(self, session: aiohttp.ClientSession, peer_token: KeyRing) -> None:
        timeout = aiohttp.ClientTimeout(self._view.timeout_seconds)

        async def fetch_table(url: str) -> Mapping[str, str]:
            try:
                content = await send_peer_request(
                    session, peer_token, url + _TABLE_PATH, (), timeout
                )
                return msgspec.json.decode(content, type=dict[str, str])
            except (UnavailableError, ValueError):
                return {}

        while True:
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            await self.probe_hosts(fetch_table)

    async def probe_hosts(self, fetch_table: Callable[[str], Awaitable[Mapping[str, str]]]) -> None:
        """Only hosts that list this one count, because an old address can have a new owner."""
        if self._find_conflict():
            name = self._view.node.name
            urls = [url for other, url in self._urls.items() if other != name]
            tables = await asyncio.gather(*map(fetch_table, urls))
            running_count = 1 + sum(table.get(name) == self._urls.get(name) for table in tables)
            self._has_running_majority = 2 * running_count > len(self._urls)

    async def _get_table(self, request: web.Request) -> web.Response:
        return web.json_response(dict(self._urls))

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
