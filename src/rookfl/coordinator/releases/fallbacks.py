"""The earlier releases that a withdrawal serves, or that remain for untargeted devices.

A release is withdrawn only if it is proven unusable. A read that fails raises an error instead.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

from msgspec import UNSET, structs

from rookfl.coordinator.releases.provenance import find_privacy_conflict, read_provenance
from rookfl.core.legacy.stored_releases import get_ranked_releases
from rookfl.core.records import releases
from rookfl.core.records.provenance import Provenance, TrainedModel
from rookfl.core.records.releases import History, Release
from rookfl.core.rounds.dependencies import is_release_flagged
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import (
    are_disjoint,
    covers_targeting,
    get_conditions,
    remove_separating_conditions,
)
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.versions import VersionIndex

# For the version records of one release. It is below a client's read timeout.
READ_TIMEOUT_SECONDS = 2.0


def withdraw_flagged_releases(jobs: Mapping[str, Job], history: History) -> History:
    """Return a history whose untargeted devices get no flagged release."""
    for release in releases.list_remaining_releases(history):
        if is_release_flagged(jobs, release):
            withdrawn = structs.replace(release, is_withdrawn=True)
            marked = tuple(withdrawn if item == release else item for item in history)
            return withdraw_flagged_releases(jobs, marked)
    return history


def _can_gain_devices(release: Release, ended: Release, preferred: list[Release]) -> bool:
    """Return whether devices may return from `ended` to `release`, which follows `preferred`."""
    if release.number > ended.number or any(item.replaces_release(ended) for item in preferred):
        return False
    if release.targeting and ended.targeting and are_disjoint(release.targeting, ended.targeting):
        # An app that omits the values which separate them meets the conditions of both.
        pair = release.targeting, ended.targeting
        return not (release.has_other_shapes or ended.has_other_shapes) and not any(
            not item.targeting
            or (
                not item.has_other_shapes
                and covers_targeting(remove_separating_conditions(item.targeting, *pair), pair[1])
            )
            for item in preferred
        )
    # A device that names the job ignores the routes.
    if not any(item.covers_devices(ended.targeting or None) for item in preferred):
        return True
    return not (release.route and ended.route and are_disjoint(release.route, ended.route))


class FallbackChecker:
    """`job` replaces its record in `snapshot`, which a restore has not written yet."""

    def __init__(self, versions: VersionIndex, snapshot: Snapshot, job: Job) -> None:
        self._versions = versions
        self._snapshot = snapshot
        self._jobs: Mapping[str, Job] = {**snapshot.jobs, job.job_id: job}
        self._job = job

    async def withdraw_release(
        self,
        history: History,
        number: int,
        unix_time: float,
        has_files: Callable[[Release], Awaitable[bool]],
    ) -> History:
        """Check every release that a device gets afterwards. Raises `ReleaseError`."""
        withdrawn = releases.get_withdrawable_release(history, number)
        # Only the withdrawal of the last release replaces the served ones.
        served = () if withdrawn == history[-1] else releases.list_served_releases(history)
        accepted = [item for item in served if item.percentage == 100]
        skipped: list[Release] = []
        copies = [*filter(withdrawn.has_same_files, releases.list_reachable_releases(history))]
        for release in releases.list_fallbacks(history, withdrawn):
            if any(later.replaces_release(release) for later in accepted):
                continue
            # An app that declares nothing gets the replacement of the last release.
            gains_devices = not served or any(
                _can_gain_devices(release, ended, accepted) for ended in (*copies, *skipped)
            )
            is_barred = gains_devices and is_release_flagged(self._jobs, release)
            is_usable = not is_barred and await has_files(release)
            completed = await self._complete_release(release) if is_usable else release
            if is_usable and completed.provenance:
                accepted.append(completed)
                history = tuple(completed if item == release else item for item in history)
            else:
                skipped.append(release)
        return releases.withdraw_release(history, number, unix_time, skipped)

    async def complete_stored_releases(self) -> History:
        """Return the job's history for a new release that leaves devices with earlier ones."""
        history = get_ranked_releases(self._job)
        return tuple([await self._complete_release(release) for release in history])

    async def _complete_release(self, release: Release) -> Release:
        """Add the records of format 6, unless the model is absent or has weaker privacy."""
        model = release.model
        if model is None or release.provenance or release.is_withdrawn:
            return release
        if reason := self._snapshot.unreadable_jobs.get(model.job_id):
            subject = f"job {model.job_id!r}, which has the model of release {release.number},"
            raise UnavailableError(f"{subject} is blocked: {reason}")
        source = self._jobs.get(model.job_id)
        if not (source and source.has_version(model.version)):
            return release
        try:
            async with asyncio.timeout(READ_TIMEOUT_SECONDS):
                provenance = await self._read_provenance(source, model.version)
        except TimeoutError as error:
            raise UnavailableError(
                f"the version records of release {release.number} were not read in "
                f"{READ_TIMEOUT_SECONDS:g} s"
            ) from error
        except RefusalError as error:
            if error.code != ErrorCode.BLOB_LOST:
                raise
            # As for a deleted source, a lineage that no record proves counts as unprotected.
            trained = TrainedModel(model.job_id, model.version, model.digest)
            is_allowed = source is self._job or not (self._job.is_private or self._job.is_secure)
            provenance = Provenance(0, 0, trained, trained, trained) if is_allowed else None
        if provenance is None:
            return release
        # It was served to every app. Only one that may be unable to load it stops getting it.
        # A withdrawal reads no model, so a file of another size counts as one with other shapes.
        has_other_shapes = source is not self._job and model.size != self._job.latest.model_size
        return structs.replace(
            release,
            provenance=provenance,
            targeting=(has_other_shapes and get_conditions(source.targeting)) or UNSET,
            has_other_shapes=has_other_shapes or UNSET,
        )

    async def _read_provenance(self, source: Job, version: int) -> Provenance | None:
        record = await self._versions.read_version(source, version)
        if await find_privacy_conflict(self._versions, self._jobs, self._job, source, record):
            return None
        return await read_provenance(self._versions, self._jobs, source, record)
