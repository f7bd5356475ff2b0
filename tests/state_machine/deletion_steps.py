"""The devices and commands of the schedules that delete jobs."""

import asyncio
import contextlib

import numpy as np

from rookfl.protocol.errors import RefusalError, RetryableError
from tests.state_machine.devices import PARAMETER_COUNT, Device

MODEL = {"weights": np.zeros(PARAMETER_COUNT, np.float32)}


async def run_device(environment, history, device_id):
    while True:
        with contextlib.suppress(RefusalError):
            await Device(environment, history, device_id).run()
        await asyncio.sleep(0.3)


async def run_command(environment, component, name, *arguments):
    if name in ("release_version", "extend_rollout", "withdraw_release"):
        arguments = *arguments, "operator"
    while True:
        host = environment.rng.choice(environment.get_hosts("coordinator"))
        if host.service and not host.process.is_killed:
            task = host.process.spawn(getattr(getattr(host.service, component), name)(*arguments))
            await asyncio.wait([task], timeout=10)
            if not task.cancel():
                with contextlib.suppress(RetryableError):
                    return task.result()
        await asyncio.sleep(0.3)
