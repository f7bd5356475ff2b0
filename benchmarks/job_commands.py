"""Times each operator command through the SDK and the CLI, for small and large models.

python -m benchmarks.job_commands
"""

import asyncio
import json
import statistics
import subprocess
import sys
import time

import numpy as np

from rookfl.client import HttpTransport
from rookfl.core.config import JobConfig
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator, start_cluster

MODEL_SIZES = {"50 KB": 50_000, "8 MB": 2**23, "128 MB": 2**27}
REPEAT_COUNT = 3
IDLE_JOB_COUNT = 100


def list_commands(client, job_id, model_file):
    """Return each command's SDK call and CLI arguments."""
    return {
        "create": (
            lambda: client.create_job(job_id, JobConfig(), model_file.read_bytes()),
            ["--model", model_file, "--job-id", job_id],
        ),
        "status": (lambda: client.get_job(job_id), [job_id]),
        "pause": (lambda: client.pause_job(job_id), [job_id]),
        "update": (
            lambda: client.update_config(job_id, {"deadline_seconds": 60}),
            [job_id, "--set", "deadline_seconds=60"],
        ),
        "fetch": (
            lambda: client.get_model(job_id, 0),
            [job_id, "--output", model_file.with_suffix(".fetched")],
        ),
        "rollback": (lambda: client.roll_back_job(job_id, 0), [job_id, "--to", "0"]),
        "pin": (lambda: client.pin_version(job_id, 0), [job_id, "--version", "0"]),
        "stop": (lambda: client.stop_job(job_id), [job_id]),
        "delete": (lambda: client.delete_job(job_id), [job_id]),
    }


async def time_commands(client, cluster, model_file, prefix):
    """Return the median and worst milliseconds of each command and interface."""
    samples = {}
    for index in range(REPEAT_COUNT):
        for interface in ("sdk", "cli"):
            commands = list_commands(client, f"{prefix}-{interface}-{index}", model_file)
            for name, (call, arguments) in commands.items():
                started_at = time.perf_counter()
                if interface == "sdk":
                    await call()
                else:
                    command = [sys.executable, "-m", "rookfl", "job", name, *arguments]
                    command += ["--cluster", cluster.directory]
                    await asyncio.to_thread(subprocess.check_output, command)
                elapsed = 1000 * (time.perf_counter() - started_at)
                samples.setdefault(f"{name} {interface}", []).append(elapsed)
    return {key: [round(statistics.median(ms)), round(max(ms))] for key, ms in samples.items()}


async def run_benchmark(cluster):
    results = {}
    model_file = cluster.directory / "model.safetensors"

    def write_model(size):
        values = np.random.default_rng(size).standard_normal(size // 4, np.float32)
        model_file.write_bytes(encode_tensors({"w": values}))

    async with HttpTransport() as transport:
        client = create_operator(cluster, transport)
        for label, size in MODEL_SIZES.items():
            write_model(size)
            results[label] = await time_commands(client, cluster, model_file, f"size{size}")
        write_model(MODEL_SIZES["50 KB"])
        for index in range(len(await client.list_jobs()), IDLE_JOB_COUNT):
            await client.create_job(f"idle-{index}", JobConfig(), model_file.read_bytes())
        label = f"50 KB beside {IDLE_JOB_COUNT} jobs"
        results[label] = await time_commands(client, cluster, model_file, "crowded")
    return results


if __name__ == "__main__":
    with start_cluster(aggregator_count=3) as local:
        print(json.dumps(asyncio.run(run_benchmark(local))))
