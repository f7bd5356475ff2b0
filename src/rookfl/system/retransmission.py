"""The TCP retransmission settings of device connections."""

import socket
import struct
import sys
from contextlib import suppress

# A Python built against old system headers, such as conda-forge's, does not export this option.
TCP_NOTSENT_LOWAT = 0x201 if sys.platform == "darwin" else 25
# The `socket` module does not export this option of Linux 6.15.
_TCP_RTO_MAX_MS = 44
_MAX_RETRANSMISSION_SECONDS = 2
_ACKNOWLEDGMENT_TIMEOUT_SECONDS = 120


def limit_retransmission_timeout(
    connection: socket.socket, max_seconds: int = _MAX_RETRANSMISSION_SECONDS
) -> None:
    """Cap TCP's exponential backoff, if the kernel supports it (journal/upload-stalls.md).

    After a few consecutive losses, a transfer would otherwise pause for up to a minute on a link
    that has long recovered.
    """
    if sys.platform == "linux":
        with suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000 * max_seconds)
            # By default the kernel gives up after a number of attempts, which now take only 30 s.
            # That limit remains for unanswered probes of a zero window.
            set_acknowledgment_timeout(connection)


def set_acknowledgment_timeout(
    connection: socket.socket, seconds: int = _ACKNOWLEDGMENT_TIMEOUT_SECONDS
) -> None:
    """Make `connection` fail once sent bytes have been unacknowledged for `seconds`."""
    if sys.platform == "linux":
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * seconds)


def discard_unsent_bytes(connection: socket.socket) -> None:
    """Make the close of `connection` a reset."""
    with suppress(OSError, ValueError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
