"""How a device's part in a round ended."""

import enum
from dataclasses import dataclass

from rookfl.protocol.device import Assignment, Receipt
from rookfl.protocol.errors import ProtocolError, RefusalError

UNSAFE_ASSIGNMENT = "unsafe_assignment"


class DeviceRefusalError(RefusalError):
    """The device refuses an assignment or its own update. Only `cause` may leave the device."""

    def __init__(self, code: str, message: str, cause: str | None = None) -> None:
        super().__init__(code, message)
        self.cause = cause


class Outcome(enum.StrEnum):
    # If the round publishes, its manifest lists the update.
    ACCEPTED = "accepted"
    # The server refused the update, which is certainly not counted.
    REFUSED = "refused"
    # No update was sent: the training function or the SDK declined, or the download failed.
    DECLINED = "declined"
    # The update was sent and may be counted.
    UNKNOWN = "unknown"


@dataclass(frozen=True, slots=True)
class RoundResult:
    outcome: Outcome
    assignment: Assignment
    receipt: Receipt | None = None
    error: ProtocolError | None = None
    # The values that a query's answer omits for their type, or as NaN. It is private data.
    invalid_value_count: int = 0
