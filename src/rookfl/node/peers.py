"""Requests between nodes. Each is one MessagePack POST, and each reply is bytes."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from typing import Protocol

import aiohttp
import msgspec
from msgspec import Struct

from rookfl.auth.key_rings import KeyRing
from rookfl.core.aggregation import packing
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import ShardHead
from rookfl.core.rounds.nodes import Node
from rookfl.core.rounds.pipeline import SelectionPurpose
from rookfl.node.send_progress import MonitoredBody
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.hedging import call_hedged
from rookfl.system.serialization.messagepack import encode_parts
from rookfl.tensors import Buffer, IntVector, compute_digest

PEER_PATH = "/v1/peer"
HEDGE_SECONDS = 0.5
_FETCH_BYTES_PER_SECOND = 16 * 2**20
# A connection moves one buffer per loop iteration. With aiohttp's default size, a checkpoint takes
# seconds on an aggregator that is busy with uploads.
BUFFER_SIZE = 4 * 2**20

_MIN_BYTES_PER_SECOND = 2**20


class GetBlob(Struct, frozen=True, tag=True):
    """To a coordinator, or to an aggregator for a model. Without a copy, the reply is empty."""

    blob_id: BlobId


class GetModelPart(Struct, frozen=True, tag=True):
    """To a coordinator, or to an aggregator that relays it. Without a copy, the reply is empty."""

    blob_id: BlobId
    index: int
    part_count: int

    def select_part(self, content: bytes) -> bytes:
        size = -(-len(content) // self.part_count)
        return content[self.index * size : (self.index + 1) * size]


class PutBlob(Struct, frozen=True, tag=True):
    """To a coordinator. The reply is its instance, sent after the fsync."""

    blob_id: BlobId
    # A view is decoded without a copy.
    content: memoryview


class StoreVersion(Struct, frozen=True, tag=True):
    """To a coordinator: derive the version of these checkpoints. The reply follows the fsync."""

    job_id: str
    round_id: int
    heads: list[ShardHead]
    value_count: int | None


class StoredVersion(Struct, frozen=True):
    instance: str
    # The manifest lists the digest of every other blob.
    manifest_digest: str


class StageVersion(Struct, frozen=True, tag=True):
    """To an aggregator: `record` is likely to be published next. This only saves time."""

    job_id: str
    record: VersionRecord


class CloseShard(Struct, frozen=True, tag=True):
    """To an owner, once etcd has the round as draining. The reply is a `ClosedShard`."""

    job_id: str
    round_id: int
    index: int


class ClosedShard(Struct, frozen=True):
    # It describes the last checkpoint, which the owner serves and may not have committed yet.
    head: ShardHead
    value_count: int


class AwaitCatchUp(Struct, frozen=True, tag=True):
    """To a coordinator. The reply is the ID of a job whose published blobs it lacks, or empty."""


class GetCheckpoint(Struct, frozen=True, tag=True):
    """To an aggregator. The reply is empty if it has no copy."""

    digest: str


class GetReports(Struct, frozen=True, tag=True):
    """To a holder. The reply is a digest, then its content: the checkpoint with an empty sum."""

    digest: str


class GetSlice(Struct, frozen=True, tag=True):
    """To a holder. The reply is the values `start:stop` of the checkpoint's sum, in its form."""

    digest: str
    start: int
    stop: int


class SumSlices(Struct, frozen=True, tag=True):
    """To an aggregator. The reply is the sum of the `GetSlice` replies of several checkpoints."""

    # By checkpoint digest: the instance of the holder to ask.
    holders: dict[str, str]
    start: int
    stop: int
    # An aggregator of format 5 needs it.
    is_packed: bool = True


class PutCheckpoint(Struct, frozen=True, tag=True):
    """To an aggregator. The reply is its instance."""

    job_id: str
    round_id: int
    index: int
    epoch: int
    sequence: int
    digest: str
    content: memoryview


class RelayCheckpoint(Struct, frozen=True, tag=True):
    """To a coordinator, which passes it to the aggregator `instance` and returns its reply."""

    instance: str
    nonce: bytes
    # An encrypted `PutCheckpoint`.
    content: memoryview


class GetCandidates(Struct, frozen=True, tag=True):
    """To an aggregator. The reply is a MessagePack map from pseudonym to `Candidate`."""

    job_id: str
    round_id: int
    # Selects only the devices that can evaluate.
    is_evaluation: bool = False
    # Leaves out the members of this round, and of later ones that have opened meanwhile.
    active_round_id: int = 0
    # An aggregator that has not yet read these values of the job has candidates for other ones.
    purpose: SelectionPurpose | None = None


class GetAbsences(Struct, frozen=True, tag=True):
    """To an aggregator. The reply is the job's `Absences`."""

    job_id: str


class ListSampledJobs(Struct, frozen=True, tag=True):
    """To an aggregator. The reply has the IDs of the jobs with recent check-ins."""


class GetFleetSample(Struct, frozen=True, tag=True):
    """To an aggregator. The reply has the job's `SampledCheckIn` by rank."""

    job_id: str
    salt_digest: str
    attribute_names: list[str]


class GetFleetRanks(Struct, frozen=True, tag=True):
    """To an aggregator. The reply lists the sample's ranks, scaled to [0, 1)."""

    job_id: str


class TakeSlots(Struct, frozen=True, tag=True):
    """To an aggregator. The reply has, by job, the unused slots seen since the last request."""


class GetReadiness(Struct, frozen=True, tag=True):
    """To an aggregator. The reply has a `Readiness` for each of these invited rounds."""

    job_id: str
    # By round ID: the `Readiness.sequence` of the last reply.
    sequences: dict[int, int]


class ReadState(Struct, frozen=True, tag=True):
    """To an aggregator: etcd has changed. This only saves it the wait for its next poll."""


class GetActivity(Struct, frozen=True, tag=True):
    """To any node. The reply has the monitoring records that changed after `sequence`."""

    sequence: int


class GetArrivals(Struct, frozen=True, tag=True):
    """To an aggregator. The reply is the job's `ArrivalChanges` after `sequence`."""

    job_id: str
    sequence: int


class GetScores(Struct, frozen=True, tag=True):
    """To an aggregator. The reply has each `DeviceReport` of the guard's check, by device tag."""

    job_id: str
    check_id: int


class GetAttempts(Struct, frozen=True, tag=True):
    """To a coordinator, for the archived attempts after `sequence`, or all if its ID differs."""

    archive_id: str
    sequence: int


PeerRequest = (
    GetBlob
    | GetModelPart
    | PutBlob
    | StoreVersion
    | StageVersion
    | CloseShard
    | AwaitCatchUp
    | GetCheckpoint
    | GetReports
    | GetSlice
    | SumSlices
    | PutCheckpoint
    | RelayCheckpoint
    | GetCandidates
    | GetAbsences
    | ListSampledJobs
    | GetFleetSample
    | GetFleetRanks
    | TakeSlots
    | GetReadiness
    | ReadState
    | GetActivity
    | GetArrivals
    | GetScores
    | GetAttempts
)


class PeerTransport(Protocol):
    async def call(self, peer_url: str, request: PeerRequest) -> bytes:
        """Return the reply, or raise `UnavailableError`."""


class HttpPeerTransport:
    def __init__(
        self, session: aiohttp.ClientSession, peer_token: KeyRing, timeout_seconds: float
    ) -> None:
        self._session = session
        self._peer_token = peer_token
        self._timeout_seconds = timeout_seconds

    async def call(self, peer_url: str, request: PeerRequest) -> bytes:
        parts = _encode_request(request)
        size = sum(map(len, parts))
        timeout_seconds = self._timeout_seconds + size / _MIN_BYTES_PER_SECOND
        # `sock_read` starts once the kernel has the body, which may leave slowly.
        has_content = isinstance(request, PutBlob | PutCheckpoint | RelayCheckpoint)
        return await send_peer_request(
            self._session,
            self._peer_token,
            peer_url + PEER_PATH,
            parts,
            aiohttp.ClientTimeout(sock_read=None if has_content else self._timeout_seconds),
            head_timeout_seconds=None if has_content else timeout_seconds,
            stall_timeout_seconds=timeout_seconds if has_content else None,
        )


async def send_peer_request(
    session: aiohttp.ClientSession,
    peer_token: KeyRing,
    url: str,
    body_parts: Sequence[memoryview],
    client_timeout: aiohttp.ClientTimeout,
    head_timeout_seconds: float | None = None,
    stall_timeout_seconds: float | None = None,
) -> bytes:
    """POST `body_parts`, or GET if there are none. Raise `UnavailableError` without a 200 reply.

    `head_timeout_seconds` limits the time until the head of the reply has arrived.
    `stall_timeout_seconds` limits the time from the body's last progress until the reply's end.
    """
    headers = {"Authorization": f"Bearer {peer_token.get_active_key()}"}
    method = "GET"
    body: AsyncIterator[memoryview] | MonitoredBody | None = None
    stall_limit: AbstractAsyncContextManager[None] = nullcontext()
    if body_parts:
        method, body = "POST", _iterate_blocks(body_parts)
        headers["Content-Length"] = str(sum(map(len, body_parts)))
        if stall_timeout_seconds is not None:
            body = MonitoredBody(body)  # type: ignore[arg-type]
            stall_limit = body.limit_stall(stall_timeout_seconds)
    try:
        async with stall_limit:
            async with asyncio.timeout(head_timeout_seconds):
                response = await session.request(
                    method,
                    url,
                    data=body,
                    headers=headers,
                    read_bufsize=BUFFER_SIZE,
                    timeout=client_timeout,
                )
            async with response:
                content = await response.read()
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{url}: {type(error).__name__} {error}") from error
    if response.status != 200:
        raise UnavailableError(f"{url}: {content[:200]!r}")
    return content


def _encode_request(request: PeerRequest) -> list[memoryview]:
    if isinstance(request, PutBlob | PutCheckpoint | RelayCheckpoint):
        return encode_parts(request)
    return [memoryview(msgspec.msgpack.encode(request))]


async def _iterate_blocks(parts: Sequence[memoryview]) -> AsyncIterator[memoryview]:
    for part in parts:
        for start in range(0, len(part), BUFFER_SIZE):
            yield part[start : start + BUFFER_SIZE]


async def receive_request(stream: aiohttp.StreamReader, body: memoryview) -> PeerRequest:
    """Read the request into `body` with one copy. aiohttp's own `read` makes three."""
    offset = 0
    # `iter_chunks` would never end on the reader that aiohttp shares among all empty bodies.
    while not stream.at_eof():
        chunk, _ = await stream.readchunk()
        body[offset : offset + len(chunk)] = chunk
        offset += len(chunk)
    try:
        request: PeerRequest = msgspec.msgpack.decode(body[:offset], type=PeerRequest)
    except msgspec.ValidationError as error:
        # During an upgrade, the sender may run another release.
        message = f"this release does not serve the request: {error}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message) from error
    return request


async def fetch_content(
    transport: PeerTransport,
    nodes: Sequence[Node],
    request: GetBlob | GetCheckpoint,
    expected_size: int = 0,
) -> bytes:
    """Return the content from the first of `nodes` that has an intact copy."""
    digest = request.blob_id.digest if isinstance(request, GetBlob) else request.digest

    async def fetch_from(node: Node) -> bytes:
        content = await transport.call(node.peer_url, request)
        if await asyncio.to_thread(compute_digest, content) != digest:
            raise UnavailableError(f"{node.name} has no intact copy of {digest}")
        return content

    return (await call_hedged(fetch_from, nodes, hedge_seconds=get_hedge_seconds(expected_size)))[0]


def get_hedge_seconds(expected_size: int) -> float:
    """A second copy of content that is merely large would halve the bandwidth of the first."""
    return HEDGE_SECONDS + expected_size / _FETCH_BYTES_PER_SECOND


def add_slice_reply(total: IntVector, content: Buffer, start: int = 0) -> None:
    """Add the reply to `GetSlice` from `start`, or to `SumSlices`."""
    try:
        packing.add_values(total, content, start)
    except ValueError as error:
        raise UnavailableError(str(error)) from error
