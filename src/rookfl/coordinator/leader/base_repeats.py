"""Continues a secure job after a lost sum, by publishing its base again under the next number.

Devices decline a second sum of one version. They train the repeated model, and the key holders
refuse its sum if that differs from the lost one in too few devices.
"""

import asyncio

from rookfl.coordinator.leader.writer import JobWriter
from rookfl.coordinator.releases.restoration import read_blob_unless_lost
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.rounds import Round
from rookfl.core.rounds import transitions
from rookfl.core.rounds.jobs import Job
from rookfl.core.versions.publication import derive_base_repeat
from rookfl.core.versions.random_tensors import get_legacy_state_digest
from rookfl.storage.state import records
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView


class BaseRepeater:
    def __init__(self, view: ClusterView, writer: JobWriter, replicator: BlobReplicator) -> None:
        self._view = view
        self._writer = writer
        self._replicator = replicator

    async def repeat_base(self, snapshot: Snapshot, job: Job, active: Round, cause: str) -> None:
        """Abandon `active` in the same transaction."""
        view, base = self._view, job.latest
        digests = [*base.permanent_digests, *filter(None, [base.privacy_digest])]
        blobs = await self._replicator.read_blobs(job.job_id, base, digests)
        manifest = await asyncio.to_thread(decode_manifest, blobs[base.manifest_digest])
        if digest := get_legacy_state_digest(job.config, manifest):
            blob_id = job.create_blob_id(base.version, digest)
            if content := await read_blob_unless_lost(self._replicator, blob_id):
                blobs[digest] = content
        publication = await asyncio.to_thread(derive_base_repeat, base, blobs, job.config)
        expected = await self._replicator.store_publication(job, publication)
        unix_time, progress = view.get_unix_time(), snapshot.get_progress(job.job_id)
        record = transitions.set_publication_time(publication.record, unix_time)
        reason = f"{cause}; version {record.version} repeats the model for another attempt"

        def add_repeat(current: Job) -> Job | None:
            if current.active_round != active:
                return None
            if current.is_flagged(base.version):
                current = transitions.flag_versions(current, record.version, record.version)
            current, now = transitions.add_version(current, record), view.clock.get_time()
            return transitions.abandon_round(current, active, reason, progress, now, unix_time)

        puts = {records.format_version_key(job.job_id, record.version): record}
        await self._writer.commit_change(snapshot, job.job_id, add_repeat, puts, expected)
