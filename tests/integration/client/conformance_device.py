"""The Python SDK as a device program of the conformance contract (clients/README.md)."""

import os
import sys
from pathlib import Path

from rookfl.client import DeviceClient, RefusalError, TrainingResult, open_secure_device


def train_model(model, settings):
    for tensor in model.values():
        if tensor.dtype.kind == "f":
            tensor += (1 - tensor) / 2
    return TrainingResult(model, example_count=10)


if __name__ == "__main__":
    job_id, *urls = sys.argv[1:]
    other_job_ids = filter(None, os.environ.get("ROOKFL_OTHER_JOB_IDS", "").split(","))
    other_jobs = dict.fromkeys(other_job_ids, train_model)
    secure = None
    if key := os.environ.get("ROOKFL_DEVICE_KEY"):
        directory = Path(os.environ["ROOKFL_STORAGE"])
        (directory / "secure.key").write_bytes(bytes.fromhex(key))
        holder_keys = os.environ["ROOKFL_HOLDER_KEYS"].split(",")
        secure = open_secure_device(directory, holder_keys=holder_keys)
    with DeviceClient(urls, job_id, os.environ["ROOKFL_TOKEN"], secure=secure) as client:
        try:
            while True:
                client.run_round(train_model, other_jobs)
        except RefusalError as error:
            if error.code != "job_finished":
                raise
