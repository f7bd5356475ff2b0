"""Refuses an app whose masked updates have the encoding of release 0.5.0."""

from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import MASKED_ENCODING, MASKED_EXACT_ENCODING, CheckIn
from rookfl.protocol.errors import ErrorCode, RefusalError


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
