"""What the kernel knows about a TCP connection."""

import socket
import struct
import sys

# The fields of `struct tcp_info`.
_STATE = struct.Struct("B")
_UNACKED = struct.Struct("24xI")
_LAST_DATA_RECV_MILLISECONDS = struct.Struct("52xI")
_RTT_MICROSECONDS = struct.Struct("68xI")
_BYTES_ACKED = struct.Struct("120xQ")
# TCP_CLOSE follows a reset, and TCP_CLOSE_WAIT a FIN.
_CLOSED_STATES = 7, 8


def has_peer_closed(connection: socket.socket) -> bool:
    """Return whether a FIN or a reset has arrived, also behind unread bytes."""
    return _read_field(connection, _STATE) in _CLOSED_STATES


def measure_silence_seconds(connection: socket.socket) -> float:
    """Return the time since the last bytes arrived, to one kernel tick. It is 0 outside Linux."""
    return _read_field(connection, _LAST_DATA_RECV_MILLISECONDS) / 1000


def read_acknowledged_size(connection: socket.socket) -> int:
    """Return how many sent bytes the peer's kernel has received, or 0 if that is unknown."""
    return _read_field(connection, _BYTES_ACKED)


def read_round_trip_seconds(connection: socket.socket) -> float | None:
    """Return the kernel's estimate, or None if it has none."""
    return _read_field(connection, _RTT_MICROSECONDS) / 1e6 or None


def count_queued_connections(listener: socket.socket) -> int:
    """Return the length of the accept queue, or 0 if that is unknown."""
    return _read_field(listener, _UNACKED)


def _read_field(connection: socket.socket, field: struct.Struct) -> int:
    if sys.platform != "linux":
        return 0
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field.size)
    return field.unpack(info)[0] if len(info) == field.size else 0
