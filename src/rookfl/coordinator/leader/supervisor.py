"""Schedules the steps of one job's driver, and turns their errors into the `blocked` state."""

import asyncio
import contextlib
import logging
import math

from msgspec import structs

from rookfl.coordinator.leader.driver import JobDriver
from rookfl.core.rounds import blocking
from rookfl.core.rounds.blocking import JobBlockedError
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.notifications import wait_for_event

logger = logging.getLogger(__name__)

_IDLE_POLL_SECONDS = 30.0
# In multiples of node_timeout_seconds. Requests fail for a shorter time during any failover.
_MAX_FAILURE_FACTOR = 2
_ABANDON_TIMEOUT_FACTOR = 30
_SLOW_STEP_FACTOR = 5


class JobSupervisor:
    """No error leaves `run`, so the failure of one job reaches no other."""

    def __init__(self, view: ClusterView, driver: JobDriver, job_id: str) -> None:
        self._view = view
        self._driver = driver
        self._job_id = job_id
        self._loop = asyncio.get_running_loop()
        self._woken = asyncio.Event()
        self._is_idle = False
        # The local time since which every step has failed although etcd was reachable.
        self._failing_since: float | None = None
        # The same for unexpected errors only. A wait, as for storage, is no evidence of a defect.
        self._defect_since: float | None = None
        self._step_started_at = math.inf

    @property
    def is_failing(self) -> bool:
        return self._failing_since is not None

    @property
    def is_slow(self) -> bool:
        """A store fails only after several timeouts in a row."""
        seconds = self._loop.time() - self._step_started_at
        return seconds > _SLOW_STEP_FACTOR * self._view.timeout_seconds

    def wake(self) -> None:
        self._woken.set()

    def wake_if_idle(self) -> None:
        if self._is_idle:
            self.wake()

    async def run(self) -> None:
        with contextlib.closing(self._driver):
            while job := self._view.snapshot.jobs.get(self._job_id):
                self._woken.clear()
                snapshot, started_at = self._view.snapshot, self._loop.time()
                try:
                    await self._run_step(snapshot, job)
                except Exception as error:
                    if self._job_id in self._view.snapshot.jobs:
                        await self._handle_error(snapshot, job, error, started_at)

    async def _run_step(self, snapshot: Snapshot, job: Job) -> None:
        self._view.check_connection()
        self._step_started_at = self._loop.time()
        try:
            await self._driver.run_step(snapshot, job)
        finally:
            self._step_started_at = math.inf
        self._failing_since = self._defect_since = None
        if self._has_changed(job):
            return
        reason = blocking.find_persistent_reason(
            job.blocked_reason,
            job.ended_rounds,
            snapshot.get_job_failures(job.job_id),
            len(snapshot.get_ready_aggregators(job.job_id)),
        )
        await self._store_reason(snapshot, job, reason)
        await self._wait_for_next_step(snapshot, job)

    async def _wait_for_next_step(self, snapshot: Snapshot, job: Job) -> None:
        poll_seconds = min(self._driver.get_poll_seconds(snapshot, job), self._view.poll_seconds)
        self._is_idle = poll_seconds == self._view.poll_seconds and self._driver.is_idle(job)
        if self._is_idle:
            self._driver.close()
        await wait_for_event(self._woken, _IDLE_POLL_SECONDS if self._is_idle else poll_seconds)
        self._is_idle = False

    async def _handle_error(
        self, snapshot: Snapshot, job: Job, error: Exception, started_at: float
    ) -> None:
        view, is_unavailable = self._view, isinstance(error, UnavailableError)
        is_expected = is_unavailable or isinstance(error, JobBlockedError)
        self._driver.discard_observations()
        is_new_defect = not is_expected and self._defect_since is None
        self._defect_since = None if is_expected else self._defect_since or started_at
        if is_unavailable and not view.is_connected:
            self._failing_since = None
            await wait_for_event(view.events.changed, view.timeout_seconds)
            return
        reason = _describe_error(job, error)
        if self._failing_since is None or is_new_defect:
            self._failing_since = started_at
            level = logging.WARNING if is_expected else logging.ERROR
            logger.log(level, "job %s: %s", job.job_id, reason, exc_info=not is_expected)
        failing_seconds = self._loop.time() - self._failing_since
        is_persistent = failing_seconds > _MAX_FAILURE_FACTOR * view.timeout_seconds
        defect_seconds = self._loop.time() - self._defect_since if self._defect_since else 0.0
        with isolate_errors(f"blocking job {job.job_id}"), contextlib.suppress(UnavailableError):
            if job.active_round and defect_seconds > _ABANDON_TIMEOUT_FACTOR * view.timeout_seconds:
                # The round's own data or settings may cause the error.
                await self._driver.writer.fail_round(snapshot, job, job.active_round, reason)
            elif is_persistent or not is_unavailable:
                await self._store_reason(snapshot, job, reason)
        if not self._has_changed(job):
            self._woken.clear()
            # It counts from the attempt's start, so a request that timed out is repeated at once.
            retry_at = started_at + blocking.get_retry_seconds(failing_seconds)
            await wait_for_event(self._woken, retry_at - self._loop.time())

    async def _store_reason(self, snapshot: Snapshot, job: Job, reason: str | None) -> None:
        if reason != job.blocked_reason:
            await self._driver.writer.commit_job(
                snapshot, structs.replace(job, blocked_reason=reason)
            )

    def _has_changed(self, job: Job) -> bool:
        """Return whether the stored job differs from `job` in more than its `blocked_reason`."""
        stored = self._view.snapshot.jobs.get(self._job_id)
        if stored is job:
            return False
        return stored is None or structs.replace(stored, blocked_reason=job.blocked_reason) != job


def _describe_error(job: Job, error: Exception) -> str:
    if isinstance(error, JobBlockedError):
        return blocking.format_reason(str(error))
    cause = repr(error)
    if isinstance(error, UnavailableError):
        cause = error.detail or error.message
    round_ = next(iter(job.live_rounds), job.selecting_round)
    prefix = f"the {round_.phase} round cannot proceed: " if round_ else ""
    return blocking.format_reason(prefix + cause)
