"""A uniform sample of the distinct devices that have recently checked in at each job."""

import heapq
import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.checkin.census_backlog import CensusBacklog
from rookfl.aggregator.checkin.routing import matches_check_in
from rookfl.core.devices.selection import hash_device
from rookfl.core.formats import get_format_rules
from rookfl.core.quality.census import CENSUS_SAMPLE_SIZE
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import get_return_seconds, list_routed_jobs
from rookfl.protocol.device import CheckIn
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

# A device counts for one to two epochs. This exceeds the delay of one that no job can use.
MIN_EPOCH_SECONDS = 1200.0
# A device's first check-in of each such interval is replicated. Every epoch consists of whole
# intervals, so the copy expires when one of the device's last check-in would.
_REFRESH_SECONDS = 60.0
_RANK_SIZE = 6
_RANK_COUNT = 1 << 8 * _RANK_SIZE
_REQUEST_DECODER = msgspec.msgpack.Decoder(CheckIn)


class CensusEntry(NamedTuple):
    """A device's last check-in, which named the job `entry_id`."""

    checked_in_at: float
    entry_id: str
    device_id: str
    # A later setting may name any attribute. Decoded, they take up to 20 times the memory.
    encoded_request: bytes

    @property
    def request(self) -> CheckIn:
        return _REQUEST_DECODER.decode(self.encoded_request)


class CensusRow(NamedTuple):
    job_id: str
    generation: int
    rank: int
    entry: CensusEntry


@dataclass
class _Epoch:
    """Keeps the devices with the lowest ranks, however often each checks in."""

    # On the cluster clock.
    start_time: float
    end_time: float
    entries: dict[int, CensusEntry] = field(default_factory=dict)
    # A heap.
    negated_ranks: list[int] = field(default_factory=list)

    def is_sampled(self, rank: int) -> bool:
        return len(self.entries) < CENSUS_SAMPLE_SIZE or rank <= -self.negated_ranks[0]

    def add_entry(self, rank: int, entry: CensusEntry) -> None:
        if not self.is_sampled(rank):
            return
        if rank not in self.entries:
            if len(self.entries) < CENSUS_SAMPLE_SIZE:
                heapq.heappush(self.negated_ranks, -rank)
            else:
                del self.entries[-heapq.heapreplace(self.negated_ranks, -rank)]
        self.entries[rank] = entry


class FleetCensus:
    def __init__(self, view: ClusterView, caches: JobCaches, backlog: CensusBacklog) -> None:
        self._view = view
        self._caches = caches
        self._backlog = backlog
        # By job ID: the previous epoch, if any, and the current one.
        self._epochs: dict[str, list[_Epoch]] = {}
        # By job ID and rank: the entries that the other aggregators lack.
        self._changes: dict[tuple[str, int], CensusRow] = {}
        # By job ID: when the last entries expire that this process may lack.
        self.completion_times: dict[str, float] = {}
        self._is_replicated = False
        view.events.job_listeners.append(self._discard_deleted_job)
        view.events.listeners.append(self._mark_incomplete_jobs)

    def record_check_in(self, job_id: str, entry_id: str, device_id: str, request: CheckIn) -> bool:
        """Return whether the check-in adds a device to the epoch, or changes its groups."""
        if job := self._view.snapshot.jobs.get(job_id):
            now = self._view.clock.get_time()
            # A routed device has the same rank in both of its jobs.
            key = self._caches.get_job_key(self._view.snapshot.jobs.get(entry_id, job))
            digest = hash_device(key, b"census", 0, device_id)
            epoch, rank = self._rotate_epochs(job, now)[-1], int.from_bytes(digest[:_RANK_SIZE])
            if not epoch.is_sampled(rank):
                return False
            entry = CensusEntry(now, entry_id, device_id, msgspec.msgpack.encode(request))
            previous, jobs = epoch.entries.get(rank), self._view.snapshot.jobs.values()
            epoch.add_entry(rank, entry)
            is_new = previous is None or not _has_same_groups(previous.request, request, jobs)
            if is_new or (previous and previous.checked_in_at < _get_interval_start(now)):
                self._changes[job_id, rank] = CensusRow(job_id, job.generation, rank, entry)
                self._backlog.record_change(job_id, now + epoch.end_time - epoch.start_time)
            return is_new
        return False

    def is_complete(self, job_id: str) -> bool:
        """Return whether this process has all check-ins that `get_fleet` reads for the job."""
        job, now = self._view.snapshot.jobs.get(job_id), self._view.clock.get_time()
        entry_id = job.targeting.entry_job if job and job.targeting else None
        return all(now >= self.completion_times.get(key, 0.0) for key in (job_id, entry_id) if key)

    def merge_completion_times(self, times: Mapping[str, float]) -> None:
        """Call after merging all rows of the aggregator whose `completion_times` are `times`."""
        self.completion_times = {
            job_id: min(time, times[job_id])
            for job_id, time in self.completion_times.items()
            if job_id in times
        }

    def take_changes(self) -> list[CensusRow]:
        changes, self._changes = self._changes, {}
        return list(changes.values())

    def iterate_rows(self) -> Iterator[CensusRow]:
        for job_id in list(self._epochs):
            if job := self._view.snapshot.jobs.get(job_id):
                for rank, entry in self.get_entries(job).items():
                    yield CensusRow(job_id, job.generation, rank, entry)

    def merge_row(self, row: CensusRow) -> None:
        """Add another aggregator's entry to the epoch of its check-in, unless it is outdated."""
        job, time = self._view.snapshot.jobs.get(row.job_id), row.entry.checked_in_at
        if job is None or job.generation != row.generation:
            return
        epochs = self._rotate_epochs(job, self._view.clock.get_time())
        current = epochs[-1]
        if len(epochs) == 1:
            epochs.insert(0, _Epoch(2 * current.start_time - current.end_time, current.start_time))
        known = (epoch.entries[row.rank] for epoch in epochs if row.rank in epoch.entries)
        if time >= epochs[0].start_time and all(item.checked_in_at < time for item in known):
            epochs[time >= current.start_time].add_entry(row.rank, row.entry)

    def get_fleet(self, job: Job) -> dict[int, tuple[CensusEntry, float]]:
        """Like `get_entries`, but with the devices that their next check-in routes to `job`.

        Only the entry job has sampled those, so their weight compensates for its lower rate.
        """
        entries, targeting = self.get_entries(job), job.targeting
        if not (targeting and (entry := self._view.snapshot.jobs.get(targeting.entry_job or ""))):
            return {rank: (item, 1.0) for rank, item in entries.items()}
        shared = self.get_entries(entry)
        targeted = {
            rank: item
            for rank, item in shared.items()
            if item.request.routed_round_ids is not None
            and matches_check_in(targeting, item.device_id, item.request)
        }
        fleet = _truncate_sample(entries | targeted)
        weight = max(1.0, _compute_sampling_rate(fleet) / _compute_sampling_rate(shared))
        return {rank: (item, 1.0 if rank in entries else weight) for rank, item in fleet.items()}

    def get_entries(self, job: Job) -> dict[int, CensusEntry]:
        """Return the sampled devices by rank."""
        epochs = self._rotate_epochs(job, self._view.clock.get_time())
        entries = {rank: entry for epoch in epochs for rank, entry in epoch.entries.items()}
        return _truncate_sample(entries)

    def list_scaled_ranks(self, job: Job) -> list[float]:
        return [rank / _RANK_COUNT for rank in self.get_entries(job)]

    def _rotate_epochs(self, job: Job, now: float) -> list[_Epoch]:
        epochs = self._epochs.get(job.job_id, [])
        if not epochs or now >= epochs[-1].end_time:
            seconds = _compute_epoch_seconds(job, self._view.snapshot.jobs.values())
            previous = [epoch for epoch in epochs[-1:] if now < epoch.end_time + seconds]
            start_time = previous[0].end_time if previous else _get_interval_start(now)
            epochs = self._epochs[job.job_id] = [
                *previous,
                _Epoch(start_time, start_time + seconds),
            ]
        return epochs

    def _mark_incomplete_jobs(self, snapshot: Snapshot) -> None:
        """This process lacks the check-ins from before its first snapshot of format 5."""
        was_replicated = self._is_replicated
        rules = get_format_rules(snapshot.format_version)
        self._is_replicated = rules.reports_absences or not snapshot.heartbeats
        if was_replicated or not self._is_replicated:
            return
        targeted_jobs = [job for job in snapshot.jobs.values() if job.targeting]
        had_aggregator = any(node.role == "aggregator" for node in snapshot.nodes.values())
        self.completion_times = {
            job_id: self._view.clock.get_time() + _compute_epoch_seconds(job, targeted_jobs)
            for job_id, job in snapshot.jobs.items()
            if had_aggregator or job.last_used_round_id
        }

    def _discard_deleted_job(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if job is None or (before and before.salt != job.salt):
            self._epochs.pop(job_id, None)
            self.completion_times.pop(job_id, None)


def _truncate_sample(entries: Mapping[int, CensusEntry]) -> dict[int, CensusEntry]:
    return {rank: entries[rank] for rank in sorted(entries)[:CENSUS_SAMPLE_SIZE]}


def _compute_sampling_rate(sample: Mapping[int, CensusEntry]) -> float:
    return max(sample) / _RANK_COUNT if len(sample) == CENSUS_SAMPLE_SIZE else 1.0


def _compute_epoch_seconds(job: Job, jobs: Iterable[Job]) -> float:
    seconds = max(MIN_EPOCH_SECONDS, get_return_seconds(job, list_routed_jobs(jobs, job.job_id)))
    return _REFRESH_SECONDS * math.ceil(seconds / _REFRESH_SECONDS)


def _get_interval_start(time: float) -> float:
    return time - time % _REFRESH_SECONDS


def _has_same_groups(first: CheckIn, second: CheckIn, jobs: Iterable[Job]) -> bool:
    """Compare the fields that decide a device's groups under the settings of `jobs`."""
    names: list[str] = []
    if first.attributes != second.attributes:
        for job in jobs:
            names += job.config.stratum_attributes
            names += job.targeting.attributes if job.targeting else ()
    return _get_profile(first, names) == _get_profile(second, names)


def _get_profile(request: CheckIn, attribute_names: list[str]) -> tuple[object, ...]:
    values = map((request.attributes or {}).get, attribute_names)
    capabilities = request.can_evaluate, request.encodings, request.routed_round_ids is None
    return request.locale, request.link_class, request.app_version, *capabilities, *values
