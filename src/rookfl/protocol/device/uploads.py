"""Uploads, their status, and aborts."""

from msgspec import Struct

from rookfl.protocol.device.fields import NonNegativeInt
from rookfl.protocol.errors import ErrorCode, ErrorReply, RefusalError

UPDATE_PATH = "/v1/jobs/{job_id}/rounds/{round_id}/update"

TICKET_HEADER = "Rookfl-Ticket"
UPDATE_ID_HEADER = "Rookfl-Update-Id"
BASE_VERSION_HEADER = "Rookfl-Base-Version"
BASE_DIGEST_HEADER = "Rookfl-Base-Digest"
EXAMPLE_COUNT_HEADER = "Rookfl-Example-Count"
UPLOAD_OFFSET_HEADER = "Rookfl-Upload-Offset"
METRICS_HEADER = "Rookfl-Metrics"
APP_VERSION_HEADER = "Rookfl-App-Version"
# In an abort of a secure job: the `OutlierCause` of the unsent delta, or `non_finite_update`.
ABORT_CAUSE_HEADER = "Rookfl-Abort-Cause"
# The update ID of every upload in an evaluation round.
SCORES_UPDATE_ID = "0" * 32
NONCE_PARAMETER = "nonce"


class Scores(Struct, frozen=True):
    """The metrics of each of the `evaluated_models`. A value that is not finite is null."""

    metrics: list[dict[str, float | None]]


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
