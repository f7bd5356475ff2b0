"""Requests that replicate, close and add shards, and derive their version."""

from typing import NamedTuple

from msgspec import Struct

from rookfl.core.aggregation import packing
from rookfl.core.rounds.jobs import ShardHead
from rookfl.node.peers import ContentRequest, FileRequest, PeerRequest, TransferRequest
from rookfl.protocol.errors import UnavailableError
from rookfl.tensors import Buffer, IntVector

# The fields of a `PutCheckpoint` that precede its content.
CheckpointKey = tuple[str, int, int, int, int, str]


class StoreVersion(PeerRequest, frozen=True):
    """To a coordinator: derive the version of these checkpoints. The reply follows the fsync."""

    job_id: str
    round_id: int
    heads: list[ShardHead]
    value_count: int | None
    # The reply is empty if the version is not stored by then. A leader of format 6 sends None.
    max_wait_seconds: float | None = None


class StoredVersion(Struct, frozen=True):
    instance: str
    # The manifest lists the digest of every other blob.
    manifest_digest: str


class StagePlan(PeerRequest, frozen=True):
    """To an aggregator: the `PlannedRound` that is likely to open next. This only saves a read."""

    job_id: str
    content: bytes


class CloseShard(PeerRequest, frozen=True):
    """To an owner, once etcd has the round as draining. The reply is a `ClosedShard`."""

    job_id: str
    round_id: int
    index: int
    # A delayed request must not close a reopened shard.
    epoch: int


class ClosedShard(Struct, frozen=True):
    # It describes the last checkpoint, which the owner serves and may not have committed yet.
    head: ShardHead
    value_count: int


class GetCheckpoint(FileRequest, frozen=True):
    """To an aggregator. The reply is empty if it has no copy."""

    digest: str


class GetReports(TransferRequest, frozen=True):
    """To a holder. The reply is a digest, then its content: the checkpoint with an empty sum."""

    digest: str


class GetSlice(TransferRequest, frozen=True):
    """To a holder. The reply is the values `start:stop` of the checkpoint's sum, in its form."""

    digest: str
    start: int
    stop: int


class SumSlices(TransferRequest, frozen=True):
    """To an aggregator. The reply is the sum of the `GetSlice` replies of several checkpoints."""

    # By checkpoint digest: the instance of the holder to ask.
    holders: dict[str, str]
    start: int
    stop: int
    # Selects the reducer's prefetched sums. A coordinator of format 6 sends none.
    job_id: str = ""


class ShardOwner(NamedTuple):
    shard_index: int
    epoch: int
    instance: str


class GetPartialSum(TransferRequest, frozen=True):
    """To the first of `owners`. The reply is a `PartialSum` of their last checkpoints.

    It closes no shard, and waits for their close.
    """

    job_id: str
    round_id: int
    owners: list[ShardOwner]
    # The instance that needs the sum. The checkpoints that it holds are omitted.
    reducer: str
    start: int
    stop: int


class PartialSum(Struct, frozen=True):
    # Of the checkpoints that `content` adds.
    digests: list[str]
    # These two are the arguments of `add_slice_reply`.
    content: memoryview
    start: int = 0


class PutCheckpoint(ContentRequest, frozen=True):
    """To an aggregator. The reply is its instance."""

    job_id: str
    round_id: int
    index: int
    epoch: int
    sequence: int
    digest: str
    content: memoryview

    @property
    def key(self) -> CheckpointKey:
        """Equal keys mean equal checkpoints."""
        return self.job_id, self.round_id, self.index, self.epoch, self.sequence, self.digest


class PutCheckpointPart(ContentRequest, frozen=True):
    """Like `PutCheckpoint`. The aggregator holds the checkpoint once it has every part."""

    key: CheckpointKey
    part_index: int
    part_count: int
    content: memoryview


class PutIncrement(PutCheckpoint, frozen=True):
    """`content` is an `Increment`. The reply is empty if the checkpoint itself is needed."""


class RelayCheckpoint(ContentRequest, frozen=True):
    """To a coordinator, which passes it to the aggregator `instance` and returns its reply."""

    instance: str
    nonce: bytes
    # An encrypted `PutCheckpoint`.
    content: memoryview


def add_slice_reply(total: IntVector, content: Buffer, start: int = 0) -> None:
    """Add the reply to `GetSlice` from `start`, or to `SumSlices`."""
    try:
        packing.add_values(total, content, start)
    except ValueError as error:
        raise UnavailableError(str(error)) from error
