"""Runs the optimizer steps of large models in a worker process (journal/worker-process.md)."""

import asyncio
import contextlib
import gc
from collections.abc import Awaitable, Callable
from functools import partial

from rookfl.core.versions.model_step import compile_optimizers
from rookfl.core.versions.publication import Publication
from rookfl.system.process.worker import WorkerProcess

# Each step uses up to eight threads (journal/many-jobs-at-once.md).
_MAX_CONCURRENT_STEP_COUNT = 2
# A step then starts in any case, so that the long ones of other jobs cannot block it.
_MAX_STEP_WAIT_SECONDS = 10.0
# A worker costs about two CPU seconds and 200 MB, which a few small steps do not repay.
_WORKER_START_BYTES = 32 * 2**20


class StepRunner:
    """Without a call of `worker.run`, every step runs in a thread of this process."""

    def __init__(self) -> None:
        self.worker = WorkerProcess(_load_kernels)
        self._derived_byte_count = 0
        self._slots = asyncio.Semaphore(_MAX_CONCURRENT_STEP_COUNT)

    async def run_step(
        self, create_step: Callable[[], Awaitable[Callable[[], Publication]]]
    ) -> Publication:
        """Call `create_step` only after the wait, because a step holds its large inputs."""
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_MAX_STEP_WAIT_SECONDS):
                    await self._slots.acquire()
                    stack.callback(self._slots.release)
            publication = await self.worker.call_function(partial(_run_step, await create_step()))
        self._derived_byte_count += sum(map(len, publication.blobs.values()))
        if self._derived_byte_count >= _WORKER_START_BYTES:
            self.worker.request_start()
        return publication


async def _load_kernels() -> None:
    compile_optimizers()
    gc.freeze()


async def _run_step(derive: Callable[[], Publication]) -> Publication:
    return await asyncio.to_thread(derive)
