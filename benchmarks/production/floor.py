"""The least server CPU time for a round's handshakes, requests, bytes and additions.

Each part runs alone, on blocking sockets and with warm caches. The floor has no event loop, HTTP
parser, authentication, validation, norm, checkpoint, optimizer or etcd.
"""

import asyncio
import contextlib
import multiprocessing
import socket
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from OpenSSL import SSL

from benchmarks.floor import measure_floor
from rookfl.auth.certificates import CertificateAuthority
from rookfl.client.http.transport import Request
from rookfl.core.aggregation import kernels
from rookfl.http_server.tls import create_tls_context
from rookfl.node.config import TlsConfig
from rookfl.simulator.network.pool import Network
from rookfl.tensors import flatten_tensors
from rookfl.tensors.quantization import CODE_BITS, quantize_values
from testkit.load.first_contacts import SilentObserver

_HOST = "127.0.0.1"
_SAMPLE_COUNT = 1000
_BATCH_COUNT = 10
_TRANSFER_SIZE = 512 * 1024
# About the sizes of a check-in and its reply.
_REQUEST_BODY = bytes(500)
_RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 500\r\n\r\n" + bytes(500)


def _serve_connections(listener, certificate_file, connection_count):
    tls = TlsConfig(certificate_file, certificate_file)
    context = create_tls_context(tls, tls.create_server_context())
    started_at = time.process_time()
    for _ in range(connection_count):
        with listener.accept()[0] as connection, contextlib.suppress(SSL.Error):
            session = SSL.Connection(context, connection)
            session.set_accept_state()
            while session.recv(4096):
                session.send(_RESPONSE)
    return time.process_time() - started_at


async def _send_requests(port, certificate_file, connection_count, request_count):
    """The client is a simulated phone's, so that it offers the same key exchange."""
    network, headers = Network(certificate_file), {"Content-Length": str(len(_REQUEST_BODY))}
    request = Request("POST", f"https://{_HOST}:{port}/", headers, _REQUEST_BODY)
    for _ in range(connection_count):
        async with network.create_pool(SilentObserver()) as pool:
            for _ in range(request_count):
                async with pool.send_request(request) as response:
                    await response.read_body()


def _measure_exchanges():
    """Return the server's CPU seconds per connection, and per request."""
    authority, seconds = CertificateAuthority.create(), []
    with (
        tempfile.NamedTemporaryFile("w", suffix=".pem") as file,
        socket.create_server((_HOST, 0)) as listener,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor,
    ):
        file.writelines(authority.issue_certificate("floor", [_HOST]))
        file.flush()
        with tempfile.NamedTemporaryFile("w", suffix=".pem") as ca_file:
            ca_file.write(authority.issue_own_certificate())
            ca_file.flush()
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            for counts in ((_SAMPLE_COUNT, 1), (1, 10 * _SAMPLE_COUNT)):
                server = executor.submit(_serve_connections, listener, Path(file.name), counts[0])
                asyncio.run(_send_requests(listener.getsockname()[1], Path(ca_file.name), *counts))
                seconds.append(server.result() / (counts[0] * counts[1]))
    return seconds[0] - seconds[1], seconds[1]


def _measure_addition(model, encoding):
    """Return the CPU seconds per uploaded byte of the server's one pass over whole updates."""
    values = flatten_tensors(model)
    content = quantize_values(values, encoding, None).ravel()
    layout = np.array([[values.size, 0, CODE_BITS[encoding]]], np.int64)
    deltas = [kernels.create_encoded_delta(content.data, layout)] * kernels.MAX_BATCH_SIZE
    arguments = np.zeros(values.size, np.int64), deltas, [1e3] * len(deltas), [1] * len(deltas)
    kernels.add_fixed_point(*arguments)
    started_at = time.thread_time()
    for _ in range(_BATCH_COUNT):
        kernels.add_fixed_point(*arguments)
    return (time.thread_time() - started_at) / (_BATCH_COUNT * len(deltas) * content.size)


def measure_round_floor(traffic, model, config, process_count):
    """`traffic` has the simulator's counters for one round."""
    connection_seconds, request_seconds = _measure_exchanges()
    counts = (traffic[key] / _TRANSFER_SIZE for key in ("downloaded_bytes", "uploaded_bytes"))
    transfers = measure_floor(_TRANSFER_SIZE, *counts, process_count)
    update_bytes = traffic["uploaded_bytes"] - traffic["speed_test_bytes"]
    # An overload must not raise the floor: a failed connection has no handshake and no request.
    failed_count = traffic["connection_count"] - traffic["handshake_count"]
    parts = {
        "handshakes": traffic["handshake_count"] * connection_seconds,
        "requests": (traffic["request_count"] - failed_count) * request_seconds,
        "transfers": transfers["floor_cpu_seconds"],
        "additions": update_bytes * _measure_addition(model, config.assigned_upload_encoding),
    }
    return {
        "floor_cpu_seconds": round(sum(parts.values()), 2),
        "floor_parts": {name: round(seconds, 2) for name, seconds in parts.items()},
    }
