"""The leader's task that adjusts the check-in period of every job without a fixed one."""

import asyncio
import contextlib
import copy
import functools
import math
from collections import defaultdict
from collections.abc import Callable

import msgspec
from msgspec import structs

from rookfl.coordinator.leader.candidates import call_aggregators
from rookfl.coordinator.leader.driver import JobDriver
from rookfl.core.devices.slots import Pacing, SlotReport, SlotSet
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import has_finished_slots, has_shared_evaluation
from rookfl.core.rounds.steering import (
    IDLE_WINDOW_SECONDS,
    PeriodController,
    estimate_device_count,
    estimate_idle_count,
)
from rookfl.node.peers.selection import GetFleetRanks, TakeSlots
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.view import ClusterView

_POLL_SECONDS = 0.5
# Above this load, a pending evaluation defers no change of the period.
_MAX_DEFERRED_SLOTS_PER_SECOND = 1000
_SLOTS_DECODER = msgspec.msgpack.Decoder(dict[str, SlotReport])
# A live node that is silent for longer is unreachable, not overloaded, and delays no decrease.
_SILENCE_SECONDS = 60.0
_RECENCY_DECODER = msgspec.msgpack.Decoder(dict[float, bool])
_RANKS_DECODER = msgspec.msgpack.Decoder(list[float])


class PaceSteering:
    """One request per aggregator covers all jobs. A job has no state here before a check-in."""

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        get_driver: Callable[[str], JobDriver],
    ) -> None:
        self._view = view
        self._transport = transport
        self._get_driver = get_driver
        # By job ID. The set counts a slot once, at however many aggregators its device checks in.
        self._states: dict[str, tuple[PeriodController, SlotSet]] = {}
        # By the instance of a live node: since when it has not answered.
        self._silence_times: dict[str, float] = {}

    def discard_job(self, job_id: str) -> None:
        self._states.pop(job_id, None)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            with isolate_errors("steering check-ins"), contextlib.suppress(UnavailableError):
                self._view.check_connection()
                await self._update_jobs()

    async def _update_jobs(self) -> None:
        job_ids = [job_id for job_id in self._view.snapshot.jobs if self._find_steered_job(job_id)]
        self._states = {key: self._states[key] for key in job_ids if key in self._states}
        if not job_ids:
            return
        replies = await call_aggregators(self._view, self._transport, TakeSlots(job_ids))
        snapshot, now = self._view.snapshot, self._view.clock.get_time()
        silent = snapshot.live_check_in_nodes.keys() - snapshot.set_aside_instances - replies.keys()
        self._silence_times = {key: self._silence_times.get(key, now) for key in silent}
        is_complete = now > max(self._silence_times.values(), default=-math.inf) + _SILENCE_SECONDS
        reports = defaultdict[str, list[SlotReport]](list)
        for reply in replies.values():
            for job_id, report in _SLOTS_DECODER.decode(reply).items():
                reports[job_id].append(report)
        # A commit across regions would delay the jobs after it.
        job_ids = sorted(reports.keys() | self._states.keys())
        await asyncio.gather(*(self._update_job(key, reports[key], is_complete) for key in job_ids))

    def _find_steered_job(self, job_id: str) -> Job | None:
        snapshot = self._view.snapshot
        job = snapshot.jobs.get(job_id)
        if not (job and job.is_upgraded and job.config.is_steered and job.has_rounds):
            return None
        return job if snapshot.get_job_assignment(job_id).is_led_by(self._view.node) else None

    async def _update_job(self, job_id: str, reports: list[SlotReport], is_complete: bool) -> None:
        snapshot, now = self._view.snapshot, self._view.clock.get_time()
        if (job := self._find_steered_job(job_id)) is None:
            return
        driver = self._get_driver(job_id)
        driver.used_slots.add_tags((tag for item in reports for tag in item.used_tags), now)
        # Sleeping devices would miss the additional slots of a finished job's shorter period.
        if has_finished_slots(job):
            self.discard_job(job_id)
            return
        if job_id not in self._states:
            # It is unknown since when the aggregators have gathered these slots.
            self._states[job_id] = PeriodController(job, now), SlotSet()
            return
        controller, counted_slots = self._states[job_id]
        seen = {tag: item for report in reports for tag, item in report.seen_slots.items()}
        slots = [seen[tag] for tag in counted_slots.add_tags(seen, now)]
        if controller.needs_idle_count(job, len(slots) / _POLL_SECONDS, now):
            controller.idle_count = await self._count_idle_devices(job, now)
        inputs, max_device_count = (job, slots, driver.eligible_fraction, now), math.inf
        if copy.copy(controller).update_pacing(*inputs).period_seconds > job.pacing.period_seconds:
            max_device_count = await self._count_devices(job_id)
        is_undercounted = not is_complete or any(item.is_overloaded for item in reports)
        pacing = controller.update_pacing(*inputs, max_device_count, is_undercounted)
        # Such an evaluation distorts the supply, and its selection grows with the period.
        is_small = len(slots) < _MAX_DEFERRED_SLOTS_PER_SECOND * _POLL_SECONDS
        is_deferred = is_small and has_shared_evaluation(snapshot.jobs, job, now)
        if pacing != job.pacing and not is_deferred:
            with contextlib.suppress(UnavailableError):
                change = functools.partial(_replace_pacing, pacing)
                await driver.writer.commit_change(snapshot, job_id, change)

    async def _count_idle_devices(self, job: Job, now: float) -> float:
        request = GetFleetRanks(job.job_id, now - IDLE_WINDOW_SECONDS)
        replies = await call_aggregators(self._view, self._transport, request)
        return estimate_idle_count(job, [*map(_RECENCY_DECODER.decode, replies.values())], now)

    async def _count_devices(self, job_id: str) -> float:
        """Return the number of the job's distinct devices, or infinity if it is unknown."""
        replies = await call_aggregators(self._view, self._transport, GetFleetRanks(job_id))
        ranks = [rank for reply in replies.values() for rank in _RANKS_DECODER.decode(reply)]
        return estimate_device_count(ranks) if ranks else math.inf


def _replace_pacing(pacing: Pacing, job: Job) -> Job | None:
    return None if job.pacing == pacing else structs.replace(job, pacing=pacing)
