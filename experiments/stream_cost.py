"""Server CPU ms per 8 MiB through the aggregator's HTTP server alone, with and without TLS."""

import asyncio
import multiprocessing
import os
import socket
import ssl
import time
from concurrent.futures import ProcessPoolExecutor
from http import HTTPStatus

import uvloop

from rookfl.http_server.messages import Request, Response
from testkit.http_server import HOST, start_server

_SIZE = 8 * 2**20
_CLIENT_COUNT = 4
_TRANSFER_COUNT = 40
_CONTENT = os.urandom(_SIZE)
_TARGET = memoryview(bytearray(_SIZE))


async def handle_request(request: Request) -> Response:
    size = 0
    while count := await request.body.read_into(_TARGET[size:]):
        size += count
    return Response(HTTPStatus.OK, {}, _CONTENT if request.method == "GET" else b"")


def run_client(port: int, use_tls: bool, method: str) -> None:
    connection = socket.create_connection((HOST, port))
    if use_tls:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = context.wrap_socket(connection)
    body = _CONTENT if method == "PUT" else b""
    with connection, connection.makefile("rb") as file:
        for _ in range(_TRANSFER_COUNT):
            connection.sendall(
                f"{method} / HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            )
            connection.sendall(body)
            while file.readline().strip():
                pass
            file.readinto(_TARGET[: _SIZE - len(body)])


async def measure_costs() -> None:
    loop = asyncio.get_running_loop()
    with ProcessPoolExecutor(_CLIENT_COUNT, multiprocessing.get_context("spawn")) as executor:
        for use_tls, method in [(False, "GET"), (False, "PUT"), (True, "GET"), (True, "PUT")]:
            async with start_server(handle_request, use_tls) as server:
                costs, arguments = [], (executor, run_client, server.port, use_tls, method)
                for _ in range(3):
                    started_at = time.process_time()
                    await asyncio.gather(
                        *(loop.run_in_executor(*arguments) for _ in range(_CLIENT_COUNT))
                    )
                    seconds = time.process_time() - started_at
                    costs.append(round(1000 * seconds / _CLIENT_COUNT / _TRANSFER_COUNT, 2))
            print("TLS" if use_tls else "plain", method, costs)


if __name__ == "__main__":
    uvloop.run(measure_costs())
