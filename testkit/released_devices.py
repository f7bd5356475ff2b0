"""Devices that fit a matrix until they are killed, using only what earlier releases document.

Usage: released_devices.py CLUSTER_DIRECTORY JOB_ID DEVICE_COUNT. Prints one line per receipt.
"""

import asyncio
import contextlib
import sys
from pathlib import Path

import numpy as np

from rookfl import client as sdk
from rookfl.cluster.local import LocalCluster

TARGET = np.arange(32, dtype=np.float32).reshape(8, 4) / 32


def train(model, settings):
    weight = model["weight"]
    return sdk.TrainingResult({"weight": weight + 0.1 * (TARGET - weight)}, 4)


async def run_device(cluster, job_id, index):
    device_id, options = f"device-{index}", {"locale": ("en-US", "de-DE")[index % 2]}
    token = sdk.issue_device_token(cluster.device_key, device_id)
    # Release 0.3.0 has no key holders.
    if getattr(cluster, "key_holder_names", None):
        from rookfl.auth.enrollment import issue_enrolled_token

        directory, keys = cluster.directory / "devices" / device_id, cluster.key_holder_public_keys
        options["secure"] = secure = sdk.open_secure_device(directory, holder_keys=keys)
        token = issue_enrolled_token(cluster.enrollment_key, device_id, secure.public_key)
    async with sdk.HttpTransport() as transport:
        client = sdk.AsyncDeviceClient(cluster.device_urls, job_id, token, transport, **options)
        while True:
            with contextlib.suppress(sdk.RetryableError):
                result = await client.run_round(train)
                if result.receipt:
                    # One write per line, so that SIGKILL cannot leave a partial one.
                    line = f"{result.assignment.round_id} {result.receipt.update_id}\n"
                    print(line, end="", flush=True)


async def run_devices(directory, job_id, device_count):
    cluster = LocalCluster(Path(directory))
    await asyncio.gather(*(run_device(cluster, job_id, i) for i in range(int(device_count))))


if __name__ == "__main__":
    asyncio.run(run_devices(*sys.argv[1:]))
