"""A uniform sample of the distinct devices that have recently checked in at each job."""

import heapq
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.checkin.routing import matches_check_in
from rookfl.core.devices.selection import hash_device
from rookfl.core.quality.census import CENSUS_SAMPLE_SIZE
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import get_return_seconds, list_routed_jobs
from rookfl.protocol.device import CheckIn
from rookfl.storage.state.view import ClusterView

# A device counts for one to two epochs. This exceeds the delay of one that no job can use.
MIN_EPOCH_SECONDS = 1200.0
_RANK_SIZE = 6
_MIN_TARGETED_COUNT = CENSUS_SAMPLE_SIZE // 4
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
    def __init__(self, view: ClusterView, caches: JobCaches) -> None:
        self._view = view
        self._caches = caches
        # By job ID: the previous epoch, if any, and the current one.
        self._epochs: dict[str, list[_Epoch]] = {}
        # By job ID and rank: the entries that the other aggregators lack.
        self._changes: dict[tuple[str, int], CensusRow] = {}
        view.events.job_listeners.append(self._discard_deleted_job)

    def record_check_in(self, job_id: str, entry_id: str, device_id: str, request: CheckIn) -> None:
        if job := self._view.snapshot.jobs.get(job_id):
            now = self._view.clock.get_time()
            # A routed device has the same rank in both of its jobs.
            key = self._caches.get_job_key(self._view.snapshot.jobs.get(entry_id, job))
            digest = hash_device(key, b"census", 0, device_id)
            epoch, rank = self._rotate_epochs(job, now)[-1], int.from_bytes(digest[:_RANK_SIZE])
            if not epoch.is_sampled(rank):
                return
            entry = CensusEntry(now, entry_id, device_id, msgspec.msgpack.encode(request))
            previous, jobs = epoch.entries.get(rank), self._view.snapshot.jobs.values()
            epoch.add_entry(rank, entry)
            if previous is None or not _has_same_groups(previous.request, request, jobs):
                self._changes[job_id, rank] = CensusRow(job_id, job.generation, rank, entry)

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

    def get_fleet(self, job: Job) -> dict[int, CensusEntry]:
        """Like `get_entries`, but with the devices that their next check-in routes to `job`."""
        entries, targeting = self.get_entries(job), job.targeting
        if not (targeting and (entry := self._view.snapshot.jobs.get(targeting.entry_job or ""))):
            return entries
        shared = self.get_entries(entry)
        targeted = {
            rank: item
            for rank, item in shared.items()
            if item.request.routed_round_ids is not None
            and matches_check_in(targeting, item.device_id, item.request)
        }
        if len(shared) == CENSUS_SAMPLE_SIZE and len(targeted) >= _MIN_TARGETED_COUNT:
            # Higher ranks are known only for the devices that have been routed already.
            max_rank = max(shared)
            entries = {rank: item for rank, item in entries.items() if rank <= max_rank}
        return entries | targeted

    def get_entries(self, job: Job) -> dict[int, CensusEntry]:
        """Return the sampled devices by rank."""
        epochs = self._rotate_epochs(job, self._view.clock.get_time())
        entries = {rank: entry for epoch in epochs for rank, entry in epoch.entries.items()}
        return {rank: entries[rank] for rank in sorted(entries)[:CENSUS_SAMPLE_SIZE]}

    def list_scaled_ranks(self, job: Job) -> list[float]:
        return [rank / 2 ** (8 * _RANK_SIZE) for rank in self.get_entries(job)]

    def _rotate_epochs(self, job: Job, now: float) -> list[_Epoch]:
        epochs = self._epochs.get(job.job_id, [])
        if not epochs or now >= epochs[-1].end_time:
            routed_jobs = list_routed_jobs(self._view.snapshot.jobs.values(), job.job_id)
            seconds = max(MIN_EPOCH_SECONDS, get_return_seconds(job, routed_jobs))
            previous = [epoch for epoch in epochs[-1:] if now < epoch.end_time + seconds]
            start_time = previous[0].end_time if previous else now
            epochs = self._epochs[job.job_id] = [
                *previous,
                _Epoch(start_time, start_time + seconds),
            ]
        return epochs

    def _discard_deleted_job(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if job is None or (before and before.salt != job.salt):
            self._epochs.pop(job_id, None)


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
