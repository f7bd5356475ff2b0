import asyncio

import msgspec
import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from rookfl.aggregator import array_pool
from rookfl.aggregator.array_pool import ArrayPool
from testkit.waiting import wait_until


@given(st.lists(st.tuples(st.integers(0, 300), st.booleans()), max_size=40))
def test_leases_never_share_memory(steps):
    pool, leases = ArrayPool(), []
    for index, (size, drops_oldest) in enumerate(steps):
        expected = bytes([index]) * size
        leases.append((pool.lease_buffer(size), expected))
        leases[-1][0][:] = expected
        del leases[:drops_oldest]
        assert all(lease == content for lease, content in leases)


def test_lease_lasts_while_a_decoded_field_is_in_use():
    pool, content = ArrayPool(), msgspec.msgpack.encode(bytes(800))
    buffer = pool.lease_buffer(len(content))
    buffer[:] = content
    values = np.frombuffer(msgspec.msgpack.decode(buffer, type=memoryview), np.int64)[10:]
    del buffer
    assert pool.free_count == 0
    del values
    assert pool.free_count == 1


def test_growing_checkpoint_and_upload_keep_their_arrays():
    pool = ArrayPool()
    upload, checkpoint = pool.allocate_array(2**23 + 200), pool.allocate_array(2**24 + 200)
    pool.free_array(checkpoint)
    pool.free_array(upload)
    assert pool.allocate_array(2**24 + 100_000) is checkpoint
    assert pool.allocate_array(2**23 + 200) is upload


def test_uploads_of_many_sizes_reuse_their_arrays():
    pool, sizes = ArrayPool(), range(300_000, 1_000_000, 7000)
    for array in [pool.allocate_array(size) for size in sizes]:
        pool.free_array(array)
    assert all(size <= pool.allocate_array(size).size <= 1.125 * size for size in sizes)
    assert pool.free_count == 0


async def test_idle_arrays_are_released(monkeypatch):
    monkeypatch.setattr(array_pool, "_MAX_SMALL_IDLE_SECONDS", 0.01)
    pool = ArrayPool()
    pool.free_array(pool.allocate_array(1000))
    assert pool.free_count == 1
    task = asyncio.create_task(pool.release_memory())
    await wait_until(lambda: pool.free_count == 0, 30)
    task.cancel()
