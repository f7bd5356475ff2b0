"""Reads a real etcd incrementally."""

from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.storage.etcd.transactions import MetadataStore, Transaction
from rookfl.storage.state import records
from rookfl.storage.state.replica import StateReplica
from rookfl.storage.state.snapshot import Snapshot, update_snapshot


class Reader(MetadataStore):
    """A replica with its snapshot, and the transactions that it has sent."""

    def __init__(self, store):
        self.store, self.snapshot, self.exchanges = store, Snapshot(), []
        self._replica = StateReplica(self)

    async def run_transaction(self, transaction):
        self.exchanges.append((transaction, reply := await self.store.run_transaction(transaction)))
        return reply

    async def commit(self, **writes):
        changes = await self._replica.run_transaction(Transaction((), **writes), self.snapshot)
        self.snapshot = update_snapshot(self.snapshot, changes)

    async def check_values(self):
        assert self.snapshot.values == await self.store.transact(Transaction(records.STATE_PREFIX))


def create_registration(instance):
    node = Node("node", instance, "aggregator", "", "", "")
    heartbeat = Heartbeat(instance, 0.0, False, [])
    puts = {records.NODE_PREFIX + "node": node, records.HEARTBEAT_PREFIX + "node": heartbeat}
    return {key: records.encode_record(record) for key, record in puts.items()}
