"""The check-ins of one process's phones, driven by a timer heap instead of a task per phone.

A slot holds one available phone at a time. Slot `s` draws device indices that are congruent to
`s` modulo `available_count`, so no phone is in two slots, whichever machines run them.
"""

import asyncio
import functools
import heapq
import math
import time
from collections.abc import Callable
from dataclasses import replace
from random import Random

from msgspec import Struct

from rookfl.client.device import AsyncDeviceClient
from rookfl.client.secure.history import ReportHistory
from rookfl.client.slots import SlotState
from rookfl.protocol.device import (
    MAX_REQUESTED_HOLD_SECONDS,
    CheckInReply,
    Invitation,
    Pending,
    Rejection,
)
from rookfl.protocol.errors import ErrorCode, RefusalError, RetryableError
from rookfl.simulator.counters import Counters
from rookfl.simulator.devices.connections import Connections, PoolFactory
from rookfl.simulator.devices.link import DropoutError, Link
from rookfl.simulator.devices.participation import (
    Participation,
    ProcessContext,
    Target,
)
from rookfl.simulator.population import Phone, Population
from rookfl.system.notifications import wait_for_event

_MAX_FAILURE_DELAY_SECONDS = 30.0
# Below the keep-alive timeout of `HttpTransport`.
_MAX_IDLE_SECONDS = 5.0
# Phones that wake up together share the loop's iterations and the processor's caches.
_BATCH_SECONDS = 0.02
_TIMER_RESOLUTION_SECONDS = 0.002


class Slot(Struct, order=True, gc=False):
    """Times are on the monotonic clock. Slots compare by `wake_time`."""

    wake_time: float
    index: int
    session_number: int = 0
    session_end_time: float = -math.inf
    device_index: int = -1
    highest_version: int = 0
    completed_round_id: int = 0
    routed_round_ids: dict[str, int] | None = None
    overload_backoff_seconds: float = 0.0
    replied_at: float = -math.inf
    report_history: ReportHistory | None = None
    slot_state: SlotState | None = None


class Scheduler:
    def __init__(
        self,
        population: Population,
        target: Target,
        create_pool: PoolFactory,
        slot_indices: range,
        max_task_count: int,
    ) -> None:
        self.counters = Counters()
        self._population = population
        self._scenario = scenario = population.scenario
        self._target = target
        self._create_pool = create_pool
        self._context = ProcessContext(population, self.counters)
        self.trace = self._context.trace
        self._task_permits = asyncio.Semaphore(max_task_count)
        self._random = Random(f"scheduler/{scenario.seed}/{slot_indices.start}")
        self._start_time = time.monotonic()
        slot_seconds = scenario.ramp_up_seconds / scenario.time_scale / scenario.available_count
        self._heap = [Slot(self._start_time + slot_seconds * i, i) for i in slot_indices]
        self._heap_changed = asyncio.Event()
        # Each ends one check-in that the server holds.
        self._hold_timeouts: set[asyncio.Timeout] = set()
        # The last one that a server has sent to any phone.
        self._last_slot_state: SlotState | None = None
        self.is_stopping = False

    def stop(self) -> None:
        """Start no further check-ins. `run` returns once the active phones have finished."""
        self.is_stopping = True
        for timeout in self._hold_timeouts:
            if not timeout.expired():
                timeout.reschedule(0)
        self._heap_changed.set()

    async def run(self) -> None:
        """Run until `stop` is called or the job finishes. A phone's error is raised in a group."""
        async with asyncio.TaskGroup() as tasks:
            while not self.is_stopping:
                delay = self._heap[0].wake_time - time.monotonic() if self._heap else None
                if delay is None or delay > 0:
                    self._heap_changed.clear()
                    await wait_for_event(self._heap_changed, delay and max(delay, _BATCH_SECONDS))
                    continue
                await self._task_permits.acquire()
                task = tasks.create_task(self._run_slot(heapq.heappop(self._heap)))
                task.add_done_callback(lambda _: self._task_permits.release())

    def _schedule_slot(self, slot: Slot) -> None:
        heapq.heappush(self._heap, slot)
        if self._heap[0] is slot:
            self._heap_changed.set()

    async def _run_slot(self, slot: Slot) -> None:
        # A phone that vanishes returns its slot early, and a second return would duplicate it.
        return_slot = functools.cache(lambda: self._schedule_slot(slot))
        if time.monotonic() < slot.session_end_time:
            await self._run_phone(
                slot, self._population.derive_phone(slot.device_index), return_slot
            )
        elif phone := self._start_session(slot):
            await self._run_phone(slot, phone, return_slot)
        else:
            slot.wake_time, slot.session_end_time = slot.session_end_time, -math.inf
        return_slot()

    def _start_session(self, slot: Slot) -> Phone | None:
        """Put the slot's next phone into it, and return that phone if it is available."""
        scenario, now = self._scenario, time.monotonic()
        random = Random(f"session/{scenario.seed}/{slot.index}/{slot.session_number}")
        slot.session_number += 1
        session_seconds = random.expovariate(1 / scenario.session_seconds)
        slot.session_end_time = now + session_seconds / scenario.time_scale
        index = random.randrange(slot.index, scenario.population_size, scenario.available_count)
        if index != slot.device_index:
            slot.device_index, slot.highest_version, slot.completed_round_id = index, 0, 0
            slot.routed_round_ids = slot.report_history = slot.slot_state = None
            slot.overload_backoff_seconds, slot.replied_at = 0.0, -math.inf
        phone, stored = self._population.derive_phone(index), self._target.stored_slots
        if stored and self._last_slot_state and phone.can_prefetch and not slot.slot_state:
            slot.slot_state = stored.create_state(phone.device_id, self._last_slot_state)
        simulated_seconds = (now - self._start_time) * scenario.time_scale
        availability = self._population.get_availability(phone, simulated_seconds)
        return phone if random.random() < availability else None

    async def _run_phone(self, slot: Slot, phone: Phone, return_slot: Callable[[], None]) -> None:
        """Check in, take part in a round if selected, and set `slot.wake_time`."""
        scenario = self._scenario
        round_trip_seconds = phone.round_trip_seconds / scenario.time_scale
        has_tls = self._target.urls[0].startswith("https:")
        connections = Connections(
            self._create_pool, round_trip_seconds, has_tls, self.counters, self.trace
        )
        group = scenario.groups[phone.group_index]
        link = Link(connections, group, scenario.time_scale, self.counters)
        async with connections:
            try:
                await self._follow_replies(slot, phone, link, return_slot)
            except DropoutError:
                pass
            except RefusalError as error:
                if error.code != ErrorCode.JOB_FINISHED:
                    raise
                self.stop()
            finally:
                link.end_round()

    async def _follow_replies(
        self, slot: Slot, phone: Phone, link: Link, return_slot: Callable[[], None]
    ) -> None:
        history = slot.report_history or ReportHistory()
        client = self._target.create_client(phone, link, history)
        client.set_measurement_clock(link.clock.get_time)
        client.highest_version = slot.highest_version
        client.completed_round_id = slot.completed_round_id
        client.routed_round_ids = slot.routed_round_ids or {}
        client.check_in_sender.backoff_seconds = slot.overload_backoff_seconds
        client.check_in_sender.replied_at = slot.replied_at
        client.slot_state = slot.slot_state
        participation: Participation | None = None

        def create_client(job_id: str) -> AsyncDeviceClient:
            return replace(self._target, job_id=job_id).create_client(phone, link)

        def end_session(job_id: str, round_id: int) -> None:
            """A phone takes part once per session, so later rounds get new phones."""
            slot.highest_version, slot.session_end_time = client.highest_version, time.monotonic()
            slot.report_history = history
            if job_id == client.job_id:
                slot.completed_round_id = round_id
            else:
                round_ids = client.routed_round_ids
                slot.routed_round_ids = client.other_jobs.add_round_id(round_ids, job_id, round_id)

        def handle_dropout(job_id: str, round_id: int) -> None:
            end_session(job_id, round_id)
            return_slot()

        while reply := await self._check_in(slot, phone, client, participation):
            if isinstance(reply, Pending):
                continue
            slot.wake_time = client.next_check_in_time
            if not isinstance(reply, Invitation) and reply.slots:
                self._last_slot_state = client.slot_state
            # A phone that cannot prefetch stands for an app of an earlier release.
            slot.slot_state = client.slot_state = client.slot_state if phone.can_prefetch else None
            if isinstance(reply, Rejection):
                slot.wake_time = client.get_wake_time()
                if self._keeps_connections(slot):
                    continue
                return
            if not participation or participation.round_key != (reply.job_id, reply.round_id):
                try:
                    # A query's transfers do not grow with the emulated model.
                    size_ratio = 1.0
                    if reply.job_id not in self._target.query_names:
                        size_ratio = await self._context.fetch_size_ratio(reply, create_client)
                except RetryableError:
                    continue
                participation = Participation(
                    self._context, phone, client, link, reply, size_ratio, handle_dropout
                )
                self.counters.invitation_count += isinstance(reply, Invitation)
            if isinstance(reply, Invitation):
                await participation.prepare_round(reply)
            else:
                await participation.complete_assignment(reply)
                participation.end_trace()
                end_session(*participation.round_key)
                return

    def _keeps_connections(self, slot: Slot) -> bool:
        """A phone's pool outlasts a short retry window. Its task must not block other slots."""
        end_time = min(slot.session_end_time, time.monotonic() + _MAX_IDLE_SECONDS)
        return slot.wake_time < end_time and not self._task_permits.locked()

    async def _check_in(
        self,
        slot: Slot,
        phone: Phone,
        client: AsyncDeviceClient,
        participation: Participation | None,
    ) -> CheckInReply | None:
        """Return None without a slot, or after a failure. An invited phone retries instead."""
        while not self.is_stopping:
            wake_time = client.get_wake_time()
            if (
                wake_time > max(slot.wake_time, time.monotonic()) + _BATCH_SECONDS
                and not client.prefetch_state
            ):
                slot.wake_time, slot.slot_state = wake_time, client.slot_state
                break
            await asyncio.sleep(wake_time - time.monotonic())
            if not await client.confirm_slot():
                continue
            if self.is_stopping:
                break
            self.counters.check_in_count += 1
            try:
                return await self._send_check_in(phone, client, participation)
            except TimeoutError:
                if participation:
                    await participation.check_departure()
            except RetryableError:
                self.counters.failed_check_in_count += 1
                if client.prefetch_state is None:
                    delay = self._random.uniform(0, _MAX_FAILURE_DELAY_SECONDS)
                    slot.wake_time = max(time.monotonic() + delay, client.next_check_in_time)
                    slot.slot_state = client.slot_state
                    break
            finally:
                slot.overload_backoff_seconds = client.check_in_sender.backoff_seconds
                slot.replied_at = client.check_in_sender.replied_at
        return None

    async def _send_check_in(
        self, phone: Phone, client: AsyncDeviceClient, participation: Participation | None
    ) -> CheckInReply:
        """Raise `TimeoutError` if the phone leaves or the simulation stops before the reply."""
        end_time = participation.get_disconnection_time() if participation else math.inf
        seconds = max(0.0, end_time - time.monotonic()) + _TIMER_RESOLUTION_SECONDS
        async with asyncio.timeout(None if math.isinf(seconds) else seconds) as timeout:
            self._hold_timeouts.add(timeout)
            try:
                return await client.check_in(
                    can_evaluate=self._context.can_evaluate,
                    can_prefetch=phone.can_prefetch,
                    hold_seconds=MAX_REQUESTED_HOLD_SECONDS if phone.can_prefetch else 0.0,
                )
            finally:
                self._hold_timeouts.remove(timeout)
