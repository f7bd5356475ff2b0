"""Operator commands on a job. Any coordinator runs them.

A command is one transaction that compares the job record, as does every write by the leader, so
the two cannot overwrite each other.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, Literal

from msgspec import UNSET, structs

from rookfl.coordinator.api.dependencies import prepare_job_write
from rookfl.coordinator.api.idempotency import Command, identify_command, is_command_stored
from rookfl.coordinator.api.model_age import (
    read_legacy_optimizer_state,
    read_model_age,
    read_random_tensors,
)
from rookfl.coordinator.api.settings_checks import (
    change_settings,
    check_cluster_support,
    check_new_job,
    refuse_query,
    refuse_stopped_job,
)
from rookfl.coordinator.api.sources import check_live_settings
from rookfl.coordinator.api.uploads import find_upload_provenance
from rookfl.coordinator.evaluations.queue import list_cancellations
from rookfl.coordinator.plugin_process import PluginProcess
from rookfl.coordinator.releases.outbox import enqueue_events
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.coordinator.rolling_upgrade import check_upgraded
from rookfl.coordinator.shard_fence import ShardFence
from rookfl.core.config import JobConfig, PluginConfig
from rookfl.core.legacy.upgraded_jobs import has_model_metadata
from rookfl.core.optimizer_interface import OptimizerError
from rookfl.core.optimizers.plugins import check_plugin
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.provenance import Provenance
from rookfl.core.records.releases import skip_release_numbers
from rookfl.core.rounds import guard, transitions
from rookfl.core.rounds.jobs import Job
from rookfl.core.tensor_roles import ROLE_SETTINGS, check_changed_roles
from rookfl.core.tensor_ties import TIE_SETTINGS
from rookfl.core.versions.publication import Publication, create_initial_version
from rookfl.core.versions.rollback import derive_rollback
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.state import records
from rookfl.storage.state.fleet_summaries import FleetSummary, encode_summary
from rookfl.storage.state.tombstones import Tombstone, read_tombstone
from rookfl.storage.state.versions import format_record_key
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import (
    InvalidModelError,
    Metadata,
    Tensors,
    compute_digest,
    decode_tensors,
    encode_tensors,
    get_metadata,
)

logger = logging.getLogger(__name__)

_IDEMPOTENCY_KEY_COUNT = 8
_MAX_ATTEMPT_COUNT = 10

_TENSOR_SETTINGS = (*ROLE_SETTINGS, *TIE_SETTINGS)


class _OutdatedParentError(Exception):
    """A version was published while a rollback was being stored."""


class JobCommands:
    """Each method returns once its change is committed. `key` is the idempotency key."""

    def __init__(
        self, view: ClusterView, replicator: BlobReplicator, plugin_timeout_seconds: float
    ) -> None:
        self._view = view
        self._replicator = replicator
        self._plugin_timeout_seconds = plugin_timeout_seconds

    async def create_job(
        self,
        job_id: str,
        config: JobConfig,
        model: Tensors,
        metadata: Metadata | None = None,
        model_age: int | None = None,
        provenance: Provenance | None = None,
        *,
        is_stopped: bool = False,
    ) -> None:
        """Publish version 0, or succeed if the job exists with this model and these settings."""
        snapshot = await self._view.read()
        # A stopped job only stores a file, and no device ever reports to it.
        check_cluster_support(snapshot, config, has_rounds=not is_stopped)
        await self.check_optimizer(config)
        try:
            publication = await asyncio.to_thread(
                create_initial_version, job_id, config, model, metadata, model_age
            )
        except InvalidModelError as error:
            raise RefusalError(ErrorCode.INVALID_MODEL, str(error)) from error
        snapshot = await self._view.read()
        if reason := snapshot.unreadable_jobs.get(job_id):
            raise RefusalError(ErrorCode.JOB_EXISTS, f"job {job_id!r} exists, but {reason}")
        if job_id not in snapshot.jobs:
            model_size = publication.record.model_size
            tombstone, expected = await self.check_creation(job_id, config, model_size)
            if provenance is None and not config.query:
                content = await asyncio.to_thread(encode_tensors, model, metadata or {})
                versions = self._replicator.versions
                provenance = await find_upload_provenance(versions, snapshot.jobs, content)
            now = self._view.clock.get_time()
            record = transitions.set_publication_time(
                publication.record, self._view.get_unix_time()
            )
            job = transitions.create_job(job_id, secrets.token_hex(16), config, record, now)
            job = structs.replace(job, provenance=provenance or Provenance())
            if tombstone.next_generation:
                releases = skip_release_numbers((), tombstone.last_release)
                job = structs.replace(job, generation=tombstone.next_generation, releases=releases)
                reason = "the IDs up to this one belong to a deleted job"
                job = transitions.skip_round_ids(job, tombstone.last_round_id, reason, now)
            origin = config.source and snapshot.jobs.get(config.source.job_id)
            if config.source and origin and origin.is_flagged(config.source.version):
                job = guard.flag_versions(job, 0, 0)
            if is_stopped:
                job = transitions.apply_requests(
                    structs.replace(job, requested_state="stopped"), now
                )
            related = await prepare_job_write(self._view, None, job)
            expected |= related.expected | await self._replicator.store_publication(
                job, publication
            )
            job_key = records.JOB_PREFIX + job_id
            instances = tuple(self._view.snapshot.live_check_in_nodes)
            fleet = FleetSummary(job.salt_digest, now, instances, is_gapless=True)
            puts = {job_key: job, records.format_version_key(job_id, 0): record, **related.puts}
            snapshot = await self._view.commit(
                {job_key: None, **expected}, {**puts, **encode_summary(job_id, fleet)}
            )
        if job_id not in snapshot.jobs:
            raise UnavailableError(
                "a coordinator restarted, or a job's targeting changed, meanwhile"
            )
        job = snapshot.jobs[job_id]
        if job.config.query and job.config.query != config.query:
            requested = structs.asdict(config.query) if config.query else {}
            stored = ", ".join(
                f"query.{key} = {value!r:.100}"
                for key, value in structs.asdict(job.config.query).items()
                if value != requested.get(key)
            )
            message = (
                f"query {job_id!r} exists with {stored}, and has one budget; "
                "repeat those settings, or use another name"
            )
            raise RefusalError(ErrorCode.JOB_EXISTS, message)
        digest = publication.record.model_digest
        if not has_model_metadata(job.config):
            digest = compute_digest(encode_tensors(decode_tensors(publication.blobs[digest])))
        if (await self._replicator.versions.read_version(job, 0)).model_digest != digest:
            raise RefusalError(ErrorCode.JOB_EXISTS, f"job {job_id!r} exists with another model")
        check_live_settings(job, config)

    async def check_creation(
        self, job_id: str, config: JobConfig, model_size: int, stored_size: int = 0
    ) -> tuple[Tombstone, dict[str, bytes | None]]:
        """Run the checks that only a new job must pass, and return `read_tombstone`'s result."""
        check_new_job(config)
        check_upgraded(self._view.snapshot)
        if reason := self._replicator.find_disk_shortage(config, model_size, stored_size):
            raise UnavailableError(reason)
        tombstone, expected = await read_tombstone(self._view.store, job_id)
        if config.query and tombstone.last_version:
            raise RefusalError(
                ErrorCode.JOB_EXISTS,
                f"a deleted job has spent the privacy budget of the ID {job_id!r}, which is "
                "never refunded; create the query with another name",
            )
        return tombstone, expected

    async def set_state(
        self, job_id: str, key: str, state: Literal["running", "paused", "stopped"]
    ) -> None:
        """A pause lets the active round finish, and a stop abandons it."""

        def change(job: Job) -> Job:
            if state == "stopped":
                job = self.abandon_active_round(job, "an operator stopped the job")
                job = structs.replace(job, pending_evaluations=())
            elif job.is_finished:
                raise RefusalError(ErrorCode.JOB_FINISHED, f"job {job_id!r} is {job.state}")
            if job.regression and job.regression.is_unseen and state != "stopped":
                # The reply shows it, so the next resumption accepts it.
                regression = structs.replace(job.regression, is_unseen=UNSET)
                job = structs.replace(job, regression=regression)
            elif job.state == "blocked" and state == "running":
                # This resumption only requests a retry, so it accepts no regression.
                return job
            elif job.regression and state != "paused":
                job = guard.reset_guard(job, accepts_regression=state == "running")
            elif state == job.requested_state == "running":
                job = guard.dismiss_alert(job)
            return structs.replace(job, requested_state=state)

        command = identify_command(key, "set_state", state)
        await self.commit_change(job_id, command, f"set to {state}", change)

    async def update_config(self, job_id: str, key: str, changes: Mapping[str, Any]) -> None:
        def change(job: Job) -> Job:
            return change_settings(job, changes, self._view.snapshot.privacy_floor)

        job, command = await self._view.read_job(job_id), identify_command(key, "update", changes)
        if not await self.is_applied(job, command):
            await self.check_update(change(job), changes)

        def apply_checked_change(current: Job) -> Job:
            if changes.keys() & _TENSOR_SETTINGS and _get_role_inputs(current) != _get_role_inputs(
                job
            ):
                raise UnavailableError("another command has changed the tensor roles meanwhile")
            return change(current)

        await self.commit_change(job_id, command, "configuration updated", apply_checked_change)

    async def roll_back(self, job_id: str, key: str, version: int) -> None:
        """Publish the model of `version` as the next version, and abandon the active round."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            # The next attempt starts just after a publication, so it has a whole round's time.
            with contextlib.suppress(_OutdatedParentError):
                return await self._publish_rollback(job_id, key, version)
        raise UnavailableError(f"job {job_id!r} published a version during each rollback attempt")

    async def _publish_rollback(self, job_id: str, key: str, version: int) -> None:
        job, command = await self._view.read_job(job_id), identify_command(key, "rollback", version)
        if await self.is_applied(job, command):
            return
        refuse_query(job)
        refuse_stopped_job(job)
        restored = await self._replicator.versions.read_version(job, version)
        if restored.is_lost:
            raise RefusalError(ErrorCode.NOT_FOUND, f"version {version} was lost in a restore")
        if not job.retained.has_model(version):
            raise RefusalError(ErrorCode.NOT_FOUND, f"the model of version {version} is pruned")
        model = await self._replicator.read_blob(job.create_blob_id(version, restored.model_digest))
        model_age = await read_model_age(self._replicator, job, restored)
        random_tensors = await read_random_tensors(self._replicator, job, restored)
        salt, parent = job.salt, (await self._view.get_job(job_id)).latest
        blob_id = job.create_blob_id(parent.version, parent.manifest_digest)
        manifest = decode_manifest(await self._replicator.read_blob(blob_id))
        state = b""
        if (digest := parent.privacy_digest) and not job.is_privacy_state_erased:
            state = await self._replicator.read_blob(job.create_blob_id(parent.version, digest))
        optimizer_state = await read_legacy_optimizer_state(self._replicator, job, parent, manifest)
        arguments = parent, manifest, job.config, version, model
        publication = await asyncio.to_thread(
            derive_rollback,
            *arguments,
            privacy_state=state,
            model_age=model_age,
            optimizer_state=optimizer_state,
            random_tensors=random_tensors,
        )

        def change(job: Job) -> Job:
            refuse_stopped_job(job)
            if job.salt != salt:
                raise UnavailableError(f"job {job_id!r} was replaced meanwhile")
            if job.latest != parent:
                raise _OutdatedParentError
            reason = f"an operator rolled back to version {version}"
            job = self.abandon_active_round(job, reason)
            record = transitions.set_publication_time(
                publication.record, self._view.get_unix_time()
            )
            if job.is_flagged(version):
                job = guard.flag_versions(job, record.version, record.version)
            if job.is_secure:
                # These cohorts were selected without regard to the model's earlier sums.
                job = structs.replace(job, invited_rounds=())
            return transitions.add_version(guard.reset_guard(job), record)

        description = f"version {parent.version + 1} restores version {version}"
        await self.commit_change(job_id, command, description, change, publication)

    async def check_update(self, job: Job, changes: Mapping[str, Any]) -> None:
        """Run the checks that need the plugin or the model. `job` includes `changes`."""
        await self.check_optimizer(job.next_config or job.config)
        if changes.keys() & _TENSOR_SETTINGS:
            await self._check_roles(job)

    async def _check_roles(self, job: Job) -> None:
        blob_id = job.create_blob_id(job.latest.version, job.latest.model_digest)
        config, content = job.next_config or job.config, await self._replicator.read_blob(blob_id)
        try:
            await asyncio.to_thread(
                lambda: check_changed_roles(config, decode_tensors(content), get_metadata(content))
            )
        except InvalidModelError as error:
            raise RefusalError(ErrorCode.INVALID_CONFIG, str(error)) from error

    async def is_applied(self, job: Job, command: Command) -> bool:
        """If it is, the view's snapshot includes its effect. Refuses a reused key."""
        is_stored = await is_command_stored(self._view.store, job.job_id, command)
        if command.key in job.idempotency_keys:
            return True
        if is_stored:
            await self._view.read()
        return is_stored

    async def check_optimizer(self, config: JobConfig) -> None:
        if isinstance(optimizer := config.optimizer, PluginConfig):
            with contextlib.closing(PluginProcess(self._plugin_timeout_seconds)) as process:
                try:
                    await process.run_function(optimizer, partial(check_plugin, optimizer))
                except OptimizerError as error:
                    raise RefusalError(ErrorCode.INVALID_CONFIG, str(error)) from error

    def abandon_active_round(self, job: Job, reason: str) -> Job:
        if job.active_round is None:
            return job
        progress = self._view.snapshot.get_progress(job.job_id)
        now, unix_time = self._view.clock.get_time(), self._view.get_unix_time()
        return transitions.abandon_round(job, job.active_round, reason, progress, now, unix_time)

    async def commit_change(
        self,
        job_id: str,
        command: Command,
        description: str,
        change: Callable[[Job], Job],
        publication: Publication | None = None,
        conditions: Mapping[str, bytes | None] | None = None,
    ) -> None:
        """The transaction also expects the values in `conditions`."""
        job_key, key = records.JOB_PREFIX + job_id, command.key
        expected: dict[str, bytes | None] = {records.format_command_key(job_id, key): None}
        expected |= conditions or {}
        puts: dict[str, object] = {records.format_command_key(job_id, key): command.digest}
        if publication:
            job = await self._view.get_job(job_id)
            expected |= await self._replicator.store_publication(job, publication)
        await self._view.read_job(job_id)
        fence = ShardFence(self._view)
        for _ in range(_MAX_ATTEMPT_COUNT):
            job = await self._view.get_job(job_id)
            if await self.is_applied(job, command):
                logger.info("job %s: %s", job_id, description)
                return
            job, snapshot = await self._view.get_job(job_id), self._view.snapshot
            if key in job.idempotency_keys:
                continue
            changed = structs.replace(
                transitions.apply_requests(change(job), self._view.clock.get_time()),
                idempotency_keys=(*job.idempotency_keys, key)[-_IDEMPOTENCY_KEY_COUNT:],
                # The command may remove the cause, so the leader retries at once.
                blocked_reason=None,
            )
            changed = transitions.count_state_change(job, changed)
            related = await prepare_job_write(self._view, job, changed)
            if (heads := await fence.fence_shards(snapshot, changed)) is None:
                continue
            unix_time = self._view.get_unix_time()
            changed, events = enqueue_events(job, changed, unix_time, self._view.clock.get_time())
            if publication:
                puts[format_record_key(changed, changed.latest.version)] = changed.latest
            cancellations = list_cancellations(job, changed, unix_time)
            await self._view.commit(
                {**snapshot.get_expected(job_key), **expected, **related.expected, **heads},
                {job_key: changed, **cancellations, **related.puts, **events, **puts},
                records.list_obsolete_prefixes(job, changed),
            )
        raise UnavailableError(f"job {job_id!r} changed during each attempt to update it")


def _get_role_inputs(job: Job) -> list[object]:
    return [job.salt, *(getattr(job.next_config or job.config, key) for key in _TENSOR_SETTINGS)]
