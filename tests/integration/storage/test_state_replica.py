"""Incremental reads of a real etcd give the same state as reading all of it."""

import asyncio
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


def disturb_watch(reader, rng):
    """Lose, repeat and reorder revisions, and omit deleted keys, as etcd's old releases can."""
    watch_range = reader.watch_range

    async def watch_unreliably(key_range, origin):
        withheld = []
        async for entries in watch_range(key_range, origin):
            entries = [e for e in entries if e.version or e.key.startswith(records.SHARD_PREFIX)]
            if rng.random() < 0.1:
                withheld.append(entries)
                continue
            yield entries
            if rng.random() < 0.1:
                yield withheld.pop() if withheld else entries

    reader.watch_range = watch_unreliably


@pytest.mark.parametrize("seed", range(2))
async def test_replicas_match_a_full_read_after_any_writes(store, seed):
    rng, readers = random.Random(seed), [Reader(store), Reader(store, 0.05), Reader(store)]
    await readers[0].commit(puts=create_registration("first"))
    disturb_watch(readers[1], rng)
    async with readers[0].follow_changes(), readers[1].follow_changes():
        for _ in range(150):
            writers = rng.choices(readers, [20, 5, 1], k=rng.choice([1, 1, 4]))
            await asyncio.gather(*(reader.commit(**draw_writes(rng)) for reader in writers))
            if (reader := rng.choice(readers)) is not writers[0] or len(writers) > 1:
                await reader.commit()
            await reader.check_values()


async def test_change_arrives_without_a_transaction_and_a_read_loads_no_job(store):
    writer, key = Reader(store), records.format_shard_key("job-0", 0)
    await writer.commit(puts=create_registration("first"))
    for start in range(0, 400, 20):
        keys = (f"{records.JOB_PREFIX}job-{index}" for index in range(start, start + 20))
        await writer.commit(puts=dict.fromkeys(keys, bytes(15_000)))
    async with Reader(store).follow_changes() as reader, asyncio.timeout(30):
        reader.exchanges.clear()
        await writer.commit(puts={key: b"head"})
        while key not in reader.snapshot.values:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        await reader.commit()
    [(transaction, reply)] = reader.exchanges
    assert reply.entries == []
    # etcd loads every value of a range, whatever the filter.
    ranges = [key_range._replace(min_revision=0) for key_range in transaction.read_ranges]
    assert len(await store.transact(Transaction(ranges))) == 2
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
