"""Version records that are rebuilt from the manifests if their page is damaged."""

from collections.abc import Awaitable, Callable
from functools import partial

from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord, decode_manifest
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.etcd.transactions import MetadataStore
from rookfl.storage.state.versions import (
    PAGE_SIZE,
    MissingVersionError,
    VersionIndex,
    list_page_indices,
    list_page_versions,
)


class _LostPageError(Exception):
    """The source has no intact copy of a page."""


class VersionRecovery:
    """`read_blob` returns None for a lost blob. `damage_errors` also mean that a page is lost."""

    def __init__(
        self,
        store: MetadataStore,
        job: Job,
        read_blob: Callable[[BlobId], Awaitable[bytes | None]],
        damage_errors: tuple[type[Exception], ...] = (),
    ) -> None:
        # Their records have no `published_unix_time` and no `copy_spacing`.
        self.rebuilt_versions: list[int] = []
        self._job = job
        self._read_blob = read_blob
        self._damage_errors: tuple[type[Exception], ...] = (
            _LostPageError,
            MissingVersionError,
            *damage_errors,
        )
        self._index = VersionIndex(store, partial(_read_required_page, read_blob))
        self._pages: dict[int, list[VersionRecord]] = {}

    async def read_versions(
        self, first_version: int = 0, max_count: int | None = None
    ) -> list[VersionRecord]:
        numbering = self._job.numbering
        indices = numbering.list_indices(first_version, self._job.latest.version + 1)[:max_count]
        # A damaged page needs the next one.
        pages = [await self.read_page(index) for index in reversed(list_page_indices(indices))]
        records = (record for page in reversed(pages) for record in page)
        return [record for record in records if numbering.get_index(record.version) in indices]

    async def read_page(self, page_index: int) -> list[VersionRecord]:
        if page_index not in self._pages:
            try:
                self._pages[page_index] = await self._read_complete_page(page_index)
            except self._damage_errors:
                self._pages[page_index] = await self._rebuild_page(page_index)
        return self._pages[page_index]

    async def _read_complete_page(self, page_index: int) -> list[VersionRecord]:
        """A record with a damaged key is absent from its page, or is part of another one."""
        page = await self._index.read_page(self._job, page_index)
        if len(page) != len(list_page_versions(self._job, page_index)):
            raise _LostPageError
        return page

    async def _rebuild_page(self, page_index: int) -> list[VersionRecord]:
        """Each manifest has its parent's digest, so an intact later record proves the result."""
        start = self._job.numbering.get_version(PAGE_SIZE * page_index)
        end = self._job.numbering.offset_version(start, PAGE_SIZE)
        records = self._job.recent_versions
        if records[0].version > end:
            records = await self.read_page(page_index + 1)
        records = list(records)
        while (child := records[0]).version > start:
            manifest = await self._read_manifest(child.version, child.manifest_digest)
            digest = decode_manifest(manifest).parent_manifest_digest or ""
            records.insert(0, await self._rebuild_record(child, digest))
        return [record for record in records if start <= record.version < end]

    async def _rebuild_record(self, child: VersionRecord, digest: str) -> VersionRecord:
        job, version = self._job, self._job.numbering.offset_version(child.version, -1)
        manifest, model = decode_manifest(await self._read_manifest(version, digest)), None
        if job.retained.has_model(version) and not manifest.is_lost:
            model = await self._read_blob(job.create_blob_id(version, manifest.model_digest))
        self.rebuilt_versions.append(version)
        return VersionRecord(
            version,
            manifest.round_id,
            digest,
            manifest.model_digest,
            len(model) if model else child.model_size,
            manifest.sum_digest,
            manifest.optimizer_digest,
            manifest.is_lost,
            manifest.privacy,
        )

    async def _read_manifest(self, version: int, digest: str) -> bytes:
        if (content := await self._read_blob(self._job.create_blob_id(version, digest))) is None:
            raise RefusalError(
                ErrorCode.BLOB_LOST,
                f"records of versions up to {version} are damaged, and the manifest of that "
                "version is lost or archived; `rookfl backup salvage` into its archive reads it",
            )
        return content


class RebuildingVersionIndex(VersionIndex):
    """Rebuilds lost pages, or raises `blob_lost`. It caches them, so it suits only one command."""

    def __init__(
        self, store: MetadataStore, read_blob: Callable[[BlobId], Awaitable[bytes | None]]
    ) -> None:
        self._create_recovery = partial(VersionRecovery, store, read_blob=read_blob)
        self._recoveries: dict[tuple[str, str, int], VersionRecovery] = {}
        super().__init__(store, partial(_read_required_page, read_blob))

    async def read_version(self, job: Job, version: int) -> VersionRecord:
        try:
            return await super().read_version(job, version)
        except (_LostPageError, MissingVersionError):
            page_index, offset = divmod(job.numbering.get_index(version), PAGE_SIZE)
            return (await self.read_page(job, page_index))[offset]

    async def read_page(self, job: Job, page_index: int) -> list[VersionRecord]:
        key = job.job_id, job.salt, job.latest.version
        recovery = self._recoveries.setdefault(key, self._create_recovery(job))
        return await recovery.read_page(page_index)


async def _read_required_page(
    read_blob: Callable[[BlobId], Awaitable[bytes | None]], blob_id: BlobId
) -> bytes:
    if (content := await read_blob(blob_id)) is None:
        raise _LostPageError
    return content
