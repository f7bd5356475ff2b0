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
from rookfl.core.devices.slots import Pacing, SlotSet
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import has_finished_slots, has_shared_evaluation
from rookfl.core.rounds.steering import PeriodController, estimate_device_count
from rookfl.node.peers.selection import GetFleetRanks, TakeSlots
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.view import ClusterView

_POLL_SECONDS = 0.5
# Above this load, a pending evaluation defers no change of the period.
_MAX_DEFERRED_SLOTS_PER_SECOND = 1000
_SLOTS_DECODER = msgspec.msgpack.Decoder(dict[str, list[int]])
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

    def discard_job(self, job_id: str) -> None:
        self._states.pop(job_id, None)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            with isolate_errors("steering check-ins"), contextlib.suppress(UnavailableError):
                self._view.check_connection()
                snapshot, instance = self._view.snapshot, self._view.node.instance
                job_ids = [
                    job_id
                    for job_id, job in snapshot.jobs.items()
                    if job.config.is_steered
                    and snapshot.get_job_leader(job_id).instance == instance
                ]
                if job_ids:
                    await self._update_jobs(job_ids)

    async def _update_jobs(self, job_ids: list[str]) -> None:
        replies = await call_aggregators(self._view, self._transport, TakeSlots(job_ids))
        tags: dict[str, list[int]] = defaultdict(list)
        for reply in replies.values():
            for job_id, job_tags in _SLOTS_DECODER.decode(reply).items():
                tags[job_id] += job_tags
        for job_id in sorted(tags.keys() | self._states.keys()):
            snapshot, now = self._view.snapshot, self._view.clock.get_time()
            job = snapshot.jobs.get(job_id)
            if not snapshot.get_job_assignment(job_id).is_led_by(self._view.node):
                continue
            is_steered = job and job.config.is_steered and job.has_rounds
            # Sleeping devices would miss the additional slots of a finished job's shorter period.
            if job is None or not is_steered or has_finished_slots(job):
                self.discard_job(job_id)
            elif job_id not in self._states:
                # It is unknown since when the aggregators have gathered these slots.
                self._states[job_id] = PeriodController(job, now), SlotSet()
            else:
                (controller, slots), driver = self._states[job_id], self._get_driver(job_id)
                count = slots.add_tags(tags[job_id], now)
                inputs, max_device_count = (job, count, driver.eligible_fraction, now), math.inf
                proposed = copy.copy(controller).update_pacing(*inputs)
                if proposed.period_seconds > job.pacing.period_seconds:
                    max_device_count = await self._count_devices(job_id)
                pacing = controller.update_pacing(*inputs, max_device_count)
                # Such an evaluation distorts the supply, and its selection grows with the period.
                is_deferred = (
                    count < _MAX_DEFERRED_SLOTS_PER_SECOND * _POLL_SECONDS
                    and has_shared_evaluation(snapshot.jobs, job, now)
                )
                if pacing != job.pacing and not is_deferred:
                    change = functools.partial(_replace_pacing, pacing)
                    await driver.writer.commit_change(snapshot, job_id, change)

    async def _count_devices(self, job_id: str) -> float:
        """Return the number of the job's distinct devices, or infinity if it is unknown."""
        replies = await call_aggregators(self._view, self._transport, GetFleetRanks(job_id))
        ranks = [rank for reply in replies.values() for rank in _RANKS_DECODER.decode(reply)]
        return estimate_device_count(ranks) if ranks else math.inf


def _replace_pacing(pacing: Pacing, job: Job) -> Job | None:
    return None if job.pacing == pacing else structs.replace(job, pacing=pacing)
