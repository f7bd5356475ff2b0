"""Finds a device's update in a published manifest (journal/late-replies.md)."""

from functools import partial

import msgspec

from rookfl.aggregator.caches import JobCaches
from rookfl.core.placement.shares import compute_device_rank
from rookfl.core.records.manifest import UpdateEntry, VersionRecord
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.downloads import FindEntry
from rookfl.node.peers.transport import PeerTransport
from rookfl.storage.hedging import call_hedged
from rookfl.storage.state.view import ClusterView

# In multiples of node_timeout_seconds. The aggregator may have to fetch the manifest first.
_HEDGE_FACTOR = 1.5
_ENTRY_DECODER = msgspec.msgpack.Decoder(UpdateEntry | None)


class PublishedEntries:
    """After a site's loss, devices ask every selector about many versions of every job.

    Each of those manifests is fetched by one of its job's aggregators, and not by all selectors.
    """

    def __init__(self, view: ClusterView, transport: PeerTransport, caches: JobCaches) -> None:
        self._view = view
        self._transport = transport
        self._caches = caches

    async def find_entry(
        self, job_id: str, record: VersionRecord, pseudonym: str
    ) -> UpdateEntry | None:
        view, request = self._view, FindEntry(job_id, record, pseudonym)
        aggregators = view.snapshot.get_active_aggregators(job_id).values()
        if not aggregators or view.snapshot.is_assigned(job_id, view.node):
            return await self.find_local_entry(request)
        node = min(aggregators, key=lambda n: compute_device_rank(f"{record.version} {n.name}"))
        methods = [partial(self._request_entry, node), partial(self.find_local_entry)]
        hedge_seconds = _HEDGE_FACTOR * view.timeout_seconds
        return (await call_hedged(lambda f: f(request), methods, hedge_seconds=hedge_seconds))[0]

    async def find_local_entry(self, request: FindEntry) -> UpdateEntry | None:
        entries = await self._caches.load_entries(request.job_id, request.record)
        return entries.get(request.pseudonym)

    async def _request_entry(self, node: Node, request: FindEntry) -> UpdateEntry | None:
        entry: UpdateEntry | None = _ENTRY_DECODER.decode(
            await self._transport.call(node.peer_url, request)
        )
        return entry
