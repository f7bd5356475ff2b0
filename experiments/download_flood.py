"""The duration of a check-in on a new TLS connection while 450 connections repeat a download.

    python -m experiments.download_flood BODY_SIZE

journal/member-cost.md has the results.
"""

import asyncio
import json
import multiprocessing
import selectors
import socket
import statistics
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from http import HTTPStatus

import uvloop

from rookfl.http_server.messages import Response
from testkit.http_server import HOST, create_certificate, start_server

_CONNECTION_COUNT = 450
_DURATION_SECONDS = 8
_CHECK_IN_INTERVAL_SECONDS = 0.05


def open_connection(port):
    connection = socket.create_connection((HOST, port))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    return create_certificate()[1].wrap_socket(connection, server_hostname=HOST)


def repeat_downloads(port, body_size, barrier):
    """Return the downloads per second. The kernel discards the ciphertext, which is cheaper."""
    selector, buffer, download_count = selectors.DefaultSelector(), bytearray(body_size), 0
    received_sizes = {open_connection(port): 0 for _ in range(_CONNECTION_COUNT)}
    for connection in received_sizes:
        selector.register(connection, selectors.EVENT_READ)
        connection.sendall(b"GET /model HTTP/1.1\r\nHost: test\r\n\r\n")
    barrier.wait()
    end_time = time.monotonic() + _DURATION_SECONDS
    while time.monotonic() < end_time:
        for key, _ in selector.select(1):
            connection = key.fileobj
            size = socket.socket.recv_into(connection, buffer, 0, socket.MSG_TRUNC)
            received_sizes[connection] += size
            if received_sizes[connection] >= body_size:
                received_sizes[connection], download_count = 0, download_count + 1
                connection.sendall(b"GET /model HTTP/1.1\r\nHost: test\r\n\r\n")
    return download_count / _DURATION_SECONDS


def time_check_ins(port, barrier):
    barrier.wait()
    end_time, durations = time.monotonic() + _DURATION_SECONDS, []
    while (start_time := time.monotonic()) < end_time:
        with open_connection(port) as connection:
            connection.sendall(b"POST /check-in HTTP/1.1\r\nHost: test\r\n\r\n")
            assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        durations.append(time.monotonic() - start_time)
        time.sleep(_CHECK_IN_INTERVAL_SECONDS)
    return durations


async def measure_flood(body_size, executor, barrier):
    body, loop = bytes(body_size), asyncio.get_running_loop()

    async def handle_request(request):
        return Response(HTTPStatus.OK, {}, body if request.method == "GET" else b"{}")

    async with start_server(handle_request, use_tls=True) as server:
        download_rate, durations = await asyncio.gather(
            loop.run_in_executor(executor, repeat_downloads, server.port, body_size, barrier),
            loop.run_in_executor(executor, time_check_ins, server.port, barrier),
        )
    return {
        "median_milliseconds": round(1000 * statistics.median(durations)),
        "max_milliseconds": round(1000 * max(durations)),
        "downloads_per_second": round(download_rate),
    }


def main():
    # The forked clients inherit the certificate's authority.
    create_certificate()
    context = multiprocessing.get_context("fork")
    with context.Manager() as manager, ProcessPoolExecutor(2, context) as executor:
        executor.submit(int).result()
        print(json.dumps(uvloop.run(measure_flood(int(sys.argv[1]), executor, manager.Barrier(2)))))


if __name__ == "__main__":
    main()
