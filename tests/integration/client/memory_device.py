"""Runs rounds, and prints each one's outcome and the peak of the allocated bytes."""

import asyncio
import json
import os
import sys
import tracemalloc

from rookfl.client import DeviceClient, HttpTransport, TrainingResult, open_secure_device
from rookfl.client.persistent import PersistentDevice

OPTIONS = json.loads(os.environ["ROOKFL_OPTIONS"])
TOKEN, DIRECTORY = os.environ["ROOKFL_TOKEN"], os.environ["ROOKFL_STORAGE"]


def train_model(model, settings):
    for tensor in model.values():
        tensor[::2] *= 0.999
    return TrainingResult(model, 1)


def print_result(result):
    print(json.dumps({"event": result.outcome, "peak_size": tracemalloc.get_traced_memory()[1]}))


async def get_token(is_refresh):
    return TOKEN


async def run_persistent_device():
    async with HttpTransport() as transport:
        device = PersistentDevice(urls, job_id, get_token, DIRECTORY, transport, secure=secure)
        for _ in range(OPTIONS["round_count"]):
            print_result((await device.run_round(train_model)).round_result)


job_id, *urls = sys.argv[1:]
secure = open_secure_device(DIRECTORY, holder_keys=None)
tracemalloc.start()
if OPTIONS["is_persistent"]:
    asyncio.run(run_persistent_device())
else:
    with DeviceClient(urls, job_id, TOKEN, secure=secure) as client:
        for _ in range(OPTIONS["round_count"]):
            print_result(client.run_round(train_model))
