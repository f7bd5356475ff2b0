"""Faster imports for the commands that load large libraries (journal/start-up.md)."""

import contextlib
import gc
from collections.abc import Iterator


@contextlib.contextmanager
def freeze_imports() -> Iterator[None]:
    """Keep the garbage collector from scanning modules, both while they load and afterwards."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()
