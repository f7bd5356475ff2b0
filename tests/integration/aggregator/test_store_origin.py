"""nginx with deploy/nginx/store.conf, before a scripted bucket, aggregator and DNS server."""

import asyncio
import os
import socket
import struct
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from rookfl.cluster.local import LocalCluster, choose_loopback_address
from rookfl.protocol.cdn import FILE_CACHE_CONTROL
from testkit.cdn import run_cdn
from testkit.waiting import poll_until
from tests.programs import require_program

CONTENT = os.urandom(100_000)
# nginx rejects 499 in `error_page`, because it denotes a client that has left.
ERROR_STATUSES = [status for status in range(300, 600) if status != 499]


class DnsServer(asyncio.DatagramProtocol):
    """Answers every query with `address` and a TTL of 1 s, or nothing if that is None."""

    address = None

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, query, sender):
        if self.address:
            header = query[:2] + struct.pack("!5H", 0x8180, 1, 1, 0, 0)
            answer = struct.pack("!3HIH", 0xC00C, 1, 1, 1, 4) + socket.inet_aton(self.address)
            self.transport.sendto(header + query[12:] + answer, sender)


@pytest.fixture
async def cdn(tmp_path, monkeypatch):
    """The bucket has two hosts, and answers a file's name with `handlers[name]` or `CONTENT`."""
    require_program("nginx")
    cluster = LocalCluster.create(tmp_path / "cluster", coordinator_count=1, aggregator_count=2)
    listener = cluster.read_node_config(cluster.aggregator_names[-1]).listener
    state = SimpleNamespace(handlers={}, requests=[], hosts=["127.0.0.1"])
    state.hosts.append(choose_loopback_address())
    (path := tmp_path / "content").write_bytes(CONTENT)

    async def serve_file(request):
        origin = "aggregator"
        if request.path.startswith("/bucket/"):
            origin = request.transport.get_extra_info("sockname")[0]
            state.requests.append(request)
            handler = state.handlers.get(request.match_info["name"])
            if handler and (response := await handler(request)) is not None:
                return response
        return web.FileResponse(
            path, headers={"Cache-Control": FILE_CACHE_CONTROL, "X-Origin": origin}
        )

    async def get_file(name, **headers):
        url = f"{server.url}/v1/cdn/files/{name}"
        async with aiohttp.request("GET", url, headers=headers, allow_redirects=False) as response:
            return response.status, await response.read(), response.headers.get("X-Origin")

    application = web.Application()
    for prefix in ("", "/bucket/prefix"):
        application.router.add_get(prefix + "/v1/cdn/files/{name}", serve_file)
    await (runner := web.AppRunner(application, shutdown_timeout=0.1)).setup()
    await web.TCPSite(runner, state.hosts[0], 0).start()
    port = runner.addresses[0][1]
    await web.TCPSite(runner, state.hosts[1], port).start()
    await web.TCPSite(runner, listener.host, listener.port).start()
    transport, state.dns = await asyncio.get_running_loop().create_datagram_endpoint(
        DnsServer, ("127.0.0.1", 0)
    )
    state.dns.address, state.get_file = state.hosts[0], get_file
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://bucket.test:{port}")
    resolver = "{}:{}".format(*transport.get_extra_info("sockname"))
    try:
        with run_cdn(cluster, store_url="s3://bucket/prefix", resolver=resolver) as server:
            state.url = server.url
            yield state
    finally:
        transport.close()
        await runner.cleanup()


async def test_range_is_served_while_another_request_fills_the_cache(cdn):
    has_range_request = asyncio.Event()

    async def wait_for_range_request(request):
        if "Range" in request.headers:
            has_range_request.set()
        await has_range_request.wait()

    async def check_new_file():
        name, offsets = os.urandom(8).hex(), range(0, len(CONTENT), 10_000)
        cdn.handlers[name] = wait_for_range_request
        requests = (cdn.get_file(name, Range=f"bytes={start}-{start + 99}") for start in offsets)
        for start, response in zip(offsets, await asyncio.gather(*requests), strict=True):
            assert response[:2] == (206, CONTENT[start : start + 100])
        assert (await cdn.get_file(name))[:2] == (200, CONTENT)

    # After a DNS timeout of 1 s, the aggregator serves every request.
    await poll_until(check_new_file, lambda _: has_range_request.is_set())


async def test_every_status_of_a_redirect_or_an_error_leads_to_the_aggregator(cdn):
    for status in ERROR_STATUSES:

        async def send_error(request, status=status):
            return web.Response(status=status, headers={"Cache-Control": FILE_CACHE_CONTROL})

        cdn.handlers[str(status)] = send_error
        response = await cdn.get_file(status, Range="bytes=1-2")
        assert response == (206, CONTENT[1:3], "aggregator"), status


async def test_empty_success_of_the_bucket_is_not_cached(cdn):
    async def send_no_content(request):
        return web.Response(status=204, headers={"Cache-Control": FILE_CACHE_CONTROL})

    cdn.handlers["file"] = send_no_content
    await cdn.get_file("file")
    cdn.handlers.clear()
    assert (await cdn.get_file("file"))[:2] == (200, CONTENT)


async def test_bucket_is_resolved_again_and_its_dns_failure_leads_to_the_aggregator(cdn):
    async def get_new_file():
        return await cdn.get_file(os.urandom(8).hex())

    for address in (*cdn.hosts, None, cdn.hosts[0]):
        cdn.dns.address, expected = address, (200, CONTENT, address or "aggregator")
        await poll_until(get_new_file, lambda response, expected=expected: response == expected)


async def test_bucket_gets_only_file_names_and_no_header_of_the_client(cdn):
    for name in ("a%3Ftagging", "a%0A", "a%20HTTP%2F1.1%0D%0ARange:%20bytes=0-0", "a/b", ""):
        await cdn.get_file(name)
    async with aiohttp.request("GET", f"{cdn.url}/bucket/file") as response:
        assert not response.ok
    assert not cdn.requests

    def get_new_file():
        return cdn.get_file(f"{os.urandom(8).hex()}?tagging", Authorization="a", Range="bytes=1-2")

    await poll_until(get_new_file, lambda _: cdn.requests)
    assert not cdn.requests[0].query_string
    assert set(cdn.requests[0].headers) <= {"Host", "Connection"}
