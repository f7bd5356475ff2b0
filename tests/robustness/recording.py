"""A transport that records every exchange, and breaks some of them as a mobile network does."""

import asyncio
import hashlib
import random
import zlib
from collections.abc import AsyncIterable, AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field, replace
from typing import Any

import jwt
import msgspec

from rookfl.client.http.transport import Request, Response, Transport, TransportError
from rookfl.protocol import device as wire
from rookfl.tensors import Schema
from tests.robustness.deltas import describe_payload
from tests.robustness.history import Exchange, HistoryWriter, Payload, get_time

# Time for the server to store the first part of a cut upload, so that it can be resumed.
_CUT_DELAY_SECONDS = 0.05
_SHORT_TIMEOUT_RANGE = (1.2, 4.0)
# Longer than the silence after which an aggregator moves an upload from memory to disk.
_STALL_RANGE = (0.6, 1.0)


@dataclass(frozen=True)
class Recorder:
    """What the recording transports of one process share."""

    transport: Transport
    writer: HistoryWriter
    schema: Schema
    generator: random.Random
    # True for a large fleet, whose millions of check-ins outside a cohort name no version.
    omits_idle_check_ins: bool = False
    # The share of uploads that stop sending for a moment, at a random position.
    stall_probability: float = 0.0
    is_secure: bool = False
    # The update ID and CRC-32 of each valid masked report, since no other party can validate one.
    report_checksums: set[tuple[str, int]] = field(default_factory=set)


class RecordingTransport:
    """With `failure_probability` each, an upload is cut and a reply is cut after it is recorded.

    Without a `client`, the name is the device ID in each request's token. `has_short_timeout`
    abandons every request but a check-in early, so that its retry races against it.
    """

    def __init__(
        self,
        recorder: Recorder,
        client: str | None = None,
        failure_probability: float = 0.0,
        *,
        has_short_timeout: bool = False,
    ) -> None:
        self._recorder = recorder
        self._client = client
        self._failure_probability = failure_probability
        self._has_short_timeout = has_short_timeout
        self._payloads: dict[str, Payload] = {}

    @asynccontextmanager
    async def send_request(self, request: Request) -> AsyncIterator[Response]:
        if "Authorization" not in request.headers:
            # A CDN's reply is encrypted, and makes no promise.
            async with self._recorder.transport.send_request(request) as response:
                yield response
            return
        headers = {key: value for key, value in request.headers.items() if key != "Authorization"}
        fields: dict[str, Any] = {"method": request.method, "url": request.url, "headers": headers}
        is_check_in = request.url.endswith("/check-in")
        timeout_seconds = None
        if self._has_short_timeout and not is_check_in:
            timeout_seconds = self._recorder.generator.uniform(*_SHORT_TIMEOUT_RANGE)
        if request.method in ("POST", "PATCH") and not request.url.endswith(wire.SPEED_TEST_PATH):
            fields["request"] = msgspec.json.decode(request.body)
        elif request.method == "PUT":
            fields["payload"] = self._describe_upload(request)
            request = replace(request, body=self._iterate_upload(request, fields))

        fields |= {"start": get_time(), "error": "cancelled"}
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._recorder.transport.send_request(request) as response,
            ):
                is_blob = response.status < 300 and (
                    "/models/" in request.url or "/blobs/" in request.url
                )
                if is_blob:
                    fields |= {"status": response.status, "content_digest": hashlib.sha256()}
                    yield replace(response, chunks=self._iterate_blob(response, fields))
                    return
                content = await response.read_body()
            fields["error"] = None
            with suppress(msgspec.DecodeError):
                reply = msgspec.json.decode(b"{}" if response.status == 204 else content)
                fields |= {"reply": reply, "status": response.status}
        except (TransportError, TimeoutError) as error:
            fields["error"] = str(error) or "timeout"
            raise TransportError(fields["error"]) from error
        finally:
            self._write_exchange(request, fields, is_check_in)
        yield replace(response, chunks=self._iterate_reply(content))

    def _write_exchange(self, request: Request, fields: dict[str, Any], is_check_in: bool) -> None:
        end = get_time()
        is_idle = is_check_in and "round_id" not in fields.get("reply", {})
        # A member's held check-in can end without a reply, although its report was used.
        if is_idle and not fields["request"].get("ready") and self._recorder.omits_idle_check_ins:
            return
        if "content_digest" in fields:
            fields["content_digest"] = fields["content_digest"].hexdigest()
        token = request.headers["Authorization"].removeprefix("Bearer ")
        client = self._client or jwt.decode(token, options={"verify_signature": False})["sub"]
        self._recorder.writer.write_event(Exchange(client=client, end=end, **fields))

    def _describe_upload(self, request: Request) -> Payload:
        """A resumed upload stands for the whole body, so a wrong splice breaks P1."""
        if not isinstance(request.body, bytes):
            # A paced body is never whole in memory. The checker compares its checksum.
            return Payload(is_valid=True, has_only_model_tensors=True)
        update_id = request.headers[wire.UPDATE_ID_HEADER]
        if int(request.headers.get(wire.UPLOAD_OFFSET_HEADER, 0)) == 0:
            self._payloads[update_id] = self._describe_body(update_id, request.body)
        return self._payloads[update_id]

    def _describe_body(self, update_id: str, body: bytes) -> Payload:
        if not self._recorder.is_secure:
            return describe_payload(body, self._recorder.schema)
        is_valid = (update_id, zlib.crc32(body)) in self._recorder.report_checksums
        return Payload(is_valid, has_only_model_tensors=True, encoding="masked")

    def _draw_cut_position(self, size: int) -> int | None:
        generator = self._recorder.generator
        is_cut = size > 0 and generator.random() < self._failure_probability
        return generator.randrange(size) if is_cut else None

    async def _iterate_upload(
        self, request: Request, fields: dict[str, Any]
    ) -> AsyncIterator[memoryview]:
        remaining_size, checksum = int(request.headers["Content-Length"]), 0

        def record_last_byte() -> None:
            payload = fields["payload"]
            fields["payload"] = msgspec.structs.replace(
                payload, checksum=checksum, sent_time=get_time()
            )

        if not remaining_size:
            record_last_byte()
        async for chunk in self._iterate_until_cut(request.body):
            checksum = zlib.crc32(chunk, checksum)
            remaining_size -= len(chunk)
            if remaining_size == 0 and len(chunk):
                yield chunk[:-1]
                record_last_byte()
                chunk = chunk[-1:]
            yield chunk

    async def _iterate_until_cut(
        self, body: bytes | AsyncIterable[memoryview]
    ) -> AsyncIterator[memoryview]:
        if not isinstance(body, bytes):
            async for chunk in body:
                yield memoryview(chunk).cast("B")
            return
        position = self._draw_cut_position(len(body))
        content, generator = memoryview(body)[:position], self._recorder.generator
        stall_probability = self._recorder.stall_probability
        if content and stall_probability and generator.random() < stall_probability:
            stall_position = generator.randrange(len(content))
            yield content[:stall_position]
            await asyncio.sleep(generator.uniform(*_STALL_RANGE))
            content = content[stall_position:]
        yield content
        if position is not None:
            await asyncio.sleep(_CUT_DELAY_SECONDS)
            raise TransportError("the upload was cut")

    async def _iterate_blob(
        self, response: Response, fields: dict[str, Any]
    ) -> AsyncIterator[bytes]:
        position = self._draw_cut_position(int(response.headers["content-length"]))
        async for chunk in response.chunks:
            start = fields.get("content_size", 0)
            fields["content_digest"].update(chunk)
            fields["content_size"] = start + len(chunk)
            if position is not None and position < start + len(chunk):
                yield chunk[: position - start]
                raise TransportError("the reply was cut")
            yield chunk
        fields["error"] = None

    async def _iterate_reply(self, content: bytes) -> AsyncIterator[bytes]:
        position = self._draw_cut_position(len(content))
        yield content[:position]
        if position is not None:
            raise TransportError("the reply was cut")
