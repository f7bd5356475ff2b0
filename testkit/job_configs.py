"""The configuration of a job whose cohort is fixed by the test or benchmark."""

from typing import Any

from rookfl.core.config import JobConfig

ROUND_TIMEOUT_SECONDS = 1800.0


def create_job_config(cohort_size: int, **settings: Any) -> JobConfig:
    """A fixed cohort that moves float32 in both directions, with a quorum of 50%."""
    defaults = {
        "quorum": cohort_size // 2,
        "max_cohort_size": cohort_size,
        "close_tail_fraction": 0,
        "upload_encoding": "float32",
        "download_encoding": "float32",
        "deadline_seconds": ROUND_TIMEOUT_SECONDS,
        "check_in_period_seconds": 0,
        "selection_timeout_seconds": ROUND_TIMEOUT_SECONDS,
    }
    return JobConfig(cohort_size=cohort_size, **defaults | settings)
