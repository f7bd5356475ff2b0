"""File operations that survive a power loss."""

import contextlib
import os
import secrets
from pathlib import Path


def replace_file(
    path: Path,
    content: bytes | memoryview,
    temporary_path: Path,
    mode: int = 0o600,
    original: os.stat_result | None = None,
) -> None:
    """Replace `path` atomically by a file with `mode`, less the umask.

    With `original`, it gets that mode, and as far as permitted that group and owner.
    """
    try:
        temporary_path.touch(mode=mode)
        with temporary_path.open("wb") as file:
            if original:
                # A user namespace refuses an unmapped ID with EINVAL.
                with contextlib.suppress(OSError):
                    os.fchown(file.fileno(), -1, original.st_gid)
                    os.fchown(file.fileno(), original.st_uid, -1)
                with contextlib.suppress(PermissionError):
                    os.fchmod(file.fileno(), original.st_mode & 0o777)
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    except OSError:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def write_output_file(path: Path, content: bytes) -> None:
    """Write to a path that a user has named. A failure leaves an existing file unchanged."""
    target = path.resolve()
    if path.exists() and not target.is_file():
        # A pipe or a device, such as /dev/stdout, must not be replaced.
        path.write_bytes(content)
        return
    original = target.stat() if target.exists() else None
    temporary_path = target.with_name(f".rookfl-{secrets.token_hex(8)}.tmp")
    try:
        replace_file(target, content, temporary_path, 0o600 if original else 0o666, original)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from error


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
