"""The term and index of the last entry in the log of a stopped etcd. All functions block."""

import os
from collections.abc import Iterator
from pathlib import Path

from rookfl.etcd_supervisor.log_checkpoint import HEADER_SIZE, LogCheckpoint, read_frame_size

_SECTOR_SIZE = 512
# The numbers of protobuf fields and record types, in etcd's `walpb` and `raftpb`.
_TYPE_FIELD, _DATA_FIELD, _TERM_FIELD = 1, 3, 2
_ENTRY_TYPE, _SNAPSHOT_TYPE = 2, 5
_INDEX_FIELDS = {_ENTRY_TYPE: 3, _SNAPSHOT_TYPE: 1}
# Each record and each entry starts with its integers, which fit in this many bytes.
_PREFIX_SIZE = 64


def read_log_position(directory: Path, checkpoint: LogCheckpoint | None) -> tuple[int, int]:
    """A later entry replaces those with the same or a higher index. A snapshot may follow none."""
    snapshot_position = 0, 0
    for path in sorted(directory.glob("*.wal"), reverse=True):
        durable_size = 0
        if checkpoint and path.name == checkpoint.segment_name:
            durable_size = checkpoint.offset
        elif checkpoint and path.name < checkpoint.segment_name:
            durable_size = path.stat().st_size
        positions = dict(_iterate_positions(path, durable_size))
        snapshot_position = max(snapshot_position, positions.get(_SNAPSHOT_TYPE, (0, 0)))
        if _ENTRY_TYPE in positions:
            return max(positions[_ENTRY_TYPE], snapshot_position)
    return snapshot_position


def _iterate_positions(path: Path, durable_size: int) -> Iterator[tuple[int, tuple[int, int]]]:
    """Yield the type, term and index of each entry and snapshot before the first torn write."""
    with path.open("rb", buffering=0) as file:
        offset, file_size = 0, path.stat().st_size
        while (size := read_frame_size(file, offset)) and offset + size <= file_size:
            start, offset = offset + HEADER_SIZE, offset + size
            if start > durable_size and _has_zeroed_sector(file.fileno(), start, offset):
                return
            record, data = _decode_integers(os.pread(file.fileno(), _PREFIX_SIZE, start))
            if (record_type := record.get(_TYPE_FIELD, 0)) in _INDEX_FIELDS:
                fields, _ = _decode_integers(data[: record.get(_DATA_FIELD, 0)])
                index = fields.get(_INDEX_FIELDS[record_type], 0)
                yield record_type, (fields.get(_TERM_FIELD, 0), index)


def _has_zeroed_sector(descriptor: int, start: int, end: int) -> bool:
    """etcd preallocates its log with zeros, and recognizes a torn write in the same way."""
    while start < end:
        size = min(end - start, _SECTOR_SIZE - start % _SECTOR_SIZE)
        if not any(os.pread(descriptor, size, start)):
            return True
        start += size
    return False


def _decode_integers(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return the fields up to the length of the first that is no integer, and what follows."""
    fields, content = {}, iter(message)
    for tag in content:
        value = 0
        for index, byte in enumerate(content):
            value |= (byte & 0x7F) << 7 * index
            if byte < 0x80:
                break
        fields[tag >> 3] = value
        if tag & 7:
            break
    return fields, bytes(content)
