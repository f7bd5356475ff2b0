"""The coordinators' disk space: its forecast, and whether another version fits."""

import asyncio
import math
from collections.abc import Iterable

from msgspec import structs

from rookfl.core.rounds.jobs import Job
from rookfl.core.versions import forecast
from rookfl.core.versions.forecast import SECONDS_PER_DAY, JobUsage, VersionSizes
from rookfl.protocol.operator import DiskForecast
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.view import ClusterView


class DiskForecaster:
    def __init__(self, view: ClusterView, store: BlobStore) -> None:
        self._view = view
        self._store = store
        self._usages: dict[str, JobUsage] = {}
        # By job ID: the blobs of the version that was measured last. A job changes more often.
        self._sizes: dict[str, tuple[frozenset[str], VersionSizes]] = {}
        # The inputs and the result of the last search over all jobs, which every status includes.
        self._estimate: tuple[object, int | None] = None, None
        view.events.job_listeners.append(self._discard_usage)

    async def forecast_jobs(self, jobs: Iterable[Job]) -> list[DiskForecast]:
        available_bytes = self._get_available_bytes()
        seconds_until_full = await self.estimate_seconds_until_full()
        return [
            DiskForecast(
                stored_bytes=usage.stored_bytes,
                seconds_per_version=usage.seconds_per_version,
                day_growth_bytes=round(usage.estimate_growth_bytes(SECONDS_PER_DAY)),
                year_growth_bytes=round(usage.estimate_growth_bytes(365 * SECONDS_PER_DAY)),
                available_bytes=available_bytes,
                seconds_until_full=seconds_until_full,
            )
            for usage in await self._measure_usages(jobs)
        ]

    async def estimate_seconds_until_full(self) -> int | None:
        """Return when all running jobs together will have filled the first coordinator's disk."""
        if (available_bytes := self._get_available_bytes()) is None:
            return None
        jobs = [job for job in self._view.snapshot.jobs.values() if job.is_running]
        inputs = await self._measure_usages(jobs), available_bytes
        if inputs != self._estimate[0]:
            self._estimate = inputs, forecast.estimate_seconds_until_full(*inputs)
        return self._estimate[1]

    def _get_available_bytes(self) -> int | None:
        sizes = self._view.snapshot.get_available_disk_bytes().values()
        return max(0, min(sizes)) if sizes else None

    async def _measure_usages(self, jobs: Iterable[Job]) -> list[JobUsage]:
        usages = []
        for job in jobs:
            if (usage := self._usages.get(job.job_id)) is None:
                usage = await asyncio.to_thread(self._measure_usage, job)
                if self._view.snapshot.jobs.get(job.job_id) is job:
                    self._usages[job.job_id] = usage
            usages.append(usage)
        return usages

    def _discard_usage(self, job_id: str, before: Job | None, after: Job | None) -> None:
        self._usages.pop(job_id, None)
        if after is None:
            self._sizes.pop(job_id, None)

    def _measure_usage(self, job: Job) -> JobUsage:
        retained, get_index = job.retained, job.numbering.get_index
        return JobUsage(
            config=job.next_config or job.config,
            retained=structs.replace(
                retained,
                first_model_version=get_index(retained.first_model_version),
                first_sum_version=get_index(retained.first_sum_version),
                first_manifest_version=get_index(retained.first_manifest_version),
            ),
            latest_version=job.latest_index,
            pinned_version_count=len(job.pinned_versions),
            sizes=self._measure_sizes(job),
            seconds_per_version=forecast.estimate_seconds_per_version(
                job.next_config or job.config, job.ended_rounds
            ),
            remaining_version_count=_count_remaining_versions(job),
        )

    def _measure_sizes(self, job: Job) -> VersionSizes:
        for record in reversed(job.recent_versions):
            if not record.sum_digest:
                continue
            digests = frozenset(job.get_retained_digests(record))
            if (measured := self._sizes.get(job.job_id)) and measured[0] == digests:
                return measured[1]
            sizes = self._store.list_blobs(job.job_id, record.version, job.generation)
            if sizes.keys() >= digests:
                manifest_bytes = sizes.pop("", 0) + sizes.pop(record.manifest_digest)
                model_bytes = sizes.pop(record.model_digest)
                result = VersionSizes(manifest_bytes, model_bytes, sum(sizes.values()))
                # Any other file is about to be deleted.
                if sizes.keys() <= digests:
                    self._sizes[job.job_id] = digests, result
                return result
        return forecast.estimate_version_sizes(job.config, job.latest.model_size)


def _count_remaining_versions(job: Job) -> float:
    if not job.is_running:
        return 0
    config, account = job.next_config or job.config, job.latest.privacy
    count = (config.max_version or math.inf) - job.latest.version
    if config.privacy and account:
        count = min(count, config.privacy.round_count - account.spent_round_count)
    return max(0, count)
