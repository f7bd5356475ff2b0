"""Limits what commands add to a job's records, so that its rounds and withdrawals always fit.

Each record has 256 KiB (journal/job-records.md). Of the round record, the routes take at most
half. The release record has room for the pins and for 16 releases of the largest size, and a
withdrawal only adds the copy of a release.
"""

from collections.abc import Callable

import msgspec

from rookfl.core.records.releases import Release
from rookfl.core.rounds.dependencies import get_routed_job_ids
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError

# A release has two copies of its job's targeting.
MAX_TARGETING_SIZE = 4 * 1024
MAX_RELEASE_SIZE = 12 * 1024
MAX_ROUTES_SIZE = 128 * 1024
MAX_PINS_SIZE = 48 * 1024

# The name of each part, its values, its limit and the remedy.
_LIMITED_PARTS: tuple[tuple[str, Callable[[Job], object], int, str], ...] = (
    ("targeting", lambda job: job.targeting, MAX_TARGETING_SIZE, "shorten its lists"),
    (
        "copies of the routed jobs' targeting",
        # A routed job's first release adds its ID to `releasing_route_ids`.
        lambda job: (job.routes or {}, job.earlier_routes or {}, get_routed_job_ids(job)),
        MAX_ROUTES_SIZE,
        "shorten their lists, or route fewer jobs from it",
    ),
    (
        "list of the versions that other jobs need",
        lambda job: job.release_pins,
        MAX_PINS_SIZE,
        "delete some of those jobs",
    ),
)


def check_record_growth(before: Job | None, job: Job) -> None:
    """A part that an earlier release has accepted above its limit may stay, or shrink."""
    for name, get_values, limit, remedy in _LIMITED_PARTS:
        size = _measure_size(get_values(job))
        if size > limit and not (before and size <= _measure_size(get_values(before))):
            message = f"the {name} of job {job.job_id!r} would have {size} bytes"
            raise RefusalError(
                ErrorCode.OVERSIZED_BODY, f"{message}, and the limit is {limit}; {remedy}"
            )


def check_release_size(release: Release) -> None:
    if (size := _measure_size(release)) > MAX_RELEASE_SIZE:
        raise RefusalError(
            ErrorCode.OVERSIZED_BODY,
            f"the release's record would have {size} bytes, and the limit is {MAX_RELEASE_SIZE}; "
            "shorten the lists in the targeting of its jobs, or delete stopped arms",
        )


def _measure_size(value: object) -> int:
    return len(msgspec.msgpack.encode(value))
