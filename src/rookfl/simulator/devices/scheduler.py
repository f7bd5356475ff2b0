"""The check-ins of one process's phones, driven by a timer heap instead of a task per phone.

A slot holds one available phone at a time. Slot `s` draws device indices that are congruent to
`s` modulo `available_count`, so no phone is in two slots, whichever machines run them.
"""

import asyncio
import contextlib
import functools
import heapq
import math
import time
from collections.abc import Callable
from random import Random

from msgspec import Struct

from rookfl.client.http.responses import get_retry_time
from rookfl.client.http.transport import Transport
from rookfl.protocol.device import Assignment, CheckInReply, Pending
from rookfl.protocol.errors import ErrorCode, RefusalError, RetryableError
from rookfl.simulator.counters import Counters
from rookfl.simulator.devices.participation import ParticipationRunner, Target
from rookfl.simulator.population import Phone, Population

_MAX_FAILURE_DELAY_SECONDS = 30.0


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


class Scheduler:
    def __init__(
        self,
        population: Population,
        target: Target,
        transport: Transport,
        slot_indices: range,
        max_task_count: int,
    ) -> None:
        self.counters = Counters()
        self._population = population
        self._scenario = scenario = population.scenario
        self._target = target
        self._transport = transport
        self._runner = ParticipationRunner(population, target, transport, self.counters)
        self._task_permits = asyncio.Semaphore(max_task_count)
        self._random = Random(f"scheduler/{scenario.seed}/{slot_indices.start}")
        self._start_time = time.monotonic()
        slot_seconds = scenario.ramp_up_seconds / scenario.time_scale / scenario.available_count
        self._heap = [Slot(self._start_time + slot_seconds * i, i) for i in slot_indices]
        self._heap_changed = asyncio.Event()
        self.is_stopping = False

    def stop(self) -> None:
        """Start no further check-ins. `run` returns once the active phones have finished."""
        self.is_stopping = True
        self._heap_changed.set()

    async def run(self) -> None:
        """Run until `stop` is called or the job finishes. A phone's error is raised in a group."""
        async with asyncio.TaskGroup() as tasks:
            while not self.is_stopping:
                delay = self._heap[0].wake_time - time.monotonic() if self._heap else None
                if delay is None or delay > 0:
                    self._heap_changed.clear()
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(self._heap_changed.wait(), delay)
                    continue
                await self._task_permits.acquire()
                task = tasks.create_task(self._run_slot(heapq.heappop(self._heap)))
                task.add_done_callback(lambda _: self._task_permits.release())

    def _schedule_slot(self, slot: Slot) -> None:
        heapq.heappush(self._heap, slot)
        if self._heap[0] is slot:
            self._heap_changed.set()

    async def _run_slot(self, slot: Slot) -> None:
        # A silent phone returns its slot early, and a second return would duplicate the slot.
        return_slot = functools.cache(lambda: self._schedule_slot(slot))
        if time.monotonic() < slot.session_end_time:
            await self._check_in(
                slot, self._population.derive_phone(slot.device_index), return_slot
            )
        elif phone := self._start_session(slot):
            await self._check_in(slot, phone, return_slot)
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
            slot.routed_round_ids = None
        phone = self._population.derive_phone(index)
        simulated_seconds = (now - self._start_time) * scenario.time_scale
        availability = self._population.get_availability(phone, simulated_seconds)
        return phone if random.random() < availability else None

    async def _check_in(self, slot: Slot, phone: Phone, return_slot: Callable[[], None]) -> None:
        """Check in, complete an assignment if there is one, and set `slot.wake_time`."""
        client = self._target.create_client(phone, self._transport)
        client.highest_version = slot.highest_version
        client.completed_round_id = slot.completed_round_id
        client.routed_round_ids = slot.routed_round_ids or {}
        client.overload_backoff_seconds = slot.overload_backoff_seconds
        try:
            reply: CheckInReply = Pending()
            while isinstance(reply, Pending):
                self.counters.check_in_count += 1
                reply = await client.check_in(can_evaluate=self._runner.can_evaluate)
        except RetryableError as error:
            self.counters.failed_check_in_count += 1
            delay = self._random.uniform(0, _MAX_FAILURE_DELAY_SECONDS)
            slot.wake_time = max(time.monotonic() + delay, get_retry_time(error))
            return
        except RefusalError as error:
            if error.code != ErrorCode.JOB_FINISHED:
                raise
            self.stop()
            return
        finally:
            slot.overload_backoff_seconds = client.overload_backoff_seconds
        window = reply.retry
        delay = self._random.uniform(window.min_seconds, window.max_seconds)
        slot.wake_time = time.monotonic() + delay
        if isinstance(reply, Assignment):
            self.counters.assignment_count += 1
            if reply.job_id == client.job_id:
                slot.highest_version, slot.completed_round_id = reply.model.version, reply.round_id
            else:
                slot.routed_round_ids = {reply.job_id: reply.round_id}
            # A phone takes part once per session, so later rounds get new phones.
            slot.session_end_time = time.monotonic()
            await self._runner.complete_assignment(phone, reply, return_slot)
