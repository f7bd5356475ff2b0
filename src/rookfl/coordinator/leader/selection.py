"""The leader's selection of each round's cohort."""

import asyncio
import math
from collections.abc import Mapping

from msgspec import UNSET, structs

from rookfl.coordinator.evaluations.queue import clear_recipients_digest, find_evaluation_failure
from rookfl.coordinator.leader.candidates import CandidateCollector
from rookfl.coordinator.leader.cohorts import CohortTracker
from rookfl.coordinator.leader.eligibility import EligibilityFilter
from rookfl.coordinator.leader.fleet_collector import FleetCollector
from rookfl.coordinator.leader.fleet_groups import gather_underrepresented_groups
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.core.devices.selection import Candidate, Cohort, select_cohort
from rookfl.core.devices.slots import SlotSet
from rookfl.core.quality.fleet_sample import encode_fleet_groups
from rookfl.core.quality.groups import create_dimensions, encode_dimensions
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.rounds import Round
from rookfl.core.rounds import opening, pipeline, transitions
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.quorum_timer import QuorumTimer
from rookfl.core.rounds.release_recipients import compute_recipients_digest
from rookfl.core.rounds.routed_evaluations import (
    MAX_RETURN_SECONDS,
    are_devices_pending,
)
from rookfl.core.rounds.secure_rounds import limits_next_cohort, rank_summed_last
from rookfl.core.rounds.shortage_timer import ShortageTimer
from rookfl.protocol.device import CANDIDATE_HOLD_SECONDS
from rookfl.storage.state import records
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest

_MIN_ELIGIBLE_FRACTION = 0.1
# From the end of a retry window until the device is a candidate.
_ARRIVAL_SECONDS = 2.0
# In multiples of node_timeout_seconds. After a failover, candidates need this long to return.
_RETURN_TIMEOUT_FACTOR = 5


class CohortSelector:
    def __init__(
        self,
        view: ClusterView,
        writer: JobWriter,
        collector: CandidateCollector,
        eligibility: EligibilityFilter,
        cohorts: CohortTracker,
        fleet: FleetCollector,
    ) -> None:
        # The share of the last candidates that a private job's participation limit admitted.
        self.eligible_fraction = 1.0
        self._view = view
        self._writer = writer
        self._collector = collector
        self._eligibility = eligibility
        self._cohorts = cohorts
        self._fleet = fleet
        self._loop = asyncio.get_running_loop()
        self.used_slots = SlotSet()
        # The round for which candidates were last gathered, and their slots.
        self._offered_slots: tuple[int, list[int]] = 0, []
        self._wait_reported_at = 0.0
        self._quorum_timer: QuorumTimer | None = None
        # Of only the current selection, by the IDs of its round and evaluation.
        self._shortage_timers: dict[tuple[int, int], ShortageTimer] = {}

    def reset_timeout(self) -> None:
        """Call when the selection has ended or was cancelled."""
        self._quorum_timer, self._shortage_timers = None, {}

    async def select_cohort(self, snapshot: Snapshot, job: Job, selecting: Round) -> Cohort | None:
        """For a job without live rounds. After a timeout, a quorum is enough."""
        config = job.config
        if self._view.clock.get_time() < _get_selection_end(job, selecting):
            return None
        # An aggregator that gets no request turns its candidates away.
        candidates = await self._gather_candidates(snapshot, job, selecting)
        if (evaluation := job.next_evaluation) and not await self._is_sample_complete(
            snapshot, job, selecting, evaluation, len(candidates)
        ):
            return None
        count, now = len(candidates), self._loop.time()
        stored_seconds = selecting.quorum_wait_seconds or 0.0
        if self._quorum_timer is None:
            return_seconds = _RETURN_TIMEOUT_FACTOR * self._view.timeout_seconds
            self._quorum_timer = QuorumTimer(stored_seconds, return_seconds, now)
        wait_seconds = self._quorum_timer.observe_candidates(config, count, now)
        reached_at = self._quorum_timer.reached_at
        full_count = _get_full_count(job, candidates)
        reason = opening.find_candidate_shortage(config, full_count, count, reached_at, now)
        if reason and wait_seconds != stored_seconds:
            selecting = structs.replace(selecting, quorum_wait_seconds=wait_seconds)
            await self._writer.commit_job(snapshot, structs.replace(job, selecting_round=selecting))
            return None
        if reason:
            await self.report_wait(snapshot, job, selecting, reason)
            return None
        if await self._clear_stale_digest(snapshot, job):
            return None
        return await self._create_compared_cohort(snapshot, job, candidates)

    async def invite_ahead(self, snapshot: Snapshot, job: Job) -> float:
        """For a job with live rounds: invite the next cohort if it is full.

        Return the time after which another call may succeed.
        """
        selecting = job.selecting_round
        if selecting is None or job.blocked_reason:
            return math.inf
        if (delay_seconds := _get_selection_end(job, selecting) - self._view.clock.get_time()) > 0:
            return delay_seconds
        if not (job.next_evaluation and find_evaluation_failure(snapshot, job)):
            candidates = await self._gather_candidates(snapshot, job, selecting)
            # Further cohorts' prefetches would take the links from the rounds that precede them.
            is_throttled = snapshot.is_overloaded and job.invited_rounds
            if is_throttled or len(candidates) < _get_full_count(job, candidates):
                return math.inf
            if job.next_evaluation:
                sharing_jobs, return_time = await self._collector.gather_deferred_devices(
                    snapshot, job
                )
                # The members of the live rounds are no candidates, unlike other jobs' devices.
                if sharing_jobs or self._view.clock.get_time() < return_time + _ARRIVAL_SECONDS:
                    return math.inf
            if await self._clear_stale_digest(snapshot, job):
                return math.inf
            cohort = await self._create_compared_cohort(snapshot, job, candidates)
            await self.invite_cohort(snapshot, job, selecting, cohort)
        return math.inf

    async def invite_cohort(
        self, snapshot: Snapshot, job: Job, selecting: Round, cohort: Cohort
    ) -> None:
        digest = compute_digest(records.encode_record(cohort))
        selecting = structs.replace(selecting, cohort_digest=digest)

        def add_invitation(current: Job) -> Job | None:
            if not pipeline.is_same_selection(job, current):
                return None
            return transitions.invite_round(
                current, selecting, cohort.size, self._view.clock.get_time()
            )

        puts = {records.format_cohort_key(job.job_id, selecting.round_id): cohort}
        await self._writer.commit_change(snapshot, job.job_id, add_invitation, puts)

    async def report_wait(
        self, snapshot: Snapshot, job: Job, selecting: Round, reason: str
    ) -> None:
        now = self._view.clock.get_time()
        if opening.is_wait_report_due(job.config, selecting, reason, self._wait_reported_at, now):
            self._wait_reported_at = now
            selecting = structs.replace(selecting, wait_reason=reason)
            await self._writer.commit_job(snapshot, structs.replace(job, selecting_round=selecting))

    async def _clear_stale_digest(self, snapshot: Snapshot, job: Job) -> bool:
        """Return whether the recipients changed since the request. If so, `job` is outdated."""
        evaluation = job.next_evaluation
        if not (evaluation and evaluation.baseline and evaluation.recipients_digest):
            return False
        if evaluation.recipients_digest == compute_recipients_digest(snapshot.jobs, job):
            return False
        await self._writer.commit_change(
            snapshot, job.job_id, lambda current: clear_recipients_digest(current, evaluation)
        )
        return True

    async def _create_compared_cohort(
        self, snapshot: Snapshot, job: Job, candidates: Mapping[bytes, Candidate]
    ) -> Cohort:
        """The cohort of an evaluation also gets the groups of the fleet that it underrepresents."""
        cohort = _create_cohort(job, candidates)
        if not job.next_evaluation:
            return cohort
        members = [candidates[pseudonym] for pseudonym in cohort.decode_members()]
        now = self._view.clock.get_time()
        groups = await gather_underrepresented_groups(self._fleet, snapshot.jobs, job, members, now)
        return structs.replace(cohort, underrepresented_groups=encode_fleet_groups(groups))

    async def _is_sample_complete(
        self,
        snapshot: Snapshot,
        job: Job,
        selecting: Round,
        evaluation: FleetEvaluation,
        count: int,
    ) -> bool:
        """Return whether all devices have had their chance. Fails an evaluation that cannot wait.

        `count` is the number of candidates.
        """
        sharing_jobs, return_time = await self._collector.gather_deferred_devices(snapshot, job)
        now, reason = self._view.clock.get_time(), find_evaluation_failure(snapshot, job)
        if return_time > now + MAX_RETURN_SECONDS:
            reason = (
                "devices that were sent away before a change of the job or its routes would be "
                f"missing; the last returns in {return_time - now:.0f} s, so start it again then"
            )
        if not reason:
            if now < return_time + _ARRIVAL_SECONDS or (
                sharing_jobs
                and are_devices_pending(job, sharing_jobs, selecting, now, CANDIDATE_HOLD_SECONDS)
            ):
                return False
            shortage = await self._collector.find_evaluator_shortage(
                snapshot, job, selecting, count, bool(sharing_jobs)
            )
            timer = self._get_shortage_timer(job, selecting, evaluation.evaluation_id, now)
            if timer.observe_shortage(shortage[1] if shortage else None, now) and shortage:
                reason = shortage[0]
            else:
                start_time = timer.stored_time
                wait = UNSET if start_time is None else (evaluation.evaluation_id, start_time)
                if wait != selecting.evaluator_wait:
                    selecting = structs.replace(selecting, evaluator_wait=wait)
                    job = structs.replace(job, selecting_round=selecting)
                    await self._writer.commit_job(snapshot, job)
                    return False
        if reason:
            await self._writer.fail_evaluation(snapshot, job, evaluation, reason)
        return not reason

    def _get_shortage_timer(
        self, job: Job, selecting: Round, evaluation_id: int, now: float
    ) -> ShortageTimer:
        key, wait = (selecting.round_id, evaluation_id), selecting.evaluator_wait
        if key not in self._shortage_timers:
            timer = ShortageTimer(
                wait[1] if wait and wait[0] == evaluation_id else None,
                now + job.config.selection_timeout_seconds,
                _RETURN_TIMEOUT_FACTOR * self._view.timeout_seconds,
            )
            self._shortage_timers = {key: timer}
        return self._shortage_timers[key]

    async def _gather_candidates(
        self, snapshot: Snapshot, job: Job, selecting: Round
    ) -> dict[bytes, Candidate]:
        is_evaluation = job.next_evaluation is not None
        candidates = await self._collector.gather_candidates(
            snapshot, selecting.round_id, is_evaluation
        )
        if job.config.is_steered:
            candidates = self._remove_used_slots(selecting, candidates)
        if not limits_next_cohort(job):
            return candidates
        # An aggregator forgets a round that has ended, which `job` may not show as published yet.
        cohorts = [await self._cohorts.load_cohort(round_) for round_ in job.live_rounds]
        members = [pseudonym for cohort in cohorts for pseudonym in cohort.strata]
        eligible = await self._eligibility.filter_candidates(job, candidates, members)
        self.eligible_fraction = max(
            (len(eligible) + 1) / (len(candidates) + 1), _MIN_ELIGIBLE_FRACTION
        )
        return eligible

    def _remove_used_slots(
        self, selecting: Round, candidates: dict[bytes, Candidate]
    ) -> dict[bytes, Candidate]:
        """An aggregator knows only the slots that were used through it."""
        round_id, tags = self._offered_slots
        if round_id != selecting.round_id:
            self.used_slots.add_tags(tags, self._view.clock.get_time())
        tags = [candidate.slot_tag for candidate in candidates.values()]
        self._offered_slots = selecting.round_id, tags
        used_tags = self.used_slots.intersect_tags(tags)
        return {key: item for key, item in candidates.items() if item.slot_tag not in used_tags}


def _get_selection_end(job: Job, selecting: Round) -> float:
    return opening.get_opening_time(job.config, selecting, job.ended_rounds, job.blocked_reason)


def _get_full_count(job: Job, candidates: Mapping[bytes, Candidate]) -> int:
    """Return the number of candidates with which the cohort has no vacancy."""
    return job.cohort_size + sum(candidate.is_summed for candidate in candidates.values())


def _create_cohort(job: Job, candidates: Mapping[bytes, Candidate]) -> Cohort:
    candidates = rank_summed_last(candidates, job.cohort_size)
    strata = {pseudonym: candidate.stratum for pseudonym, candidate in candidates.items()}
    prefetchers = {pseudonym for pseudonym, item in candidates.items() if item.can_prefetch}
    cohort = select_cohort(strata, job.cohort_size, prefetchers)
    if job.next_evaluation is None:
        return cohort
    members = [candidates[pseudonym] for pseudonym in cohort.decode_members()]
    dimensions = create_dimensions(job.config, job.job_id, members)
    return structs.replace(cohort, dimensions=encode_dimensions(dimensions))
