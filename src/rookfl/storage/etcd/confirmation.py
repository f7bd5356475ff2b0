"""Confirms a member's reply with a second member, because etcd's database has no checksums."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Sequence

from rookfl.protocol.errors import UnavailableError
from rookfl.storage.hedging import call_hedged

_RETRY_SECONDS = 0.005


class FutureRevisionError(UnavailableError):
    """The member has not applied the requested revision yet."""


class ReplyConfirmer:
    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._preferred_index = 0
        self._suspended_until = -math.inf

    async def is_contradicted(
        self, compare_reply: Callable[[int], Awaitable[bool]], indices: Sequence[int]
    ) -> bool:
        """Return whether one of the members at `indices` has other data, and none has the same.

        A node that reaches only one member must keep working, so silence contradicts nothing.
        """
        loop, has_difference = asyncio.get_running_loop(), False

        async def confirm_reply(index: int) -> int:
            nonlocal has_difference
            delay_seconds = _RETRY_SECONDS
            while True:
                with contextlib.suppress(FutureRevisionError):
                    if await compare_reply(index):
                        return index
                    has_difference = True
                    raise UnavailableError(f"etcd member {index} has other data")
                await asyncio.sleep(delay_seconds)
                delay_seconds *= 2

        if loop.time() < self._suspended_until:
            return False
        indices = sorted(indices, key=lambda index: index != self._preferred_index)
        try:
            # The node's next heartbeat waits for this.
            async with asyncio.timeout(self._timeout_seconds / 4):
                self._preferred_index, *_ = await call_hedged(
                    confirm_reply, indices, hedge_seconds=self._timeout_seconds / 16
                )
            return False
        except TimeoutError:
            if not has_difference:
                self._suspended_until = loop.time() + self._timeout_seconds
        except UnavailableError:
            pass
        return has_difference
