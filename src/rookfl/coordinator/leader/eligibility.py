"""Removes the candidates that a private job's participation limit excludes."""

import asyncio
import logging
from collections.abc import Collection

from rookfl.coordinator.releases.restoration import read_blob_unless_lost
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.devices.selection import DEVICE_TAG_SIZE, Candidate
from rookfl.core.privacy.mechanism import decode_state
from rookfl.core.privacy.participation import RecentParticipants
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import decode_manifest_updates
from rookfl.core.rounds.jobs import Job

logger = logging.getLogger(__name__)


class EligibilityFilter:
    """Reads the participants from the latest version, so every leader excludes the same devices."""

    def __init__(self, replicator: BlobReplicator) -> None:
        self._replicator = replicator
        self._digest: str | None = None
        self._participants = decode_state(None).participants
        self._has_warned = False

    async def filter_candidates(
        self, job: Job, candidates: dict[bytes, Candidate], live_members: Collection[bytes]
    ) -> dict[bytes, Candidate]:
        """`live_members` are the pseudonyms in the live rounds of `job`, which may yet publish."""
        tags = {pseudonym[-DEVICE_TAG_SIZE:] for pseudonym in live_members}
        candidates = {
            key: item for key, item in candidates.items() if key[-DEVICE_TAG_SIZE:] not in tags
        }
        if (digest := job.latest.privacy_digest) is None:
            return candidates
        if digest != self._digest:
            self._participants = await self._read_participants(job, digest)
            self._digest, self._has_warned = digest, False
        excluded = self._participants.find_excluded(candidates).tolist()
        eligible = dict(
            item
            for item, is_excluded in zip(candidates.items(), excluded, strict=True)
            if not is_excluded
        )
        if len(eligible) < job.config.quorum <= sum(excluded) and not (self._has_warned or tags):
            self._has_warned = True
            logger.warning(
                "job %s: privacy.min_separation excludes %d of %d candidates; the quorum is %d",
                job.job_id,
                sum(excluded),
                len(candidates),
                job.config.quorum,
            )
        return eligible

    async def _read_participants(self, job: Job, digest: str) -> RecentParticipants:
        """Once the budget is spent, only evaluations follow, which no trained device may join.

        The state then lacks the first round, and after the audit period it is erased.
        """
        participants, config, account = (
            decode_state(None).participants,
            job.config.privacy,
            job.privacy_account,
        )
        assert config
        assert account
        if not job.is_privacy_state_erased:
            content = await self._replicator.read_blob(
                BlobId(job.job_id, job.latest.version, digest)
            )
            participants = (await asyncio.to_thread(decode_state, content)).participants
        if account.spent_round_count < config.round_count:
            return participants
        records = [
            x for x in await self._replicator.versions.read_all_versions(job) if x.sum_digest
        ]
        for record in reversed(records[: len(records) - len(participants.counts)]):
            blob_id = job.create_blob_id(record.version, record.manifest_digest)
            if record.version >= job.first_manifest_version and (
                manifest := await read_blob_unless_lost(self._replicator, blob_id)
            ):
                entries = await asyncio.to_thread(decode_manifest_updates, manifest)
                pseudonyms = [bytes.fromhex(entry.pseudonym) for entry in entries]
                participants = participants.add_earlier_round(pseudonyms)
        return participants
