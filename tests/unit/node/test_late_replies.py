"""A busy event loop, or a late reply, costs no connection."""

import asyncio
import contextlib
import gc
import random
import resource
import socket
import ssl
import time
import weakref

import pytest
import uvloop
from aiohttp import test_utils, web
from aiohttp.http import StreamWriter

from rookfl.auth.key_rings import KeyRing
from rookfl.core.records.identifiers import BlobId
from rookfl.node.accept_loop import accept_connections
from rookfl.node.config import ListenerConfig
from rookfl.node.http import create_token_middleware, serve_routes
from rookfl.node.listener import READY_PATH
from rookfl.node.peers.downloads import GetBlob
from rookfl.node.peers.tasks import GetSlice
from rookfl.node.peers.transport import PEER_PATH, HttpPeerTransport, create_reply
from rookfl.node.sessions import create_session
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.system.timeouts import limit_wait

CONNECTION_COUNT = 100


@contextlib.asynccontextmanager
async def serve_readiness(served_sockets):
    async def record_request(request):
        served_sockets.append(request.transport.get_extra_info("socket"))
        return web.Response()

    listener = ListenerConfig(
        url="http://127.0.0.1", host="127.0.0.1", port=test_utils.unused_port()
    )
    middleware = create_token_middleware(KeyRing("token"), "token")
    async with serve_routes(listener, None, [web.get(READY_PATH, record_request)], middleware, 1):
        yield listener.host, listener.port


def send_request(address):
    client = socket.create_connection(address)
    client.sendall(f"GET {READY_PATH} HTTP/1.1\r\nHost: node\r\n\r\n".encode())
    return client


def test_listener_serves_queued_connections_within_few_loop_iterations():
    async def count_iterations():
        served_sockets, iteration_count = [], 0
        async with serve_readiness(served_sockets) as address, contextlib.AsyncExitStack() as stack:
            for _ in range(CONNECTION_COUNT):
                stack.enter_context(send_request(address))
            while len(served_sockets) < CONNECTION_COUNT:
                iteration_count += 1
                await asyncio.sleep(0)
            assert served_sockets[-1].getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)
        return iteration_count

    assert uvloop.run(count_iterations()) < CONNECTION_COUNT / 2


def test_listener_survives_the_descriptor_limit():
    async def check_listener():
        served_sockets, limits = [], resource.getrlimit(resource.RLIMIT_NOFILE)
        async with serve_readiness(served_sockets) as address:
            with send_request(address):
                resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
                try:
                    await asyncio.sleep(0.2)
                finally:
                    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
                assert not served_sockets
                async with asyncio.timeout(30):
                    while not served_sockets:  # noqa: ASYNC110
                        await asyncio.sleep(0.01)

    uvloop.run(check_listener())


def test_abandoned_connection_gets_no_handshake():
    async def count_protocols():
        protocols, context = asyncio.Queue(), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)

        def create_protocol():
            protocols.put_nowait(protocol := asyncio.Protocol())
            return protocol

        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.setblocking(False)
            for _ in range(10):
                send_request(listener.getsockname()).close()
            with socket.create_connection(listener.getsockname()):
                task = asyncio.create_task(accept_connections(listener, context, create_protocol))
                await protocols.get()
                await asyncio.sleep(0.1)
                task.cancel()
                await asyncio.wait([task])
        return 1 + protocols.qsize()

    assert uvloop.run(count_protocols()) == 1


@pytest.mark.parametrize(
    ("peer_request", "is_connection_kept"),
    [(GetSlice("digest", 0, 1), True), (GetBlob(BlobId("job", 1, "digest")), False)],
)
async def test_cancelled_request_keeps_its_connection_unless_it_fetches_a_file(
    peer_request, is_connection_kept
):
    ports, may_reply = asyncio.Queue(), asyncio.Event()

    async def reply_late(request):
        await request.read()
        ports.put_nowait(request.transport.get_extra_info("peername")[1])
        await may_reply.wait()
        return web.Response()

    application = web.Application()
    application.router.add_post(PEER_PATH, reply_late)
    async with test_utils.TestServer(application) as server, create_session(None) as session:
        transport, url = HttpPeerTransport(session, KeyRing("token"), 60), str(server.make_url(""))
        task = asyncio.create_task(transport.call(url, peer_request))
        first_port = await ports.get()
        task.cancel()
        await asyncio.wait([task])
        may_reply.set()
        while session.connector._acquired:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        await transport.call(url, peer_request)
        assert (await ports.get() == first_port) == is_connection_kept


@pytest.mark.parametrize("size", [0, 1, 2 * 2**20 + 1, 9 * 2**20])
async def test_reply_is_written_in_short_blocks(monkeypatch, size):
    content, write, write_sizes = random.Random(0).randbytes(size), StreamWriter.write, [0]

    async def record_write(writer, chunk, **options):
        write_sizes.append(len(chunk))
        await write(writer, chunk, **options)

    async def reply_with_content(request):
        await request.read()
        return create_reply(content)

    monkeypatch.setattr(StreamWriter, "write", record_write)
    application = web.Application()
    application.router.add_post(PEER_PATH, reply_with_content)
    async with test_utils.TestServer(application) as server, create_session(None) as session:
        transport = HttpPeerTransport(session, KeyRing("token"), 60)
        assert await transport.call(str(server.make_url("")), GetSlice("", 0, 1)) == content
    assert max(write_sizes) <= 2 * 2**20
    assert sum(write_sizes) >= size - 2 * 2**20


async def test_busy_loop_does_not_time_out_on_an_etcd_that_answers_at_once():
    async def reply_at_once(request):
        header = {"cluster_id": "1", "member_id": "1", "revision": "1"}
        return web.json_response({"header": header, "responses": [{}, {}], "succeeded": True})

    async def block_every_iteration():
        while True:
            time.sleep(0.25)  # noqa: ASYNC251
            await asyncio.sleep(0)

    application = web.Application()
    application.router.add_post("/v3/kv/txn", reply_at_once)
    async with test_utils.TestServer(application) as server, create_session(None) as session:
        store = EtcdStore(session, [str(server.make_url(""))], "", timeout_seconds=2)
        await store.run_transaction(Transaction(()))
        task = asyncio.create_task(block_every_iteration())
        try:
            assert (await store.run_transaction(Transaction(()))).is_applied
        finally:
            task.cancel()


@pytest.mark.parametrize("timeout_seconds", [0, 0.01, 0.3])
async def test_wait_for_a_silent_peer_times_out(timeout_seconds):
    started_at = time.monotonic()
    with pytest.raises(TimeoutError):
        async with limit_wait(timeout_seconds):
            await asyncio.Future()
    assert time.monotonic() >= started_at + timeout_seconds - 0.005


async def test_finished_wait_keeps_no_reference_to_its_task():
    async def wait_briefly():
        async with limit_wait(60):
            await asyncio.sleep(0.1)

    gc.disable()
    try:
        reference = weakref.ref(task := asyncio.create_task(wait_briefly()))
        await task
        del task
        await asyncio.sleep(0)
        assert reference() is None
    finally:
        gc.enable()
