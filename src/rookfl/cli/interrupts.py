"""Signal handling for the commands that own child processes."""

import signal


def treat_termination_as_interrupt() -> None:
    """Make SIGTERM unwind the stack as Ctrl-C does, so that cleanup code runs."""
    # A shell starts a background job with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    # asyncio.run replaces the SIGINT handler with one that cancels its task between two steps.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
