"""The check-in slots of a job whose period is steered (journal/pace-steering.md).

A slot entitles a device to one selection. Slots derive from the job's key, so a device gains none
by checking in more often. Those of a period include all those of every longer period.
"""

import math
from collections import deque
from collections.abc import Iterable

from msgspec import Struct

from rookfl.core.devices.selection import hash_device

# No usual `round_interval_seconds` is a multiple of this times a power of 2.
MIN_PERIOD_SECONDS = 0.2718
MAX_PERIOD_SECONDS = MIN_PERIOD_SECONDS * 2**22
# An unused slot is valid for this long, so a late or unsolicited check-in may have one.
SLOT_LIFETIME_SECONDS = 300.0

# A device that has not learned of a shorter period gets at most this many times its earlier slots.
# It may sleep through the additional ones, so this bounds the advantage of one that polls.
_MAX_UNANNOUNCED_FACTOR = 1.3
_GENERATION_COUNT = 4


class PeriodDecrease(Struct, frozen=True, array_like=True):
    """Retry windows from before `cluster_time` name the slots of `earlier_period_seconds`."""

    cluster_time: float
    earlier_period_seconds: float

    @property
    def end_time(self) -> float:
        """By this time, every device has had a slot of the earlier period."""
        return self.cluster_time + 2 * self.earlier_period_seconds


class Pacing(Struct, frozen=True):
    """The mean time between a device's slots."""

    period_seconds: float = MIN_PERIOD_SECONDS
    # Oldest first, which is also by decreasing `earlier_period_seconds`.
    decreases: tuple[PeriodDecrease, ...] = ()

    @property
    def max_period_seconds(self) -> float:
        """The longest period that any device follows."""
        periods = (item.earlier_period_seconds / _MAX_UNANNOUNCED_FACTOR for item in self.decreases)
        return max([self.period_seconds, *periods])


class Slots(Struct, frozen=True):
    """A device's last slot at or before some time, and its next one."""

    last_time: float
    next_time: float
    period_seconds: float
    # Identifies the last slot among those of all devices. It is 0 with a fixed period.
    tag: int = 0


def find_steered_slots(job_key: bytes, device_id: str, pacing: Pacing, now: float) -> Slots:
    """A device follows a decrease fully from its next slot of the earlier period on."""
    fraction = int.from_bytes(hash_device(job_key, b"phase", 0, device_id)[:6]) / 2**48
    phase_seconds = fraction * 2 * MAX_PERIOD_SECONDS

    def find_slots(period_seconds: float, time: float) -> Slots:
        # Every even index is a slot, and an odd one is with the probability that gives the period.
        level = math.floor(math.log2(period_seconds / MIN_PERIOD_SECONDS))
        step_seconds = MIN_PERIOD_SECONDS * 2**level
        index = math.floor((time - phase_seconds) / step_seconds)
        digest = hash_device(job_key, b"steered slot", (index | 1) << level, device_id)
        last_index, next_index = index, index + 1
        if int.from_bytes(digest[8:12]) / 2**32 >= 2 * step_seconds / period_seconds - 1:
            last_index, next_index = index & ~1, (index | 1) + 1
        if last_index != index | 1:
            digest = hash_device(job_key, b"steered slot", last_index << level, device_id)
        return Slots(
            phase_seconds + last_index * step_seconds,
            phase_seconds + next_index * step_seconds,
            period_seconds,
            int.from_bytes(digest[:7]) + 1,
        )

    for decrease in pacing.decreases:
        earlier_seconds = decrease.earlier_period_seconds
        if earlier_seconds <= _MAX_UNANNOUNCED_FACTOR * pacing.period_seconds:
            break
        if now < decrease.end_time and (
            find_slots(earlier_seconds, decrease.cluster_time).next_time > now
        ):
            return find_slots(earlier_seconds / _MAX_UNANNOUNCED_FACTOR, now)
    return find_slots(pacing.period_seconds, now)


class SlotSet:
    """Slot tags, each of which is kept for at least the lifetime of a slot."""

    def __init__(self) -> None:
        # The time of each generation's first tag, and its tags. The newest is last.
        self._generations: deque[tuple[float, set[int]]] = deque()

    def __contains__(self, tag: int) -> bool:
        return any(tag in tags for _, tags in self._generations)

    def intersect_tags(self, tags: Iterable[int]) -> set[int]:
        tags = set(tags)
        return {tag for _, known_tags in self._generations for tag in tags & known_tags}

    def add_tags(self, tags: Iterable[int], now: float) -> int:
        """Return how many of `tags` are new."""
        generations, span_seconds = self._generations, SLOT_LIFETIME_SECONDS / _GENERATION_COUNT
        while generations and generations[0][0] + span_seconds + SLOT_LIFETIME_SECONDS < now:
            generations.popleft()
        new_tags = set(tags) - {0}
        new_tags -= self.intersect_tags(new_tags)
        if generations and now < generations[-1][0] + span_seconds:
            generations[-1][1].update(new_tags)
        elif new_tags:
            generations.append((now, new_tags))
        return len(new_tags)
