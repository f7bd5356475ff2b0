"""Keeps the old host of a moved coordinator out of a cluster that has an external etcd."""

from collections.abc import Mapping

from rookfl.storage.state.view import ClusterView


class AddressGuard:
    """Coordinators with etcd members compare their tables in `Witness`, before etcd starts."""

    def __init__(self, view: ClusterView, coordinator_urls: Mapping[str, str]) -> None:
        self._view = view
        self._urls = view.status.coordinator_urls = coordinator_urls
        # By the name of each coordinator that was last seen live: its URL for this one.
        self._listed_urls: dict[str, str] = {}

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
        others = [other for other, url in urls.items() if url != self._urls.get(name)]
        if 2 * len(others) <= len(urls):
            return None
        return f"{name} is at {urls[others[0]]} in [coordinators] of {others[0]}"
