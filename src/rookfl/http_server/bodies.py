"""Request bodies: with a declared length, chunked, or gzip-encoded."""

import asyncio
import time
import zlib
from typing import Protocol

import httptools

from rookfl.http_server.stream import FAST_CLIENT_SECONDS, FAST_CLIENT_SIZE, Stream, move_prefix
from rookfl.protocol.errors import ErrorCode, RefusalError

_MAX_FRAMING_SIZE = 64 * 1024
# The bytes for which a read waits. A cut TLS upload loses up to one batch.
_MIN_BATCH_SIZE, _MAX_BATCH_SIZE = 64 * 1024, 256 * 1024
_BATCHES_PER_BODY = 16
_GZIP_BLOCK_SIZE = 64 * 1024
_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS
_DISCARD_BUFFER = memoryview(bytearray(_MAX_BATCH_SIZE))


class Body(Protocol):
    @property
    def size(self) -> int | None:
        """The decoded size, if the request declares it."""

    async def read_into(self, target: memoryview) -> int:
        """Wait for data and return the number of bytes written, which is 0 only at the end.

        No await follows the write, so concurrent readers can share one `target`.
        """


class FramedBody:
    """A body as it is sent. `100 Continue` precedes the first read, so a refusal saves the body."""

    size: int | None = None
    # True once the next request on the connection starts at the beginning of `stream.pending`.
    is_consumed = False

    def __init__(self, stream: Stream, expects_continue: bool) -> None:
        self._stream = stream
        self._expects_continue = expects_continue

    async def read_into(self, target: memoryview) -> int:
        if self._expects_continue:
            self._expects_continue = False
            await self._stream.send(b"HTTP/1.1 100 Continue\r\n\r\n")
        return await self._receive_into(target)

    async def _receive_into(self, target: memoryview) -> int:
        raise NotImplementedError


class SizedBody(FramedBody):
    def __init__(self, stream: Stream, expects_continue: bool, size: int) -> None:
        super().__init__(stream, expects_continue)
        self.size = self._remaining_size = size
        self.is_consumed = size == 0
        # A single batch, such as a speed test, is not worth the change of the queue.
        self._is_transfer = size > _MIN_BATCH_SIZE
        self._batch_size = min(max(size // _BATCHES_PER_BODY, _MIN_BATCH_SIZE), _MAX_BATCH_SIZE)
        # The bytes since the last measurement of the client's rate, and the time of it.
        self._sample_size, self._sampled_at = 0, time.monotonic()
        self._is_client_fast = False

    async def _receive_into(self, target: memoryview) -> int:
        if not (target := target[: self._remaining_size]):
            return 0
        if self._is_transfer:
            self._stream.start_transfer()
        batch_size = self._stream.fast_batch_size if self._is_client_fast else self._batch_size
        size = await self._stream.receive_into(target, min(len(target), batch_size))
        self._measure_rate(size)
        self._remaining_size -= size
        self.is_consumed = self._remaining_size == 0
        return size

    def _measure_rate(self, size: int) -> None:
        self._sample_size += size
        if self._is_client_fast or self._sample_size >= FAST_CLIENT_SIZE:
            now = time.monotonic()
            max_seconds = FAST_CLIENT_SECONDS * self._sample_size / FAST_CLIENT_SIZE
            self._is_client_fast = now - self._sampled_at < max_seconds
            self._sample_size, self._sampled_at = 0, now


class ChunkedBody(FramedBody):
    def __init__(self, stream: Stream, expects_continue: bool) -> None:
        super().__init__(stream, expects_continue)
        self._decoded = bytearray()
        self._framing_size = 0
        self._has_ended = False
        self._parser = httptools.HttpRequestParser(self)
        self._parser.feed_data(b"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n")

    def on_message_begin(self) -> None:
        # The parser has run into a pipelined request. Closing makes the client send it again.
        self.is_consumed = False

    def on_body(self, content: bytes) -> None:
        if not self._has_ended:
            self._decoded += content
            self._framing_size = 0
            self._stream.record_activity()

    def on_message_complete(self) -> None:
        self.is_consumed, self._has_ended = not self._has_ended, True

    async def _receive_into(self, target: memoryview) -> int:
        while not (self._decoded or self._has_ended):
            if self._stream.pending:
                self._parse_pending()
            else:
                await self._stream.receive_pending()
        return move_prefix(self._decoded, target)

    def _parse_pending(self) -> None:
        content, self._stream.pending = self._stream.pending, bytearray()
        self._framing_size += len(content)
        try:
            self._parser.feed_data(content)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self.is_consumed = False
            if not self._has_ended:
                message = f"the chunked encoding is invalid: {error}"
                raise RefusalError(ErrorCode.INVALID_REQUEST, message) from error
        if self._framing_size > _MAX_FRAMING_SIZE:
            message = f"chunk extensions and trailers exceed {_MAX_FRAMING_SIZE} bytes"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)


class GzipBody:
    """Decompresses only as much as is read, so the reader's size limit bounds the work."""

    size = None

    def __init__(self, source: Body) -> None:
        self._source = source
        self._decompressor = zlib.decompressobj(_GZIP_WINDOW_BITS)

    async def read_into(self, target: memoryview) -> int:
        while target:
            decompressor = self._decompressor
            if decompressor.eof:
                # A gzip stream is a sequence of members.
                if not (compressed := decompressor.unused_data or await self._read_block()):
                    break
                decompressor = self._decompressor = zlib.decompressobj(_GZIP_WINDOW_BITS)
                # One block can hold thousands of empty members.
                await asyncio.sleep(0)
            else:
                compressed = decompressor.unconsumed_tail or await self._read_block()
            try:
                content = decompressor.decompress(compressed, len(target))
            except zlib.error as error:
                message = f"the gzip encoding is invalid: {error}"
                raise RefusalError(ErrorCode.INVALID_REQUEST, message) from error
            if content:
                target[: len(content)] = content
                return len(content)
            if not (compressed or decompressor.eof):
                raise RefusalError(ErrorCode.TRUNCATED_BODY, "the gzip stream ends early")
        return 0

    async def _read_block(self) -> memoryview:
        block = memoryview(bytearray(_GZIP_BLOCK_SIZE))
        return block[: await self._source.read_into(block)]


async def discard_body(body: Body, max_size: int) -> None:
    size = 0
    if (body.size or 0) <= max_size:
        while size <= max_size and (count := await body.read_into(_DISCARD_BUFFER)):
            size += count
    _check_size(body, size, max_size)


async def read_body(body: Body, max_size: int) -> memoryview:
    buffer, size = memoryview(bytearray(max_size + 1)), 0
    if (body.size or 0) <= max_size:
        while size <= max_size and (count := await body.read_into(buffer[size:])):
            size += count
    _check_size(body, size, max_size)
    return buffer[:size]


def _check_size(body: Body, received_size: int, max_size: int) -> None:
    if max(received_size, body.size or 0) > max_size:
        raise RefusalError(ErrorCode.OVERSIZED_BODY, f"the body exceeds {max_size} bytes")
