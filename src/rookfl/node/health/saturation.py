"""Reports whether this node is short of cores."""

import asyncio
import os
import time
from collections.abc import Callable

from rookfl.core.placement.traffic import BUSY_CPU_UTILIZATION
from rookfl.storage.state.local_status import LocalStatus
from rookfl.system.host_counters import read_busy_seconds

# It spans the bursts and the pauses of a round.
_INTERVAL_SECONDS = 8.0


async def report_saturation(status: LocalStatus, read_cpu_seconds: Callable[[], float]) -> None:
    """The event loop limits an aggregator, and the optimizer's threads limit a coordinator."""

    def read_seconds() -> tuple[float, float, float]:
        return time.monotonic(), read_busy_seconds(), read_cpu_seconds()

    while True:
        before = read_seconds()
        await asyncio.sleep(_INTERVAL_SECONDS)
        elapsed, loop, process = (b - a for a, b in zip(before, read_seconds(), strict=True))
        busy_seconds = max(loop, process / len(os.sched_getaffinity(0)))
        status.is_saturated = busy_seconds > BUSY_CPU_UTILIZATION * elapsed
