"""The published versions that devices may read."""

from rookfl.aggregator.artifacts import ArtifactStore
from rookfl.aggregator.caches import DerivedFile, JobCaches, StoredModel, list_evaluated_models
from rookfl.aggregator.downloads.derivation import FileDeriver
from rookfl.aggregator.downloads.differences import DifferenceService
from rookfl.aggregator.downloads.scored_models import ScoredModelCache
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.releases import ModelFile, list_pinned_files
from rookfl.core.rounds.dependencies import list_copied_routes
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_routes import route_release
from rookfl.core.settings.targeting import DeviceProfile, is_routed
from rookfl.protocol import device
from rookfl.protocol.device import ModelVersion
from rookfl.protocol.errors import ErrorCode, RefusalError, RetryableError, UnavailableError
from rookfl.storage.state.view import ClusterView


class ModelService:
    def __init__(
        self, view: ClusterView, caches: JobCaches, artifacts: ArtifactStore, deriver: FileDeriver
    ) -> None:
        self._view = view
        self._caches = caches
        self._artifacts = artifacts
        self.scored_models = ScoredModelCache(view, caches)
        self.differences = DifferenceService(view, caches, artifacts, deriver)

    async def read_latest_version(self, job_id: str, highest_version: int) -> ModelVersion:
        job = await self.read_job(job_id, highest_version)
        if not (job.next_config or job.config).serves_latest:
            message = f"job {job_id!r} has serves_latest = false; read its release instead"
            raise RefusalError(ErrorCode.FORBIDDEN, message)
        return self.describe_model(job_id, job.latest)

    async def read_release(
        self, job_id: str, device_id: str, highest_release: int, profile: DeviceProfile
    ) -> device.ServedRelease:
        entry, snapshot = await self._view.read_job(job_id), self._view.snapshot
        # Otherwise their devices would replace their models by those of `entry`.
        absent_ids = {*(entry.releasing_route_ids or ())}.difference(snapshot.jobs)
        reasons = {**dict.fromkeys(absent_ids, "it is not restored"), **snapshot.unreadable_jobs}
        for blocked_id, reason in reasons.items():
            routes = list_copied_routes(entry, blocked_id)
            if any(is_routed(route, device_id, profile) for route in routes):
                raise UnavailableError(f"job {blocked_id!r} is blocked: {reason}")
        jobs = snapshot.jobs.values()
        job_id, release, number = route_release(entry, jobs, device_id, highest_release, profile)
        if highest_release > number:
            message = f"highest_release is {highest_release}; the release is {number}"
            raise RetryableError(ErrorCode.VERSION_BEHIND, message)
        if (model := release.model) is None:
            return device.ServedRelease(number, None, job_id, release.number)

        def describe_file(file: ModelFile) -> ModelVersion:
            return self._artifacts.describe_file(job_id, model.version, file.digest, file.size)

        return device.ServedRelease(
            number,
            describe_file(model.served_file),
            job_id,
            release.number,
            {name: describe_file(file) for name, file in (release.artifacts or {}).items()},
            release.signature or None,
        )

    async def load_encrypted_file(self, name: str) -> tuple[str, memoryview]:
        """Return the job ID and the ciphertext of a file's name on the CDN."""
        job_id, digest, source = file_id = self._artifacts.cdn.parse_name(name)
        if source:
            content = await self.differences.load_file(file_id, is_encrypted=True)
        else:
            content = await self.load_published_model(job_id, digest)
        return job_id, await self._artifacts.cdn.encrypt_file(digest, content)

    async def load_published_model(self, job_id: str, digest: str) -> bytes:
        """Return a file of a release, or a recent version's model or its quantized copy."""
        content = await self._find_model(await self._view.get_job(job_id), digest)
        content = content or await self._find_model(await self._view.read_job(job_id), digest)
        if content is None:
            message = f"no release or recent version of job {job_id!r} has this digest"
            raise RefusalError(ErrorCode.NOT_FOUND, message)
        return content

    async def relay_model(self, blob_id: BlobId) -> bytes:
        """Return no bytes unless the blob is a recent version's model, or the next one's."""
        job = await self._view.get_job(blob_id.job_id)
        if job.active_round and blob_id.version == job.latest.version + 1:
            return await self._caches.load_next_model(job, blob_id)
        if job.latest.version < blob_id.version:
            job = await self._view.read_job(job.job_id)
        for record in job.recent_versions:
            if blob_id == BlobId(job.job_id, record.version, record.model_digest):
                return await self._caches.load_model(job.job_id, record)
        return b""

    async def read_job(self, job_id: str, highest_version: int) -> Job:
        job = await self._view.read_job(job_id)
        if highest_version > job.latest.version:
            raise RetryableError(
                ErrorCode.VERSION_BEHIND,
                f"highest_version is {highest_version}; the latest is {job.latest.version}",
            )
        return job

    def describe_model(self, job_id: str, record: StoredModel) -> ModelVersion:
        fields = record.version, record.model_digest, record.model_size
        return self._artifacts.describe_file(job_id, *fields)

    async def describe_quantized_model(
        self, job_id: str, record: StoredModel
    ) -> ModelVersion | None:
        quantized = await self._caches.load_quantized_model(job_id, record)
        return self.describe_copy(job_id, record, quantized) if quantized else None

    def describe_copy(
        self, job_id: str, record: StoredModel, copy: DerivedFile | None
    ) -> ModelVersion:
        """Without a `copy`, describe the model itself."""
        if copy is None:
            return self.describe_model(job_id, record)
        return self._artifacts.describe_file(job_id, record.version, copy.digest, len(copy.content))

    async def describe_download(
        self, job_id: str, model: StoredModel, is_quantized: bool
    ) -> ModelVersion:
        quantized = await self.describe_quantized_model(job_id, model) if is_quantized else None
        return quantized or self.describe_model(job_id, model)

    async def _find_model(self, job: Job, digest: str) -> bytes | None:
        models: list[StoredModel] = [*list_evaluated_models(job), *reversed(job.recent_versions)]
        for record in models:
            if record.model_digest == digest:
                return await self._caches.load_model(job.job_id, record)
        for model in list_pinned_files(job.job_id, reversed(job.releases)):
            if model.served_file.digest == digest:
                return await self._caches.load_released_model(model)
        scored = self.scored_models
        if content := await scored.find_file(job, scored.get_loaded_models(job), digest):
            return content
        for record in models:
            quantized = await self._caches.load_quantized_model(job.job_id, record)
            if quantized and quantized.digest == digest:
                return quantized.content
        # This comes last, so that an unreadable reference version fails no round's download.
        return await scored.find_file(job, await scored.load_models(job), digest)
