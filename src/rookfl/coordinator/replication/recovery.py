"""Keeps this coordinator's blob store equal to the retained part of the published history."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Iterable

import msgspec
from msgspec import Struct

from rookfl.coordinator.replication.replicator import BlobReplicator, BlobWriteError
from rookfl.coordinator.replication.unpublished import UnpublishedSecretEraser
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.blocking import get_retry_seconds
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.retention import RetainedBlobs
from rookfl.protocol.errors import RefusalError, UnavailableError
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.tombstones import read_tombstone
from rookfl.storage.state.versions import PAGE_SIZE
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

_MAX_RETRY_SECONDS = 1.0
_PROGRESS_INTERVAL_SECONDS = 10.0
_SCRUB_PAUSE_SECONDS = 10.0
_SCRUB_BYTES_PER_SECOND = 2 * 2**20
_MIN_SCRUB_SECONDS_PER_BLOB = 0.01
# Each page, and each job, costs the scrub one etcd transaction.
_SCRUB_SECONDS_PER_PAGE = 0.1


class _Progress(Struct, frozen=True):
    """The state of a job with which the blob store agrees. A restart continues from it."""

    salt_digest: str
    version_count: int
    page_count: int
    retained: RetainedBlobs


class _Failure(Struct, frozen=True):
    since: float
    retry_at: float
    # False if etcd or a peer did not answer.
    is_local: bool


class BlobRecovery:
    def __init__(self, view: ClusterView, store: BlobStore, replicator: BlobReplicator) -> None:
        self._view = view
        self._store = store
        self._replicator = replicator
        self._versions = replicator.versions
        self._eraser = UnpublishedSecretEraser(view, store)
        self._synchronized_jobs: dict[str, Job] = {}
        self._unsaved_job_ids: set[str] = set()
        self._changed_job_ids: set[str] = set()
        self._failures: dict[str, _Failure] = {}
        self._loop = asyncio.get_running_loop()
        view.events.job_listeners.append(lambda job_id, *_: self._changed_job_ids.add(job_id))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(self._run_catch_up())
            task_group.create_task(self._run_scrub())
            task_group.create_task(self._save_progress())

    async def find_lagging_job(self) -> str | None:
        """Wait briefly for every version published so far. Return a job ID that still lacks one."""
        jobs = list((await self._view.read()).jobs.values())
        deadline = self._loop.time() + self._view.timeout_seconds / 2
        while jobs := [job for job in jobs if not self._has_caught_up(job)]:
            if self._loop.time() >= deadline:
                return jobs[0].job_id
            await self._view.events.changed.wait()
        return None

    def _has_caught_up(self, job: Job) -> bool:
        synchronized = self._synchronized_jobs.get(job.job_id)
        return (
            synchronized is not None
            and synchronized.salt == job.salt
            and synchronized.latest.version >= job.latest.version
        )

    async def _run_catch_up(self) -> None:
        """Fetch missing blobs and delete pruned ones. The node is ready after the first pass."""
        view, failures = self._view, self._failures
        while True:
            await view.events.changed.wait()
            if not (view.is_connected and view.is_member):
                continue
            job_ids, self._changed_job_ids = self._changed_job_ids, set()
            for job_id in sorted(job_ids | failures.keys()):
                if job_id not in failures or self._loop.time() >= failures[job_id].retry_at:
                    await self._catch_up_job(job_id)
            # An error of this node that is specific to one job must not stop the other jobs.
            is_specific = view.status.is_disk_low or len(failures) < len(view.snapshot.jobs)
            if all(is_specific and failure.is_local for failure in failures.values()):
                view.status.accepts_work = True

    async def _catch_up_job(self, job_id: str) -> None:
        started_at, previous = self._loop.time(), self._failures.pop(job_id, None)
        try:
            if job := self._view.snapshot.jobs.get(job_id):
                await self._synchronize_job(job)
            else:
                self._synchronized_jobs.pop(job_id, None)
                await self._remove_deleted_job(job_id)
        except Exception as error:
            is_local = isinstance(error, BlobWriteError) or not isinstance(error, UnavailableError)
            if previous is None:
                level = logging.ERROR if is_local else logging.WARNING
                logger.log(level, "cannot catch up on the blobs of job %s yet: %r", job_id, error)
            since, now = previous.since if previous else started_at, self._loop.time()
            delay_seconds = min(get_retry_seconds(now - since), _MAX_RETRY_SECONDS)
            retry_at = now + max(delay_seconds, now - started_at if is_local else 0)
            self._failures[job_id] = _Failure(since, retry_at, is_local)

    async def _synchronize_job(self, job: Job) -> None:
        target = _get_progress(job)
        progress = await self._load_progress(job)
        if progress != target:
            versions = itertools.chain(
                range(progress.version_count, target.version_count),
                *target.retained.list_changed_ranges(progress.retained, job.latest.version),
            )
            # Every deletion comes first, because a fetch may need the space.
            missing_blobs = []
            for page_index, group in itertools.groupby(
                sorted(set(versions), reverse=True), lambda version: version // PAGE_SIZE
            ):
                records = await self._read_records(job, page_index, list(group))
                missing_blobs += await asyncio.to_thread(self._retain_blobs, job, records)
            for record, blob_id in missing_blobs:
                await self._restore_blob(blob_id, record)
            for page_index in range(progress.page_count, target.page_count):
                await self._check_blob(await self._versions.read_page_id(job, page_index))
            self._unsaved_job_ids.add(job.job_id)
        self._synchronized_jobs[job.job_id] = job
        await self._eraser.erase_blobs(job)

    async def _load_progress(self, job: Job) -> _Progress:
        synchronized = self._synchronized_jobs.get(job.job_id)
        if synchronized and synchronized.salt == job.salt:
            return _get_progress(synchronized)

        def read_progress() -> bytes:
            self._store.delete_generations(job.job_id, job.generation)
            return self._store.read_progress(job.job_id, job.generation)

        with contextlib.suppress(ValueError):
            progress = msgspec.json.decode(await asyncio.to_thread(read_progress), type=_Progress)
            if progress.salt_digest == job.salt_digest:
                return progress
        return _Progress(job.salt_digest, 0, 0, job.retained)

    async def _save_progress(self) -> None:
        while True:
            await asyncio.sleep(_PROGRESS_INTERVAL_SECONDS)
            job_ids, self._unsaved_job_ids = self._unsaved_job_ids, set()
            for job in filter(None, map(self._synchronized_jobs.get, sorted(job_ids))):
                content = msgspec.json.encode(_get_progress(job))
                # Without the file, the next start only checks more versions.
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(
                        self._store.write_progress, job.job_id, job.generation, content
                    )

    async def _remove_deleted_job(self, job_id: str) -> None:
        """Only a tombstone proves a deletion. The blobs of a new job precede its record."""
        tombstone, _ = await read_tombstone(self._view.store, job_id)
        await asyncio.to_thread(self._store.delete_generations, job_id, tombstone.next_generation)

    async def _read_records(
        self, job: Job, page_index: int, versions: list[int]
    ) -> list[VersionRecord]:
        """Return the records of `versions`, which are in one page, unless that page is lost."""
        try:
            if len(versions) == 1:
                return [await self._versions.read_version(job, versions[0])]
            page = await self._versions.read_page(job, page_index)
        except UnavailableError:
            page_id = await self._versions.read_page_id(job, page_index)
            if not await self._replicator.is_blob_lost(page_id):
                raise
            return []
        return [record for record in reversed(page) if record.version in versions]

    def _retain_blobs(
        self, job: Job, records: Iterable[VersionRecord]
    ) -> list[tuple[VersionRecord, BlobId]]:
        """Delete the blobs that `job` does not retain, and return the missing ones. Blocks."""
        missing_blobs = []
        for record in records:
            digests = job.get_retained_digests(record)
            present = self._store.retain_blobs(job.job_id, record.version, digests, job.generation)
            missing_blobs += [
                (record, job.create_blob_id(record.version, digest))
                for digest in digests
                if digest not in present
            ]
        return missing_blobs

    async def _run_scrub(self) -> None:
        """Read every blob slowly and repeatedly. Repair corrupt ones, and delete late writes."""
        while not self._view.is_connected:
            await self._view.events.changed.wait()
        while True:
            await asyncio.sleep(_SCRUB_PAUSE_SECONDS)
            if not self._view.is_member:
                continue
            unknown_ids = set(self._store.list_job_ids()) - self._synchronized_jobs.keys()
            for job_id in [*sorted(unknown_ids), *self._synchronized_jobs]:
                try:
                    await self._scrub_job(job_id)
                except Exception as error:
                    logger.warning("cannot scrub job %s: %r", job_id, error)

    async def _scrub_job(self, job_id: str) -> None:
        if (job := self._synchronized_jobs.get(job_id)) is None:
            await self._remove_deleted_job(job_id)
            return
        await asyncio.to_thread(self._store.delete_generations, job_id, job.generation)
        await self._eraser.erase_blobs(job)
        for page_index in range(job.latest.version // PAGE_SIZE, -1, -1):
            await self._scrub_page(job, page_index)

    async def _scrub_page(self, job: Job, page_index: int) -> None:
        await asyncio.sleep(_SCRUB_SECONDS_PER_PAGE)
        versions = list(range(PAGE_SIZE * page_index, PAGE_SIZE * (page_index + 1)))
        records = await self._read_records(job, page_index, versions)
        await asyncio.to_thread(self._retain_blobs, job, records)
        for record in records:
            for digest in job.get_retained_digests(record):
                size = await self._check_blob(job.create_blob_id(record.version, digest), record)
                await asyncio.sleep(
                    max(size / _SCRUB_BYTES_PER_SECOND, _MIN_SCRUB_SECONDS_PER_BLOB)
                )

    async def _check_blob(self, blob_id: BlobId, record: VersionRecord | None = None) -> int:
        """Restore the blob unless it is intact. Return the number of bytes read."""
        content = await self._replicator.read_local_blob(blob_id)
        if content is None:
            await self._restore_blob(blob_id, record)
        return len(content or b"")

    async def _restore_blob(self, blob_id: BlobId, record: VersionRecord | None) -> None:
        """`record` is None for a page."""

        async def is_retained() -> bool:
            """A blob can expire, or be pruned or deleted, while it is being fetched."""
            try:
                job = await self._view.get_job(blob_id.job_id)
            except RefusalError:
                return False
            return job.generation == blob_id.generation and (
                record is None or blob_id.digest in job.get_retained_digests(record)
            )

        if not await is_retained():
            return
        if self._view.status.is_disk_low:
            raise BlobWriteError(f"{self._view.node.name} is short of disk")
        try:
            content = await self._replicator.fetch_blob(blob_id)
        except UnavailableError:
            if not await self._replicator.is_blob_lost(blob_id):
                raise
            # Waiting for it would keep every coordinator unready, and stop every job.
            await self._view.read()
            if await is_retained():
                logger.error("no coordinator has an intact copy of %s", blob_id)
        else:
            if await is_retained():
                await self._replicator.write_local_blob(blob_id, content)


def _get_progress(job: Job) -> _Progress:
    return _Progress(job.salt_digest, job.latest.version + 1, job.version_page_count, job.retained)
