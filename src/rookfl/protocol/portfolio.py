"""The comparison of several jobs' requested settings with the cluster (docs/portfolios.md)."""

from typing import Annotated, Any

from msgspec import Meta, Struct, field

from rookfl.core.settings.base import Settings

# POST changes nothing.
PLAN_PATH = "/v1/portfolio/plan"
MAX_JOB_COUNT = 256
# Of all `Portfolio.files`.
MAX_FILE_BYTES = 32 * 2**20


class Portfolio(Settings, frozen=True, omit_defaults=True):
    # By job ID: the job file as JSON. An omitted key has its default, also in an existing job.
    jobs: dict[str, dict[str, Any]]
    # By the path in a new job's `source`. The vocabulary of a job without them is not checked.
    files: dict[str, bytes] = field(default_factory=dict)
    # By the ID of a new job with an initial model: its bytes, for which the disks must have room.
    model_sizes: dict[str, Annotated[int, Meta(ge=0)]] = field(default_factory=dict)


class JobChange(Struct, frozen=True):
    """One step of a plan. Each is valid once the earlier ones are applied."""

    job_id: str
    is_new: bool
    # For an existing job: a JSON merge patch, and the values that it replaces.
    changes: dict[str, Any] = {}
    previous: dict[str, Any] = {}
