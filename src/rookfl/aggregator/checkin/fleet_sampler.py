"""A uniform sample of the distinct devices that have recently checked in at each job."""

import heapq
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from rookfl.aggregator.caches import JobCaches
from rookfl.core.devices.selection import hash_device
from rookfl.core.quality import fleet_sample
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import get_return_seconds, list_routed_jobs
from rookfl.node.routing import JobRouter, can_be_routed
from rookfl.protocol.device import (
    MASKED_ENCODING,
    MASKED_EXACT_ENCODING,
    MASKED_SCORES_ENCODING,
    CheckIn,
)
from rookfl.storage.state.fleet_summaries import SampledCheckIn
from rookfl.storage.state.view import ClusterView

_REQUEST_DECODER = msgspec.msgpack.Decoder(CheckIn)
_ROUTING_ENCODINGS = (MASKED_ENCODING, MASKED_EXACT_ENCODING, MASKED_SCORES_ENCODING)


class _Entry(NamedTuple):
    checked_in_at: float
    names_job: bool
    # A later setting may name any attribute. Decoded, they take up to 20 times the memory.
    encoded_request: bytes


@dataclass
class _Epoch:
    """Keeps the devices with the lowest ranks, however often each checks in."""

    # On the cluster clock.
    end_time: float
    entries: dict[int, _Entry] = field(default_factory=dict)
    # A heap.
    negated_ranks: list[int] = field(default_factory=list)

    def is_sampled(self, rank: int) -> bool:
        return len(self.entries) < fleet_sample.SAMPLE_SIZE or rank <= -self.negated_ranks[0]

    def add_entry(self, rank: int, entry: _Entry) -> None:
        if rank not in self.entries:
            if len(self.entries) < fleet_sample.SAMPLE_SIZE:
                heapq.heappush(self.negated_ranks, -rank)
            else:
                del self.entries[-heapq.heapreplace(self.negated_ranks, -rank)]
        self.entries[rank] = entry


class FleetSampler:
    """The leader collects the samples, so a check-in waits for no other node."""

    def __init__(self, view: ClusterView, caches: JobCaches, router: JobRouter) -> None:
        self._view = view
        self._caches = caches
        self._router = router
        # By job ID: the previous epoch, if any, and the current one.
        self._epochs: dict[str, list[_Epoch]] = {}
        view.events.job_listeners.append(self._discard_deleted_job)

    def record_check_in(self, job_id: str, device_id: str, request: CheckIn) -> None:
        """Add the device to the job that it names, and to each route whose conditions it meets."""
        jobs = self._view.snapshot.jobs
        if (named_job := jobs.get(job_id)) is None:
            return
        digest = hash_device(self._caches.get_job_key(named_job), b"fleet", 0, device_id)
        rank, now = int.from_bytes(digest[: fleet_sample.RANK_SIZE]), self._view.clock.get_time()
        routed_ids = self._router.list_routed_job_ids(job_id)
        for job in filter(None, [named_job, *map(jobs.get, routed_ids)]):
            epoch, names_job = self._rotate_epochs(job, now)[-1], job is named_job
            if epoch.is_sampled(rank) and (names_job or can_be_routed(job, request)):
                epoch.add_entry(rank, _Entry(now, names_job, msgspec.msgpack.encode(request)))

    def list_job_ids(self) -> list[str]:
        jobs = filter(None, map(self._view.snapshot.jobs.get, list(self._epochs)))
        return [job.job_id for job in jobs if any(e.entries for e in self._get_epochs(job))]

    def report_check_ins(
        self, job_id: str, salt_digest: str, attribute_names: Collection[str]
    ) -> dict[int, SampledCheckIn]:
        job = self._view.snapshot.jobs.get(job_id)
        if job is None or job.salt_digest != salt_digest:
            return {}
        return {
            rank: SampledCheckIn(int(time), names_job, _decode_profile(content, attribute_names))
            for rank, (time, names_job, content) in self._get_entries(job).items()
        }

    def report_ranks(self, job_id: str, start_time: float | None) -> Collection[float]:
        """Return the reply to `GetFleetRanks`."""
        entries = self._get_entries(self._view.snapshot.get_job(job_id))
        ranks = {
            rank / fleet_sample.RANK_COUNT: entry.checked_in_at >= (start_time or 0.0)
            for rank, entry in entries.items()
        }
        return list(ranks) if start_time is None else ranks

    def _get_entries(self, job: Job) -> dict[int, _Entry]:
        items = (item for epoch in self._get_epochs(job) for item in epoch.entries.items())
        return fleet_sample.select_lowest_ranks(dict(items))

    def _get_epochs(self, job: Job) -> list[_Epoch]:
        return self._rotate_epochs(job, self._view.clock.get_time())

    def _rotate_epochs(self, job: Job, now: float) -> list[_Epoch]:
        """A device counts for one to two epochs."""
        epochs = self._epochs.get(job.job_id, [])
        if not epochs or now >= epochs[-1].end_time:
            routed_jobs = list_routed_jobs(self._view.snapshot.jobs.values(), job.job_id)
            seconds = max(fleet_sample.WINDOW_SECONDS, get_return_seconds(job, routed_jobs))
            previous = [epoch for epoch in epochs[-1:] if now < epoch.end_time + seconds]
            end_time = (previous[0].end_time if previous else now) + seconds
            epochs = self._epochs[job.job_id] = [*previous, _Epoch(end_time)]
        return epochs

    def _discard_deleted_job(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if job is None or (before and before.salt != job.salt):
            self._epochs.pop(job_id, None)


def _decode_profile(content: bytes, attribute_names: Collection[str]) -> CheckIn:
    """Drop the device's progress, and the attributes that no setting names."""
    request = _REQUEST_DECODER.decode(content)
    attributes = request.attributes or {}
    return CheckIn(
        request.locale,
        request.link_class,
        encodings=tuple(name for name in _ROUTING_ENCODINGS if name in request.encodings),
        attributes={name: attributes[name] for name in attribute_names if name in attributes},
        can_evaluate=request.can_evaluate,
        app_version=request.app_version,
        routed_round_ids=None if request.routed_round_ids is None else {},
    )
