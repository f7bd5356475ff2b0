"""Paths, headers and JSON messages of the device protocol (docs/protocol.md)."""

from typing import Annotated

from msgspec import Meta, Struct

from rookfl.core.config import Encoding, TrainingSettings
from rookfl.core.devices.locales import DECLARED_LOCALE_PATTERN
from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.devices.selection import LINK_CLASS_COUNT, AttributeName
from rookfl.core.devices.work_plan import ALL_ROWS, RowFractions
from rookfl.core.masking.descriptor import Descriptor
from rookfl.protocol.errors import ErrorCode, ErrorReply, RefusalError

CHECK_IN_PATH = "/v1/jobs/{job_id}/check-in"
LATEST_VERSION_PATH = "/v1/jobs/{job_id}/latest"
RELEASED_PATH = "/v1/jobs/{job_id}/released"
MODEL_PATH = "/v1/jobs/{job_id}/models/{digest}"
DERIVED_FILE_PATH = "/v1/jobs/{job_id}/models/{source}/{digest}"
UPDATE_PATH = "/v1/jobs/{job_id}/rounds/{round_id}/update"
OUTAGES_PATH = "/v1/outages"
SPEED_TEST_PATH = "/v1/speed-test"

TICKET_HEADER = "Rookfl-Ticket"
UPDATE_ID_HEADER = "Rookfl-Update-Id"
BASE_VERSION_HEADER = "Rookfl-Base-Version"
BASE_DIGEST_HEADER = "Rookfl-Base-Digest"
EXAMPLE_COUNT_HEADER = "Rookfl-Example-Count"
SERVER_TIMING_HEADER = "Server-Timing"
UPLOAD_OFFSET_HEADER = "Rookfl-Upload-Offset"
METRICS_HEADER = "Rookfl-Metrics"
APP_VERSION_HEADER = "Rookfl-App-Version"
# In an abort of a secure job: the `OutlierCause` of the unsent delta, or `non_finite_update`.
ABORT_CAUSE_HEADER = "Rookfl-Abort-Cause"
APP_VERSION_PATTERN = r"[!-~]([ -~]{0,62}[!-~])?"
HIGHEST_VERSION_PARAMETER = "highest_version"
# The update ID of every upload in an evaluation round.
SCORES_UPDATE_ID = "0" * 32
# In `CheckIn.encodings`, beside "int8": the device can apply a `Difference`.
DIFFERENCE_ENCODING = "difference"
# In `CheckIn.encodings`: the device accepts an assignment with `secure`.
MASKED_ENCODING = "masked"
# In `CheckIn.encodings`, beside "masked": the device implements every field of a plan.
MASKED_EXACT_ENCODING = "masked_exact"
# A secure job needs both.
MASKED_ENCODINGS = frozenset({MASKED_ENCODING, MASKED_EXACT_ENCODING})
NONCE_PARAMETER = "nonce"
HIGHEST_RELEASE_PARAMETER = "highest_release"
# A release read declares `locale`, `app_version`, and each attribute's name after this prefix.
ATTRIBUTE_PARAMETER_PREFIX = "attribute."

# A server holds a request for at most this long, which is below OkHttp's 10 s read timeout.
MAX_HOLD_SECONDS = 8.0
# A candidate gets `Pending` after this long, so a longer silence suggests a failure. The rest of
# the hold limit is left for loading the round once it opens.
CANDIDATE_HOLD_SECONDS = 4.0
MAX_SPEED_TEST_SIZE = 256 * 2**10
MAX_OTHER_JOB_COUNT = 15

NonNegativeInt = Annotated[int, Meta(ge=0, le=2**53)]


class CheckIn(Struct, frozen=True):
    locale: Annotated[str, Meta(pattern=DECLARED_LOCALE_PATTERN)] = "und"
    link_class: Annotated[int, Meta(ge=0, le=LINK_CLASS_COUNT - 1)] = 0
    highest_version: NonNegativeInt = 0
    completed_round_id: NonNegativeInt = 0
    # Besides float32. The names are plain strings so that a server ignores newer encodings.
    encodings: tuple[str, ...] = ()
    # The server ignores those that the job's `stratum_attributes` and `targeting` do not name.
    attributes: dict[AttributeName, str | None] | None = None
    # Whether the device accepts an assignment with `evaluated_models`.
    can_evaluate: bool = False
    app_version: Annotated[str, Meta(max_length=64)] = ""
    # If set, the device accepts assignments of the jobs whose `targeting.entry_job` is this job.
    # It has the `completed_round_id` in each job besides this one, by job ID.
    routed_round_ids: dict[str, NonNegativeInt] | None = None
    # Whether the device accepts an `Invitation`, and fits its work to `budget_seconds`.
    can_prefetch: bool = False
    # An invited device repeats both in every check-in, so that any aggregator can replace another.
    ready: ReadyReport | None = None
    # The digest of the last `Invitation.prefetch` that the device has downloaded completely.
    prefetched_digest: Annotated[str, Meta(max_length=64)] | None = None
    # Further jobs for which the device can work. Unknown and finished ones are ignored.
    other_job_ids: Annotated[tuple[str, ...], Meta(max_length=MAX_OTHER_JOB_COUNT)] = ()


class RetryWindow(Struct, frozen=True):
    """The device checks in again after a uniformly random delay within these bounds."""

    min_seconds: float
    max_seconds: float


class Difference(Struct, frozen=True):
    """Rebuilds a file from the one with `base_digest`, or from none. The rest describes itself."""

    base_digest: str | None
    digest: str
    size: int
    url: str


class ModelVersion(Struct, frozen=True, omit_defaults=True):
    version: int
    digest: str
    size: int
    url: str
    # A smaller download than `url`, for the same bytes.
    difference: Difference | None = None


class ServedRelease(Struct, frozen=True):
    """`release` never decreases for a device, although `model.version` may."""

    release: int
    # None before the first release, and once every released model is withdrawn.
    model: ModelVersion | None


class Invitation(Struct, frozen=True, tag_field="status", tag="invited"):
    """The device is in the cohort of a round that has not opened, and must not train yet."""

    job_id: str
    round_id: int
    # A file of the latest version to download now, or None if the device needs nothing yet.
    prefetch: ModelVersion | None
    # The round's settings, for a device that measures its training speed.
    training: TrainingSettings
    # The delay before the next check-in, unless the device has a new report or file.
    retry: RetryWindow
    asks_example_count: bool = False
    # As in `Assignment`.
    entry_job_id: str | None = None


class SecureAssignment(Struct, frozen=True):
    """The device uploads a masked report, and no metric or other value in the clear."""

    descriptor: Descriptor
    slice_index: NonNegativeInt
    # The report's weight is this times the example count, which the plan caps.
    correction: Annotated[int, Meta(ge=1, le=2**32)]
    # If the plan has `has_metric_factors`: the metrics' weight, in 4,096ths of the report's.
    metric_factor: int = 4096


class Assignment(Struct, frozen=True, tag_field="status", tag="assigned"):
    job_id: str
    round_id: int
    ticket: str
    model: ModelVersion
    update_url: str
    remaining_seconds: float
    training: TrainingSettings
    retry: RetryWindow
    # A smaller copy of `model`. An upload still names `model` as its base.
    quantized_model: ModelVersion | None = None
    upload_encoding: Encoding = "float32"
    # Large tensors that an upload keeps in float32.
    exact_tensors: tuple[str, ...] = ()
    # The evaluation metrics of `model` that an upload may report.
    metrics: tuple[str, ...] = ()
    # The minimum and maximum of each. If it is listed here, a non-finite value is sent as null.
    metric_ranges: dict[str, tuple[float, float]] = {}
    # The round does not change these tensors, and an upload should omit them.
    frozen_tensors: tuple[str, ...] = ()
    # In an evaluation round, the device scores these files and uploads `Scores`, not a delta.
    evaluated_models: tuple[ModelVersion, ...] = ()
    # The round may close this long after the reply. A later upload counts only while it is open.
    budget_seconds: float | None = None
    # With a budget: the bytes of a whole delta in `upload_encoding`.
    upload_size: int = 0
    # The least and the most of its rows that a device uploads. A whole delta is always accepted.
    row_fractions: RowFractions = ALL_ROWS
    # After a check-in with `other_job_ids`: the named job that is `job_id`, or routes to it.
    entry_job_id: str | None = None
    # Set in a job with secure aggregation.
    secure: SecureAssignment | None = None

    @property
    def download(self) -> ModelVersion:
        """The file that the device trains."""
        return self.quantized_model or self.model


class Scores(Struct, frozen=True):
    """The metrics of each of the `evaluated_models`. A value that is not finite is null."""

    metrics: list[dict[str, float | None]]


class Pending(Struct, frozen=True, tag_field="status", tag="pending"):
    """The device is a candidate, and stays one if it checks in again at once."""


class Rejection(Struct, frozen=True, tag_field="status", tag="rejected"):
    retry: RetryWindow


CheckInReply = Assignment | Invitation | Pending | Rejection


class Receipt(Struct, frozen=True, tag_field="status", tag="accepted"):
    """If round `round_id` publishes, its manifest lists this update."""

    job_id: str
    round_id: int
    pseudonym: str
    update_id: str
    weight: int


class Missing(Struct, frozen=True, tag_field="status", tag="missing"):
    """The shard holds no update for the ticket, and still accepts one.

    It stores the first `received_size` bytes of the body of `update_id`, so that upload can resume.
    """

    remaining_seconds: float
    update_id: str | None = None
    received_size: NonNegativeInt = 0


class Aborted(Struct, frozen=True, tag_field="status", tag="aborted", omit_defaults=True):
    """The round counts no update for the ticket."""

    # Set if the server ended the ticket, by rejecting its update.
    refusal: ErrorReply | None = None

    def create_error(self) -> RefusalError:
        """Return the refusal of an upload with the ticket."""
        if self.refusal:
            return RefusalError(self.refusal.code, self.refusal.message)
        return RefusalError(ErrorCode.UPDATE_ABORTED, "the device aborted this ticket")


UpdateStatus = Receipt | Missing | Aborted


class Outages(Struct, frozen=True):
    """The URLs of the aggregators whose heartbeats have stopped."""

    dead_urls: list[str]
