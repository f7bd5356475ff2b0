"""Polling for state that has no event."""

import asyncio

WAIT_TIMEOUT_SECONDS = 120


async def wait_until(condition, timeout_seconds=WAIT_TIMEOUT_SECONDS):
    async with asyncio.timeout(timeout_seconds):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.02)
