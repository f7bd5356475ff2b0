"""The leader's copies of the live cohorts, with the ready reports that it has collected.

Reports are never stored. A new leader collects them again from the aggregators.
"""

import asyncio
import math
import statistics
from collections.abc import Set

import msgspec

from rookfl.coordinator.leader.candidates import call_aggregators
from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member, MemberStatus, Readiness
from rookfl.core.devices.selection import Cohort
from rookfl.core.records.rounds import Round
from rookfl.core.rounds import pipeline
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.selection import GetReadiness
from rookfl.node.peers.transport import PeerTransport
from rookfl.storage.state.rounds import read_cohort
from rookfl.storage.state.view import ClusterView

# A member that has started its prefetch counts as active for this multiple of the time that its
# speed implies, and for at least these seconds.
_LEASE_FACTOR, _MIN_LEASE_SECONDS = 3, 6.0
# With more, the others say too little about how long a first report takes.
_MAX_UNREPORTED_SHARE = 0.75
# By then the members of an aggregator that gives no reply have checked in at another, or have left.
_MAX_SILENCE_SECONDS = 30.0
# The rest may have left during their prefetch, which slow devices do most often.
_MIN_REFUTED_SHARE = 2 / 3
_READINESS_DECODER = msgspec.msgpack.Decoder(dict[int, Readiness])


class TrackedCohort:
    def __init__(self, cohort: Cohort) -> None:
        # By pseudonym, in the cohort's order.
        self.strata = cohort.decode_members()
        # The size of the file that the members prefetch, or 0 if none has been told to.
        self.prefetch_size = 0
        # An upper bound, and the local time since which it is below the quorum.
        self.present_count = 0
        self.absent_since = math.inf
        # The local time since which it has reached the quorum.
        self.present_since = math.inf
        # Without the members whose prefetch is overdue, or None while an aggregator is silent.
        self.active_count: int | None = None
        self.max_active_count = 0
        # The local time since which too many members have left, until that cancels the round.
        self.departed_since = math.inf
        # The local time at which a member's report last changed.
        self.reported_at = -math.inf
        # By the aggregator's instance: its last reply.
        self.replies: dict[str, Readiness] = {}
        # With the same keys: the local time of the first collection that has had no reply since.
        self._silence_times: dict[str, float] = {}
        # By pseudonym: the instance of the aggregator with the member's latest status.
        self.holders: dict[bytes, str] = {}
        # The aggregators that have been set aside since the invitation.
        self.impaired_instances: set[str] = set()
        # By pseudonym: the first of its holders, against which the member measured its link.
        self._first_holders: dict[bytes, str] = {}
        # The local time of the last status of each member that has one, and has not prefetched yet.
        self._downloading_members: dict[bytes, float] = {}
        # By pseudonym: the download speed in the first report, which covers only a short range.
        self._first_speeds: dict[bytes, float] = {}
        flags = cohort.decode_prefetch_flags()
        self._statuses = {
            pseudonym: MemberStatus()
            for pseudonym, can_prefetch in zip(self.strata, flags, strict=True)
            if can_prefetch
        }

    def add_reply(self, instance: str, reply: Readiness, now: float = 0.0) -> None:
        self.replies[instance] = reply
        # A few devices that need float32 must not stand for the cohort.
        sizes = [item.prefetch_size for item in self.replies.values() if item.prefetch_size]
        self.prefetch_size = statistics.median_low(sizes or [0])
        for pseudonym, status in reply.statuses.items():
            known = self._statuses.get(pseudonym)
            # Another aggregator may have a later status of the device.
            if known and _rank_status(status) >= _rank_status(known):
                if status.report != known.report:
                    self.reported_at = now
                self._statuses[pseudonym] = status
                if status.report:
                    speed = status.report.download_bytes_per_second
                    self._first_speeds.setdefault(pseudonym, speed)
                if status.has_prefetched:
                    self._downloading_members.pop(pseudonym, None)
                else:
                    self._downloading_members[pseudonym] = now
                self.holders[pseudonym] = instance
                self._first_holders.setdefault(pseudonym, instance)

    def has_prefetched(self) -> bool:
        return all(status.has_prefetched for status in self._statuses.values())

    def count_downloading_members(self) -> int:
        return len(self._downloading_members)

    def update_active_count(self, answered_instances: Set[str], now: float) -> None:
        """The members of an aggregator that fails or takes no more work return to another one."""
        silent_instances = self.replies.keys() - answered_instances
        self._silence_times = {key: self._silence_times.get(key, now) for key in silent_instances}
        for key, time in self._silence_times.items():
            if now > time + _MAX_SILENCE_SECONDS:
                self.replies[key] = msgspec.structs.replace(self.replies[key], present_count=0)
        if any(r.present_count and i not in answered_instances for i, r in self.replies.items()):
            self.active_count = None
            return
        present_count = sum(reply.present_count for reply in self.replies.values())
        self.active_count = present_count + self.count_prefetch_leases(now)
        self.max_active_count = min(len(self.strata), max(self.max_active_count, self.active_count))

    def count_prefetch_leases(self, now: float) -> int:
        """Return the members that were last seen prefetching, and are not overdue at `now`."""
        seconds = {
            pseudonym: self.prefetch_size / report.download_bytes_per_second
            for pseudonym in self._downloading_members
            if (report := self._statuses[pseudonym].report)
        }
        # A member without a report has not finished the first sixteenth of its download.
        default_seconds = max(seconds.values(), default=0.0) / _LEASE_FACTOR
        if len(self._downloading_members) - len(seconds) > _MAX_UNREPORTED_SHARE * len(self.strata):
            default_seconds = math.inf
        return sum(
            now < time + max(_MIN_LEASE_SECONDS, _LEASE_FACTOR * seconds.get(key, default_seconds))
            for key, time in self._downloading_members.items()
        )

    def estimate_prefetch_seconds(self, config: JobConfig, previous_seconds: float = 0.0) -> float:
        """`previous_seconds` is the result for the previous cohort, or 0."""
        distorted = self._find_distorted_members()
        reports = [status.report for key, status in self._statuses.items() if key not in distorted]
        min_speed = self.prefetch_size / previous_seconds if previous_seconds else 0.0
        if not self._has_refuted_speeds(min_speed):
            min_speed = 0.0
        speeds = [max(min_speed, report.download_bytes_per_second) for report in reports if report]
        return pipeline.estimate_prefetch_seconds(config, speeds, len(reports), self.prefetch_size)

    def _has_refuted_speeds(self, min_speed: float) -> bool:
        """Return whether most first reports below `min_speed` preceded a faster whole prefetch.

        A full link of the servers has then slowed them. The members that have left never correct
        theirs, and the round would wait for those (journal/opening-order.md).
        """
        statuses = [self._statuses[key] for key, x in self._first_speeds.items() if x < min_speed]
        reports = [status.report for status in statuses if status.has_prefetched and status.report]
        refuted_count = sum(report.download_bytes_per_second >= min_speed for report in reports)
        return refuted_count >= _MIN_REFUTED_SHARE * len(statuses)

    def list_members(self) -> list[Member]:
        """Return the members in the cohort's order."""
        return [
            Member(stratum, True, status.report)
            if (status := self._statuses.get(pseudonym))
            else Member(stratum)
            for pseudonym, stratum in self.strata.items()
        ]

    def list_timed_members(self) -> list[Member]:
        """Return the members from whose reports the round's budget is chosen."""
        distorted, members = self._find_distorted_members(), self.list_members()
        return [
            item for key, item in zip(self.strata, members, strict=True) if key not in distorted
        ]

    def _find_distorted_members(self) -> set[bytes]:
        """An impaired aggregator makes its members look slow, which would lengthen the round."""
        items = self._first_holders.items() if self.impaired_instances else ()
        members = {key for key, instance in items if instance in self.impaired_instances}
        return members if 2 * len(members) <= len(self._statuses) else set()


class CohortTracker:
    def __init__(self, view: ClusterView, transport: PeerTransport, job_id: str) -> None:
        self._view = view
        self._transport = transport
        self._job_id = job_id
        self._loop = asyncio.get_running_loop()
        # By round ID.
        self._cohorts: dict[int, TrackedCohort] = {}

    def discard_cohorts(self) -> None:
        self._cohorts.clear()

    def get_cohort(self, round_: Round) -> TrackedCohort | None:
        return self._cohorts.get(round_.round_id)

    async def load_cohort(self, round_: Round) -> TrackedCohort:
        if round_.round_id not in self._cohorts:
            cohort = await read_cohort(self._view, self._job_id, round_)
            self._cohorts.setdefault(round_.round_id, TrackedCohort(cohort))
        return self._cohorts[round_.round_id]

    async def collect_reports(self, job: Job) -> None:
        """Ask each aggregator what has changed in the invited rounds since its last reply."""
        live_ids = {r.round_id for r in self._view.snapshot.get_job(self._job_id).live_rounds}
        self._cohorts = {key: item for key, item in self._cohorts.items() if key in live_ids}
        cohorts = {round_.round_id: await self.load_cohort(round_) for round_ in job.invited_rounds}
        if not cohorts:
            return

        def create_request(node: Node) -> GetReadiness:
            sequences = {
                round_id: cohort.replies.get(node.instance, Readiness()).sequence
                for round_id, cohort in cohorts.items()
            }
            return GetReadiness(self._job_id, sequences)

        replies = await call_aggregators(self._view, self._transport, create_request)
        live_nodes, now = self._view.snapshot.live_nodes, self._loop.time()
        for instance, content in replies.items():
            for round_id, reply in _READINESS_DECODER.decode(content).items():
                cohorts[round_id].add_reply(instance, reply, now)
        for round_ in job.invited_rounds:
            cohort = cohorts[round_.round_id]
            cohort.impaired_instances |= self._view.snapshot.set_aside_instances
            cohort.update_active_count(replies.keys(), now)
            cohort.present_count = sum(
                reply.present_count for key, reply in cohort.replies.items() if key in live_nodes
            )
            # A device need not check in while it downloads, however long that takes.
            if self._view.clock.get_time() < round_.phase_started_at + job.config.deadline_seconds:
                cohort.present_count += cohort.count_downloading_members()
            is_absent = cohort.present_count < job.config.quorum
            cohort.absent_since = min(cohort.absent_since, now) if is_absent else math.inf
            cohort.present_since = math.inf if is_absent else min(cohort.present_since, now)

    def list_absent_rounds(self, timeout_seconds: float) -> list[int]:
        """Return the rounds that have had fewer present members than the quorum for this long."""
        start_time = self._loop.time() - timeout_seconds
        return [key for key, cohort in self._cohorts.items() if cohort.absent_since < start_time]


def _rank_status(status: MemberStatus) -> tuple[bool, bool]:
    return status.has_prefetched, status.report is not None
