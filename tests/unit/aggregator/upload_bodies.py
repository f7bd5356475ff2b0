"""Scripted upload bodies, and their reception."""

import asyncio
import io
import itertools
import random
from pathlib import Path

from testkit.waiting import wait_until

CAPACITY = 3 * 2**20
CONTENT = random.Random(0).randbytes(CAPACITY - 1000)


class SourceBody:
    """With `is_cut`, falls silent at the end of `content`."""

    size = None

    def __init__(self, content, is_cut=False):
        self.is_silent = asyncio.Event()
        self._content = io.BytesIO(content)
        self._is_cut = is_cut
        self._rng = random.Random(len(content))

    async def read_into(self, target):
        await asyncio.sleep(0)
        size = self._content.readinto(target[: self._rng.choice([1, 1000, 100_000, 2**20])])
        if self._is_cut and size == 0:
            self.is_silent.set()
            await asyncio.Future()
        return size


def create_preparation(add_content):
    async def prepare(content):
        return lambda: add_content(content)

    return prepare


async def receive_body(transfer, body, offset=0, update_id="a", capacity=CAPACITY):
    """Return the complete update, or None after an interruption."""
    contents = [None]
    prepare = create_preparation(lambda content: contents.append(bytes(content)))
    await transfer.receive_body(update_id, offset, body, capacity, prepare)
    return contents[-1]


async def start_silent_upload(transfer, content=CONTENT[:2_500_000]):
    body = SourceBody(content, is_cut=True)
    task = asyncio.create_task(receive_body(transfer, body))
    await body.is_silent.wait()
    return task


async def cut_upload(transfer):
    task = await start_silent_upload(transfer)
    task.cancel()
    await asyncio.wait([task])


def list_open_files(directory):
    links = list(Path("/proc/self/fd").iterdir())
    return [link for link in links if link.resolve().parent == directory]


async def wait_for_disk(buffers):
    for thread in set(itertools.islice(buffers.spill_space.disk_threads, 100)):
        await asyncio.wrap_future(thread.submit(int))


async def wait_until_closed(directory):
    await wait_until(lambda: not list_open_files(directory), 60)
