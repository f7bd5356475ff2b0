"""What a device needs to compute its own check-in slots (docs/check-in.md)."""

from typing import Annotated

from msgspec import Meta, Struct

RATE_PATH = "/v1/cdn/rates/{job_id}/{tag}"

Period = Annotated[float, Meta(ge=0.25, le=2**24)]


class SlotSchedule(Struct, frozen=True, omit_defaults=True):
    """A device's slots in one job. Times are on the cluster's clock, which showed `time`."""

    key: Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]
    period_seconds: Period
    time: float
    # No earlier slot is valid.
    next_slot_time: float
    # The origin of an aggregator of the job.
    url: str | None = None
    # With a CDN, the device reads a `SlotRate` there at each slot of `wake_period_seconds`.
    rate_url: str | None = None
    wake_period_seconds: Period | None = None


class SlotRate(Struct, frozen=True):
    period_seconds: Period
    wake_period_seconds: Period
    # An older slot is not valid now.
    lifetime_seconds: float
    # The cluster time at which a node sent it, which shows whether a cached copy is stale.
    time: float
