"""Reads only what has changed under `STATE_PREFIX` (journal/bounded-state.md).

etcd can filter a range by revision, but it still loads every value of the range. Job records are
the only numerous keys, so each write of one also puts a copy in a short change log, as does each
deletion. A transaction reads that log in place of the job records.
"""

import dataclasses
from collections.abc import Mapping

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
from rookfl.storage.state.records import CHANGE_PREFIX, HEARTBEAT_PREFIX, JOB_PREFIX, STATE_PREFIX
from rookfl.storage.state.snapshot import Snapshot

# A key follows, and the value is the key's. An empty value is a deletion.
_LOGGED_KEY_PREFIX = CHANGE_PREFIX + "keys/"
# A deleted prefix follows.
_LOGGED_DELETION_PREFIX = CHANGE_PREFIX + "prefixes/"
# Written when the log is emptied.
_TRUNCATION_KEY = CHANGE_PREFIX + "truncated"

_LONG_LIVED_PREFIXES = JOB_PREFIX, records.NODE_PREFIX, records.LEADER_KEY

# The log is emptied at this size. An active job has four entries, which each round overwrites.
_MIN_LOG_CAPACITY = 48
_LOG_CAPACITY_PER_ACTIVE_JOB = 6
_MIN_TRANSACTIONS_PER_SCAN = 40

# By key. None is a deletion.
Changes = dict[str, bytes | None]


class StateReplica:
    """Follows the log if it is certain to be complete, and otherwise scans every key's revision."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._revisions: dict[str, int] = {}
        self._origin, self._revision = "", 0
        self._logged_keys: set[str] = set()
        self._transactions_until_scan = 0

    async def run_transaction(self, writes: Transaction, snapshot: Snapshot) -> Changes:
        """Apply `writes`. Return how the state then differs from `snapshot`, the last result.

        Calls must not overlap. One that fails or is cancelled loses no change.
        """
        writes = self._add_revisions(writes, snapshot)
        writes = self._add_log_writes(writes, active_job_count=len(snapshot.shard_heads))
        writes.check_size()
        # A failure leaves this at 0, because etcd may be restored or restarted meanwhile.
        remaining_count, self._transactions_until_scan = self._transactions_until_scan, 0
        if remaining_count:
            reply = await self._store.run_transaction(self._add_log_reads(writes))
            if self._is_log_complete(reply):
                self._transactions_until_scan = remaining_count - 1
                return _omit_unchanged(self._apply_log(reply), snapshot.values)
            writes = Transaction(())
        # A record that one member's disk has damaged is intact on another, at the same revision.
        for job_id in snapshot.unreadable_jobs:
            for key in self._revisions.keys() & list_job_keys(job_id):
                self._revisions[key] = 0
        changes = await self._scan_state(writes)
        # This finds a record that was edited by hand, at a constant cost per transaction.
        self._transactions_until_scan = max(_MIN_TRANSACTIONS_PER_SCAN, len(self._revisions))
        return _omit_unchanged(changes, snapshot.values)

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

    def _add_log_writes(self, writes: Transaction, active_job_count: int) -> Transaction:
        values = {key: value for key, value in writes.puts.items() if key.startswith(JOB_PREFIX)}
        values |= {key: b"" for key in writes.delete_keys if key.startswith(STATE_PREFIX)}
        puts = {_LOGGED_KEY_PREFIX + key: value for key, value in values.items()}
        prefixes = list(writes.delete_prefixes)
        puts |= {_LOGGED_DELETION_PREFIX + p: b"" for p in prefixes if p.startswith(STATE_PREFIX)}
        if not puts:
            return writes
        capacity = _MIN_LOG_CAPACITY + _LOG_CAPACITY_PER_ACTIVE_JOB * active_job_count
        if len(self._logged_keys) > capacity:
            # Every node scans after a truncation, so this transaction needs no entries either.
            puts = {_TRUNCATION_KEY: b""}
            prefixes += [_LOGGED_KEY_PREFIX, _LOGGED_DELETION_PREFIX]
        else:
            self._logged_keys |= puts.keys()
        return dataclasses.replace(writes, puts={**writes.puts, **puts}, delete_prefixes=prefixes)

    def _add_log_reads(self, writes: Transaction) -> Transaction:
        spans = [
            (STATE_PREFIX, JOB_PREFIX, HEARTBEAT_PREFIX),
            (get_prefix_end(JOB_PREFIX), get_prefix_end(STATE_PREFIX), records.SHARD_PREFIX),
            (CHANGE_PREFIX, get_prefix_end(CHANGE_PREFIX), JOB_PREFIX),
        ]
        ranges = [
            KeyRange(start, end, records.get_max_value_size(largest_prefix), self._revision + 1)
            for start, end, largest_prefix in spans
        ]
        return dataclasses.replace(writes, read_keys=ranges)

    def _is_log_complete(self, reply: Reply) -> bool:
        return (
            reply.is_applied
            and reply.origin == self._origin
            and reply.revision >= self._revision
            and not any(entry.key == _TRUNCATION_KEY for entry in reply.entries)
        )

    def _apply_log(self, reply: Reply) -> Changes:
        changes: Changes = {}
        for logged_key, value, revision in sorted(reply.entries, key=lambda entry: entry.revision):
            if logged_key.startswith(CHANGE_PREFIX):
                self._logged_keys.add(logged_key)
            keys = [logged_key.removeprefix(_LOGGED_KEY_PREFIX)]
            if logged_key.startswith(_LOGGED_DELETION_PREFIX):
                prefix = logged_key.removeprefix(_LOGGED_DELETION_PREFIX)
                keys = [key for key in self._revisions if key.startswith(prefix)]
            for key in keys:
                if value or key == logged_key:
                    changes[key], self._revisions[key] = value, revision
                else:
                    changes[key] = None
                    self._revisions.pop(key, None)
        self._revision = reply.revision
        return changes

    async def _scan_state(self, writes: Transaction) -> Changes:
        min_revision = self._revision + 1 if self._revisions else 0
        while True:
            state, log = (KeyRange(p, get_prefix_end(p), 0) for p in (STATE_PREFIX, CHANGE_PREFIX))
            max_size = records.get_max_value_size(JOB_PREFIX)
            changed = state._replace(max_value_size=max_size, min_revision=min_revision)
            transaction = dataclasses.replace(writes, read_keys=[log, state, changed])
            reply = await self._store.run_transaction(transaction)
            revisions, changes = _split_scan(reply.entries)
            if all(key in changes or self._revisions.get(key) == r for key, r in revisions.items()):
                break
            # etcd's revisions have moved backward, so the filter has omitted a change.
            writes, min_revision = Transaction(()), 0
        changes |= dict.fromkeys(key for key in self._revisions if key not in revisions)
        self._revisions, self._origin, self._revision = revisions, reply.origin, reply.revision
        self._logged_keys = {key for key, _, _ in reply.entries if key.startswith(CHANGE_PREFIX)}
        return changes


def _split_scan(entries: list[Entry]) -> tuple[dict[str, int], Changes]:
    """Each key appears once without its value, and a changed key again with it."""
    revisions: dict[str, int] = {}
    changes: Changes = {}
    for key, value, revision in entries:
        if key in revisions:
            changes[key] = value
        elif key.startswith(STATE_PREFIX):
            revisions[key] = revision
    return revisions, changes


def _omit_unchanged(changes: Changes, values: Mapping[str, bytes]) -> Changes:
    return {key: value for key, value in changes.items() if value != values.get(key)}
