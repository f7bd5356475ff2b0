"""A restarted cluster carries on from its directories."""

import asyncio
import signal

import pytest

from rookfl.core.config import AdamConfig, AverageConfig
from rookfl.core.records.rounds import Phase
from testkit.jobs import Job, create_config, list_update_ids

OPTIMIZERS = [AverageConfig(momentum=0.9), AdamConfig()]
# The mean delta of round r is (2 r + 3 * 6 r) / 4 = 5 r.
UPDATES = {r: [({"w": [2 * r]}, 1), ({"w": [6 * r]}, 3)] for r in range(1, 5)}


async def create_jobs(cluster, transport):
    jobs = [Job(cluster, transport) for _ in OPTIMIZERS]
    for job, optimizer in zip(jobs, OPTIMIZERS, strict=True):
        await job.create(create_config(2, 2, optimizer=optimizer), {"w": [0]})
    return jobs


async def publish_versions(jobs, versions):
    for version in versions:
        for job in jobs:
            await job.open_round()
            await job.report_updates(*UPDATES[version])
            await job.wait_for_values(version)


async def assert_same_as_uninterrupted_run(jobs):
    reference_jobs = await create_jobs(jobs[0].cluster, jobs[0].transport)
    await publish_versions(reference_jobs, [1, 2, 3, 4])
    for job, reference_job in zip(jobs, reference_jobs, strict=True):
        for version in range(5):
            model = await job.operator.get_model(job.job_id, version)
            assert model == await job.operator.get_model(reference_job.job_id, version)
    # The velocities are 5, 0.9 * 5 + 10, 0.9 * 14.5 + 15 and 0.9 * 28.05 + 20.
    assert (await jobs[0].wait_for_values(4))["w"] == pytest.approx([5 + 14.5 + 28.05 + 45.245])


async def test_whole_cluster_restarts_during_a_round(create_cluster, transport):
    cluster = create_cluster()
    jobs = await create_jobs(cluster, transport)
    await publish_versions(jobs, [1, 2])
    for job in jobs:
        device, _ = await job.open_round()
        await device.upload_values({"w": [90]})

    await asyncio.to_thread(cluster.stop)
    await asyncio.to_thread(cluster.start)

    for job in jobs:
        # The accepted update was only in the aggregators' memory, so its round cannot publish.
        status, ended_round = await job.wait_for_round_end()
        assert (ended_round.phase, status.latest.version) == (Phase.ABANDONED, 2)
    await publish_versions(jobs, [3, 4])
    await assert_same_as_uninterrupted_run(jobs)


async def test_round_survives_killing_every_coordinator(create_cluster, transport):
    cluster = create_cluster()
    jobs = await create_jobs(cluster, transport)
    await publish_versions(jobs, [1, 2])
    first_receipts = []
    for job in jobs:
        device, _ = await job.open_round()
        first_receipts.append(await device.upload_values(*UPDATES[3][0]))

    for name in cluster.coordinator_names:
        await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    await asyncio.to_thread(cluster.start)

    for job, receipt in zip(jobs, first_receipts, strict=True):
        device, other_device = job.devices
        assert await device.upload_values(*UPDATES[3][0], receipt.update_id) == receipt
        other_receipt = await other_device.upload_values(*UPDATES[3][1])
        await job.wait_for_values(3)
        assert await job.get_update_ids(3) == list_update_ids([receipt, other_receipt])
    await publish_versions(jobs, [4])
    await assert_same_as_uninterrupted_run(jobs)
