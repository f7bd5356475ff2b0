"""A checksum of the durable part of etcd's write-ahead log. All functions block.

etcd takes zeros in its last segment for the end of the log or for a torn write, and starts without
the entries that follow. In an earlier segment they break its chain of checksums, and it exits.
"""

import os
import zlib
from pathlib import Path
from typing import BinaryIO

from msgspec import Struct

# A frame is a little-endian header, whose low 7 bytes are the record's size, and the padded record.
HEADER_SIZE = 8


class LogCheckpoint(Struct, frozen=True):
    segment_name: str
    # The start of a frame. etcd never rewrites the complete frames before it.
    offset: int = 0
    checksum: int = 0
    last_frame_offset: int = 0


class LostLogError(Exception):
    """The log lacks records that a checkpoint covers."""


def advance_checkpoint(directory: Path, previous: LogCheckpoint | None) -> LogCheckpoint | None:
    """Extend `previous` over the frames that a running etcd has appended since."""
    name = _find_last_segment(directory)
    if previous and name < previous.segment_name:
        raise LostLogError(f"{directory / previous.segment_name} is missing")
    if not name:
        return None
    start = previous if previous and previous.segment_name == name else LogCheckpoint(name)
    with (directory / name).open("rb", buffering=0) as file:
        last_offset, offset = start.last_frame_offset, start.offset
        if offset and last_offset + read_frame_size(file, last_offset) != offset:
            raise LostLogError(f"{directory / name} has lost its record at offset {last_offset}")
        # Only the header of the next frame shows that etcd has written a frame completely.
        size = read_frame_size(file, offset)
        while size and (next_size := read_frame_size(file, offset + size)):
            last_offset, offset, size = offset, offset + size, next_size
        content = os.pread(file.fileno(), offset - start.offset, start.offset)
        # A power loss must not leave a checkpoint that is ahead of the log.
        os.fsync(file.fileno())
    return LogCheckpoint(name, offset, zlib.crc32(content, start.checksum), last_offset)


def is_log_intact(directory: Path, checkpoint: LogCheckpoint | None) -> bool:
    if checkpoint is None:
        return True
    if (name := _find_last_segment(directory)) != checkpoint.segment_name:
        return name > checkpoint.segment_name
    with (directory / name).open("rb") as file:
        return zlib.crc32(file.read(checkpoint.offset)) == checkpoint.checksum


def _find_last_segment(directory: Path) -> str:
    return max((path.name for path in directory.glob("*.wal")), default="")


def read_frame_size(file: BinaryIO, offset: int) -> int:
    """Return 0 at the end of the log."""
    record_size = int.from_bytes(os.pread(file.fileno(), HEADER_SIZE - 1, offset), "little")
    return record_size and HEADER_SIZE + record_size + -record_size % HEADER_SIZE
