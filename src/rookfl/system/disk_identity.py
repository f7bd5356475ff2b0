"""Tells a directory from a copy or an earlier state of it."""

from pathlib import Path

_BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")


def read_disk_identity(path: Path) -> str:
    """Return a value that changes with the marker file `path`, another device, or a reboot."""
    if not path.exists():
        path.touch(mode=0o600)
    status = path.stat()
    boot_id = _BOOT_ID_FILE.read_text().strip() if _BOOT_ID_FILE.exists() else ""
    return f"{boot_id}:{status.st_dev}:{status.st_ino}:{status.st_ctime_ns}"
