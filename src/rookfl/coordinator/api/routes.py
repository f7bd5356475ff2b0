"""The HTTP form of the operator API (docs/protocol.md)."""

import asyncio
import re
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar

import aiohttp
from aiohttp import web
from msgspec import structs

from rookfl.coordinator.api.settings_checks import MAX_CONFIG_SIZE
from rookfl.coordinator.api.sources import (
    check_live_settings,
    check_live_vocabulary,
    load_source_model,
)
from rookfl.coordinator.dashboard.health import find_failure_reason
from rookfl.coordinator.dashboard.history import VersionHistory
from rookfl.coordinator.dashboard.routes import OPERATOR_KEY, ROLE_KEY
from rookfl.coordinator.dashboard.summaries import summarize_jobs
from rookfl.coordinator.releases.artifacts import store_artifact
from rookfl.coordinator.releases.restoration import read_blob_unless_lost
from rookfl.coordinator.rolling_upgrade import check_upgraded
from rookfl.coordinator.service import Coordinator
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.migrations import export_record
from rookfl.core.rounds.guard import get_guard_state
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import get_node_name
from rookfl.core.rounds.secure_rounds import compute_spent_account
from rookfl.core.settings.source import FILE_PART_NAMES
from rookfl.core.versions.query_versions import create_query_model
from rookfl.node.http import create_json_response
from rookfl.node.key_holders.monitor import KeyHolderMonitor
from rookfl.node.listener import parse_integer
from rookfl.protocol import operator
from rookfl.protocol.access import OperatorRole
from rookfl.protocol.disclosure import can_disclose, redact_counts
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.protocol.evaluations import FILE_JOB_PATTERN, format_file_job_id
from rookfl.protocol.job_config import convert_job_config
from rookfl.protocol.messages import decode_message
from rookfl.protocol.operator import ClusterStatus, JobStatus, NodeStatus
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.version_recovery import VersionRecovery
from rookfl.storage.state.versions import get_page_index
from rookfl.system.serialization.config_files import ConfigError
from rookfl.tensors import MAX_MODEL_BYTES, InvalidModelError, compute_digest, get_metadata
from rookfl.tensors.model_import import check_file_name, import_model

# A float64 model is twice the size of its float32 copy.
MAX_REQUEST_SIZE = 2 * MAX_MODEL_BYTES + 2**24

_PART_NAMES = "config", "model", *FILE_PART_NAMES

Message = TypeVar("Message")


class OperatorRoutes:
    def __init__(
        self, coordinator: Coordinator, key_holders: KeyHolderMonitor, history: VersionHistory
    ) -> None:
        self._history = history
        self._key_holders = key_holders
        self._coordinator = coordinator
        self._commands = coordinator.commands
        self._view = coordinator.view
        self._versions = coordinator.replicator.versions
        self._recoveries: dict[tuple[str, int], VersionRecovery] = {}
        self._retention = coordinator.retention
        self._releases = coordinator.releases

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.get(operator.CLUSTER_PATH, self._get_cluster),
            web.get(operator.JOBS_PATH, self._get_jobs),
            web.put(operator.JOB_PATH, self._put_job),
            web.get(operator.JOB_PATH, self._get_job),
            web.patch(operator.CONFIG_PATH, self._patch_config),
            web.post(operator.PAUSE_PATH, partial(self._post_state, state="paused")),
            web.post(operator.RESUME_PATH, partial(self._post_state, state="running")),
            web.post(operator.STOP_PATH, partial(self._post_state, state="stopped")),
            web.post(operator.ROLLBACK_PATH, self._post_rollback),
            web.post(operator.PRUNE_PATH, self._post_prune),
            web.post(operator.PIN_PATH, self._post_pin),
            web.post(operator.UNPIN_PATH, self._post_unpin),
            web.post(operator.ARCHIVE_PATH, self._post_archive),
            web.put(operator.ARTIFACT_PATH, self._put_artifact),
            web.post(operator.RELEASES_PATH, self._post_release),
            web.post(operator.ROLLOUT_PATH, self._post_rollout),
            web.post(operator.WITHDRAW_PATH, self._post_withdrawal),
            web.delete(operator.JOB_PATH, self._delete_job),
            web.get(operator.VERSION_PATH, self._get_version),
            web.get(operator.BLOB_PATH, self._get_blob),
        ]

    async def _get_cluster(self, request: web.Request) -> web.Response:
        snapshot = await self._read_snapshot()
        ready_nodes = snapshot.get_ready_nodes_with_history()
        nodes = [
            NodeStatus(
                name=node.name,
                role=node.role,
                failure_domain=node.failure_domain,
                url=node.url,
                is_alive=node.instance in snapshot.live_nodes,
                is_ready=node.instance in ready_nodes,
                format_version=snapshot.heartbeats[node.name].format_version,
                impairment=snapshot.get_impairment(node),
                weight=snapshot.get_weight(node),
            )
            for node in snapshot.nodes.values()
        ]
        leader = snapshot.leader
        is_alive = leader.instance in snapshot.live_nodes
        leader_name = get_node_name(leader.instance) if leader.instance and is_alive else None
        status = ClusterStatus(
            leader_name,
            leader.term,
            nodes,
            dict(snapshot.unreadable_jobs),
            self._key_holders.list_statuses(),
            snapshot.get_store_problems(),
        )
        return create_json_response(status)

    async def _get_jobs(self, request: web.Request) -> web.Response:
        snapshot = await self._read_snapshot()
        statuses = await self._get_statuses(request, list(snapshot.jobs.values()))
        now = self._view.clock.get_time()
        summaries = await summarize_jobs(snapshot, self._history, request[ROLE_KEY], now)
        return create_json_response(
            [status | {"summary": summaries[status["job_id"]]} for status in statuses]
        )

    async def _put_job(self, request: web.Request) -> web.Response:
        job_id = operator.parse_job_id(request.match_info["job_id"])
        parts = await _read_parts(request)
        if len(parts["config"]) > MAX_CONFIG_SIZE:
            message = f"config has {len(parts['config'])} bytes; the limit is {MAX_CONFIG_SIZE}"
            raise RefusalError(ErrorCode.OVERSIZED_BODY, message)
        table = decode_message(parts["config"], dict[str, Any], "config")
        try:
            config = convert_job_config(table, "config is invalid")
            if ("model" in parts) == bool(config.source or config.query):
                raise ConfigError(
                    "expected the parts config and model, or only a config with source or query"
                )
            file_names = set(config.source.files if config.source else ())
            for name in sorted(file_names ^ (parts.keys() & set(FILE_PART_NAMES))):
                raise ConfigError(f"the part {name} and source.{name}_file require each other")
            model = (
                await asyncio.to_thread(import_model, parts["model"]) if "model" in parts else {}
            )
        except ConfigError as error:
            raise RefusalError(ErrorCode.INVALID_REQUEST, str(error)) from error
        except InvalidModelError as error:
            raise RefusalError(ErrorCode.INVALID_MODEL, str(error)) from error
        is_file = re.fullmatch(FILE_JOB_PATTERN, job_id) is not None
        if is_file and job_id != await asyncio.to_thread(
            format_file_job_id, parts.get("model", b"")
        ):
            message = (
                f"the job ID {job_id!r} is reserved for the model file with that SHA-256 prefix"
            )
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        self._view.check_readiness()
        replicator = self._coordinator.replicator
        if config.query:
            await self._commands.create_job(
                job_id, config, create_query_model(job_id, config.query)
            )
        elif config.source is None:
            metadata = get_metadata(parts["model"])
            await self._commands.create_job(job_id, config, model, metadata, is_stopped=is_file)
        elif job := (await self._view.read()).jobs.get(job_id):
            check_live_settings(job, config)
            if "vocabulary" in parts:
                await check_live_vocabulary(replicator, job, parts["vocabulary"])
        else:
            arguments = await load_source_model(
                self._view, replicator, config, config.source, parts
            )
            await self._commands.create_job(job_id, *arguments)
        return await self._get_job(request)

    async def _patch_config(self, request: web.Request) -> web.Response:
        changes = await read_message(request, dict[str, Any])
        return await self._run_command(request, self._commands.update_config, changes)

    async def _post_state(self, request: web.Request, state: str) -> web.Response:
        return await self._run_command(request, self._commands.set_state, state)

    async def _post_rollback(self, request: web.Request) -> web.Response:
        message = await read_message(request, operator.Rollback)
        return await self._run_command(request, self._commands.roll_back, message.version)

    async def _post_prune(self, request: web.Request) -> web.Response:
        message = await read_message(request, operator.Prune)
        return await self._run_command(
            request, self._retention.prune_models, message.before_version
        )

    async def _post_pin(self, request: web.Request) -> web.Response:
        message = await read_message(request, operator.Pin)
        return await self._run_command(request, self._retention.pin_version, message.version)

    async def _post_unpin(self, request: web.Request) -> web.Response:
        message = await read_message(request, operator.Pin)
        return await self._run_command(request, self._retention.unpin_version, message.version)

    async def _post_archive(self, request: web.Request) -> web.Response:
        message = await read_message(request, operator.Archive)
        return await self._run_command(request, self._retention.archive_manifests, message)

    async def _put_artifact(self, request: web.Request) -> web.Response:
        if request.content_length is not None:
            operator.check_artifact_size("the artifact", request.content_length)
        content = await request.clone(client_max_size=operator.MAX_ARTIFACT_SIZE + 1).read()
        operator.check_artifact_size("the artifact", len(content))
        job = await self._read_job(request)
        check_upgraded(self._view.snapshot)
        digest = request.match_info["digest"]
        if await asyncio.to_thread(compute_digest, content) != digest:
            raise RefusalError(ErrorCode.INVALID_REQUEST, "the body does not have this digest")
        file = await store_artifact(self._coordinator.replicator, job, digest, content)
        return create_json_response(file)

    async def _post_release(self, request: web.Request) -> web.Response:
        message = await read_message(request, operator.NewRelease)
        command = partial(self._releases.release_version, operator=request[OPERATOR_KEY])
        return await self._run_command(request, command, message)

    async def _post_rollout(self, request: web.Request) -> web.Response:
        message = await read_message(request, operator.Rollout)
        command = partial(self._releases.extend_rollout, operator=request[OPERATOR_KEY])
        return await self._run_command(request, command, message)

    async def _post_withdrawal(self, request: web.Request) -> web.Response:
        message = await read_message(request, operator.Withdrawal)
        command = partial(self._releases.withdraw_release, operator=request[OPERATOR_KEY])
        return await self._run_command(request, command, message)

    async def _delete_job(self, request: web.Request) -> web.Response:
        key = get_idempotency_key(request)
        self._view.check_readiness()
        await self._retention.delete_job(request.match_info["job_id"], key)
        return create_json_response({})

    async def _run_command(
        self,
        request: web.Request,
        command: Callable[[str, str, Any], Awaitable[dict[str, Any] | None]],
        argument: object,
    ) -> web.Response:
        """Reply with the job's status, and with any fields of it that `command` returns."""
        key = get_idempotency_key(request)
        self._view.check_readiness()
        job_id = request.match_info["job_id"]
        fields = await command(job_id, key, argument)
        [status] = await self._get_statuses(request, [await self._view.get_job(job_id)])
        return create_json_response(status | (fields or {}))

    async def _get_statuses(self, request: web.Request, jobs: list[Job]) -> list[dict[str, Any]]:
        snapshot, role = self._view.snapshot, request[ROLE_KEY]
        forecasts = await self._coordinator.forecaster.forecast_jobs(jobs)
        now, items = self._view.clock.get_time(), zip(jobs, forecasts, strict=True)
        return [_get_status(snapshot, role, now, *item) for item in items]

    async def _get_job(self, request: web.Request) -> web.Response:
        job = await self._read_job(request)
        return create_json_response((await self._get_statuses(request, [job]))[0])

    async def _get_version(self, request: web.Request) -> web.Response:
        _, record = await self._read_version(request)
        return create_json_response(record)

    async def _get_blob(self, request: web.Request) -> web.Response:
        job, record = await self._read_version(request)
        digest = request.match_info["digest"]
        if digest not in job.get_retained_digests(record):
            cause = "is pruned" if digest in record.digests else "does not exist"
            if digest == record.manifest_digest:
                cause = "is archived; `rookfl verify` reads it with --archive DIRECTORY"
            elif record.is_lost:
                cause = "was lost in a restore"
            raise RefusalError(
                ErrorCode.NOT_FOUND, f"this blob of version {record.version} {cause}"
            )
        blob_id = job.create_blob_id(record.version, digest)
        try:
            content = await self._coordinator.replicator.read_blob(blob_id)
        except UnavailableError as error:
            is_lost = await self._coordinator.replicator.is_blob_lost(blob_id)
            # It may have been pruned meanwhile, which the client's retry learns.
            if not (
                is_lost and digest in (await self._read_job(request)).get_retained_digests(record)
            ):
                raise
            message = f"no coordinator has an intact copy of {blob_id}"
            raise RefusalError(ErrorCode.BLOB_LOST, message) from error
        return web.Response(body=content, content_type="application/octet-stream")

    async def _read_snapshot(self) -> Snapshot:
        self._view.check_readiness()
        return await self._view.read()

    async def _read_job(self, request: web.Request) -> Job:
        self._view.check_readiness()
        return await self._view.read_job(request.match_info["job_id"])

    async def _read_version(self, request: web.Request) -> tuple[Job, VersionRecord]:
        version = parse_integer(request.match_info["version"], "the version")
        job = await self._read_job(request)
        try:
            return job, await self._versions.read_version(job, version)
        except UnavailableError:
            if get_page_index(job, version) >= job.version_page_count:
                raise
        # A backup reads many versions of a lost page, and each rebuild reads all of their blobs.
        if (key := (job.salt, job.version_page_count)) not in self._recoveries:
            read_blob = partial(read_blob_unless_lost, self._coordinator.replicator)
            self._recoveries = {key: VersionRecovery(self._view.store, job, read_blob)}
        return job, (await self._recoveries[key].read_versions(version, 1))[0]


async def read_message(
    request: web.Request, message_type: type[Message], max_size: int = MAX_CONFIG_SIZE
) -> Message:
    content = await request.clone(client_max_size=max_size).read()
    return decode_message(content, message_type, "the body")


async def _read_parts(request: web.Request) -> dict[str, bytes]:
    parts: dict[str, bytes] = {}
    expectation = "expected multipart/form-data with the parts config and model"
    if request.content_type != "multipart/form-data":
        raise RefusalError(ErrorCode.INVALID_REQUEST, expectation)
    if (size := request.content_length or 0) > MAX_REQUEST_SIZE:
        raise web.HTTPRequestEntityTooLarge(MAX_REQUEST_SIZE, size)
    try:
        async for part in await request.multipart():
            if isinstance(part, aiohttp.BodyPartReader) and part.name in _PART_NAMES:
                check_file_name(part.filename or "")
                parts[part.name] = bytes(await part.read())
    except InvalidModelError as error:
        raise RefusalError(ErrorCode.INVALID_MODEL, str(error)) from error
    except ValueError as error:
        raise RefusalError(ErrorCode.INVALID_REQUEST, f"{expectation}: {error}") from error
    if "config" not in parts:
        raise RefusalError(ErrorCode.INVALID_REQUEST, expectation)
    return parts


def get_idempotency_key(request: web.Request) -> str:
    key = request.headers.get(operator.IDEMPOTENCY_KEY_HEADER, secrets.token_hex(16))
    if not re.fullmatch(r"[!-~]{1,64}", key):
        message = f"{operator.IDEMPOTENCY_KEY_HEADER} must be 1 to 64 visible ASCII characters"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)
    return key


def _get_status(
    snapshot: Snapshot, role: OperatorRole, now: float, job: Job, disk: operator.DiskForecast
) -> dict[str, Any]:
    has_metric_values = can_disclose("metric_values", role, job.is_private)
    leader = snapshot.live_nodes.get(snapshot.get_job_leader(job.job_id).instance or "")
    status = JobStatus(
        leader=leader.name if leader else None,
        artifact_store_problem=next(iter(snapshot.get_store_problems().values()), None),
        job_id=job.job_id,
        config=job.config,
        next_config=job.next_config,
        state=job.state,
        is_finished=job.is_finished,
        latest=structs.replace(job.latest, privacy=compute_spent_account(job)),
        first_model_version=job.first_model_version,
        active_round=job.active_round,
        progress=redact_counts(snapshot.get_progress(job.job_id), role, job.is_private),
        selecting_round=job.selecting_round,
        invited_rounds=job.invited_rounds,
        ended_rounds=[redact_counts(item, role, job.is_private) for item in job.ended_rounds],
        blocked_reason=job.blocked_reason,
        failure_reason=find_failure_reason(snapshot, job, now),
        kept_versions=job.kept_versions,
        pinned_versions=job.pinned_versions,
        first_manifest_version=job.first_manifest_version,
        disk=disk,
        pending_evaluations=job.pending_evaluations,
        regression=job.regression if has_metric_values else None,
        unconfirmed_alert=get_guard_state(job).alert if has_metric_values else None,
        releases=job.releases,
        version_gaps=job.numbering.gaps,
    )
    return export_record(status)
