"""When a stalled request probes the cluster, and what ends it."""

import asyncio
import contextlib

import msgspec
import pytest

from rookfl.client import AsyncDeviceClient, Response, TransportError
from rookfl.client.http.outages import DeadNodeError, Watch, watch_request
from rookfl.protocol.device import Outages, Pending

ENTRY_URLS = ["http://a", "http://b", "http://c", "http://d"]


async def iterate_content(content):
    yield content


async def wait_for_evidence(watch):
    async with watch_request(watch, ENTRY_URLS):
        await asyncio.Future()


async def test_failed_and_silent_probes_move_on_and_requests_share_them():
    probed_urls = []

    async def probe(url):
        probed_urls.append(url)
        if url == "http://b":
            raise TransportError("the connection was refused")
        return await asyncio.Future() if url == "http://c" else {"http://a"}

    requests = [wait_for_evidence(Watch("http://a", 0, probe)) for _ in range(100)]
    errors = await asyncio.gather(*requests, return_exceptions=True)
    assert {type(error) for error in errors} == {DeadNodeError}
    assert probed_urls == ENTRY_URLS[1:]


async def test_stalled_live_node_is_probed_if_the_others_are_silent():
    async def probe(url):
        return {"http://a"} if url == "http://b" else await asyncio.Future()

    slow_request = asyncio.create_task(wait_for_evidence(Watch("http://b", 0, probe)))
    with pytest.raises(DeadNodeError):
        async with asyncio.timeout(30):
            await wait_for_evidence(Watch("http://a", 0, probe))
    assert slow_request.cancel()


async def test_evidence_ends_only_stalled_requests_to_the_dead_node():
    async def probe(url):
        return {"http://a"}

    watches = [Watch("http://a", 1e4, probe), Watch("http://b", 0, probe)]
    other_tasks = [asyncio.create_task(wait_for_evidence(watch)) for watch in watches]
    with pytest.raises(DeadNodeError):
        await wait_for_evidence(Watch("http://a", 0, probe))
    assert all(task.cancel() for task in other_tasks)
    errors = await asyncio.gather(*other_tasks, return_exceptions=True)
    assert {type(error) for error in errors} == {asyncio.CancelledError}


async def test_probe_ends_with_the_request_whose_transport_it_uses():
    has_started, events = asyncio.Event(), []

    async def probe_until_closed(url):
        has_started.set()
        try:
            await asyncio.Future()
        finally:
            events.append(("cancelled", url))

    async def probe(url):
        events.append(("answered", url))
        return {"http://a"}

    async def send_short_request():
        async with watch_request(Watch("http://a", 0, probe_until_closed), ENTRY_URLS):
            await has_started.wait()

    async with asyncio.timeout(30):
        requests = send_short_request(), wait_for_evidence(Watch("http://a", 0, probe))
        _, error = await asyncio.gather(*requests, return_exceptions=True)
    assert isinstance(error, DeadNodeError)
    assert events == [("cancelled", "http://b"), ("answered", "http://b")]


@pytest.mark.parametrize(("overload_backoff_seconds", "has_probed"), [(0, True), (5, False)])
async def test_check_in_after_a_timeout_does_not_probe(
    monkeypatch, overload_backoff_seconds, has_probed
):
    monkeypatch.setattr("rookfl.client.check_ins._CHECK_IN_STALL_SECONDS", 0)
    methods = []

    class SlowTransport:
        @contextlib.asynccontextmanager
        async def send_request(self, request):
            methods.append(request.method)
            reply = Outages([])
            if request.method == "POST":
                reply = await asyncio.sleep(1, Pending())
            yield Response(200, {}, iterate_content(msgspec.json.encode(reply)))

    client = AsyncDeviceClient(ENTRY_URLS, "job", "token", SlowTransport())
    client.check_in_sender.backoff_seconds = overload_backoff_seconds
    await client.check_in()
    assert ("GET" in methods) == has_probed
