"""The comparison of several jobs' requested settings with the cluster (docs/portfolios.md)."""

from typing import Any

from msgspec import Struct

from rookfl.core.settings.base import Settings

# POST changes nothing.
PLAN_PATH = "/v1/portfolio/plan"
MAX_JOB_COUNT = 256


class Portfolio(Settings, frozen=True):
    # By job ID: the job file as JSON. An omitted key has its default, also in an existing job.
    jobs: dict[str, dict[str, Any]]


class JobChange(Struct, frozen=True):
    """One step of a plan. Each is valid once the earlier ones are applied."""

    job_id: str
    is_new: bool
    # For an existing job: a JSON merge patch, and the values that it replaces.
    changes: dict[str, Any] = {}
    previous: dict[str, Any] = {}
