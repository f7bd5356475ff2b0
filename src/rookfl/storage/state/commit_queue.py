"""Sends a node's commits concurrently, and those that had to wait in one transaction."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from rookfl.storage.etcd.transactions import Transaction
from rookfl.system.tasks import start_task

_MAX_RUNNING_COUNT = 4
# These leave room for the copies that `StateReplica` adds. A large value delays no other commit.
_MAX_BATCH_OPERATION_COUNT = 56
_MAX_BATCH_SIZE = 256 * 1024


class _Commit(NamedTuple):
    writes: Transaction
    result: asyncio.Future[None]


class CommitQueue:
    """`run_transaction` returns whether the comparisons held."""

    def __init__(self, run_transaction: Callable[[Transaction], Awaitable[bool]]) -> None:
        self._run_transaction = run_transaction
        self._waiting: list[_Commit] = []
        self._senders: set[asyncio.Task[None] | None] = set()

    async def commit_writes(self, writes: Transaction) -> None:
        writes.check_size()
        commit = _Commit(writes, asyncio.get_running_loop().create_future())
        self._waiting.append(commit)
        if len(self._senders) < _MAX_RUNNING_COUNT:
            self._senders.add(start_task(self._send_batches()))
        await commit.result

    async def _send_batches(self) -> None:
        try:
            while batch := self._take_batch():
                await self._send_batch(batch)
        finally:
            self._senders.remove(asyncio.current_task())

    def _take_batch(self) -> list[_Commit]:
        batch: list[_Commit] = []
        remaining: list[_Commit] = []
        merged = Transaction(())
        for commit in self._waiting:
            if commit.result.cancelled():
                continue
            if batch and not _can_merge(merged, commit.writes):
                remaining.append(commit)
            else:
                batch.append(commit)
                merged = _merge_writes([merged, commit.writes])
        self._waiting = remaining
        return batch

    async def _send_batch(self, batch: list[_Commit]) -> None:
        error = None
        try:
            is_applied = await self._run_transaction(_merge_writes([item.writes for item in batch]))
            if not is_applied and len(batch) > 1:
                # Only some comparisons may have failed. Any transaction may be repeated.
                await asyncio.gather(*(self._send_batch([commit]) for commit in batch))
        except Exception as caught:
            error = caught
        for commit in batch:
            if commit.result.done():
                continue
            if error:
                commit.result.set_exception(error)
            else:
                commit.result.set_result(None)


def _merge_writes(items: Sequence[Transaction]) -> Transaction:
    return Transaction(
        (),
        {key: value for item in items for key, value in item.expected.items()},
        {key: value for item in items for key, value in item.puts.items()},
        [prefix for item in items for prefix in item.delete_prefixes],
        [key for item in items for key in item.delete_keys],
    )


def _can_merge(first: Transaction, second: Transaction) -> bool:
    """Whether one transaction with both has the effect of the two in either order."""
    return (
        first.write_count + second.write_count <= _MAX_BATCH_OPERATION_COUNT
        and len(first.expected) + len(second.expected) <= 2 * _MAX_BATCH_OPERATION_COUNT
        and first.size + second.size <= _MAX_BATCH_SIZE
        and all(first.expected.get(key, value) == value for key, value in second.expected.items())
        and not (_writes_keys_of(first, second) or _writes_keys_of(second, first))
    )


def _writes_keys_of(writer: Transaction, other: Transaction) -> bool:
    prefixes = tuple(writer.delete_prefixes)
    return any(
        key in writer.puts or key in writer.delete_keys or key.startswith(prefixes)
        for key in (*other.expected, *other.puts)
    )
