"""The operator commands that change what devices are served as a job's release."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from functools import partial

from msgspec import UNSET, structs

from rookfl.coordinator.api.commands import JobCommands
from rookfl.coordinator.api.idempotency import Command, identify_command
from rookfl.coordinator.evaluations.models import check_model_exists, read_usable_version
from rookfl.coordinator.releases.fallbacks import FallbackSearch
from rookfl.coordinator.releases.flags import (
    BlobReader,
    find_flagged_original,
    read_plain_file,
    read_tensor_digest,
)
from rookfl.coordinator.releases.restoration import read_searched_blob
from rookfl.coordinator.releases.unreadable_jobs import check_readable_flags
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records import releases
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import EvaluatedModel, FleetEvaluation
from rookfl.core.records.releases import (
    Gate,
    History,
    Release,
    ReleasedModel,
    ReleaseError,
    get_gate_baseline,
)
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import list_routed_jobs
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.protocol.operator import NewRelease, Rollout, Withdrawal
from rookfl.storage.state.deleted_flags import read_deleted_flags
from rookfl.storage.state.evaluations import get_retained_ids, read_evaluation, read_evaluations
from rookfl.storage.state.view import ClusterView

_MAX_LISTED_FAILURE_COUNT = 8
# The comparison with a staged release must be among this many of the job's last evaluations.
_SEARCHED_EVALUATION_COUNT = 20
_COPY_SEARCH_TIMEOUT_SECONDS = 5.0


class ReleaseCommands:
    """Each method returns once its change is committed. `key` is the idempotency key."""

    def __init__(
        self, view: ClusterView, replicator: BlobReplicator, commands: JobCommands
    ) -> None:
        self._view = view
        self._replicator = replicator
        self._commands = commands
        self._fallbacks = FallbackSearch(view, replicator)
        self._read_searched_blob = partial(read_searched_blob, replicator, may_omit_lost=False)

    async def release_version(
        self, job_id: str, key: str, request: NewRelease, operator: str
    ) -> None:
        command = identify_command(key, "release", request)
        # After the first attempt took effect, a withdrawal may have let the source be deleted.
        if await self._commands.is_applied(await self._view.read_job(job_id), command):
            return
        source = await self._view.get_job(request.source_job_id or job_id)
        job = await self._view.get_job(job_id)
        origin = source.config.source
        is_extension = bool(origin and origin.job_id == job_id and origin.new_vocabulary_size)
        allows_other_shapes = is_extension or request.evaluation_id is not None
        record = await read_usable_version(
            self._replicator, job, source, request.version, allows_other_shapes=allows_other_shapes
        )
        model = await self._describe_model(source, record)
        subject = f"version {model.version} of job {model.job_id}"
        evaluation, flagged, recent = None, None, []
        if request.evaluation_id is None:
            await check_readable_flags(self._view, self._replicator, model)
            flagged = await self._find_flagged_original(model, self._read_searched_blob)
        else:
            evaluation = await read_evaluation(self._view.store, job, request.evaluation_id)
            if len(releases.list_served_releases(job.releases)) > 1:
                recent_ids = get_retained_ids(job)[::-1][:_SEARCHED_EVALUATION_COUNT]
                recent = await read_evaluations(self._view.store, job, recent_ids)

        def change(history: History) -> History:
            current = self._view.snapshot.get_job(source.job_id)
            if current.salt != source.salt:
                raise RefusalError(ErrorCode.NOT_FOUND, f"job {source.job_id!r} was deleted")
            check_model_exists(current, record)
            if evaluation:
                job = self._view.snapshot.get_job(job_id)
                _check_gate(job, model, request.gate or Gate(), evaluation, recent)
                if evaluation.underrepresented_groups is UNSET:
                    self._view.snapshot.check_readable_jobs("a gate with an evaluation of 0.5.0")
                _check_secure_routes(self._view.snapshot.jobs.values(), job_id, evaluation)
            elif flagged:
                remedy = "release it through a gate, or release an earlier version"
                raise _create_flag_error(model, flagged, remedy)
            unix_time = self._view.get_unix_time()
            return releases.add_release(
                history, model, unix_time, request.percentage, request.evaluation_id
            )

        await self._commit_history(job_id, command, f"released {subject}", change, operator)

    async def extend_rollout(self, job_id: str, key: str, request: Rollout) -> None:
        flagged = await self._find_flagged_releases(job_id, self._read_searched_blob)

        def change(history: History) -> History:
            extended = releases.extend_rollout(history, request.release, request.percentage)
            if (model := extended[-1].model) and model.digest in flagged:
                remedy = f"withdraw release {request.release}; only a gate can release it again"
                raise _create_flag_error(model, flagged[model.digest], remedy)
            return extended

        description = f"extended release {request.release} to {request.percentage:g}%"
        command = identify_command(key, "rollout", request)
        await self._commit_history(job_id, command, description, change)

    async def withdraw_release(
        self, job_id: str, key: str, request: Withdrawal, operator: str
    ) -> None:
        searched = (await self._view.read_job(job_id)).releases
        last, flagged = releases.get_last_release(searched), set[str]()
        absent = await self._find_absent_models(job_id)
        equal = await self._find_equal_models(job_id, absent)
        if last.model and last.number == request.release:
            flagged = await self._fallbacks.list_skipped_digests(searched, absent + equal)

        def change(history: History) -> History:
            unix_time = self._view.get_unix_time()
            result = releases.withdraw_release(
                history, request.release, unix_time, flagged, absent, equal
            )
            if history != searched:
                raise UnavailableError(f"the releases of job {job_id!r} changed meanwhile")
            return result

        command = identify_command(key, "withdraw", request)
        description = f"withdrew release {request.release}"
        await self._commit_history(job_id, command, description, change, operator)

    async def _find_equal_models(
        self, job_id: str, absent: list[ReleasedModel]
    ) -> list[ReleasedModel]:
        """Return the released models with the last release's tensors that are readable in time."""
        history, jobs = (await self._view.get_job(job_id)).releases, self._view.snapshot.jobs
        last, digests = releases.get_last_release(history).model, dict[ReleasedModel, str]()
        if last is None:
            return []
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_COPY_SEARCH_TIMEOUT_SECONDS):
                for model in dict.fromkeys([last, *releases.list_pinned_models(history)[::-1]]):
                    if model.job_id in jobs and model not in absent:
                        blob_id = jobs[model.job_id].create_blob_id(model.version, model.digest)
                        with contextlib.suppress(UnavailableError):
                            digest = await read_tensor_digest(self._replicator.read_blob, blob_id)
                            digests[model] = digest
        return [model for model, digest in digests.items() if digest == digests.get(last)]

    async def _find_absent_models(self, job_id: str) -> list[ReleasedModel]:
        """Return the released models whose job is not restored, or lacks them since."""
        job, snapshot = await self._view.get_job(job_id), self._view.snapshot

        async def is_absent(model: ReleasedModel) -> bool:
            if (source := snapshot.jobs.get(model.job_id)) is None:
                return model.job_id not in snapshot.unreadable_jobs
            if model.version > source.latest.version:
                return True
            # A lost page of version records must not prevent a withdrawal.
            with contextlib.suppress(UnavailableError):
                record = await self._replicator.versions.read_version(source, model.version)
                if record.is_lost or record.model_digest != model.digest:
                    return True
            return not source.retained.has_model(model.version)

        models = {
            item for item in releases.list_pinned_models(job.releases) if item.job_id != job_id
        }
        return [model for model in models if await is_absent(model)]

    async def _find_flagged_releases(
        self, job_id: str, read_blob: BlobReader | None
    ) -> dict[str, EvaluatedModel]:
        """Return the flagged original of the last released model if it is ungated, by digest."""
        history = (await self._view.read_job(job_id)).releases
        last = releases.get_last_release(history).model
        if last and last in releases.list_ungated_models(history):
            await check_readable_flags(self._view, self._replicator, last)
        return {
            model.digest: original
            for model in releases.list_ungated_models(history)
            if last and model.digest == last.digest
            if (original := await self._find_flagged_original(model, read_blob))
        }

    async def _find_flagged_original(
        self, model: ReleasedModel, read_blob: BlobReader | None
    ) -> EvaluatedModel | None:
        jobs = self._view.snapshot.jobs
        source = jobs.get(model.job_id)
        # A restored history can name a version that the cluster lacks.
        if source is None or model.version > source.latest.version:
            return None
        return await find_flagged_original(
            self._replicator.versions,
            jobs,
            await read_deleted_flags(self._view.store),
            source,
            model.version,
            model.plain_file or None,
            read_blob,
        )

    async def _describe_model(self, source: Job, record: VersionRecord) -> ReleasedModel:
        model = ReleasedModel(source.job_id, record.version, record.model_digest, record.model_size)
        # An aggregator of format 3 serves only the stored file.
        if not source.config.control_variates or self._view.snapshot.format_version < 4:
            return model
        plain_file = await read_plain_file(self._replicator.read_blob, source, record)
        return structs.replace(model, plain_file=plain_file)

    async def _commit_history(
        self,
        job_id: str,
        command: Command,
        description: str,
        change: Callable[[History], History],
        operator: str | None = None,
    ) -> None:
        """`operator` is recorded in the release that `change` adds."""

        def change_job(job: Job) -> Job:
            self._view.snapshot.check_format("a release")
            try:
                *earlier, last = change(job.releases)
            except ReleaseError as error:
                raise RefusalError(ErrorCode.INVALID_REQUEST, str(error)) from error
            last = structs.replace(last, operator=operator or last.operator)
            return structs.replace(job, releases=(*earlier, last))

        await self._commands.commit_change(job_id, command, description, change_job)


def _create_flag_error(model: ReleasedModel, original: EvaluatedModel, remedy: str) -> RefusalError:
    subject = f"version {model.version} of job {model.job_id}"
    if (model.job_id, model.version) != (original.job_id, original.version):
        subject += f", which is a copy of {original}"
    message = f"the regression guard has flagged {subject}; {remedy}"
    return RefusalError(ErrorCode.GATE_FAILED, message)


def _check_gate(
    job: Job,
    model: ReleasedModel,
    gate: Gate,
    evaluation: FleetEvaluation,
    recent: list[FleetEvaluation],
) -> None:
    """`job` is the record that the transaction compares, so no baseline can be outdated.

    `evaluation` must compare `model` with the complete release, and one of `recent`, which has the
    newest first, with the staged one.
    """
    complete, *staged = releases.list_served_releases(job.releases)
    _check_comparison(job, model, gate, evaluation, complete)
    for release in staged:
        comparisons = [item for item in recent if _has_compared(job, model, item, release)]
        if not comparisons:
            raise RefusalError(
                ErrorCode.GATE_FAILED,
                f"none of the last {_SEARCHED_EVALUATION_COUNT} evaluations compared "
                f"{model.job_id}:{model.version} with {releases.describe_release(release)}",
            )
        comparison = max(comparisons, key=lambda item: item.state == "completed")
        _check_comparison(job, model, gate, comparison, release)


def _check_secure_routes(jobs: Iterable[Job], job_id: str, evaluation: FleetEvaluation) -> None:
    """An evaluation from before format 5 does not show how many devices it has omitted."""
    for routed in list_routed_jobs(jobs, job_id):
        if routed.is_secure and evaluation.underrepresented_groups is UNSET:
            raise RefusalError(
                ErrorCode.GATE_FAILED,
                f"evaluation {evaluation.evaluation_id} may omit the devices of the secure job "
                f"{routed.job_id!r}; repeat it once every node is upgraded",
            )


def _has_compared(
    job: Job, model: ReleasedModel, evaluation: FleetEvaluation, release: Release
) -> bool:
    baseline = evaluation.baseline
    if baseline is None or evaluation.candidate.model_digest != model.digest:
        return False
    # A job ID can be reused, so only a digest identifies the model of another job.
    if release.model:
        return baseline.model_digest == release.model.digest
    return (baseline.version, baseline.job_id) == get_gate_baseline(job.job_id, release)


def _check_comparison(
    job: Job, model: ReleasedModel, gate: Gate, evaluation: FleetEvaluation, release: Release
) -> None:
    if not _has_compared(job, model, evaluation, release):
        version, job_id = get_gate_baseline(job.job_id, release)
        failures = [f"it did not compare {model.job_id}:{model.version} with {job_id}:{version}"]
    elif evaluation.state != "completed":
        failures = [f"it is {evaluation.state}", *filter(None, [evaluation.failure_reason])]
    else:
        failures = list_gate_failures(gate, evaluation, job.config)
    if failures:
        causes = "; ".join(failures[:_MAX_LISTED_FAILURE_COUNT])
        raise RefusalError(
            ErrorCode.GATE_FAILED, f"evaluation {evaluation.evaluation_id}: {causes}"
        )
