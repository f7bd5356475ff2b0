"""The operator client's methods that read, verify and archive published versions."""

import asyncio
import math
from typing import TYPE_CHECKING, Protocol

import msgspec

from rookfl.client.http.failover import (
    format_job_path,
)
from rookfl.client.operator.requests import OperatorRequests
from rookfl.core.records.manifest import Manifest, VersionRecord, decode_manifest
from rookfl.protocol import metrics
from rookfl.protocol import operator as wire
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.operator import JobStatus

if TYPE_CHECKING:
    from rookfl.core.versions.verification import VerificationResult

_ARCHIVE_CONCURRENCY = 16
_UNREADABLE_BLOB_CODES = ErrorCode.NOT_FOUND, ErrorCode.FORBIDDEN, ErrorCode.BLOB_LOST


class Archive(Protocol):
    """Blobs off the cluster, such as a `rookfl.cluster.archive.DirectoryArchive`. Methods block."""

    def read_blob(self, job_id: str, version: int, digest: str) -> bytes | None:
        """Return None unless the archive has an intact copy."""

    def write_blob(self, job_id: str, version: int, digest: str, content: bytes) -> None:
        """Return once `content` is durable."""


class _ParentLink(msgspec.Struct):
    parent_manifest_digest: str | None


class VersionMethods(OperatorRequests):
    async def get_version(self, job_id: str, version: int) -> VersionRecord:
        path = format_job_path(wire.VERSION_PATH, job_id, version=version)
        return await self._get_message(path, VersionRecord)

    async def get_blob(
        self, job_id: str, version: int, digest: str, size: int | None = None
    ) -> bytes:
        """Return a blob of `version`, after checking its digest."""
        path = format_job_path(wire.BLOB_PATH, job_id, version=version, digest=digest)
        return await self._client.download_blob(path, digest, size, self._retry_timeout_seconds)

    async def get_manifest(self, job_id: str, version: int) -> Manifest:
        record = await self.get_version(job_id, version)
        return decode_manifest(await self.get_blob(job_id, version, record.manifest_digest))

    async def get_model(self, job_id: str, version: int) -> bytes:
        """Return the safetensors bytes of `version`."""
        record = await self.get_version(job_id, version)
        return await self.get_blob(job_id, version, record.model_digest, record.model_size)

    async def get_parent_metrics(self, job_id: str, version: int) -> metrics.ParentMetrics:
        """Return the metrics in the manifest of `version`, which a viewer may not read."""
        path = format_job_path(metrics.PARENT_METRICS_PATH, job_id, version=version)
        return await self._get_message(path, metrics.ParentMetrics)

    async def list_metrics(self, job_id: str, first_version: int = 0) -> list[metrics.MetricRow]:
        """Return the means by version and stratum, except those in archived manifests."""
        job, path = await self.get_job(job_id), format_job_path(metrics.JOB_METRICS_PATH, job_id)
        first_version = max(first_version, job.first_manifest_version - 1)
        indices = job.numbering.list_indices(first_version, job.latest.version)
        rows: list[metrics.MetricRow] = []
        for start in map(job.numbering.get_version, indices[:: metrics.DEFAULT_VERSION_COUNT]):
            query = f"?first_version={start}&count={metrics.DEFAULT_VERSION_COUNT}"
            rows += await self._get_message(path + query, list[metrics.MetricRow])
        return rows

    async def verify_version(
        self,
        job_id: str,
        version: int,
        blob_cache: dict[str, bytes] | None = None,
        archive: Archive | None = None,
    ) -> "VerificationResult":
        """Check `version` against its parent on this machine. Raises `VerificationError`.

        Calls for consecutive versions that share a `blob_cache` download each blob once.
        `archive` supplies the blobs that the cluster no longer has.
        """
        # The import loads numba, which devices do not need.
        from rookfl.core.versions.verification import verify_version

        record = await self.get_version(job_id, version)
        parent_version = version - 1
        if version and record.sum_digest is None:
            parent_version = (await self.get_job(job_id)).numbering.offset_version(version, -1)
        parent = await self.get_version(job_id, parent_version) if version else None
        blobs = {} if blob_cache is None else blob_cache
        for digest in blobs.keys() - set(parent.digests if parent else ()):
            del blobs[digest]
        for source in filter(None, (parent, record)):
            await self._add_blobs(job_id, source, blobs, archive)
        restored = None
        if parent and record.sum_digest is None:
            rollback_version = decode_manifest(blobs[record.manifest_digest]).rollback_version
            restored = await self.get_version(job_id, rollback_version or 0)
        return await asyncio.to_thread(verify_version, record, parent, blobs, restored)

    async def archive_manifests(
        self, job_id: str, before_version: int, archive: Archive
    ) -> JobStatus:
        """Store the manifests below `before_version` in `archive`, then delete the cluster's."""
        job = await self.get_job(job_id)
        last_version = job.numbering.offset_version(before_version, -1)
        if last_version < job.first_manifest_version:
            if before_version > 0 and not await self.has_archived_manifest(
                job_id, last_version, archive
            ):
                raise RefusalError(
                    ErrorCode.NOT_FOUND,
                    f"the manifests below version {job.first_manifest_version} are already "
                    f"archived, and this archive lacks that of version {last_version}; "
                    "keep the earlier archive, or copy it",
                )
            return job
        last = await self.get_version(job_id, last_version)
        versions = job.numbering.list_versions(job.first_manifest_version, before_version)
        # These tell the job from another with its ID and its first manifests, whose backup in
        # `archive` may be deleted: version 1, and the first version of each restore.
        for version in {job.numbering.get_version(1), *(end for _, end in job.numbering.gaps)}:
            if before_version <= version <= job.latest.version:
                await self._copy_manifests(job_id, [version], archive)
        size = math.ceil(len(versions) / _ARCHIVE_CONCURRENCY)
        parts = (versions[start : start + size] for start in range(0, len(versions), size))
        tasks = [asyncio.create_task(self._copy_manifests(job_id, part, archive)) for part in parts]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        request = wire.Archive(before_version, last.manifest_digest)
        return await self._send_command("POST", wire.ARCHIVE_PATH, job_id, request)

    async def has_archived_manifest(self, job_id: str, version: int, archive: Archive) -> bool:
        digest = (await self.get_version(job_id, version)).manifest_digest
        return await asyncio.to_thread(archive.read_blob, job_id, version, digest) is not None

    async def _copy_manifests(self, job_id: str, versions: list[int], archive: Archive) -> None:
        digest = (await self.get_version(job_id, versions[-1])).manifest_digest
        for version in reversed(versions):
            content = await asyncio.to_thread(archive.read_blob, job_id, version, digest)
            if content is None:
                content = await self.get_blob(job_id, version, digest)
                await asyncio.to_thread(archive.write_blob, job_id, version, digest, content)
            digest = msgspec.json.decode(content, type=_ParentLink).parent_manifest_digest or ""

    async def _add_blobs(
        self, job_id: str, record: VersionRecord, blobs: dict[str, bytes], archive: Archive | None
    ) -> None:
        """Add the blobs of `record` to `blobs`, except for pruned and forbidden ones."""
        for digest in set(record.digests) - blobs.keys():
            try:
                blobs[digest] = await self.get_blob(job_id, record.version, digest)
            except RefusalError as error:
                if error.code not in _UNREADABLE_BLOB_CODES:
                    raise
                arguments = job_id, record.version, digest
                if archive and (content := await asyncio.to_thread(archive.read_blob, *arguments)):
                    blobs[digest] = content
                elif digest == record.manifest_digest or error.code == ErrorCode.BLOB_LOST:
                    raise
