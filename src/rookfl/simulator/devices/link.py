"""A phone's network link: a transport wrapper that paces transfers and injects faults."""

import asyncio
import dataclasses
import math
import time
from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from http import HTTPStatus
from typing import NoReturn, cast

from msgspec import structs

from rookfl.client.http.transport import Request, Response, Transport, TransportError
from rookfl.protocol.device import Assignment
from rookfl.simulator.counters import Counters
from rookfl.simulator.devices.shared_model import SharedModel
from rookfl.simulator.population import Behavior, DropoutPhase
from rookfl.simulator.scenario import Scenario

_CHUNK_SECONDS = 0.5
_MAX_CHUNK_BYTES = 256 * 2**10
_LATE_UPLOAD_MARGIN_SECONDS = 1.0
_SUCCESS_STATUSES = (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT)


class Pacer:
    """Releases bytes at `bytes_per_second`, counted from its construction."""

    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        self._chunk_bytes = min(math.ceil(bytes_per_second * _CHUNK_SECONDS), _MAX_CHUNK_BYTES)
        self._release_time = time.monotonic()

    async def iterate_chunks(self, content: memoryview) -> AsyncIterator[memoryview]:
        for start in range(0, len(content), self._chunk_bytes):
            chunk = content[start : start + self._chunk_bytes]
            # An absolute schedule keeps the event loop's lag from accumulating over the chunks.
            self._release_time += len(chunk) / self._bytes_per_second
            await asyncio.sleep(self._release_time - time.monotonic())
            yield chunk


class Link:
    """The `Transport` of one phone for one assignment.

    `drop_out` is awaited at the dropout's point of a transfer, with the connection still open.
    """

    def __init__(
        self,
        transport: Transport,
        scenario: Scenario,
        assignment: Assignment,
        shared_model: SharedModel,
        behavior: Behavior,
        counters: Counters,
        drop_out: Callable[[], Awaitable[NoReturn]],
    ) -> None:
        self._transport = transport
        self._shared_model = shared_model
        self._behavior = behavior
        self._counters = counters
        self._drop_out = drop_out
        self._deadline = time.monotonic() + assignment.remaining_seconds
        # Both sizes are in float32, so an encoding shortens an emulated transfer like a real one.
        emulated_size = scenario.emulated_model_size or assignment.model.size
        self._speed_factor = scenario.time_scale * assignment.model.size / emulated_size
        self._downloaded_bytes = 0

    def start_download(self, shared_model: SharedModel) -> None:
        self._shared_model, self._downloaded_bytes = shared_model, 0

    @asynccontextmanager
    async def send_request(self, request: Request) -> AsyncIterator[Response]:
        is_upload = request.method == "PUT"
        if is_upload:
            await self._delay_late_upload()
            request = dataclasses.replace(request, body=self._iterate_upload(request))
        async with self._transport.send_request(request) as response:
            if is_upload and self._behavior.loses_reply:
                self._clear_fault(loses_reply=False)
                self._counters.lost_reply_count += 1
                raise TransportError("the scenario dropped the reply to the upload")
            if (
                request.url.endswith(self._shared_model.digest)
                and response.status in _SUCCESS_STATUSES
            ):
                response = dataclasses.replace(
                    response, chunks=self._iterate_download(response.chunks)
                )
            yield response

    async def _delay_late_upload(self) -> None:
        # The delay is below the SDK, which would otherwise see the deadline and send no body.
        if self._behavior.uploads_late:
            self._clear_fault(uploads_late=False)
            await asyncio.sleep(self._deadline + _LATE_UPLOAD_MARGIN_SECONDS - time.monotonic())
            self._counters.late_upload_count += 1

    async def _iterate_download(self, source: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
        pacer = Pacer(self._behavior.download_bytes_per_second * self._speed_factor)
        fraction = self._behavior.get_dropout_fraction(DropoutPhase.DOWNLOAD)
        byte_limit = (
            self._shared_model.size if fraction is None else int(fraction * self._shared_model.size)
        )
        async for content in source:
            offset = self._downloaded_bytes
            view = memoryview(content)[: max(0, byte_limit - offset)]
            async for chunk in pacer.iterate_chunks(view):
                self._downloaded_bytes += len(chunk)
                self._counters.downloaded_bytes += len(chunk)
            if fraction is not None and self._downloaded_bytes >= byte_limit:
                await self._drop_out()
            # The SDK only hashes and joins the chunks, which works for any buffer.
            yield cast(bytes, self._shared_model.deduplicate_chunk(offset, content))

    async def _iterate_upload(self, request: Request) -> AsyncIterator[memoryview]:
        pacer = Pacer(self._behavior.upload_bytes_per_second * self._speed_factor)
        dropout_fraction = self._behavior.get_dropout_fraction(DropoutPhase.UPLOAD)
        cut_fraction = self._behavior.cut_upload_fraction
        fraction = cut_fraction if dropout_fraction is None else dropout_fraction
        size = int(request.headers["Content-Length"])
        remaining_bytes = size if fraction is None else int(fraction * size)
        async for content in _iterate_body(request):
            async for chunk in pacer.iterate_chunks(content[:remaining_bytes]):
                remaining_bytes -= len(chunk)
                self._counters.uploaded_bytes += len(chunk)
                yield chunk
        if dropout_fraction is not None:
            await self._drop_out()
        if cut_fraction is not None:
            self._clear_fault(cut_upload_fraction=None)
            self._counters.cut_upload_count += 1
            raise TransportError("the scenario cut the upload")

    def _clear_fault(self, **changes: object) -> None:
        """Keep a fault from recurring in the SDK's retries."""
        self._behavior = structs.replace(self._behavior, **changes)


async def _iterate_body(request: Request) -> AsyncIterator[memoryview]:
    if isinstance(request.body, bytes):
        yield memoryview(request.body)
    elif request.body is not None:
        async for content in request.body:
            yield memoryview(content)
