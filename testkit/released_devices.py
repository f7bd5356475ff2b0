"""Devices that fit a matrix until they are killed, using only what release 0.3.0 documents.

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
    token = sdk.issue_device_token(cluster.device_key, f"device-{index}")
    async with sdk.HttpTransport() as transport:
        locale = ("en-US", "de-DE")[index % 2]
        client = sdk.AsyncDeviceClient(cluster.device_urls, job_id, token, transport, locale=locale)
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
