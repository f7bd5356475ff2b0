"""Incremental reads of a real etcd give the same state as reading all of it."""

import random
import secrets

import pytest

from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from testkit.operations import connect_store
from tests.integration.storage.state_reader import Reader, create_registration


@pytest.fixture
async def store(cluster):
    async with connect_store(cluster, f"replica-{secrets.token_hex(4)}/") as private_store:
        yield private_store


def draw_writes(rng):
    job_id = f"job-{rng.randrange(rng.choice([3, 200]))}"
    value = rng.randbytes(rng.choice([8, 8, 30_000]))
    heads = {records.format_shard_key(job_id, i): value[:8] for i in range(rng.choice([1, 64]))}
    puts = {records.JOB_PREFIX + job_id: value}
    return rng.choice(
        [
            {"puts": puts},
            {"puts": puts | heads},
            {"puts": puts, "delete_prefixes": [records.format_shard_prefix(job_id)]},
            {"delete_keys": list(puts)},
        ]
    )


@pytest.mark.parametrize("seed", range(2))
async def test_replicas_match_a_full_read_after_any_writes(store, seed):
    rng, readers = random.Random(seed), [Reader(store) for _ in range(3)]
    await readers[0].commit(puts=create_registration("first"))
    for _ in range(250):
        [reader] = rng.choices(readers, [20, 5, 1])
        await reader.commit(**draw_writes(rng))
        if reader is not readers[0]:
            await reader.check_values()
    await readers[0].commit()
    await readers[0].check_values()
    assert "changes/truncated" in await store.transact(Transaction(records.CHANGE_PREFIX))


async def test_heartbeat_reads_no_unchanged_job(store):
    writer, reader = Reader(store), Reader(store)
    await writer.commit(puts=create_registration("first"))
    for start in range(0, 400, 20):
        keys = (f"{records.JOB_PREFIX}job-{index}" for index in range(start, start + 20))
        await writer.commit(puts=dict.fromkeys(keys, bytes(15_000)))
    await reader.commit()
    await writer.commit(puts={records.format_shard_key("job-0", 0): b"head"})
    reader.exchanges.clear()
    await reader.commit()
    [(transaction, reply)] = reader.exchanges
    assert [entry.value for entry in reply.entries] == [b"head"]
    # etcd loads every value of a range, whatever the filter.
    ranges = [key_range._replace(min_revision=0) for key_range in transaction.read_ranges]
    assert len(await store.transact(Transaction(ranges))) < 80
    await reader.check_values()


async def test_replica_follows_revisions_that_move_backward(cluster, store):
    key = records.JOB_PREFIX + "job"
    async with connect_store(cluster, f"replica-{secrets.token_hex(4)}/") as restored_store:
        await Reader(restored_store).commit(puts={key: b"restored"})
        reader = Reader(store)
        await reader.commit(puts={key: b"lost", key + "-2": b"lost"})
        reader.store = restored_store
        # Both stores are one etcd, so only the periodic scan can notice the change.
        for _ in range(41):
            await reader.commit()
        await reader.check_values()


async def test_write_compares_the_revision_of_a_record_that_the_node_has_read(store):
    reader, other, key = Reader(store), Reader(store), records.JOB_PREFIX + "job"
    await reader.commit(puts=create_registration("first") | {key: b"1"})
    await other.commit()
    await other.commit(expected={key: b"1"}, puts={key: b"1"})
    await reader.commit(expected={key: b"1"}, puts={key: b"2"})
    assert reader.snapshot.values[key] == b"2"
    [transaction] = [item for item, _ in reader.exchanges if item.expected]
    assert b'"target":"VALUE"' not in store._encode_transaction(transaction)

    await other.commit(expected={key: b"1"}, puts={key: b"3"})
    assert other.snapshot.values[key] == b"2"
