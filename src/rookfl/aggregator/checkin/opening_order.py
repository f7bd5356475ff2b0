"""The order of the replies to held members when a round opens (journal/opening-order.md).

All of them resume at once, which would block the event loop while other aggregators wait for its
differences. The round then waits longest for the members on slow links.
"""

import asyncio
import bisect
import contextlib
import math

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.checkin.downloads import estimate_prefetch_slack
from rookfl.aggregator.downloads.differences import DifferenceService
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds.downloads import has_differences
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import CheckIn
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import run_to_completion, start_task

# Members per iteration of the event loop, or about 2 ms of work.
_BATCH_SIZE = 8
# After this long, the members whose files are ready no longer wait for the other files.
_PREPARATION_TIMEOUT_SECONDS = 0.5
# Nearly all downloads of an opening start within this part of the span of its assignments.
_BURST_FRACTION = 2 / 3

# A member's rank, which is its download speed, and the future that releases it.
_Waiter = tuple[float, asyncio.Future[None]]


class OpeningOrder:
    def __init__(
        self, view: ClusterView, caches: JobCaches, differences: DifferenceService
    ) -> None:
        self._view = view
        self._caches = caches
        self._differences = differences
        # By job ID, while its members are being released.
        self._releases: dict[str, tuple[list[_Waiter], asyncio.Task[None]]] = {}

    async def wait_for_assignment(self, job_id: str, round_id: int, request: CheckIn) -> None:
        """Call after a member's hold. It returns at once unless `round_id` has opened."""
        job = self._view.snapshot.jobs.get(job_id)
        if not (job and job.active_round and job.active_round.round_id == round_id):
            return
        speed = request.ready.download_bytes_per_second if request.ready else 0.0
        await self._wait_for_release(job, speed)

    async def wait_for_receipt(self, job_id: str, round_id: int) -> None:
        """A publication answers the last round's held uploads, for which no round waits."""
        job = self._view.snapshot.jobs.get(job_id)
        if job and job.has_round_ended(round_id):
            await self._wait_for_release(job, math.inf)

    async def wait_for_prefetch(self, job: Job, round_: Round, request: CheckIn) -> None:
        """Let the open round's downloads go first, for up to half of the member's spare time."""
        active = job.active_round
        if not (active and active.phase is Phase.OPEN and active.budget):
            return
        member_count = count_shard_members(self._view.snapshot, job.job_id, active)
        span_seconds = active.budget.get_start_seconds(0, member_count)
        age_seconds = self._view.clock.get_time() - active.opened_at
        if (seconds := _BURST_FRACTION * span_seconds - age_seconds) > 0:
            slack_seconds = estimate_prefetch_slack(job, round_, request) - age_seconds
            await asyncio.sleep(min(seconds, slack_seconds / 2))

    async def _wait_for_release(self, job: Job, rank: float) -> None:
        if job.job_id not in self._releases:
            self._releases[job.job_id] = [], start_task(self._release_members(job))
        future = asyncio.get_running_loop().create_future()
        bisect.insort(self._releases[job.job_id][0], (rank, future), key=lambda waiter: waiter[0])
        await future

    async def _release_members(self, job: Job) -> None:
        waiters, _ = self._releases[job.job_id]
        try:
            # Each member's own request reports the error.
            with contextlib.suppress(TimeoutError, ProtocolError):
                async with asyncio.timeout(_PREPARATION_TIMEOUT_SECONDS):
                    await run_to_completion(self._prepare_round(job))
            while waiters:
                _release_first(waiters, _BATCH_SIZE)
                await asyncio.sleep(0)
        finally:
            del self._releases[job.job_id]
            _release_first(waiters, len(waiters))

    async def _prepare_round(self, job: Job) -> None:
        if (round_ := job.active_round) is None or round_.phase is not Phase.OPEN:
            return
        await self._caches.rounds.load_round(job.job_id, round_.round_id)
        if round_.evaluation_id is None and has_differences(job.config):
            await self._differences.prepare_files(job)


def count_shard_members(snapshot: Snapshot, job_id: str, active: Round) -> float:
    return active.invited_count / max(1, len(snapshot.shard_heads.get(job_id, ())))


def _release_first(waiters: list[_Waiter], count: int) -> None:
    for _, future in waiters[:count]:
        if not future.done():
            future.set_result(None)
    del waiters[:count]
