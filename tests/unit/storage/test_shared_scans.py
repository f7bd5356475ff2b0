"""Transactions that need a scan share one, also if hedges send each to another etcd member."""

import asyncio
import itertools

from rookfl.storage.etcd.transactions import MetadataStore, Reply, Transaction
from rookfl.storage.state.replica import StateReplica
from rookfl.storage.state.snapshot import Snapshot


class ChangingStore(MetadataStore):
    def __init__(self):
        self.events, self._revisions = [], itertools.count(1)

    async def run_transaction(self, transaction):
        is_scan = not transaction.read_ranges[0].max_value_size
        self.events.append("scan" if is_scan else "commit")
        revision = next(self._revisions)
        for _ in range(20 if is_scan else 1):
            await asyncio.sleep(0)
        return Reply([], revision, is_applied=True, origin=f"member-{revision}")


async def test_one_later_scan_serves_all_commits_that_waited_for_it():
    store = ChangingStore()
    replica = StateReplica(store)
    calls = (replica.run_transaction(Transaction(()), Snapshot(), ()) for _ in range(5))
    assert all(outcome.is_applied for outcome in await asyncio.gather(*calls))
    # The first scan precedes the commits, so it cannot show them.
    assert store.events == ["scan", *["commit"] * 4, "scan"]
