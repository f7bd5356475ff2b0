"""The script that locks an exit marker until the end of its input. It needs no installed package.

It prints an empty line once the lock is on the disk, or else the error. The file has the mutex,
and then a copy of its locked state, so a reader need not know the C library's layout.
"""

import ctypes
import mmap
import os
import signal
import sys

# At least the size of `pthread_mutex_t`.
MUTEX_SIZE = 64
_PTHREAD_PROCESS_SHARED = 1
_PTHREAD_MUTEX_ROBUST = 1


def _call_libc(name: str, *arguments: object) -> None:
    if error_number := ctypes.CDLL(None)[name](*arguments):
        raise OSError(error_number, os.strerror(error_number), name)


def _lock_file(path: str) -> mmap.mmap:
    # Without truncation, so that a full disk needs no new block.
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    os.write(descriptor, bytes(MUTEX_SIZE) + b"\xff" * MUTEX_SIZE)
    memory = mmap.mmap(descriptor, 2 * MUTEX_SIZE)
    mutex = (ctypes.c_char * MUTEX_SIZE).from_buffer(memory)
    attributes = ctypes.create_string_buffer(MUTEX_SIZE)
    _call_libc("pthread_mutexattr_init", attributes)
    _call_libc("pthread_mutexattr_setpshared", attributes, _PTHREAD_PROCESS_SHARED)
    _call_libc("pthread_mutexattr_setrobust", attributes, _PTHREAD_MUTEX_ROBUST)
    _call_libc("pthread_mutex_init", mutex, attributes)
    _call_libc("pthread_mutex_lock", mutex)
    memory[MUTEX_SIZE:] = memory[:MUTEX_SIZE]
    memory.flush()
    return memory


def _hold_lock(path: str) -> None:
    # etcd still writes for some time after one of these has reached the process group.
    for signal_number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(signal_number, signal.SIG_IGN)
    try:
        with _lock_file(path):
            try:
                print(flush=True)
                sys.stdin.buffer.read()
            finally:
                # The kernel unlocks the mutex only if the file is still mapped at the exit.
                os._exit(0)
    except OSError as error:
        print(error)


if __name__ == "__main__":
    _hold_lock(sys.argv[1])
