import asyncio
import random

import pytest

from rookfl.aggregator.timeouts import SharedTimeout, create_hold_limit
from rookfl.protocol.errors import UnavailableError
from tests.state_machine.virtual_loop import VirtualLoop


def run_with_virtual_clock(coroutine):
    with asyncio.Runner(loop_factory=lambda: VirtualLoop(random.Random(0))) as runner:
        return runner.run(coroutine)


async def measure_wait(shared_timeout, start_seconds, wait_seconds):
    """Return the time spent within `shared_timeout`, and whether it expired."""
    await asyncio.sleep(start_seconds)
    loop, has_expired = asyncio.get_running_loop(), False
    started_at = loop.time()
    try:
        with shared_timeout:
            await asyncio.sleep(wait_seconds)
    except TimeoutError:
        has_expired = True
    elapsed_seconds = loop.time() - started_at
    # No cancellation may follow the exit.
    await asyncio.sleep(100)
    assert asyncio.current_task().cancelling() == 0
    return elapsed_seconds, has_expired


def test_each_task_has_its_own_deadline():
    rng = random.Random(1)
    waits = [(rng.uniform(0, 500), rng.uniform(0, 16)) for _ in range(200)]

    async def measure_waits():
        timeout = SharedTimeout(8)
        return await asyncio.gather(*(measure_wait(timeout, *wait) for wait in waits))

    expected = [(pytest.approx(min(seconds, 8)), seconds > 8) for _, seconds in waits]
    assert run_with_virtual_clock(measure_waits()) == expected


@pytest.mark.parametrize("cancel_seconds", [1, 8])
def test_cancellation_is_not_reported_as_a_timeout(cancel_seconds):
    async def cancel_wait():
        task = asyncio.create_task(measure_wait(SharedTimeout(8), 0, 100))
        asyncio.get_running_loop().call_later(cancel_seconds, task.cancel)
        await asyncio.wait([task], timeout=9)
        return task.cancelled()

    assert run_with_virtual_clock(cancel_wait())


def test_hold_limit_raises_a_retryable_error():
    async def wait_forever():
        with create_hold_limit():
            await asyncio.Future()

    with pytest.raises(UnavailableError, match="no definite answer within 8"):
        run_with_virtual_clock(wait_forever())
