"""Follows the keys under `STATE_PREFIX` through a watch (journal/control-plane.md).

etcd's watches can lose and reorder events, and are not linearizable. Every write of a watched key
therefore also writes `SEQUENCE_KEY`. Its version reveals a gap in the events, and a transaction
that reads it learns which event it must wait for. In any doubt, the replica scans all revisions.

Heartbeats and the two keys before them are not watched, but read by transactions.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import logging
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from rookfl.protocol.errors import UnavailableError
from rookfl.storage.etcd.transactions import (
    Entry,
    KeyRange,
    MetadataStore,
    Reply,
    Transaction,
    get_prefix_end,
)
from rookfl.storage.state import records
from rookfl.storage.state.job_records import list_job_keys
from rookfl.storage.state.records import HEARTBEAT_PREFIX, JOB_PREFIX, STATE_PREFIX
from rookfl.storage.state.snapshot import Snapshot
from rookfl.system.notifications import Signal

logger = logging.getLogger(__name__)

# Its value lists the write's `delete_keys`. It is empty after a failed comparison.
SEQUENCE_KEY = STATE_PREFIX + "sequence"

_WATCH_START, _WATCH_END = get_prefix_end(HEARTBEAT_PREFIX), get_prefix_end(STATE_PREFIX)
_LONG_LIVED_PREFIXES = (
    JOB_PREFIX,
    records.JOB_LEADER_PREFIX,
    records.NODE_PREFIX,
    records.LEADER_KEY,
)
_MIN_TRANSACTIONS_PER_SCAN = 40
# The node's next heartbeat waits for the watch.
_MAX_WATCH_TIMEOUT_FACTOR = 3

# By key. None is a deletion. A value may equal the previous one.
Changes = dict[str, bytes | None]


class Outcome(NamedTuple):
    changes: Changes
    is_applied: bool
    is_scan: bool = False


class StateReplica:
    """Transactions may overlap. A caller must adopt their changes before it awaits anything."""

    def __init__(self, store: MetadataStore, watch_timeout_seconds: float = 0.25) -> None:
        self._store = store
        self._watch_timeout_seconds = watch_timeout_seconds
        self._revisions: dict[str, int] = {}
        self._origin = ""
        # The watched keys are complete up to this revision, and `SEQUENCE_KEY` has this version.
        self._revision = self._sequence = 0
        # Of the last scan, the last read of all heartbeats, and the last accepted reply.
        self._scan_revision = self._heartbeat_revision = self._reply_revision = 0
        # The numbers of the last scan that has started, and of the last that has succeeded.
        self._started_scan_count = self._scan_count = self._transactions_until_scan = 0
        self._needs_scan = True
        self._scan_lock = asyncio.Lock()
        # Its expiry ends the watch. None without a watch.
        self._watch_scope: asyncio.Timeout | None = None
        self._progress = Signal()

    async def run_transaction(
        self,
        writes: Transaction,
        snapshot: Snapshot,
        heartbeat_names: Sequence[str] | None = None,
    ) -> Outcome:
        """Apply `writes`, and catch up with the state at that moment. `snapshot` is the latest.

        It reads the heartbeats of `heartbeat_names`, or with None all. A call that fails or is
        cancelled loses no change.
        """
        writes = _add_log_writes(self._add_revisions(writes, snapshot))
        writes.check_size()
        self._transactions_until_scan -= heartbeat_names is None
        can_follow = self._watch_scope is not None
        is_scan_due = self._needs_scan or (
            heartbeat_names is None and self._transactions_until_scan < 0
        )
        try:
            if (is_scan_due or not can_follow) and not self._scan_lock.locked():
                async with self._scan_lock:
                    return await self._scan_state(writes, snapshot)
            scan_count, base_revision = self._scan_count, self._revision
            started_at = asyncio.get_running_loop().time()
            reply = await self._store.run_transaction(self._add_reads(writes, heartbeat_names))
            earlier_scan_count = self._started_scan_count
            if can_follow and await self._wait_for_watch(reply, base_revision, started_at):
                return Outcome(self._apply_reply(reply, heartbeat_names is None), reply.is_applied)
            async with self._scan_lock:
                is_covered = reply.origin == self._origin and reply.revision <= self._scan_revision
                # A scan that started after the reply shows the write, whichever member served it.
                if self._scan_count > (scan_count if is_covered else earlier_scan_count):
                    return Outcome({}, reply.is_applied)
                outcome = await self._scan_state(Transaction(()), snapshot)
                return outcome._replace(is_applied=reply.is_applied)
        except UnavailableError:
            # etcd may be restored or restarted meanwhile.
            self._end_watch()
            raise

    async def follow_changes(
        self, adopt_changes: Callable[[Changes], None], request_read: Callable[[], None]
    ) -> None:
        """`request_read` must cause a transaction."""
        while True:
            await self._wait_for_scan()
            key_range = KeyRange(_WATCH_START, _WATCH_END, 0, self._revision + 1)
            try:
                async with (
                    asyncio.timeout(None) as scope,
                    contextlib.aclosing(self._store.watch_range(key_range, self._origin)) as stream,
                ):
                    self._watch_scope = scope
                    async for entries in stream:
                        await self._apply_events(entries, scope, adopt_changes, request_read)
            except TimeoutError:
                continue
            except UnavailableError as error:
                logger.debug("the watch has ended: %s", error)
            finally:
                self._watch_scope = None
            self._end_watch()
            await asyncio.sleep(self._watch_timeout_seconds)

    async def _wait_for_scan(self) -> None:
        while True:
            async with self._scan_lock:
                if not self._needs_scan:
                    return
            await self._progress.wait()

    def _end_watch(self, needs_scan: bool = True) -> None:
        scope, self._watch_scope = self._watch_scope, None
        if scope:
            scope.reschedule(0)
        self._needs_scan |= needs_scan
        self._progress.notify()

    async def _apply_events(
        self,
        entries: list[Entry],
        scope: asyncio.Timeout,
        adopt_changes: Callable[[Changes], None],
        request_read: Callable[[], None],
    ) -> None:
        changes: Changes = {}
        for revision, group in itertools.groupby(entries, lambda entry: entry.revision):
            events = {entry.key: entry for entry in group}
            while revision > self._revision or self._watch_scope is not scope:
                if self._watch_scope is scope and not self._scan_lock.locked():
                    if self._can_apply(revision, events):
                        changes |= self._apply_revision(revision, events)
                        break
                    request_read()
                if changes:
                    adopt_changes(changes)
                    changes = {}
                    self._progress.notify()
                await self._progress.wait()
        if changes:
            adopt_changes(changes)
            self._progress.notify()

    def _can_apply(self, revision: int, events: dict[str, Entry]) -> bool:
        marker = events.get(SEQUENCE_KEY)
        # Every node of a snapshot needs its heartbeat.
        has_node = any(key.startswith(records.NODE_PREFIX) for key in events)
        if marker is None or marker.version != self._sequence + 1 or has_node:
            if not self._needs_scan:
                self._needs_scan = True
                self._progress.notify()
            return False
        # The comparison may have failed only on this member. A reply shows whether it has diverged.
        return not self._needs_scan and bool(marker.value or revision <= self._reply_revision)

    def _apply_revision(self, revision: int, events: dict[str, Entry]) -> Changes:
        marker = events[SEQUENCE_KEY]
        # etcd can omit the deletions of a revision that it has just compacted.
        changes: Changes = dict.fromkeys(msgspec.msgpack.decode(marker.value or b"\x90"))
        changes |= {key: entry.value if entry.version else None for key, entry in events.items()}
        for key, value in changes.items():
            if value is None:
                self._revisions.pop(key, None)
            else:
                self._revisions[key] = revision
        self._revision, self._sequence = revision, marker.version
        return changes

    def _add_revisions(self, writes: Transaction, snapshot: Snapshot) -> Transaction:
        """Each member compares its own copy, and one with a flipped bit would skip the write."""
        revisions = {
            key: self._revisions[key]
            for key, value in writes.expected.items()
            if key.startswith(_LONG_LIVED_PREFIXES) and value and value == snapshot.values.get(key)
        }
        # A new revision of an equal value would fail another node's comparison for no reason.
        puts = {
            key: value
            for key, value in writes.puts.items()
            if key not in revisions or value != writes.expected[key]
        }
        return dataclasses.replace(writes, puts=puts, expected_revisions=revisions)

    def _add_reads(self, writes: Transaction, heartbeat_names: Sequence[str] | None) -> Transaction:
        """etcd loads every value of a range on every member, whatever its `min_revision`."""
        spans = [(STATE_PREFIX, _WATCH_START if heartbeat_names is None else HEARTBEAT_PREFIX)]
        spans += [(HEARTBEAT_PREFIX + n, f"{HEARTBEAT_PREFIX}{n}\0") for n in heartbeat_names or ()]
        size = records.get_max_value_size(HEARTBEAT_PREFIX)
        ranges = [KeyRange(start, end, size, self._heartbeat_revision + 1) for start, end in spans]
        ranges.append(KeyRange(SEQUENCE_KEY, SEQUENCE_KEY + "\0", 0, self._revision + 1))
        return dataclasses.replace(writes, read_keys=ranges)

    async def _wait_for_watch(self, reply: Reply, base_revision: int, started_at: float) -> bool:
        """Return whether the watched keys have reached `reply`, and no scan is running."""
        if reply.origin != self._origin or reply.revision < base_revision:
            return False
        if reply.revision > self._reply_revision:
            self._reply_revision = reply.revision
            self._progress.notify()
        scope = self._watch_scope
        revision = max((e.revision for e in reply.entries if e.key == SEQUENCE_KEY), default=0)
        # A scan and a new watch take several round trips. With a fixed timeout, the next read of a
        # distant node would end that watch too.
        min_seconds, seconds = (
            self._watch_timeout_seconds,
            asyncio.get_running_loop().time() - started_at,
        )
        timeout_seconds = min(
            max(min_seconds, 2 * seconds), _MAX_WATCH_TIMEOUT_FACTOR * min_seconds
        )
        try:
            async with asyncio.timeout(timeout_seconds):
                while scope is self._watch_scope and not self._needs_scan:
                    if self._revision >= revision and not self._scan_lock.locked():
                        return True
                    await self._progress.wait()
        except TimeoutError:
            if not self._scan_lock.locked():
                self._end_watch()
        return False

    def _apply_reply(self, reply: Reply, has_all_heartbeats: bool) -> Changes:
        changes: Changes = {}
        for key, value, revision, _ in reply.entries:
            known_revision = max(self._revisions.get(key, 0), self._scan_revision)
            if key != SEQUENCE_KEY and revision > known_revision:
                changes[key], self._revisions[key] = value, revision
        if has_all_heartbeats:
            self._heartbeat_revision = max(self._heartbeat_revision, reply.revision)
        return changes

    async def _scan_state(self, writes: Transaction, snapshot: Snapshot) -> Outcome:
        # A record that one member's disk has damaged is intact on another, at the same revision.
        suspect_keys = {key for id_ in snapshot.unreadable_jobs for key in list_job_keys(id_)}
        known = {key: n for key, n in self._revisions.items() if key not in suspect_keys}
        # Apart, the heartbeats need one page instead of one for every 15 nodes.
        heartbeat_size, job_size = map(records.get_max_value_size, (HEARTBEAT_PREFIX, JOB_PREFIX))
        changed = [
            KeyRange(STATE_PREFIX, _WATCH_START, heartbeat_size, self._heartbeat_revision + 1),
            KeyRange(_WATCH_START, _WATCH_END, job_size, self._revision + 1),
        ]
        complete = [key_range._replace(min_revision=0) for key_range in changed]
        self._needs_scan, is_applied, is_reloaded = False, None, False
        self._started_scan_count += 1
        try:
            while True:
                ranges = [KeyRange(STATE_PREFIX, _WATCH_END, 0), *(changed if known else complete)]
                transaction = dataclasses.replace(writes, read_keys=ranges)
                reply = await self._store.run_transaction(transaction)
                is_applied = reply.is_applied if is_applied is None else is_applied
                revisions, changes = _split_scan(reply.entries)
                if all(key in changes or known.get(key) == n for key, n in revisions.items()):
                    break
                # etcd's revisions have moved backward, so the filter has omitted a change.
                writes, known, is_reloaded = Transaction(()), {}, True
        except BaseException:
            self._needs_scan = True
            raise
        finally:
            self._progress.notify()
        if is_reloaded or reply.origin != self._origin or reply.revision < self._revision:
            self._end_watch(needs_scan=False)
        changes |= dict.fromkeys(key for key in self._revisions if key not in revisions)
        self._revisions, self._origin = revisions, reply.origin
        self._revision = self._scan_revision = reply.revision
        self._heartbeat_revision = self._reply_revision = reply.revision
        self._sequence = next((e.version for e in reply.entries if e.key == SEQUENCE_KEY), 0)
        self._scan_count = self._started_scan_count
        # This finds what the watch has missed, at a constant cost per transaction.
        self._transactions_until_scan = max(_MIN_TRANSACTIONS_PER_SCAN, len(revisions))
        return Outcome(changes, is_applied, is_scan=True)


def _add_log_writes(writes: Transaction) -> Transaction:
    """Add `SEQUENCE_KEY`, and the copies of the job records that a salvage needs."""
    keys = [key for key in writes.delete_keys if key.startswith(STATE_PREFIX)]
    prefixes = [prefix for prefix in writes.delete_prefixes if prefix.startswith(STATE_PREFIX)]
    values = {key: value for key, value in writes.puts.items() if key.startswith(JOB_PREFIX)}
    puts = {records.format_copy_key(key): value for key, value in values.items()}
    delete_keys = list(writes.delete_keys)
    delete_keys += [records.format_copy_key(key) for key in keys if key.startswith(JOB_PREFIX)]
    if keys or prefixes or any(_WATCH_START <= key < _WATCH_END for key in writes.puts):
        puts[SEQUENCE_KEY] = msgspec.msgpack.encode([key for key in keys if key >= _WATCH_START])
    return dataclasses.replace(
        writes, puts={**writes.puts, **puts}, delete_keys=delete_keys, failure_key=SEQUENCE_KEY
    )


def _split_scan(entries: list[Entry]) -> tuple[dict[str, int], Changes]:
    """Each key appears once without its value, and a changed key again with it."""
    revisions: dict[str, int] = {}
    changes: Changes = {}
    for key, value, revision, _ in entries:
        if key in revisions:
            changes[key] = value
        else:
            revisions[key] = revision
    return revisions, changes
