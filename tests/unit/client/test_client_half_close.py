"""A TLS peer that closes its side of the connection, and stops reading an upload."""

import asyncio
import contextlib
import socket
import ssl

import pytest

from rookfl.auth.certificates import CertificateAuthority
from rookfl.client import HttpTransport, Request, TransportError
from tests.unit.client.inputs import fetch_response


# The timeout was lost if the body exceeded the kernel's buffers, and fitted in those of TLS.
@pytest.mark.parametrize("size", [2**18, 2**19])
async def test_half_closed_tls_connection_times_out(tmp_path, size):
    authority = CertificateAuthority.create()
    (tmp_path / "ca.pem").write_text(authority.issue_own_certificate())
    (tmp_path / "node.pem").write_text("".join(authority.issue_certificate("test", ["127.0.0.1"])))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "node.pem")

    def close_one_side():
        connection = stack.enter_context(context.wrap_socket(listener.accept()[0], True))
        connection.recv(1)
        # The method of `SSLSocket` would also end TLS.
        socket.socket.shutdown(connection, socket.SHUT_WR)

    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        request = Request("PUT", f"https://127.0.0.1:{listener.getsockname()[1]}/", {}, bytes(size))
        server = asyncio.create_task(asyncio.to_thread(close_one_side))
        options = {"connect_timeout_seconds": 20, "read_timeout_seconds": 1}
        async with HttpTransport(tmp_path / "ca.pem", **options) as transport:
            with pytest.raises(TransportError):
                await asyncio.wait_for(fetch_response(transport, request), 25)
            await server
            stack.close()
