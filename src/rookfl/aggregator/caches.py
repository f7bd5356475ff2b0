"""An aggregator's caches of immutable data: job keys, models and manifests."""

import asyncio
from dataclasses import dataclass, field
from functools import lru_cache

from async_lru import alru_cache

from rookfl import tensors
from rookfl.aggregator.artifacts import ArtifactStore
from rookfl.aggregator.downloads.lru_files import LruFiles
from rookfl.aggregator.round_cache import RoundCache
from rookfl.auth.key_rings import KeyRing, derive_key
from rookfl.core.aggregation.evaluation_rounds import EvaluationReceipts
from rookfl.core.config import JobConfig
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import UpdateEntry, VersionRecord, decode_manifest_updates
from rookfl.core.records.quality import EvaluatedModel
from rookfl.core.records.releases import ARTIFACT_VERSION, ReleasedModel, list_pinned_files
from rookfl.core.rounds.jobs import Job
from rookfl.core.tensor_roles import ROLE_SETTINGS
from rookfl.protocol.encodings import encode_model_copy
from rookfl.storage.state.evaluations import read_receipts
from rookfl.storage.state.versions import VersionIndex
from rookfl.storage.state.view import ClusterView
from rookfl.tensors.control_variates import remove_controls

# For each kind of data: of one job that has rounds, or of all other jobs together.
_CACHE_SIZE = 8
# The manifests of the other jobs. After a site's loss, the devices of every job ask for them.
_SHARED_MANIFEST_COUNT = 64
# For each cache. Every concurrent fetch costs a coordinator a TLS handshake, and its hedges more.
_MAX_MANIFEST_FETCH_COUNT = 2
# Frees the memory of a job whose devices have left.
_CACHE_TTL_SECONDS = 600
# Of the released models of all jobs, in bytes.
_MAX_RELEASED_SIZE = 384 * 2**20
# Few devices ask for an older version, which is then fetched again.
_RETAINED_VERSION_COUNT = 2

# An evaluated model may belong to another job than the one whose devices download it.
StoredModel = VersionRecord | EvaluatedModel


@dataclass(frozen=True)
class DerivedFile:
    """A copy of a published model, or a difference. Every aggregator derives equal bytes."""

    digest: str
    content: bytes

    @classmethod
    def from_content(cls, content: bytes) -> "DerivedFile":
        return cls(tensors.compute_digest(content), content)

    @classmethod
    def from_copy(cls, content: bytes | None) -> "DerivedFile | None":
        return cls.from_content(content) if content else None


@dataclass(frozen=True)
class CopySettings:
    """A cache key: the `values` of the settings in `config` that determine a quantized copy."""

    values: tuple[object, ...]
    config: JobConfig = field(compare=False)


class JobCaches:
    """Concurrent callers of a `load_` method share one fetch.

    A job has its own cache from its first round on, so that no other job evicts its data.
    """

    def __init__(
        self, view: ClusterView, artifacts: ArtifactStore, cluster_key: bytes, ticket_keys: KeyRing
    ) -> None:
        self._view = view
        self._artifacts = artifacts
        self._cluster_key = cluster_key
        view.status.cluster_key_id = derive_key(cluster_key, "key ID")[:8].hex()
        self.versions = VersionIndex(view.store, artifacts.fetch_file)
        self.rounds = RoundCache(view, self.load_model)
        self._ticket_keys = ticket_keys
        self._job_caches: dict[str, _Cache] = {}
        self._shared_cache = _Cache(artifacts, _SHARED_MANIFEST_COUNT)
        # Apps download a release long after the job's cache has evicted its version.
        self._released_models = LruFiles[ReleasedModel, bytes](len)
        self._fetch_release_once = alru_cache(maxsize=None, ttl=0)(self._fetch_released_model)
        view.events.job_listeners.append(self._update_cache)

    def get_job_key(self, job: Job) -> bytes:
        return _derive_job_key(self._cluster_key, job.job_id, job.pseudonym_salt or job.salt)

    def list_job_keys(self, job: Job) -> list[bytes]:
        """Return the job key, and those from before each restore."""
        salts = job.earlier_salts or ()
        earlier_keys = (_derive_job_key(self._cluster_key, job.job_id, salt) for salt in salts)
        return [self.get_job_key(job), *earlier_keys]

    def get_ticket_keys(self, job: Job) -> list[bytes]:
        """Unlike the job key, these rotate."""
        keys = self._ticket_keys.get_keys()
        return [derive_key(_derive_job_key(key, job.job_id, job.salt), "ticket") for key in keys]

    async def load_model(self, job_id: str, record: StoredModel) -> bytes:
        return await self._get_cache(job_id).load_model(*_identify_model(job_id, record))

    async def load_next_model(self, job: Job, blob_id: BlobId) -> bytes:
        """The blob may never be published, so only peers may receive it."""
        return await self._get_cache(job.job_id).load_model(blob_id, job.latest.model_size)

    async def load_quantized_model(self, job_id: str, record: StoredModel) -> DerivedFile | None:
        """Return None if the copy would equal the model."""
        config = self._view.snapshot.get_job(job_id).config
        if config.download_encoding == "float32" or _is_quantized(record):
            return None
        return await self.load_plain_copy(job_id, record, get_copy_settings(config))

    async def load_plain_copy(
        self, job_id: str, record: StoredModel, settings: CopySettings
    ) -> DerivedFile | None:
        return await self._get_cache(job_id).load_copy(job_id, record, settings)

    async def load_entries(self, job_id: str, record: VersionRecord) -> dict[str, UpdateEntry]:
        return await self._get_cache(job_id).load_entries(job_id, record)

    async def load_receipts(self, job_id: str, round_id: int) -> EvaluationReceipts | None:
        """Call only after the round has ended."""
        return await self._get_cache(job_id).load_receipts(self._view.store, job_id, round_id)

    async def load_released_model(self, model: ReleasedModel) -> bytes:
        if model in self._released_models:
            return self._released_models.get_file(model)
        return await self._fetch_release_once(model)

    async def _fetch_released_model(self, model: ReleasedModel) -> bytes:
        blob_id = BlobId(model.job_id, model.version, model.digest)
        content = await self._artifacts.fetch_file(blob_id, model.size)
        content = await asyncio.to_thread(remove_controls, content) if model.plain_file else content
        self._released_models.add_file(model, content, _MAX_RELEASED_SIZE)
        return content

    def _get_cache(self, job_id: str) -> "_Cache":
        return self._job_caches.get(job_id, self._shared_cache)

    def _update_cache(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if before and job:
            self._get_cache(job_id).evict_old_data(before, job)
        if before and before.releases != (job.releases if job else None):
            jobs = self._view.snapshot.jobs.values()
            pinned = {f for item in jobs for f in list_pinned_files(item.job_id, item.releases)}
            self._released_models.retain_files(pinned.__contains__)
        is_assigned = self._view.snapshot.is_assigned(job_id, self._view.node)
        if job and job.live_rounds and is_assigned:
            if job_id not in self._job_caches:
                self._job_caches[job_id] = _Cache(self._artifacts)
        elif not (job and job.is_running and is_assigned) and job_id in self._job_caches:
            self._job_caches.pop(job_id).clear()


class _Cache:
    def __init__(self, artifacts: ArtifactStore, manifest_count: int = _CACHE_SIZE) -> None:
        self._artifacts = artifacts
        self.load_model = alru_cache(_CACHE_SIZE, ttl=_CACHE_TTL_SECONDS)(
            artifacts.fetch_shared_file
        )
        self.load_copy = alru_cache(2 * _CACHE_SIZE, ttl=_CACHE_TTL_SECONDS)(
            self._derive_quantized_model
        )
        self.load_entries = alru_cache(manifest_count, ttl=_CACHE_TTL_SECONDS)(self._fetch_entries)
        self._manifest_slots = asyncio.Semaphore(_MAX_MANIFEST_FETCH_COUNT)
        self.load_receipts = alru_cache(_CACHE_SIZE, ttl=_CACHE_TTL_SECONDS)(read_receipts)

    def clear(self) -> None:
        for load in (self.load_model, self.load_copy, self.load_entries, self.load_receipts):
            load.cache_clear()

    def evict_old_data(self, previous: Job, job: Job) -> None:
        copy_settings = get_copy_settings(previous.config)
        for model in list_evaluated_models(previous):
            if model not in list_evaluated_models(job):
                self.load_model.cache_invalidate(*_identify_model(job.job_id, model))
                self.load_copy.cache_invalidate(job.job_id, model, copy_settings)
        for record in previous.recent_versions:
            if record.version <= job.latest.version - _RETAINED_VERSION_COUNT:
                self.load_model.cache_invalidate(*_identify_model(job.job_id, record))
                self.load_entries.cache_invalidate(job.job_id, record)
                self.load_copy.cache_invalidate(job.job_id, record, copy_settings)

    async def _derive_quantized_model(
        self, job_id: str, record: StoredModel, settings: CopySettings
    ) -> DerivedFile | None:
        model = await self.load_model(*_identify_model(job_id, record))
        return await asyncio.to_thread(
            lambda: DerivedFile.from_copy(encode_model_copy(settings.config, model))
        )

    async def _fetch_entries(self, job_id: str, record: VersionRecord) -> dict[str, UpdateEntry]:
        blob_id = BlobId(job_id, record.version, record.manifest_digest)
        async with self._manifest_slots:
            content = await self._artifacts.fetch_file(blob_id)
        return {entry.pseudonym: entry for entry in decode_manifest_updates(content)}


def list_evaluated_models(job: Job) -> list[EvaluatedModel]:
    """Return the models of the evaluations whose rounds are invited or active."""
    evaluations = filter(None, map(job.get_evaluation, job.live_rounds))
    return [model for evaluation in evaluations for model in evaluation.models]


def _is_quantized(record: StoredModel) -> bool:
    return isinstance(record, EvaluatedModel) and bool(record.is_quantized)


def _identify_model(job_id: str, record: StoredModel) -> tuple[BlobId, int]:
    if _is_quantized(record):
        return BlobId(job_id, ARTIFACT_VERSION, record.model_digest), record.model_size
    owner_id = record.job_id if isinstance(record, EvaluatedModel) else job_id
    return BlobId(owner_id, record.version, record.model_digest), record.model_size


def get_copy_settings(config: JobConfig) -> CopySettings:
    keys = "format_version", "download_encoding", *ROLE_SETTINGS
    return CopySettings(tuple(getattr(config, key) for key in keys), config)


@lru_cache(maxsize=1024)
def _derive_job_key(key: bytes, job_id: str, salt: str) -> bytes:
    return derive_key(key, f"job {job_id} {salt}")
