"""HTTP client sessions for requests inside the cluster."""

import socket

import aiohttp

from rookfl.node.certificate_reload import watch_client_context
from rookfl.node.config import PeerTlsConfig
from rookfl.system.receive_window import raise_receive_window

# Most pairs of nodes talk once a round, and a new connection costs two round trips.
_KEEPALIVE_SECONDS = 60.0
# It holds a slice of a sum or a part of a model.
_RECEIVE_WINDOW_SIZE = 2 * 2**20


def create_session(
    tls: PeerTlsConfig | None, response_class: type[aiohttp.ClientResponse] = aiohttp.ClientResponse
) -> aiohttp.ClientSession:
    context = tls.create_client_context() if tls else None
    if tls and context:
        watch_client_context(tls, context)
    connector = aiohttp.TCPConnector(
        limit=0,
        ssl=context or True,
        keepalive_timeout=_KEEPALIVE_SECONDS,
        socket_factory=_create_socket,
    )
    return aiohttp.ClientSession(connector=connector, response_class=response_class)


def _create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    connection = socket.socket(*address_info[:3])
    raise_receive_window(connection, _RECEIVE_WINDOW_SIZE)
    return connection
