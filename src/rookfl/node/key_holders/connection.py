"""Requests to one key holder, and the batching of its registrations."""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

import aiohttp
import msgspec

from rookfl.auth.key_rings import FileKeyRing
from rookfl.core.masking.descriptor import Descriptor
from rookfl.node.config import KeyHolderAddress
from rookfl.node.key_holders.messages import (
    KEY_HOLDER_PATH,
    HolderRequest,
    RegisterReports,
    RegistrationResult,
    SealedReport,
)
from rookfl.node.peers.transport import BUFFER_SIZE
from rookfl.protocol.errors import (
    ErrorCode,
    ErrorReply,
    ProtocolError,
    RefusalError,
    UnavailableError,
)
from rookfl.system.serialization.config_files import ConfigError

T = TypeVar("T")

_MAX_BATCH_SIZE = 64
_MAX_QUEUE_LENGTH = 4096
_MAX_CONSECUTIVE_REFUSALS = 8
_MAX_REPLY_SIZE = 2**20
_MAX_MESSAGE_LENGTH = 300
_REGISTRATION_DECODER = msgspec.msgpack.Decoder(list[RegistrationResult])


class MissingKeyCause(str):
    """The cause of a refusal with `lacks_enrollment_key`, which a quorum may overrule."""


class _PolicyCause(str):
    """The cause of a refusal with `is_policy_refusal`, which is no failure of the holder."""


class Registration(NamedTuple):
    descriptor: Descriptor
    report: SealedReport
    # Receives the residual, the cause of the report's refusal, or the failure of the request.
    set_result: Callable[[bytes | str | ProtocolError], None]


class HolderConnection:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        addresses: Sequence[KeyHolderAddress],
        holder_index: int,
        timeout_seconds: float,
        enrollment_keys: list[str],
    ) -> None:
        self._session = session
        self._addresses = addresses
        self._holder_index = holder_index
        self._timeout_seconds = timeout_seconds
        self._enrollment_keys = enrollment_keys
        self._tokens: dict[Path, FileKeyRing] = {}
        # A holder that falls behind loses the oldest reports, and receives them with the list.
        self._queue: deque[Registration] = deque(maxlen=_MAX_QUEUE_LENGTH)
        self._has_registrations = asyncio.Event()
        self._refusal_count = 0
        # False after a failure or a late reply, until the next reply.
        self.is_responsive = True

    @property
    def is_accepting(self) -> bool:
        """A holder that refuses every report, as with a wrong enrollment key, counts as failed."""
        return self.is_responsive and self._refusal_count < _MAX_CONSECUTIVE_REFUSALS

    @property
    def address(self) -> KeyHolderAddress:
        if not self._addresses:
            raise UnavailableError("the node file has no key_holders")
        return self._addresses[self._holder_index]

    async def send_request(
        self,
        request: HolderRequest,
        reply_decoder: msgspec.msgpack.Decoder[T],
        extra_seconds: float = 0.0,
        extra_reply_size: int = 0,
    ) -> T:
        """Raise `RefusalError` with `not_found` or `forbidden`, or else `UnavailableError`."""
        address = self.address
        try:
            async with (
                asyncio.timeout(self._timeout_seconds + extra_seconds),
                self._session.post(
                    address.url + KEY_HOLDER_PATH,
                    data=aiohttp.BytesPayload(msgspec.msgpack.encode(request)),
                    headers={"Authorization": f"Bearer {self._read_token(address.token_file)}"},
                    read_bufsize=BUFFER_SIZE,
                    allow_redirects=False,
                ) as response,
            ):
                # A key holder is not trusted, so it must not exhaust this node's memory.
                content = await _read_reply(response, _MAX_REPLY_SIZE + extra_reply_size)
            if response.status == 200:
                self.is_responsive = True
                return reply_decoder.decode(content)
            reply = msgspec.json.decode(content, type=ErrorReply)
        except (aiohttp.ClientError, ConfigError, OSError, RecursionError, ValueError) as error:
            self.is_responsive = False
            detail = f"{type(error).__name__} {error}".strip()
            raise UnavailableError(f"{address.name} gave no valid reply", detail) from error
        message = f"{address.name}: {reply.message[:_MAX_MESSAGE_LENGTH]}"
        if reply.code in (ErrorCode.NOT_FOUND, ErrorCode.FORBIDDEN):
            raise RefusalError(reply.code, message)
        raise UnavailableError(message)

    def queue_registration(self, registration: Registration) -> None:
        self._queue.append(registration)
        self._has_registrations.set()

    async def send_registrations(self) -> None:
        """Until cancelled, send together the reports that arrived during the previous request."""
        while True:
            await self._has_registrations.wait()
            self._has_registrations.clear()
            while self._queue:
                await self._send_batch(self._take_batch())

    def _take_batch(self) -> list[Registration]:
        digest = self._queue[0].descriptor.digest
        batch: list[Registration] = []
        others: list[Registration] = []
        while self._queue and len(batch) < _MAX_BATCH_SIZE:
            item = self._queue.popleft()
            (batch if item.descriptor.digest == digest else others).append(item)
        self._queue.extendleft(reversed(others))
        return batch

    async def _send_batch(self, batch: list[Registration]) -> None:
        descriptor = batch[0].descriptor
        reports = [item.report for item in batch]
        request = RegisterReports(descriptor, reports, self._enrollment_keys)
        results: list[bytes | str | ProtocolError]
        try:
            seconds = get_registration_timeout(descriptor, len(batch))
            reply = await self.send_request(request, _REGISTRATION_DECODER, seconds)
            results = [_convert_result(item) for item in reply]
            if len(results) != len(batch):
                raise UnavailableError(f"{self.address.name} answered for {len(results)} reports")
        except ProtocolError as error:
            results = [error] * len(batch)
        for item, result in zip(batch, results, strict=True):
            if isinstance(result, str) and not isinstance(result, _PolicyCause):
                self._refusal_count += 1
            elif isinstance(result, bytes):
                self._refusal_count = 0
            item.set_result(result)

    def _read_token(self, path: Path) -> str:
        if path not in self._tokens:
            self._tokens[path] = FileKeyRing(path)
        return self._tokens[path].get_active_key()


def get_registration_timeout(descriptor: Descriptor, report_count: int) -> float:
    """Return about ten times what a key holder needs to register `report_count` reports."""
    return report_count * (0.004 + descriptor.value_count * 1e-8)


def _convert_result(result: RegistrationResult) -> bytes | str:
    cause = result.refusal[:_MAX_MESSAGE_LENGTH]
    if result.is_policy_refusal:
        return _PolicyCause(cause)
    return result.residual or (MissingKeyCause(cause) if result.lacks_enrollment_key else cause)


async def _read_reply(response: aiohttp.ClientResponse, max_size: int) -> bytearray:
    content = bytearray()
    async for chunk in response.content.iter_any():
        content += chunk
        if len(content) > max_size:
            raise ValueError(f"the reply exceeds {max_size} bytes")
    return content
