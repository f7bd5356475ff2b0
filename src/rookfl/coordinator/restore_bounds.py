"""The log line from which an operator takes the options of `rookfl backup restore`."""

import logging

from rookfl.core.records.releases import get_last_release
from rookfl.core.rounds.jobs import Job

logger = logging.getLogger(__name__)


def log_restore_bounds(before: Job | None, after: Job) -> None:
    """Call it before committing `after`, so that no crash leaves a used number out of the log."""
    if before is None or _get_bounds(before) != _get_bounds(after):
        logger.info(
            "job %s: restore bounds: --last-version %d --last-round %d --last-release %d",
            after.job_id,
            *_get_bounds(after),
            extra={"is_unlimited": True},
        )


def _get_bounds(job: Job) -> tuple[int, int, int]:
    return job.latest.version, job.last_used_round_id, get_last_release(job.releases).number
