"""The client of the coordinators' operator API (docs/protocol.md)."""

import asyncio
import contextlib
import logging
import re
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path
from urllib.parse import urlencode

import aiohttp
from msgspec import UNSET, structs

from rookfl.client.http.failover import (
    format_job_path,
)
from rookfl.client.operator.administration import AdministrationMethods
from rookfl.client.operator.references import resolve_reference
from rookfl.client.operator.requests import encode_request
from rookfl.client.operator.versions import VersionMethods
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.queries import QueryResult
from rookfl.core.records.releases import Gate, ModelFile, get_gate_baseline
from rookfl.core.records.rounds import Phase, Round
from rookfl.protocol import operator as wire
from rookfl.protocol.errors import ErrorCode, ProtocolError, RefusalError
from rookfl.protocol.evaluations import (
    CANCEL_EVALUATION_PATH,
    EVALUATION_PATH,
    EVALUATIONS_PATH,
    EvaluationRequest,
    VersionReference,
)
from rookfl.protocol.operator import JobStatus
from rookfl.protocol.portfolio import PLAN_PATH, JobChange, Portfolio
from rookfl.system.serialization.unknown_fields import export_fields

_POLL_INTERVAL_SECONDS = 0.1
_OBSTACLE_INTERVAL_SECONDS = 2.0

_logger = logging.getLogger(__name__)


class OperatorClient(VersionMethods, AdministrationMethods):
    """Methods raise `RefusalError`, or `RetryableError` after `retry_timeout_seconds`."""

    async def create_job(
        self,
        job_id: str,
        config: JobConfig,
        model_content: bytes | None = None,
        directory: Path | str = ".",
    ) -> JobStatus:
        """Start the safetensors model, `config.source` or `config.query`. It can be repeated.

        The paths in `config.source` are relative to `directory`.
        """
        path = format_job_path(wire.JOB_PATH, job_id)
        form = aiohttp.FormData()
        config_content = encode_request(export_fields(config))
        form.add_field("config", config_content, filename="config.json")
        if model_content is not None:
            await self._check_layer_names(model_content)
            form.add_field("model", model_content, filename="model.safetensors")
        for name, file_name in config.source.files.items() if config.source else ():
            content = await asyncio.to_thread(Path(directory, file_name).read_bytes)
            form.add_field(name, content, filename=f"{name}.txt")
        payload = form()
        headers = {"Content-Type": payload.content_type}
        return await self._fetch_status("PUT", path, headers, await payload.as_bytes())

    async def _check_layer_names(self, model_content: bytes) -> None:
        """Only an upgraded coordinator waits with a new job until its copies keep the record."""
        from rookfl.protocol.encodings import MIN_LAYER_NAMES_FORMAT
        from rookfl.tensors import get_header
        from rookfl.tensors.layer_names import LAYER_NAMES_KEY

        if LAYER_NAMES_KEY.encode() not in get_header(model_content):
            return
        for node in (await self.get_cluster()).nodes:
            if node.is_alive and node.format_version < MIN_LAYER_NAMES_FORMAT:
                raise RefusalError(
                    ErrorCode.INVALID_MODEL,
                    f"the model identifies unnamed Keras layers by its metadata, which {node.name} "
                    "would omit from the devices' copies; upgrade the cluster, or name the layers",
                )

    async def update_config(self, job_id: str, changes: Mapping[str, object]) -> JobStatus:
        """Apply the JSON merge patch `changes` from the next round on. None restores a default."""
        return await self._send_command("PATCH", wire.CONFIG_PATH, job_id, changes)

    async def plan_portfolio(
        self,
        configs: Mapping[str, JobConfig],
        files: Mapping[str, bytes] | None = None,
        model_sizes: Mapping[str, int] | None = None,
    ) -> list[JobChange]:
        """Return the steps that give each job its settings, in a valid order. Changes nothing.

        `files` has the new jobs' vocabulary files to check, by their paths in `source`.
        `model_sizes` has the bytes of their initial models, by job ID.
        """
        tables = {job_id: export_fields(config) for job_id, config in configs.items()}
        body = encode_request(Portfolio(tables, dict(files or {}), dict(model_sizes or {})))
        headers = {"Content-Type": "application/json"}
        return await self._client.fetch_message(
            "POST", PLAN_PATH, list[JobChange], self._retry_timeout_seconds, headers, body
        )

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
        skip_gate: bool = False,
        artifacts: Mapping[str, bytes] | None = None,
        has_quantized_copy: bool = False,
    ) -> JobStatus:
        """Serve `version` of `source_job_id`, by default of `job_id`, as a release of `job_id`.

        It needs a `gate`, an `evaluation_id` or `skip_gate`. A `gate` without an `evaluation_id`
        starts a comparison with each served release, and waits for the job's devices.
        `artifacts` are further files by name, and `has_quantized_copy` adds the artifact "int8".
        """
        if skip_gate and (gate or evaluation_id):
            raise ValueError("skip_gate excludes gate and evaluation_id")
        contents, digests = artifacts or {}, {}
        for name, content in contents.items():
            # The other commands start without NumPy.
            from rookfl.tensors import compute_digest

            wire.check_artifact_size(f"artifact {name!r}", len(content))
            digests[name] = await asyncio.to_thread(compute_digest, content)
        request = wire.NewRelease(
            version,
            source_job_id,
            percentage,
            artifacts=digests,
            has_quantized_copy=has_quantized_copy,
        )

        async def send_request(**changes: object) -> JobStatus:
            # An upload can expire during a gate, so each request has its own.
            for name, digest in digests.items():
                path = format_job_path(wire.ARTIFACT_PATH, job_id, digest=digest)
                await self._client.fetch_message(
                    "PUT", path, ModelFile, self._retry_timeout_seconds, None, contents[name]
                )
            body = structs.replace(request, **changes)
            return await self._send_command("POST", wire.RELEASES_PATH, job_id, body)

        if gate and evaluation_id is None:
            evaluation_id = await self._run_comparisons(
                await send_request(is_dry_run=True), request
            )
        return await send_request(evaluation_id=evaluation_id, gate=gate, skip_gate=skip_gate)

    async def _run_comparisons(self, job: JobStatus, request: wire.NewRelease) -> int:
        """Return the ID of the model's comparison with the complete release, which is the last."""
        for release in reversed(job.gate_baselines):
            candidate = VersionReference(request.version, request.source_job_id)
            baseline = VersionReference(*get_gate_baseline(job.job_id, release))
            pairs = [(candidate, baseline)]
            if request.has_quantized_copy:
                replaced = structs.replace(baseline, is_quantized=bool(release.quantized_file))
                pairs.insert(0, (structs.replace(candidate, is_quantized=True), replaced))
            for models in pairs:
                comparison = EvaluationRequest(*models, job.has_overriding_releases or UNSET)
                path = format_job_path(EVALUATIONS_PATH, job.job_id)
                evaluation_id = (await self._post_evaluation(path, comparison)).evaluation_id
                await self.wait_for_evaluation(job.job_id, evaluation_id)
        return evaluation_id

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
        async with self._report_obstacles(job_id, timeout_seconds, is_training=False):
            while True:
                evaluation = await self.get_evaluation(job_id, evaluation_id)
                if evaluation.state != "pending":
                    return evaluation
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    @contextlib.asynccontextmanager
    async def _report_obstacles(
        self, job_id: str, timeout_seconds: float | None, *, is_training: bool
    ) -> AsyncIterator[None]:
        """Log why the job opens no round, and name that in the `TimeoutError`."""
        obstacle = ""

        async def monitor_job() -> None:
            nonlocal obstacle
            while True:
                await asyncio.sleep(_OBSTACLE_INTERVAL_SECONDS)
                with contextlib.suppress(ProtocolError):
                    job = await self.get_job(job_id)
                    previous, obstacle = obstacle, _describe_obstacle(job, is_training)
                    # A reason's counts change with every poll.
                    if obstacle and re.sub(r"\d+", "", obstacle) != re.sub(r"\d+", "", previous):
                        _logger.warning("%s", obstacle)

        task = asyncio.create_task(monitor_job())
        try:
            async with asyncio.timeout(timeout_seconds):
                yield
        except TimeoutError:
            raise TimeoutError(obstacle) from None
        finally:
            task.cancel()

    async def get_query_result(self, job_id: str, wait_seconds: float = 0) -> QueryResult:
        """Raises `RefusalError`, with the reason, if there is no result after `wait_seconds`."""
        with contextlib.suppress(TimeoutError):
            async with self._report_obstacles(job_id, wait_seconds, is_training=True):
                while wait_seconds and _is_running_query(await self.get_job(job_id)):  # noqa: ASYNC110
                    await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        return await self._get_message(format_job_path(wire.QUERY_RESULT_PATH, job_id), QueryResult)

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

    async def wait_for_version(
        self,
        job_id: str,
        version: int,
        timeout_seconds: float | None = None,
        report_status: Callable[[JobStatus], None] = lambda status: None,
    ) -> VersionRecord:
        """Return the record of `version` once it is published, or raise `TimeoutError`."""
        async with self._report_obstacles(job_id, timeout_seconds, is_training=True):
            while (job := await self.get_job(job_id)).latest.version < version:
                report_status(job)
                # Pending settings may continue the job once its evaluation's round ends.
                if job.is_finished and not (job.next_config and job.active_round):
                    raise RefusalError(
                        ErrorCode.JOB_FINISHED,
                        f"job {job_id!r} is {job.state} at version {job.latest.version}, "
                        f"before version {version}",
                    )
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        if job.latest.version == version:
            return job.latest
        return await self.get_version(job_id, version)


def _is_running_query(job: JobStatus) -> bool:
    return job.config.query is not None and not job.is_finished


def _describe_obstacle(job: JobStatus, is_training: bool) -> str:
    """A paused job still evaluates. The quotes escape what could control a terminal."""
    if job.blocked_reason:
        return f"job {job.job_id!r} is blocked: {job.blocked_reason!r}"
    if job.failure_reason:
        return f"job {job.job_id!r} is failing: {job.failure_reason!r}"
    if job.active_round or job.invited_rounds:
        return ""
    if is_training and job.state == "paused":
        return f"job {job.job_id!r} is paused"
    reason = job.selecting_round and job.selecting_round.wait_reason
    return f"job {job.job_id!r} is waiting: {reason!r}" if reason else ""
