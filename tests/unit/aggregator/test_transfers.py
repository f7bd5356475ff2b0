import asyncio
import random

import pytest

from rookfl.aggregator.uploads.buffers import UploadBuffers
from rookfl.aggregator.uploads.transfers import Transfer
from rookfl.protocol.errors import RetryableError, UnavailableError
from testkit.waiting import wait_until
from tests.unit.aggregator.upload_bodies import (
    CAPACITY,
    CONTENT,
    SourceBody,
    create_preparation,
    cut_upload,
    list_open_files,
    receive_body,
    start_silent_upload,
    wait_for_disk,
    wait_until_closed,
)

MEMORY_LIMITS = pytest.mark.parametrize("memory_limit", [0, CAPACITY], ids=["disk", "memory"])


async def test_concurrent_bodies_beyond_the_memory_limit_stay_intact(tmp_path):
    buffers = UploadBuffers(memory_limit=900_000, spill_directory=tmp_path)

    async def is_intact(seed):
        rng = random.Random(seed)
        content = rng.randbytes(rng.randrange(400_000))
        capacity = 400_000 + seed % 2
        return (
            await receive_body(Transfer(buffers), SourceBody(content), capacity=capacity) == content
        )

    for _ in range(2):
        assert all(await asyncio.gather(*map(is_intact, range(40))))
    await wait_until_closed(tmp_path)


async def test_spilled_body_is_encrypted_and_unlinked(tmp_path):
    buffers = UploadBuffers(0, tmp_path)
    transfer = Transfer(buffers)
    task = await start_silent_upload(transfer, b"private delta " * 30_000)
    await wait_for_disk(buffers)
    [stored] = [link.read_bytes() for link in list_open_files(tmp_path)]
    assert len(stored) > 200_000
    assert b"private" not in stored
    assert not list(tmp_path.iterdir())
    transfer.close()
    assert await task is None
    await wait_until_closed(tmp_path)


@MEMORY_LIMITS
@pytest.mark.parametrize("overlap_size", [0, 100_001])
async def test_cut_upload_resumes(tmp_path, memory_limit, overlap_size):
    transfer = Transfer(UploadBuffers(memory_limit, tmp_path))
    await cut_upload(transfer)
    assert transfer.received_size == 2_500_000
    offset = transfer.received_size - overlap_size
    assert await receive_body(transfer, SourceBody(CONTENT[offset:]), offset) == CONTENT


@MEMORY_LIMITS
@pytest.mark.parametrize("offset", [0, 2**20])
async def test_new_request_takes_over_from_a_silent_one(tmp_path, memory_limit, offset):
    transfer = Transfer(UploadBuffers(memory_limit, tmp_path))
    silent_task = await start_silent_upload(transfer)
    assert await receive_body(transfer, SourceBody(CONTENT[offset:]), offset) == CONTENT
    assert await silent_task is None


@MEMORY_LIMITS
@pytest.mark.parametrize(("update_id", "offset"), [("a", 2_500_001), ("b", 1)])
async def test_bytes_that_are_not_stored_cannot_be_skipped(
    tmp_path, memory_limit, update_id, offset
):
    transfer = Transfer(UploadBuffers(memory_limit, tmp_path))
    await cut_upload(transfer)
    with pytest.raises(RetryableError, match="wrong_offset"):
        await receive_body(transfer, SourceBody(CONTENT[offset:]), offset, update_id)
    transfer.close()


async def test_suspended_body_gives_its_memory_to_a_new_upload(tmp_path):
    buffers = UploadBuffers(CAPACITY, tmp_path / "missing")
    suspended = Transfer(buffers)
    await cut_upload(suspended)
    assert await receive_body(Transfer(buffers), SourceBody(CONTENT[::-1])) == CONTENT[::-1]
    with pytest.raises(RetryableError, match="wrong_offset"):
        await receive_body(suspended, SourceBody(CONTENT[1:]), offset=1)
    assert await receive_body(suspended, SourceBody(CONTENT)) == CONTENT


@MEMORY_LIMITS
async def test_reading_stops_at_the_capacity(tmp_path, memory_limit):
    transfer = Transfer(UploadBuffers(memory_limit, tmp_path))
    assert await receive_body(transfer, SourceBody(CONTENT), capacity=200_000) == CONTENT[:200_000]


async def test_disk_failure_is_retryable(tmp_path):
    with pytest.raises(UnavailableError, match="cannot buffer the upload"):
        await receive_body(Transfer(UploadBuffers(0, tmp_path / "missing")), SourceBody(b"x"))


async def test_fast_uploads_queue_for_memory_instead_of_spilling(tmp_path, monkeypatch):
    monkeypatch.setattr("rookfl.aggregator.uploads.buffers._TURNOVER_SECONDS", 600)
    buffers = UploadBuffers(2000, tmp_path / "missing")
    contents = [bytes([index]) * 900 for index in range(30)]
    uploads = [receive_body(Transfer(buffers), SourceBody(c), capacity=1000) for c in contents]
    assert await asyncio.gather(*uploads) == contents


async def test_upload_spills_while_silent_uploads_hold_the_memory(tmp_path):
    buffers = UploadBuffers(CAPACITY, tmp_path)
    silent = Transfer(buffers)
    silent_task = await start_silent_upload(silent)
    assert await receive_body(Transfer(buffers), SourceBody(CONTENT)) == CONTENT
    assert not silent_task.done()
    silent.close()
    await silent_task


@pytest.mark.parametrize(("mebibytes", "expected_count"), [(8, 8), (80, 4), (256, 1)])
async def test_default_pool_grows_for_large_uploads(tmp_path, mebibytes, expected_count):
    buffers = UploadBuffers(None, tmp_path)
    bodies = [await buffers.create_body(mebibytes * 2**20) for _ in range(10)]
    assert buffers.reserved_size == expected_count * mebibytes * 2**20
    for body in bodies:
        body.close()
    await wait_for_disk(buffers)


async def test_silent_upload_moves_to_disk_and_resumes_intact(tmp_path, monkeypatch):
    monkeypatch.setattr("rookfl.aggregator.uploads.buffers._SILENCE_SECONDS", 0)
    monkeypatch.setattr("rookfl.aggregator.uploads.buffers._TURNOVER_SECONDS", 600)
    buffers = UploadBuffers(CAPACITY, tmp_path)
    silent = Transfer(buffers)
    silent_task = await start_silent_upload(silent)
    assert await receive_body(Transfer(buffers), SourceBody(CONTENT[::-1])) == CONTENT[::-1]
    assert (buffers.reserved_size, silent.received_size) == (0, 2_500_000)
    assert not silent_task.done()
    assert await receive_body(silent, SourceBody(CONTENT[2_500_000:]), 2_500_000) == CONTENT


@pytest.mark.parametrize("iteration_count", range(0, 24, 2))
@pytest.mark.parametrize("directory_name", [".", "missing"])
async def test_upload_that_is_cut_during_its_move_keeps_its_bytes(
    tmp_path, monkeypatch, iteration_count, directory_name
):
    monkeypatch.setattr("rookfl.aggregator.uploads.buffers._SILENCE_SECONDS", 0)
    buffers = UploadBuffers(CAPACITY, tmp_path / directory_name)
    silent = Transfer(buffers)
    await start_silent_upload(silent)
    buffers._interrupt_silent_bodies()
    for _ in range(iteration_count):
        await asyncio.sleep(0.0001)
    assert await receive_body(silent, SourceBody(CONTENT[2_500_000:]), 2_500_000) == CONTENT
    assert buffers.reserved_size == 0


@MEMORY_LIMITS
async def test_content_stays_intact_until_its_last_view_is_gone(tmp_path, memory_limit):
    buffers, kept = UploadBuffers(memory_limit, tmp_path), []
    prepare = create_preparation(lambda content: kept.append(content[8:]))
    await Transfer(buffers).receive_body("a", 0, SourceBody(CONTENT), CAPACITY, prepare)
    assert await receive_body(Transfer(buffers), SourceBody(CONTENT[::-1])) == CONTENT[::-1]
    assert kept[0] == CONTENT[8:]
    kept.clear()
    await wait_for_disk(buffers)
    assert buffers.arrays.free_count == 2


async def test_cut_upload_frees_its_memory_while_its_traceback_lives(tmp_path):
    buffers = UploadBuffers(CAPACITY, tmp_path)
    transfer = Transfer(buffers)
    task = await start_silent_upload(transfer)
    task.cancel()
    await asyncio.wait([task])
    transfer.close()
    assert buffers.arrays.free_count == 1


async def test_corrupt_spill_file_is_detected(tmp_path):
    buffers = UploadBuffers(0, tmp_path)
    transfer = Transfer(buffers)
    await cut_upload(transfer)
    await wait_for_disk(buffers)
    [link] = list_open_files(tmp_path)
    content = bytearray(link.read_bytes())
    content[1_000_000] ^= 1
    link.write_bytes(content)
    with pytest.raises(UnavailableError, match="corrupted"):
        await receive_body(transfer, SourceBody(CONTENT[2_500_000:]), 2_500_000)
    assert await receive_body(transfer, SourceBody(CONTENT)) == CONTENT


async def test_slow_upload_moves_to_disk_only_after_another_has_spilled(tmp_path, monkeypatch):
    monkeypatch.setattr("rookfl.aggregator.uploads.buffers._SILENCE_SECONDS", 600)
    monkeypatch.setattr("rookfl.aggregator.uploads.buffers._STALL_SECONDS", 0)
    monkeypatch.setattr("rookfl.aggregator.uploads.buffers._STALL_CHECK_INTERVAL_SECONDS", 0.001)
    buffers = UploadBuffers(CAPACITY, tmp_path)
    spill_task = asyncio.create_task(buffers.spill_stalled_bodies())
    slow = Transfer(buffers)
    await start_silent_upload(slow)
    await asyncio.sleep(0.05)
    assert buffers.reserved_size == CAPACITY
    assert await receive_body(Transfer(buffers), SourceBody(CONTENT[::-1])) == CONTENT[::-1]
    await wait_until(lambda: buffers.reserved_size == 0, 60)
    assert await receive_body(slow, SourceBody(CONTENT[2_500_000:]), 2_500_000) == CONTENT
    spill_task.cancel()


async def test_resumed_request_is_not_interrupted_before_it_stores_a_byte(tmp_path):
    transfer = Transfer(UploadBuffers(2 * CAPACITY, tmp_path))
    await cut_upload(transfer)
    silent_body = SourceBody(b"", is_cut=True)
    silent_task = asyncio.create_task(receive_body(transfer, silent_body, 2_500_000))
    await silent_body.is_silent.wait()
    assert (transfer.update_id, transfer.received_size) == (None, 0)
    with pytest.raises(RetryableError, match="wrong_offset"):
        await receive_body(transfer, SourceBody(CONTENT[2_500_000:]), 2_500_000)
    assert not silent_task.done()
    assert await receive_body(transfer, SourceBody(CONTENT)) == CONTENT
    assert await silent_task is None


async def test_update_that_is_discarded_during_its_preparation_is_not_added(tmp_path):
    transfer, added = Transfer(UploadBuffers(CAPACITY, tmp_path)), []

    async def prepare(content):
        await asyncio.sleep(0)
        transfer.discard_update("a")
        return lambda: added.append(content)

    await transfer.receive_body("a", 0, SourceBody(CONTENT), CAPACITY, prepare)
    assert not added
    assert transfer.received_size == 0
