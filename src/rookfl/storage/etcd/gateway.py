"""The metadata store: transactions on etcd through its JSON gateway."""

import asyncio
import contextlib
import logging
import math
from base64 import b64encode
from collections.abc import AsyncGenerator, Collection, Sequence
from functools import partial
from urllib.parse import urlsplit

import aiohttp
import msgspec
from msgspec import Struct

from rookfl.protocol.errors import UnavailableError
from rookfl.storage.etcd.confirmation import FutureRevisionError, ReplyConfirmer
from rookfl.storage.etcd.member_choice import MIN_GAIN_SECONDS, choose_member
from rookfl.storage.etcd.transactions import (
    Entry,
    KeyRange,
    MetadataStore,
    Reply,
    Transaction,
    get_prefix_end,
)
from rookfl.storage.hedging import call_all, call_hedged
from rookfl.storage.state.records import MAX_TRANSACTION_SIZE
from rookfl.system.notifications import wait_for_event
from rookfl.system.tasks import run_to_completion
from rookfl.system.timeouts import limit_wait
from rookfl.tensors import compute_digest

_ATTEMPT_COUNT = 6
# A transaction is hedged no earlier than this multiple of the recent ones' duration.
_HEDGE_FACTOR = 3
# In multiples of the timeout.
_REQUEST_LIFETIME_FACTOR = 5
_SMOOTHING_WEIGHT = 0.125
_MAX_PROBE_INTERVAL_SECONDS = 60.0
_ABSENT_KEY = "absent"
# Values that a member has stored for longer are confirmed. It exceeds a heartbeat's interval, two
# slow transactions and a confirmation, or one late read would make every later one late.
_MAX_UNCONFIRMED_SECONDS = 3.0
# Its version counts the failed comparisons. Each member evaluates them on its own copy of the data,
# so one that has skipped a write has a higher count than the others.
_FAILURE_COUNT_KEY = "failed-comparisons"
_FAILURE_COUNT_RANGE = KeyRange(_FAILURE_COUNT_KEY, _FAILURE_COUNT_KEY + "\0", 0)
# The gateway of etcd 3.4.16 refuses a reply above 4 MiB.
_MAX_REPLY_SIZE = 4 * 2**20 - 4096
# The size of a key without `etcd_prefix`, with its revisions and framing.
_MAX_KEY_SIZE = 320

_logger = logging.getLogger(__name__)


class _KeyValue(Struct):
    key: bytes = b""
    mod_revision: str = "0"
    value: bytes = b""
    version: str = "0"
    create_revision: str = "0"


_RangeResult = tuple[KeyRange, list[_KeyValue]]


class _RangeResponse(Struct):
    kvs: list[_KeyValue] = []
    more: bool = False


class _Response(Struct):
    response_range: _RangeResponse = msgspec.field(default_factory=_RangeResponse)


class _Header(Struct):
    cluster_id: str
    member_id: str
    revision: str

    @property
    def origin(self) -> str:
        return f"{self.cluster_id}/{self.member_id}"


class _TransactionResponse(Struct):
    header: _Header
    responses: list[_Response]
    succeeded: bool = False


class _Event(Struct):
    kv: _KeyValue


class _WatchResult(Struct):
    header: _Header
    events: list[_Event] = []
    canceled: bool = False


class _WatchResponse(Struct):
    result: _WatchResult


_WATCH_DECODER = msgspec.json.Decoder(_WatchResponse)


class EtcdStore(MetadataStore):
    """Uses no lease, since those are unreliable in old etcd releases."""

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
        self._mean_transaction_seconds = 0.0
        # By origin.
        self._member_indices: dict[str, int] = {}
        self._avoided_hosts: Collection[str] = ()
        self._choice_requested = asyncio.Event()
        # A node of format 2 may have stored values that exceed `KeyRange.max_value_size`.
        self._has_oversized_values = False
        self._confirmer = ReplyConfirmer(timeout_seconds)
        # The member ID, start and end of each range whose last comparison has refused that member.
        self._refused_ranges: set[tuple[str, str, str]] = set()
        # The origin of the last accepted reply, and its entry of `_FAILURE_COUNT_KEY`.
        self._last_failure_count: tuple[str, list[_KeyValue]] = "", []
        # The start of the last successful read of new revisions.
        self._changes_read_at = -math.inf

    async def run_transaction(self, transaction: Transaction) -> Reply:
        ranges = [*transaction.read_ranges, _FAILURE_COUNT_RANGE]
        loop = asyncio.get_running_loop()
        started_at = loop.time()
        for _ in range(len(self._endpoints)):
            index, response = await self._send_transaction(transaction)
            header, results = response.header, []
            for key_range, first in zip(ranges, response.responses[-len(ranges) :], strict=True):
                items = await self._read_range(index, key_range, header, first.response_range)
                results.append((key_range, items))
            failure_count = header.origin, results[-1][1]
            is_late = loop.time() > self._changes_read_at + _MAX_UNCONFIRMED_SECONDS
            unconfirmed = [
                result for result in results[:-1] if is_late or _may_be_damaged(*result, header)
            ]
            if failure_count != self._last_failure_count:
                unconfirmed.append(results[-1])
            if unconfirmed and await self._is_refused(unconfirmed, header, index):
                _logger.warning("etcd member %s has other data than the rest", header.member_id)
                self._preferred_index = (index + 1) % len(self._endpoints)
                continue
            try:
                entries = [self._decode_entry(item) for _, items in results[:-1] for item in items]
            except UnicodeDecodeError:
                if len(self._endpoints) == 1:
                    raise
                self._preferred_index = (index + 1) % len(self._endpoints)
                continue
            self._last_failure_count, self._has_oversized_values = failure_count, False
            self._member_indices[header.origin] = index
            if any(key_range.min_revision for key_range in ranges):
                self._changes_read_at = started_at
            return Reply(entries, int(header.revision), response.succeeded, header.origin)
        raise UnavailableError(
            "etcd's members have different data, and no majority agrees; start every coordinator, "
            "or if all run, recover with `rookfl backup salvage` (docs/runbook.md)"
        )

    async def watch_range(
        self, key_range: KeyRange, origin: str
    ) -> AsyncGenerator[list[Entry], None]:
        endpoint = self._endpoints[self._member_indices[origin] % len(self._endpoints)]
        request = self._encode_range(key_range.start, key_range.end)
        request["start_revision"] = key_range.min_revision
        body, buffer = msgspec.json.encode({"create_request": request}), bytearray()
        try:
            async with self._session.post(
                f"{endpoint}/v3/watch", data=body, timeout=aiohttp.ClientTimeout(total=None)
            ) as response:
                async for chunk in response.content.iter_any():
                    buffer += chunk
                    if b"\n" not in chunk:
                        continue
                    *lines, buffer = buffer.split(b"\n")
                    results = [_WATCH_DECODER.decode(line).result for line in lines]
                    if any(item.canceled or item.header.origin != origin for item in results):
                        break
                    yield [self._decode_entry(e.kv) for item in results for e in item.events]
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise UnavailableError(f"etcd at {endpoint}: {error}") from error

    async def _send_transaction(self, transaction: Transaction) -> tuple[int, _TransactionResponse]:
        """Return the index of the member that answered, and its response."""
        body = self._encode_transaction(transaction)
        attempt_count = max(_ATTEMPT_COUNT, len(self._endpoints))
        indices, loop = self._list_indices(attempt_count), asyncio.get_running_loop()

        async def post_transaction(index: int) -> tuple[int, bytes]:
            started_at = loop.time()
            reply = await self._post_request(index, "txn", body)
            error_seconds = loop.time() - started_at - self._mean_transaction_seconds
            self._mean_transaction_seconds += _SMOOTHING_WEIGHT * error_seconds
            return reply

        # A second copy of a commit fails its comparison, which every node must then confirm.
        is_commit = not transaction.expected.keys().isdisjoint(transaction.puts)
        max_seconds = self._timeout_seconds / (2 if is_commit else 3)
        hedge_seconds = min(_HEDGE_FACTOR * self._mean_transaction_seconds, max_seconds)
        try:
            async with limit_wait(self._timeout_seconds):
                # A member silently drops a proposal that it forwarded to a dead Raft leader.
                [(index, content), *_] = await call_hedged(
                    post_transaction,
                    indices,
                    hedge_seconds=max(hedge_seconds, self._timeout_seconds / attempt_count),
                )
        except TimeoutError:
            raise UnavailableError(f"etcd gave no answer in {self._timeout_seconds} s") from None
        if transaction.puts:
            self.is_out_of_space = False
        if index != indices[0]:
            self._preferred_index = index
        return index, msgspec.json.decode(content, type=_TransactionResponse)

    async def _read_range(
        self, index: int, key_range: KeyRange, header: _Header, page: _RangeResponse | None = None
    ) -> list[_KeyValue]:
        """Return the whole range at the revision of `header`. `page` is its first page."""
        page = page or await self._read_page(index, key_range, header.revision)
        items = list(page.kvs)
        while page.more:
            key = page.kvs[-1].key.decode(errors="replace")
            if not self._prefix + key_range.start <= key < self._prefix + key_range.end:
                self._preferred_index = (index + 1) % len(self._endpoints)
                raise UnavailableError(f"etcd has sent the damaged key {key!r}")
            key_range = key_range._replace(start=key.removeprefix(self._prefix) + "\0")
            page = await self._read_page(index, key_range, header.revision)
            items += page.kvs
        return items

    async def _is_refused(
        self, results: Sequence[_RangeResult], header: _Header, source_index: int
    ) -> bool:
        """Refuse `results` if another member has other data, and no majority has the same."""
        answered_indices = set[int]()

        async def compare_reply(index: int) -> bool:
            async def compare_range(result: _RangeResult) -> bool:
                return await self._read_range(index, result[0], header) == result[1]

            is_equal = all(await call_all(compare_range, results))
            answered_indices.add(index)
            return is_equal

        others = [index for index in range(len(self._endpoints)) if index != source_index]
        ranges = {(header.member_id, item.start, item.end) for item, _ in results}
        if await self._confirmer.is_contradicted(compare_reply, others):
            self._refused_ranges |= ranges
        elif len(answered_indices) >= len(self._endpoints) // 2:
            self._refused_ranges -= ranges
        # A node repeats a refused read, which must not pass once the other members are silent.
        return not self._refused_ranges.isdisjoint(ranges)

    def request_choice(self, avoided_hosts: Collection[str]) -> None:
        """Choose the endpoint again, because etcd's leader is moving or a host is impaired."""
        self._avoided_hosts = avoided_hosts
        self._choice_requested.set()

    async def choose_endpoints(self) -> None:
        """Keep preferring a fast member. A follower at another site adds a round trip."""
        interval_seconds = self._timeout_seconds
        while len(self._endpoints) > 1:
            await wait_for_event(self._choice_requested, interval_seconds)
            if self._choice_requested.is_set():
                self._choice_requested.clear()
                interval_seconds = self._timeout_seconds / 2
            count = len(self._endpoints)
            index = self._preferred_index % count
            if self._mean_transaction_seconds > MIN_GAIN_SECONDS or self._is_avoided(index):
                chosen_index = await choose_member(self._measure_latency, index, count)
                if chosen_index != index:
                    self._preferred_index = chosen_index
            interval_seconds = min(2 * interval_seconds, _MAX_PROBE_INTERVAL_SECONDS)

    def _is_avoided(self, index: int) -> bool:
        endpoint = self._endpoints[index % len(self._endpoints)]
        return urlsplit(endpoint).hostname in self._avoided_hosts

    async def _measure_latency(self, index: int) -> float:
        """Return the seconds of a round trip and a transaction, or infinity.

        A member at the node's site commits as soon as etcd's leader, but its watch is faster.
        """
        if not self._is_avoided(index):
            with contextlib.suppress(UnavailableError):
                # This opens the connection, without a Raft entry.
                await self._read_local_value(index, _ABSENT_KEY)
                body = self._encode_transaction(Transaction(_ABSENT_KEY))
                started_at = asyncio.get_running_loop().time()
                await self._read_local_value(index, _ABSENT_KEY)
                await self._post_request(index, "txn", body)
                return asyncio.get_running_loop().time() - started_at
        return math.inf

    async def read_known_value(self, key: str, digest: str) -> bytes | None:
        """The digest replaces the Raft entry and the confirmations, so one member suffices."""
        [content, *_] = await call_hedged(
            partial(self._read_local_value, key=key),
            self._list_indices(len(self._endpoints)),
            hedge_seconds=self._timeout_seconds / 3,
        )
        return content if compute_digest(content) == digest else await self.read_value(key)

    def _list_indices(self, count: int) -> list[int]:
        """Return the members for `count` attempts, starting with the preferred one."""
        return [(self._preferred_index + offset) % len(self._endpoints) for offset in range(count)]

    async def _read_local_value(self, index: int, key: str) -> bytes:
        """Return the member's own copy, which may be stale or damaged, or no bytes."""
        body = msgspec.json.encode({"key": self._encode_key(key), "serializable": True})
        _, content = await self._post_request(index, "range", body)
        return b"".join(
            item.value for item in msgspec.json.decode(content, type=_RangeResponse).kvs
        )

    async def _read_page(self, index: int, key_range: KeyRange, revision: str) -> _RangeResponse:
        """Continue a transaction's read. The values at its revision cannot be stale or change."""
        # It is not a transaction: a compacted revision inside one makes the members diverge.
        request = self._encode_read(key_range, [key_range])
        request |= {"revision": revision, "serializable": True}
        _, content = await self._post_request(index, "range", msgspec.json.encode(request))
        return msgspec.json.decode(content, type=_RangeResponse)

    async def _post_request(self, index: int, method: str, body: bytes) -> tuple[int, bytes]:
        """The request outlives a cancellation or a timeout, which would close its connection.

        A new connection is too slow to win a hedge, and its handshake costs a busy member more
        than the request does (journal/etcd-requests.md).
        """
        try:
            async with limit_wait(self._timeout_seconds):
                return await run_to_completion(self._send_request(index, method, body))
        except TimeoutError:
            raise UnavailableError(f"etcd gave no answer in {self._timeout_seconds} s") from None

    async def _send_request(self, index: int, method: str, body: bytes) -> tuple[int, bytes]:
        # The list may have been reloaded since `index` was chosen.
        endpoint = self._endpoints[index % len(self._endpoints)]
        # A later connection would send a write long after its caller has given up.
        timeout = aiohttp.ClientTimeout(
            total=_REQUEST_LIFETIME_FACTOR * self._timeout_seconds, connect=self._timeout_seconds
        )
        url = f"{endpoint}/v3/kv/{method}"
        try:
            async with self._session.post(url, data=body, timeout=timeout) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"etcd at {endpoint}: {error}") from error
        if response.status != 200:
            self.is_out_of_space |= b"database space exceeded" in content
            self._has_oversized_values |= b"received message larger than max" in content
            error_type = FutureRevisionError if b"future revision" in content else UnavailableError
            raise error_type(f"etcd at {endpoint}: {content[:200]!r}")
        return index, content

    def _encode_transaction(self, transaction: Transaction) -> bytes:
        comparisons = [self._encode_comparison(transaction, key) for key in transaction.expected]
        deletes = [
            {"request_delete_range": self._encode_range(prefix, get_prefix_end(prefix))}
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
        writes = [*deletes, *puts] or [
            {"request_delete_range": {"key": self._encode_key(_ABSENT_KEY)}}
        ]
        ranges, count_key = transaction.read_ranges, {"key": self._encode_key(_FAILURE_COUNT_KEY)}
        read = [
            *({"request_range": self._encode_read(item, ranges)} for item in ranges),
            {"request_range": count_key},
        ]
        # Under its NOSPACE alarm, etcd refuses every transaction with a put.
        failure_keys = filter(None, [_FAILURE_COUNT_KEY, transaction.failure_key] if puts else [])
        failure = [{"request_put": {"key": self._encode_key(key)}} for key in failure_keys]
        return msgspec.json.encode(
            {"compare": comparisons, "success": [*writes, *read], "failure": [*failure, *read]}
        )

    def _encode_comparison(self, transaction: Transaction, key: str) -> dict[str, object]:
        encoded_key = self._encode_key(key)
        if (value := transaction.expected[key]) is None:
            return {"key": encoded_key, "target": "VERSION", "version": 0}
        if revision := transaction.expected_revisions.get(key):
            return {"key": encoded_key, "target": "MOD", "mod_revision": revision}
        return {"key": encoded_key, "target": "VALUE", "value": value}

    def _encode_key(self, key: str) -> str:
        return b64encode(f"{self._prefix}{key}".encode()).decode()

    def _decode_entry(self, item: _KeyValue) -> Entry:
        key = item.key.decode().removeprefix(self._prefix)
        return Entry(key, item.value, int(item.mod_revision), int(item.version))

    def _encode_range(self, start: str, end: str) -> dict[str, object]:
        return {"key": self._encode_key(start), "range_end": self._encode_key(end)}

    def _encode_read(self, key_range: KeyRange, ranges: Sequence[KeyRange]) -> dict[str, object]:
        """Limit the range to its share of a reply that has all `ranges`."""
        share = _get_reply_weight(key_range) / sum(map(_get_reply_weight, ranges))
        value_size = key_range.max_value_size
        if value_size and self._has_oversized_values:
            value_size = MAX_TRANSACTION_SIZE
        entry_size = len(self._prefix.encode()) + _MAX_KEY_SIZE + value_size
        return self._encode_range(key_range.start, key_range.end) | {
            "limit": max(1, int(share * _MAX_REPLY_SIZE) // entry_size),
            "min_mod_revision": key_range.min_revision,
            "keys_only": not value_size,
        }


def _get_reply_weight(key_range: KeyRange) -> int:
    """A range without values needs few bytes. Each further page of another costs a round trip."""
    return 8 if key_range.max_value_size else 1


def _may_be_damaged(key_range: KeyRange, items: list[_KeyValue], header: _Header) -> bool:
    """A range with a `min_revision` has only what the member has just written."""
    return not key_range.min_revision or any(
        int(item.mod_revision) > int(header.revision) for item in items
    )
