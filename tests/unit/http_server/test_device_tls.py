"""The device listener's use of OpenSSL."""

import asyncio
import contextlib
import datetime
import ipaddress
import socket
import ssl

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from rookfl.http_server import stream as stream_module
from rookfl.http_server.bodies import read_body
from rookfl.http_server.messages import create_json_response
from testkit import http_server
from testkit.http_server import HOST, read_response, start_server
from testkit.waiting import wait_until


async def handle_request(request):
    if request.path == "/fail":
        request.connection.stream._connection.shutdown(socket.SHUT_WR)
    return create_json_response("")


async def assert_is_served(reader, writer):
    writer.write(b"GET / HTTP/1.1\r\n\r\n")
    assert (await read_response(reader))[0] == 200


async def test_failed_write_does_not_end_another_connection():
    async with start_server(handle_request, use_tls=True) as server:
        reader, writer = await server.connect()
        failing_reader, failing_writer = await server.connect()
        failing_writer.write(b"GET /fail HTTP/1.1\r\n\r\n")
        assert await failing_reader.read() == b""
        await assert_is_served(reader, writer)


async def test_close_notify_without_fin_ends_an_upload(monkeypatch):
    monkeypatch.setattr(stream_module, "TRANSFER_TIMEOUT_SECONDS", 3600)
    is_reading = asyncio.Event()

    async def read_upload(request):
        is_reading.set()
        await read_body(request.body, 2**23)

    async with start_server(read_upload, use_tls=True) as server:
        with server.client_context.wrap_socket(socket.socket(), server_hostname=HOST) as client:
            await asyncio.to_thread(client.connect, (HOST, server.port))
            client.sendall(b"PUT / HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % 2**23)
            await is_reading.wait()
            client.sendall(bytes(1000))
            client.setblocking(False)
            with contextlib.suppress(ssl.SSLWantReadError):
                client.unwrap()
            await wait_until(lambda: not server.table.connections, 60)


async def test_policy_may_have_no_minimum_version(monkeypatch):
    """Debian's Python sets none, and reports that as -2."""
    monkeypatch.setattr(ssl.SSLContext, "minimum_version", ssl.TLSVersion.MINIMUM_SUPPORTED)
    async with start_server(handle_request, use_tls=True) as server:
        await assert_is_served(*await server.connect())


def issue_certificate(name, key, issuer_name, issuer_key):
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    names = (x509.Name.from_rfc4514_string(f"CN={text}") for text in (issuer_name, name))
    address = x509.IPAddress(ipaddress.ip_address(HOST))
    return (
        x509.CertificateBuilder(*names, key.public_key(), 1, now - day, now + day)
        .add_extension(x509.BasicConstraints(ca=name != "leaf", path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName([address]), critical=False)
        .sign(issuer_key, hashes.SHA256())
        .public_bytes(Encoding.PEM)
    )


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
async def test_rsa_key_and_chain_may_share_a_crlf_file(version, tmp_path, monkeypatch):
    root_key, issuer_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    key = rsa.generate_private_key(65537, 2048)
    content = key.private_bytes(Encoding.PEM, PrivateFormat.TraditionalOpenSSL, NoEncryption())
    content += issue_certificate("leaf", key, "issuer", issuer_key)
    content += issue_certificate("issuer", issuer_key, "root", root_key)
    with (tmp_path / "combined.pem").open("wb") as file:
        file.write(content.replace(b"\n", b"\r\n"))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    root_certificate = issue_certificate("root", root_key, "root", root_key)
    context.load_verify_locations(cadata=root_certificate.decode())
    context.maximum_version = version
    monkeypatch.setattr(http_server, "create_certificate", lambda: (file, context))

    async with start_server(handle_request, use_tls=True) as server:
        await assert_is_served(*await server.connect())


@pytest.mark.parametrize("serves_first_contacts", [False, True])
async def test_first_contacts_get_no_session_ticket(serves_first_contacts):
    async with start_server(
        handle_request, use_tls=True, serves_first_contacts=serves_first_contacts
    ) as server:
        reader, writer = await server.connect()
        writer.write(b"GET / HTTP/1.1\r\n\r\n")
        assert (await read_response(reader))[0] == 200
        assert writer.get_extra_info("ssl_object").session.has_ticket != serves_first_contacts
