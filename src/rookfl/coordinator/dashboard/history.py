"""What the dashboard and the metrics need from the manifests in the local blob store."""

import asyncio
import contextlib
import logging
import secrets
from dataclasses import dataclass, field

import msgspec
from async_lru import alru_cache
from msgspec import Raw, Struct

from rookfl.coordinator.dashboard.series import summarize_version
from rookfl.core.records.evaluation import Evaluation
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord, decode_manifest
from rookfl.core.rounds.jobs import Job
from rookfl.core.weighting.round_statistics import RoundStatistics, compute_round_statistics
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.versions import VersionIndex
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

_BATCH_SIZE = 16
_CACHE_SIZE = 64
_MAX_PAGE_SIZE = 2000


class SeriesPage(Struct, frozen=True):
    """Part of an append-only list of `VersionSummary`. A new `series_id` starts a new list."""

    series_id: str
    summaries: list[Raw]
    remaining_count: int


@dataclass(frozen=True)
class VersionDetails:
    statistics: RoundStatistics | None
    # Measured on the parent's model.
    evaluation: Evaluation


@dataclass
class _JobHistory:
    series_id: str = field(default_factory=lambda: secrets.token_hex(8))
    # In the order in which they were read.
    summaries: list[Raw] = field(default_factory=list)
    manifest_digests: dict[int, str] = field(default_factory=dict)
    unread_records: dict[int, VersionRecord] = field(default_factory=dict)


class VersionHistory:
    """Reads a job's manifests in the background, newest first, once someone views the job."""

    def __init__(self, view: ClusterView, versions: VersionIndex, store: BlobStore) -> None:
        self._view = view
        self._versions = versions
        self._store = store
        self._jobs: dict[str, _JobHistory] = {}
        self._requested: asyncio.Queue[str] = asyncio.Queue()
        self._pending_job_ids: set[str] = set()
        self._load_details = alru_cache(_CACHE_SIZE)(self._read_details)
        view.events.job_listeners.append(self._discard_history)

    def get_series(self, job: Job, series_id: str, offset: int) -> SeriesPage:
        """Return the summaries after the caller's first `offset`, and request the unread ones."""
        history = self._jobs.setdefault(job.job_id, _JobHistory())
        version_count = job.latest.version + 1 - job.first_manifest_version
        if len(history.summaries) < version_count and job.job_id not in self._pending_job_ids:
            self._pending_job_ids.add(job.job_id)
            self._requested.put_nowait(job.job_id)
        start = offset if series_id == history.series_id else 0
        summaries = history.summaries[start : start + _MAX_PAGE_SIZE]
        return SeriesPage(history.series_id, summaries, version_count - start - len(summaries))

    async def load_details(self, job: Job, version: int) -> VersionDetails | None:
        """Return None if this coordinator does not have the manifest yet."""
        digest = next(
            (r.manifest_digest for r in job.recent_versions if r.version == version), None
        )
        if digest is None and job.job_id in self._jobs:
            digest = self._jobs[job.job_id].manifest_digests.get(version)
        if digest:
            with contextlib.suppress(FileNotFoundError):
                return await self._load_details(job.create_blob_id(version, digest))
        return None

    async def run(self) -> None:
        while True:
            job_id = await self._requested.get()
            job, history = self._view.snapshot.jobs.get(job_id), self._jobs.get(job_id)
            try:
                if job and history:
                    await self._read_summaries(job, history)
            except (ProtocolError, OSError, msgspec.DecodeError) as error:
                logger.warning("cannot read the manifests of job %s: %s", job_id, error)
            self._pending_job_ids.remove(job_id)

    def _discard_history(self, job_id: str, before: Job | None, after: Job | None) -> None:
        if not (before and after and before.first_manifest_version == after.first_manifest_version):
            self._jobs.pop(job_id, None)

    async def _read_summaries(self, job: Job, history: _JobHistory) -> None:
        first_version = job.first_manifest_version + len(history.manifest_digests)
        records = [record for record in job.recent_versions if record.version >= first_version]
        if first_version < job.recent_versions[0].version:
            records = await self._versions.read_all_versions(job, first_version)
        history.manifest_digests |= {record.version: record.manifest_digest for record in records}
        history.unread_records |= {record.version: record for record in records}
        unread_records = list(reversed(history.unread_records.values()))
        for start in range(0, len(unread_records), _BATCH_SIZE):
            batch = unread_records[start : start + _BATCH_SIZE]
            summaries = await asyncio.to_thread(self._encode_summaries, job, batch)
            for version, summary in summaries.items():
                history.summaries.append(summary)
                del history.unread_records[version]

    def _encode_summaries(self, job: Job, records: list[VersionRecord]) -> dict[int, Raw]:
        summaries = {}
        for record in records:
            blob_id = job.create_blob_id(record.version, record.manifest_digest)
            if content := self._store.read_blob(blob_id):
                summary = summarize_version(record, content)
                summaries[record.version] = Raw(msgspec.json.encode(summary))
        return summaries

    async def _read_details(self, blob_id: BlobId) -> VersionDetails:
        def decode_details() -> VersionDetails:
            content = self._store.read_blob(blob_id)
            if content is None:
                raise FileNotFoundError(blob_id.digest)
            manifest = decode_manifest(content)
            plan = manifest.plan
            statistics = compute_round_statistics(plan, manifest.updates) if plan else None
            return VersionDetails(statistics, manifest.evaluation)

        return await asyncio.to_thread(decode_details)
