"""Confirms a member's reply with a majority, because etcd's database has no checksums."""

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
        self._preferred_indices: set[int] = set()
        # Until that time, a reply needs only as many confirmations as preceded the last timeout.
        self._suspended_until, self._reachable_count = -math.inf, 0

    async def is_contradicted(
        self, compare_reply: Callable[[int], Awaitable[bool]], indices: Sequence[int]
    ) -> bool:
        """Return whether a member at `indices` has other data, and no majority has the same.

        A node that reaches only one member must keep working, so silence contradicts nothing.
        """
        loop, agreeing, differing = asyncio.get_running_loop(), set[int](), set[int]()

        async def confirm_reply(index: int) -> int:
            delay_seconds = _RETRY_SECONDS
            while True:
                with contextlib.suppress(FutureRevisionError):
                    if await compare_reply(index):
                        return index
                    differing.add(index)
                    raise UnavailableError(f"etcd member {index} has other data")
                await asyncio.sleep(delay_seconds)
                delay_seconds *= 2

        required_count = majority_count = (len(indices) + 1) // 2
        if loop.time() < self._suspended_until:
            required_count = min(required_count, self._reachable_count)
        indices = sorted(indices, key=lambda index: index not in self._preferred_indices)
        try:
            # The node's next heartbeat waits for this.
            async with asyncio.timeout(self._timeout_seconds / 4):
                while len(agreeing) < required_count:
                    remaining = [index for index in indices if index not in agreeing | differing]
                    hedge_seconds = self._timeout_seconds / 16
                    agreeing.update(
                        await call_hedged(confirm_reply, remaining, hedge_seconds=hedge_seconds)
                    )
        except TimeoutError:
            if not differing:
                self._suspended_until = loop.time() + self._timeout_seconds
                self._reachable_count = len(agreeing)
        except UnavailableError:
            pass
        self._preferred_indices = agreeing or self._preferred_indices
        return bool(differing) and len(agreeing) < majority_count
