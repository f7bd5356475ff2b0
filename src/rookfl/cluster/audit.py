"""Copies of the audit log in a backup directory, as `audit/<log ID>/<first>-<last>.jsonl`."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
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


async def save_audit_log(
    fetch_page: Callable[[AuditQuery], Awaitable[AuditPage]], directory: DirectoryAddress
) -> AuditPage:
    """Durably add the entries that `directory` lacks. The result has the range that is saved."""
    log = await fetch_page(AuditQuery(count=1))
    directory = open_directory(directory)
    missing_sequences = set(range(log.first_sequence, log.last_sequence + 1))
    missing_sequences -= await asyncio.to_thread(_read_saved_sequences, directory, log.log_id)
    while missing_sequences:
        first, last = min(missing_sequences), max(missing_sequences)
        last = min(last, first + MAX_LIST_COUNT - 1)
        page = await fetch_page(AuditQuery(last + 1, last + 1 - first))
        if page.log_id != log.log_id or page.first_sequence > first:
            raise ClusterError(f"audit entry {first} was pruned meanwhile; repeat the command")
        content = msgspec.json.Encoder().encode_lines(reversed(page.entries)).decode()
        name = f"audit/{log.log_id}/{first:010}-{last:010}.jsonl"
        await asyncio.to_thread(directory.write_file, name, content)
        missing_sequences -= set(range(first, last + 1))
    return log


def check_saved_entries(
    directory: BackupDirectory, log_id: str, entries: Iterable[AuditEntry]
) -> None:
    """Raises `ClusterError` if a saved entry differs from the cluster's, which are `entries`."""
    by_sequence = {entry.sequence: entry for entry in entries}
    for path, entry in _read_saved_entries(directory, log_id):
        if by_sequence.get(entry.sequence, entry) != entry:
            raise ClusterError(
                f"entry {entry.sequence} in {path} differs from the cluster's; move that file to "
                "another directory, and repeat the command"
            )


def _read_saved_sequences(directory: BackupDirectory, log_id: str) -> set[int]:
    return {entry.sequence for _, entry in _read_saved_entries(directory, log_id)}


def _read_saved_entries(
    directory: BackupDirectory, log_id: str
) -> Iterator[tuple[str, AuditEntry]]:
    decoder = msgspec.json.Decoder(AuditEntry)
    for name in directory.list_files(f"audit/{log_id}", is_recursive=False):
        if not PurePosixPath(name).match("[0-9]*.jsonl"):
            continue
        path, content = directory.format_path(name), directory.read_file(name)
        try:
            yield from ((path, entry) for entry in decoder.decode_lines(content))
        except ValueError as error:
            raise ClusterError(f"{path} is not a list of audit entries: {error}") from error
