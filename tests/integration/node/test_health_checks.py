"""Health checks as load balancers and shell scripts send them."""

import socket
from urllib.parse import urlsplit

import pytest


@pytest.mark.parametrize(
    "target",
    [
        "OPTIONS /",
        "OPTIONS *",
        "OPTIONS /health/live",
        "OPTIONS /health/ready",
        "GET /health/ready",
    ],
)
@pytest.mark.parametrize("is_half_closed", [False, True])
def test_health_check_needs_no_header(cluster, target, is_half_closed):
    for url in map(urlsplit, [*cluster.operator_urls, *cluster.device_urls]):
        with socket.create_connection((url.hostname, url.port), timeout=60) as client:
            client.sendall(f"{target} HTTP/1.0\r\n\r\n".encode())
            if is_half_closed:
                client.shutdown(socket.SHUT_WR)
            with client.makefile("rb") as response:
                assert response.read().split()[1:2] == [b"200"], url
