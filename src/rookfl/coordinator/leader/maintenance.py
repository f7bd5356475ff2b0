"""The leader's background work on jobs: version pages, private sums, pins and command keys."""

import asyncio
import math
from collections import Counter
from contextlib import suppress

from msgspec import structs

from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.rounds.dependencies import update_pins, update_route
from rookfl.core.rounds.erasure import erase_sums
from rookfl.core.rounds.gate_candidates import remove_expired_candidates
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.blobs import PAGES_VERSION
from rookfl.storage.etcd.transactions import KeyRange, Transaction, get_prefix_end
from rookfl.storage.state import records, versions
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.expired_commands import prepare_key_expiry
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest

_INTERVAL_SECONDS = 2.0
# etcd allows 128 operations in a transaction by default, and a page takes two.
_PAGES_PER_TRANSACTION = 50
# Each compares and writes a bucket of up to 128 KiB.
_KEYS_PER_TRANSACTION = 4
# Each is compared by its three records, and etcd allows 128 comparisons.
_DEPENDENTS_PER_TRANSACTION = 8
# This many commands of a job can be repeated. Older ones are refused (docs/protocol.md).
_COMMAND_KEY_COUNT = 4096
_COMMANDS_PER_EXPIRY = 64


class JobMaintenance:
    def __init__(self, view: ClusterView, replicator: BlobReplicator) -> None:
        self._view = view
        self._replicator = replicator
        # The jobs that may need work. It is a dictionary for its order.
        self._job_ids: dict[str, None] = {}
        # By job, since its command keys were last expired.
        self._command_counts: Counter[str] = Counter()
        view.events.job_listeners.append(self._observe_job)

    def _observe_job(self, job_id: str, before: Job | None, after: Job | None) -> None:
        self._job_ids.setdefault(job_id)
        if after is None:
            # The keys outlive the job, and add up over all jobs with its ID.
            self._command_counts[job_id] = _COMMANDS_PER_EXPIRY
        elif before:
            self._command_counts[job_id] += len(
                {*after.idempotency_keys} - {*before.idempotency_keys}
            )
        elif after.idempotency_keys:
            # The number of commands before this node's start is unknown.
            self._command_counts[job_id] = _COMMANDS_PER_EXPIRY

    async def run(self) -> None:
        view = self._view
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            for job_id in list(self._job_ids):
                if not view.snapshot.get_job_assignment(job_id).is_led_by(view.node):
                    continue
                job = view.snapshot.jobs.get(job_id)
                has_work = job and (_may_need_work(job) or self._update_entry_job(job_id))
                if has_work or self._has_new_commands(job_id):
                    with isolate_errors(f"maintenance of job {job_id}"), suppress(ProtocolError):
                        if job:
                            await self._erase_private_sums(job)
                            await self._page_versions(job)
                            await self._expire_candidates(job_id)
                            await self._remove_unused_pins(job_id)
                            await self._store_route(job_id)
                        await self._expire_command_keys(job_id)
                else:
                    del self._job_ids[job_id]

    def _has_new_commands(self, job_id: str) -> bool:
        return self._command_counts[job_id] >= _COMMANDS_PER_EXPIRY

    async def _expire_command_keys(self, job_id: str) -> None:
        if not self._has_new_commands(job_id):
            return
        fence = self._view.snapshot.get_job_assignment(job_id).fence
        prefix = records.format_command_prefix(job_id)
        key_range = KeyRange(prefix, get_prefix_end(prefix), max_value_size=0)
        reply = await self._view.store.run_transaction(Transaction([key_range]))
        entries = sorted(reply.entries, key=lambda entry: entry.revision)
        keys = [entry.key for entry in entries[:-_COMMAND_KEY_COUNT]]
        for start in range(0, len(keys), _KEYS_PER_TRANSACTION):
            batch = keys[start : start + _KEYS_PER_TRANSACTION]
            compared, buckets = await prepare_key_expiry(self._view.store, job_id, batch)
            await self._view.commit({**fence, **compared}, buckets, (), batch)
        del self._command_counts[job_id]

    async def _erase_private_sums(self, job: Job) -> None:
        if erase_private_sums(job, self._view.clock.get_time()) != job:
            job = await self._view.read_job(job.job_id)
            job_key = records.JOB_PREFIX + job.job_id
            erased = erase_private_sums(job, self._view.clock.get_time())
            await self._view.commit(self._view.snapshot.get_expected(job_key), {job_key: erased})

    async def _expire_candidates(self, job_id: str) -> None:
        snapshot, job_key = self._view.snapshot, records.JOB_PREFIX + job_id
        job = snapshot.get_job(job_id)
        if (changed := remove_expired_candidates(job, self._view.clock.get_time())) != job:
            await self._view.commit(snapshot.get_expected(job_key), {job_key: changed})

    async def _remove_unused_pins(self, job_id: str) -> None:
        """An evaluation ends in a transaction that does not write the jobs of its models."""
        snapshot = self._view.snapshot
        job = snapshot.get_job(job_id)
        dependents = [snapshot.jobs[key] for key in job.release_pins if key in snapshot.jobs]
        dependents = [item for item in dependents if update_pins(job, [item]) is not job]
        del dependents[_DEPENDENTS_PER_TRANSACTION:]
        if (updated := update_pins(job, dependents)) is not job:
            keys = [records.JOB_PREFIX + item.job_id for item in (job, *dependents)]
            await self._view.commit(snapshot.get_expected(*keys), {keys[0]: updated})

    async def _store_route(self, job_id: str) -> None:
        """A job finishes, or comes from an earlier release, without a write to its entry job."""
        if entry := self._update_entry_job(job_id):
            keys = records.JOB_PREFIX + entry.job_id, records.JOB_PREFIX + job_id
            await self._view.commit(self._view.snapshot.get_expected(*keys), {keys[0]: entry})

    def _update_entry_job(self, job_id: str) -> Job | None:
        """Return the job's entry job with the current route, unless that is stored already."""
        job = self._view.snapshot.get_job(job_id)
        entry = self._view.snapshot.jobs.get((job.targeting and job.targeting.entry_job) or "")
        return updated if entry and (updated := update_route(entry, job)) is not entry else None

    async def _page_versions(self, job: Job) -> None:
        """Move each complete page of version records from etcd to every coordinator's disk."""
        page_indices = _list_unpaged_indices(job)[:_PAGES_PER_TRANSACTION]
        if not page_indices or not self._replicator.are_all_ready():
            return
        puts: dict[str, object] = {}
        for index in page_indices:
            content = versions.encode_page(await self._replicator.versions.read_page(job, index))
            blob_id = job.create_blob_id(PAGES_VERSION, compute_digest(content))
            # A majority is not enough: `backup salvage` needs every record from a single disk.
            await self._replicator.store_on_all(blob_id, content)
            puts[versions.format_page_key(job.job_id, index)] = blob_id.digest
        current = await self._view.get_job(job.job_id)
        if (current.salt, current.version_page_count) == (job.salt, job.version_page_count):
            job_key = records.JOB_PREFIX + job.job_id
            await self._view.commit(
                self._view.snapshot.get_expected(job_key),
                {job_key: structs.replace(current, version_page_count=page_indices.stop), **puts},
                [versions.format_page_prefix(job.job_id, index) for index in page_indices],
            )


def _may_need_work(job: Job) -> bool:
    has_private_sums = erase_private_sums(job, math.inf) != job
    return bool(
        has_private_sums or _list_unpaged_indices(job) or job.release_pins or job.gate_candidates
    )


def _list_unpaged_indices(job: Job) -> range:
    return range(job.version_page_count, job.latest_index // versions.PAGE_SIZE)


def erase_private_sums(job: Job, now: float) -> Job:
    """Drop the unnoised sums and noise keys of a private job whose audit period has ended."""
    budget, account = job.config.privacy, job.latest.privacy
    if not (budget and account and job.is_finished and job.ended_rounds):
        return job
    # An evaluation round must not extend the period.
    last_round = job.last_training_round or job.ended_rounds[0]
    if now < last_round.phase_started_at + job.config.privacy_audit_seconds:
        return job
    return erase_sums(job, job.latest.version)
