"""Derives each copy and difference on one aggregator per region (journal/derived-files.md).

Derivations are deterministic, so an aggregator that gets no prompt reply derives the file itself.
"""

import asyncio
import contextlib
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from async_lru import alru_cache

from rookfl.aggregator.caches import CopySettings, JobCaches, get_copy_settings
from rookfl.aggregator.downloads.difference_encoder import encode_difference, has_same_layout
from rookfl.aggregator.downloads.lru_files import LruFiles
from rookfl.aggregator.downloads.nearby_peers import NearbyPeers
from rookfl.copies import InitialModelStep, ModelStep
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.downloads import FAR_PREVIEW, NEAR_PREVIEW, VARIANT_COUNT, Grid
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.downloads import GetDerivedFile
from rookfl.node.peers.fetching import get_hedge_seconds
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_hedged
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest

# The kinds of copies. Each other kind is the decimal index of a variant.
PLAIN, NEAR, FAR = "plain", "near", "far"
VARIANTS = tuple(map(str, range(VARIANT_COUNT)))
PREVIEW_GRIDS = {NEAR: NEAR_PREVIEW, FAR: FAR_PREVIEW}
_KINDS = *VARIANTS, NEAR, FAR, PLAIN
# A job's files take at most this many times its model's size, or `_MIN_CACHE_SIZE` bytes.
_CACHE_SIZE_RATIO = 6
_MIN_CACHE_SIZE = 2**20
# Each step holds two float32 models, and is needed only just after a publication.
_STEP_CACHE_SIZE = 2
_STEP_TTL_SECONDS = 30


class Copy(NamedTuple):
    """Everything that determines the bytes of a copy. A plain one has no `parent`."""

    job_id: str
    record: VersionRecord
    parent: VersionRecord | None
    kind: str
    settings: CopySettings

    @property
    def name(self) -> str:
        return f"{self.record.version}.{self.kind}"


class Derivation(NamedTuple):
    """`copy` itself, or the difference to it from `base` or from no file."""

    copy: Copy
    is_difference: bool = False
    base: Copy | None = None


class DerivedBytes(msgspec.Struct, frozen=True):
    content: bytes
    digest: str
    copy_digest: str
    copy_size: int
    # None unless this is a difference, and its base has the layout of the copy.
    base_digest: str | None = None


_REPLY_DECODER = msgspec.msgpack.Decoder(DerivedBytes | None)


class _JobFiles:
    def __init__(self) -> None:
        # None means that the model has no quantized tensor.
        self.files = LruFiles[Derivation, DerivedBytes | None](lambda x: len(x.content) if x else 0)
        # Copies can have equal digests, as the variants do after a small step.
        self.copy_digests: dict[Copy, str] = {}

    def add_file(self, derivation: Derivation, file: DerivedBytes | None) -> None:
        max_size = max(_MIN_CACHE_SIZE, _CACHE_SIZE_RATIO * derivation.copy.record.model_size)
        self.files.add_file(derivation, file, max_size)
        if file:
            self.copy_digests[derivation.copy] = file.copy_digest

    def retain_versions(self, records: Sequence[VersionRecord]) -> None:
        def is_retained(item: Derivation) -> bool:
            # A preview is a base while it is recent, and a late device needs a difference.
            count = 2 if item.is_difference else 1 if item.copy.kind in VARIANTS else len(records)
            return item.copy.record in records[-count:]

        self.files.retain_files(is_retained)
        self.copy_digests = {c: d for c, d in self.copy_digests.items() if c.record in records}


class FileDeriver:
    def __init__(self, view: ClusterView, transport: PeerTransport, caches: JobCaches) -> None:
        self._view = view
        self._transport = transport
        self._caches = caches
        self.nearby_peers = NearbyPeers(view, transport)
        self._jobs: dict[str, _JobFiles] = {}
        self._load_step = alru_cache(_STEP_CACHE_SIZE, ttl=_STEP_TTL_SECONDS)(self._derive_step)
        # Concurrent callers share one call. A peer never joins a request to another peer.
        share_calls = alru_cache(maxsize=None, ttl=0)
        self._request_once = share_calls(self._request_file)
        self._derive_once = share_calls(self._derive_file)
        view.events.job_listeners.append(self._evict_files)

    def get_copy_digests(self, job_id: str) -> dict[Copy, str]:
        """Return the copies that this node has loaded, or to which it has loaded a difference."""
        return self._jobs[job_id].copy_digests if job_id in self._jobs else {}

    def select_owner(self, job_id: str, kind: str) -> Node:
        """The variants have different owners, which derive them in parallel."""
        nodes = self.nearby_peers.list_aggregators(job_id) or [self._view.node]
        return nodes[(zlib.crc32(job_id.encode()) + _KINDS.index(kind)) % len(nodes)]

    def is_owner(self, job_id: str, kind: str) -> bool:
        return self.select_owner(job_id, kind) == self._view.node

    async def load_file(
        self, derivation: Derivation, is_local: bool = False
    ) -> DerivedBytes | None:
        """Return None if the model has no copies. With `is_local`, ask no owner."""
        job_id = derivation.copy.job_id
        if (job := self._jobs.get(job_id)) and derivation in job.files:
            return job.files.get_file(derivation)
        is_assigned = self._view.snapshot.is_assigned(job_id, self._view.node)
        if is_local or (is_assigned and self.is_owner(job_id, derivation.copy.kind)):
            return await self._derive_once(derivation)
        return await self._request_once(derivation)

    async def serve_peer(self, request: GetDerivedFile) -> bytes:
        settings = get_copy_settings(self._view.snapshot.get_job(request.job_id).config)
        if repr(settings.values) != request.settings:
            raise UnavailableError(f"job {request.job_id!r} has other settings on this node")
        copy = Copy(request.job_id, *request.copy, settings)
        base = request.base and Copy(request.job_id, *request.base, settings)
        file = await self.load_file(Derivation(copy, request.is_difference, base), is_local=True)
        return msgspec.msgpack.encode(file)

    async def _request_file(self, derivation: Derivation) -> DerivedBytes | None:
        copy, is_difference, base = derivation
        owner, settings = self.select_owner(copy.job_id, copy.kind), repr(copy.settings.values)
        request = GetDerivedFile(
            copy.job_id, settings, copy[1:4], is_difference, base and base[1:4]
        )

        async def fetch_from(node: Node) -> DerivedBytes | None:
            if node == self._view.node:
                return await self._derive_once(derivation)
            file: DerivedBytes | None
            file = _REPLY_DECODER.decode(await self._transport.call(node.peer_url, request))
            if file and await asyncio.to_thread(compute_digest, file.content) != file.digest:
                raise UnavailableError(f"{node.name} has no intact copy of {file.digest}")
            self._add_file(derivation, file)
            return file

        seconds = get_hedge_seconds(copy.record.model_size // 4)
        snapshot, own = self._view.snapshot, self._view.node
        if snapshot.is_assigned(copy.job_id, own):
            return (await call_hedged(fetch_from, [owner, own], hedge_seconds=seconds))[0]
        # This node lacks the models. After a site's loss, every selector would fetch every job's.
        nodes = snapshot.get_active_aggregators(copy.job_id).values()
        peers = sorted(nodes, key=lambda node: node != owner)[:2]
        with contextlib.suppress(UnavailableError):
            return (await call_hedged(fetch_from, peers, hedge_seconds=seconds))[0]
        return await self._derive_once(derivation)

    async def _derive_file(self, derivation: Derivation) -> DerivedBytes | None:
        copy, is_difference, base = derivation
        file = await (
            self._derive_difference(copy, base) if is_difference else self._derive_copy(copy)
        )
        self._add_file(derivation, file)
        return file

    async def _derive_step(
        self, job_id: str, record: VersionRecord, parent: VersionRecord, settings: CopySettings
    ) -> ModelStep:
        content = await self._caches.load_model(job_id, record)
        parent_content = await self._caches.load_model(job_id, parent)
        arguments = settings.config, content, parent_content, record.copy_lookahead or 0
        step_type = InitialModelStep if parent == record else ModelStep
        return await asyncio.to_thread(step_type, *arguments)

    async def _derive_copy(self, copy: Copy) -> DerivedBytes | None:
        job_id, record, parent, kind, settings = copy
        if parent is None:
            if (file := await self._caches.load_plain_copy(job_id, record, settings)) is None:
                return None
            return DerivedBytes(file.content, file.digest, file.digest, len(file.content))
        step = await self._load_step(job_id, record, parent, settings)
        grid = PREVIEW_GRIDS.get(kind) or Grid(record.copy_spacing or 0.0, variant=int(kind))
        return await asyncio.to_thread(_encode_copy, step, grid)

    async def _derive_difference(self, copy: Copy, base: Copy | None) -> DerivedBytes | None:
        if (file := await self.load_file(Derivation(copy), is_local=True)) is None:
            return None
        base_file = await self.load_file(Derivation(base)) if base else None
        return await asyncio.to_thread(_encode_difference, file, base_file)

    def _add_file(self, derivation: Derivation, file: DerivedBytes | None) -> None:
        self._jobs.setdefault(derivation.copy.job_id, _JobFiles()).add_file(derivation, file)

    def _evict_files(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if not (job and (job.is_running or job.live_rounds)):
            self._jobs.pop(job_id, None)
        elif (cache := self._jobs.get(job_id)) and not (before and before.latest == job.latest):
            # An aggregator of other jobs is only a CDN's origin.
            is_assigned = self._view.snapshot.is_assigned(job_id, self._view.node)
            cache.retain_versions(job.recent_versions if is_assigned else [])


def _encode_copy(step: ModelStep, grid: Grid) -> DerivedBytes | None:
    if (content := step.encode_copy(grid)) is None:
        return None
    digest = compute_digest(content)
    return DerivedBytes(content, digest, digest, len(content))


def _encode_difference(file: DerivedBytes, base: DerivedBytes | None) -> DerivedBytes:
    base = base if base and has_same_layout(file.content, base.content) else None
    content = encode_difference(file.content, base.content if base else None)
    base_digest = base.digest if base else None
    return DerivedBytes(content, compute_digest(content), file.digest, file.copy_size, base_digest)
