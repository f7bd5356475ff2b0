"""Which devices are in an earlier sum of a secure job's restored model (journal/secure-rules.md).

The result only guides the selection. The key holders refuse every device that it misses.
"""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise

from msgspec import structs

from rookfl.aggregator.caches import JobCaches
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import Assignment
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import start_task

logger = logging.getLogger(__name__)

# Candidates wait for the search, so both its length and its duration are limited.
_MAX_SEARCHED_VERSION_COUNT = 2000
_SEARCH_TIMEOUT_SECONDS = 5.0

# By round ID: the pseudonyms of its sum, in hexadecimal.
_Sums = dict[int, frozenset[str]]


class EarlierSums:
    """Searches a job's manifests once per `Job.retrained_version`."""

    def __init__(self, view: ClusterView, caches: JobCaches) -> None:
        self._caches = caches
        self._searches: dict[str, asyncio.Task[_Sums]] = {}
        view.events.job_listeners.append(self._evict_search)

    def is_loaded(self, job: Job) -> bool:
        if not job.retrained_version:
            return True
        return job.job_id in self._searches and self._searches[job.job_id].done()

    async def load_sums(self, job: Job) -> None:
        """`job` must be that of the current snapshot."""
        if job.job_id not in self._searches:
            self._searches[job.job_id] = start_task(self._search_sums(job))
        await asyncio.shield(self._searches[job.job_id])

    def has_device(self, job: Job, device_id: str) -> bool:
        """Requires `is_loaded`."""
        return bool(job.retrained_version) and any(
            job.compute_pseudonym(job_key, round_id, device_id).hex() in pseudonyms
            for round_id, pseudonyms in self._searches[job.job_id].result().items()
            for job_key in self._caches.list_job_keys(job)
        )

    async def _search_sums(self, job: Job) -> _Sums:
        """Omit the sums whose records or manifests cannot be read."""
        sums: _Sums = {}

        async def add_sum(record: VersionRecord) -> None:
            with _log_read_error(job, f"the manifest of version {record.version}"):
                entries = await self._caches.load_entries(job.job_id, record)
                sums[record.round_id] = frozenset(entries)

        first_index = max(0, job.latest_index - _MAX_SEARCHED_VERSION_COUNT)
        first_version = job.numbering.get_version(first_index)
        with _log_read_error(job, f"the history from version {first_version}"):
            async with asyncio.timeout(_SEARCH_TIMEOUT_SECONDS):
                records = await self._caches.versions.read_all_versions(job, first_version)
                children = [
                    record
                    for base, record in pairwise(records)
                    if record.sum_digest
                    and record.version >= job.first_manifest_version
                    and _get_tensor_digest(base) == _get_tensor_digest(job.latest)
                ]
                await asyncio.gather(*map(add_sum, children))
        return sums

    def _evict_search(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if job_id in self._searches and not (before and job and before.latest == job.latest):
            del self._searches[job_id]


def mark_as_summed(assignment: Assignment) -> Assignment:
    """Make every client decline the training of a secure job's model before it downloads.

    Those of 0.5 ignore `is_summed`, but decline a training setting that the descriptor lacks.
    """
    if assignment.secure is None or assignment.evaluated_models:
        return assignment
    return structs.replace(
        assignment,
        secure=structs.replace(assignment.secure, is_summed=True),
        training=assignment.training | {"device_is_in_earlier_sum": True},
    )


def _get_tensor_digest(record: VersionRecord) -> str:
    """Identifies a model as the key holders do: without control variates and metadata."""
    return record.tensor_digest or record.model_digest


@contextmanager
def _log_read_error(job: Job, subject: str) -> Iterator[None]:
    try:
        yield
    except (ProtocolError, TimeoutError, ValueError) as error:
        logger.warning(
            "job %s: cannot read %s, so devices of an earlier sum may be invited: %r",
            job.job_id,
            subject,
            error,
        )
