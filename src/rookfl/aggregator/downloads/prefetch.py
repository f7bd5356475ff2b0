"""Loads a new version's model and an invited cohort before the devices ask for them."""

import asyncio
import contextlib
import logging

from rookfl.aggregator.caches import DerivedFile, JobCaches
from rookfl.aggregator.downloads.bucket import ArtifactBucket
from rookfl.aggregator.downloads.cdn import FileId
from rookfl.aggregator.downloads.differences import DifferenceService
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.downloads import has_differences
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.transitions import add_version
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.view import ClusterView
from rookfl.system.step_timer import StepTimer

logger = logging.getLogger(__name__)

# The assignments need the CPU first. A device that asks for a preview earlier does not wait.
_PREVIEW_DELAY_SECONDS = 1.0


class ModelPrefetcher:
    def __init__(
        self,
        view: ClusterView,
        caches: JobCaches,
        differences: DifferenceService,
        task_group: asyncio.TaskGroup,
        bucket: ArtifactBucket | None,
    ) -> None:
        self._bucket = bucket
        self._differences = differences
        self._view = view
        self._caches = caches
        self._task_group = task_group
        view.events.job_listeners.append(self._start_fetch)

    def stage_version(self, job_id: str, record: VersionRecord) -> None:
        """Prepare for the publication of `record`. Nothing of it is served until etcd has it."""
        job = self._view.snapshot.jobs.get(job_id)
        if not (job and job.invited_rounds and record.version == job.latest.version + 1):
            return
        self._task_group.create_task(self._load_model(add_version(job, record)))

    def _start_fetch(self, job_id: str, before: Job | None, job: Job | None) -> None:
        # A set-aside node serves no member, and a model would fill its slow link for seconds.
        if self._view.node.instance in self._view.snapshot.set_aside_instances:
            return
        if before and job and job.next_round_id and self._needs_new_model(before, job):
            self._task_group.create_task(self._load_model(job))
        if job and job.invited_rounds and not (before and before.live_rounds == job.live_rounds):
            self._task_group.create_task(self._load_cohorts(job_id))

    def _needs_new_model(self, before: Job, job: Job) -> bool:
        node = self._view.node
        was_assigned = node.name in (before.aggregator_names or [node.name])
        is_new = job.latest.version > before.latest.version or not was_assigned
        return is_new and self._view.snapshot.is_assigned(job.job_id, node)

    def _upload_file(self, job: Job, file: DerivedFile) -> None:
        """One aggregator stores the download of a round without differences."""
        snapshot = self._view.snapshot
        owner = min(snapshot.get_job_aggregators(job.job_id), default=None)
        if self._bucket and owner == self._view.node.instance:
            self._bucket.request_upload(FileId(job.job_id, file.digest), file.content)

    async def _load_cohorts(self, job_id: str) -> None:
        with isolate_errors(f"prefetching job {job_id}"), contextlib.suppress(UnavailableError):
            await self._caches.rounds.load_cohorts(job_id)

    async def _load_model(self, job: Job) -> None:
        with isolate_errors(f"prefetching job {job.job_id}"), contextlib.suppress(UnavailableError):
            timer = StepTimer()
            model = await self._caches.load_model(job.job_id, job.latest)
            timer.end_step("fetch")
            if not (job.invited_rounds and has_differences(job.config)):
                copy = await self._caches.load_quantized_model(job.job_id, job.latest)
                self._upload_file(job, copy or DerivedFile(job.latest.model_digest, model))
                return
            await self._differences.prepare_files(job)
            timer.end_step("encode")
            if job.active_round and job.active_round.round_id == job.latest.round_id:
                message = "job %s: round %d staging seconds: %s"
                logger.info(message, job.job_id, job.latest.round_id, timer)
                return
            await asyncio.sleep(_PREVIEW_DELAY_SECONDS)
            if (current := self._view.snapshot.jobs.get(job.job_id)) and current.live_rounds:
                await self._differences.prepare_previews(current)
