"""The IP address that a listener binds."""

import socket

# Debian and Ubuntu map a machine's own name to this address, which no other machine can reach.
_OWN_NAME_ADDRESS = "127.0.1.1"


def resolve_bind_address(host: str) -> str:
    """Return `host` if it is an IP address, and otherwise its address, preferably of IPv4."""
    results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    *_, (address, *_) = min(results, key=lambda result: result[0] != socket.AF_INET)
    return "0.0.0.0" if host != address == _OWN_NAME_ADDRESS else str(address)
