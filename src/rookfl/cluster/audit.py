"""Copies of the audit log in a backup directory, as `audit/<log ID>/<first>-<last>.jsonl`."""

import asyncio
import re
from collections.abc import Awaitable, Callable, Mapping
from pathlib import PurePosixPath

import msgspec

from rookfl.cluster.backup.directories import (
    BackupDirectory,
    DirectoryAddress,
    open_directory,
)
from rookfl.protocol.access import AuditEntry, AuditPage, AuditQuery
from rookfl.protocol.operator import MAX_LIST_COUNT
from rookfl.system.errors import ClusterError
from rookfl.tensors import compute_digest

_DIGEST_SUFFIX = ".digest"
_FILE_NAME = re.compile(r"([0-9]+)-([0-9]+)\.jsonl")


async def save_audit_log(
    fetch_page: Callable[[AuditQuery], Awaitable[AuditPage]],
    directory: DirectoryAddress,
    *,
    should_repair: bool = False,
) -> AuditPage:
    """Durably add the entries that `directory` lacks. The result has the range that is saved.

    Raises `ClusterError` afterwards if a file is damaged, unless `should_repair` has replaced it.
    """
    log = await fetch_page(AuditQuery(count=1))
    directory = open_directory(directory)

    async def fetch_entries(first: int, last: int) -> list[AuditEntry]:
        count = min(last + 1 - first, MAX_LIST_COUNT)
        page = await fetch_page(AuditQuery(first + count, count))
        if page.log_id != log.log_id or page.first_sequence > first:
            raise ClusterError(f"audit entry {first} was pruned meanwhile; repeat the command")
        return page.entries[::-1]

    files = await asyncio.to_thread(_list_files, directory, log.log_id)
    sequences = range(log.first_sequence, log.last_sequence + 1)
    missing_sequences = set(sequences).difference(*files.values())
    while missing_sequences:
        first = min(missing_sequences)
        last = min(max(missing_sequences), first + MAX_LIST_COUNT - 1)
        batch = await fetch_entries(first, last)
        name = f"audit/{log.log_id}/{first:010}-{last:010}.jsonl"
        await asyncio.to_thread(_write_entries, directory, name, batch)
        missing_sequences -= set(range(first, last + 1))
    entries = {
        entry.sequence: entry
        for first in (sequences[::MAX_LIST_COUNT] if files else ())
        for entry in await fetch_entries(first, log.last_sequence)
    }
    await asyncio.to_thread(_check_files, directory, files, entries, should_repair)
    return log


def _list_files(directory: BackupDirectory, log_id: str) -> dict[str, range]:
    """Return the sequence numbers that the name of each file states."""
    return {
        name: range(int(match[1]), int(match[2]) + 1)
        for name in directory.list_files(f"audit/{log_id}", is_recursive=False)
        if (match := _FILE_NAME.fullmatch(PurePosixPath(name).name))
    }


def _check_files(
    directory: BackupDirectory,
    files: Mapping[str, range],
    entries: Mapping[int, AuditEntry],
    should_repair: bool,
) -> None:
    paths = []
    for name, sequences in files.items():
        if _is_intact(directory, name, sequences, entries):
            continue
        if not (should_repair and all(number in entries for number in sequences)):
            paths.append(directory.format_path(name))
            continue
        # Nothing proves that it is the file that is wrong, so its content stays.
        content = _read_file(directory, name) or b""
        copy_name = f"{name}.{compute_digest(content)[:16]}.damaged"
        if _read_file(directory, copy_name) is None:
            directory.write_file(copy_name, content.decode(errors="backslashreplace"))
        _write_entries(directory, name, [entries[number] for number in sequences])
    if paths:
        raise ClusterError(
            f"the content of {', '.join(paths)} differs from the audit entries that were saved; "
            "use another copy, or move each such file to another directory, and repeat the command"
        )


def _is_intact(
    directory: BackupDirectory, name: str, sequences: range, entries: Mapping[int, AuditEntry]
) -> bool:
    content = _read_file(directory, name) or b""
    try:
        saved_entries = msgspec.json.Decoder(AuditEntry).decode_lines(content)
    except ValueError:
        return False
    # Only the digest covers entries that the cluster has pruned. Release 0.6.0 wrote none.
    digest = _read_file(directory, name + _DIGEST_SUFFIX)
    return (
        [entry.sequence for entry in saved_entries] == list(sequences)
        and all(entries.get(entry.sequence, entry) == entry for entry in saved_entries)
        and (digest is None or digest.strip() == compute_digest(content).encode())
    )


def _write_entries(directory: BackupDirectory, name: str, entries: list[AuditEntry]) -> None:
    content = msgspec.json.Encoder().encode_lines(entries)
    # A bucket replaces only a file that it has read.
    _read_file(directory, name + _DIGEST_SUFFIX)
    directory.write_file(name + _DIGEST_SUFFIX, compute_digest(content))
    directory.write_file(name, content.decode())


def _read_file(directory: BackupDirectory, name: str) -> bytes | None:
    try:
        return directory.read_file(name)
    except FileNotFoundError:
        return None
