"""Devices that wait for a cohort."""

import asyncio
import contextlib

from msgspec import structs

from rookfl.protocol.device import CheckIn
from rookfl.protocol.errors import RetryableError
from tests.state_machine.round_steps import (
    JOB_ID,
)
from tests.state_machine.schedule import CONFIG

WAITING_CONFIG = structs.replace(CONFIG, selection_timeout_seconds=30, deadline_seconds=200)


async def check_in_repeatedly(environment, index):
    while True:
        await asyncio.sleep(0.3)
        with contextlib.suppress(RetryableError):
            check_ins = environment.get_hosts("aggregator")[0].service.check_ins
            await check_ins.check_in(JOB_ID, str(index), CheckIn())


def start_devices(environment, indices):
    return [asyncio.create_task(check_in_repeatedly(environment, index)) for index in indices]
