"""Polling for state that has no event."""

import asyncio

WAIT_TIMEOUT_SECONDS = 120


async def wait_until(condition, timeout_seconds=WAIT_TIMEOUT_SECONDS):
    async with asyncio.timeout(timeout_seconds):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.02)


async def poll_until(read, condition):
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not condition(result := await read()):  # noqa: ASYNC110 (remote state)
            await asyncio.sleep(0.1)
    return result
