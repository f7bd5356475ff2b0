"""Removes the candidates that a private job's participation limit excludes."""

import asyncio
import logging
from collections.abc import Collection

from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.devices.selection import DEVICE_TAG_SIZE, Candidate
from rookfl.core.privacy.mechanism import decode_state
from rookfl.core.records.identifiers import BlobId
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
        if (digest := job.latest.privacy_digest) is None or job.is_privacy_state_erased:
            return candidates
        if digest != self._digest:
            blob_id = BlobId(job.job_id, job.latest.version, digest)
            state = await asyncio.to_thread(decode_state, await self._replicator.read_blob(blob_id))
            self._digest, self._participants, self._has_warned = digest, state.participants, False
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
