"""Keeps this coordinator's blob store equal to the retained part of the published history."""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import Iterable, Iterator
from functools import partial

import msgspec
from msgspec import Struct

from rookfl.coordinator.releases.artifacts import UPLOAD_LIFETIME_SECONDS
from rookfl.coordinator.releases.restoration import read_blob_unless_lost
from rookfl.coordinator.replication.replicator import BlobReadError, BlobReplicator, BlobWriteError
from rookfl.coordinator.replication.unpublished import UnpublishedSecretEraser
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import ARTIFACT_VERSION
from rookfl.core.rounds.blocking import get_retry_seconds
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.retention import RetainedBlobs
from rookfl.node.peers.lifecycle import ListBlobs
from rookfl.protocol.errors import RefusalError, UnavailableError
from rookfl.storage.blobs import BlobStore
from rookfl.storage.hedging import call_all
from rookfl.storage.state.tombstones import read_tombstone
from rookfl.storage.state.version_recovery import VersionRecovery
from rookfl.storage.state.versions import (
    PAGE_SIZE,
    MissingVersionError,
    get_page_index,
    list_page_versions,
)
from rookfl.storage.state.view import ClusterView
from rookfl.system.serialization.json_checksums import add_checksum, has_valid_checksum
from rookfl.system.tasks import start_task

logger = logging.getLogger(__name__)

_MAX_RETRY_SECONDS = 1.0
# A coordinator fetches every version that it has not derived, often from another region.
_CONCURRENT_JOB_COUNT = 4
_PROGRESS_INTERVAL_SECONDS = 10.0
_DISK_CHECK_SECONDS = 1.0
# In multiples of node_timeout_seconds: the age of the versions that a ready node may be fetching.
_MAX_LAG_FACTOR = 5
_VERIFICATION_LIFETIME_SECONDS = 60.0
# The result must outlast the other coordinators' verifications, which start after this one.
_VERIFICATION_LIFETIME_FACTOR = 20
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
    disk_identity: str
    artifact_digests: tuple[str, ...] = ()
    # With these, a restart needs no answer from a coordinator that is down.
    lost_blob_ids: frozenset[BlobId] = frozenset()
    copied_page_indices: frozenset[int] = frozenset()


class _Failure(Struct, frozen=True):
    since: float
    retry_at: float
    # False if etcd or a peer did not answer, which concerns every job.
    is_local: bool
    message: str


def _list_artifact_digests(job: Job) -> tuple[str, ...]:
    """Return those of the releases' files, and of the 8-bit copies of pending evaluations."""
    models = (model for evaluation in job.pending_evaluations for model in evaluation.models)
    copy_digests = (model.model_digest for model in models if model.is_quantized)
    return tuple(sorted({*job.artifact_digests, *copy_digests}))


def _list_needed_digests(job: Job, record: VersionRecord) -> list[str]:
    artifact_digests = _list_artifact_digests(job) if record.version == ARTIFACT_VERSION else ()
    return list(dict.fromkeys([*job.get_retained_digests(record), *artifact_digests]))


class BlobRecovery:
    def __init__(self, view: ClusterView, store: BlobStore, replicator: BlobReplicator) -> None:
        self._view = view
        self._store = store
        self._replicator = replicator
        self._versions = replicator.versions
        self._eraser = UnpublishedSecretEraser(view, store)
        self._synchronized_jobs: dict[str, Job] = {}
        self._disk_identity, self._next_disk_check_at = "", 0.0
        self._verification: asyncio.Task[None] | None = None
        # By job salt: the time until which `find_lagging_job` does not read its blobs again.
        self._verified_until: dict[str, float] = {}
        self._changed_job_ids: set[str] = set()
        self._failures: dict[str, _Failure] = {}
        # The jobs whose every retained blob this process has seen in the directory.
        self._listed_job_ids: set[str] = set()
        # By job ID: the arguments of a `_check_blob` that has failed.
        self._failed_repairs: dict[str, tuple[BlobId, VersionRecord | None]] = {}
        # Every coordinator has confirmed that it has no intact copy of these.
        self._lost_blob_ids: set[BlobId] = set()
        # By job salt: the lost pages whose blobs were copied from every coordinator to this disk.
        self._copied_page_indices: dict[str, frozenset[int]] = {}
        # The start of the last pass after which no job lacked a blob.
        self._complete_at = -math.inf
        self._loop = asyncio.get_running_loop()
        replicator.on_repair = self._note_repair
        view.events.job_listeners.append(lambda job_id, *_: self._changed_job_ids.add(job_id))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(self._run_catch_up())
            task_group.create_task(self._run_scrub())
            task_group.create_task(self._save_progress())

    async def check_history(self) -> None:
        """Raise `UnavailableError` with the cause unless another coordinator can be replaced.

        Serving needs less: a node that lacks the blobs of one job still serves the others.
        """
        if await self._read_disk_identity() != self._disk_identity:
            self._complete_at, self._next_disk_check_at = -math.inf, 0.0
        name, max_lag_seconds = self._view.node.name, _MAX_LAG_FACTOR * self._view.timeout_seconds
        if problem := self._find_catch_up_problem():
            raise UnavailableError(f"{name} is not ready: {problem}")
        # A restored job appears with its whole history, of which a blob may have only one copy.
        jobs = self._view.snapshot.jobs
        unlisted_ids = jobs.keys() - self._listed_job_ids
        has_new_history = any(jobs[job_id].latest.version for job_id in unlisted_ids)
        if has_new_history or self._loop.time() > self._complete_at + max_lag_seconds:
            raise UnavailableError(f"{name} is not ready: it is catching up on its jobs' blobs")

    def _find_catch_up_problem(self) -> str | None:
        """Return why this node cannot get a retained blob that another coordinator may have."""
        snapshot = self._view.snapshot
        for job_id in sorted(self._failures.keys() & snapshot.jobs.keys()):
            return f"it lacks blobs of job {job_id!r}: {self._failures[job_id].message}"
        for job_id in sorted(snapshot.unreadable_jobs.keys() - self._listed_job_ids):
            return (
                f"it cannot fetch the blobs of job {job_id!r}, whose record cannot be decoded; "
                "repair or delete that job (docs/jobs.md#blocked-jobs)"
            )
        return None

    async def find_lagging_job(self) -> str | None:
        """Return the ID of a job whose published blobs are not all known to be here and intact.

        It waits only briefly. The digests of a long history are checked between repeated calls.
        """
        snapshot = await self._view.read()
        for job_id in snapshot.unreadable_jobs:
            return job_id
        jobs, now = list(snapshot.jobs.values()), self._loop.time()
        self._verified_until = {salt: t for salt, t in self._verified_until.items() if t > now}
        if self._verification is None or self._verification.done():
            unverified = [job for job in jobs if job.salt not in self._verified_until]
            self._verification = start_task(self._verify_jobs(unverified))
        while jobs := [
            job
            for job in jobs
            if not (self._has_caught_up(job) and job.salt in self._verified_until)
        ]:
            if self._loop.time() >= now + self._view.timeout_seconds / 2:
                return jobs[0].job_id
            await self._view.events.changed.wait()
        return None

    async def _verify_jobs(self, jobs: list[Job]) -> None:
        started_at, salts = self._loop.time(), []
        for job in jobs:
            try:
                for page_index in range(job.latest_index // PAGE_SIZE + 1):
                    if not (records := await self._read_page(job, page_index)):
                        await self._copy_blobs_of_lost_page(job, page_index)
                    for record in records:
                        for digest in _list_needed_digests(job, record):
                            blob_id = job.create_blob_id(record.version, digest)
                            await self._check_blob(blob_id, record)
                salts.append(job.salt)
            except Exception as error:
                logger.warning("cannot verify the blobs of job %s: %r", job.job_id, error)
        now = self._loop.time()
        lifetime_seconds = _VERIFICATION_LIFETIME_FACTOR * (now - started_at)
        expires_at = now + max(lifetime_seconds, _VERIFICATION_LIFETIME_SECONDS)
        self._verified_until |= dict.fromkeys(salts, expires_at)

    def _has_caught_up(self, job: Job) -> bool:
        synchronized = self._synchronized_jobs.get(job.job_id)
        return (
            synchronized is not None
            and synchronized.salt == job.salt
            and synchronized.latest.version >= job.latest.version
            and {*_list_artifact_digests(synchronized)} >= {*_list_artifact_digests(job)}
            and all(map(synchronized.retained.has_model, job.kept_versions))
        )

    async def _run_catch_up(self) -> None:
        """Fetch missing blobs and delete pruned ones. The node serves after the first pass."""
        view, failures = self._view, self._failures
        while True:
            await view.events.changed.wait()
            if not (view.is_connected and view.is_member):
                continue
            if self._loop.time() >= self._next_disk_check_at:
                await self._check_disk()
            job_ids, self._changed_job_ids = self._changed_job_ids, set()
            started_at, snapshot = self._loop.time(), view.snapshot
            if view.status.accepts_work:
                job_ids |= {*snapshot.jobs, *snapshot.unreadable_jobs} - self._listed_job_ids
                job_ids |= self._failed_repairs.keys() & snapshot.jobs.keys()
            queue = iter(sorted(job_ids | failures.keys()))
            if job_ids or failures:
                await call_all(self._catch_up_jobs, [queue] * _CONCURRENT_JOB_COUNT)
            view.status.lacks_blobs = bool(self._find_catch_up_problem())
            expected_ids = {*snapshot.jobs, *snapshot.unreadable_jobs} & view.snapshot.jobs.keys()
            if view.status.lacks_blobs:
                self._complete_at = -math.inf
            elif expected_ids <= self._listed_job_ids - self._failed_repairs.keys():
                self._complete_at = started_at
            # An error of this node that is specific to one job must not stop the other jobs.
            is_specific = view.status.is_disk_low or len(failures) < len(view.snapshot.jobs)
            if view.status.accepts_work or not all(
                is_specific and failure.is_local for failure in failures.values()
            ):
                continue
            # The pass may have been long, and proves nothing about a disk that came after it.
            identity = self._disk_identity
            await self._check_disk()
            view.status.accepts_work = identity == self._disk_identity

    async def _catch_up_jobs(self, job_ids: Iterator[str]) -> None:
        for job_id in job_ids:
            if job_id not in self._failures or self._loop.time() >= self._failures[job_id].retry_at:
                await self._catch_up_job(job_id)

    async def _catch_up_job(self, job_id: str) -> None:
        started_at, previous = self._loop.time(), self._failures.get(job_id)
        try:
            if job := self._view.snapshot.jobs.get(job_id):
                await self._synchronize_job(job)
            elif job_id in self._view.snapshot.unreadable_jobs:
                self._synchronized_jobs.pop(job_id, None)
                await self._complete_unreadable_job(job_id)
            else:
                self._synchronized_jobs.pop(job_id, None)
                self._failed_repairs.pop(job_id, None)
                self._lost_blob_ids -= {b for b in self._lost_blob_ids if b.job_id == job_id}
                self._listed_job_ids.discard(job_id)
                await self._remove_deleted_job(job_id)
            self._failures.pop(job_id, None)
        except Exception as error:
            is_disk_error = isinstance(error, BlobWriteError | BlobReadError)
            is_local = is_disk_error or not isinstance(error, UnavailableError)
            if previous is None:
                level = logging.ERROR if is_local else logging.WARNING
                logger.log(level, "cannot catch up on the blobs of job %s yet: %r", job_id, error)
            since, now = previous.since if previous else started_at, self._loop.time()
            delay_seconds = min(get_retry_seconds(now - since), _MAX_RETRY_SECONDS)
            retry_at = now + max(delay_seconds, now - started_at if is_local else 0)
            self._failures[job_id] = _Failure(since, retry_at, is_local, str(error) or repr(error))

    async def _complete_unreadable_job(self, job_id: str) -> None:
        """Nothing names its blobs now. A majority has each version after the `progress` file."""
        generation = self._store.get_last_generation(job_id)
        content = await asyncio.to_thread(self._store.read_progress, job_id, generation)
        if not (self._view.status.accepts_work and has_valid_checksum(content)):
            return
        version_count = msgspec.json.decode(content, type=_Progress).version_count
        majority = self._replicator.count_coordinators() // 2 + 1
        for versions in (ARTIFACT_VERSION, ARTIFACT_VERSION + 1), (version_count, None):
            request = ListBlobs(job_id, *versions)
            for blob_id in await self._replicator.list_cluster_blobs(request, majority):
                if blob_id.generation >= generation:
                    await self._check_blob(blob_id)
        self._listed_job_ids.add(job_id)

    async def _read_disk_identity(self) -> str:
        try:
            return await asyncio.to_thread(self._store.read_identity)
        except OSError:
            return ""

    def _request_listing(self, job_id: str) -> None:
        self._listed_job_ids.discard(job_id)
        self._complete_at = -math.inf

    async def _check_disk(self) -> None:
        """Start again from nothing if the blob store has been emptied or replaced."""
        if (identity := await self._read_disk_identity()) != self._disk_identity:
            if self._view.status.accepts_work:
                logger.error("the blob directory has been emptied or replaced; catching up again")
            self._disk_identity, self._view.status.accepts_work = identity, False
            self._synchronized_jobs.clear()
            self._listed_job_ids.clear()
            self._copied_page_indices.clear()
            self._complete_at = -math.inf
            self._changed_job_ids.update(self._view.snapshot.jobs)
        self._next_disk_check_at = self._loop.time() + _DISK_CHECK_SECONDS

    async def _synchronize_job(self, job: Job) -> None:
        synchronized = self._synchronized_jobs.get(job.job_id)
        if synchronized and synchronized.salt == job.salt:
            progress = self._get_progress(synchronized)
        else:
            self._listed_job_ids.discard(job.job_id)
            await self._remove_obsolete_blobs(job)
            progress = await asyncio.to_thread(self._read_progress, job)
            self._lost_blob_ids |= progress.lost_blob_ids
            self._copied_page_indices[job.salt] = progress.copied_page_indices
        await self._update_blobs(job, progress)
        self._synchronized_jobs[job.job_id] = job
        await self._eraser.erase_blobs(job)
        if repair := self._failed_repairs.get(job.job_id):
            await self._check_blob(*repair)
            del self._failed_repairs[job.job_id]
        if job.job_id not in self._listed_job_ids:
            # Serving does not wait for the listing of a long history.
            if not self._view.status.accepts_work:
                return
            await self._fetch_missing_blobs(job)
        self._listed_job_ids.add(job.job_id)

    async def _fetch_missing_blobs(self, job: Job) -> None:
        """Check that every version's files are complete, whatever the progress file says."""

        def list_missing_blobs(records: list[VersionRecord]) -> list[tuple[BlobId, VersionRecord]]:
            return [
                (blob_id, record)
                for record in records
                for digest in _list_needed_digests(job, record)
                for blob_id in [job.create_blob_id(record.version, digest)]
                if not self._store.has_complete_blob(blob_id)
            ]

        for page_index in range(job.latest_index // PAGE_SIZE, -1, -1):
            if not (records := await self._read_page(job, page_index)):
                await self._copy_blobs_of_lost_page(job, page_index)
            for blob_id, record in await asyncio.to_thread(list_missing_blobs, records):
                await self._restore_blob(blob_id, record)
        for page_index in range(job.version_page_count):
            await self._check_blob(await self._versions.read_page_id(job, page_index))

    async def _copy_blobs_of_lost_page(self, job: Job, page_index: int) -> None:
        """Only the coordinators' directories still name them. A file's name is its digest."""
        versions = list_page_versions(job, page_index)
        request = ListBlobs(job.job_id, versions[0], versions[-1] + 1)
        reply_count, identity = self._replicator.count_coordinators(), self._disk_identity
        if page_index in self._copied_page_indices.get(job.salt, ()):
            reply_count = reply_count // 2 + 1
        for blob_id in await self._replicator.list_cluster_blobs(request, reply_count):
            if blob_id.generation == job.generation and job.has_version(blob_id.version):
                await self._check_blob(blob_id)
        if identity == self._disk_identity and job.salt in self._copied_page_indices:
            self._copied_page_indices[job.salt] |= {page_index}

    async def _update_blobs(self, job: Job, progress: _Progress) -> None:
        """Delete and fetch the blobs that have changed between `progress` and `job`."""
        ranges = (
            range(progress.version_count, job.latest.version + 1),
            *job.retained.list_changed_ranges(progress.retained, job.latest.version),
        )
        versions = {
            n for item in ranges for n in job.numbering.list_versions(item.start, item.stop)
        }
        if _list_artifact_digests(job) != progress.artifact_digests:
            versions.add(ARTIFACT_VERSION)
        # Every deletion comes first, because a fetch may need the space.
        missing_blobs = []
        for page_index, group in itertools.groupby(
            sorted(versions, reverse=True), partial(get_page_index, job)
        ):
            records = await self._read_records(job, page_index, list(group))
            missing_blobs += await asyncio.to_thread(self._retain_blobs, job, records)
        for record, blob_id in missing_blobs:
            await self._restore_blob(blob_id, record)
        if completed := {record.version: record for record, _ in missing_blobs}:
            await asyncio.to_thread(self._retain_blobs, job, completed.values())
        for page_index in range(progress.page_count, job.version_page_count):
            await self._check_blob(await self._versions.read_page_id(job, page_index))

    def _get_progress(self, job: Job) -> _Progress:
        return _Progress(
            job.salt_digest,
            job.latest.version + 1,
            job.version_page_count,
            job.retained,
            self._disk_identity,
            _list_artifact_digests(job),
            frozenset(item for item in self._lost_blob_ids if item.job_id == job.job_id),
            self._copied_page_indices.get(job.salt, frozenset()),
        )

    def _read_progress(self, job: Job) -> _Progress:
        """Blocks. A copy of a running node's disk can have a file that is ahead of its blobs."""
        expected = job.salt_digest, self._disk_identity
        with contextlib.suppress(ValueError):
            content = self._store.read_progress(job.job_id, job.generation)
            progress = msgspec.json.decode(content, type=_Progress)
            is_current = (progress.salt_digest, progress.disk_identity) == expected
            if is_current and has_valid_checksum(content):
                return progress
        return _Progress(job.salt_digest, 0, 0, job.retained, self._disk_identity)

    def _advance_progress(self, job: Job, previous: _Progress) -> None:
        """Blocks. If the file is no longer `previous`, the blobs that it covered are lost too."""
        if self._read_progress(job) == previous:
            self._store.commit_progress(job.job_id, job.generation)

    async def _save_progress(self) -> None:
        """Advance each file only over blobs that are on the disk now, whatever memory says."""
        while True:
            await asyncio.sleep(_PROGRESS_INTERVAL_SECONDS)
            jobs = list(self._synchronized_jobs.values()) if self._view.is_member else []
            saved = await asyncio.to_thread(list, map(self._read_progress, jobs))
            for job, progress in zip(jobs, saved, strict=True):
                target = self._get_progress(job)
                if progress == target or progress.disk_identity != target.disk_identity:
                    continue
                if not self._has_caught_up(job):
                    continue
                try:
                    content = add_checksum(msgspec.json.encode(target))
                    arguments = job.job_id, job.generation, content
                    await asyncio.to_thread(self._store.stage_progress, *arguments)
                    await self._update_blobs(job, progress)
                    if self._has_caught_up(job):
                        await asyncio.to_thread(self._advance_progress, job, progress)
                except Exception as error:
                    # Without the file, the next start only checks more versions.
                    logger.debug("cannot save the progress of job %s: %r", job.job_id, error)
                    if not progress.version_count:
                        # The file may have been lost together with the job's directory.
                        self._request_listing(job.job_id)

    async def _remove_obsolete_blobs(self, job: Job) -> None:
        """Those of deleted jobs, and of an interrupted restore under numbers that are skipped."""
        if job.generation:
            await self._remove_deleted_job(job.job_id)
        if job.version_gaps:
            arguments = job.job_id, job.generation, job.numbering.is_skipped
            await asyncio.to_thread(self._store.delete_versions, *arguments)

    async def _remove_deleted_job(self, job_id: str) -> None:
        """Only a tombstone proves a deletion. The blobs of a new job precede its record."""
        tombstone, _ = await read_tombstone(self._view.store, job_id)
        generation = tombstone.next_generation
        if job := self._view.snapshot.jobs.get(job_id):
            # One damaged record must not delete a job that the other one keeps.
            generation = min(generation, job.generation)
        elif job_id in self._view.snapshot.unreadable_jobs:
            return
        await asyncio.to_thread(self._store.delete_generations, job_id, generation)

    async def _read_page(self, job: Job, page_index: int) -> list[VersionRecord]:
        return await self._read_records(job, page_index, list_page_versions(job, page_index))

    async def _read_records(
        self, job: Job, page_index: int, versions: list[int]
    ) -> list[VersionRecord]:
        """Return the records of `versions`, which are in one page, unless that page is lost."""
        try:
            if len(versions) == 1:
                return [await self._versions.read_version(job, versions[0])]
            page = await self._versions.read_page(job, page_index)
        except MissingVersionError:
            page = await self._rebuild_page(job, page_index)
        except UnavailableError as error:
            try:
                page_id = await self._versions.read_page_id(job, page_index)
            except MissingVersionError:
                # The page is still in etcd, so `error` is that of a transaction.
                raise error from None
            if not await self._is_blob_lost(page_id):
                raise
            return []
        return [record for record in reversed(page) if record.version in versions]

    async def _rebuild_page(self, job: Job, page_index: int) -> list[VersionRecord]:
        """The blobs of a version without a record must be kept complete too."""
        current = (await self._view.read()).jobs.get(job.job_id)
        if current is None or current.salt != job.salt:
            raise UnavailableError(f"job {job.job_id!r} was deleted meanwhile")
        read_blob = partial(read_blob_unless_lost, self._replicator)
        recovery = VersionRecovery(self._view.store, job, read_blob)
        return await recovery.read_page(page_index)

    def _retain_blobs(
        self, job: Job, records: Iterable[VersionRecord]
    ) -> list[tuple[VersionRecord, BlobId]]:
        """Delete the blobs that `job` does not retain, and return the missing ones. Blocks."""
        missing_blobs = []
        for record in records:
            digests = _list_needed_digests(job, record)
            kept = set(digests)
            stored = self._store.list_blobs(job.job_id, record.version, job.generation).keys()
            if not stored >= kept:
                # A damaged record names a blob that does not exist, and omits the published one.
                kept |= stored - {"", *record.digests}
            if record.version == ARTIFACT_VERSION:
                # Any other blob may belong to a release that `job` does not have yet.
                for digest in set(record.digests) - kept:
                    self._store.delete_blob(job.create_blob_id(record.version, digest))
                present = set(stored)
            else:
                present = self._store.retain_blobs(job.job_id, record.version, kept, job.generation)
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
        await self._remove_obsolete_blobs(job)
        await self._eraser.erase_blobs(job)
        for page_index in range(job.latest_index // PAGE_SIZE, -1, -1):
            await self._scrub_page(job, page_index)

    async def _scrub_page(self, job: Job, page_index: int) -> None:
        await asyncio.sleep(_SCRUB_SECONDS_PER_PAGE)
        records = await self._read_page(job, page_index)
        # A scrub takes long, and a restore can meanwhile bring back a model that `job` has pruned.
        current = self._synchronized_jobs.get(job.job_id)
        if current is None or current.salt != job.salt:
            return
        job = current
        await asyncio.to_thread(self._retain_blobs, job, records)
        for record in records:
            if record.version == ARTIFACT_VERSION:
                await self._delete_unused_artifacts(job, record)
            for digest in _list_needed_digests(job, record):
                size = await self._check_blob(job.create_blob_id(record.version, digest), record)
                await asyncio.sleep(
                    max(size / _SCRUB_BYTES_PER_SECOND, _MIN_SCRUB_SECONDS_PER_BLOB)
                )

    async def _delete_unused_artifacts(self, job: Job, record: VersionRecord) -> None:
        stored = await self._replicator.list_local_blobs(job, ARTIFACT_VERSION)
        # If a blob is absent, `record` may be damaged.
        if not stored > set(_list_needed_digests(job, record)):
            return
        # A command that commits after the read has written its artifacts after this time.
        unix_time = time.time() - UPLOAD_LIFETIME_SECONDS
        if (current := await self._view.read_job(job.job_id)).salt == job.salt:
            scored = (m.model_digest for item in current.pending_evaluations for m in item.models)
            digests = {*record.digests, *current.artifact_digests, *scored}
            arguments = job.job_id, ARTIFACT_VERSION, digests, job.generation, unix_time
            await asyncio.to_thread(self._store.delete_old_blobs, *arguments)

    async def _check_blob(self, blob_id: BlobId, record: VersionRecord | None = None) -> int:
        """Restore the blob unless it is intact. Return the number of bytes read."""
        content = await self._replicator.read_local_blob(blob_id)
        if content is None:
            try:
                await self._restore_blob(blob_id, record)
            except Exception:
                self._failed_repairs[blob_id.job_id] = blob_id, record
                self._request_listing(blob_id.job_id)
                raise
        else:
            self._lost_blob_ids.discard(blob_id)
        return len(content or b"")

    async def _is_blob_lost(self, blob_id: BlobId) -> bool:
        """A coordinator that has confirmed the loss need not answer again."""
        try:
            is_lost = await self._replicator.is_blob_lost(blob_id)
        except UnavailableError as error:
            if isinstance(error, BlobReadError) or blob_id not in self._lost_blob_ids:
                raise
            return True
        (self._lost_blob_ids.add if is_lost else self._lost_blob_ids.discard)(blob_id)
        return is_lost

    async def _restore_blob(self, blob_id: BlobId, record: VersionRecord | None) -> None:
        """`record` is None for a page, and for a blob that no readable record names."""

        async def is_retained() -> bool:
            """A blob can expire, or be pruned or deleted, while it is being fetched."""
            if blob_id.job_id in self._view.snapshot.unreadable_jobs:
                return True
            try:
                job = await self._view.get_job(blob_id.job_id)
            except RefusalError:
                return False
            return job.generation == blob_id.generation and (
                record is None or blob_id.digest in _list_needed_digests(job, record)
            )

        if not await is_retained():
            return
        if self._view.status.is_disk_low:
            raise BlobWriteError(
                f"the disk of {self._view.node.name} is full up to min_free_disk_bytes; "
                "add space, or prune or delete a job"
            )
        try:
            content = await self._replicator.fetch_blob(blob_id)
        except UnavailableError:
            if not await self._is_blob_lost(blob_id):
                raise
            # Waiting for it would keep every coordinator unready, and stop every job.
            await self._view.read()
            if await is_retained():
                logger.error("no coordinator has an intact copy of %s", blob_id)
        else:
            if await is_retained():
                self._note_absence(blob_id, record)
                await self._replicator.write_local_blob(blob_id, content)

    def _note_repair(self, blob_id: BlobId) -> None:
        """Like `_note_absence`, for a read. A version that is still being fetched is no loss."""
        job = self._synchronized_jobs.get(blob_id.job_id)
        if job and 0 <= blob_id.version <= job.latest.version:
            self._request_listing(job.job_id)

    def _note_absence(self, blob_id: BlobId, record: VersionRecord | None) -> None:
        """A directory that has lost one blob after its listing may have lost others."""
        job = self._synchronized_jobs.get(blob_id.job_id)
        if not (job and record and record.version <= job.latest.version):
            return
        if blob_id.digest in _list_needed_digests(job, record):
            self._request_listing(job.job_id)
