"""The operator API for backups and restores (docs/runbook.md)."""

import asyncio
import logging
import re
from collections.abc import Collection
from functools import partial

import msgspec
from aiohttp import web

from rookfl.coordinator.api import restored_job
from rookfl.coordinator.api.dependencies import RelatedWrites, prepare_job_write
from rookfl.coordinator.api.restored_models import list_pruned_models, restore_pruned_model
from rookfl.coordinator.api.retention_commands import discard_uploads
from rookfl.coordinator.releases.restoration import (
    has_blob,
    read_blob_unless_lost,
    remove_missing_releases,
)
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.coordinator.replication.restored_blobs import check_restored_blobs
from rookfl.coordinator.rolling_upgrade import check_upgraded
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.releases import ReleaseError, get_last_release
from rookfl.core.rounds.dependencies import update_pins
from rookfl.core.rounds.jobs import Job
from rookfl.node.http import create_json_response
from rookfl.node.listener import parse_integer
from rookfl.node.runtime import NodeRuntime
from rookfl.protocol import administration
from rookfl.protocol.administration import JobBackup, Restore
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.protocol.messages import decode_message
from rookfl.protocol.operator import parse_job_id
from rookfl.storage.blobs import MAX_BLOB_SIZE, PAGES_VERSION
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.storage.state.evaluations import format_evaluation_key, get_retained_ids
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.tombstones import read_tombstone
from rookfl.storage.state.version_recovery import VersionRecovery
from rookfl.storage.state.versions import PAGE_SIZE, format_page_key, format_record_key
from rookfl.tensors import compute_digest

logger = logging.getLogger(__name__)

# etcd allows 128 operations in a transaction by default.
_KEYS_PER_TRANSACTION = 100
_VERSIONS_PER_REPLY = 300
_MAX_OMITTED_RANK_COUNT = 64


class RestoreRoutes:
    def __init__(self, runtime: NodeRuntime, replicator: BlobReplicator) -> None:
        self._runtime = runtime
        self._view = runtime.view
        self._replicator = replicator

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.get(administration.BACKUP_PATH, self._get_backup),
            web.put(administration.RESTORE_BLOB_PATH, self._put_restored_blob),
            web.post(administration.RESTORE_PAGES_PATH, self._post_restored_page),
            web.post(administration.RESTORE_EVALUATIONS_PATH, self._post_restored_evaluation),
            web.post(administration.RESTORE_PATH, self._post_restore),
        ]

    async def _get_backup(self, request: web.Request) -> web.Response:
        # A full disk must not prevent the backup that precedes a prune.
        self._view.check_readiness()
        job = await self._view.read_job(request.match_info["job_id"])
        first_version, max_count = 0, None
        if (text := request.query.get(administration.FIRST_VERSION_PARAMETER)) is not None:
            first_version = parse_integer(text, administration.FIRST_VERSION_PARAMETER)
            first_version, max_count = min(first_version, job.latest.version), _VERSIONS_PER_REPLY
        recovery = VersionRecovery(
            self._view.store, job, partial(read_blob_unless_lost, self._replicator)
        )
        versions = await recovery.read_versions(first_version, max_count)
        if (await self._view.read_job(job.job_id)).salt != job.salt:
            raise UnavailableError(f"job {job.job_id!r} was deleted and created again meanwhile")
        key_id = self._view.snapshot.get_cluster_key_id()
        backup = JobBackup(
            records.encode_record(job),
            versions,
            key_id,
            versions[-1].version < job.latest.version,
            recovery.rebuilt_versions,
        )
        return create_json_response(backup)

    async def _put_restored_blob(self, request: web.Request) -> web.Response:
        job_id, digest = parse_job_id(request.match_info["job_id"]), request.match_info["digest"]
        version = parse_integer(request.match_info["version"], "the version")
        content = await request.clone(client_max_size=MAX_BLOB_SIZE).read()
        if await asyncio.to_thread(compute_digest, content) != digest:
            raise RefusalError(ErrorCode.INVALID_REQUEST, "the body does not have this digest")
        generation = await self._store_restored_blob(job_id, version, digest, content)
        sizes = sorted(self._view.snapshot.get_available_disk_bytes().values())
        # A coordinator whose disk is already full gets no upload.
        available_bytes = next(filter(None, sizes), 0) if sizes else None
        return create_json_response(administration.RestoredBlob(generation, available_bytes))

    async def _post_restored_page(self, request: web.Request) -> web.Response:
        job_id, content = parse_job_id(request.match_info["job_id"]), await request.read()
        await asyncio.to_thread(_check_page, content)
        digest = compute_digest(content)
        await self._store_restored_blob(job_id, PAGES_VERSION, digest, content)
        return create_json_response(administration.RestoredPage(digest))

    async def _post_restored_evaluation(self, request: web.Request) -> web.Response:
        job_id = parse_job_id(request.match_info["job_id"])
        evaluation = decode_message(await request.read(), FleetEvaluation, "the evaluation")
        key = format_evaluation_key(job_id, evaluation.evaluation_id)
        size, max_size = len(records.encode_record(evaluation)), records.get_max_value_size(key)
        if evaluation.state == "pending" or size > max_size:
            message = f"expected an ended evaluation of at most {max_size} bytes"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        self._runtime.check_readiness()
        job_key = records.JOB_PREFIX + job_id
        fence_key = records.format_restore_key(job_id)
        restore_id = request.query.get(administration.RESTORE_ID_PARAMETER, "")[:64]
        puts = {key: evaluation, fence_key + key: restore_id}
        # Without the fence, a restore that has already checked its evaluations cannot commit.
        if job_key in (await self._view.commit({job_key: None}, puts, (), [fence_key])).values:
            raise _create_exists_error(job_id)
        return create_json_response({})

    async def _store_restored_blob(
        self, job_id: str, version: int, digest: str, content: bytes
    ) -> int:
        """Return the generation that holds the blob."""
        if records.JOB_PREFIX + job_id in (await self._read_snapshot()).values:
            raise _create_exists_error(job_id)
        tombstone, _ = await read_tombstone(self._view.store, job_id)
        blob_id = BlobId(job_id, version, digest, tombstone.next_generation)
        # Every copy counts: a lost disk fetches no blob until the job is created.
        await self._replicator.store_on_live(blob_id, content)
        return blob_id.generation

    async def _post_restore(self, request: web.Request) -> web.Response:
        job_id = parse_job_id(request.match_info["job_id"])
        try:
            restore = msgspec.json.decode(await request.read(), type=Restore)
        except (ValueError, RecursionError) as error:
            message = f"the backup is invalid: {error}"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message) from error
        try:
            await self._restore_job(job_id, restore)
        except RefusalError:
            # They may include a private job's unnoised sums.
            if restore.generation is not None:
                await discard_uploads(self._view, job_id, restore.generation)
            raise
        return create_json_response({})

    async def _restore_job(self, job_id: str, restore: Restore) -> None:
        if job_id not in (await self._read_snapshot()).jobs:
            await self._create_job(job_id, restore)
        stored_job = self._view.snapshot.jobs.get(job_id)
        if stored_job is None:
            raise UnavailableError(f"another restore of job {job_id!r} is running")
        if stored_job.salt != restore.salt:
            raise _create_exists_error(job_id)
        logger.info("job %s: restored at version %d", job_id, stored_job.latest.version)

    async def _create_job(self, job_id: str, restore: Restore) -> None:
        view = self._view
        check_upgraded(view.snapshot)
        tombstone, expected = await read_tombstone(view.store, job_id)
        key_id, now = view.snapshot.get_cluster_key_id(), view.clock.get_time()
        try:
            plan = restored_job.plan_restore(
                job_id, restore, tombstone, key_id, now, view.get_unix_time()
            )
        except ReleaseError as error:
            raise RefusalError(ErrorCode.INVALID_REQUEST, str(error)) from error
        except (ValueError, KeyError, TypeError, RecursionError) as error:
            message = f"the backup is invalid: {error}"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message) from error
        saved_job = plan.job
        await self._check_uploads(saved_job, restore)
        blobs = {
            digest: await self._replicator.read_blob(
                saved_job.create_blob_id(saved_job.latest.version, digest)
            )
            for digest in plan.input_digests
        }
        job, publication = await asyncio.to_thread(restored_job.add_first_version, plan, blobs)
        models = await list_pruned_models(view, self._replicator, job, restore.pruned_model_digests)
        # A refusal must precede the first write.
        await self._resolve_dependencies(job, restore, {model.job_id for model in models})
        for model in models:
            await restore_pruned_model(view, self._replicator, job, model)
        for digest in job.get_retained_digests(job.latest):
            blob_id = job.create_blob_id(job.latest.version, digest)
            await self._replicator.store_on_live(blob_id, publication.blobs[digest])
        await self._commit_job(job, restore, expected)

    async def _check_uploads(self, job: Job, restore: Restore) -> None:
        if restore.generation not in (None, job.generation):
            message = (
                f"a deletion or a refused restore of job {job.job_id!r} has discarded the uploads; "
                "repeat the restore"
            )
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        # This coordinator may have been down during the uploads.
        local_digests = await self._replicator.list_local_blobs(job, PAGES_VERSION)
        for digest in sorted(set(restore.page_digests) - local_digests):
            page_id = job.create_blob_id(PAGES_VERSION, digest)
            is_digest = re.fullmatch("[0-9a-f]{64}", digest)
            if not (is_digest and await has_blob(self._replicator, page_id)):
                message = f"page {digest[:64]!r} of page_digests is not stored"
                raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        await check_restored_blobs(self._replicator, job, restore)

    async def _commit_job(
        self, job: Job, restore: Restore, expected: dict[str, bytes | None]
    ) -> None:
        job_key, fence_key = records.JOB_PREFIX + job.job_id, records.format_restore_key(job.job_id)
        # Without the fence, two restores at once could mix their version records.
        await self._view.commit(expected | {job_key: None}, {fence_key: job.salt})
        expected = expected | {job_key: None, fence_key: records.encode_record(job.salt)}
        await self._check_evaluations(job)
        puts: list[tuple[str, object]] = [
            (format_page_key(job.job_id, index), digest)
            for index, digest in enumerate(restore.page_digests)
        ]
        puts += [(format_record_key(job, item.version), item) for item in restore.backup.versions]
        for start in range(0, len(puts), _KEYS_PER_TRANSACTION):
            await self._view.commit(expected, dict(puts[start : start + _KEYS_PER_TRANSACTION]))
        job, related = await self._resolve_dependencies(job, restore)
        # A retry of the request has the same fence and another number for this version.
        latest_key = format_record_key(job, job.latest.version)
        await self._view.commit(
            expected | related.expected,
            {job_key: job, latest_key: job.latest, **related.puts},
            [fence_key],
        )

    async def _check_evaluations(self, job: Job) -> None:
        fence_key = records.format_restore_key(job.job_id)
        values = await self._view.store.transact(Transaction(fence_key))
        own_values = None, records.encode_record(job.salt_digest)
        for number in get_retained_ids(job):
            if values.get(fence_key + format_evaluation_key(job.job_id, number)) not in own_values:
                message = (
                    f"another restore of job {job.job_id!r} has uploaded its evaluation {number}; "
                    "repeat the restore"
                )
                raise RefusalError(ErrorCode.INVALID_REQUEST, message)

    async def _resolve_dependencies(
        self, job: Job, restore: Restore, unchecked_ids: Collection[str] = ()
    ) -> tuple[Job, RelatedWrites]:
        """The models of the jobs in `unchecked_ids` count as present."""
        view, may_withdraw = self._view, restore.withdraw_missing_releases

        async def read_page(page_index: int) -> list[VersionRecord]:
            if (start := PAGE_SIZE * (page_index - len(restore.page_digests))) >= 0:
                return [*restore.backup.versions, job.latest][start : start + PAGE_SIZE]
            page_id = job.create_blob_id(PAGES_VERSION, restore.page_digests[page_index])
            content = await self._replicator.read_blob(page_id)
            return msgspec.json.decode(content, type=list[VersionRecord])

        view.snapshot.check_readable_jobs("a restore")
        later_ids = set(restore.cyclic_job_ids) - view.snapshot.jobs.keys() - {job.job_id}
        later_ids.update(unchecked_ids)
        saved_release = get_last_release(records.decode_job(restore.backup.job_record).releases)
        has_new_fallback = restore.served_release not in (None, saved_release.number)
        saved_ranks = _list_current_ranks(job)
        job = await remove_missing_releases(
            view,
            self._replicator,
            job,
            may_withdraw,
            read_page,
            later_ids,
            has_new_fallback,
            has_withdrawals=bool(restore.withdrawn_releases),
        )
        if omitted_ranks := saved_ranks - _list_current_ranks(job):
            ranks = sorted({*(job.omitted_ranks or ()), *omitted_ranks})[-_MAX_OMITTED_RANK_COUNT:]
            job = msgspec.structs.replace(job, omitted_ranks=tuple(ranks))
        related = await prepare_job_write(view, None, job, is_restore=True, later_job_ids=later_ids)
        return update_pins(job, view.snapshot.jobs.values()), related

    async def _read_snapshot(self) -> Snapshot:
        self._runtime.check_readiness()
        return await self._view.read()


def _list_current_ranks(job: Job) -> set[int]:
    return {item.rank or 0 for item in job.releases if item.model and not item.is_withdrawn}


def _check_page(content: bytes) -> None:
    try:
        record_count = len(msgspec.json.decode(content, type=list[VersionRecord]))
    except (ValueError, RecursionError) as error:
        raise RefusalError(ErrorCode.INVALID_REQUEST, f"the page is invalid: {error}") from error
    if record_count != PAGE_SIZE:
        message = f"the page is invalid: it has {record_count} versions; expected {PAGE_SIZE}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)


def _create_exists_error(job_id: str) -> RefusalError:
    message = f"job {job_id!r} exists; a backup is restored only into a cluster without it"
    return RefusalError(ErrorCode.JOB_EXISTS, message)
