"""The operator API for nodes, credentials, backups and restores (docs/runbook.md)."""

import asyncio
import logging

import msgspec
from aiohttp import web
from msgspec import structs

from rookfl.cluster.config import CoordinatorConfig
from rookfl.coordinator import transitions
from rookfl.coordinator.commands import check_job_capacity
from rookfl.coordinator.replication import BlobReplicator
from rookfl.core.manifest import VersionRecord
from rookfl.core.rounds import Phase, Round
from rookfl.core.tensors import compute_digest
from rookfl.protocol import administration
from rookfl.protocol.administration import JobBackup, Restore
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.protocol.operator import parse_job_id
from rookfl.server.http import create_json_response
from rookfl.server.listener import parse_integer
from rookfl.server.runtime import NodeRuntime
from rookfl.storage import records
from rookfl.storage.blobs import BlobId
from rookfl.storage.peers import PutBlob
from rookfl.storage.records import Job
from rookfl.storage.snapshot import Snapshot

logger = logging.getLogger(__name__)

# etcd allows 128 operations in a transaction by default.
_VERSIONS_PER_TRANSACTION = 100


class AdministrationRoutes:
    def __init__(self, runtime: NodeRuntime, replicator: BlobReplicator) -> None:
        assert isinstance(runtime.config, CoordinatorConfig)
        self._runtime = runtime
        self._view = runtime.view
        self._replicator = replicator
        self._peer_urls = list(runtime.config.coordinators.values())

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.delete(administration.NODE_PATH, self._delete_node),
            web.get(administration.CREDENTIALS_PATH, self._get_credentials),
            web.get(administration.BACKUP_PATH, self._get_backup),
            web.put(administration.RESTORE_BLOB_PATH, self._put_restored_blob),
            web.post(administration.RESTORE_PATH, self._post_restore),
        ]

    async def _delete_node(self, request: web.Request) -> web.Response:
        """Succeeds for a name that is not registered, so that a retry succeeds."""
        name = request.match_info["name"]
        snapshot = await self._read_snapshot()
        if (node := snapshot.nodes.get(name)) is None:
            return create_json_response({})
        if node.role == "coordinator":
            message = f"{name} is a coordinator; only an aggregator can be removed"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        if node.instance in snapshot.live_nodes:
            raise UnavailableError(f"{name} is running; stop it first")
        # Devices get the URL of their shard's owner from its registration.
        heads = [head for job_heads in snapshot.shard_heads.values() for head in job_heads]
        if any(records.get_node_name(head.owner) == name for head in heads):
            raise UnavailableError(f"{name} still owns a shard; wait until its round ends")
        keys = [records.NODE_PREFIX + name, records.HEARTBEAT_PREFIX + name]
        if name in (await self._view.commit(snapshot.get_expected(*keys), {}, (), keys)).nodes:
            raise UnavailableError(f"{name} is running; stop it first")
        logger.info("removed the registration of %s", name)
        return create_json_response({})

    async def _get_credentials(self, request: web.Request) -> web.Response:
        nodes = (await self._read_snapshot()).nodes
        replies = await asyncio.gather(*map(self._runtime.fetch_credentials, nodes.values()))
        return create_json_response(dict(zip(nodes, replies, strict=True)))

    async def _get_backup(self, request: web.Request) -> web.Response:
        self._runtime.check_readiness()
        job = await self._view.read_job(request.match_info["job_id"])
        versions = await self._view.read_all_versions(job.job_id)
        backup = JobBackup(records.encode_record(job), versions[: job.latest.version + 1])
        return create_json_response(backup)

    async def _put_restored_blob(self, request: web.Request) -> web.Response:
        job_id, digest = parse_job_id(request.match_info["job_id"]), request.match_info["digest"]
        version = parse_integer(request.match_info["version"], "the version")
        content = await request.read()
        if await asyncio.to_thread(compute_digest, content) != digest:
            raise RefusalError(ErrorCode.INVALID_REQUEST, "the body does not have this digest")
        if job_id in (await self._read_snapshot()).jobs:
            raise _create_exists_error(job_id)
        # On all coordinators, because a majority could lose a disk before the job is created.
        put = PutBlob(BlobId(job_id, version, digest), memoryview(content))
        await asyncio.gather(*(self._runtime.transport.call(url, put) for url in self._peer_urls))
        return create_json_response({})

    async def _post_restore(self, request: web.Request) -> web.Response:
        job_id = parse_job_id(request.match_info["job_id"])
        try:
            restore = msgspec.json.decode(await request.read(), type=Restore)
            job = _create_restored_job(job_id, restore, self._view.get_time())
        except (ValueError, KeyError, TypeError, RecursionError) as error:
            message = f"the backup is invalid: {error}"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message) from error
        if job_id not in (await self._read_snapshot()).jobs:
            check_job_capacity(self._view.snapshot)
            for digest in job.latest.digests:
                await self._replicator.read_blob(BlobId(job_id, job.latest.version, digest))
            await self._commit_job(job, restore.backup.versions)
        stored_job = self._view.snapshot.jobs.get(job_id)
        if stored_job is None:
            raise UnavailableError(f"another restore of job {job_id!r} is running")
        if stored_job.salt != job.salt:
            raise _create_exists_error(job_id)
        logger.info("job %s: restored at version %d", job_id, job.latest.version)
        return create_json_response({})

    async def _commit_job(self, job: Job, versions: list[VersionRecord]) -> None:
        job_key, fence_key = records.JOB_PREFIX + job.job_id, f"restores/{job.job_id}/"
        # Without the fence, two restores at once could mix their version records.
        await self._view.commit({job_key: None}, {fence_key: job.salt})
        expected = {job_key: None, fence_key: records.encode_record(job.salt)}
        for start in range(0, len(versions), _VERSIONS_PER_TRANSACTION):
            puts = {
                records.format_version_key(job.job_id, record.version): record
                for record in versions[start : start + _VERSIONS_PER_TRANSACTION]
            }
            await self._view.commit(expected, puts)
        await self._view.commit(expected, {job_key: job}, [fence_key])

    async def _read_snapshot(self) -> Snapshot:
        self._runtime.check_readiness()
        return await self._view.read()


def _create_restored_job(job_id: str, restore: Restore, now: float) -> Job:
    job, versions = records.decode_job(restore.backup.job_record), restore.backup.versions
    if job.job_id != job_id:
        raise ValueError(f"it holds job {job.job_id!r}")
    if [record.version for record in versions] != list(range(len(versions))):
        raise ValueError("its versions are not consecutive from 0")
    if versions[-1].is_lost or versions[-1].version < job.latest.version:
        raise ValueError(f"it does not end with a model of version {job.latest.version} or later")
    if restore.last_round_id < max(job.last_round_id, versions[-1].round_id):
        raise ValueError(f"last_round_id is {restore.last_round_id}; the job had later rounds")
    reason = "the job was restored from a backup"
    marker = Round(restore.last_round_id + 1, Phase.ABANDONED, now, abandon_reason=reason)
    # The devices that contributed after the backup are unknown, so no participation limit holds.
    is_stopped = job.requested_state == "stopped" or job.is_private
    restored_job = structs.replace(
        job,
        # Tickets and privacy noise from before the restore must never be valid or used again.
        salt=restore.salt,
        recent_versions=versions[-1:],
        active_round=None,
        selecting_round=None,
        ended_rounds=[marker],
        requested_state="stopped" if is_stopped else "paused",
        idempotency_keys=(),
    )
    return transitions.apply_requests(restored_job, now)


def _create_exists_error(job_id: str) -> RefusalError:
    message = f"job {job_id!r} exists; a backup is restored only into a cluster without it"
    return RefusalError(ErrorCode.JOB_EXISTS, message)
