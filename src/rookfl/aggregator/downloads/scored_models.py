"""The files that devices download for the regression guard's check."""

from async_lru import alru_cache

from rookfl.aggregator.caches import CACHE_TTL_SECONDS, DerivedFile, JobCaches
from rookfl.core.quality.checks import list_scored_versions
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.storage.state.view import ClusterView

# By version: its record, and its quantized copy if it has one.
ScoredModels = dict[int, tuple[VersionRecord, DerivedFile | None]]


class ScoredModelCache:
    """A check lasts several rounds, and `JobCaches` evicts an older version in each."""

    def __init__(self, view: ClusterView, caches: JobCaches) -> None:
        self._view = view
        self._caches = caches
        self._load = alru_cache(maxsize=None, ttl=CACHE_TTL_SECONDS)(self._fetch_models)
        view.events.job_listeners.append(self._evict_models)

    async def load_models(self, job: Job) -> ScoredModels:
        versions = _list_versions(job)
        return await self._load(job.job_id, job.salt, versions) if versions else {}

    async def find_file(self, job: Job, digest: str) -> bytes | None:
        for record, copy in (await self.load_models(job)).values():
            if copy and copy.digest == digest:
                return copy.content
            if record.model_digest == digest:
                return await self._caches.load_model(job.job_id, record)
        return None

    async def _fetch_models(self, job_id: str, _: str, versions: tuple[int, ...]) -> ScoredModels:
        job, models = self._view.snapshot.get_job(job_id), {}
        for version in versions:
            record = await self._caches.versions.read_version(job, version)
            models[version] = record, await self._caches.load_quantized_model(job_id, record)
        return models

    def _evict_models(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if before and (versions := _list_versions(before)) != _list_versions(job):
            self._load.cache_invalidate(job_id, before.salt, versions)


def _list_versions(job: Job | None) -> tuple[int, ...]:
    return list_scored_versions(job.guard) if job and job.guard else ()
