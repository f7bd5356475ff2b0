"""When a device connects: at the slots that it computes itself (docs/check-in.md)."""

from msgspec import Struct, structs

from rookfl.core.devices.slots import SLOT_LIFETIME_SECONDS, find_slots
from rookfl.protocol.device import SlotRate, SlotSchedule

# Below the distance of any two slots.
_TOLERANCE_SECONDS = 0.01
# A CDN that serves an older rate would override the period of every later reply.
_MAX_RATE_AGE_SECONDS = 60.0


class SlotState(Struct, frozen=True, array_like=True):
    """What a device keeps between idle periods, so that it connects only at its slots."""

    # Those that its check-in named.
    job_ids: tuple[str, ...]
    # The lowest of its entry URLs. Without that one, the device may belong to another cluster.
    entry_url: str
    schedules: tuple[SlotSchedule, ...]
    # The cluster's time minus the device's Unix time.
    clock_offset: float
    # Until this cluster time the device follows its replies instead, as a candidate or a member.
    due_until: float | None = None


def find_slot_time(schedule: SlotSchedule, now: float) -> float:
    """Return the slot for which the device checks in next. It is past if it is still valid."""
    if now < schedule.next_slot_time + SLOT_LIFETIME_SECONDS:
        return schedule.next_slot_time
    slots = find_slots(bytes.fromhex(schedule.key), schedule.period_seconds, now)
    return slots.last_time if now < slots.last_time + SLOT_LIFETIME_SECONDS else slots.next_time


def find_wake_time(schedule: SlotSchedule, now: float) -> float:
    """Return when the device checks in, or first reads the job's rate."""
    slot_time = find_slot_time(schedule, now)
    if not (schedule.rate_url and schedule.wake_period_seconds):
        return slot_time
    key = bytes.fromhex(schedule.key)
    return min(slot_time, find_slots(key, schedule.wake_period_seconds, schedule.time).next_time)


def apply_rate(schedule: SlotSchedule, rate: SlotRate | None, now: float) -> SlotSchedule:
    """Return the schedule after a read of its `rate_url`, for which None is a failure."""
    if rate is None or rate.time < now - _MAX_RATE_AGE_SECONDS:
        return structs.replace(schedule, time=now + _TOLERANCE_SECONDS)
    first_time = find_slot_time(schedule, now) - _TOLERANCE_SECONDS
    if rate.period_seconds < schedule.period_seconds:
        first_time = min(first_time, schedule.time)
    slots = find_slots(bytes.fromhex(schedule.key), rate.period_seconds, max(now, first_time))
    is_valid = slots.last_time > max(first_time, now - rate.lifetime_seconds)
    return structs.replace(
        schedule,
        period_seconds=rate.period_seconds,
        wake_period_seconds=rate.wake_period_seconds,
        time=now + _TOLERANCE_SECONDS,
        next_slot_time=slots.last_time if is_valid else slots.next_time,
    )
