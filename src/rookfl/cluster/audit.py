"""Copies of the audit log in a backup directory, as `audit/<log ID>/<first>-<last>.jsonl`."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from rookfl.protocol.access import AuditEntry, AuditPage, AuditQuery
from rookfl.protocol.operator import MAX_LIST_COUNT
from rookfl.system.errors import ClusterError
from rookfl.system.private_files import write_private_file


async def save_audit_log(
    fetch_page: Callable[[AuditQuery], Awaitable[AuditPage]], directory: Path
) -> AuditPage:
    """Durably add the entries that `directory` lacks. The result has the range that is saved."""
    log = await fetch_page(AuditQuery(count=1))
    await asyncio.to_thread(directory.mkdir, mode=0o700, parents=True, exist_ok=True)
    log_directory = directory / "audit" / log.log_id
    missing_sequences = set(range(log.first_sequence, log.last_sequence + 1))
    missing_sequences -= await asyncio.to_thread(_read_saved_sequences, log_directory)
    while missing_sequences:
        first, last = min(missing_sequences), max(missing_sequences)
        last = min(last, first + MAX_LIST_COUNT - 1)
        page = await fetch_page(AuditQuery(last + 1, last + 1 - first))
        if page.log_id != log.log_id or page.first_sequence > first:
            raise ClusterError(f"audit entry {first} was pruned meanwhile; repeat the command")
        content = msgspec.json.Encoder().encode_lines(reversed(page.entries)).decode()
        path = log_directory / f"{first:010}-{last:010}.jsonl"
        await asyncio.to_thread(write_private_file, path, content)
        missing_sequences -= set(range(first, last + 1))
    return log


def check_saved_entries(log_directory: Path, entries: Iterable[AuditEntry]) -> None:
    """Raises `ClusterError` if a saved entry differs from the cluster's, which are `entries`."""
    by_sequence = {entry.sequence: entry for entry in entries}
    for path, entry in _read_saved_entries(log_directory):
        if by_sequence.get(entry.sequence, entry) != entry:
            raise ClusterError(
                f"entry {entry.sequence} in {path} differs from the cluster's; move that file to "
                "another directory, and repeat the command"
            )


def _read_saved_sequences(log_directory: Path) -> set[int]:
    return {entry.sequence for _, entry in _read_saved_entries(log_directory)}


def _read_saved_entries(log_directory: Path) -> Iterator[tuple[Path, AuditEntry]]:
    decoder = msgspec.json.Decoder(AuditEntry)
    for path in log_directory.glob("[0-9]*.jsonl"):
        try:
            yield from ((path, entry) for entry in decoder.decode_lines(path.read_bytes()))
        except ValueError as error:
            raise ClusterError(f"{path} is not a list of audit entries: {error}") from error
