"""Where an aggregator gets immutable files, and where devices get them (journal/interfaces.md)."""

import weakref
from dataclasses import dataclass
from functools import lru_cache, partial

from rookfl.aggregator.downloads.bucket import ArtifactBucket
from rookfl.aggregator.downloads.cdn import CdnOrigin, FileId
from rookfl.aggregator.model_parts import ModelParts
from rookfl.core.records.identifiers import BlobId
from rookfl.node.peers.downloads import GetBlob
from rookfl.node.peers.fetching import fetch_content, get_hedge_seconds
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.device import DERIVED_FILE_PATH, MODEL_PATH, CdnFile, ModelVersion
from rookfl.storage.hedging import call_hedged
from rookfl.storage.state.view import ClusterView

_LOCATION_CACHE_SIZE = 1024


@dataclass(frozen=True)
class SharedFile:
    """The bytes of all downloads of one digest. `bytes` itself supports no weak reference."""

    content: bytes


class ArtifactStore:
    """Files by digest. Each `fetch_` method checks it, and leaves caching to its caller.

    The coordinators store the models. Copies and differences have only URLs, because the
    aggregators derive them. `download_url` is None without a CDN, and `store_url` without a store.
    """

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        cluster_key: bytes,
        download_url: str | None = None,
        store_url: str | None = None,
    ) -> None:
        self._view = view
        self._transport = transport
        self.download_url = download_url
        self.cdn = CdnOrigin(cluster_key)
        self.bucket = ArtifactBucket(view, self.cdn, store_url) if store_url else None
        self.model_parts = ModelParts(view, transport)
        self.locate_file = lru_cache(_LOCATION_CACHE_SIZE)(self._locate_file)
        # By digest. A slow download outlasts the entry of its file in a cache.
        self._shared_files = weakref.WeakValueDictionary[str, SharedFile]()

    def share_file(self, digest: str, content: bytes) -> SharedFile:
        """While the result is referenced, no download or fetch of `digest` makes another copy."""
        return self._shared_files.setdefault(digest, SharedFile(content))

    def describe_file(self, job_id: str, version: int, digest: str, size: int) -> ModelVersion:
        """Only a published version may be described to a device, because this reveals its key."""
        url, cdn = self.locate_file(FileId(job_id, digest))
        return ModelVersion(version, digest, size, url, cdn=cdn)

    def distribute_file(self, file_id: FileId, content: bytes) -> None:
        """Start to copy a file to the store and the CDN, if any. Its version may be unpublished."""
        if self.bucket:
            self.bucket.request_upload(file_id, content)
        if cdn := self.locate_file(file_id)[1]:
            self.cdn.request_fill(cdn)

    def _locate_file(self, file_id: FileId) -> tuple[str, CdnFile | None]:
        """Return the file's URL on this aggregator, which needs a token, and on the CDN."""
        path = (DERIVED_FILE_PATH if file_id.source else MODEL_PATH).format(**file_id._asdict())
        cdn = self.cdn.describe_file(self.download_url, file_id) if self.download_url else None
        return self._view.node.url + path, cdn

    async def fetch_file(self, blob_id: BlobId, size: int = 0) -> bytes:
        """`size` is 0 for a manifest or a page of versions."""
        if file := self._shared_files.get(blob_id.digest):
            return file.content
        sources, request = self._view.snapshot.rank_coordinators(blob_id.job_id), GetBlob(blob_id)
        return await fetch_content(self._transport, sources, request, size, is_small=not size)

    async def fetch_shared_file(self, blob_id: BlobId, size: int) -> bytes:
        """For a model that all of a job's aggregators need at once, and relay to each other."""
        if file := self._shared_files.get(blob_id.digest):
            return file.content
        sources = self._view.snapshot.get_model_sources(blob_id.job_id, self._view.node)
        methods = [partial(fetch_content, self._transport, sources, GetBlob(blob_id), size)]
        if relays := self.model_parts.list_relays(blob_id, size):
            methods.insert(0, partial(self.model_parts.fetch_model, blob_id, relays))
        hedge_seconds = get_hedge_seconds(size)
        return (await call_hedged(lambda call: call(), methods, hedge_seconds=hedge_seconds))[0]
