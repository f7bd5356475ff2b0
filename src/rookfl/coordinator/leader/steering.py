"""The leader's task that adjusts the check-in period of every job without a fixed one."""

import asyncio
import contextlib
import copy
import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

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
from rookfl.node.peers.selection import GetRanksByJob, TakeSlots
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

_POLL_SECONDS = 0.5
# Above this load, a pending evaluation defers no change of the period.
_MAX_DEFERRED_SLOTS_PER_SECOND = 1000
_SLOTS_DECODER = msgspec.msgpack.Decoder(dict[str, SlotReport])
# A live node that is silent for longer is unreachable, not overloaded, and delays no decrease.
_SILENCE_SECONDS = 60.0
# A node's lowest fleet ranks of a job, and whether their devices have checked in recently.
_Sample = dict[float, bool]
_SAMPLES_DECODER = msgspec.msgpack.Decoder(dict[str, _Sample])


class _Update(NamedTuple):
    job: Job
    driver: JobDriver
    controller: PeriodController
    slots: list[tuple[float, float]]
    now: float
    needs_idle_count: bool
    is_undercounted: bool

    @property
    def increases_period(self) -> bool:
        """Whether it would without a limit from the number of distinct devices."""
        inputs = self.job, self.slots, self.driver.eligible_fraction, self.now
        pacing = copy.copy(self.controller).update_pacing(*inputs)
        return pacing.period_seconds > self.job.pacing.period_seconds

    @property
    def needs_samples(self) -> bool:
        return self.needs_idle_count or self.increases_period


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
        job_ids = sorted(reports.keys() | self._states.keys())
        updates = [u for key in job_ids if (u := self._count_slots(key, reports[key], is_complete))]
        samples = await self._fetch_samples([u.job.job_id for u in updates if u.needs_samples], now)
        # A commit across regions would delay the jobs after it.
        await asyncio.gather(
            *(self._update_job(snapshot, u, samples[u.job.job_id]) for u in updates)
        )

    def _find_steered_job(self, job_id: str) -> Job | None:
        snapshot = self._view.snapshot
        job = snapshot.jobs.get(job_id)
        if not (job and job.is_upgraded and job.config.is_steered and job.has_rounds):
            return None
        return job if snapshot.get_job_assignment(job_id).is_led_by(self._view.node) else None

    def _count_slots(
        self, job_id: str, reports: list[SlotReport], is_complete: bool
    ) -> _Update | None:
        if (job := self._find_steered_job(job_id)) is None:
            return None
        driver, now = self._get_driver(job_id), self._view.clock.get_time()
        driver.used_slots.add_tags((tag for item in reports for tag in item.used_tags), now)
        # Sleeping devices would miss the additional slots of a finished job's shorter period.
        if has_finished_slots(job):
            self.discard_job(job_id)
            return None
        if job_id not in self._states:
            # It is unknown since when the aggregators have gathered these slots.
            self._states[job_id] = PeriodController(job, now), SlotSet()
            return None
        controller, counted_slots = self._states[job_id]
        seen = {tag: item for report in reports for tag, item in report.seen_slots.items()}
        slots = [seen[tag] for tag in counted_slots.add_tags(seen, now)]
        needs_idle_count = controller.needs_idle_count(job, len(slots) / _POLL_SECONDS, now)
        is_undercounted = not is_complete or any(item.is_overloaded for item in reports)
        return _Update(job, driver, controller, slots, now, needs_idle_count, is_undercounted)

    async def _fetch_samples(self, job_ids: list[str], now: float) -> dict[str, list[_Sample]]:
        samples = defaultdict[str, list[_Sample]](list)
        if job_ids:
            request = GetRanksByJob(job_ids, now - IDLE_WINDOW_SECONDS)
            for reply in (await call_aggregators(self._view, self._transport, request)).values():
                for job_id, sample in _SAMPLES_DECODER.decode(reply).items():
                    samples[job_id].append(sample)
        return samples

    async def _update_job(
        self, snapshot: Snapshot, update: _Update, samples: list[_Sample]
    ) -> None:
        job, driver, controller, slots, now, needs_idle_count, is_undercounted = update
        if needs_idle_count:
            controller.idle_count = estimate_idle_count(job, samples, now)
        max_device_count = math.inf
        if any(samples) and update.increases_period:
            max_device_count = estimate_device_count(itertools.chain(*samples))
        pacing = controller.update_pacing(
            job, slots, driver.eligible_fraction, now, max_device_count, is_undercounted
        )
        # Such an evaluation distorts the supply, and its selection grows with the period.
        is_small = len(slots) < _MAX_DEFERRED_SLOTS_PER_SECOND * _POLL_SECONDS
        is_deferred = is_small and has_shared_evaluation(snapshot.jobs, job, now)
        if pacing != job.pacing and not is_deferred:
            with contextlib.suppress(UnavailableError):
                change = functools.partial(_replace_pacing, pacing)
                await driver.writer.commit_change(snapshot, job.job_id, change)


def _replace_pacing(pacing: Pacing, job: Job) -> Job | None:
    return None if job.pacing == pacing else structs.replace(job, pacing=pacing)
