"""The aggregator's HTTP server on a loopback port, with a test's handler."""

import asyncio
import contextlib
import functools
import os
import socket
import ssl
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from rookfl.auth.certificates import CertificateAuthority
from rookfl.http_server.connections import ConnectionTable
from rookfl.http_server.server import serve_requests
from rookfl.node.config import ListenerConfig, TlsConfig

# Each process has its own, so no other takes a port between the probe and the bind.
HOST = f"127.78.{os.getpid() // 256 % 256}.{os.getpid() % 256}"


@functools.cache
def create_certificate():
    """Return a PEM file with a certificate and its key, and a client context that trusts it."""
    authority = CertificateAuthority.create()
    file = tempfile.NamedTemporaryFile("w", suffix=".pem")  # noqa: SIM115 (cached until exit)
    file.writelines(authority.issue_certificate("test", [HOST]))
    file.flush()
    return file, ssl.create_default_context(cadata=authority.issue_own_certificate())


@dataclass
class Server:
    port: int
    second_port: int
    client_context: ssl.SSLContext | None
    table: ConnectionTable | None = None
    overload_reported: asyncio.Event = field(default_factory=asyncio.Event)
    writers: list = field(default_factory=list)

    async def connect(self, use_tls=True, port=None, **options):
        context = self.client_context if use_tls else None
        reader, writer = await asyncio.open_connection(
            HOST, port or self.port, ssl=context, **options
        )
        self.writers.append(writer)
        return reader, writer


@contextlib.asynccontextmanager
async def start_server(handler, use_tls=False, **options):
    with socket.create_server((HOST, 0)) as probe, socket.create_server((HOST, 0)) as other_probe:
        ports = probe.getsockname()[1], other_probe.getsockname()[1]
    file, client_context = create_certificate()
    tls = TlsConfig(Path(file.name), Path(file.name)) if use_tls else None
    server = Server(*ports, client_context if use_tls else None)
    handlers = {ListenerConfig(port, "http://test", HOST): handler for port in ports}
    async with (
        asyncio.timeout(120),
        serve_requests(handlers, tls, server.overload_reported.set, **options) as server.table,
    ):
        try:
            yield server
        finally:
            for writer in server.writers:
                writer.transport.abort()


async def read_response(reader, has_body=True):
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")[:-2]
    headers = dict(line.split(": ", 1) for line in lines)
    body = await reader.readexactly(int(headers["Content-Length"]) if has_body else 0)
    return int(status_line.split()[1]), headers, body
