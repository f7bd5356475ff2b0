"""A coordinator's worker process runs the large steps, and no fault of it changes a version."""

import contextlib
import re

import numpy as np
import psutil

from rookfl.cluster.local import LOG_FILE
from testkit.jobs import Job, create_config
from testkit.waiting import wait_until

NAME = "coordinator-0"
# Its blobs start the worker after one or two versions.
VALUE_COUNT = 2**21


def list_worker_ids(cluster):
    text = (cluster.directory / NAME / LOG_FILE).read_text()
    return list(map(int, re.findall(r"the worker process has started, with ID (\d+)", text)))


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


async def test_versions_survive_each_fault_of_the_worker(create_cluster, transport):
    cluster = create_cluster(coordinator_count=1)
    job, ones = Job(cluster, transport), np.ones(VALUE_COUNT, np.float32)
    await job.create(create_config(1, 1), {"w": ones})

    async def publish_version(version):
        await job.open_round()
        await job.report_updates(({"w": ones / 4096}, 1))
        values = await job.wait_for_values(version)
        np.testing.assert_allclose(values["w"], 1 + version / 4096, 1e-5)

    async def wait_for_worker(index):
        await wait_until(lambda: len(list_worker_ids(cluster)) > index)
        return psutil.Process(list_worker_ids(cluster)[-1])

    assert not any("run_worker" in str(child.cmdline()) for child in get_node(cluster).children())
    await publish_version(1)
    await publish_version(2)
    worker = await wait_for_worker(0)
    initial_size = worker.memory_info().rss
    await publish_version(3)
    assert worker.memory_info().rss > initial_size + 8 * VALUE_COUNT

    worker.suspend()
    await publish_version(4)
    await wait_until(lambda: not is_running(worker))

    # A stopped worker cannot notice that its channel has closed.
    (worker := await wait_for_worker(1)).suspend()
    get_node(cluster).kill()
    await wait_until(lambda: not is_running(worker))


def get_node(cluster):
    return psutil.Process(cluster.get_process_ids()[NAME])
