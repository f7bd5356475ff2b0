"""Compares a model with the jobs whose record, and so whose flags, cannot be decoded."""

import asyncio
import contextlib
from functools import partial

from msgspec import structs

from rookfl.coordinator.releases.flags import find_flagged_original
from rookfl.coordinator.releases.restoration import read_searched_blob
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord, decode_manifest
from rookfl.core.records.releases import ReleasedModel
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.transitions import create_job
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.storage.state.deleted_flags import read_deleted_flags
from rookfl.storage.state.tombstones import read_tombstone
from rookfl.storage.state.versions import PAGE_SIZE, MissingVersionError, format_page_key
from rookfl.storage.state.view import ClusterView

_SEARCH_TIMEOUT_SECONDS = 4.0


async def check_readable_flags(
    view: ClusterView, replicator: BlobReplicator, model: ReleasedModel
) -> None:
    """Refuse `model` if it may repeat any version of a job in `Snapshot.unreadable_jobs`."""
    snapshot, versions = view.snapshot, replicator.versions
    if not snapshot.unreadable_jobs:
        return
    if job := snapshot.jobs.get(model.job_id):
        if model.digest != (await versions.read_version(job, 0)).model_digest:
            return
        with contextlib.suppress(UnavailableError, TimeoutError, ValueError):
            async with asyncio.timeout(_SEARCH_TIMEOUT_SECONDS):
                jobs, flags = dict(snapshot.jobs), await read_deleted_flags(view.store)
                for job_id in snapshot.unreadable_jobs:
                    jobs[job_id] = await _create_flagged_substitute(view, replicator, job_id)
                read_blob = partial(read_searched_blob, replicator)
                original = await find_flagged_original(
                    versions, jobs, flags, job, model.version, model.plain_file or None, read_blob
                )
                # The caller's own search reports the flag of a readable or deleted job.
                if original is None or original.job_id not in snapshot.unreadable_jobs:
                    return
    subject = f"version {model.version} of job {model.job_id!r}"
    snapshot.check_readable_jobs(f"an ungated release of {subject}")


async def _create_flagged_substitute(
    view: ClusterView, replicator: BlobReplicator, job_id: str
) -> Job:
    """Return a job with the stored version records of `job_id`, all of which are flagged."""
    values = dict(await view.store.transact(Transaction(records.format_version_prefix(job_id))))
    page_count = 0
    while values.pop(format_page_key(job_id, page_count), None):
        page_count += 1
    unpaged = [records.decode_record(values[key], VersionRecord) for key in sorted(values)]
    if not unpaged or any(r.version != n for n, r in enumerate(unpaged, PAGE_SIZE * page_count)):
        raise MissingVersionError(f"the version records of job {job_id!r} are not consecutive")
    latest, (tombstone, _) = unpaged[-1], await read_tombstone(view.store, job_id)
    manifest_id = BlobId(job_id, latest.version, latest.manifest_digest, tombstone.next_generation)
    manifest = await asyncio.to_thread(decode_manifest, await replicator.read_blob(manifest_id))
    return structs.replace(
        create_job(job_id, "", manifest.config, latest, 0.0),
        generation=tombstone.next_generation,
        version_page_count=page_count,
        flagged_ranges=((0, latest.version),),
    )
