"""An open-loop stream of small requests, each from a distinct phone. It runs in load processes.

A request's latency counts from its scheduled time, so a stalled server cannot slow the load down.
"""

import asyncio
import random
import re
import ssl
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import msgspec
import uvloop

from rookfl.auth.tokens import issue_device_token
from rookfl.protocol import device
from testkit.load.phones import JOB_ID, LoadSettings, sleep_until

_CONNECTIONS_PER_AGGREGATOR = 8
# Requests that are still unsent this long after the end of the schedule are dropped.
_OVERRUN_SECONDS = 1.0
_HEAD_PATTERN = re.compile(rb"HTTP/1.1 (\d+).*\r\ncontent-length: *(\d+)", re.I | re.S)


@dataclass(frozen=True)
class RequestStream:
    duration_seconds: float
    has_new_connections: bool
    reads_latest_version: bool
    key_exchange_group: str | None


@dataclass
class StreamResult:
    latencies: list[float] = field(default_factory=list)
    outcomes: Counter[str] = field(default_factory=Counter)
    finished_at: float = 0.0


def create_client_context(settings: LoadSettings, key_exchange_group: str | None) -> ssl.SSLContext:
    """The group decides most of a handshake's cost. Phones offer X25519 first."""
    context = ssl.create_default_context(cafile=settings.ca_file)
    if key_exchange_group:
        context.set_ecdh_curve(key_exchange_group)
    return context


def format_request(settings: LoadSettings, phone_index: int, reads_latest_version: bool) -> bytes:
    if reads_latest_version:
        target, body = f"GET {device.LATEST_VERSION_PATH}", ""
    else:
        target = f"POST {device.CHECK_IN_PATH}"
        body = f'{{"locale":"locale-{phone_index % 16}","link_class":{phone_index % 3}}}'
    token = issue_device_token(settings.device_key, f"enrolled-{phone_index}")
    return (
        f"{target.format(job_id=JOB_ID)} HTTP/1.1\r\nHost: rookfl\r\n"
        f"Authorization: Bearer {token}\r\nContent-Type: application/json\r\n"
        f"Content-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


async def read_outcome(reader: asyncio.StreamReader, reads_latest_version: bool) -> str:
    match = _HEAD_PATTERN.match(await reader.readuntil(b"\r\n\r\n"))
    body = await reader.readexactly(int(match[2]))
    if match[1] != b"200":
        return "unavailable" if match[1] == b"503" else "wrong"
    if reads_latest_version:
        is_correct = msgspec.json.decode(body, type=device.ModelVersion).version == 0
    else:
        # The first round is open, and no phone of this stream is in its cohort.
        reply = msgspec.json.decode(body, type=device.CheckInReply)
        is_correct = isinstance(reply, device.Rejection) and (
            0 <= reply.retry.min_seconds < reply.retry.max_seconds
        )
    return "correct" if is_correct else "wrong"


async def _send_requests(
    url: str,
    context: ssl.SSLContext | None,
    stream: RequestStream,
    schedule: Iterator[tuple[float, bytes]],
    stop_at: float,
    result: StreamResult,
) -> None:
    address, writer = urlsplit(url), None
    for scheduled_at, request in schedule:
        if time.monotonic() > stop_at:
            result.outcomes["unsent"] += 1
            continue
        await sleep_until(scheduled_at)
        # A timer of the event loop can fire up to a millisecond early.
        scheduled_at = min(scheduled_at, time.monotonic())
        try:
            if writer is None:
                reader, writer = await asyncio.open_connection(
                    address.hostname, address.port, ssl=context
                )
            writer.write(request)
            outcome = await read_outcome(reader, stream.reads_latest_version)
        except (OSError, asyncio.IncompleteReadError):
            outcome = "disconnected"
        result.finished_at = time.monotonic()
        result.latencies.append(result.finished_at - scheduled_at)
        result.outcomes[outcome] += 1
        if writer and (stream.has_new_connections or outcome == "disconnected"):
            writer.transport.abort()
            writer = None
    if writer:
        writer.close()


def create_requests(
    settings: LoadSettings, stream: RequestStream, phone_indices: list[int]
) -> list[bytes]:
    return [format_request(settings, index, stream.reads_latest_version) for index in phone_indices]


def run_stream(
    settings: LoadSettings, stream: RequestStream, requests: list[bytes], start_at: float
) -> StreamResult:
    """Send `requests` as a Poisson process, an equal share to each aggregator."""
    context = settings.ca_file and create_client_context(settings, stream.key_exchange_group)
    times = sorted(start_at + stream.duration_seconds * random.random() for _ in requests)
    stop_at = start_at + stream.duration_seconds + _OVERRUN_SECONDS
    result, url_count = StreamResult(), len(settings.device_urls)

    async def send_schedules() -> None:
        async with asyncio.TaskGroup() as group:
            for index, url in enumerate(settings.device_urls):
                # With one shared schedule, the other aggregators would hide a stalled one.
                schedule = zip(times[index::url_count], requests[index::url_count], strict=True)
                for _ in range(_CONNECTIONS_PER_AGGREGATOR):
                    group.create_task(
                        _send_requests(url, context, stream, schedule, stop_at, result)
                    )

    uvloop.run(send_schedules())
    return result
