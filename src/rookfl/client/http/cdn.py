"""Requests to a CDN, which gets no token and one attempt (docs/protocol.md, "CDN")."""

import contextlib
import logging
import time
from collections.abc import AsyncIterable, AsyncIterator, Callable, Mapping
from dataclasses import replace
from http import HTTPStatus

from rookfl.client.http.downloads import Download
from rookfl.client.http.transport import Request, Response, Transport, limit_wait
from rookfl.protocol.errors import UnavailableError

# The rest of a round's time is left for an aggregator.
_TIMEOUT_SECONDS = 3.0
# Of a body, in each `_TIMEOUT_SECONDS`. An aggregator continues a slower one.
_MIN_PROGRESS_SIZE = 96 * 2**10
_FAILURE_DELAY_SECONDS = 600.0

_logger = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def _limit_progress(url: str) -> AsyncIterator[Callable[[], None]]:
    try:
        async with limit_wait(_TIMEOUT_SECONDS) as restart_timeout:
            yield restart_timeout
    except TimeoutError:
        raise UnavailableError(f"{url}: the response is absent or too slow") from None


async def _count_progress(
    chunks: AsyncIterable[bytes], restart_timeout: Callable[[], None]
) -> AsyncIterator[bytes]:
    progress_size = 0
    async for chunk in chunks:
        if (progress_size := progress_size + len(chunk)) >= _MIN_PROGRESS_SIZE:
            progress_size = 0
            restart_timeout()
        yield chunk


class CdnClient:
    __slots__ = ("retry_time", "transport")

    def __init__(self, transport: Transport) -> None:
        self.transport = transport
        # The monotonic time before which the CDN is not asked again.
        self.retry_time = 0.0

    @contextlib.asynccontextmanager
    async def open_response(
        self, url: str, headers: Mapping[str, str] | None = None
    ) -> AsyncIterator[Response]:
        """Send a GET, or raise `UnavailableError`. One within the context is a failure too."""
        if time.monotonic() < self.retry_time:
            raise UnavailableError(f"{url}: the CDN has failed recently")
        try:
            async with contextlib.AsyncExitStack() as stack:
                exchange = self.transport.send_request(Request("GET", url, headers or {}))
                restart_timeout = await stack.enter_async_context(_limit_progress(url))
                response = await stack.enter_async_context(exchange)
                restart_timeout()
                # An error's body and `Retry-After` say nothing about the aggregators.
                if response.status not in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
                    raise UnavailableError(f"{url}: HTTP status {response.status}")
                yield replace(response, chunks=_count_progress(response.chunks, restart_timeout))
        except UnavailableError as error:
            _logger.info("the CDN failed: %s", error)
            self.retry_time = time.monotonic() + _FAILURE_DELAY_SECONDS
            raise

    async def continue_download(
        self, download: Download, end_offset: int | None, clock: Callable[[], float]
    ) -> None:
        """Like `FailoverClient.continue_download`, but a failure only leaves bytes missing."""
        if download.cdn is None or download.is_complete or download.has_range(end_offset):
            return
        url, key, started_at = download.cdn.url, bytes.fromhex(download.cdn.key), clock()
        with contextlib.suppress(UnavailableError):
            async with self.open_response(url, download.create_headers(end_offset)) as response:
                await download.read_response(url, response, started_at, clock, key)
                if not download.has_range(end_offset):
                    download.check_digest(url)
