"""A transport that records every exchange, and breaks some of them as a mobile network does."""

import asyncio
import hashlib
import random
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, replace
from typing import Any

import msgspec

from rookfl.client.transport import Request, Response, Transport, TransportError
from rookfl.core.tensors import Schema
from rookfl.protocol import device as wire
from tests.robustness.deltas import describe_payload
from tests.robustness.history import Exchange, HistoryWriter, Payload, get_time


@dataclass(frozen=True)
class Recorder:
    """What the recording transports of one process share."""

    transport: Transport
    writer: HistoryWriter
    schema: Schema
    generator: random.Random
    # Each request other than a check-in times out after a random 30% to 100% of this.
    request_timeout_seconds: float


class RecordingTransport:
    """With `failure_probability` each, an upload is cut and a reply is cut after it is recorded."""

    def __init__(self, recorder: Recorder, client: str, failure_probability: float = 0.0) -> None:
        self._recorder = recorder
        self._client = client
        self._failure_probability = failure_probability
        self._payloads: dict[str, Payload] = {}

    @asynccontextmanager
    async def send_request(self, request: Request) -> AsyncIterator[Response]:
        headers = {key: value for key, value in request.headers.items() if key != "Authorization"}
        fields: dict[str, Any] = {"method": request.method, "url": request.url, "headers": headers}
        timeout_seconds = self._recorder.request_timeout_seconds
        timeout_seconds *= self._recorder.generator.uniform(0.3, 1)
        if request.method == "POST":
            fields["request"] = msgspec.json.decode(request.body)
            timeout_seconds = None
        elif request.method == "PUT":
            fields["payload"] = self._describe_upload(request)
            request = replace(request, body=self._iterate_upload(request.body, fields))

        response, content = None, bytearray()
        fields |= {"start": get_time(), "error": "cancelled"}
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._recorder.transport.send_request(request) as response,
            ):
                async for chunk in response.chunks:
                    content += chunk
            fields["error"] = None
        except (TransportError, TimeoutError) as error:
            fields["error"] = str(error) or "timeout"
            raise TransportError(fields["error"]) from error
        finally:
            fields["end"] = get_time()
            if response is not None:
                fields |= _describe_reply(request, response.status, content)
            self._recorder.writer.write_event(Exchange(client=self._client, **fields))
        yield replace(response, chunks=self._iterate_reply(content))

    def _describe_upload(self, request: Request) -> Payload:
        """A resumed upload stands for the whole body, so a wrong splice breaks P1."""
        update_id = request.headers[wire.UPDATE_ID_HEADER]
        if int(request.headers.get(wire.UPLOAD_OFFSET_HEADER, 0)) == 0:
            self._payloads[update_id] = describe_payload(request.body, self._recorder.schema)
        return self._payloads[update_id]

    def _draw_cut_position(self, size: int) -> int | None:
        generator = self._recorder.generator
        is_cut = size > 0 and generator.random() < self._failure_probability
        return generator.randrange(size) if is_cut else None

    async def _iterate_upload(
        self, body: bytes, fields: dict[str, Any]
    ) -> AsyncIterator[memoryview]:
        if (position := self._draw_cut_position(len(body))) is not None:
            yield memoryview(body)[:position]
            raise TransportError("the upload was cut")
        yield memoryview(body)[:-1]
        fields["payload"] = msgspec.structs.replace(fields["payload"], sent_time=get_time())
        yield memoryview(body)[-1:]

    async def _iterate_reply(self, content: bytearray) -> AsyncIterator[bytes]:
        position = self._draw_cut_position(len(content))
        yield bytes(content[:position])
        if position is not None:
            raise TransportError("the reply was cut")


def _describe_reply(request: Request, status: int, content: bytearray) -> dict[str, Any]:
    if status < 300 and ("/models/" in request.url or "/blobs/" in request.url):
        digest = hashlib.sha256(content).hexdigest()
        return {"status": status, "content_digest": digest, "content_size": len(content)}
    with suppress(msgspec.DecodeError):
        return {"status": status, "reply": msgspec.json.decode(content)}
    return {}
