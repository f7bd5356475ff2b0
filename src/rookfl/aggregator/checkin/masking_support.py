"""What a secure job does with an app that lacks a masked encoding, and with a query's members."""

import math

from msgspec import structs

from rookfl.aggregator.checkin.decision import Membership
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import (
    MASKED_ENCODING,
    MASKED_EXACT_ENCODING,
    MASKED_SCORES_ENCODING,
    CheckIn,
)
from rookfl.protocol.errors import ErrorCode, RefusalError

# Key holders that use one core each register about 900 reports per second. At 40% dropout, this
# many assignments stay below that, and no upload times out and is repeated (journal/queries.md).
_QUERY_ASSIGNMENTS_PER_SECOND = 1300


def get_assignment_time(job: Job, membership: Membership) -> float:
    """A query's devices do not train, so all of them would otherwise upload at once."""
    round_, pseudonym, _ = membership
    if job.config.query is None:
        return -math.inf
    seconds = round_.invited_count / _QUERY_ASSIGNMENTS_PER_SECOND
    # The leading bytes are the device's rank, and the trailing ones its tag.
    fraction = int.from_bytes(pseudonym[4:8]) / 2**32
    return round_.opened_at + fraction * min(seconds, job.config.deadline_seconds / 2)


def restrict_check_in(job: Job | None, request: CheckIn) -> CheckIn:
    """An app that cannot mask its scores is not invited to a secure job's evaluation."""
    if job and job.config.query:
        # A prefetch of its small state would only delay the round.
        return structs.replace(request, can_prefetch=False)
    if job and job.is_secure and MASKED_SCORES_ENCODING not in request.encodings:
        return structs.replace(request, can_evaluate=False)
    return request


def check_masking_support(job: Job, request: CheckIn) -> None:
    """Such a device would abort every assignment, and so could cost the rounds their quorum."""
    encodings = request.encodings
    is_outdated = MASKED_ENCODING in encodings and MASKED_EXACT_ENCODING not in encodings
    if is_outdated and job.is_secure and not job.is_finished:
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"job {job.job_id!r} has secure aggregation, and encodings lacks "
            f"{MASKED_EXACT_ENCODING!r}; update the app to a client of release 0.6.0 or later",
        )
