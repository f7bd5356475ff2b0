"""A loopback proxy before each aggregator, which records device requests and injects faults."""

import asyncio
import contextlib
import json
import math
import signal
import time
from dataclasses import dataclass, field

import aiohttp
from aiohttp import web

from rookfl.protocol.cdn import create_file_cipher
from rookfl.protocol.device import CDN_FILE_PATH, SPEED_TEST_PATH
from testkit.check_in_conformance import (
    CHECK_IN_SCENARIO_FAULTS,
    RATE_PATH,
    answer_check_in,
    create_rate,
)
from testkit.waiting import wait_until

REQUEST_KINDS = {"POST": "check_in", "PUT": "upload", "DELETE": "abort"}
SLOW_REQUEST_SECONDS = 15
HOP_HEADERS = {"host", "connection", "content-length", "transfer-encoding", "expect"}
_CDN_PREFIX = CDN_FILE_PATH.format(name="")
_REDIRECT_TARGET_PATH = "/redirect-target"


def select_headers(headers):
    return {name: value for name, value in headers.items() if name.lower() not in HOP_HEADERS}


async def iterate_slowly(body):
    """Drain `body` as a slow link drains a send buffer, for longer than a client's idle timeout."""
    size = math.ceil(len(body) / SLOW_REQUEST_SECONDS)
    for start in range(0, len(body), size):
        await asyncio.sleep(1)
        yield body[start : start + size]


async def read_body(reply, held_response):
    """Pass the keepalives of a held reply on."""
    content = b""
    async for chunk in reply.content.iter_any():
        content += chunk
        if held_response is not None and content.isspace():
            await held_response.write(chunk)
    return content


@dataclass
class Exchange:
    kind: str
    request: web.BaseRequest
    body: bytes
    start_time: float
    # The upstream reply, if it is JSON.
    reply: dict = field(default_factory=dict)
    reply_size: int = 0


def classify_request(request):
    if request.path == SPEED_TEST_PATH:
        return "speed_test"
    if request.path == _REDIRECT_TARGET_PATH:
        return "redirect_target"
    if request.path == RATE_PATH:
        return "rate"
    if request.path.startswith(_CDN_PREFIX):
        return "cdn"
    return "download" if "/models/" in request.path else REQUEST_KINDS.get(request.method)


class FaultProxy:
    """`faults` lists (request kind, fault) pairs. Each applies once, after those before it.

    A fault that starts with `stall` keeps the connection open until the client closes it.
    `edit_assignment` returns the fields to replace in the assignment that it gets.
    With `has_cdn`, the proxy is also the CDN of each file, and those requests have the kind `cdn`.
    """

    def __init__(self, cluster, faults=(), edit_assignment=None, has_cdn=False):
        self._has_cdn = has_cdn
        # By path: a file's URL on its aggregator, its key, and the header that authorizes it.
        self._cdn_files = {}
        self._edit_assignment = edit_assignment
        self.faults = list(faults)
        self.urls = []
        self.stalled = asyncio.Event()
        self._cluster = cluster
        self._upstream_urls = cluster.device_urls
        self._exchanges = []

    async def __aenter__(self):
        self._session = aiohttp.ClientSession()
        server = web.Server(self._handle_request, access_log=None, auto_decompress=False)
        self._runner = web.ServerRunner(server, shutdown_timeout=0.1)
        await self._runner.setup()
        for _ in self._upstream_urls:
            await web.TCPSite(self._runner, "127.0.0.1", 0).start()
        self.urls = [f"http://{host}:{port}" for host, port in self._runner.addresses]
        return self

    async def __aexit__(self, *exception_info):
        await self._runner.cleanup()
        await self._session.close()

    def list_exchanges(self, kind):
        return [exchange for exchange in self._exchanges if exchange.kind == kind]

    def list_header_values(self, kind, name):
        return [exchange.request.headers.get(name) for exchange in self.list_exchanges(kind)]

    async def _handle_request(self, request):
        response, fault = None, ""
        with contextlib.suppress(aiohttp.ClientError, ConnectionError):
            kind = classify_request(request)
            exchange = Exchange(kind, request, await request.content.read(), time.monotonic())
            self._exchanges.append(exchange)
            if self.faults and self.faults[0][0] == kind:
                _, fault = self.faults.pop(0)
            response = await self._forward_request(exchange, fault)
        if response is not None:
            return response
        if fault.startswith("stall"):
            self.stalled.set()
            await wait_until(lambda: request.transport is None)
        elif request.transport:
            request.transport.close()
        return web.Response()

    async def kill_aggregator(self, request):
        """Kill the aggregator to which `request` was forwarded."""
        name = self._cluster.aggregator_names[self.urls.index(f"http://{request.host}")]
        await asyncio.to_thread(self._cluster.stop_node, name, signal.SIGKILL)

    async def _forward_request(self, exchange, fault):
        """Return the response, or None if the client gets no complete one."""
        request, body = exchange.request, exchange.body
        index = self.urls.index(f"http://{request.host}")
        url = self._upstream_urls[index] + request.path_qs
        headers = request.headers.copy()
        key = None
        if exchange.kind == "rate":
            return web.json_response(create_rate(request.query["scenario"]))
        if fault in CHECK_IN_SCENARIO_FAULTS:
            return await answer_check_in(exchange, fault, self.urls[index - 1])
        if exchange.kind == "cdn":
            url, key, headers["Authorization"] = self._cdn_files[request.path]
        match fault:
            case "unauthenticated":
                reply = {"code": "unauthenticated", "message": "no token", "retryable": False}
                return web.json_response(reply, status=401)
            case "http_redirect":
                return web.Response(status=302, headers={"Location": request.path_qs})
            case "proxy_redirect":
                return web.Response(status=307, headers={"Location": _REDIRECT_TARGET_PATH})
            case "drop" | "stall":
                return None
            case "bad_gateway":
                return web.Response(status=502, text="<h1>Bad Gateway</h1>")
            case "forbidden_page":
                return web.Response(status=403, text="<h1>Forbidden</h1>")
            case "pending":
                await asyncio.sleep(1)
                return web.json_response({"status": "pending"})
            case "distant_slot":
                slot = {"key": "00" * 16, "period_seconds": 3600, "time": 0, "next_slot_time": 3600}
                retry = {"min_seconds": 3600, "max_seconds": 3600}
                return web.json_response({"status": "rejected", "retry": retry, "slots": [slot]})
            case "foreign_json":
                return web.json_response({"status": "ok"})
            case "broken_chunks":
                response = web.StreamResponse()
                await response.prepare(request)
                await response.write(b" ")
                # The client must have parsed the headers before the framing breaks.
                await asyncio.sleep(0.2)
                return request.transport.write(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")
            case "not_found":
                reply = {"code": "not_found", "message": "no such file", "retryable": False}
                return web.json_response(reply, status=404)
            case "abandon_round":
                (await self._session.delete(url, headers=select_headers(headers))).release()
                reply = {"code": "round_abandoned", "message": "no quorum", "retryable": False}
                return web.json_response(reply, status=409)
            case "redirect":
                reply = {"code": "wrong_node", "message": "set aside", "retryable": True}
                reply["url"] = self.urls[index - 1] + request.path_qs
                return web.json_response(reply, status=503)
            case "retry_after":
                return web.Response(status=429, headers={"Retry-After": "2"})
            case "long_retry_after":
                return web.Response(status=503, headers={"Retry-After": "3600"})
            case "slow_request":
                body = iterate_slowly(body)
            case "cut_request" | "stall_request":
                return await self._send_partial_upload(url, select_headers(headers), body)
            case "ignore_range":
                headers.pop("Range", None)
            case "kill_aggregator":
                await self.kill_aggregator(request)
        options = {"headers": select_headers(headers), "data": body or None}
        async with self._session.request(request.method, url, **options) as reply:
            held = None
            if "Transfer-Encoding" in reply.headers:
                held = web.StreamResponse(headers=select_headers(reply.headers))
                await held.prepare(request)
            content = await read_body(reply, held)
        exchange.reply_size = len(content)
        if reply.content_type == "application/json":
            exchange.reply = json.loads(content)
            content = self._rewrite_message(content, request)
        elif key:
            first_offset = reply.headers.get("Content-Range", "bytes 0-")[6:].partition("-")[0]
            content = create_file_cipher(key, int(first_offset)).update(content)
        head = {"status": reply.status, "headers": select_headers(reply.headers)}
        match fault:
            case "drop_reply" | "stall_reply":
                return None
            case "conflict_page":
                return web.Response(status=409, text="<h1>Conflict</h1>")
            case "corrupt_body":
                content = content[:-1] + bytes([content[-1] ^ 0x40])
            case "slow_body":
                return web.Response(body=iterate_slowly(content), **head)
            case "swap_artifacts":
                message = json.loads(content)
                names, files = zip(*message["artifacts"].items(), strict=True)
                artifacts = dict(zip(names, reversed(files), strict=True))
                content = json.dumps(message | {"artifacts": artifacts}).encode()
            case "cut_body" | "stall_body":
                response = web.StreamResponse(**head)
                response.content_length = len(content)
                await response.prepare(request)
                return await response.write(content[: len(content) // 2])
        if held is not None:
            await held.write_eof(content)
            return held
        return web.Response(body=content, **head)

    def _rewrite_message(self, content, request):
        def add_cdn(item):
            if self._has_cdn and {"url", "digest", "size"} <= item.keys():
                path, key = _CDN_PREFIX + item["digest"], bytes.fromhex(item["digest"])[:16]
                self._cdn_files[path] = item["url"], key, request.headers["Authorization"]
                item["cdn"] = {"url": f"http://{request.host}{path}", "key": key.hex()}
            return item

        message = json.loads(content, object_hook=add_cdn)
        if message.get("status") == "assigned" and self._edit_assignment:
            message |= self._edit_assignment(message)
        text = json.dumps(message | {"future_field": [{"unknown": None}]})
        for upstream_url, url in zip(self._upstream_urls, self.urls, strict=True):
            text = text.replace(upstream_url, url)
        return text.encode()

    async def _send_partial_upload(self, url, headers, body):
        """Send half of `body`, and disconnect once the aggregator holds some of it."""

        async def iterate_body():
            yield body[: len(body) // 2]
            await asyncio.Event().wait()

        upload = asyncio.ensure_future(self._session.put(url, headers=headers, data=iterate_body()))
        try:
            while not upload.done():
                await asyncio.sleep(0.02)
                async with self._session.get(url, headers=headers) as reply:
                    if (await reply.json()).get("received_size"):
                        return
        finally:
            upload.cancel()
