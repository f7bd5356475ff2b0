"""Finds an etcd member that commits sooner than the current one (journal/etcd-requests.md)."""

import asyncio
from collections.abc import Awaitable, Callable

MIN_GAIN_SECONDS = 0.02
# A change of the member costs a scan of the state, and one slow probe must not cause it.
_TRIAL_COUNT = 3


async def choose_member(
    measure_latency: Callable[[int], Awaitable[float]], current_index: int, member_count: int
) -> int:
    """Return `current_index`, unless another member is faster in every trial.

    Each probe is a Raft entry, and all nodes probe after a failover. So a member that has lost a
    trial is not probed again.
    """
    indices = [index for index in range(member_count) if index != current_index]
    for _ in range(_TRIAL_COUNT):
        own_seconds, *seconds = await asyncio.gather(
            *map(measure_latency, [current_index, *indices])
        )
        indices = [
            index
            for latency_seconds, index in sorted(zip(seconds, indices, strict=True))
            if latency_seconds < own_seconds - MIN_GAIN_SECONDS
        ]
        if not indices:
            return current_index
    return indices[0]
