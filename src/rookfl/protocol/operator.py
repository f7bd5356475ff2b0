"""Paths and JSON messages of the operator API (docs/protocol.md)."""

import re
from collections.abc import Collection
from datetime import UTC, datetime
from typing import Annotated

from msgspec import Meta, Struct

from rookfl.core.config import JobConfig
from rookfl.core.numbering import VersionGaps, VersionNumbering
from rookfl.core.records.guard import UnconfirmedAlert
from rookfl.core.records.identifiers import JobState, Role
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import FleetEvaluation, Regression
from rookfl.core.records.releases import (
    ARTIFACT_NAME_PATTERN,
    MAX_ARTIFACT_COUNT,
    QUANTIZED_ARTIFACT_NAME,
    Gate,
    History,
)
from rookfl.core.records.rounds import Phase, Progress, Round
from rookfl.core.settings.base import PositiveInt, Settings
from rookfl.core.settings.targeting import JOB_ID_PATTERN as JOB_ID_PATTERN
from rookfl.protocol.device import NonNegativeInt
from rookfl.protocol.errors import ErrorCode, RefusalError

CLUSTER_PATH = "/v1/cluster"
JOBS_PATH = "/v1/jobs"
# PUT takes multipart/form-data with the parts `config` (JSON) and `model` (safetensors).
JOB_PATH = "/v1/jobs/{job_id}"
# PATCH takes a JSON merge patch.
CONFIG_PATH = "/v1/jobs/{job_id}/config"
PAUSE_PATH = "/v1/jobs/{job_id}/pause"
RESUME_PATH = "/v1/jobs/{job_id}/resume"
STOP_PATH = "/v1/jobs/{job_id}/stop"
ROLLBACK_PATH = "/v1/jobs/{job_id}/rollback"
PRUNE_PATH = "/v1/jobs/{job_id}/prune"
ARCHIVE_PATH = "/v1/jobs/{job_id}/archive"
PIN_PATH = "/v1/jobs/{job_id}/pin"
UNPIN_PATH = "/v1/jobs/{job_id}/unpin"
ARTIFACT_PATH = "/v1/jobs/{job_id}/artifacts/{digest}"
RELEASES_PATH = "/v1/jobs/{job_id}/releases"
ROLLOUT_PATH = "/v1/jobs/{job_id}/releases/rollout"
WITHDRAW_PATH = "/v1/jobs/{job_id}/releases/withdraw"
ROUNDS_PATH = "/v1/jobs/{job_id}/rounds"
QUERY_RESULT_PATH = "/v1/jobs/{job_id}/result"
VERSION_PATH = "/v1/jobs/{job_id}/versions/{version}"
BLOB_PATH = "/v1/jobs/{job_id}/versions/{version}/blobs/{digest}"

# A command that repeats a key of an earlier command on the job has no effect.
IDEMPOTENCY_KEY_HEADER = "Idempotency-Key"

DEFAULT_LIST_COUNT = 20
MAX_LIST_COUNT = 1000
# Operators are warned of a lower `DiskForecast.seconds_until_full`.
DISK_WARNING_SECONDS = 30 * 86_400

MAX_ARTIFACT_SIZE = 256 * 2**20

Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Percentage = Annotated[float, Meta(gt=0, le=100)]


class Rollback(Settings, frozen=True):
    version: NonNegativeInt


class Prune(Settings, frozen=True):
    before_version: NonNegativeInt


class Pin(Settings, frozen=True):
    version: NonNegativeInt


class Archive(Settings, frozen=True):
    """The caller has stored the manifests below `before_version`."""

    before_version: Annotated[int, Meta(ge=1, le=2**53)]
    # That of the last stored manifest. It names all earlier ones through its parents.
    manifest_digest: str


def check_artifact_names(names: Collection[str]) -> None:
    if len(names) > MAX_ARTIFACT_COUNT:
        raise ValueError(f"there are {len(names)} artifacts; the limit is {MAX_ARTIFACT_COUNT}")
    for name in names:
        if name == QUANTIZED_ARTIFACT_NAME or not re.fullmatch(ARTIFACT_NAME_PATTERN, name):
            raise ValueError(
                f"an artifact's name is {name[:80]!r}; expected 1 to 32 of a-z 0-9 _ . -, "
                f"starting with a letter or digit, and not {QUANTIZED_ARTIFACT_NAME!r}"
            )


def check_artifact_size(name: str, size: int) -> None:
    if not 0 < size <= MAX_ARTIFACT_SIZE:
        code = ErrorCode.OVERSIZED_BODY if size else ErrorCode.INVALID_REQUEST
        problem = "is too large" if size else "is empty"
        raise RefusalError(code, f"{name} {problem}; expected 1 to {MAX_ARTIFACT_SIZE} bytes")


class NewRelease(Settings, frozen=True, omit_defaults=True):
    version: NonNegativeInt
    # The job that has `version`, if it is not the releasing one.
    source_job_id: Annotated[str, Meta(pattern=rf"\A{JOB_ID_PATTERN}\Z")] | None = None
    percentage: Percentage = 100.0
    # A completed comparison of the version with the current release, which must pass `gate`.
    evaluation_id: PositiveInt | None = None
    gate: Gate | None = None
    # Required without `evaluation_id`. The release and the audit log record it.
    skip_gate: bool = False
    # Changes nothing, and needs no gate. It shows a refusal before the devices have to evaluate.
    is_dry_run: bool = False
    # By name: the digest of a file that was uploaded to `ARTIFACT_PATH`.
    artifacts: dict[str, Digest] = {}  # noqa: RUF012
    # Adds the artifact "int8". A gate then needs a comparison of that copy too.
    has_quantized_copy: bool = False

    def __post_init__(self) -> None:
        check_artifact_names(self.artifacts)
        if self.gate and self.evaluation_id is None:
            raise ValueError("gate needs the evaluation_id of a completed comparison")
        if self.skip_gate and self.evaluation_id:
            raise ValueError("skip_gate excludes evaluation_id")


class Rollout(Settings, frozen=True):
    release: NonNegativeInt
    percentage: Percentage


class Withdrawal(Settings, frozen=True):
    release: NonNegativeInt


class RoundQuery(Settings, frozen=True):
    """The query of `ROUNDS_PATH`: the last `count` ended rounds with an ID below `before`."""

    before: NonNegativeInt | None = None
    count: Annotated[int, Meta(ge=1, le=MAX_LIST_COUNT)] = DEFAULT_LIST_COUNT
    phase: Phase | None = None


class DiskForecast(Struct, frozen=True):
    """Estimates for the disk of each coordinator."""

    stored_bytes: int
    # As recently observed. A job without two published rounds gets a guess.
    seconds_per_version: float
    day_growth_bytes: int
    year_growth_bytes: int
    # The least free space above `min_free_disk_bytes` on a live coordinator.
    available_bytes: int | None
    # Until all running jobs together have used that space. None is more than ten years.
    seconds_until_full: int | None


class JobSummary(Struct, frozen=True):
    """A job's row in `rookfl job list` and on the dashboard. What it lacks is None."""

    # Its `state`, or why a job needs attention: "regressed", "failing" or "waiting".
    status: str
    reason: str | None = None
    version: int | None = None
    # The median of the recent intervals between publications.
    seconds_per_round: float | None = None
    # The devices' mean for `accuracy_version`, if the reader may see it.
    accuracy: float | None = None
    # The newest served release of one of its versions, or else of its own.
    release: int | None = None
    spent_epsilon: float | None = None
    # A round measures the version before the one that it publishes.
    accuracy_version: int | None = None
    # The percentage of its devices that get `release`, if a staged rollout makes it less than 100.
    release_percentage: float | None = None

    def format_values(self) -> dict[str, str]:
        """Return the text of each column after the status, by its label."""
        columns = {
            "Version": (self.version, "d"),
            "Seconds per round": (self.seconds_per_round, ".1f"),
            "Accuracy": (self.accuracy, ".5g"),
            "Release": (self.release, "d"),
            "Epsilon": (self.spent_epsilon, ".3g"),
        }
        texts = {k: "-" if v is None else format(v, spec) for k, (v, spec) in columns.items()}
        if self.accuracy_version is not None:
            texts["Accuracy"] += f" (version {self.accuracy_version})"
        if self.release_percentage is not None:
            texts["Release"] += f" ({self.release_percentage:g}%)"
        return texts


class JobStatus(Struct, frozen=True):
    job_id: str
    config: JobConfig
    # The configuration that applies once the active round ends, if it differs.
    next_config: JobConfig | None
    state: JobState
    # True if the job is stopped or finished.
    is_finished: bool
    latest: VersionRecord
    # Earlier versions have no model, except for `kept_versions`.
    first_model_version: int
    # The round that is open, draining or sealed, and its committed reports.
    active_round: Round | None
    progress: Progress
    selecting_round: Round | None
    # The most recent published and abandoned rounds, oldest first.
    ended_rounds: list[Round]
    # Why the job cannot proceed. The cluster retries with backoff.
    blocked_reason: str | None = None
    # The rounds whose cohorts prefetch the model. They open in this order.
    invited_rounds: tuple[Round, ...] = ()
    # The versions below `first_model_version` that still have their models.
    kept_versions: tuple[int, ...] = ()
    pinned_versions: tuple[int, ...] = ()
    # The manifests of earlier versions are archived off the cluster.
    first_manifest_version: int = 0
    disk: DiskForecast | None = None
    pending_evaluations: tuple[FleetEvaluation, ...] = ()
    # What the regression guard has found. Resuming, rolling back or stopping the job clears it.
    regression: Regression | None = None
    # A worse mean that the guard cannot test. Resuming a running job or rolling back clears it.
    unconfirmed_alert: UnconfirmedAlert | None = None
    # The most recent ones, oldest first.
    releases: History = ()
    # The start and the exclusive end of each range of version numbers that a restore has skipped.
    version_gaps: VersionGaps = ()
    # The name of the live coordinator that runs the job's rounds.
    leader: str | None = None
    # One of the cluster's `artifact_store_problems`. It delays new releases, but no round.
    artifact_store_problem: str | None = None
    # Only in the list of all jobs.
    summary: JobSummary | None = None
    # Only in the reply to a release's dry run: the releases with which its gate needs comparisons.
    gate_baselines: History = ()
    # Likewise: other jobs' releases take some of its devices, so the comparisons need `is_gate`.
    has_overriding_releases: bool = False
    # Why a `running` job cannot publish: its attempts are abandoned, or no aggregator is ready.
    failure_reason: str | None = None

    @property
    def numbering(self) -> VersionNumbering:
        return VersionNumbering(self.version_gaps)


class NodeStatus(Struct, frozen=True):
    name: str
    role: Role
    failure_domain: str
    url: str
    is_alive: bool
    is_ready: bool
    format_version: int = 2
    # What a ready node has found about itself: "slow", "lossy" or "flapping".
    impairment: str | None = None
    # A ready aggregator's share of the devices, relative to the largest. 0 if it is set aside.
    weight: float | None = None


class KeyHolderStatus(Struct, frozen=True):
    name: str
    url: str
    is_ready: bool
    # In hexadecimal. A holder that is not ready has a `problem` instead.
    public_key: str | None = None
    problem: str | None = None


class ClusterStatus(Struct, frozen=True):
    leader: str | None
    term: int
    nodes: list[NodeStatus]
    # By job ID: why the answering coordinator cannot decode the job's records.
    unreadable_jobs: dict[str, str] = {}
    # As the answering coordinator last found them.
    key_holders: list[KeyHolderStatus] = []
    # By aggregator name: why its `[artifact_store]` is down, slow or wrong.
    artifact_store_problems: dict[str, str] = {}


def format_unix_time(unix_time: float | None) -> str:
    """Return the time in UTC. Records of release 0.3.0 have none."""
    if unix_time is None:
        return "unknown"
    return f"{datetime.fromtimestamp(unix_time, UTC):%Y-%m-%dT%H:%M:%SZ}"


def parse_job_id(text: str) -> str:
    if not re.fullmatch(JOB_ID_PATTERN, text):
        message = f"the job ID {text[:80]!r} does not match {JOB_ID_PATTERN}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)
    return text
