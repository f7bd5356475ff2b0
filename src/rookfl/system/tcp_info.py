"""What the kernel knows about a TCP connection."""

import socket
import struct
import sys

# `tcpi_last_data_recv` of `struct tcp_info`, in milliseconds.
_TCP_INFO = struct.Struct("52xI")
# `tcpi_rtt`, in microseconds.
_ROUND_TRIP = struct.Struct("68xI")
# `tcpi_bytes_acked`.
_ACKNOWLEDGED_SIZE = struct.Struct("120xQ")


def measure_silence_seconds(connection: socket.socket) -> float:
    """Return the time since the last bytes arrived, to one kernel tick. It is 0 outside Linux."""
    if sys.platform != "linux":
        return 0.0
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    milliseconds: int = _TCP_INFO.unpack(info)[0]
    return milliseconds / 1000


def read_acknowledged_size(connection: socket.socket) -> int:
    """Return how many sent bytes the peer's kernel has received, or 0 if that is unknown."""
    if sys.platform != "linux":
        return 0
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ACKNOWLEDGED_SIZE.size)
    return _ACKNOWLEDGED_SIZE.unpack(info)[0] if len(info) == _ACKNOWLEDGED_SIZE.size else 0


def read_round_trip_seconds(connection: socket.socket) -> float | None:
    """Return the kernel's estimate, or None if it has none."""
    if sys.platform != "linux":
        return None
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ROUND_TRIP.size)
    microseconds: int = _ROUND_TRIP.unpack(info)[0]
    return microseconds / 1e6 or None
