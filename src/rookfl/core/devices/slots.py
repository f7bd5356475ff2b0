"""The check-in slots of a job whose period is steered (journal/own-slots.md).

A slot entitles a device to one selection. Slots derive from the device's key, so it can compute
them, and gains none by checking in more often. Those of a period include all those of every longer
period.
"""

import hashlib
import math
from collections import deque
from collections.abc import Iterable

from msgspec import Struct, field

from rookfl.core.devices.selection import hash_device

# No usual `round_interval_seconds` is a multiple of this times a power of 2.
MIN_PERIOD_SECONDS = 0.2718
MAX_PERIOD_SECONDS = MIN_PERIOD_SECONDS * 2**22
# An unused slot is valid for this long, so a late or unsolicited check-in may have one.
SLOT_LIFETIME_SECONDS = 300.0
# A device that checks in this soon after its slot has waited for it. No lifetime is shorter.
PUNCTUAL_SECONDS = SLOT_LIFETIME_SECONDS / 32

# With a CDN, a device reads the rate this many times per period, but not more often than this.
_WAKE_FACTOR = 4
_MIN_WAKE_PERIOD_SECONDS = 60.0
# Beyond this increase, waking with the devices that do not know of it costs too many connections.
_MAX_EARLY_FACTOR = 1.5
_GENERATION_COUNT = 4


class PeriodChange(Struct, frozen=True, array_like=True):
    """Devices that have not woken since `cluster_time` do not know of this change."""

    cluster_time: float
    earlier_period_seconds: float


class Pacing(Struct, frozen=True):
    """The mean time between a device's slots."""

    period_seconds: float = MIN_PERIOD_SECONDS
    # Oldest first. Format 5 stored only the decreases.
    changes: tuple[PeriodChange, ...] = field(default=(), name="decreases")
    # It is shorter while many devices arrive at once, each of which may have a recent slot.
    lifetime_seconds: float = SLOT_LIFETIME_SECONDS

    @property
    def max_period_seconds(self) -> float:
        """The longest period that any device follows."""
        return max([self.period_seconds, *(item.earlier_period_seconds for item in self.changes)])


class Slots(Struct, frozen=True):
    """A device's last slot at or before some time, and its next one."""

    last_time: float
    next_time: float
    period_seconds: float
    # Identifies the last slot among those of all devices. It is 0 with a fixed period, and
    # negative for one that replaces a cancelled invitation.
    tag: int = 0


def derive_slot_key(job_key: bytes, device_id: str) -> bytes:
    """The device may know this key. It reveals neither pseudonyms nor other devices' slots."""
    return hash_device(job_key, b"phase", 0, device_id)


def get_wake_period(period_seconds: float, has_cdn: bool) -> float:
    """Return the period of the slots at which a device learns the job's present period."""
    if not has_cdn:
        return period_seconds
    return min(period_seconds, max(period_seconds / _WAKE_FACTOR, _MIN_WAKE_PERIOD_SECONDS))


def find_slots(slot_key: bytes, period_seconds: float, time: float) -> Slots:
    """Every even index is a slot, and an odd one is with the probability that gives the period.

    Clients implement this function (docs/check-in.md).
    """
    phase_seconds = int.from_bytes(slot_key[:6]) / 2**47 * MAX_PERIOD_SECONDS
    level = max(0, math.frexp(period_seconds / MIN_PERIOD_SECONDS)[1] - 1)
    step_seconds = MIN_PERIOD_SECONDS * 2**level
    index = math.floor((time - phase_seconds) / step_seconds)
    digest = _hash_slot(slot_key, (index | 1) << level)
    last_index, next_index = index, index + 1
    if int.from_bytes(digest[:4]) / 2**32 >= 2 * step_seconds / period_seconds - 1:
        last_index, next_index = index & ~1, (index | 1) + 1
    if last_index != index | 1:
        digest = _hash_slot(slot_key, last_index << level)
    return Slots(
        phase_seconds + last_index * step_seconds,
        phase_seconds + next_index * step_seconds,
        period_seconds,
        int.from_bytes(digest[4:11]) + 1,
    )


def _hash_slot(slot_key: bytes, number: int) -> bytes:
    return hashlib.sha256(b"%b%d" % (slot_key, number)).digest()


def find_steered_slots(slot_key: bytes, pacing: Pacing, now: float, has_cdn: bool = False) -> Slots:
    """Return the slots that the device would know of if it had always slept as it was told.

    So polling gains nothing. An increase of the period cancels slots at once, but a device that
    arrives during a small one is still told to wake with the others, in case it is taken back.
    """
    period_seconds, changes = pacing.period_seconds, pacing.changes
    if not changes:
        return find_slots(slot_key, period_seconds, now)
    known_seconds, wake_time = changes[0].earlier_period_seconds, -math.inf
    # Each is the change as the device has seen it.
    learned: list[PeriodChange] = []
    successors = (*changes[1:], PeriodChange(math.inf, period_seconds))
    for change, successor in zip(changes, successors, strict=True):
        if wake_time <= change.cluster_time:
            wake_seconds = get_wake_period(known_seconds, has_cdn)
            wake_time = find_slots(slot_key, wake_seconds, change.cluster_time).next_time
        if wake_time > now:
            break
        if wake_time < successor.cluster_time:
            learned.append(PeriodChange(wake_time, known_seconds))
            known_seconds = successor.earlier_period_seconds
    slots = find_slots(slot_key, max(known_seconds, period_seconds), now)
    next_time = slots.next_time
    if now < wake_time < next_time and not has_cdn:
        next_time = wake_time if period_seconds < _MAX_EARLY_FACTOR * known_seconds else next_time
    elif now < wake_time < next_time:
        first = find_slots(slot_key, period_seconds, wake_time + MIN_PERIOD_SECONDS / 2)
        next_time = wake_time if first.last_time == wake_time else first.next_time
    last_change = learned[-1] if learned else None
    while learned and slots.last_time < (change := learned.pop()).cluster_time:
        if change.earlier_period_seconds > slots.period_seconds:
            slots = find_slots(slot_key, change.earlier_period_seconds, change.cluster_time)
    seconds = slots.period_seconds
    if last_change and abs(slots.last_time - last_change.cluster_time) < MIN_PERIOD_SECONDS / 2:
        # The device has slept until this slot by the earlier period.
        seconds = max(seconds, last_change.earlier_period_seconds)
    return Slots(slots.last_time, next_time, seconds, slots.tag)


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

    def add_tags(self, tags: Iterable[int], now: float) -> set[int]:
        """Return those of `tags` that are new."""
        generations, span_seconds = self._generations, SLOT_LIFETIME_SECONDS / _GENERATION_COUNT
        while generations and generations[0][0] + span_seconds + SLOT_LIFETIME_SECONDS < now:
            generations.popleft()
        new_tags = set(tags) - {0}
        new_tags -= self.intersect_tags(new_tags)
        if generations and now < generations[-1][0] + span_seconds:
            generations[-1][1].update(new_tags)
        elif new_tags:
            generations.append((now, set(new_tags)))
        return new_tags


class SlotReport(Struct, frozen=True, array_like=True):
    """What a node tells a job's leader about the check-ins since its last report."""

    # By the tag of each unused slot: its age at the check-in, and its `Slots.period_seconds`.
    seen_slots: dict[int, tuple[float, float]] = {}
    # The slots that no later selection may take.
    used_tags: list[int] = []
    # Whether the node has recently had to refuse connections.
    is_overloaded: bool = False
