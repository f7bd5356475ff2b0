"""Writing of files that only their owner can read."""

from pathlib import Path

from rookfl.system.durable_files import replace_file


def write_private_file(path: Path, content: str) -> None:
    """Replace `path` atomically and durably by a file that only its owner can read."""
    text = content.strip() + "\n"
    # The modification time of an active key tells when it was activated.
    if path.exists() and path.read_text(errors="replace") == text:
        return
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    replace_file(path, text.encode(), path.with_name(f".{path.name}.tmp"))
