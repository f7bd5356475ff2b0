"""The copy and the difference that a member downloads, before and after its round opens."""

import math

from rookfl.aggregator.downloads.derivation import FAR, NEAR, VARIANTS, Copy
from rookfl.aggregator.downloads.differences import DifferenceService
from rookfl.core.placement.prefetch_schedule import PrefetchSchedule
from rookfl.core.records.health import NodeHealth
from rookfl.core.records.rounds import Round
from rookfl.core.rounds import downloads, pipeline
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import DIFFERENCE_ENCODING, CheckIn, ModelVersion
from rookfl.storage.state.view import ClusterView

_REQUIRED_ENCODINGS = frozenset(["int8", DIFFERENCE_ENCODING])


class MemberDownloads:
    """Call the `describe_` methods only if `uses_differences`."""

    def __init__(self, view: ClusterView, differences: DifferenceService) -> None:
        self._view = view
        self._differences = differences
        self._schedule = PrefetchSchedule()

    def reserve_prefetch(self, pseudonym: bytes, prefetch: ModelVersion) -> float:
        """Return the seconds for which a member must delay the start of `prefetch`."""
        if (health := self._advance_schedule()) is None:
            return 0.0
        count = self._view.snapshot.host_aggregator_counts[self._view.node.host]
        size = (prefetch.difference or prefetch).size
        return self._schedule.reserve_start(pseudonym, size, health.send_capacity / max(1, count))

    def _advance_schedule(self) -> NodeHealth | None:
        """Return None unless this host's link was recently full."""
        health = self._view.status.health
        if not (health and health.send_capacity):
            return None
        self._schedule.advance_clock(health.is_link_full, self._view.clock.get_time())
        return health

    async def describe_copy(
        self, job: Job, pseudonym: bytes, request: CheckIn
    ) -> ModelVersion | None:
        """Return the copy that the member trains in a round on `job.latest`."""
        base = await self._find_base(job, pseudonym, request)
        return await self._differences.describe_copy(job, _select_variant(pseudonym), base)

    async def describe_prefetch(
        self, job: Job, round_: Round, pseudonym: bytes, request: CheckIn
    ) -> ModelVersion | None:
        """The more steps precede the member's round, the less precision is of use."""
        base = await self._find_base(job, pseudonym, request)
        lead = _count_earlier_rounds(job, round_)
        preview = NEAR if base or _needs_near_preview(job, request) else FAR
        kind = (_select_variant(pseudonym), preview, FAR)[min(lead, 2)]
        return await self._differences.describe_copy(job, kind, base)

    async def needs_catch_up(self, job: Job, round_: Round, request: CheckIn) -> bool:
        """Return whether the member should replace its file by the latest near preview."""
        if not (job.active_round and _count_earlier_rounds(job, round_) == 1):
            return False
        # A catch-up sends more bytes than it saves at the opening.
        health = self._advance_schedule()
        if health and (health.is_link_full or self._schedule.has_backlog()):
            return False
        elapsed_seconds = self._view.clock.get_time() - job.active_round.opened_at
        if not is_catch_up_useful(job, round_, request, elapsed_seconds):
            return False
        base = await self._differences.find_copy(job, request.prefetched_digest)
        return base is not None and (base.record.version < job.latest.version or base.kind == FAR)

    async def _find_base(self, job: Job, pseudonym: bytes, request: CheckIn) -> Copy | None:
        variants = [_select_variant(pseudonym)]
        return await self._differences.find_copy(job, request.prefetched_digest, variants)


def uses_differences(job: Job, round_: Round, request: CheckIn) -> bool:
    """An evaluation scores plain copies."""
    return (
        round_.evaluation_id is None
        and downloads.has_differences(job.config)
        and _REQUIRED_ENCODINGS.issubset(request.encodings)
    )


def is_catch_up_useful(
    job: Job, round_: Round, request: CheckIn, elapsed_seconds: float = -math.inf
) -> bool:
    """`elapsed_seconds` is the age of the round before `round_`. By default, it has not opened."""
    if not (request.ready and request.prefetched_digest and uses_differences(job, round_, request)):
        return False
    seconds, speed = pipeline.estimate_round_seconds(job), request.ready.download_bytes_per_second
    return downloads.is_catch_up_useful(
        job.latest.model_size, speed, seconds, seconds - elapsed_seconds
    )


def estimate_prefetch_size(
    job: Job, round_: Round, request: CheckIn, prefetch: ModelVersion
) -> int:
    """Return the bytes that a slow member needs before its round opens."""
    if prefetch.difference is None:
        return prefetch.size
    size, lead = prefetch.difference.size, _count_earlier_rounds(job, round_)
    if lead == 1 and not _needs_near_preview(job, request):
        return size + downloads.estimate_refinement_size(job.latest.model_size)
    return size + (downloads.estimate_catch_up_size(job.latest.model_size) if lead > 1 else 0)


def estimate_prefetch_slack(job: Job, round_: Round, request: CheckIn) -> float:
    """Return the latest age of the open round at which the member's prefetch could start."""
    speed: float = downloads.MIN_CLASS_SPEEDS[request.link_class]
    if request.ready:
        speed = request.ready.download_bytes_per_second
    if not (speed and job.ended_rounds):
        return 0.0
    size = job.latest.model_size
    if uses_differences(job, round_, request):
        # The estimate is half of a catch-up's bytes. No preview exceeds the int8 copy.
        catch_up_size = 2 * downloads.estimate_catch_up_size(size)
        size = catch_up_size if request.prefetched_digest else size // 4
    return _count_earlier_rounds(job, round_) * pipeline.estimate_round_seconds(job) - size / speed


def _needs_near_preview(job: Job, request: CheckIn) -> bool:
    """No speed is measured yet. A member whose `link_class` is too high catches up later."""
    speed = downloads.MIN_CLASS_SPEEDS[request.link_class]
    if not (speed and job.ended_rounds):
        return True
    seconds = pipeline.estimate_round_seconds(job)
    return downloads.is_catch_up_useful(job.latest.model_size, speed, seconds, math.inf)


def _count_earlier_rounds(job: Job, round_: Round) -> int:
    """Return how many versions may be published before `round_` opens."""
    return sum(r.evaluation_id is None and r.round_id < round_.round_id for r in job.live_rounds)


def _select_variant(pseudonym: bytes) -> str:
    """A pseudonym is a keyed hash, so the variants are equally common in every stratum."""
    return VARIANTS[int.from_bytes(pseudonym) % len(VARIANTS)]
