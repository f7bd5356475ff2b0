"""Reads and writes the records of an established TLS session in place (journal/server-cpu.md).

pyOpenSSL allocates and copies each record, and raises an exception for each wait. A `handle` is
OpenSSL's `SSL *`.
"""

from collections.abc import Callable
from typing import Any

from cryptography.hazmat.bindings.openssl.binding import Binding

RECORD_SIZE = 16 * 1024

_LIBRARY: Any = Binding.lib
_wrap_buffer = Binding.ffi.from_buffer
_read_record: Callable[[Any, Any, int], int] = _LIBRARY.SSL_read


def read_records(handle: Any, target: memoryview, max_short_count: int) -> int | None:
    """Return the bytes written to `target`, 0 after `close_notify`, or None if none has arrived.

    It stops after `max_short_count` records that are not full. One usually ends a write of the
    peer, so a limit of 1 saves a read that finds nothing. Raises `ConnectionError`, which
    loses the bytes of this call.
    """
    size, capacity = 0, len(target)
    with _wrap_buffer(target, require_writable=True) as address:
        while (result := _read_record(handle, address + size, capacity - size)) > 0:
            size += result
            max_short_count -= result < RECORD_SIZE
            if size == capacity or not max_short_count:
                return size
    error = _LIBRARY.SSL_get_error(handle, result)
    if error == _LIBRARY.SSL_ERROR_WANT_READ:
        return size or None
    if error == _LIBRARY.SSL_ERROR_ZERO_RETURN:
        return size
    raise _create_error(error)


def write_records(handle: Any, content: bytes | memoryview) -> int:
    """Return all or 0. After 0, OpenSSL continues within `content`, so it must be repeated.

    Raises `ConnectionError`.
    """
    with _wrap_buffer(content) as address:
        size: int = _LIBRARY.SSL_write(handle, address, len(content))
    if size > 0:
        return size
    if (error := _LIBRARY.SSL_get_error(handle, size)) == _LIBRARY.SSL_ERROR_WANT_WRITE:
        return 0
    raise _create_error(error)


def send_close_notify(handle: Any) -> None:
    """RFC 9112, section 9.8, requires the attempt, but no wait for the peer's alert."""
    if _LIBRARY.SSL_shutdown(handle) < 0:
        _LIBRARY.ERR_clear_error()


def _create_error(code: int) -> ConnectionError:
    # OpenSSL would report an error in the thread's queue for every session that has to wait.
    _LIBRARY.ERR_clear_error()
    return ConnectionError(f"the TLS connection failed with SSL_get_error code {code}")
