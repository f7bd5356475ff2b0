"""Runs the Kotlin device program, and lists its files."""

import pytest

from rookfl.tensors import encode_tensors
from testkit.conformance import MODEL
from testkit.device_process import read_events, start_device_process
from tests.programs import build_kotlin_client

CONTENT = encode_tensors(MODEL)


@pytest.fixture
def start_device(tmp_path):
    """Starts the job's first device. Its heap is limited to four times an 8 MB model."""
    command = [*build_kotlin_client(), "-Xmx32m", "-XX:TieredStopAtLevel=1", "rookfl.TestDeviceKt"]

    def start_kotlin_device(job, proxy=None, **options):
        urls = proxy.urls if proxy else job.cluster.device_urls
        token = job.devices[0].token
        return start_device_process(command, job.job_id, urls, token, tmp_path, **options)

    return start_kotlin_device


@pytest.fixture
def run_device(start_device):
    async def run_until_exit(*arguments, **options):
        async with start_device(*arguments, **options) as process:
            return [event for event in await read_events(process) if event["event"] != "waiting"]

    return run_until_exit


def list_names(events):
    return [event["event"] for event in events]


def list_sizes(directory, pattern):
    return [file.stat().st_size for file in directory.rglob(pattern)]
