"""Runs one round with default learning settings. It imports only rookfl's own dependencies."""

import asyncio
import json
import sys
from pathlib import Path

import numpy as np

from rookfl.client import (
    DeviceClient,
    HttpTransport,
    OperatorClient,
    TrainingResult,
    issue_device_token,
)
from rookfl.cluster.local import LocalCluster
from rookfl.protocol.job_config import convert_job_config
from rookfl.tensors import decode_tensors, encode_tensors

SETTINGS = {
    "cohort_size": 1,
    "quorum": 1,
    "check_in_period_seconds": 0,
    "selection_window_seconds": 0.1,
}
# The quantized copy exceeds 1 MiB, so the aggregator sends it from a memory file.
MODEL = {"w": np.zeros((2**15, 64), np.float32)}


def train_device(cluster):
    token = issue_device_token(cluster.device_key, "phone")
    with DeviceClient(cluster.device_urls, "job", token, ca_file=cluster.ca_file) as client:
        return client.run_round(lambda model, _: TrainingResult({"w": model["w"] + 0.01}, 1))


async def run_round(cluster):
    async with HttpTransport(cluster.ca_file) as transport:
        operator = OperatorClient(cluster.operator_urls, cluster.operator_token, transport)
        await operator.create_job("job", convert_job_config(SETTINGS), encode_tensors(MODEL))
        # A blocking call inside a running event loop, as in a notebook.
        outcome = train_device(cluster).outcome
        await operator.wait_for_version("job", 1, 300)
        model = decode_tensors(await operator.get_model("job", 1))
        return {
            "outcome": outcome,
            "is_rederived": (await operator.verify_version("job", 1)).is_rederived,
            "has_increased": bool(model["w"].mean() > 0),
        }


if __name__ == "__main__":
    scheme = sys.argv[1]
    options = {
        "coordinator_count": 1,
        "aggregator_count": 2,
        "domain_count": 2,
        "use_tls": scheme == "https",
    }
    with LocalCluster.create(Path(scheme), **options) as local_cluster:
        print(json.dumps(asyncio.run(run_round(local_cluster))))
