import asyncio
import os
import random
from pathlib import Path

import psutil
import pytest

from rookfl.aggregator.buffers import UploadBuffers
from rookfl.protocol.errors import UnavailableError


async def iterate_chunks(content, chunk_size, before_end=None):
    for start in range(0, len(content), chunk_size):
        yield content[start : start + chunk_size]
        await asyncio.sleep(0)
    if before_end:
        before_end()


def get_open_files(directory):
    links = [Path(f"/proc/self/fd/{name}") for name in os.listdir("/proc/self/fd")]  # noqa: PTH208
    return [link for link in links if link.resolve().parent == directory]


async def test_concurrent_bodies_beyond_the_memory_limit_stay_intact(tmp_path):
    buffers = UploadBuffers(memory_limit=500_000, spill_directory=tmp_path)
    descriptor_count = psutil.Process().num_fds()

    async def receive(seed):
        rng = random.Random(seed)
        content = rng.randbytes(rng.randrange(200_000))
        chunks = iterate_chunks(content, rng.randrange(1000, 90_000))
        async with buffers.receive_body(chunks, 200_000 + seed % 2) as body:
            return bytes(body) == content

    for _ in range(2):
        assert all(await asyncio.gather(*map(receive, range(40))))
    assert psutil.Process().num_fds() <= descriptor_count


async def test_spilled_body_is_encrypted_and_unlinked(tmp_path):
    content, stored = b"private delta " * 20_000, []

    def read_spill_files():
        assert not list(tmp_path.iterdir())
        stored.extend(link.read_bytes() for link in get_open_files(tmp_path))

    chunks = iterate_chunks(content, 70_000, read_spill_files)
    async with UploadBuffers(0, tmp_path).receive_body(chunks, len(content)) as body:
        assert body == content
    assert len(stored[0]) > 200_000
    assert b"private" not in stored[0]
    assert not get_open_files(tmp_path)


async def test_disk_failure_is_retryable(tmp_path):
    with pytest.raises(UnavailableError, match="cannot buffer the upload"):
        async with UploadBuffers(0, tmp_path / "missing").receive_body(iterate_chunks(b"x", 1), 1):
            pass
