"""Reads a real etcd incrementally."""

import asyncio
import contextlib

from rookfl.core.formats import FORMAT_VERSION
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.storage.etcd.transactions import MetadataStore, Transaction
from rookfl.storage.state import records
from rookfl.storage.state.replica import StateReplica
from rookfl.storage.state.snapshot import Snapshot, update_snapshot


class Reader(MetadataStore):
    """A replica with its snapshot, and the transactions that it has sent."""

    def __init__(self, store, watch_timeout_seconds=10):
        self.store, self.snapshot, self.exchanges = store, Snapshot(), []
        self._replica = StateReplica(self, watch_timeout_seconds)

    async def run_transaction(self, transaction):
        self.exchanges.append((transaction, reply := await self.store.run_transaction(transaction)))
        return reply

    def watch_range(self, key_range, origin):
        return self.store.watch_range(key_range, origin)

    async def commit(self, **writes):
        outcome = await self._replica.run_transaction(Transaction((), **writes), self.snapshot)
        self._adopt_changes(outcome.changes)

    def _adopt_changes(self, changes):
        self.snapshot = update_snapshot(self.snapshot, changes)

    @contextlib.asynccontextmanager
    async def follow_changes(self):
        await self.commit()
        task = asyncio.create_task(self._replica.follow_changes(self._adopt_changes, lambda: None))
        await asyncio.sleep(0)
        yield self
        task.cancel()
        await asyncio.wait([task])

    async def check_values(self):
        assert self.snapshot.values == await self.store.transact(Transaction(records.STATE_PREFIX))


def create_registration(instance, format_version=FORMAT_VERSION):
    node = Node("node", instance, "aggregator", "", "", "")
    heartbeat = Heartbeat(instance, 0.0, False, [], format_version=format_version)
    puts = {records.NODE_PREFIX + "node": node, records.HEARTBEAT_PREFIX + "node": heartbeat}
    return {key: records.encode_record(record) for key, record in puts.items()}
