"""Selects the earlier release whose model a withdrawal serves."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping

from msgspec import UNSET, structs

from rookfl.coordinator.releases.provenance import (
    find_privacy_conflict,
    find_targeting_conflict,
    read_provenance,
)
from rookfl.core.records.releases import History, Release, ReleasedModel, list_fallbacks
from rookfl.core.rounds.dependencies import is_release_flagged
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import get_conditions
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.state.versions import VersionIndex

# For all version records of one withdrawal. It is below a client's read timeout.
READ_TIMEOUT_SECONDS = 2.0


async def select_fallback(
    versions: VersionIndex,
    jobs: Mapping[str, Job],
    job: Job,
    history: History,
    has_model: Callable[[ReleasedModel], Awaitable[bool]],
) -> Release | None:
    """Return the release that replaces the last one of `history`. No failed read prevents that."""
    deadline = asyncio.get_running_loop().time() + READ_TIMEOUT_SECONDS
    for release in list_fallbacks(history):
        assert release.model
        if is_release_flagged(jobs, release) or not await has_model(release.model):
            continue
        if release.provenance:
            return release
        with contextlib.suppress(ProtocolError, TimeoutError):
            async with asyncio.timeout_at(deadline):
                if checked := await _check_stored_release(versions, jobs, job, release):
                    return checked
    return None


async def _check_stored_release(
    versions: VersionIndex, jobs: Mapping[str, Job], job: Job, release: Release
) -> Release | None:
    """Return a release from before format 6 with its records, if `job` could create it now."""
    assert release.model
    if (source := jobs.get(release.model.job_id)) is None or find_targeting_conflict(job, source):
        return None
    record = await versions.read_version(source, release.model.version)
    if await find_privacy_conflict(versions, jobs, job, source, record):
        return None
    provenance = await read_provenance(versions, jobs, source, record)
    return structs.replace(
        release, provenance=provenance, targeting=get_conditions(source.targeting) or UNSET
    )
