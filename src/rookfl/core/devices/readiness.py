"""What an invited device tells the server about itself before its round opens."""

from collections.abc import Sequence
from typing import Annotated

from msgspec import Meta, Struct

Speed = Annotated[float, Meta(ge=1e-3, le=1e12)]

# An interruption rate covers this many recent idle periods.
_MIN_IDLE_PERIOD_COUNT, MAX_IDLE_PERIOD_COUNT = 4, 16


def compute_interruption_rate(interruptions: Sequence[bool]) -> float | None:
    """`interruptions` has, per recent idle period, whether it was cut short."""
    count = len(interruptions)
    return sum(interruptions) / count if count >= _MIN_IDLE_PERIOD_COUNT else None


class ReadyReport(Struct, frozen=True, omit_defaults=True):
    """A device's own measurements. It omits a value that it does not know."""

    download_bytes_per_second: Speed
    upload_bytes_per_second: Speed | None = None
    examples_per_second: Speed | None = None
    # The training examples that the device holds, rounded. A private job does not ask for it.
    example_count: Annotated[int, Meta(ge=0, le=2**53)] | None = None
    # The app is known to limit its training to the work plan. Rounds wait longer for other apps.
    follows_plan: bool = False
    # The share of the device's recent idle periods that were cut short. A private job ignores it.
    interruption_rate: Annotated[float, Meta(ge=0, le=1)] | None = None


class MemberStatus(Struct, frozen=True, array_like=True):
    """What an invited device has told an aggregator."""

    report: ReadyReport | None = None
    has_prefetched: bool = False


class Readiness(Struct, frozen=True):
    """An aggregator's answer to the leader about one invited round."""

    # By pseudonym: the statuses that have changed since the `sequence` that the leader sent.
    statuses: dict[bytes, MemberStatus] = {}
    sequence: int = 0
    # The members that have checked in at this aggregator recently, and have not disconnected.
    present_count: int = 0
    # The median size of the files that this aggregator has told members to prefetch, or 0.
    prefetch_size: int = 0


class Member(Struct, frozen=True):
    """What the leader knows of an invited device when the round opens."""

    stratum: str
    # False for a client of release 0.4.0 or earlier, which neither reports nor follows a budget.
    can_prefetch: bool = False
    report: ReadyReport | None = None
