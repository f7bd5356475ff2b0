"""What the dashboard and the metrics need from the manifests in the local blob store."""

import asyncio
import contextlib
import itertools
from collections.abc import Sized
from dataclasses import dataclass, field

import msgspec
from async_lru import alru_cache
from msgspec import Struct

from rookfl.core.evaluation import Evaluation
from rookfl.core.manifest import VersionRecord, decode_manifest
from rookfl.core.round_statistics import RoundStatistics, compute_round_statistics
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.blobs import BlobId, BlobStore
from rookfl.storage.records import Job
from rookfl.storage.versions import VersionIndex
from rookfl.storage.view import ClusterView

_BATCH_SIZE = 16
_CACHE_SIZE = 64


class _OverallMean(Struct, frozen=True):
    mean: float


class VersionSummary(Struct, frozen=True):
    """The fields of a manifest that are kept for every version. Decoding skips the updates."""

    version: int
    rollback_version: int | None = None
    evaluation: dict[str, _OverallMean] = msgspec.field(default_factory=dict)


@dataclass(frozen=True)
class VersionDetails:
    statistics: RoundStatistics | None
    # Measured on the parent's model.
    evaluation: Evaluation


@dataclass
class _JobHistory:
    summaries: dict[int, VersionSummary] = field(default_factory=dict)
    records: dict[int, VersionRecord] = field(default_factory=dict)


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

    def get_summaries(self, job: Job) -> list[VersionSummary]:
        """Return the summaries read so far, oldest first, and request the missing ones."""
        summaries = self._jobs.setdefault(job.job_id, _JobHistory()).summaries
        if count_unread_versions(job, summaries) and job.job_id not in self._pending_job_ids:
            self._pending_job_ids.add(job.job_id)
            self._requested.put_nowait(job.job_id)
        return [summaries[version] for version in sorted(summaries)]

    async def load_details(self, job: Job, version: int) -> VersionDetails | None:
        """Return None if this coordinator does not have the manifest yet."""
        known_records = self._jobs.get(job.job_id, _JobHistory()).records
        record = next((r for r in job.recent_versions if r.version == version), None)
        if record := record or known_records.get(version):
            with contextlib.suppress(FileNotFoundError):
                return await self._load_details(job.job_id, record)
        return None

    async def run(self) -> None:
        while True:
            job_id = await self._requested.get()
            with contextlib.suppress(ProtocolError):
                if job := self._view.snapshot.jobs.get(job_id):
                    await self._read_summaries(job, self._jobs.get(job_id, _JobHistory()))
            self._pending_job_ids.remove(job_id)

    def _discard_history(self, job_id: str, before: Job | None, after: Job | None) -> None:
        if not (before and after and before.first_manifest_version == after.first_manifest_version):
            self._jobs.pop(job_id, None)

    async def _read_summaries(self, job: Job, history: _JobHistory) -> None:
        history.records |= {record.version: record for record in job.recent_versions}
        if count_unread_versions(job, history.records):
            numbers = itertools.count(job.first_manifest_version)
            first_version = next(number for number in numbers if number not in history.records)
            records = await self._versions.read_all_versions(job, first_version)
            history.records |= {record.version: record for record in records}
        missing = sorted(history.records.keys() - history.summaries.keys(), reverse=True)
        for start in range(0, len(missing), _BATCH_SIZE):
            batch = [history.records[version] for version in missing[start : start + _BATCH_SIZE]]
            history.summaries |= await asyncio.to_thread(self._decode_summaries, job.job_id, batch)

    def _decode_summaries(
        self, job_id: str, records: list[VersionRecord]
    ) -> dict[int, VersionSummary]:
        return {
            record.version: msgspec.json.decode(content, type=VersionSummary)
            for record in records
            if (content := self._read_manifest(job_id, record))
        }

    async def _read_details(self, job_id: str, record: VersionRecord) -> VersionDetails:
        def decode_details() -> VersionDetails:
            content = self._read_manifest(job_id, record)
            if content is None:
                raise FileNotFoundError(record.manifest_digest)
            manifest = decode_manifest(content)
            plan = manifest.plan
            statistics = compute_round_statistics(plan, manifest.updates) if plan else None
            return VersionDetails(statistics, manifest.evaluation)

        return await asyncio.to_thread(decode_details)

    def _read_manifest(self, job_id: str, record: VersionRecord) -> bytes | None:
        return self._store.read_blob(BlobId(job_id, record.version, record.manifest_digest))


def count_unread_versions(job: Job, read_versions: Sized) -> int:
    return max(0, job.latest.version + 1 - job.first_manifest_version - len(read_versions))
