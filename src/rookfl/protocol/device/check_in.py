"""The check-in, and its replies to a device outside a cohort."""

from typing import Annotated

from msgspec import Meta, Struct

from rookfl.core.devices.locales import DECLARED_LOCALE_PATTERN
from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.devices.selection import LINK_CLASS_COUNT, AttributeName
from rookfl.protocol.device.assignments import Assignment, Invitation
from rookfl.protocol.device.fields import NonNegativeInt, RetryWindow
from rookfl.protocol.device.slots import SlotSchedule

CHECK_IN_PATH = "/v1/jobs/{job_id}/check-in"
OUTAGES_PATH = "/v1/outages"

# A candidate gets `Pending` after this long, so a longer silence suggests a failure. The rest of
# the hold limit is left for loading the round once it opens.
CANDIDATE_HOLD_SECONDS = 4.0
# The highest `CheckIn.hold_seconds` that a server follows. Proxies often end a response at 60 s.
MAX_REQUESTED_HOLD_SECONDS = 50.0
MAX_OTHER_JOB_COUNT = 15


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
    # For up to this long, the server may send white space instead of a reply that has no news.
    hold_seconds: Annotated[float, Meta(ge=0)] = 0.0


class Pending(Struct, frozen=True, tag_field="status", tag="pending"):
    """The device is a candidate, and stays one if it checks in again at once."""


class Rejection(Struct, frozen=True, tag_field="status", tag="rejected"):
    retry: RetryWindow
    # One for each named job that can use the device. If there are any, they replace `retry`.
    slots: tuple[SlotSchedule, ...] = ()


CheckInReply = Assignment | Invitation | Pending | Rejection


class Outages(Struct, frozen=True):
    """The URLs of the aggregators whose heartbeats have stopped."""

    dead_urls: list[str]
