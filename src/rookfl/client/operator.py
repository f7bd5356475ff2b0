"""The client of the coordinators' operator API (docs/protocol.md)."""

import asyncio
import math
import secrets
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Protocol, TypeVar
from urllib.parse import quote, urlencode

import aiohttp
import msgspec

from rookfl.client.http.failover import (
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    FailoverClient,
    format_job_path,
)
from rookfl.client.http.transport import Transport
from rookfl.client.references import resolve_reference
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import Manifest, VersionRecord, decode_manifest
from rookfl.core.records.migrations import import_record
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.releases import Gate, get_gate_baseline
from rookfl.core.records.rounds import Phase, Round
from rookfl.protocol import access, administration, metrics
from rookfl.protocol import operator as wire
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.protocol.evaluations import (
    CANCEL_EVALUATION_PATH,
    EVALUATION_PATH,
    EVALUATIONS_PATH,
    EvaluationRequest,
    VersionReference,
)
from rookfl.protocol.operator import ClusterStatus, JobStatus
from rookfl.system.serialization.unknown_fields import Fields

if TYPE_CHECKING:
    from rookfl.core.versions.verification import VerificationResult

T = TypeVar("T")

_POLL_INTERVAL_SECONDS = 0.1
_ARCHIVE_CONCURRENCY = 16


class Archive(Protocol):
    """Blobs off the cluster, such as a `rookfl.cluster.archive.DirectoryArchive`. Methods block."""

    def read_blob(self, job_id: str, version: int, digest: str) -> bytes | None:
        """Return None unless the archive has an intact copy."""

    def write_blob(self, job_id: str, version: int, digest: str, content: bytes) -> None:
        """Return once `content` is durable."""


class _ParentLink(msgspec.Struct):
    parent_manifest_digest: str | None


class OperatorClient:
    """Methods raise `RefusalError`, or `RetryableError` after `retry_timeout_seconds`."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        transport: Transport,
        *,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        self._client = FailoverClient(urls, token, transport, role="coordinator")
        self._retry_timeout_seconds = retry_timeout_seconds

    async def create_job(
        self, job_id: str, config: JobConfig, model_content: bytes | None = None
    ) -> JobStatus:
        """Start training the safetensors model, or `config.source`. A repetition has no effect."""
        path = format_job_path(wire.JOB_PATH, job_id)
        form = aiohttp.FormData()
        form.add_field("config", msgspec.json.encode(config), filename="config.json")
        if model_content is not None:
            form.add_field("model", model_content, filename="model.safetensors")
        payload = form()
        headers = {"Content-Type": payload.content_type}
        return await self._fetch_status("PUT", path, headers, await payload.as_bytes())

    async def update_config(self, job_id: str, changes: Mapping[str, object]) -> JobStatus:
        """Apply the JSON merge patch `changes` from the next round on. None restores a default."""
        return await self._send_command("PATCH", wire.CONFIG_PATH, job_id, changes)

    async def pause_job(self, job_id: str) -> JobStatus:
        """Open no more rounds until `resume_job`. The active round finishes."""
        return await self._send_command("POST", wire.PAUSE_PATH, job_id, {})

    async def resume_job(self, job_id: str) -> JobStatus:
        return await self._send_command("POST", wire.RESUME_PATH, job_id, {})

    async def stop_job(self, job_id: str) -> JobStatus:
        """Abandon the active round and end training permanently. The versions stay."""
        return await self._send_command("POST", wire.STOP_PATH, job_id, {})

    async def roll_back_job(self, job_id: str, version: int) -> JobStatus:
        """Publish the model of `version` as a new version."""
        return await self._send_command("POST", wire.ROLLBACK_PATH, job_id, wire.Rollback(version))

    async def release_version(
        self,
        job_id: str,
        version: int,
        *,
        source_job_id: str | None = None,
        percentage: float = 100,
        gate: Gate | None = None,
        evaluation_id: int | None = None,
    ) -> JobStatus:
        """Serve `version` of `source_job_id`, by default of `job_id`, as a release of `job_id`.

        A `gate` without an `evaluation_id` starts a comparison, and waits for the job's devices.
        """
        if gate and evaluation_id is None:
            baseline = get_gate_baseline(job_id, (await self.get_job(job_id)).releases)
            models = VersionReference(version, source_job_id), VersionReference(*baseline)
            evaluation_id = (await self.start_evaluation(job_id, *models)).evaluation_id
            await self.wait_for_evaluation(job_id, evaluation_id)
        request = wire.NewRelease(version, source_job_id, percentage, evaluation_id, gate)
        return await self._send_command("POST", wire.RELEASES_PATH, job_id, request)

    async def extend_rollout(self, job_id: str, release: int, percentage: float) -> JobStatus:
        request = wire.Rollout(release, percentage)
        return await self._send_command("POST", wire.ROLLOUT_PATH, job_id, request)

    async def withdraw_release(self, job_id: str, release: int) -> JobStatus:
        """Serve the previous model to all devices, under a new release number."""
        request = wire.Withdrawal(release)
        return await self._send_command("POST", wire.WITHDRAW_PATH, job_id, request)

    async def prune_job(self, job_id: str, before_version: int) -> JobStatus:
        """Delete the unpinned models below `before_version`. Their manifests stay."""
        return await self._send_command("POST", wire.PRUNE_PATH, job_id, wire.Prune(before_version))

    async def pin_version(self, job_id: str, version: int) -> JobStatus:
        """Exempt the model of `version` from pruning and from the retention policy."""
        return await self._send_command("POST", wire.PIN_PATH, job_id, wire.Pin(version))

    async def unpin_version(self, job_id: str, version: int) -> JobStatus:
        """The retention policy, if there is one, may delete the model at once."""
        return await self._send_command("POST", wire.UNPIN_PATH, job_id, wire.Pin(version))

    async def archive_manifests(
        self, job_id: str, before_version: int, archive: Archive
    ) -> JobStatus:
        """Store the manifests below `before_version` in `archive`, then delete the cluster's."""
        job = await self.get_job(job_id)
        if before_version <= job.first_manifest_version:
            return job
        last = await self.get_version(job_id, before_version - 1)
        versions = range(job.first_manifest_version, before_version)
        size = math.ceil(len(versions) / _ARCHIVE_CONCURRENCY)
        parts = (versions[start : start + size] for start in range(0, len(versions), size))
        tasks = [asyncio.create_task(self._copy_manifests(job_id, part, archive)) for part in parts]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        request = wire.Archive(before_version, last.manifest_digest)
        return await self._send_command("POST", wire.ARCHIVE_PATH, job_id, request)

    async def delete_job(self, job_id: str) -> None:
        """Delete a stopped or finished job with all its versions, pinned ones included."""
        await self._send_message("DELETE", format_job_path(wire.JOB_PATH, job_id))

    async def start_evaluation(
        self,
        job_id: str,
        candidate: VersionReference | int | bytes,
        baseline: VersionReference | int | bytes | None = None,
    ) -> FleetEvaluation:
        """Have the devices of `job_id` score a version or a model file, or compare two."""
        request = EvaluationRequest(
            await resolve_reference(self, job_id, candidate),
            None if baseline is None else await resolve_reference(self, job_id, baseline),
        )
        return await self._post_evaluation(format_job_path(EVALUATIONS_PATH, job_id), request)

    async def cancel_evaluation(self, job_id: str, evaluation_id: int) -> FleetEvaluation:
        path = format_job_path(CANCEL_EVALUATION_PATH, job_id, evaluation_id=evaluation_id)
        return await self._post_evaluation(path, {})

    async def get_evaluation(self, job_id: str, evaluation_id: int) -> FleetEvaluation:
        path = format_job_path(EVALUATION_PATH, job_id, evaluation_id=evaluation_id)
        return await self._get_message(path, FleetEvaluation)

    async def list_evaluations(
        self, job_id: str, before_id: int | None = None, count: int = wire.DEFAULT_LIST_COUNT
    ) -> list[FleetEvaluation]:
        """Return the last `count` evaluations below `before_id`, newest first."""
        query = f"?count={count}" + ("" if before_id is None else f"&before={before_id}")
        path = format_job_path(EVALUATIONS_PATH, job_id)
        return await self._get_message(path + query, list[FleetEvaluation])

    async def wait_for_evaluation(
        self, job_id: str, evaluation_id: int, timeout_seconds: float | None = None
    ) -> FleetEvaluation:
        """Return the evaluation once it is no longer pending, or raise `TimeoutError`."""
        async with asyncio.timeout(timeout_seconds):
            while True:
                evaluation = await self.get_evaluation(job_id, evaluation_id)
                if evaluation.state != "pending":
                    return evaluation
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def get_job(self, job_id: str) -> JobStatus:
        return await self._fetch_status("GET", format_job_path(wire.JOB_PATH, job_id))

    async def list_jobs(self) -> list[JobStatus]:
        return list(map(_import_status, await self._get_message(wire.JOBS_PATH, list[Fields])))

    async def get_cluster(self) -> ClusterStatus:
        return await self._get_message(wire.CLUSTER_PATH, ClusterStatus)

    async def remove_node(self, name: str) -> None:
        """Delete the registration of a stopped aggregator."""
        path = administration.NODE_PATH.format(name=quote(name, safe=""))
        await self._client.fetch_message("DELETE", path, object, self._retry_timeout_seconds)

    async def get_credentials(self) -> dict[str, administration.NodeCredentials | None]:
        """Return what each registered node has loaded, or None if it does not answer."""
        reply_type = dict[str, administration.NodeCredentials | None]
        return await self._get_message(administration.CREDENTIALS_PATH, reply_type)

    async def create_operator(self, name: str, role: access.OperatorRole) -> str:
        """Return the new operator's token. The cluster stores only its hash."""
        request = access.NewOperator(name, role)
        await self._send_message("POST", access.OPERATORS_PATH, request)
        return request.token

    async def list_operators(self) -> list[access.OperatorStatus]:
        return await self._get_message(access.OPERATORS_PATH, list[access.OperatorStatus])

    async def revoke_operator(self, name: str) -> None:
        """No coordinator accepts the operator's token once this returns."""
        await self._send_message("DELETE", access.OPERATOR_PATH.format(name=quote(name, safe="")))

    async def get_audit_page(self, query: access.AuditQuery) -> access.AuditPage:
        parameters = {"count": query.count} | (
            {} if query.before is None else {"before": query.before}
        )
        return await self._get_message(
            f"{access.AUDIT_PATH}?{urlencode(parameters)}", access.AuditPage
        )

    async def list_audit_entries(
        self,
        subject: str | None = None,
        before_sequence: int | None = None,
        count: int | None = wire.DEFAULT_LIST_COUNT,
    ) -> list[access.AuditEntry]:
        """Return the last `count` entries, or all, newest first. `subject` filters them."""
        page_size = wire.MAX_LIST_COUNT
        if subject is None and count is not None:
            page_size = min(count, page_size)
        entries: list[access.AuditEntry] = []
        while True:
            page = await self.get_audit_page(access.AuditQuery(before_sequence, page_size))
            entries += (entry for entry in page.entries if subject in (None, entry.subject))
            if len(page.entries) < page_size or (count is not None and len(entries) >= count):
                return entries[:count]
            before_sequence = page.entries[-1].sequence

    async def prune_audit_log(self, log_id: str, before_sequence: int) -> None:
        """Delete the earlier entries. `rookfl.cluster.audit.save_audit_log` stores them."""
        request = access.AuditPrune(log_id, before_sequence)
        await self._send_message("POST", access.AUDIT_PRUNE_PATH, request)

    async def list_metrics(self, job_id: str, first_version: int = 0) -> list[metrics.MetricRow]:
        """Return the means by version and stratum, except those in archived manifests."""
        job, path = await self.get_job(job_id), format_job_path(metrics.JOB_METRICS_PATH, job_id)
        versions = range(max(first_version, job.first_manifest_version - 1), job.latest.version)
        rows: list[metrics.MetricRow] = []
        for start in versions[:: metrics.DEFAULT_VERSION_COUNT]:
            query = f"?first_version={start}&count={metrics.DEFAULT_VERSION_COUNT}"
            rows += await self._get_message(path + query, list[metrics.MetricRow])
        return rows

    async def get_backup(self, job_id: str) -> administration.JobBackup:
        path = format_job_path(administration.BACKUP_PATH, job_id)
        versions: list[VersionRecord] = []
        while True:
            # Consecutive replies share one record, whose manifest names all earlier versions.
            query = f"?{administration.FIRST_VERSION_PARAMETER}={max(0, len(versions) - 1)}"
            backup = await self._get_message(path + query, administration.JobBackup)
            if versions and versions.pop() != backup.versions[0]:
                raise UnavailableError(f"job {job_id!r} was deleted and created again meanwhile")
            versions += backup.versions
            if not backup.is_partial:
                return msgspec.structs.replace(backup, versions=versions)

    async def restore_blob(self, job_id: str, version: int, digest: str, content: bytes) -> None:
        path = format_job_path(
            administration.RESTORE_BLOB_PATH, job_id, version=version, digest=digest
        )
        await self._client.fetch_message(
            "PUT", path, object, self._retry_timeout_seconds, body=content
        )

    async def restore_page(self, job_id: str, content: bytes) -> str:
        """Store a JSON list of 100 version records. Return its entry of `Restore.page_digests`."""
        path = format_job_path(administration.RESTORE_PAGES_PATH, job_id)
        page = await self._client.fetch_message(
            "POST", path, administration.RestoredPage, self._retry_timeout_seconds, body=content
        )
        return page.digest

    async def restore_job(self, job_id: str, request: administration.Restore) -> JobStatus:
        """Create a paused job from the blobs that `restore_blob` has stored."""
        path = format_job_path(administration.RESTORE_PATH, job_id)
        await self._client.fetch_message(
            "POST", path, object, self._retry_timeout_seconds, body=msgspec.json.encode(request)
        )
        return await self.get_job(job_id)

    async def list_rounds(
        self,
        job_id: str,
        before_round_id: int | None = None,
        count: int = wire.DEFAULT_LIST_COUNT,
        phase: Phase | None = None,
    ) -> list[Round]:
        """Return the last `count` ended attempts below `before_round_id`, newest first."""
        parameters = {"before": before_round_id, "count": count, "phase": phase}
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
        path = format_job_path(wire.ROUNDS_PATH, job_id)
        return await self._get_message(f"{path}?{query}", list[Round])

    async def get_version(self, job_id: str, version: int) -> VersionRecord:
        path = format_job_path(wire.VERSION_PATH, job_id, version=version)
        return await self._get_message(path, VersionRecord)

    async def get_blob(
        self, job_id: str, version: int, digest: str, size: int | None = None
    ) -> bytes:
        """Return a blob of `version`, after checking its digest."""
        path = format_job_path(wire.BLOB_PATH, job_id, version=version, digest=digest)
        return await self._client.download_blob(path, digest, size, self._retry_timeout_seconds)

    async def get_manifest(self, job_id: str, version: int) -> Manifest:
        record = await self.get_version(job_id, version)
        return decode_manifest(await self.get_blob(job_id, version, record.manifest_digest))

    async def get_model(self, job_id: str, version: int) -> bytes:
        """Return the safetensors bytes of `version`."""
        record = await self.get_version(job_id, version)
        return await self.get_blob(job_id, version, record.model_digest, record.model_size)

    async def wait_for_version(
        self,
        job_id: str,
        version: int,
        timeout_seconds: float | None = None,
        report_status: Callable[[JobStatus], None] = lambda status: None,
    ) -> VersionRecord:
        """Return the record of `version` once it is published, or raise `TimeoutError`."""
        async with asyncio.timeout(timeout_seconds):
            while (job := await self.get_job(job_id)).latest.version < version:
                report_status(job)
                if job.is_finished:
                    raise RefusalError(
                        ErrorCode.JOB_FINISHED,
                        f"job {job_id!r} is {job.state} at version {job.latest.version}, "
                        f"before version {version}",
                    )
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        if job.latest.version == version:
            return job.latest
        return await self.get_version(job_id, version)

    async def verify_version(
        self,
        job_id: str,
        version: int,
        blob_cache: dict[str, bytes] | None = None,
        archive: Archive | None = None,
    ) -> "VerificationResult":
        """Check `version` against its parent on this machine. Raises `VerificationError`.

        Calls for consecutive versions that share a `blob_cache` download each blob once.
        `archive` supplies the blobs that the cluster no longer has.
        """
        # The import loads numba, which devices do not need.
        from rookfl.core.versions.verification import verify_version

        record = await self.get_version(job_id, version)
        parent = await self.get_version(job_id, version - 1) if version else None
        blobs = {} if blob_cache is None else blob_cache
        for digest in blobs.keys() - set(parent.digests if parent else ()):
            del blobs[digest]
        for source in filter(None, (parent, record)):
            await self._add_blobs(job_id, source, blobs, archive)
        restored = None
        if parent and record.sum_digest is None:
            rollback_version = decode_manifest(blobs[record.manifest_digest]).rollback_version
            restored = await self.get_version(job_id, rollback_version or 0)
        return await asyncio.to_thread(verify_version, record, parent, blobs, restored)

    async def _copy_manifests(self, job_id: str, versions: range, archive: Archive) -> None:
        digest = (await self.get_version(job_id, versions[-1])).manifest_digest
        for version in reversed(versions):
            content = await asyncio.to_thread(archive.read_blob, job_id, version, digest)
            if content is None:
                content = await self.get_blob(job_id, version, digest)
                await asyncio.to_thread(archive.write_blob, job_id, version, digest, content)
            digest = msgspec.json.decode(content, type=_ParentLink).parent_manifest_digest or ""

    async def _add_blobs(
        self, job_id: str, record: VersionRecord, blobs: dict[str, bytes], archive: Archive | None
    ) -> None:
        """Add the blobs of `record` to `blobs`, except for pruned ones."""
        for digest in set(record.digests) - blobs.keys():
            try:
                blobs[digest] = await self.get_blob(job_id, record.version, digest)
            except RefusalError as error:
                if error.code != ErrorCode.NOT_FOUND:
                    raise
                arguments = job_id, record.version, digest
                if archive and (content := await asyncio.to_thread(archive.read_blob, *arguments)):
                    blobs[digest] = content
                elif digest == record.manifest_digest:
                    raise

    async def _send_command(self, method: str, path: str, job_id: str, body: object) -> JobStatus:
        headers = _create_command_headers()
        path = format_job_path(path, job_id)
        return await self._fetch_status(method, path, headers, msgspec.json.encode(body))

    async def _post_evaluation(self, path: str, message: object) -> FleetEvaluation:
        headers, body = _create_command_headers(), msgspec.json.encode(message)
        return await self._client.fetch_message(
            "POST", path, FleetEvaluation, self._retry_timeout_seconds, headers, body
        )

    async def _send_message(self, method: str, path: str, message: object = None) -> None:
        headers = {wire.IDEMPOTENCY_KEY_HEADER: secrets.token_hex(16)}
        body = None if message is None else msgspec.json.encode(message)
        await self._client.fetch_message(
            method, path, object, self._retry_timeout_seconds, headers, body
        )

    async def _fetch_status(
        self,
        method: str,
        path: str,
        headers: Mapping[str, str] | None = None,
        body: bytes | None = None,
    ) -> JobStatus:
        fields = await self._client.fetch_message(
            method, path, Fields, self._retry_timeout_seconds, headers, body
        )
        return _import_status(fields)

    async def _get_message(self, path: str, reply_type: type[T]) -> T:
        return await self._client.fetch_message(
            "GET", path, reply_type, self._retry_timeout_seconds
        )


def _create_command_headers() -> dict[str, str]:
    return {"Content-Type": "application/json", wire.IDEMPOTENCY_KEY_HEADER: secrets.token_hex(16)}


def _import_status(fields: Fields) -> JobStatus:
    """The coordinator may run an earlier or a later release."""
    try:
        return import_record(fields, JobStatus)
    except msgspec.ValidationError as error:
        raise UnavailableError(f"the job's status is invalid in this release: {error}") from error
