"""A CDN that tries the bucket and then the aggregators, never expires a reply, and has faults."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from http import HTTPStatus

from aiohttp import web

from rookfl.client import Request, RetryableError
from testkit.network import CLIENT_ADDRESS
from tests.robustness.features.context import LoadContext

_PORT = 7200
CDN_URL = f"http://{CLIENT_ADDRESS}:{_PORT}"
_FAULTS = "error", "not_found", "stall", "other_file", "flipped_bit", "short", "long", "cut"
_FAULT_PROBABILITY = 0.15
_STALL_SECONDS = 10.0


async def fetch_file(context: LoadContext, url: str) -> bytes | None:
    with contextlib.suppress(RetryableError, TimeoutError):
        request = context.recorder.transport.send_request(Request("GET", url))
        async with asyncio.timeout(2), request as response:
            if response.status == HTTPStatus.OK:
                return await response.read_body()
    return None


@contextlib.asynccontextmanager
async def serve_faulty_cdn(context: LoadContext, bucket_url: str) -> AsyncIterator[None]:
    cache: dict[str, bytes] = {}
    generator = context.generator

    async def load_file(path: str) -> bytes:
        origins = {"bucket": bucket_url, "origin": generator.choice(context.cluster.device_urls)}
        for name, origin in origins.items():
            if path not in cache and (content := await fetch_file(context, origin + path)):
                cache[path] = content
                context.counts[f"cdn_{name}_fill"] += 1
        if path not in cache:
            raise web.HTTPBadGateway
        return cache[path]

    async def send_file(request: web.Request) -> web.Response:
        content = await load_file(request.path)
        fault = generator.choice(_FAULTS) if generator.random() < _FAULT_PROBABILITY else "none"
        context.counts[f"cdn_fault_{fault}"] += 1
        if fault in ("error", "not_found"):
            return web.Response(status=503 if fault == "error" else 404)
        if fault == "stall":
            await asyncio.sleep(_STALL_SECONDS)
        position = generator.randrange(len(content))
        content = {
            "other_file": generator.choice(list(cache.values())),
            "flipped_bit": b"%b%c%b"
            % (content[:position], content[position] ^ 1, content[position + 1 :]),
            "short": content[:position],
            "long": content + content[position:],
        }.get(fault, content)
        response = web.Response(body=content)
        if "Range" in request.headers:
            start, stop, _ = request.http_range.indices(len(content))
            headers = {"Content-Range": f"bytes {start}-{stop - 1}/{len(content)}"}
            response = web.Response(body=content[start:stop], status=206, headers=headers)
        if fault == "cut" and request.transport:
            head = f"HTTP/1.1 200 OK\r\nContent-Length: {len(content)}\r\n\r\n".encode()
            request.transport.write(head + content[:position])
            request.transport.close()
        return response

    application = web.Application()
    application.router.add_get("/v1/cdn/{path:.*}", send_file)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    await runner.setup()
    try:
        await web.TCPSite(runner, CLIENT_ADDRESS, _PORT).start()
        yield
    finally:
        await runner.cleanup()
