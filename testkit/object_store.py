"""SeaweedFS as an S3 server on loopback, and a proxy that injects faults before it."""

import contextlib
import http.client
import json
import os
import re
import secrets
import socket
import subprocess
import threading
import time
from hashlib import sha256
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple

from rookfl.cluster.local import choose_loopback_address

ACCESS_KEY_ID = "rookfl-test"
SLOW_BODY_SECONDS = 4

_SERVICES = "master", "volume", "filer", "s3"
_OPTIONS = (
    *("-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024"),
    *("-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock"),
    *("-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"),
)
_START_TIMEOUT_SECONDS = 120


class S3Server(NamedTuple):
    address: str
    bucket: str
    secret_access_key: str
    directory: Path

    def flip_bit(self, pattern):
        """Damage each stored copy of `pattern`, without a change of the object's metadata."""
        flip_count = 0
        for path in self.directory.glob("*.dat"):
            with path.open("r+b") as file:
                for match in re.finditer(re.escape(pattern), file.read()):
                    file.seek(match.start())
                    flip_count += file.write(bytes([pattern[0] ^ 1]))
        assert flip_count, "no volume has the pattern"

    def set_environment(self, monkeypatch):
        """With an endpoint and credentials, obstore contacts neither AWS nor a metadata service."""
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{self.address}")
        monkeypatch.setenv("AWS_ALLOW_HTTP", "true")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", self.secret_access_key)


@contextlib.contextmanager
def run_s3_server(directory):
    """Yield once the server accepts writes. It has a loopback address of its own."""
    with contextlib.ExitStack() as stack:

        def reserve_port():
            return stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]

        host, ports = choose_loopback_address(), {name: reserve_port() for name in _SERVICES}
        server = S3Server(f"{host}:{ports['s3']}", "rookfl-test", secrets.token_hex(16), directory)
        credentials = {"accessKey": ACCESS_KEY_ID, "secretKey": server.secret_access_key}
        identity = {"name": "test", "credentials": [credentials], "actions": ["Admin"]}
        reader = {"name": "anonymous", "actions": [f"Read:{server.bucket}"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity, reader]}))
        command = ["weed", "server", "-dir=.", f"-ip={host}", f"-ip.bind={host}", *_OPTIONS]
        for name, port in ports.items():
            # The services reach each other through these sockets, so no two servers share a port.
            grpc_port = reserve_port()
            stack.callback(Path(f"/tmp/seaweedfs-{name}-grpc-{grpc_port}.sock").unlink, True)
            command += [f"-{name}.port={port}", f"-{name}.port.grpc={grpc_port}"]
        log = stack.enter_context((directory / "weed.log").open("wb"))
        process = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
        stack.enter_context(process)
        stack.callback(process.kill)
        end_time = time.monotonic() + _START_TIMEOUT_SECONDS
        for path, content in ((server.bucket, ""), (f"{server.bucket}/probe", "probe")):
            while not _send_put(server, path, content):
                assert process.poll() is None and time.monotonic() < end_time, log.name
                time.sleep(0.1)
        yield server


def _send_put(server, path, content):
    """obstore cannot create a bucket."""
    command = ["curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "30", "-XPUT"]
    command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--data-binary", content]
    command += ["--header", f"x-amz-content-sha256: {sha256(content.encode()).hexdigest()}"]
    command += ["--user", f"{ACCESS_KEY_ID}:{server.secret_access_key}"]
    result = subprocess.run([*command, f"http://{server.address}/{path}"], capture_output=True)
    return result.returncode == 0


class S3Proxy(ThreadingHTTPServer):
    """`select_fault(method, path)` returns None, or the fault of that request:

    "unavailable" (503), "no_route" (a gateway's 404), "stall", "wrong_bytes", "lost_response"
    (500 after the write), "no_body", "short_body" (ends after 1,000 bytes) or "slow_body" (takes
    `SLOW_BODY_SECONDS`). An integer is the status of an error.
    """

    def __init__(self, upstream_address, host="127.0.0.1"):
        super().__init__((host, 0), _ProxyHandler)
        self.upstream_address = upstream_address
        self.address = f"{host}:{self.server_port}"
        self.select_fault = lambda method, path: None
        self.requests = []
        self.is_closed = threading.Event()

    def server_bind(self):
        """The base class would resolve the host's name."""
        self.socket.bind(self.server_address)
        self.server_port = self.socket.getsockname()[1]

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=[0.02]).start()
        return self

    def __exit__(self, *exception_info):
        self.is_closed.set()
        self.shutdown()
        self.server_close()


class _ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.command, self.path))
        fault = self.server.select_fault(self.command, self.path)
        if fault and isinstance(fault, int):
            self.send_error(fault)
            return
        if fault == "stall":
            self.close_connection = self.server.is_closed.wait()
            return
        status, headers, content = 404 if fault == "no_route" else 503, [], b""
        if fault not in ("unavailable", "no_route"):
            connection = http.client.HTTPConnection(self.server.upstream_address)
            with contextlib.closing(connection):
                # The server refuses a conditional write without reading its body.
                with contextlib.suppress(ConnectionError):
                    # The signature includes the Host header, so that stays.
                    connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, headers = response.status, response.getheaders()
                try:
                    content = response.read()
                except http.client.IncompleteRead:
                    # SeaweedFS ends the response for a damaged object after its headers.
                    content, fault = bytes(int(response.getheader("Content-Length"))), "no_body"
        if fault == "wrong_bytes" and status < 300:
            content = bytes(len(content))
        self.send_response_only(500 if fault == "lost_response" else status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(content)))
        with contextlib.suppress(ConnectionError):
            self.end_headers()
            if fault in ("no_body", "short_body"):
                content, self.close_connection = content[: 1000 * (fault == "short_body")], True
            if fault == "slow_body":
                for index in range(len(content)):
                    time.sleep(SLOW_BODY_SECONDS / len(content))
                    self.wfile.write(content[index : index + 1])
            else:
                self.wfile.write(content)

    def handle(self):
        # The client closes a connection whose large response it does not read.
        with contextlib.suppress(ConnectionError):
            super().handle()

    do_GET = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815
