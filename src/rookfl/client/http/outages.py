"""Ends a stalled request once another node reports its server as dead.

A short timeout would also end requests on poor links and to saturated servers, and their retries
would sustain the overload (journal/client-timeouts.md).
"""

import asyncio
import time
from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Collection, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field

from rookfl.client.http.transport import TransportError
from rookfl.protocol.errors import ProtocolError

# Takes an entry URL, and returns the origins of the nodes that it considers dead.
Probe = Callable[[str], Awaitable[Collection[str]]]

_SCAN_INTERVAL_SECONDS = 0.25
_PROBE_INTERVAL_SECONDS = 1.5
_MAX_PROBE_COUNT = 3
_MIN_PROBE_TIMEOUT_SECONDS = 1.5
_MAX_PROBE_TIMEOUT_SECONDS = 12.0


class DeadNodeError(TransportError):
    """Another node reported the request's server as dead, with all of `dead_origins`."""

    def __init__(self, origin: str, dead_origins: Collection[str]) -> None:
        super().__init__(f"{origin}: the cluster reports this node as dead")
        self.dead_origins = dead_origins


@dataclass(eq=False, slots=True)
class Watch:
    """A request to `origin`. It is stalled after `stall_seconds` without a byte of the reply.

    Sent bytes do not show liveness: socket buffers accept seconds of a slow upload to a dead node.
    """

    origin: str
    stall_seconds: float
    probe: Probe
    # `origin` may be a load balancer, so any dead node may be the request's server.
    has_unknown_server: bool = False
    progress_time: float = field(default_factory=time.monotonic)
    dead_origins: Collection[str] = ()

    async def iterate_chunks(self, chunks: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
        async for chunk in chunks:
            self.progress_time = time.monotonic()
            yield chunk

    def is_stalled(self, now: float) -> bool:
        return now - self.progress_time >= self.stall_seconds


class _Monitor:
    """Sends one series of probes at a time for all stalled requests to one cluster."""

    def __init__(self, entry_urls: Sequence[str]) -> None:
        self.timeouts: dict[Watch, asyncio.Timeout] = {}
        self._entry_urls = list(entry_urls)
        # By URL: the start of its last probe, if that got no answer.
        self._failure_times: dict[str, float] = {}
        self._probe_timeout_seconds = _MIN_PROBE_TIMEOUT_SECONDS
        self._task: asyncio.Task[None] | None = None
        # The probes in progress, each with the request whose transport it uses.
        self._probe_tasks: dict[asyncio.Task[Collection[str] | None], Watch] = {}
        self._schedule_scan(_SCAN_INTERVAL_SECONDS)

    def close(self) -> None:
        self._timer.cancel()
        if self._task is not None:
            self._task.cancel()

    def remove_watch(self, watch: Watch) -> None:
        """End the probes that use the request's transport, which its owner may now close."""
        del self.timeouts[watch]
        for task, owner in self._probe_tasks.items():
            if owner is watch:
                task.cancel()

    def _schedule_scan(self, delay_seconds: float) -> None:
        self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._scan_watches)

    def _scan_watches(self) -> None:
        now = time.monotonic()
        if stalled := [watch for watch in self.timeouts if watch.is_stalled(now)]:
            self._task = asyncio.create_task(self._probe_cluster(stalled))
        else:
            self._schedule_scan(_SCAN_INTERVAL_SECONDS)

    async def _probe_cluster(self, stalled: list[Watch]) -> None:
        stalled_origins = {watch.origin for watch in stalled}
        # A node that failed a probe comes last, even if requests to all the others are stalled.
        urls = sorted(
            self._entry_urls,
            key=lambda url: (self._failure_times.get(url, 0.0), url in stalled_origins),
        )
        started_at = time.monotonic()
        try:
            async with asyncio.timeout(self._probe_timeout_seconds):
                dead_origins = await self._send_probes(stalled, urls[:_MAX_PROBE_COUNT])
            self._end_requests(dead_origins, started_at)
        except TimeoutError:
            pass
        finally:
            elapsed_seconds = time.monotonic() - started_at
            # A slow link needs longer, and a saturated cluster must get fewer new connections.
            self._probe_timeout_seconds = min(
                max(2 * elapsed_seconds, _MIN_PROBE_TIMEOUT_SECONDS), _MAX_PROBE_TIMEOUT_SECONDS
            )
            if self.timeouts:
                self._schedule_scan(_PROBE_INTERVAL_SECONDS - elapsed_seconds)

    async def _send_probes(self, stalled: list[Watch], urls: Sequence[str]) -> Collection[str]:
        """Return the first answer. A site's nodes are silent together, so one is not awaited."""

        async def send_probe(probe: Probe, url: str) -> Collection[str] | None:
            self._failure_times[url] = time.monotonic()
            with suppress(ProtocolError):
                dead_origins = await probe(url)
                del self._failure_times[url]
                return dead_origins
            return None

        unsent_urls, tasks = list(urls), self._probe_tasks
        try:
            while True:
                # The oldest request is the least likely to end during the probe.
                owner = next((watch for watch in stalled if watch in self.timeouts), None)
                if unsent_urls and owner:
                    url = unsent_urls.pop(0)
                    tasks[asyncio.create_task(send_probe(owner.probe, url), name=url)] = owner
                if not tasks:
                    return ()
                done, _ = await asyncio.wait(
                    tasks,
                    timeout=self._probe_timeout_seconds / _MAX_PROBE_COUNT,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for task in done:
                    del tasks[task]
                    if task.cancelled():
                        unsent_urls.insert(0, task.get_name())
                    elif (dead_origins := task.result()) is not None:
                        return dead_origins
        finally:
            while tasks:
                tasks.popitem()[0].cancel()

    def _end_requests(self, dead_origins: Collection[str], probe_time: float) -> None:
        now = time.monotonic()
        for watch, timeout in self.timeouts.items():
            is_dead = watch.origin in dead_origins and watch.is_stalled(now)
            # A slow link does not explain a stall that outlasted a whole probe.
            is_suspect = watch.has_unknown_server and dead_origins and watch.is_stalled(probe_time)
            if (is_dead or is_suspect) and not timeout.expired():
                watch.dead_origins = dead_origins
                timeout.reschedule(0)


# In an overloaded process with thousands of devices every request stalls, and a probe for each
# would add to the overload. So the clients of one event loop share a monitor.
_monitors: dict[tuple[asyncio.AbstractEventLoop, frozenset[str]], _Monitor] = {}


@asynccontextmanager
async def watch_request(watch: Watch, entry_urls: Sequence[str]) -> AsyncIterator[None]:
    """Raise `DeadNodeError` in the context if the request stalls and its server is dead."""
    key = asyncio.get_running_loop(), frozenset(entry_urls)
    if key not in _monitors:
        _monitors[key] = _Monitor(entry_urls)
    monitor = _monitors[key]
    try:
        async with asyncio.timeout(None) as monitor.timeouts[watch]:
            yield
    except TimeoutError:
        if not monitor.timeouts[watch].expired():
            raise
        raise DeadNodeError(watch.origin, watch.dead_origins) from None
    finally:
        monitor.remove_watch(watch)
        if not monitor.timeouts:
            _monitors.pop(key).close()
