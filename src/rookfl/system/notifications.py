"""Notifications between tasks."""

import asyncio
import contextlib


class Signal:
    """Wakes the tasks that are waiting now, and no later ones."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self) -> None:
        await self._event.wait()


async def wait_for_event(event: asyncio.Event | Signal, timeout_seconds: float | None) -> None:
    """Return when `event` fires or the timeout expires."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
