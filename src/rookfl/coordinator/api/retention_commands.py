"""The operator commands that delete, or protect, what a job has published."""

import logging
import math
import re

from msgspec import structs

from rookfl.coordinator.api.commands import JobCommands
from rookfl.coordinator.api.dependencies import prepare_job_deletion, read_fenced_snapshot
from rookfl.coordinator.api.idempotency import identify_command, is_command_stored
from rookfl.coordinator.releases.webhook import check_outbox_delivered
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.releases import get_last_release
from rookfl.core.rounds.dependencies import get_protected_versions
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.retention import MAX_PINNED_VERSION_COUNT, prune_models
from rookfl.core.settings.targeting import JOB_ID_PATTERN
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.protocol.operator import Archive
from rookfl.storage.state import records
from rookfl.storage.state.evaluations import format_evaluation_prefixes
from rookfl.storage.state.job_records import list_job_keys
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.tombstones import (
    Tombstone,
    compute_lineage_digest,
    format_tombstone_key,
    read_tombstone,
)
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

_IDEMPOTENCY_KEY_COUNT = 64
_EARLIER_DELETION_COUNT = 64
_MAX_ATTEMPT_COUNT = 10


class RetentionCommands:
    """Each method returns once its change is committed. `key` is the idempotency key."""

    def __init__(
        self, view: ClusterView, replicator: BlobReplicator, commands: JobCommands
    ) -> None:
        self._view = view
        self._replicator = replicator
        self._versions = replicator.versions
        self._commit_change = commands.commit_change

    async def prune_models(self, job_id: str, key: str, before_version: int) -> None:
        def change(job: Job) -> Job:
            _check_before_version(job, before_version)
            exempt_versions = get_protected_versions(job)
            return job.replace_retained(prune_models(job.retained, before_version, exempt_versions))

        command = identify_command(key, "prune", before_version)
        await self._commit_change(
            job_id, command, f"pruned before version {before_version}", change
        )

    async def pin_version(self, job_id: str, key: str, version: int) -> None:
        record = await self._versions.read_version(await self._view.read_job(job_id), version)

        def change(job: Job) -> Job:
            if record.is_lost or not job.retained.has_model(version):
                raise RefusalError(ErrorCode.NOT_FOUND, f"version {version} has no model to pin")
            pinned_versions = tuple(sorted({*job.pinned_versions, version}))
            if len(pinned_versions) > MAX_PINNED_VERSION_COUNT:
                message = f"a job can have {MAX_PINNED_VERSION_COUNT} pinned versions; unpin one"
                raise RefusalError(ErrorCode.INVALID_REQUEST, message)
            return structs.replace(job, pinned_versions=pinned_versions)

        command = identify_command(key, "pin", version)
        await self._commit_change(job_id, command, f"pinned version {version}", change)

    async def unpin_version(self, job_id: str, key: str, version: int) -> None:
        def change(job: Job) -> Job:
            if version not in job.pinned_versions:
                raise RefusalError(ErrorCode.NOT_FOUND, f"version {version} is not pinned")
            pinned_versions = tuple(number for number in job.pinned_versions if number != version)
            return structs.replace(job, pinned_versions=pinned_versions)

        command = identify_command(key, "unpin", version)
        await self._commit_change(job_id, command, f"unpinned version {version}", change)

    async def archive_manifests(self, job_id: str, key: str, archive: Archive) -> None:
        checked, before_version = await self._view.read_job(job_id), archive.before_version
        _check_before_version(checked, before_version)
        last_version = checked.numbering.offset_version(before_version, -1)
        record = await self._versions.read_version(checked, last_version)

        def change(job: Job) -> Job:
            if (job.salt, record.manifest_digest) != (checked.salt, archive.manifest_digest):
                message = f"manifest_digest is not that of version {record.version}"
                raise RefusalError(ErrorCode.INVALID_REQUEST, message)
            version = max(job.first_manifest_version, before_version)
            return structs.replace(job, first_manifest_version=version)

        command = identify_command(key, "archive", archive)
        await self._commit_change(
            job_id, command, f"archived before version {before_version}", change
        )

    async def _discard_failed_restore(
        self, snapshot: Snapshot, job_id: str, generation: int
    ) -> bool:
        """Return whether `job_id` names only uploads, which are then deleted."""
        job_key = records.JOB_PREFIX + job_id
        if not re.fullmatch(JOB_ID_PATTERN, job_id) or job_key in snapshot.values:
            return False
        if not await self._replicator.has_local_generation(job_id, generation):
            return False
        await discard_uploads(self._view, job_id, generation)
        return job_key not in self._view.snapshot.values

    async def delete_job(self, job_id: str, key: str) -> None:
        """Replace the job's keys by a tombstone, from which each coordinator deletes its blobs.

        The idempotency keys stay, so that no repeated command changes a later job with this ID.
        """
        job_key, command = records.JOB_PREFIX + job_id, identify_command(key, "delete")
        attempt_count, min_remaining_count = 0, math.inf
        while attempt_count < _MAX_ATTEMPT_COUNT:
            attempt_count += 1
            # The snapshot comes first, so a concurrent repetition cannot make the job unknown.
            snapshot, fence = await read_fenced_snapshot(self._view)
            previous, expected = await read_tombstone(self._view.store, job_id)
            if key in previous.idempotency_keys or await is_command_stored(
                self._view.store, job_id, command
            ):
                logger.info("job %s: deleted", job_id)
                return
            if (job := snapshot.jobs.get(job_id)) is None:
                if await self._discard_failed_restore(snapshot, job_id, previous.next_generation):
                    return
                await self._view.read_job(job_id)
                continue
            if not job.is_finished or job.active_round:
                message = f"job {job_id!r} is {job.state}; stop it first with `rookfl job stop`"
                raise RefusalError(ErrorCode.INVALID_REQUEST, message)
            await check_outbox_delivered(self._view, job_id)
            tombstone = Tombstone(
                next_generation=job.generation + 1,
                last_round_id=job.last_used_round_id,
                idempotency_keys=(*previous.idempotency_keys, key)[-_IDEMPOTENCY_KEY_COUNT:],
                salt_digest=compute_lineage_digest(job),
                last_version=job.latest.version,
                last_release=get_last_release(job.releases).number,
                earlier_deletions=(*previous.last_versions.items(),)[-_EARLIER_DELETION_COUNT:],
            )
            related, remaining_count = prepare_job_deletion(snapshot, fence, job_id)
            expected = expected | snapshot.get_expected(job_key) | related.expected
            if remaining_count < min_remaining_count:
                attempt_count, min_remaining_count = 1, remaining_count
            if remaining_count:
                await self._view.commit(expected, related.puts)
                continue
            await self._view.commit(
                expected,
                {
                    format_tombstone_key(job_id): tombstone,
                    records.format_command_key(job_id, key): command.digest,
                    **related.puts,
                },
                [
                    records.format_version_prefix(job_id),
                    records.format_cohort_prefix(job_id),
                    records.format_outbox_prefix(job_id),
                    records.format_fleet_key(job_id),
                    *format_evaluation_prefixes(job_id),
                ],
                list_job_keys(job_id),
            )
        raise UnavailableError(f"job {job_id!r} changed during each attempt to delete it")


async def discard_uploads(view: ClusterView, job_id: str, generation: int) -> None:
    """Have every coordinator delete what restores have stored in `generation` for an absent job."""
    tombstone, expected = await read_tombstone(view.store, job_id)
    if tombstone.next_generation == generation:
        tombstone = structs.replace(tombstone, next_generation=generation + 1)
        await view.commit(
            expected | {records.JOB_PREFIX + job_id: None},
            {format_tombstone_key(job_id): tombstone},
            [*format_evaluation_prefixes(job_id), records.format_restore_key(job_id)],
        )


def _check_before_version(job: Job, before_version: int) -> None:
    # `latest - N` is such a number for N rounds after a restore, and follows every saved version.
    if gap := job.numbering.describe_gap(before_version):
        raise RefusalError(ErrorCode.INVALID_REQUEST, f"before_version is {before_version}, {gap}")
    if before_version > (limit := job.recent_versions[0].version):
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"before_version is {before_version}; expected at most {limit}, "
            "because devices may still download later versions",
        )
