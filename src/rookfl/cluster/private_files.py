"""Writing of files that only their owner can read."""

import os
from pathlib import Path

from rookfl.storage.directories import sync_directory


def write_private_file(path: Path, content: str) -> None:
    """Replace `path` atomically and durably by a file that only its owner can read."""
    text = content.strip() + "\n"
    # The modification time of an active key tells when it was activated.
    if path.exists() and path.read_text() == text:
        return
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.touch(mode=0o600)
    with temporary_path.open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_directory(path.parent)
