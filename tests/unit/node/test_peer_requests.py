import asyncio
import socket
import sys
from unittest import mock

import aiohttp
import msgspec
import pytest
from aiohttp import test_utils, web
from hypothesis import given
from hypothesis import strategies as st

from rookfl.auth.key_rings import KeyRing
from rookfl.core.records.identifiers import BlobId
from rookfl.node import send_progress
from rookfl.node.peers.control import GetAttempts
from rookfl.node.peers.decoding import decode_request, receive_request
from rookfl.node.peers.lifecycle import PutBlob
from rookfl.node.peers.selection import GetCandidates
from rookfl.node.peers.tasks import GetSlice, PutCheckpoint
from rookfl.node.peers.transport import PEER_PATH, HttpPeerTransport, _encode_request
from rookfl.node.sessions import create_session
from rookfl.protocol.errors import RefusalError, UnavailableError
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction


@given(st.binary(max_size=300), st.integers(0, 2**40))
def test_request_sent_in_parts_is_ordinary_messagepack(content, number):
    for request in (
        PutBlob(BlobId("job", number, "digest"), content),
        PutCheckpoint("job", number, 1, 2, 3, "digest", memoryview(content)),
        GetCandidates("job", number),
    ):
        body = b"".join(_encode_request(request))
        assert decode_request(body) == request


async def call_peer(request, delay_seconds, timeout_seconds):
    async def reply_after_delay(http_request):
        await http_request.read()
        await asyncio.sleep(delay_seconds)
        return web.Response(body=b"stored")

    application = web.Application(client_max_size=2**30)
    application.router.add_post(PEER_PATH, reply_after_delay)
    async with test_utils.TestServer(application) as server, aiohttp.ClientSession() as session:
        transport = HttpPeerTransport(session, KeyRing("token"), timeout_seconds)
        return await transport.call(str(server.make_url("")), request)


async def test_fsync_of_a_large_blob_may_outlast_the_timeout():
    request = PutBlob(BlobId("job", 1, "digest"), bytes(32 * 2**20))
    assert await call_peer(request, delay_seconds=0.5, timeout_seconds=0.1) == b"stored"


async def test_slices_keep_their_connection_between_other_requests():
    async def reply_with_port(http_request):
        await http_request.read()
        return web.Response(text=str(http_request.transport.get_extra_info("peername")[1]))

    application = web.Application()
    application.router.add_post(PEER_PATH, reply_with_port)
    async with (
        test_utils.TestServer(application) as server,
        create_session(None) as session,
        create_session(None) as transfer_session,
    ):
        transport = HttpPeerTransport(session, KeyRing("token"), 60, transfer_session)
        url, request = str(server.make_url("")), GetSlice("digest", 0, 1)
        port = await transport.call(url, request)
        calls = (transport.call(url, create_checkpoint(1)) for _ in range(8))
        assert port not in await asyncio.gather(*calls)
        assert await transport.call(url, request) == port


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux grows the buffer for SO_RCVLOWAT")
async def test_new_connection_has_a_large_buffer_and_delivers_a_short_reply():
    async def reply_in_part(http_request):
        response = web.StreamResponse()
        await response.prepare(http_request)
        await response.write(b"1")
        await asyncio.Future()

    application = web.Application()
    application.router.add_get("/", reply_in_part)
    async with (
        test_utils.TestServer(application) as server,
        create_session(None) as session,
        session.get(server.make_url("/")) as response,
    ):
        assert await response.content.readany() == b"1"
        connection = response.connection.transport.get_extra_info("socket")
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) >= 2**20


def create_checkpoint(size):
    return PutCheckpoint("job", 1, 0, 1, 1, "digest", memoryview(bytes(size)))


async def test_read_timeout_of_a_checkpoint_grows_with_its_size():
    request = create_checkpoint(32 * 2**20)
    assert await call_peer(request, delay_seconds=0.5, timeout_seconds=0.1) == b"stored"


@pytest.mark.parametrize("has_small_buffers", [False, True])
async def test_checkpoint_that_keeps_moving_does_not_time_out(monkeypatch, has_small_buffers):
    async def read_slowly(http_request):
        while await http_request.content.read(2**14):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        return web.Response(body=b"stored")

    def create_listener(host, port, family):
        listener = socket.create_server((host, port), family=family)
        if has_small_buffers:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**14)
        return listener

    # With small buffers, the bytes are acknowledged at the reader's rate, as on a slow link.
    application = web.Application(handler_args={"read_bufsize": 2**14} if has_small_buffers else {})
    if has_small_buffers:
        monkeypatch.setattr(send_progress, "_MAX_BUFFER_SECONDS", 0)
    application.router.add_post(PEER_PATH, read_slowly)
    server = test_utils.TestServer(application, socket_factory=create_listener)
    async with server, aiohttp.ClientSession() as session:
        transport = HttpPeerTransport(session, KeyRing("token"), 0.5)
        call = transport.call(str(server.make_url("")), create_checkpoint(2**20))
        outcomes = await asyncio.gather(call, return_exceptions=True)
    assert outcomes == [b"stored"]


@pytest.mark.parametrize("read_size", [0, 2**20, 8 * 2**20])
async def test_checkpoint_that_stops_moving_times_out(monkeypatch, read_size):
    monkeypatch.setattr("rookfl.node.peers.transport._MIN_BYTES_PER_SECOND", 2**30)
    monkeypatch.setattr(send_progress, "_MAX_BUFFER_SECONDS", 0.3)
    writers = []

    async def read_part(reader, writer):
        writers.append(writer)
        await reader.readexactly(read_size)

    server = await asyncio.start_server(read_part, "127.0.0.1")
    async with server, aiohttp.ClientSession() as session, asyncio.timeout(30):
        transport = HttpPeerTransport(session, KeyRing("token"), 0.3)
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with pytest.raises(UnavailableError, match="Timeout"):
            await transport.call(url, create_checkpoint(8 * 2**20))
        for writer in writers:
            writer.close()


@pytest.mark.skipif(sys.platform != "linux", reason="it depends on Linux's handling of a reset")
async def test_cancelled_checkpoint_resets_its_connection():
    connections = asyncio.Queue()

    async def read_start(reader, writer):
        await reader.readexactly(2**16)
        connections.put_nowait((reader, writer))

    server = await asyncio.start_server(read_start, "127.0.0.1")
    async with server, aiohttp.ClientSession() as session, asyncio.timeout(30):
        transport = HttpPeerTransport(session, KeyRing("token"), 60)
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        task = asyncio.create_task(transport.call(url, create_checkpoint(64 * 2**20)))
        reader, writer = await connections.get()
        task.cancel()
        await asyncio.wait([task])
        with pytest.raises(ConnectionResetError):
            await reader.read()
        writer.close()


async def test_poll_reaches_a_peer_without_websockets():
    assert await call_peer(GetCandidates("job", 1), 0, timeout_seconds=60) == b"stored"


async def test_small_request_times_out():
    with pytest.raises(UnavailableError):
        await call_peer(GetAttempts("", 0), delay_seconds=60, timeout_seconds=0.1)


async def test_cancelled_etcd_request_keeps_its_connection():
    connections, has_arrived, may_reply = [], asyncio.Event(), asyncio.Event()

    async def send_reply(http_request):
        connections.append(http_request.transport)
        has_arrived.set()
        await may_reply.wait()
        return web.Response(status=503)

    application = web.Application()
    application.router.add_post("/{path:.*}", send_reply)
    async with (
        test_utils.TestServer(application) as server,
        # The second request waits for the first one's connection, or else for its slot.
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=1)) as session,
    ):
        url = str(server.make_url(""))
        store = EtcdStore(session, [url], "test/", 60)
        task = asyncio.create_task(store.run_transaction(Transaction("key")))
        await has_arrived.wait()
        task.cancel()
        await asyncio.wait([task])
        may_reply.set()
        with pytest.raises(UnavailableError):
            await store.run_transaction(Transaction("key"))
    assert len(connections) > 1
    assert len(set(connections)) == 1


async def test_etcd_request_keeps_its_connection_after_its_timeout():
    connections, may_reply = [], asyncio.Event()

    async def send_reply(http_request):
        connections.append(http_request.transport)
        await may_reply.wait()
        return web.Response(status=503)

    application = web.Application()
    application.router.add_post("/{path:.*}", send_reply)
    async with (
        test_utils.TestServer(application) as server,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=1)) as session,
    ):
        store = EtcdStore(session, [str(server.make_url(""))], "test/", 2)
        with pytest.raises(UnavailableError, match="no answer in 2 s"):
            await store.read_known_value("key", "digest")
        may_reply.set()
        with pytest.raises(UnavailableError):
            await store.read_known_value("key", "digest")
    assert connections == [connections[0]] * 2


@pytest.mark.timeout(60)
async def test_every_request_without_a_body_ends():
    for _ in range(3):
        with pytest.raises(msgspec.DecodeError):
            await receive_request(aiohttp.EMPTY_PAYLOAD, memoryview(b""))


async def test_request_of_another_release_is_refused():
    content = msgspec.msgpack.encode({"type": "GetCensusRanks", "job_id": "job"})
    stream = aiohttp.StreamReader(mock.Mock(), 2**16)
    stream.feed_data(content)
    stream.feed_eof()
    with pytest.raises(RefusalError, match="GetCensusRanks"):
        await receive_request(stream, memoryview(bytearray(len(content))))
