"""The earlier releases that a withdrawal serves, or that remain for untargeted devices."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping

from msgspec import UNSET, structs

from rookfl.coordinator.releases.provenance import (
    find_privacy_conflict,
    find_targeting_conflict,
    read_provenance,
)
from rookfl.core.records.releases import History, Release, list_fallbacks
from rookfl.core.rounds.dependencies import is_release_flagged
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import get_conditions
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.state.versions import VersionIndex

# For all version records of one withdrawal. It is below a client's read timeout.
READ_TIMEOUT_SECONDS = 2.0


async def select_fallback(
    jobs: Mapping[str, Job], history: History, has_files: Callable[[Release], Awaitable[bool]]
) -> Release | None:
    """Return the replacement of the last release of a result of `complete_stored_releases`."""
    for release in list_fallbacks(history):
        is_allowed = release.provenance and not is_release_flagged(jobs, release)
        if is_allowed and await has_files(release):
            return release
    return None


async def complete_stored_releases(
    versions: VersionIndex, jobs: Mapping[str, Job], job: Job
) -> History:
    """Add the records of format 6 to each earlier release that `job` could create now.

    The others stay unchanged, and replace no release. So do those whose records cannot be read.
    """

    async def complete_release(release: Release) -> Release:
        if release.model and not (release.provenance or release.is_withdrawn):
            with contextlib.suppress(ProtocolError, TimeoutError):
                async with asyncio.timeout(READ_TIMEOUT_SECONDS):
                    return await _check_stored_release(versions, jobs, job, release)
        return release

    return tuple(await asyncio.gather(*map(complete_release, job.releases)))


async def _check_stored_release(
    versions: VersionIndex, jobs: Mapping[str, Job], job: Job, release: Release
) -> Release:
    model = release.model
    assert model
    source = jobs.get(model.job_id)
    if not (source and source.has_version(model.version)) or find_targeting_conflict(job, source):
        return release
    record = await versions.read_version(source, model.version)
    if await find_privacy_conflict(versions, jobs, job, source, record):
        return release
    # A withdrawal reads no model, so a file of another size counts as one with other shapes.
    has_other_shapes = source.job_id != job.job_id and model.size != job.latest.model_size
    return structs.replace(
        release,
        provenance=await read_provenance(versions, jobs, source, record),
        targeting=get_conditions(source.targeting) or UNSET,
        has_other_shapes=has_other_shapes or UNSET,
    )
