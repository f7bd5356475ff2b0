"""The metadata store: transactions on etcd through its JSON gateway."""

import asyncio
from base64 import b64encode
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import aiohttp
import msgspec
from msgspec import Struct

from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_hedged

_ATTEMPT_COUNT = 6
_ABSENT_KEY = "absent"


@dataclass(frozen=True)
class Transaction:
    """Writes that apply only if every key has its `expected` value (None: absent), then a read.

    A transaction may be applied late or more than once, so a write that is not idempotent must
    change an expected value to one that the key never had. The read shows the outcome.
    """

    read_prefix: str
    expected: Mapping[str, bytes | None] = field(default_factory=dict)
    puts: Mapping[str, bytes] = field(default_factory=dict)
    delete_prefixes: Sequence[str] = ()
    delete_keys: Sequence[str] = ()


class MetadataStore(Protocol):
    async def transact(self, transaction: Transaction) -> dict[str, bytes]:
        """Return the values under `read_prefix`. `UnavailableError` means an unknown outcome."""


class _KeyValue(Struct):
    key: bytes
    value: bytes = b""


class _RangeResponse(Struct):
    kvs: list[_KeyValue] = []


class _Response(Struct):
    response_range: _RangeResponse = msgspec.field(default_factory=_RangeResponse)


class _TransactionResponse(Struct):
    responses: list[_Response]


class EtcdStore:
    """Uses no lease, watch or revision, which are unreliable in old etcd releases."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        endpoints: Sequence[str],
        prefix: str,
        timeout_seconds: float,
    ) -> None:
        # From a write that etcd's NOSPACE alarm refused until one succeeds. Reads still work.
        self.is_out_of_space = False
        self._session = session
        self._endpoints = endpoints
        self._prefix = prefix
        self._timeout_seconds = timeout_seconds
        self._preferred_index = 0

    async def transact(self, transaction: Transaction) -> dict[str, bytes]:
        body = self._encode_transaction(transaction)
        attempt_count = max(_ATTEMPT_COUNT, len(self._endpoints))
        indices = [(self._preferred_index + i) % len(self._endpoints) for i in range(attempt_count)]
        try:
            async with asyncio.timeout(self._timeout_seconds):
                # A member silently drops a proposal that it forwarded to a dead Raft leader.
                [(self._preferred_index, content), *_] = await call_hedged(
                    lambda index: self._post_transaction(index, body),
                    indices,
                    hedge_seconds=self._timeout_seconds / attempt_count,
                )
        except TimeoutError:
            raise UnavailableError(f"etcd gave no answer in {self._timeout_seconds} s") from None
        if transaction.puts:
            self.is_out_of_space = False
        response = msgspec.json.decode(content, type=_TransactionResponse).responses[-1]
        return {
            item.key.decode().removeprefix(self._prefix): item.value
            for item in response.response_range.kvs
        }

    async def _post_transaction(self, index: int, body: bytes) -> tuple[int, bytes]:
        endpoint = self._endpoints[index]
        try:
            async with self._session.post(f"{endpoint}/v3/kv/txn", data=body) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"etcd at {endpoint}: {error}") from error
        if response.status != 200:
            self.is_out_of_space |= b"database space exceeded" in content
            raise UnavailableError(f"etcd at {endpoint}: {content[:200]!r}")
        return index, content

    def _encode_transaction(self, transaction: Transaction) -> bytes:
        comparisons = [
            {"key": self._encode_key(key), "target": "VERSION", "version": 0}
            if value is None
            else {"key": self._encode_key(key), "target": "VALUE", "value": value}
            for key, value in transaction.expected.items()
        ]
        deletes = [
            {"request_delete_range": self._encode_range(prefix)}
            for prefix in transaction.delete_prefixes
        ] + [
            {"request_delete_range": {"key": self._encode_key(key)}}
            for key in transaction.delete_keys
        ]
        puts = [
            {"request_put": {"key": self._encode_key(key), "value": value}}
            for key, value in transaction.puts.items()
        ]
        # The delete sends even a pure read through the Raft log. etcd's ReadIndex path returns
        # stale values after a pause or a leader change in releases before 3.4.42, 3.5.28 and 3.6.9.
        read = [
            {"request_delete_range": {"key": self._encode_key(_ABSENT_KEY)}},
            {"request_range": self._encode_range(transaction.read_prefix)},
        ]
        return msgspec.json.encode(
            {"compare": comparisons, "success": [*deletes, *puts, *read], "failure": read}
        )

    def _encode_key(self, key: str) -> str:
        return b64encode(f"{self._prefix}{key}".encode()).decode()

    def _encode_range(self, prefix: str) -> dict[str, str]:
        range_end = prefix[:-1] + chr(ord(prefix[-1]) + 1)
        return {"key": self._encode_key(prefix), "range_end": self._encode_key(range_end)}
