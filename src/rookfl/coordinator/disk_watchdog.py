"""Detects a data directory whose writes neither complete nor fail."""

import asyncio
import contextlib
import logging
from concurrent.futures import ThreadPoolExecutor

from rookfl.coordinator.leadership import measure_fsync_seconds
from rookfl.node.config import CoordinatorConfig

logger = logging.getLogger(__name__)

_INTERVAL_SECONDS = 1.0
# In multiples of node_timeout_seconds. An fsync can wait behind a large blob on a healthy disk.
_TIMEOUT_FACTOR = 5


class DiskWatchdog:
    def __init__(self, config: CoordinatorConfig) -> None:
        self.stall_reason: str | None = None
        self._config = config

    async def run(self) -> None:
        loop, directory = asyncio.get_running_loop(), self._config.data_directory
        timeout_seconds = _TIMEOUT_FACTOR * self._config.node_timeout_seconds
        # Blocked writes fill the default executor, and so does other work on a healthy disk.
        executor = ThreadPoolExecutor(1, thread_name_prefix="disk-watchdog")
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            probe = loop.run_in_executor(executor, measure_fsync_seconds, directory)
            await asyncio.wait([probe], timeout=timeout_seconds)
            if not probe.done():
                self.stall_reason = (
                    f"the disk of {self._config.name} has not completed a write to {directory} "
                    f"in {timeout_seconds:g} s"
                )
                logger.error("%s; the node is out of service until it does", self.stall_reason)
            # A write that fails blocks no thread, and its caller reports it.
            with contextlib.suppress(OSError):
                await probe
            self.stall_reason = None
