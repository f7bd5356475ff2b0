"""Finds the flagged releases that a withdrawal skips."""

import asyncio
import contextlib
from collections.abc import Collection, Mapping
from functools import partial

from rookfl.coordinator.releases.flags import LostBlobError, find_flagged_original
from rookfl.coordinator.releases.restoration import read_searched_blob
from rookfl.coordinator.releases.unreadable_jobs import check_readable_flags
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records import releases
from rookfl.core.records.releases import History, ReleasedModel
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.deleted_flags import read_deleted_flags
from rookfl.storage.state.versions import VersionIndex
from rookfl.storage.state.view import ClusterView

# With the rest of a withdrawal, this stays below a client's read timeout.
_SEARCH_TIMEOUT_SECONDS = 5.0


class FallbackSearch:
    """A search outlasts its request, so that a repeated request gets the result of a slow one."""

    def __init__(self, view: ClusterView, replicator: BlobReplicator) -> None:
        self._view = view
        self._replicator = replicator
        # By model: the flags of all jobs when its search started, and that search.
        self._searches: dict[ReleasedModel, tuple[object, asyncio.Task[bool]]] = {}

    async def list_skipped_digests(
        self, history: History, absent_models: Collection[ReleasedModel]
    ) -> set[str]:
        """Return the digests of the flagged models before the last release's unflagged fallback."""
        number, ungated = history[-1].number, releases.list_ungated_models(history)
        deadline = asyncio.get_running_loop().time() + _SEARCH_TIMEOUT_SECONDS
        flagged: set[str] = set()
        while True:
            model = releases.withdraw_release(history, number, 0, flagged, absent_models)[-1].model
            if model is None or model not in ungated:
                break
            # A blocked job must not keep devices from the model that the others are served.
            if model != releases.list_served_releases(history)[0].model:
                await check_readable_flags(self._view, self._replicator, model)
            if not await self._is_flagged(model, deadline):
                break
            flagged.add(model.digest)
        for model in self._searches.keys() & ungated:
            if self._searches[model][1].done():
                del self._searches[model]
        return flagged

    async def _is_flagged(self, model: ReleasedModel, deadline: float) -> bool:
        task = self._start_search(model)
        await asyncio.wait([task], timeout=deadline - asyncio.get_running_loop().time())
        cause, detail = "the comparison is still running", None
        if task.done():
            try:
                return task.result()
            except UnavailableError as error:
                cause, detail = "a model or version record is unreadable", str(error)
        raise UnavailableError(
            f"the withdrawal would serve version {model.version} of job {model.job_id!r}, which "
            f"may be a copy of a flagged model, and {cause}; repeat it, or release another version",
            detail,
        )

    def _start_search(self, model: ReleasedModel) -> asyncio.Task[bool]:
        jobs = self._view.snapshot.jobs
        flags = {
            (job.salt, job.flagged_ranges, job.regression and job.regression.last_good_version)
            for job in jobs.values()
        }
        searched_flags, task = self._searches.get(model, (None, None))
        if task is None or searched_flags != flags or (task.done() and task.exception()):
            task = asyncio.create_task(_is_model_flagged(self._view, self._replicator, jobs, model))
            # No request may be left to retrieve the exception.
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
            self._searches[model] = flags, task
        return task


async def list_flagged_fallbacks(
    view: ClusterView, replicator: BlobReplicator, jobs: Mapping[str, Job], source_id: str
) -> set[tuple[str, ReleasedModel]]:
    """Return the models of `source_id` that another job's withdrawals skip, with that job's ID."""
    fallbacks = set()
    for job in jobs.values():
        for model in set(releases.list_ungated_models(job.releases)):
            if model.job_id == source_id != job.job_id:
                with contextlib.suppress(UnavailableError):
                    if await _is_model_flagged(view, replicator, jobs, model):
                        fallbacks.add((job.job_id, model))
    return fallbacks


async def _is_model_flagged(
    view: ClusterView, replicator: BlobReplicator, jobs: Mapping[str, Job], model: ReleasedModel
) -> bool:
    """A blob that every coordinator has lost must not prevent a withdrawal."""
    read_blob = partial(read_searched_blob, replicator)
    source = jobs.get(model.job_id)
    # A restored history can name a version that the cluster lacks.
    if source is None or model.version > source.latest.version:
        return False
    if source.is_flagged(model.version):
        return True
    versions, flags = VersionIndex(view.store, read_blob), await read_deleted_flags(view.store)
    for reader in (read_blob, None):
        with contextlib.suppress(LostBlobError):
            arguments = versions, jobs, flags, source, model.version, model.plain_file, reader
            return bool(await find_flagged_original(*arguments))
    copied = source.config.source if model.version == 0 else None
    return bool(copied and copied.job_id in jobs and jobs[copied.job_id].is_flagged(copied.version))
