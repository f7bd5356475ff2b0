"""Where an aggregator gets immutable files, and where devices get them (journal/interfaces.md)."""

from functools import partial

from rookfl.aggregator.model_parts import ModelParts
from rookfl.core.records.identifiers import BlobId
from rookfl.node.peers.downloads import GetBlob
from rookfl.node.peers.fetching import fetch_content, get_hedge_seconds
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.device import DERIVED_FILE_PATH, MODEL_PATH
from rookfl.storage.hedging import call_hedged
from rookfl.storage.state.view import ClusterView


class ArtifactStore:
    """Files by digest. Each `fetch_` method checks it, and leaves caching to its caller.

    The coordinators store the files. Copies and differences have only URLs, because every
    aggregator derives them.
    """

    def __init__(self, view: ClusterView, transport: PeerTransport, download_url: str) -> None:
        self._view = view
        self._transport = transport
        self._download_url = download_url
        self.model_parts = ModelParts(view, transport)

    def format_url(self, job_id: str, digest: str, source: str | None = None) -> str:
        """Return the URL for the devices of `job_id`. `source` names the file's derivation."""
        path = MODEL_PATH if source is None else DERIVED_FILE_PATH
        return self._download_url + path.format(job_id=job_id, source=source, digest=digest)

    async def fetch_file(self, blob_id: BlobId, size: int = 0) -> bytes:
        sources = self._view.snapshot.get_coordinators()
        return await fetch_content(self._transport, sources, GetBlob(blob_id), size)

    async def fetch_shared_file(self, blob_id: BlobId, size: int) -> bytes:
        """For a model that all of a job's aggregators need at once, and relay to each other."""
        sources = self._view.snapshot.get_model_sources(blob_id.job_id, self._view.node)
        methods = [partial(fetch_content, self._transport, sources, GetBlob(blob_id), size)]
        if relays := self.model_parts.list_relays(blob_id, size):
            methods.insert(0, partial(self.model_parts.fetch_model, blob_id, relays))
        hedge_seconds = get_hedge_seconds(size)
        return (await call_hedged(lambda call: call(), methods, hedge_seconds=hedge_seconds))[0]
