"""A phone's network link: a transport wrapper that paces transfers and injects faults."""

import asyncio
import time
from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from http import HTTPStatus
from typing import NoReturn, cast

from msgspec import structs

from rookfl.client.http.transport import Request, Response, TransportError
from rookfl.protocol.device import SPEED_TEST_PATH
from rookfl.simulator.counters import Counters
from rookfl.simulator.devices.connections import Connections
from rookfl.simulator.devices.pacing import LinkSpeed, Pacer
from rookfl.simulator.devices.shared_model import SharedModel
from rookfl.simulator.devices.trace import Mark, create_mark
from rookfl.simulator.population import Behavior, DropoutPhase, EarlyPhase
from rookfl.simulator.scenario import Group

DropOut = Callable[[DropoutPhase | EarlyPhase], Awaitable[NoReturn]]

_LATE_UPLOAD_MARGIN_SECONDS = 1.0
_SUCCESS_STATUSES = (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT)


class DropoutError(Exception):
    """Unwinds the SDK call of a phone that vanished, which closes its connection."""


class Link:
    """The `Transport` of one phone. `start_round` must precede every transfer."""

    _behavior: Behavior
    _drop_out: DropOut
    _download_speed: LinkSpeed
    _upload_speed: LinkSpeed
    download_phase: DropoutPhase | EarlyPhase

    def __init__(
        self, connections: Connections, group: Group, time_scale: float, counters: Counters
    ) -> None:
        self._connections = connections
        self.clock = connections.clock
        self._group = group
        self._time_scale = time_scale
        self._counters = counters
        # The file or difference that the phone downloads now, by the last segment of each URL.
        self.shared_models: dict[str, SharedModel] = {}
        # The monotonic time of the round's deadline.
        self.deadline = 0.0
        # When the last byte of an update was sent.
        self.upload_end: Mark | None = None
        self._has_dropped_out = False

    def start_round(self, behavior: Behavior, size_ratio: float, drop_out: DropOut) -> None:
        """`size_ratio` is the job's model size over the emulated one.

        `drop_out` is awaited at the dropout's point of a transfer, with the connection still open.
        """
        self._behavior, self._drop_out = behavior, drop_out
        group, now = self._group, self.clock.get_time()
        # Congestion slows both directions of a link, so they share one seed.
        self._download_speed, self._upload_speed = (
            LinkSpeed(
                bytes_per_second * self._time_scale * size_ratio,
                group.speed_variation_ratio * distribution.sigma,
                group.speed_change_seconds / self._time_scale,
                now,
                behavior.training_seed,
            )
            for bytes_per_second, distribution in [
                (behavior.download_bytes_per_second, group.download_mbit_per_second),
                (behavior.upload_bytes_per_second, group.upload_mbit_per_second),
            ]
        )

    def end_round(self) -> None:
        """Release `drop_out`, whose owner refers to the link, without a garbage collection."""
        vars(self).pop("_drop_out", None)

    def send_request(self, request: Request) -> AbstractAsyncContextManager[Response]:
        if request.method == "PUT":
            return self._send_upload(request)
        if model := self.shared_models.get(request.url.rpartition("/")[2]):
            # The SDK's timeout for a slow CDN interrupts a silent dropout, and tries an aggregator.
            # An outage probe runs in a task of its own, which this error would not unwind.
            if self._has_dropped_out:
                raise DropoutError
            return self._send_download(request, model)
        if request.body and request.url.endswith(SPEED_TEST_PATH):
            request = _replace_body(request, self._iterate_speed_test(request))
        return self._connections.send_request(request)

    @asynccontextmanager
    async def _send_download(self, request: Request, model: SharedModel) -> AsyncIterator[Response]:
        async with self._connections.send_request(request) as response:
            if response.status in _SUCCESS_STATUSES:
                offset = 0
                if response.status == HTTPStatus.PARTIAL_CONTENT:
                    offset = int(request.headers["Range"].removeprefix("bytes=").partition("-")[0])
                chunks = self._iterate_download(response.chunks, model, offset)
                response = Response(response.status, response.headers, chunks)
            yield response

    @asynccontextmanager
    async def _send_upload(self, request: Request) -> AsyncIterator[Response]:
        # The delay is below the SDK, which would otherwise see the deadline and send no body.
        if self._behavior.uploads_late:
            self._clear_fault(uploads_late=False)
            await asyncio.sleep(self.deadline + _LATE_UPLOAD_MARGIN_SECONDS - time.monotonic())
            self._counters.late_upload_count += 1
        request = _replace_body(request, self._iterate_upload(request))
        async with self._connections.send_request(request) as response:
            if self._behavior.loses_reply:
                self._clear_fault(loses_reply=False)
                self._counters.lost_reply_count += 1
                raise TransportError("the scenario dropped the reply to the upload")
            yield response

    async def _iterate_download(
        self, source: AsyncIterable[bytes], model: SharedModel, offset: int
    ) -> AsyncIterator[bytes]:
        pacer, phase = Pacer(self._download_speed, self.clock), self.download_phase
        fraction = self._behavior.get_dropout_fraction(phase)
        end_offset = model.size if fraction is None else int(fraction * model.size)
        async for received in source:
            content = model.deduplicate_chunk(offset, received)
            del received
            view = memoryview(content)[: max(0, end_offset - offset)]
            async for chunk in pacer.iterate_chunks(view):
                self._counters.downloaded_bytes += len(chunk)
                if phase is EarlyPhase.PREFETCH:
                    self._counters.prefetched_bytes += len(chunk)
            offset += len(content)
            if fraction is not None and offset >= end_offset:
                self._has_dropped_out = True
                await self._drop_out(phase)
            # The SDK only hashes, slices and joins the chunks, which works for any buffer.
            yield cast(bytes, content)

    async def _iterate_speed_test(self, request: Request) -> AsyncIterator[memoryview]:
        async for chunk in self._pace_body(request, int(request.headers["Content-Length"])):
            self._counters.speed_test_bytes += len(chunk)
            yield chunk

    async def _iterate_upload(self, request: Request) -> AsyncIterator[memoryview]:
        dropout_fraction = self._behavior.get_dropout_fraction(DropoutPhase.UPLOAD)
        cut_fraction = self._behavior.cut_upload_fraction
        fraction = cut_fraction if dropout_fraction is None else dropout_fraction
        size = int(request.headers["Content-Length"])
        sent_size = size if fraction is None else int(fraction * size)
        async for chunk in self._pace_body(request, sent_size):
            yield chunk
        self.upload_end = create_mark(self.clock)
        if dropout_fraction is not None:
            await self._drop_out(DropoutPhase.UPLOAD)
        if cut_fraction is not None:
            self._clear_fault(cut_upload_fraction=None)
            self._counters.cut_upload_count += 1
            raise TransportError("the scenario cut the upload")

    async def _pace_body(self, request: Request, max_size: int) -> AsyncIterator[memoryview]:
        await self._connections.wait_for_handshakes()
        pacer = Pacer(self._upload_speed, self.clock)
        async for content in _iterate_body(request):
            async for chunk in pacer.iterate_chunks(content[:max_size]):
                max_size -= len(chunk)
                self._counters.uploaded_bytes += len(chunk)
                yield chunk

    def _clear_fault(self, **changes: object) -> None:
        """Keep a fault from recurring in the SDK's retries."""
        self._behavior = structs.replace(self._behavior, **changes)


def _replace_body(request: Request, body: AsyncIterable[memoryview]) -> Request:
    return Request(request.method, request.url, request.headers, body)


async def _iterate_body(request: Request) -> AsyncIterator[memoryview]:
    if isinstance(request.body, bytes):
        yield memoryview(request.body)
    elif request.body is not None:
        async for content in request.body:
            yield memoryview(content)
