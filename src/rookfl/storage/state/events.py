"""Tells a node's components of each new snapshot."""

import contextlib
import logging
from collections.abc import Callable, Iterator

from rookfl.core.rounds.jobs import Job
from rookfl.storage.state.snapshot import Snapshot
from rookfl.system.notifications import Signal

logger = logging.getLogger(__name__)

# Receives a job's ID, and its record before and after a change. None is a job that does not exist
# or that is in `Snapshot.unreadable_jobs`.
JobListener = Callable[[str, Job | None, Job | None], None]


class SnapshotEvents:
    """Listeners are called synchronously, before any task that waits for `changed` resumes."""

    def __init__(self) -> None:
        # Fires after every change and every transaction, also after one that failed.
        self.changed = Signal()
        # These run several times a second, so they must not iterate over all jobs.
        self.listeners: list[Callable[[Snapshot], None]] = []
        self.job_listeners: list[JobListener] = []
        self.disconnection_listeners: list[Callable[[], None]] = []

    def publish_snapshot(self, previous: Snapshot, snapshot: Snapshot, is_foreign: bool) -> None:
        """`is_foreign` skips `listeners`: only jobs without work for this node have changed."""
        for job_id in snapshot.changed_job_ids:
            before, after = previous.jobs.get(job_id), snapshot.jobs.get(job_id)
            if before and after and before.salt != after.salt:
                # The job was deleted and created again between two reads.
                self._publish_job(job_id, before, None)
                before = None
            if before is not after:
                self._publish_job(job_id, before, after)
        for listener in [] if is_foreign else list(self.listeners):
            with isolate_errors("a snapshot listener"):
                listener(snapshot)
        self.changed.notify()

    def publish_disconnection(self) -> None:
        for listener in self.disconnection_listeners:
            listener()

    def _publish_job(self, job_id: str, before: Job | None, after: Job | None) -> None:
        for listener in self.job_listeners:
            with isolate_errors(f"a listener of job {job_id}"):
                listener(job_id, before, after)


@contextlib.contextmanager
def isolate_errors(description: str) -> Iterator[None]:
    """Log an exception. Every node reads the same job, so raising it would end all of them."""
    try:
        yield
    except Exception:
        logger.exception("%s failed", description)
