"""A steered job and its devices as discrete events, with the cluster's slots and controller.

It runs hours in seconds. The selection and the rounds are simplified: they never fail.
"""

import heapq
import itertools
import math
import random
from collections import Counter, deque
from dataclasses import dataclass

import numpy as np
from msgspec import structs

from rookfl.aggregator.checkin.pacing import MIN_ANNOUNCED_PERIOD_SECONDS
from rookfl.client.slots import apply_rate, find_slot_time, find_wake_time
from rookfl.core.config import JobConfig
from rookfl.core.devices.slots import (
    PUNCTUAL_SECONDS,
    SlotSet,
    derive_slot_key,
    find_steered_slots,
    get_wake_period,
)
from rookfl.core.quality.fleet_sample import SAMPLE_SIZE, select_lowest_ranks
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import pipeline, steering, transitions
from rookfl.core.versions.publication import create_initial_version
from rookfl.protocol.device import SlotRate, SlotSchedule

TICK_SECONDS = 0.5
_JOB_KEY = b"job key"
# A device closes a connection that is idle for longer.
_IDLE_SECONDS = 8


@dataclass
class Device:
    """Each session has a new device ID. With `poll_seconds`, it ignores longer retry windows."""

    group: str
    session_seconds: float = math.inf
    poll_seconds: float = math.inf
    late_seconds: float = 0.1
    leaves_after_round: bool = False
    # As in the simulator, the next device arrives only within this one's last retry window.
    is_replaced_late: bool = False
    # If set, each session starts with the slots of this period from an earlier day.
    stored_period_seconds: float = 0.0
    schedule: SlotSchedule | None = None
    is_removed: bool = False
    device_id: str = ""
    session_end: float = 0.0
    tag: int = 0
    needs_connection: bool = False
    # Whether it has an aggregator's URL for its slots.
    has_url: bool = False
    fleet_rank: float = 0.0


class PacingModel:
    """`counts` has totals such as "rounds", and "invitations" and "seconds" by group.

    "redirects" are the connections that selectors add. A round's length is log-normal.
    """

    def __init__(
        self,
        cohort_size,
        round_seconds=7.0,
        prefetch_seconds=20.0,
        seed=1,
        has_cdn=False,
        round_sigma=0.0,
    ):
        self.seed, self._has_cdn, self._round_sigma = seed, has_cdn, round_sigma
        self._noise = random.Random(f"noise/{seed}")
        # The fleet sample: the time of the last check-in, by rank.
        self._check_in_times, self._max_rank = {}, 1.0
        config = JobConfig(cohort_size=cohort_size)
        record = create_initial_version("job", config, {"w": np.zeros(1, np.float32)}).record
        self.job = transitions.create_job("job", "salt", config, record, 0.0)
        self.now, self.counts, self.devices = 0.0, Counter(), []
        self._round_seconds, self._prefetch_seconds = round_seconds, prefetch_seconds
        self._random, self._numbers = random.Random(seed), itertools.count()
        self._controller = steering.PeriodController(self.job, 0.0)
        self._seen_slots, self._used_slots, self._new_tags = SlotSet(), SlotSet(), {}
        self._events, self._available_counts = [], Counter()
        self._candidates, self._cohorts, self._round_end = [], deque(), 0.0

    def add_devices(self, group, count, ramp_seconds=0.0, **behavior):
        for index in range(count):
            self.devices.append(device := Device(group, **behavior))
            self._schedule_check_in(device, self.now + ramp_seconds * index / count)

    def remove_devices(self, count, first_group=None):
        self._random.shuffle(self.devices)
        self.devices.sort(key=lambda device: device.group == first_group)
        for _ in range(count):
            device = self.devices.pop()
            device.is_removed = True
            self._available_counts[device.group] -= bool(device.device_id)

    def set_state(self, state):
        first_slot_time = self.now if state == "running" else None
        self.job = structs.replace(self.job, requested_state=state, first_slot_time=first_slot_time)
        for device in itertools.chain(self._candidates, *(cohort for _, cohort in self._cohorts)):
            self._reject_device(device, self.now)
        self._candidates, self._cohorts = [], deque()

    def replace_leader(self):
        self._controller = steering.PeriodController(self.job, self.now)
        self._seen_slots = SlotSet()

    def run(self, seconds):
        """Return the `counts` of this time."""
        counts = self.counts.copy()
        for _ in range(round(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            while self._events and self._events[0][0] <= self.now:
                time, _, device = heapq.heappop(self._events)
                if not device.is_removed:
                    self._check_in(device, time)
            self._advance_rounds()
            self._update_pacing()
            for group, count in self._available_counts.items():
                self.counts["seconds", group] += count * TICK_SECONDS
        return self.counts - counts

    def _update_pacing(self):
        now, controller, new_tags = self.now, self._controller, self._new_tags
        slots = [new_tags[tag] for tag in self._seen_slots.add_tags(new_tags, now)]
        self._new_tags = {}
        times = self._check_in_times = select_lowest_ranks(self._check_in_times)
        self._max_rank = max(times) if len(times) == SAMPLE_SIZE else 1.0
        if controller.needs_idle_count(self.job, len(slots) / TICK_SECONDS, now):
            start_time = now - steering.IDLE_WINDOW_SECONDS
            sample = {rank: time >= start_time for rank, time in times.items()}
            invited = tuple(
                Round(0, Phase.INVITED, now, invited_count=len(c)) for _, c in self._cohorts
            )
            job = structs.replace(self.job, invited_rounds=invited)
            controller.idle_count = steering.estimate_idle_count(job, [sample], now)
        device_count = SAMPLE_SIZE / self._max_rank if self._max_rank < 1 else len(times)
        pacing = controller.update_pacing(self.job, slots, 1.0, now, device_count)
        self.counts["commits"] += pacing != self.job.pacing
        self.job = structs.replace(self.job, pacing=pacing)

    def _check_in(self, device, time):
        if time >= device.session_end:
            self._available_counts[device.group] += not device.device_id
            device.device_id = str(next(self._numbers))
            device.session_end = time + device.session_seconds * self._random.expovariate(1)
            device.needs_connection, device.schedule = True, None
            device.has_url = bool(device.stored_period_seconds)
            device.fleet_rank = self._noise.random()
            if seconds := device.stored_period_seconds:
                device.schedule = self._create_schedule(device, seconds, -86_400, -86_400)
        if device.schedule and not self._confirm_slot(device, time):
            return
        self.counts["connections"] += device.needs_connection
        if device.fleet_rank <= self._max_rank:
            self._check_in_times[device.fleet_rank] = time
        slots = self._find_slots(device, time)
        if slots.tag not in self._used_slots:
            if time - slots.last_time <= steering.get_slot_lifetime(self.job, time):
                self._new_tags[slots.tag] = time - slots.last_time, slots.period_seconds
            first_time = self.job.first_slot_time
            if first_time is not None and slots.last_time >= max(
                first_time, time - self.job.pacing.lifetime_seconds
            ):
                device.tag = slots.tag
                self.counts["candidates"] += 1
                told_time = (
                    find_slot_time(device.schedule, time) if device.schedule else slots.last_time
                )
                is_direct = device.has_url and time - told_time <= PUNCTUAL_SECONDS
                self.counts["redirects"] += device.needs_connection and not is_direct
                self._candidates.append(device)
                return
        self._reject_device(device, time, slots=slots)

    def _confirm_slot(self, device, time):
        if self._has_cdn:
            self.counts["rate reads"] += 1
            seconds, lifetime_seconds = (
                self.job.pacing.period_seconds,
                self.job.pacing.lifetime_seconds,
            )
            rate = SlotRate(seconds, get_wake_period(seconds, True), lifetime_seconds, time)
            device.schedule = apply_rate(device.schedule, rate, time)
        if find_slot_time(device.schedule, time) <= time:
            return True
        wake_time = find_wake_time(device.schedule, time) + device.late_seconds
        self._schedule_check_in(device, min(wake_time, device.session_end), True)
        return False

    def _create_schedule(self, device, period_seconds, time, next_time):
        key, url = derive_slot_key(_JOB_KEY, device.device_id), "url" if self._has_cdn else None
        wake_seconds = get_wake_period(period_seconds, self._has_cdn)
        return SlotSchedule(key.hex(), period_seconds, time, next_time, None, url, wake_seconds)

    def _find_slots(self, device, time):
        key = derive_slot_key(_JOB_KEY, device.device_id)
        return find_steered_slots(key, self.job.pacing, time, self._has_cdn)

    def _reject_device(self, device, time, busy_seconds=0.0, slots=None):
        slots = slots or self._find_slots(device, time)
        if time - slots.last_time <= steering.SLOT_LIFETIME_SECONDS:
            self._used_slots.add_tags([slots.tag], self.now)
        next_time, seconds = slots.next_time, self.job.pacing.period_seconds
        device.schedule, device.has_url = None, seconds >= MIN_ANNOUNCED_PERIOD_SECONDS
        if self._has_cdn and math.isinf(device.poll_seconds):
            device.schedule = self._create_schedule(device, seconds, time, next_time)
            next_time = find_wake_time(device.schedule, time)
        wake_time = min(next_time + device.late_seconds, time + device.poll_seconds)
        if not device.is_replaced_late:
            wake_time = min(wake_time, device.session_end)
        wake_time = max(time + busy_seconds, wake_time)
        is_new = time + busy_seconds + _IDLE_SECONDS < wake_time < device.session_end
        self._schedule_check_in(device, wake_time, is_new)

    def _schedule_check_in(self, device, time, is_new_connection=False):
        device.needs_connection = is_new_connection
        heapq.heappush(self._events, (time, next(self._numbers), device))

    def _advance_rounds(self):
        size, cohorts, now = self.job.cohort_size, self._cohorts, self.now
        if len(cohorts) < pipeline.MAX_INVITED_ROUND_COUNT and len(self._candidates) >= size:
            candidates, self._candidates = self._candidates, []
            self._used_slots.add_tags((device.tag for device in candidates), now)
            self._random.shuffle(candidates)
            cohorts.append((now, candidates[:size]))
            for device in candidates[size:]:
                self._reject_device(device, now)
        if now >= self._round_end and cohorts and now >= cohorts[0][0] + self._prefetch_seconds:
            seconds = self._round_seconds * self._noise.lognormvariate(0, self._round_sigma)
            self._round_end = now + seconds
            ended = Round(
                1,
                Phase.PUBLISHED,
                self._round_end,
                opened_at=now,
                sealed_at=now,
                invited_count=size,
            )
            self.job = structs.replace(self.job, ended_rounds=[*self.job.ended_rounds[-15:], ended])
            self.counts["rounds"] += 1
            for device in cohorts.popleft()[1]:
                self.counts["invitations", device.group] += 1
                if device.leaves_after_round:
                    device.session_end = now
                self._reject_device(device, now, seconds)


def compute_shares(counts, reference_group="polite"):
    """Return each group's invitations per available second, relative to the reference's."""
    groups = [key[1] for key in counts if key[0] == "seconds"]
    rates = {group: counts["invitations", group] / counts["seconds", group] for group in groups}
    return {group: rate / (rates[reference_group] or math.nan) for group, rate in rates.items()}
