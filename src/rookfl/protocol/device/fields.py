"""What the messages of several parts of the protocol share."""

from typing import Annotated

from msgspec import Meta, Struct

APP_VERSION_PATTERN = r"[!-~]([ -~]{0,62}[!-~])?"
# A server holds a request for at most this long, which is below OkHttp's 10 s read timeout.
MAX_HOLD_SECONDS = 8.0

NonNegativeInt = Annotated[int, Meta(ge=0, le=2**53)]


class RetryWindow(Struct, frozen=True):
    """The device checks in again after a uniformly random delay within these bounds."""

    min_seconds: float
    max_seconds: float
