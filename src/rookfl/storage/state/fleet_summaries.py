"""The stored sample of a job's check-ins, and the time that it covers (journal/fleet-sample.md)."""

import zlib
from collections.abc import Collection, Mapping

import msgspec
from msgspec import Struct, structs

from rookfl.core.quality import fleet_sample
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import CheckIn
from rookfl.storage.etcd.transactions import MetadataStore
from rookfl.storage.state.records import format_fleet_key, get_max_value_size

# MessagePack's header of a byte string.
_HEADER_SIZE = 5


class SampledCheckIn(Struct, frozen=True, array_like=True):
    """A device's last check-in, with only the fields that decide its groups and its route."""

    # On the cluster clock.
    checked_in_at: int
    # False if it named the job's entry job.
    names_job: bool
    request: CheckIn


class FleetSummary(Struct, frozen=True):
    # A restored or recreated job has another one.
    salt_digest: str
    # The cluster time up to which each check-in is either collected or in a gap.
    collected_at: float
    # The aggregators that were alive then.
    instances: tuple[str, ...]
    # Whether no check-in since the job's creation is missing.
    is_gapless: bool = False
    # The recent times from which no check-in is missing, oldest first.
    covered_intervals: tuple[tuple[float, float], ...] = ()
    # By rank, which is a keyed hash of the device's ID.
    check_ins: dict[int, SampledCheckIn] = {}

    def compute_missing_seconds(self, now: float) -> float:
        """Return for how long the leader must still collect until the summary covers a window."""
        if self.is_gapless and now <= self.collected_at:
            return 0.0
        window_seconds = fleet_sample.WINDOW_SECONDS
        # The last two windows must have one covered window. Covered time expires during the wait,
        # so their start must reach a time after which the uncovered time is at most one window.
        uncovered_seconds, end_time = window_seconds, now
        for start, end in reversed(self.covered_intervals):
            if (gap_seconds := max(0.0, round(end_time - end, 3))) > uncovered_seconds:
                break
            uncovered_seconds, end_time = uncovered_seconds - gap_seconds, start
        return max(0.0, round(end_time - uncovered_seconds - (now - 2 * window_seconds), 3))


def add_check_ins(
    summary: FleetSummary, samples: Collection[Mapping[int, SampledCheckIn]], min_time: float
) -> FleetSummary:
    """Each sample has its lowest ranks, so the lowest ranks of all are a uniform sample."""
    items = (item for sample in [summary.check_ins, *samples] for item in sample.items())
    # The sort is stable, so an aggregator's entry, which has the current attributes, wins a tie.
    latest = dict(sorted(items, key=lambda item: item[1].checked_in_at))
    recent = {rank: item for rank, item in latest.items() if item.checked_in_at >= min_time}
    return structs.replace(summary, check_ins=fleet_sample.select_lowest_ranks(recent))


def advance_summary(
    summary: FleetSummary, now: float, instances: Collection[str], is_covered: bool
) -> FleetSummary:
    """`is_covered` is true if every aggregator since `collected_at` has reported."""
    window_seconds = fleet_sample.WINDOW_SECONDS
    intervals = [item for item in summary.covered_intervals if item[1] > now - 2 * window_seconds]
    if is_covered:
        # An aggregator keeps a check-in for at least one window.
        start_time = max(summary.collected_at, now - window_seconds)
        if intervals and intervals[-1][1] == start_time:
            start_time = intervals.pop()[0]
        intervals.append((start_time, now))
    return structs.replace(
        summary,
        collected_at=now,
        instances=tuple(sorted(instances)),
        is_gapless=summary.is_gapless and is_covered,
        covered_intervals=tuple(intervals),
    )


def encode_summary(job_id: str, summary: FleetSummary) -> dict[str, bytes]:
    """Return the put of `summary`. Devices declare the values, so it may need a smaller sample."""
    key = format_fleet_key(job_id)
    max_size = get_max_value_size(key) - _HEADER_SIZE
    while len(content := zlib.compress(msgspec.msgpack.encode(summary))) > max_size:
        count = len(summary.check_ins) // 2
        check_ins = fleet_sample.select_lowest_ranks(summary.check_ins, count)
        summary = structs.replace(summary, check_ins=check_ins)
    return {key: content}


async def read_summary(store: MetadataStore, job: Job) -> FleetSummary | None:
    """A job has none after its restore or upgrade."""
    if (value := await store.read_value(format_fleet_key(job.job_id))) is None:
        return None
    content = zlib.decompress(msgspec.msgpack.decode(value, type=bytes))
    summary = msgspec.msgpack.decode(content, type=FleetSummary)
    return summary if summary.salt_digest == job.salt_digest else None
