"""Authenticated requests with retries and failover, for the device and operator clients."""

import asyncio
import functools
import random
import re
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, nullcontext
from typing import TypeVar
from urllib.parse import urlsplit

from rookfl.client.http.downloads import Download
from rookfl.client.http.outages import DeadNodeError, Watch, watch_request
from rookfl.client.http.responses import (
    check_status,
    get_retry_time,
    parse_server_wait,
    read_message,
)
from rookfl.client.http.transport import Request, Response, Transport, TransportError
from rookfl.core.records.identifiers import Role
from rookfl.protocol.device import OUTAGES_PATH, Outages
from rookfl.protocol.errors import ErrorCode, RefusalError, RetryableError
from rookfl.protocol.operator import CLUSTER_PATH, JOB_ID_PATTERN, ClusterStatus

T = TypeVar("T")
# A sequence of buffers is sent as their concatenation, without building it in memory.
Content = bytes | Sequence[bytes | memoryview]

DEFAULT_RETRY_TIMEOUT_SECONDS = 60.0

_MIN_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_SECONDS = 8.0
_MAX_URGENT_BACKOFF_SECONDS = 4.0
# A shard moves within this time, and a longer backoff meanwhile would add to that gap.
_FAILOVER_SECONDS = 5.0
_MAX_FAILOVER_BACKOFF_SECONDS = 1.0
_STALL_SECONDS = 2.0
_ENTRY_URL_PATTERN = re.compile(r"https?://[^/?#\s]+/?")


class FailoverClient:
    """Sends each request to the entry URL that failed least recently.

    With the `role` of the nodes at `urls`, a stalled request ends once its server is reported dead.
    """

    __slots__ = (
        "_authorization",
        "_failure_times",
        "_role",
        "_transport",
        "clock",
        "entry_urls",
        "preferred_origin",
    )

    def __init__(
        self, urls: Sequence[str], token: str, transport: Transport, role: Role | None = None
    ) -> None:
        if not (origins := _parse_entry_urls(tuple(urls))):
            raise ValueError(f"urls is {urls!r}; expected a list of http(s)://HOST[:PORT] values")
        # Devices that all started at the first URL would overload that node.
        self.entry_urls = sorted(origins, key=lambda _: random.random())
        self._failure_times: dict[str, float] = {}
        self._authorization = f"Bearer {token.strip()}"
        self._transport = transport
        self._role = role
        # Replaces the entry URLs until a request to it fails.
        self.preferred_origin: str | None = None
        # Times the transfers from which a device derives its speeds.
        self.clock: Callable[[], float] = time.monotonic

    async def retry_request(
        self,
        target: str,
        attempt: Callable[[str], Awaitable[T]],
        timeout_seconds: float,
        *,
        is_urgent: bool = True,
    ) -> T:
        """Call `attempt(url)` until it raises no `RetryableError`. `target` is a path or a URL.

        No backoff starts after `timeout_seconds`; the last failure is raised instead, and not a
        redirect that followed it. An attempt in progress is not limited by it, so a slow transfer
        can complete. `is_urgent` retries sooner, and is too costly for a request that a whole
        population sends.
        """
        started_at = time.monotonic()
        deadline = started_at + timeout_seconds
        backoff_seconds = _MIN_BACKOFF_SECONDS
        failed_origins: set[str] = set()
        redirecting_origins: set[str] = set()
        last_failure: RetryableError | None = None
        url = self._resolve_url(target)
        while True:
            try:
                return await attempt(url)
            except RetryableError as error:
                origin, path = _split_url(url)
                if error.url is None:
                    # The traceback of `error` would keep this frame and the body in a cycle.
                    last_failure = RetryableError(error.code, error.message)
                    self._failure_times[origin] = time.monotonic()
                    failed_origins.add(origin)
                    if origin == self.preferred_origin:
                        self.preferred_origin = None
                    # The shard can move from the failed node to one that redirected to it.
                    redirecting_origins.clear()
                else:
                    redirecting_origins.add(origin)
                if isinstance(error, DeadNodeError):
                    # A host's aggregators die together, and each would cost another stall.
                    self._failure_times |= dict.fromkeys(error.dead_origins, time.monotonic())
                    failed_origins.update(error.dead_origins)
                url = self._resolve_url(error.url or path)
                is_failover = error.url is not None or isinstance(error, TransportError)
                # A node that is cut off from etcd says nothing about the others.
                is_failover |= is_urgent and error.code == ErrorCode.UNAVAILABLE
                now = time.monotonic()
                min_delay_seconds = max(0, get_retry_time(error) - now)
                is_new_origin = _split_url(url)[0] not in failed_origins | redirecting_origins
                if is_failover and is_new_origin and not min_delay_seconds:
                    continue
                remaining_seconds = deadline - now
                if remaining_seconds <= min_delay_seconds:
                    await asyncio.sleep(remaining_seconds)
                    if error.url is not None and last_failure is not None:
                        raise last_failure from error
                    raise
            delay_seconds = max(min_delay_seconds, random.uniform(0.5, 1) * backoff_seconds)
            await asyncio.sleep(min(delay_seconds, remaining_seconds))
            max_seconds = _get_max_backoff(is_urgent, time.monotonic() - started_at)
            backoff_seconds = min(2 * backoff_seconds, max_seconds)
            failed_origins.clear()
            redirecting_origins.clear()

    async def fetch_message(
        self,
        method: str,
        target: str,
        reply_type: type[T],
        timeout_seconds: float,
        headers: Mapping[str, str] | None = None,
        body: Content | None = None,
    ) -> T:
        """Like `send_message`, with retries."""
        return await self.retry_request(
            target,
            lambda url: self.send_message(method, url, reply_type, headers, body),
            timeout_seconds,
        )

    async def send_message(
        self,
        method: str,
        url: str,
        reply_type: type[T],
        headers: Mapping[str, str] | None = None,
        body: Content | None = None,
        stall_seconds: float = _STALL_SECONDS,
        on_head: Callable[[], None] | None = None,
    ) -> T:
        """Send one request and decode its JSON reply. Probes start after `stall_seconds`."""
        async with self._open_response(method, url, headers, body, stall_seconds) as response:
            if on_head:
                on_head()
            return await read_message(url, response, reply_type)

    async def time_post(self, path: str, body: bytes) -> float:
        """Send one request to an entry URL, and return its seconds without the server's delay."""
        headers, started_at = {"Content-Type": "application/octet-stream"}, self.clock()
        async with self._open_response("POST", self._resolve_url(path), headers, body) as response:
            await response.read_body()
        return max(0, self.clock() - started_at - parse_server_wait(response))

    async def download_blob(
        self, target: str, digest: str, size: int | None, timeout_seconds: float
    ) -> bytes:
        """Return the content with SHA-256 `digest`. A known `size` lets a download resume."""
        download = Download(target, digest, size)
        await self.continue_download(download, timeout_seconds)
        return download.join_chunks()

    async def continue_download(
        self, download: Download, timeout_seconds: float, end_offset: int | None = None
    ) -> None:
        """Complete `download`, or fetch at least its bytes before `end_offset`."""

        async def attempt_download(url: str) -> None:
            if download.has_range(end_offset):
                return
            headers, started_at = download.create_headers(end_offset), self.clock()
            async with self._open_response("GET", url, headers, None) as response:
                await download.read_response(url, response, started_at, self.clock)
            if not download.has_range(end_offset):
                download.check_digest(url)

        if not download.is_complete:
            await self.retry_request(download.target, attempt_download, timeout_seconds)

    @asynccontextmanager
    async def _open_response(
        self,
        method: str,
        url: str,
        headers: Mapping[str, str] | None,
        body: Content | None,
        stall_seconds: float = _STALL_SECONDS,
    ) -> AsyncIterator[Response]:
        headers = {"Authorization": self._authorization, **(headers or {})}
        if body is not None:
            buffers = [body] if isinstance(body, bytes) else body
            # A wrapper that replaces the body with an iterator keeps the request's framing.
            headers["Content-Length"] = str(sum(memoryview(buffer).nbytes for buffer in buffers))
        source = body if body is None or isinstance(body, bytes) else _iterate_buffers(body)
        # Only a device's POSTs, check-ins and speed tests, are cheap enough to end on suspicion.
        is_cheap = self._role == "aggregator" and method == "POST"
        has_unknown_server = is_cheap and len(self.entry_urls) == 1
        watch = Watch(
            _split_url(url)[0], stall_seconds, self._fetch_dead_origins, has_unknown_server
        )
        async with (
            watch_request(watch, self.entry_urls) if self._role else nullcontext(),
            self._transport.send_request(Request(method, url, headers, source)) as response,
        ):
            await check_status(url, response)
            yield Response(response.status, response.headers, watch.iterate_chunks(response.chunks))

    async def _fetch_dead_origins(self, entry_url: str) -> set[str]:
        if self._role == "aggregator":
            dead_urls = (await self._send_probe(entry_url + OUTAGES_PATH, Outages)).dead_urls
        else:
            cluster = await self._send_probe(entry_url + CLUSTER_PATH, ClusterStatus)
            dead_urls = [node.url for node in cluster.nodes if not node.is_alive]
        return {_split_url(url)[0] for url in dead_urls}

    async def _send_probe(self, url: str, reply_type: type[T]) -> T:
        request = Request("GET", url, {"Authorization": self._authorization})
        async with self._transport.send_request(request) as response:
            await check_status(url, response)
            return await read_message(url, response, reply_type)

    def prefer_origin(self, url: str) -> None:
        """Send later requests to the node at `url`, if a redirect has led there."""
        origin, path = _split_url(url)
        if url != self._resolve_url(path):
            self.preferred_origin = origin

    def _resolve_url(self, target: str) -> str:
        if (entry_url := self.entry_urls[0]) in self._failure_times:
            entry_url = min(self.entry_urls, key=lambda url: self._failure_times.get(url, 0.0))
        origin, path = _split_url(target)
        # A misconfigured node must not make the client send its token without TLS.
        is_downgrade = entry_url.startswith("https:") and not origin.startswith("https:")
        return (
            target if origin and not is_downgrade else (self.preferred_origin or entry_url) + path
        )


def format_job_path(template: str, job_id: str, **parameters: object) -> str:
    if not re.fullmatch(JOB_ID_PATTERN, job_id):
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"job ID {job_id!r} is invalid; expected 1 to 63 characters of a-z 0-9 _ -, "
            "starting with a letter or digit",
        )
    return template.format(job_id=job_id, **parameters)


def _get_max_backoff(is_urgent: bool, elapsed_seconds: float) -> float:
    if not is_urgent:
        return _MAX_BACKOFF_SECONDS
    is_failing_over = elapsed_seconds < _FAILOVER_SECONDS
    return _MAX_FAILOVER_BACKOFF_SECONDS if is_failing_over else _MAX_URGENT_BACKOFF_SECONDS


async def _iterate_buffers(buffers: Sequence[bytes | memoryview]) -> AsyncIterator[memoryview]:
    for buffer in buffers:
        yield memoryview(buffer).cast("B")


@functools.lru_cache(maxsize=64)
def _parse_entry_urls(urls: tuple[str, ...]) -> tuple[str, ...]:
    """Return their origins, or none if one of `urls` is invalid."""
    is_valid = all(map(_ENTRY_URL_PATTERN.fullmatch, urls))
    return tuple(url.rstrip("/") for url in urls) if is_valid else ()


@functools.lru_cache(maxsize=1024)
def _split_url(url: str) -> tuple[str, str]:
    """Return the origin, which is empty for a bare path, and the path with its query."""
    parts = urlsplit(url)
    origin = f"{parts.scheme}://{parts.netloc}" if parts.netloc else ""
    return origin, url[len(origin) :]
