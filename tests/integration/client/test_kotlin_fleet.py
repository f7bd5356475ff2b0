"""200 Kotlin and 40 Python devices train one job over TLS, through killed clients and a node."""

import asyncio
import signal

import numpy as np
import pytest

from rookfl.client import HttpTransport
from rookfl.tensors import encode_tensors
from testkit.device_process import enroll_processes, read_events, start_device_process
from testkit.jobs import Job, create_config
from testkit.secure_conformance import check_step, create_secure_config
from tests.integration.client.conformance_device import train_model
from tests.programs import build_kotlin_client

KOTLIN_DEVICE_COUNT = 200
DEVICE_COUNT = 240
VERSION_COUNT = 3


@pytest.fixture
def command():
    return [*build_kotlin_client(), "-Xmx512m", "rookfl.TestDeviceKt"]


async def run_python_device(device):
    for _ in range(VERSION_COUNT):
        await device.join_round()
        result = await device.client.complete_assignment(device.assignment, train_model)
        assert result.outcome == "accepted"
        yield result.receipt.update_id


@pytest.mark.parametrize("is_secure", [False, True])
async def test_mixed_fleet_counts_every_device_once_per_version(
    command, create_cluster, tmp_path, is_secure
):
    cluster = create_cluster(use_tls=True, use_key_holders=is_secure)
    expected = np.linspace(-1, 1, 5000, dtype=np.float32)
    # The quorum is the whole cohort, so one lost update prevents a version.
    settings = {"max_version": VERSION_COUNT, "upload_encoding": "int8"}
    config = create_config(DEVICE_COUNT, DEVICE_COUNT, **settings)
    if is_secure:
        config = create_secure_config(DEVICE_COUNT, 3, 24, max_version=VERSION_COUNT)
    accepted_ids = []

    async def collect_python_ids(device):
        accepted_ids.extend([update_id async for update_id in run_python_device(device)])

    async def collect_kotlin_ids(process, last_event=None):
        events = await read_events(process, last_event)
        names = {event["event"] for event in events}
        assert names <= {"waiting", "training", "accepted", "job_finished"}, events
        accepted_ids.extend(event["update_id"] for event in events if event["event"] == "accepted")

    async with HttpTransport(cluster.ca_file) as transport:
        job = Job(cluster, transport)
        await job.create(config, encode_tensors({"w": expected}))
        tokens = ",".join(device.token for device in job.devices[:KOTLIN_DEVICE_COUNT])
        variables = {}
        if is_secure:
            tokens, variables = enroll_processes(cluster, KOTLIN_DEVICE_COUNT)
        arguments = command, job.job_id, cluster.device_urls, tokens, tmp_path, (), variables
        async with asyncio.TaskGroup() as tasks:
            for device in job.devices[KOTLIN_DEVICE_COUNT:]:
                tasks.create_task(collect_python_ids(device))
            # The first kill is in round 1's training, and the second among round 2's uploads.
            for event_name, event_count in [("training", 100), ("accepted", 250)]:
                async with start_device_process(*arguments, ca_file=str(cluster.ca_file)) as jvm:
                    for _ in range(event_count):
                        await collect_kotlin_ids(jvm, event_name)
            async with start_device_process(*arguments, ca_file=str(cluster.ca_file)) as jvm:
                await collect_kotlin_ids(jvm, "accepted")
                name = cluster.aggregator_names[0]
                await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
                await collect_kotlin_ids(jvm)
                assert await jvm.wait() == 0

        counted_ids = set()
        for version in range(1, VERSION_COUNT + 1):
            values = await job.wait_for_values(version)
            if is_secure:
                check_step(values, {"w": expected})
                expected = np.array(values["w"])
            else:
                expected = (1 + expected) / 2
                np.testing.assert_allclose(values["w"], expected, rtol=0, atol=0.002)
            entries = (await job.operator.get_manifest(job.job_id, version)).updates
            assert len({entry.pseudonym for entry in entries}) == len(entries) == DEVICE_COUNT
            counted_ids |= {entry.update_id for entry in entries}
    assert len(counted_ids) == VERSION_COUNT * DEVICE_COUNT
    assert DEVICE_COUNT < len(accepted_ids) == len(set(accepted_ids) & counted_ids)
    assert not list(tmp_path.rglob("update.*"))
