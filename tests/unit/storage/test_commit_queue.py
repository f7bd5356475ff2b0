"""Batched commits have the effect of some serial order."""

import asyncio
import itertools
import random

import pytest

from rookfl.protocol.errors import UnavailableError
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.commit_queue import CommitQueue

KEYS = ["a/1", "a/2", "b/1", "b/2", "c/1", "c/2", "d/1", "d/2"]


def apply_writes(values, writes):
    if any(values.get(key) != value for key, value in writes.expected.items()):
        return False
    for key in [key for key in values if key.startswith(tuple(writes.delete_prefixes))]:
        del values[key]
    values.update(writes.puts)
    return True


def draw_writes(rng, index):
    written, compared = rng.sample(KEYS, 2)
    prefixes = [prefix for prefix in ("a/", "b/") if rng.random() < 0.15 and prefix != written[:2]]
    expected = {written: b"", compared: rng.choice([b"", b"", b"", None])}
    return Transaction((), expected, {written: bytes([index])}, prefixes)


async def test_result_equals_that_of_some_order_of_single_commits():
    rng, batch_count = random.Random(0), 0
    for _ in range(200):
        commits, values = [draw_writes(rng, index) for index in range(5)], dict.fromkeys(KEYS, b"")

        async def run_transaction(writes, values=values):
            nonlocal batch_count
            batch_count += len(writes.puts) > 1
            await asyncio.sleep(0)
            return apply_writes(values, writes)

        await asyncio.gather(*map(CommitQueue(run_transaction).commit_writes, commits))
        results = []
        for order in itertools.permutations(commits):
            results.append(dict.fromkeys(KEYS, b""))
            for writes in order:
                apply_writes(results[-1], writes)
        assert values in results
    assert batch_count > 100


async def test_stalled_commit_delays_no_other_and_its_error_reaches_only_its_caller():
    sent_keys, is_released = [], asyncio.Event()

    async def run_transaction(writes):
        sent_keys.append(sorted(writes.puts))
        if "slow" in writes.puts:
            await is_released.wait()
            raise UnavailableError("timeout")
        return True

    queue = CommitQueue(run_transaction)
    slow = asyncio.create_task(queue.commit_writes(Transaction((), puts={"slow": b""})))
    while not sent_keys:  # noqa: ASYNC110
        await asyncio.sleep(0)
    await asyncio.gather(*(queue.commit_writes(Transaction((), puts={key: b""})) for key in KEYS))
    assert sent_keys == [["slow"], KEYS]

    is_released.set()
    with pytest.raises(UnavailableError):
        await slow


async def test_unknown_outcome_of_a_batch_reaches_every_caller():
    sent_keys = []

    async def run_transaction(writes):
        sent_keys.append(sorted(writes.puts))
        raise UnavailableError("timeout")

    queue = CommitQueue(run_transaction)
    commits = (queue.commit_writes(Transaction((), puts={key: b""})) for key in KEYS)
    results = await asyncio.gather(*commits, return_exceptions=True)
    assert sent_keys == [KEYS]
    assert {type(result) for result in results} == {UnavailableError}
