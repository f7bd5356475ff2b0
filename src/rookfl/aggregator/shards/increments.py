"""Replicates a checkpoint as the few uploads that it adds to the last one (journal/increments.md).

The replica adds them at once and compares the digest, so it stores only a sum, as the owner does.
"""

import asyncio
import logging
from collections.abc import Container

import msgspec
from msgspec import Struct

from rookfl.aggregator.round_cache import RoundCache
from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.aggregator.sum_protocols import SumProtocol
from rookfl.aggregator.tasks import Report
from rookfl.node.peers.tasks import PutCheckpoint, PutIncrement
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import has_failed, start_task
from rookfl.tensors import Buffer, compute_digest

logger = logging.getLogger(__name__)

# A packed sum has about this many bytes per value.
_BYTES_PER_VALUE = 5
# A replica that needs longer for the round's model and plan requests the sum, which needs neither.
_MAX_LOAD_SECONDS = 0.25


class _Upload(Struct, frozen=True, array_like=True):
    report: Report
    arrival_seconds: float


class Increment(Struct, frozen=True):
    # None before the shard's first checkpoint.
    base_digest: str | None
    # The checkpoint without its packed sum.
    header: memoryview
    uploads: list[_Upload]

    def encode_if_smaller(self, checkpoint_size: int) -> memoryview | None:
        content = msgspec.msgpack.encode(self)
        return memoryview(content) if len(content) < checkpoint_size else None


class UploadLog:
    """The uploads since a shard's last checkpoint, for as long as they are smaller than its sum."""

    def __init__(self, base_digest: str | None, max_size: int) -> None:
        self.base_digest = base_digest
        self._remaining_size = self._max_size = max_size
        self._uploads: list[_Upload] = []

    def add_upload(self, report: Report, arrival_seconds: float) -> None:
        self._remaining_size -= len(report.content)
        if self._remaining_size < 0:
            self._uploads.clear()
        else:
            # The sum depends on neither.
            report = report._replace(device_id="", metrics={})
            self._uploads.append(_Upload(report, arrival_seconds))

    def take_increment(self, header: memoryview, summed: Container[str]) -> Increment | None:
        """Start the next increment, whose `base_digest` the caller sets."""
        uploads = [item for item in self._uploads if item.report.ticket.pseudonym in summed]
        is_complete = self._remaining_size >= 0
        self._remaining_size, self._uploads = self._max_size, []
        return Increment(self.base_digest, header, uploads) if is_complete else None


def get_max_log_size(value_count: int) -> int:
    return _BYTES_PER_VALUE * value_count


class IncrementReceiver:
    def __init__(self, view: ClusterView, rounds: RoundCache, checkpoints: CheckpointStore) -> None:
        self._view = view
        self._rounds = rounds
        self._checkpoints = checkpoints

    async def apply_increment(self, request: PutIncrement) -> bytes:
        """Store the checkpoint that `request` describes, and return the reply."""
        increment = msgspec.msgpack.decode(request.content, type=Increment)
        digest, job = increment.base_digest, self._view.snapshot.jobs.get(request.job_id)
        base = self._checkpoints.get_checkpoint(digest) if digest else b""
        # In a snapshot from before the opening, the round would get another base model.
        is_active = job and job.active_round and job.active_round.round_id == request.round_id
        if not is_active or (digest and not base):
            return b""
        load_task = start_task(self._rounds.load_round(request.job_id, request.round_id))
        await asyncio.wait([load_task], timeout=_MAX_LOAD_SECONDS)
        if not load_task.done() or has_failed(load_task):
            return b""
        total = await asyncio.to_thread(_add_uploads, load_task.result().protocol, base, increment)
        content = await self._checkpoints.copy_checkpoint([increment.header, total])
        if await asyncio.to_thread(compute_digest, content) != request.digest:
            logger.warning("job %s: an increment gives another checkpoint", request.job_id)
            return b""
        self._checkpoints.put_checkpoint(PutCheckpoint(*request.key, content))
        return self._view.node.instance.encode()


def _add_uploads(protocol: SumProtocol, base: Buffer, increment: Increment) -> memoryview:
    accumulator = protocol.create_accumulator()
    if base:
        accumulator.add_checkpoint(base)
    for upload in increment.uploads:
        protocol.repeat_addition(upload.report)(accumulator, upload.arrival_seconds)
    accumulator.flush_updates()
    return accumulator.total.data.cast("B")
