"""The interface of the metadata store."""

import abc
from collections.abc import AsyncGenerator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import (
    MAX_TRANSACTION_SIZE,
    OversizedRecordError,
    get_max_value_size,
)

# etcd allows 128 comparisons and 128 operations by default. The read takes up to five operations.
_MAX_COMPARISON_COUNT = 128
_MAX_WRITE_COUNT = 123


class KeyRange(NamedTuple):
    """The keys in [`start`, `end`) that were last written at `min_revision` or later."""

    start: str
    end: str
    # It determines the number of keys in one reply. With 0, no values are read.
    max_value_size: int
    min_revision: int = 0


@dataclass(frozen=True)
class Transaction:
    """Writes that apply only if every key has its `expected` value (None: absent), then a read.

    A transaction may be applied late or more than once, so a write that is not idempotent must
    change an expected value to one that the key never had. The read shows the outcome.
    """

    # A prefix, or ranges.
    read_keys: str | Sequence[KeyRange]
    expected: Mapping[str, bytes | None] = field(default_factory=dict)
    puts: Mapping[str, bytes] = field(default_factory=dict)
    delete_prefixes: Sequence[str] = ()
    delete_keys: Sequence[str] = ()
    # By key of `expected`: the revision of that value, which the store compares instead.
    expected_revisions: Mapping[str, int] = field(default_factory=dict)
    # If there are `puts` and a comparison fails, this key gets an empty value instead.
    failure_key: str | None = None

    @property
    def size(self) -> int:
        compared = (v for key, v in self.expected.items() if key not in self.expected_revisions)
        return sum(len(value or b"") for value in (*compared, *self.puts.values()))

    @property
    def write_count(self) -> int:
        return len(self.puts) + len(self.delete_prefixes) + len(self.delete_keys)

    @property
    def read_ranges(self) -> Sequence[KeyRange]:
        if isinstance(prefix := self.read_keys, str):
            return [KeyRange(prefix, get_prefix_end(prefix), get_max_value_size(prefix))]
        return prefix

    def check_size(self) -> None:
        """etcd's own refusal would look like an outage, and stop the node's heartbeats."""
        for key, value in self.puts.items():
            if len(value) > (limit := get_max_value_size(key)):
                raise OversizedRecordError(f"{key} has {len(value)} bytes; the limit is {limit}")
        size, write_count = self.size, self.write_count
        if size > MAX_TRANSACTION_SIZE:
            message = f"the transaction has {size} bytes; the limit is {MAX_TRANSACTION_SIZE}"
            raise OversizedRecordError(message)
        if len(self.expected) > _MAX_COMPARISON_COUNT or write_count > _MAX_WRITE_COUNT:
            raise OversizedRecordError(
                f"the transaction has {len(self.expected)} comparisons and {write_count} writes; "
                f"the limits are {_MAX_COMPARISON_COUNT} and {_MAX_WRITE_COUNT}"
            )


class Entry(NamedTuple):
    key: str
    value: bytes
    # Of the transaction that last wrote the key.
    revision: int
    # The number of writes since the key's creation. In a watch, 0 is a deletion.
    version: int = 1


class Reply(NamedTuple):
    """All entries of a transaction's ranges at `revision`, by range and then by key."""

    entries: list[Entry]
    revision: int
    # Whether every expected value matched.
    is_applied: bool
    # Identifies the etcd cluster and member. Revisions of different origins are not comparable.
    origin: str = ""


class MetadataStore(abc.ABC):
    @abc.abstractmethod
    async def run_transaction(self, transaction: Transaction) -> Reply:
        """`UnavailableError` means an unknown outcome."""

    def watch_range(self, key_range: KeyRange, origin: str) -> AsyncGenerator[list[Entry], None]:
        """Yield the writes on the member `origin`, in whole revisions. Some may be missing."""
        raise UnavailableError("this store has no watch")

    async def transact(self, transaction: Transaction) -> dict[str, bytes]:
        """Like `run_transaction`, but return only the values by key."""
        reply = await self.run_transaction(transaction)
        return {entry.key: entry.value for entry in reply.entries}

    async def read_value(self, key: str) -> bytes | None:
        return (await self.transact(Transaction(key))).get(key)

    async def read_known_value(self, key: str, digest: str) -> bytes | None:
        """Like `read_value`, but it may return a value with SHA-256 `digest` after its deletion."""
        return await self.read_value(key)


def get_prefix_end(prefix: str) -> str:
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)
