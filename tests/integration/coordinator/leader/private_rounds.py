"""A small private job and its rounds."""

import asyncio
import itertools

from rookfl.core.settings.privacy import PrivacyConfig
from testkit.jobs import WAIT_TIMEOUT_SECONDS, Device, create_config

SIZE = 5000
MODEL = {"w": [0] * SIZE}
UPDATE = {"w": [1] * SIZE}


def create_private_config(round_count, min_separation=None, **changes):
    privacy = PrivacyConfig(5, 1e-8, round_count, min_separation)
    return create_config(3, 2, privacy=privacy, clip_norm=2.0, max_example_count=1, **changes)


async def open_round(job, device_ids):
    """Check in all of `device_ids`, and return the three that are invited."""
    devices = {device_id: Device(job, device_id) for device_id in device_ids}
    tasks = [asyncio.create_task(device.join_round()) for device in devices.values()]
    try:
        for task in itertools.islice(asyncio.as_completed(tasks, timeout=WAIT_TIMEOUT_SECONDS), 3):
            await task
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    invited = {name: device for name, device in devices.items() if device.assignment}
    job.devices = list(invited.values())
    return set(invited)


async def publish_round(job, device_ids, version):
    invited = await open_round(job, device_ids)
    await job.report_updates(*[(UPDATE, 1)] * 3)
    await job.wait_for_values(version)
    return invited
