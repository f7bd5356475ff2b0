"""The leader's work between a round's close and the transaction that publishes it.

It starts from the owners' last checkpoints, while those are still being replicated and committed.
A large version is then published without a separate seal. Otherwise the result is used only if
the sealed heads have the same digests (journal/round-gap.md).
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from rookfl.coordinator.leader.budgets import ArrivalCollector
from rookfl.coordinator.leader.candidates import call_aggregators
from rookfl.coordinator.leader.derivation import (
    VersionDeriver,
    allows_early_derivation,
    is_derived_in_parallel,
)
from rookfl.coordinator.plugin_process import PluginProcess
from rookfl.coordinator.replication.replicator import BlobReplicator, Confirmations
from rookfl.core.quality.trends import RoundLevels
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.rounds import Phase, Progress, Round, has_quorums
from rookfl.core.rounds import transitions
from rookfl.core.rounds.downloads import set_copy_spacing
from rookfl.core.rounds.jobs import Job, ShardHead, select_summed_heads, sum_progress
from rookfl.node.peers.downloads import StageVersion
from rookfl.node.peers.tasks import ClosedShard, CloseShard, StoreVersion
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_all
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.step_timer import StepTimer
from rookfl.system.tasks import has_failed, start_task

logger = logging.getLogger(__name__)

_MAX_RECORD_AGE_SECONDS = 10.0
# In multiples of node_timeout_seconds: how long the seal waits for a version in preparation.
_SEAL_DEFERRAL_FACTOR = 2
# The same for one that only awaits its store. A seal without one shard's last commit discards it.
_STORE_DEFERRAL_FACTOR = 5


class PreparedVersion(NamedTuple):
    record: VersionRecord
    levels: RoundLevels
    progress: Progress
    # What the publishing transaction must expect.
    expected: dict[str, bytes]


class VersionPreparer:
    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        replicator: BlobReplicator,
        deriver: VersionDeriver,
        plugin_process: PluginProcess,
        arrivals: ArrivalCollector,
        start_planning: Callable[[Job, bytes], None],
    ) -> None:
        self._view = view
        self._transport = transport
        self._replicator = replicator
        self._deriver = deriver
        self._plugin_process = plugin_process
        self._arrivals = arrivals
        self._start_planning = start_planning
        self._early_task: asyncio.Task[PreparedVersion] | None = None
        # A round that reopens and closes again has another record.
        self._early_round: Round | None = None
        # Those from which `_early_task` derives, once every owner has answered.
        self._early_digests: list[str | None] | None = None
        # The round whose version this node has derived last.
        self._derived_round: Round | None = None
        self._staged_digest = ""
        self._staging_task: asyncio.Task[dict[str, bytes]] | None = None

    def close(self) -> None:
        self._plugin_process.close()
        self.discard_version()

    def discard_version(self) -> None:
        if self._early_task:
            self._early_task.cancel()
        self._early_task = self._early_digests = None

    def start_early(self, snapshot: Snapshot, job: Job, active: Round) -> None:
        """Call while `active` is draining."""
        if active != self._early_round and allows_early_derivation(job):
            self.discard_version()
            self._early_round = active
            self._early_task = start_task(self._prepare_early(snapshot, job, active))

    async def wait_for_unsealed_version(self, job: Job, active: Round) -> PreparedVersion | None:
        """Return the version of the last checkpoints, or None if `active` is to be sealed first.

        A closed shard accepts no update, so its last checkpoint has every update with a receipt.
        Once a majority has stored the version, the checkpoint needs no replica and no commit.
        """
        view, task = self._view, self._early_task
        is_closed = self._early_round == active and self._early_digests
        if not (task and is_closed and is_derived_in_parallel(job)):
            return None
        while not task.done():
            heads = view.snapshot.shard_heads.get(job.job_id, ())
            if self._derived_round == active:
                factor = _STORE_DEFERRAL_FACTOR
            elif all(head.owner in view.snapshot.live_nodes for head in heads):
                factor = _SEAL_DEFERRAL_FACTOR
            else:
                return None
            if view.clock.get_time() >= active.phase_started_at + factor * view.timeout_seconds:
                return None
            await asyncio.wait([task], timeout=view.poll_seconds)
        if has_failed(task):
            return None
        self.discard_version()
        return task.result() if self._is_recent(task.result()) else None

    async def prepare_version(self, job: Job, heads: list[ShardHead]) -> PreparedVersion:
        """Return the version of the sealed `heads`, once a majority has stored it."""
        assert job.active_round is not None
        key = job.active_round.round_id, [head.digest for head in heads]
        early_round_id = self._early_round and self._early_round.round_id
        try:
            if self._early_task and key == (early_round_id, self._early_digests):
                with contextlib.suppress(UnavailableError):
                    if self._is_recent(prepared := await self._early_task):
                        return prepared
        finally:
            self.discard_version()
        return await self._prepare_version(job, heads, None, StepTimer())

    def _is_recent(self, prepared: PreparedVersion) -> bool:
        """An outage may have delayed the publication, and the record has its time."""
        unix_time = prepared.record.published_unix_time or 0.0
        return self._view.get_unix_time() < unix_time + _MAX_RECORD_AGE_SECONDS

    async def _prepare_early(self, snapshot: Snapshot, job: Job, active: Round) -> PreparedVersion:
        async def close_shard(head: ShardHead) -> ClosedShard:
            if (owner := snapshot.live_nodes.get(head.owner)) is None:
                raise UnavailableError(f"the owner of shard {head.index} is not live")
            request = CloseShard(job.job_id, active.round_id, head.index, head.epoch)
            reply = await self._transport.call(owner.peer_url, request)
            shard = msgspec.msgpack.decode(reply, type=ClosedShard)
            # The shard may have moved away and back, and the owner may not have noticed either.
            if shard.head.epoch != head.epoch:
                raise UnavailableError(f"shard {head.index} was closed in an earlier epoch")
            return shard

        timer = StepTimer()
        shards = await call_all(close_shard, snapshot.shard_heads[job.job_id])
        timer.end_step("close")
        # The uploads that the close has interrupted count toward the next budget.
        self._arrivals.start_collection()
        shards.sort(key=lambda shard: shard.head.index)
        heads = select_summed_heads([shard.head for shard in shards])
        progress = sum_progress(heads)
        if not has_quorums(job.config, active.budget if active.can_reopen else None, progress):
            raise UnavailableError("the last checkpoints lack the quorum")
        self._early_digests = [head.digest for head in heads]
        return await self._prepare_version(job, heads, shards[0].value_count, timer)

    async def _prepare_version(
        self, job: Job, heads: list[ShardHead], value_count: int | None, timer: StepTimer
    ) -> PreparedVersion:
        active = job.active_round
        assert active is not None
        confirmations: Confirmations = {}
        # No owner replaces a lost copy of a sealed checkpoint, so the followers keep the result.
        is_late = self._view.clock.get_time() > active.phase_started_at + self._view.poll_seconds
        is_kept = allows_early_derivation(job) and is_late and value_count is None
        if is_kept or is_derived_in_parallel(job):
            request = StoreVersion(job.job_id, active.round_id, heads, value_count)
            confirmations = self._replicator.request_derivations(job, request)
        try:
            publication, levels = await self._deriver.derive_version(
                job, heads, value_count, self._plugin_process
            )
            timer.end_step("derive")
            self._derived_round = active
            derived_at = self._view.get_unix_time()
            record = transitions.set_publication_time(publication.record, derived_at)
            record = set_copy_spacing(record, active.budget)
            self._prepare_next_round(job, heads, record, publication.blobs[record.manifest_digest])
            expected = await self._replicator.store_publication(job, publication, confirmations)
        finally:
            for confirmation in confirmations.values():
                confirmation.task.cancel()
        timer.end_step("store")
        if (unix_time := self._view.get_unix_time()) > derived_at + _MAX_RECORD_AGE_SECONDS / 2:
            # No blob has this time. An expired record would repeat the store that has delayed it.
            record = transitions.set_publication_time(record, unix_time)
        logger.info("job %s: round %d preparation seconds: %s", job.job_id, active.round_id, timer)
        return PreparedVersion(record, levels, sum_progress(heads), expected)

    def _prepare_next_round(
        self, job: Job, heads: list[ShardHead], record: VersionRecord, manifest: bytes
    ) -> None:
        """Let the aggregators fetch the model, and plan the round that follows its publication."""
        current, now = self._view.snapshot.get_job(job.job_id), self._view.clock.get_time()
        active = current.active_round
        if not (active and active.round_id == record.round_id and current.invited_rounds):
            return
        # A private model that is never published must not leave the coordinators.
        # A retry has another publication time, for which the aggregators would derive more copies.
        if not job.is_private and record.manifest_digest != self._staged_digest:
            self._staged_digest = record.manifest_digest
            request = StageVersion(job.job_id, record)
            self._staging_task = start_task(call_aggregators(self._view, self._transport, request))
        sealed = msgspec.structs.replace(active, phase=Phase.SEALED)
        published = transitions.publish_round(current, sealed, record, sum_progress(heads), now, 0)
        self._start_planning(published, manifest)
