"""The operator commands that change what devices are served as a job's release."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Mapping
from functools import partial

from msgspec import UNSET, structs

from rookfl.coordinator.api.commands import JobCommands
from rookfl.coordinator.api.idempotency import Command, identify_command
from rookfl.coordinator.api.record_sizes import check_release_size
from rookfl.coordinator.evaluations.models import check_model_exists, read_usable_version
from rookfl.coordinator.releases.artifacts import (
    UPLOAD_LIFETIME_SECONDS,
    renew_artifact,
    store_artifact,
    store_quantized_copy,
    wait_for_stores,
)
from rookfl.coordinator.releases.fallbacks import READ_TIMEOUT_SECONDS, FallbackChecker
from rookfl.coordinator.releases.gate import (
    apply_release_route,
    check_gate,
    check_rollout,
    check_rollout_recipients,
    find_exempt_digests,
    list_baselines,
    read_gate_evaluations,
)
from rookfl.coordinator.releases.provenance import (
    find_privacy_conflict,
    find_targeting_conflict,
    read_provenance,
)
from rookfl.coordinator.releases.release_key import ReleaseKey
from rookfl.coordinator.releases.signing import ReleaseSigner, sign_releases
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.coordinator.rolling_upgrade import find_upgrade_wait
from rookfl.core.legacy.stored_releases import get_ranked_releases
from rookfl.core.records import releases
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import (
    Gate,
    History,
    ModelFile,
    Release,
    ReleasedModel,
    ReleaseError,
)
from rookfl.core.rounds.dependencies import is_release_flagged, list_entry_ids
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_recipients import collect_omissions, list_overriding_releases
from rookfl.core.rounds.release_routes import assign_route, list_replaced_releases
from rookfl.core.rounds.release_withdrawals import find_withdrawal_conflict
from rookfl.core.settings.targeting import get_conditions
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import ErrorCode, ProtocolError, RefusalError, UnavailableError
from rookfl.protocol.operator import NewRelease, Rollout, Withdrawal
from rookfl.storage.state import records
from rookfl.storage.state.evaluations import read_evaluation
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest, get_metadata
from rookfl.tensors.control_variates import remove_controls
from rookfl.tensors.vocabulary import VOCABULARY_KEY

_VOCABULARY_NAME = "vocabulary"


class ReleaseCommands:
    """Each method returns once its change is committed. `key` is the idempotency key."""

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        replicator: BlobReplicator,
        commands: JobCommands,
        release_key: ReleaseKey | None,
    ) -> None:
        self.signer = ReleaseSigner(view, release_key)
        self._view = view
        self._transport = transport
        self._replicator = replicator
        self._commands = commands

    async def release_version(
        self, job_id: str, key: str, request: NewRelease, operator: str
    ) -> dict[str, History | bool] | None:
        """A dry run returns the `gate_baselines` of the job's status."""
        command = identify_command(key, "release", request)
        # After the first attempt took effect, a withdrawal may have let the source be deleted.
        if await self._commands.is_applied(await self._view.read_job(job_id), command):
            return None
        if not (request.evaluation_id or request.skip_gate or request.is_dry_run):
            raise RefusalError(
                ErrorCode.GATE_FAILED,
                "a release needs a gate: pass --gate, or --skip-gate, which the audit log records; "
                "in the API, pass the evaluation_id of a completed comparison, or skip_gate",
            )
        source = await self._view.get_job(request.source_job_id or job_id)
        job = await self._view.get_job(job_id)
        draft, record = await self._draft_release(job, source, request)
        expires_at = asyncio.get_running_loop().time() + UPLOAD_LIFETIME_SECONDS / 2
        registrations = _get_registrations(self._view.snapshot)
        draft = await self._add_artifacts(job, source, record, draft, request)
        signing_key = await self.signer.read_key()
        [draft] = sign_releases(signing_key, job_id, (draft,))
        evaluation, recent, exempt_digests = None, [], set[str]()
        if not request.skip_gate:
            exempt_digests = await find_exempt_digests(self._replicator, self._view.snapshot, job)
        baselines = list_baselines(self._view.snapshot.jobs, job, exempt_digests)
        if request.evaluation_id:
            evaluation = await read_evaluation(self._view.store, job, request.evaluation_id)
            if len(baselines) > 1 or request.has_quantized_copy:
                recent = await read_gate_evaluations(self._view.store, job)
        # Devices outside the new release's targeting keep an earlier release.
        completed = get_ranked_releases(job)
        if get_conditions(source.targeting):
            checker = FallbackChecker(self._replicator.versions, self._view.snapshot, job)
            completed = await checker.complete_stored_releases()

        def change(current: Job) -> History:
            snapshot = self._view.snapshot
            current_source = snapshot.get_job(source.job_id)
            for before, after in [(job, current), (source, current_source)]:
                if before.salt != after.salt:
                    raise RefusalError(ErrorCode.NOT_FOUND, f"job {before.job_id!r} was deleted")
            check_model_exists(current_source, record)
            if asyncio.get_running_loop().time() > expires_at:
                raise UnavailableError("the release's artifacts may have expired meanwhile")
            if (current.releases, current_source.targeting) != (job.releases, source.targeting):
                raise UnavailableError(f"job {job_id!r} or its source changed meanwhile")
            release = self._address_release(current, current_source, draft)
            check_release_size(release)
            if evaluation:
                current_baselines = list_baselines(snapshot.jobs, current, exempt_digests)
                check_gate(snapshot.jobs, current, release, current_baselines, evaluation, recent)
            elif request.skip_gate:
                self._check_flag(release, "release it through a gate, or release another version")
            replaces_others = bool(list_replaced_releases(snapshot.jobs, current))
            history = releases.add_release(completed, release, replaces_others=replaces_others)
            return sign_releases(signing_key, job_id, history)

        if request.is_dry_run:
            with _refuse_release_errors():
                change(await self._view.get_job(job_id))
            is_overridden = bool(list_overriding_releases(self._view.snapshot.jobs, job))
            return {"gate_baselines": baselines, "has_overriding_releases": is_overridden}
        await wait_for_stores(self._view.snapshot, self._transport, job_id, draft)
        description = f"released version {record.version} of job {source.job_id}"
        conditions = registrations if draft.artifacts else None
        await self._commit_history(job_id, command, description, change, operator, conditions)
        return None

    async def extend_rollout(self, job_id: str, key: str, request: Rollout, operator: str) -> None:
        before = await self._view.read_job(job_id)
        staged, evaluations = releases.get_last_release(get_ranked_releases(before)), []
        exempt_digests = set[str]()
        needs_gate = staged.gate and request.percentage > staged.percentage
        if needs_gate and staged.route:
            routed = apply_release_route(before, staged)
            snapshot = self._view.snapshot
            exempt_digests = await find_exempt_digests(self._replicator, snapshot, routed)
        if needs_gate:
            evaluations = await read_gate_evaluations(
                self._view.store, before, staged.evaluation_id
            )

        def change(job: Job) -> History:
            if job.releases != before.releases:
                raise UnavailableError(f"the releases of job {job_id!r} changed meanwhile")
            extended = releases.extend_rollout(
                job.releases, request.release, request.percentage, operator
            )
            remedy = f"withdraw release {request.release}; only a gate can release it again"
            self._check_flag(extended[-1], remedy)
            if needs_gate:
                check_rollout_recipients(self._view.snapshot.jobs, job, staged, evaluations)
            if needs_gate and staged.route:
                check_rollout(self._view.snapshot.jobs, job, staged, exempt_digests, evaluations)
            return extended

        description = f"extended release {request.release} to {request.percentage:g}%"
        command = identify_command(key, "rollout", request)
        await self._commit_history(job_id, command, description, change)

    async def withdraw_release(
        self, job_id: str, key: str, request: Withdrawal, operator: str
    ) -> None:
        job, command = await self._view.read_job(job_id), identify_command(key, "withdraw", request)
        if await self._commands.is_applied(job, command):
            return
        deadline = asyncio.get_running_loop().time() + READ_TIMEOUT_SECONDS
        has_model = partial(self._has_model, deadline=deadline)
        checker = FallbackChecker(self._replicator.versions, self._view.snapshot, job)
        before, unix_time = get_ranked_releases(job), self._view.get_unix_time()
        with _refuse_release_errors():
            withdrawn = releases.get_withdrawable_release(before, request.release)
            history = await checker.withdraw_release(before, request.release, unix_time, has_model)
        # An unreadable key must not delay a withdrawal. The job's leader signs later.
        with contextlib.suppress(UnavailableError):
            history = sign_releases(await self.signer.read_key(), job_id, history)

        def change(current: Job) -> History:
            if current.releases != job.releases:
                raise UnavailableError(f"the releases of job {job_id!r} changed meanwhile")
            jobs = self._view.snapshot.jobs
            if reason := find_withdrawal_conflict(jobs, current, withdrawn, history):
                raise ReleaseError(reason)
            return history

        description = f"withdrew release {request.release}"
        is_replaced = history[-1].number > before[-1].number
        await self._commit_history(
            job_id, command, description, change, operator if is_replaced else None
        )

    async def _draft_release(
        self, job: Job, source: Job, request: NewRelease
    ) -> tuple[Release, VersionRecord]:
        """Check and describe what no concurrent command can change."""
        origin = source.config.source
        is_extension = bool(
            origin
            and origin.job_id == job.job_id
            and (origin.new_vocabulary_size or origin.vocabulary_file)
        )
        allows_other_shapes = is_extension or not request.skip_gate
        record, has_other_shapes = await read_usable_version(
            self._replicator, job, source, request.version, allows_other_shapes=allows_other_shapes
        )
        versions, jobs = self._replicator.versions, self._view.snapshot.jobs
        if reason := await find_privacy_conflict(versions, jobs, job, source, record):
            message = f"{reason}; create the release in {source.job_id!r}"
            raise RefusalError(ErrorCode.INVALID_MODEL, message)
        release = Release(
            0,
            await self._describe_model(source, record),
            percentage=request.percentage,
            evaluation_id=request.evaluation_id,
            gate=(request.gate or Gate()) if request.evaluation_id else UNSET,
            is_gate_skipped=request.skip_gate or UNSET,
            provenance=await read_provenance(versions, jobs, source, record),
            has_other_shapes=has_other_shapes or UNSET,
        )
        return release, record

    async def _add_artifacts(
        self, job: Job, source: Job, record: VersionRecord, draft: Release, request: NewRelease
    ) -> Release:
        model = await self._replicator.read_blob(
            source.create_blob_id(record.version, record.model_digest)
        )
        words = get_metadata(model).get(VOCABULARY_KEY, "").encode()
        if not (request.artifacts or request.has_quantized_copy or words):
            return draft
        files = {
            name: await renew_artifact(self._replicator, job, name, digest)
            for name, digest in request.artifacts.items()
        }
        if words and _VOCABULARY_NAME not in files:
            files[_VOCABULARY_NAME] = await store_artifact(
                self._replicator, job, compute_digest(words), words
            )
        if request.has_quantized_copy:
            copy = await store_quantized_copy(self._replicator, job, source, record)
            files[releases.QUANTIZED_ARTIFACT_NAME] = copy
        return structs.replace(draft, artifacts=dict(sorted(files.items())))

    def _address_release(self, job: Job, source: Job, draft: Release) -> Release:
        """Store which devices get the release, so that no later change of a job affects that."""
        snapshot, unix_time = self._view.snapshot, self._view.get_unix_time()
        if reason := find_targeting_conflict(job, source):
            raise RefusalError(ErrorCode.INVALID_MODEL, reason)
        conditions = get_conditions(source.targeting)
        release = structs.replace(draft, unix_time=unix_time, targeting=conditions or UNSET)
        release = assign_route(snapshot.jobs, job, release, unix_time)
        entry_ids = {*snapshot.jobs, *snapshot.unreadable_jobs, *list_entry_ids(job)}
        if release.route and release.route.entry_job not in entry_ids:
            # A stopped job can outlast its entry job.
            release = structs.replace(release, route=UNSET)
        if not release.is_gate_skipped:
            omissions = collect_omissions(snapshot.jobs, job, release)
            release = structs.replace(release, omissions=omissions or UNSET)
        if release.replaced_ranks and (reason := find_upgrade_wait(snapshot)):
            # An earlier node would drop that field. It derives the route and the rank itself.
            message = f"replacing the release of job {min(release.replaced_ranks)!r} needs every"
            raise RefusalError(ErrorCode.INVALID_REQUEST, f"{message} node upgraded: {reason}")
        return release

    def _check_flag(self, release: Release, remedy: str) -> None:
        if release.model and is_release_flagged(self._view.snapshot.jobs, release):
            subject = f"version {release.model.version} of job {release.model.job_id}"
            message = f"the regression guard has flagged {subject}; {remedy}"
            raise RefusalError(ErrorCode.GATE_FAILED, message)

    async def _has_model(self, release: Release, deadline: float) -> bool:
        """Only a restore leaves a release whose job is absent, or lacks its model."""
        snapshot, model = self._view.snapshot, release.model
        assert model
        if (source := snapshot.jobs.get(model.job_id)) is None:
            return model.job_id in snapshot.unreadable_jobs
        if not (source.has_version(model.version) and source.retained.has_model(model.version)):
            return False
        # An unreadable version record must not prevent a withdrawal.
        with contextlib.suppress(ProtocolError, TimeoutError):
            async with asyncio.timeout_at(deadline):
                record = await self._replicator.versions.read_version(source, model.version)
                return record.model_digest == model.digest and not record.is_lost
        return True

    async def _describe_model(self, source: Job, record: VersionRecord) -> ReleasedModel:
        model = ReleasedModel(source.job_id, record.version, record.model_digest, record.model_size)
        if not source.config.control_variates:
            return model
        blob_id = source.create_blob_id(record.version, record.model_digest)
        stored = await self._replicator.read_blob(blob_id)
        content = await asyncio.to_thread(remove_controls, stored)
        digest = await asyncio.to_thread(compute_digest, content)
        return structs.replace(model, plain_file=ModelFile(digest, len(content)))

    async def _commit_history(
        self,
        job_id: str,
        command: Command,
        description: str,
        change: Callable[[Job], History],
        operator: str | None = None,
        conditions: Mapping[str, bytes | None] | None = None,
    ) -> None:
        """`operator` is recorded in the release that `change` adds."""

        def change_job(job: Job) -> Job:
            with _refuse_release_errors():
                *earlier, last = change(job)
            last = structs.replace(last, operator=operator or last.operator)
            return structs.replace(job, releases=(*earlier, last))

        await self._commands.commit_change(
            job_id, command, description, change_job, conditions=conditions
        )


def _get_registrations(snapshot: Snapshot) -> dict[str, bytes | None]:
    """A coordinator that restarts after it has stored an artifact may have lost its disk."""
    names = (node.name for node in snapshot.live_nodes.values() if node.role == "coordinator")
    return snapshot.get_expected(*(records.NODE_PREFIX + name for name in names))


@contextlib.contextmanager
def _refuse_release_errors() -> Iterator[None]:
    try:
        yield
    except ReleaseError as error:
        raise RefusalError(ErrorCode.INVALID_REQUEST, str(error)) from error
