"""Signal handling and cleanup for the commands that run simulator processes."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress


@contextmanager
def manage_child_processes() -> Iterator[None]:
    """Make SIGTERM unwind the stack as Ctrl-C does, and leave no child process on exit."""
    import psutil

    # A shell starts a background job with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    # asyncio.run replaces the SIGINT handler with one that cancels its task between two steps.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    try:
        yield
    finally:
        # The fork server and resource tracker of multiprocessing have no public way to stop, and
        # would exit only after the command has.
        children = psutil.Process().children()
        for child in children:
            with suppress(psutil.NoSuchProcess):
                child.kill()
        psutil.wait_procs(children)
