"""The slots that a device computes, against those that a server accepts."""

import bisect
import json
import random
from pathlib import Path

import pytest
from msgspec import structs

from rookfl.client.slots import apply_rate, find_slot_time, find_wake_time
from rookfl.core.devices.slots import (
    SLOT_LIFETIME_SECONDS,
    Pacing,
    PeriodChange,
    derive_slot_key,
    find_slots,
    find_steered_slots,
    get_wake_period,
)
from rookfl.protocol.device import SlotRate, SlotSchedule

VECTORS_FILE = Path(__file__).parents[3] / "clients/slot_vectors.json"
END_TIME = 3000
LATENCY_SECONDS = 0.001


class PacingHistory:
    """The period rises and falls at random times."""

    def __init__(self, rng, has_cdn):
        self._has_cdn = has_cdn
        self._times = sorted(rng.uniform(0, END_TIME) for _ in range(12))
        self._pacings = [Pacing(200)]
        for time in self._times:
            last = self._pacings[-1]
            changes = (*last.changes, PeriodChange(time, last.period_seconds))
            self._pacings.append(Pacing(20 * 40 ** rng.random(), changes))

    def get_pacing(self, now):
        return self._pacings[bisect.bisect(self._times, now)]

    def get_rate(self, now):
        seconds = self.get_pacing(now).period_seconds
        return SlotRate(seconds, get_wake_period(seconds, True), SLOT_LIFETIME_SECONDS, now)

    def check_in(self, key, now):
        """Return the time of the slot that the server accepts, and the schedule of its reply."""
        slots, rate = (
            find_steered_slots(key, self.get_pacing(now), now, self._has_cdn),
            self.get_rate(now),
        )
        schedule = SlotSchedule(key.hex(), rate.period_seconds, now, slots.next_time)
        if self._has_cdn:
            schedule = structs.replace(
                schedule, rate_url="url", wake_period_seconds=rate.wake_period_seconds
            )
        return slots.last_time, schedule


def follow_schedule(history, key, read_rate):
    """Return the slots that a device uses, and the number of its check-ins."""
    (_, schedule), now, slot_times, check_in_count = history.check_in(key, 0), 0, set(), 0
    while (now := find_wake_time(schedule, now) + LATENCY_SECONDS) < END_TIME:
        if schedule.rate_url:
            schedule = apply_rate(schedule, read_rate(now), now)
        if find_slot_time(schedule, now) <= now:
            slot_time, schedule = history.check_in(key, now)
            slot_times.add(slot_time)
            check_in_count += 1
    return {time for time in slot_times if time > 0}, check_in_count


@pytest.mark.parametrize("has_cdn", [False, True])
def test_polling_finds_no_slot_that_a_sleeping_device_misses(has_cdn):
    rng, slot_count, check_in_count = random.Random(0), 0, 0
    for index in range(40):
        history, key = PacingHistory(rng, has_cdn), derive_slot_key(b"job key", str(index))
        slot_times, count = follow_schedule(history, key, history.get_rate)
        polled_times = {history.check_in(key, now)[0] for now in range(1, END_TIME, 3)}
        assert {time for time in polled_times if time > 0} <= slot_times
        slot_count, check_in_count = slot_count + len(slot_times), check_in_count + count
    assert 400 < slot_count <= check_in_count < (1.05 if has_cdn else 1.3) * slot_count


def test_slot_at_which_a_device_learns_of_a_decrease_counts_for_the_earlier_period():
    pacing = Pacing(250, (PeriodChange(0, 1000),))
    for key in (derive_slot_key(b"job key", str(index)) for index in range(20)):
        first = find_steered_slots(key, pacing, find_slots(key, 1000, 0).next_time + 0.1)
        second = find_steered_slots(key, pacing, first.next_time + 0.1)
        assert (first.period_seconds, second.period_seconds) == (1000, 250)


def test_cdn_calls_sleeping_devices_back():
    """The period falls from 1,000 to 250 s, so 400 devices have 80 slots in 50 s."""
    counts = []
    for rate_url in (None, "url"):
        pacing, count = Pacing(250, (PeriodChange(0, 1000),)), 0
        for key in (derive_slot_key(b"job key", str(index)) for index in range(400)):
            next_time = find_slots(key, 1000, 0).next_time
            schedule = SlotSchedule(key.hex(), 1000, 0, next_time, None, rate_url, 250)
            if (now := find_wake_time(schedule, 0) + LATENCY_SECONDS) < 50:
                rate = SlotRate(250, 62.5, 300, now)
                schedule = apply_rate(schedule, rate, now) if rate_url else schedule
                accepted = find_steered_slots(key, pacing, now, has_cdn=bool(rate_url))
                count += find_slot_time(schedule, now) == accepted.last_time
        counts.append(count)
    assert counts == pytest.approx([20, 80], rel=0.35)


@pytest.mark.parametrize("is_failing", [False, True])
def test_device_keeps_its_slots_while_the_cdn_is_stale_or_fails(is_failing, monkeypatch):
    """The stale rate is that of a pause, whose period was far longer."""
    history, rate = PacingHistory(random.Random(0), True), SlotRate(1e5, 25_000, 300, -100)
    monkeypatch.setattr(history, "get_pacing", lambda _: Pacing(200))
    for key in (derive_slot_key(b"job key", str(index)) for index in range(20)):
        expected = follow_schedule(history, key, history.get_rate)
        assert follow_schedule(history, key, lambda _: None if is_failing else rate) == expected
        assert len(expected[0]) >= END_TIME // 400


def test_device_after_an_idle_period_connects_only_with_a_valid_slot():
    now, due_count = 86_400, 0
    for key in (derive_slot_key(b"job key", str(index)) for index in range(1000)):
        slot_time = find_slot_time(SlotSchedule(key.hex(), 1000, 0, 500), now)
        accepted = find_steered_slots(key, Pacing(1000), max(now, slot_time + LATENCY_SECONDS))
        assert slot_time == accepted.last_time > now - SLOT_LIFETIME_SECONDS
        due_count += slot_time <= now
    assert due_count == pytest.approx(300, rel=0.15)


def test_vectors_have_the_slots_of_this_implementation():
    vectors = json.loads(VECTORS_FILE.read_text())
    assert len(vectors) >= 10
    for vector in vectors:
        slots = find_slots(bytes.fromhex(vector["key"]), vector["period_seconds"], vector["time"])
        assert (slots.last_time, slots.next_time) == (vector["last_time"], vector["next_time"])
