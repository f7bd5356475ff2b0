"""The files that devices download for the regression guard's check."""

from async_lru import alru_cache

from rookfl.aggregator.caches import DerivedFile, JobCaches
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
        # By job ID.
        self._models: dict[str, ScoredModels] = {}
        self._load = alru_cache(maxsize=None)(self._fetch_models)
        view.events.job_listeners.append(self._evict_models)

    def get_loaded_models(self, job: Job) -> ScoredModels:
        return self._models.get(job.job_id, {})

    async def load_models(self, job: Job) -> ScoredModels:
        """Return none if the job has no check, or if its check has changed meanwhile."""
        key = _identify_models(job)
        if key is None or key != _identify_models(self._view.snapshot.jobs.get(job.job_id)):
            return {}
        return await self._load(*key)

    async def find_file(self, job: Job, models: ScoredModels, digest: str) -> bytes | None:
        for record, copy in models.values():
            if copy and copy.digest == digest:
                return copy.content
            if record.model_digest == digest:
                return await self._caches.load_model(job.job_id, record)
        return None

    async def _fetch_models(
        self, job_id: str, salt: str, versions: tuple[int, ...]
    ) -> ScoredModels:
        job, models = self._view.snapshot.get_job(job_id), {}
        for version in versions:
            record = await self._caches.versions.read_version(job, version)
            models[version] = record, await self._caches.load_quantized_model(job_id, record)
        if (job_id, salt, versions) != _identify_models(self._view.snapshot.jobs.get(job_id)):
            return {}
        self._models[job_id] = models
        return models

    def _evict_models(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if (key := _identify_models(before)) and key != _identify_models(job):
            self._load.cache_invalidate(*key)
            self._models.pop(job_id, None)


def _identify_models(job: Job | None) -> tuple[str, str, tuple[int, ...]] | None:
    versions = list_scored_versions(job.guard) if job and job.guard else ()
    return (job.job_id, job.salt, versions) if job and versions else None
