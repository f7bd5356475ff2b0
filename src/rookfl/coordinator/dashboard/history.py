"""What the dashboard and the metrics need from the manifests in the local blob store."""

import asyncio
import contextlib
import itertools
import logging
import secrets
from dataclasses import dataclass, field
from functools import partial

import msgspec
from async_lru import alru_cache
from msgspec import Raw, Struct

from rookfl.coordinator.dashboard.series import summarize_version
from rookfl.core.records.evaluation import Evaluation, decode_evaluation
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord, decode_manifest
from rookfl.core.records.queries import QueryResult
from rookfl.core.rounds.jobs import Job
from rookfl.core.secure.answers import read_query_state
from rookfl.core.weighting.round_statistics import RoundStatistics, compute_round_statistics
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.versions import VersionIndex, get_page_index
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

_BATCH_SIZE = 16
_CACHE_SIZE = 64
_MAX_PAGE_SIZE = 2000
# A year has over a million versions, and a chart has about a thousand pixels.
_RECENT_VERSION_COUNT = 2000
_MAX_SAMPLED_VERSION_COUNT = 2000
# Above this, the summaries that are no longer charted are dropped, and every page reloads the rest.
_MAX_SUMMARY_COUNT = 6000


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
    # By version, in the order in which they were read.
    summaries: dict[int, Raw] = field(default_factory=dict)
    manifest_digests: dict[int, str] = field(default_factory=dict)

    def list_unread_versions(self, job: Job) -> list[int]:
        return [version for version in list_charted_versions(job) if version not in self.summaries]

    def drop_uncharted_versions(self, job: Job) -> None:
        versions = [version for version in list_charted_versions(job) if version in self.summaries]
        self.series_id = secrets.token_hex(8)
        self.summaries = {version: self.summaries[version] for version in versions}
        self.manifest_digests = {version: self.manifest_digests[version] for version in versions}


def list_charted_versions(job: Job) -> list[int]:
    """Return the recent versions and an even sample of the earlier ones, newest first."""
    indices = job.numbering.list_indices(job.first_manifest_version, job.latest.version + 1)
    earlier, recent = indices[:-_RECENT_VERSION_COUNT], indices[-_RECENT_VERSION_COUNT:]
    # A power of two, so that a later sample is a part of this one.
    stride = 2 ** (len(earlier) // _MAX_SAMPLED_VERSION_COUNT).bit_length()
    return list(map(job.numbering.get_version, [*reversed(recent), *reversed(earlier[::stride])]))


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
        # By job ID: the digest of its latest manifest, and the result of `load_latest_accuracy`.
        self._accuracies: dict[str, tuple[str, tuple[int, float] | None]] = {}
        view.events.job_listeners.append(self._discard_history)

    def get_series(self, job: Job, series_id: str, offset: int) -> SeriesPage:
        """Return the summaries after the caller's first `offset`, and request the unread ones."""
        history = self._jobs.setdefault(job.job_id, _JobHistory())
        unread_count = len(history.list_unread_versions(job))
        if unread_count and job.job_id not in self._pending_job_ids:
            self._pending_job_ids.add(job.job_id)
            self._requested.put_nowait(job.job_id)
        start = offset if series_id == history.series_id else 0
        summaries = list(history.summaries.values())[start:]
        remaining_count = unread_count + len(summaries[_MAX_PAGE_SIZE:])
        return SeriesPage(history.series_id, summaries[:_MAX_PAGE_SIZE], remaining_count)

    async def load_details(self, job: Job, version: int) -> VersionDetails | None:
        """Return None if this coordinator does not have the manifest yet."""
        digest = self._jobs.get(job.job_id, _JobHistory()).manifest_digests.get(version)
        if digest is None and (
            self._view.is_connected or version >= job.recent_versions[0].version
        ):
            with contextlib.suppress(ProtocolError):
                digest = (await self._versions.read_version(job, version)).manifest_digest
        if digest:
            with contextlib.suppress(FileNotFoundError):
                return await self._load_details(job.create_blob_id(version, digest))
        return None

    async def load_latest_accuracy(self, job: Job) -> tuple[int, float] | None:
        """Return the version that the latest manifest measures, and its accuracy."""
        digest, accuracy = self._accuracies.get(job.job_id, ("", None))
        if digest != job.latest.manifest_digest:
            blob_id = job.create_blob_id(job.latest.version, job.latest.manifest_digest)
            # Until this coordinator has the manifest, the previous value applies.
            if content := await asyncio.to_thread(self._store.read_blob, blob_id):
                summary = decode_evaluation(content).get("accuracy")
                accuracy = (job.latest.version - 1, summary.mean) if summary else None
                self._accuracies[job.job_id] = blob_id.digest, accuracy
        return accuracy

    async def load_query_result(self, job: Job) -> QueryResult | None:
        """Return None also if this coordinator does not have the last version yet."""
        if job.config.query is None:
            return None
        blob_id = job.create_blob_id(job.latest.version, job.latest.model_digest)
        content = await asyncio.to_thread(self._store.read_blob, blob_id)
        return read_query_state(content).result if content else None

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
            self._accuracies.pop(job_id, None)

    async def _read_summaries(self, job: Job, history: _JobHistory) -> None:
        if len(history.summaries) > _MAX_SUMMARY_COUNT:
            history.drop_uncharted_versions(job)
        unread_versions = history.list_unread_versions(job)
        for _, group in itertools.groupby(unread_versions, partial(get_page_index, job)):
            records = await self._read_records(job, list(group))
            for start in range(0, len(records), _BATCH_SIZE):
                batch = records[start : start + _BATCH_SIZE]
                summaries = await asyncio.to_thread(self._encode_summaries, job, batch)
                history.summaries |= summaries
                history.manifest_digests |= {
                    item.version: item.manifest_digest
                    for item in batch
                    if item.version in summaries
                }

    async def _read_records(self, job: Job, versions: list[int]) -> list[VersionRecord]:
        """`versions` are in one page, newest first."""
        if len(versions) == 1 or versions[-1] >= job.recent_versions[0].version:
            return [await self._versions.read_version(job, version) for version in versions]
        page = await self._versions.read_page(job, get_page_index(job, versions[0]))
        return [record for record in reversed(page) if record.version in versions]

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
