"""Loads a new version's model while the leader opens the round that needs it."""

import asyncio
import contextlib

from rookfl.aggregator.resources import JobResources
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.records import Job
from rookfl.storage.snapshot import Snapshot
from rookfl.storage.view import ClusterView


class ModelPrefetcher:
    def __init__(
        self, view: ClusterView, resources: JobResources, task_group: asyncio.TaskGroup
    ) -> None:
        self._resources = resources
        self._task_group = task_group
        self._versions: dict[str, int] = {}
        view.listeners.append(self._start_fetches)

    def _start_fetches(self, snapshot: Snapshot) -> None:
        for job_id, job in snapshot.jobs.items():
            version = job.latest.version
            if job.selecting_round and version > self._versions.get(job_id, version):
                self._task_group.create_task(self._load_model(job))
            self._versions[job_id] = version

    async def _load_model(self, job: Job) -> None:
        with contextlib.suppress(UnavailableError):
            await self._resources.load_model(job.job_id, job.latest)
            await self._resources.load_quantized_model(job.job_id, job.latest)
