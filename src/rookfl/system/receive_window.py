"""The initial receive window of a TCP connection (journal/peer-transfers.md)."""

import socket
import sys
from contextlib import suppress


def raise_receive_window(connection: socket.socket, size: int) -> None:
    """Call before `connect`. Linux otherwise starts at 64 KiB, and doubles that per round trip.

    It grows the buffer to fit `SO_RCVLOWAT`, and never shrinks it again. `SO_RCVBUF` would disable
    the automatic tuning, and `net.core.rmem_max` often limits it to 208 KiB.
    """
    if sys.platform == "linux":
        with suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
