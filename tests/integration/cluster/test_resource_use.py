"""A cluster's memory, descriptors and keys do not grow with the rounds or the uploaded bytes."""

import asyncio

import numpy as np
import psutil
import pytest

from rookfl.tensors import encode_tensors
from testkit.jobs import Device, Job, create_config
from testkit.waiting import wait_until

UPDATE_SIZE = 2**20
BODY = encode_tensors({"w": np.ones(UPDATE_SIZE // 4, np.float32) / 1024})


def measure_usage(cluster):
    """Return the resident bytes and the open descriptors of all nodes, without etcd."""
    processes = list(map(psutil.Process, cluster.get_process_ids().values()))
    return sum(p.memory_info().rss for p in processes), sum(p.num_fds() for p in processes)


async def run_round(job, update_count):
    devices = await job.open_round()
    limit = asyncio.Semaphore(20)

    async def upload_update(device):
        async with limit:
            await device.client.upload_update(device.assignment, BODY, 1)

    await asyncio.gather(
        *map(upload_update, devices[:update_count]),
        *(device.abort_update() for device in devices[update_count:]),
    )
    return (await job.wait_for_round_end())[1]


@pytest.mark.timeout(1800)
async def test_memory_is_flat_over_200_rounds_and_one_large_round(create_cluster, transport):
    cluster = create_cluster()
    job = Job(cluster, transport)
    config = create_config(20, 20, selection_window_seconds=0.01, verifiable_version_count=1)
    await job.create(config, BODY)
    for round_id in range(1, 201):
        ended = await run_round(job, 19 if round_id % 5 == 0 else 20)
        assert ended.phase == ("abandoned" if round_id % 5 == 0 else "published")
        if round_id == 20:
            initial_bytes, initial_descriptor_count = measure_usage(cluster)
    final_bytes, final_descriptor_count = measure_usage(cluster)
    # The rounds upload 3,600 MiB. Keeping one model per round on one node would take 180 MiB.
    assert final_bytes - initial_bytes < 150 * UPDATE_SIZE
    assert final_descriptor_count - initial_descriptor_count < 100

    await job.operator.update_config(job.job_id, {"cohort_size": 200, "max_cohort_size": 200})
    job.devices += [Device(job, f"added-{index}") for index in range(180)]
    assert (await run_round(job, 200)).update_count == 200
    assert measure_usage(cluster)[0] - final_bytes < 100 * UPDATE_SIZE
    # A coordinator outside the storing majority writes the last version after its publication.
    await wait_until(lambda: not list(cluster.directory.glob("**/.temporary/*")))
