"""Accepts the connections of a listener in batches (journal/late-replies.md).

The event loop's own server accepts one per iteration. A busy loop then accepts fewer than arrive,
and once the queue's delay exceeds the clients' timeout, it serves only abandoned connections.
"""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable

from rookfl.system.tcp_info import has_peer_closed

# The TLS handshakes of one batch take about 0.1 s.
_BATCH_SIZE = 128
# At the descriptor limit, the connection stays in the queue and the listener stays readable.
_RETRY_SECONDS = 0.1


async def accept_connections(
    listener: socket.socket,
    ssl_context: ssl.SSLContext | None,
    create_protocol: Callable[[], asyncio.Protocol],
) -> None:
    """Serve the non-blocking, listening socket `listener` until cancelled."""
    loop = asyncio.get_running_loop()

    async def start_protocol(connection: socket.socket) -> None:
        try:
            # Without TLS, a half-closed client may still wait for its response.
            if ssl_context and has_peer_closed(connection):
                connection.close()
                return
            await loop.connect_accepted_socket(create_protocol, connection, ssl=ssl_context)
        except OSError:
            connection.close()

    async with asyncio.TaskGroup() as tasks:
        while True:
            try:
                tasks.create_task(start_protocol((await loop.sock_accept(listener))[0]))
                with contextlib.suppress(BlockingIOError):
                    for _ in range(_BATCH_SIZE - 1):
                        tasks.create_task(start_protocol(listener.accept()[0]))
            except OSError:
                await asyncio.sleep(_RETRY_SECONDS)
