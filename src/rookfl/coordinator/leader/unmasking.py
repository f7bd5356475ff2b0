"""Has the key holders endorse a sealed round's list and release its masks.

Every coordinator that derives the version does this itself (journal/secure-rounds.md).
"""

import asyncio
from collections.abc import Collection, Sequence

import msgspec
import numpy as np

from rookfl.core.aggregation.masked_updates import SealedSeeds
from rookfl.core.aggregation.secure_rounds import Unmasking
from rookfl.core.masking.descriptor import Descriptor
from rookfl.core.masking.endorsements import compute_header_digest, decode_header
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.jobs import Job, PlannedRound, ShardHead, select_summed_heads
from rookfl.core.rounds.secure_rounds import find_slice_shortage
from rookfl.core.secure.sums import MaskSums
from rookfl.node.key_holders.client import KeyHolderClient
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import format_endorsement_key, format_head_key
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import start_task


class RoundUnmasker:
    def __init__(self, view: ClusterView, key_holders: KeyHolderClient) -> None:
        self._view = view
        self._key_holders = key_holders
        self._erasure_tasks: set[asyncio.Task[None]] = set()
        view.events.job_listeners.append(self._erase_ended_round)

    async def unmask_round(
        self,
        planned: PlannedRound,
        descriptor: Descriptor,
        heads: Sequence[ShardHead],
        seeds: Collection[SealedSeeds],
    ) -> Unmasking:
        """`seeds` are those in the checkpoints of `heads`, which may precede the seal."""
        reports = [(decode_header(descriptor, item.header), item.envelopes) for item in seeds]
        header_digest = compute_header_digest(header for header, _ in reports)
        # An endorsement keeps its devices out of every retry, so none is requested for
        # a list that the key holders would refuse.
        if reason := find_slice_shortage(planned, heads):
            raise UnavailableError(reason)
        fence = await self._wait_for_seal(heads)
        try:
            signatures = await self._key_holders.endorse_list(descriptor, reports, planned.noise)
        except UnavailableError as error:
            # A blocked job's reason would otherwise be the detail, which names no key holder.
            error.detail = None
            raise
        sums_task = start_task(self._key_holders.fetch_mask_sums(descriptor, signatures))
        try:
            stored_signatures = await self._store_signatures(heads[0], fence, signatures)
            words, tails = await sums_task
        finally:
            sums_task.cancel()
        # The sums are stored, so their unused bits must not depend on which holders answered.
        mask_sums = MaskSums(np.bitwise_and(words, 2**descriptor.bits - 1), tails)
        return Unmasking(descriptor, header_digest, stored_signatures, mask_sums, planned.noise)

    def _erase_ended_round(self, job_id: str, before: Job | None, job: Job | None) -> None:
        """Every coordinator asks, because a job can be stopped while it has no leader."""
        if job_id in self._view.snapshot.unreadable_jobs:
            # `job` is None as after a deletion, but the round goes on under other coordinators.
            return
        active = before.active_round if before and before.is_secure else None
        if active and (job is None or job.has_round_ended(active.round_id)):
            task = start_task(self._key_holders.erase_attempts(job_id, active.round_id))
            self._erasure_tasks.add(task)
            task.add_done_callback(self._erasure_tasks.discard)

    async def _wait_for_seal(self, heads: Sequence[ShardHead]) -> dict[str, bytes | None]:
        """Return a comparison that holds until the round ends.

        A holder endorses one list per attempt, and until the seal a failover can change the list.
        """
        view, job_id, round_id = self._view, heads[0].job_id, heads[0].round_id
        while True:
            snapshot = view.snapshot
            job = snapshot.jobs.get(job_id)
            if not (job and job.active_round and job.active_round.round_id == round_id):
                raise UnavailableError(f"round {round_id} of job {job_id!r} has ended")
            if job.active_round.phase is Phase.SEALED:
                break
            await view.events.changed.wait()
        sealed_heads = select_summed_heads(snapshot.shard_heads[job_id])
        if [head.digest for head in sealed_heads] != [head.digest for head in heads]:
            raise UnavailableError(f"round {round_id} was sealed with other checkpoints")
        return snapshot.get_expected(format_head_key(heads[0]))

    async def _store_signatures(
        self, head: ShardHead, fence: dict[str, bytes | None], signatures: dict[int, bytes]
    ) -> dict[int, bytes]:
        """Return the first set that any coordinator has stored, so that all manifests are equal."""
        key = format_endorsement_key(head.job_id, head.round_id)
        await self._view.commit({key: None, **fence}, {key: signatures})
        if (content := await self._view.store.read_value(key)) is None:
            raise UnavailableError(f"round {head.round_id} of job {head.job_id!r} has ended")
        return msgspec.msgpack.decode(content, type=dict[int, bytes])
