"""What other jobs may do to the models and devices of a job whose record cannot be decoded."""

import asyncio
import contextlib

import pytest

from rookfl.core.config import TargetingConfig
from rookfl.protocol.errors import RefusalError
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from testkit.jobs import create_config
from testkit.operations import connect_store
from testkit.waiting import poll_until
from tests.integration.cluster.backup.cyclic_jobs import restore_first_of_cyclic_jobs
from tests.integration.cluster_state import check_reason_is_reported
from tests.integration.node.observation import scrape_samples, sum_samples


@contextlib.asynccontextmanager
async def damage_job_record(job):
    key = records.JOB_PREFIX + job.job_id
    await job.operator.pause_job(job.job_id)
    async with connect_store(job.cluster) as store:
        content = await store.read_value(key)
        await store.transact(Transaction(key, puts={key: b"undecodable"}))
        try:
            await check_reason_is_reported(job, "cannot be decoded")
            yield
        finally:
            await store.transact(Transaction(key, puts={key: content}))
            labels = {"job_id": job.job_id, "state": "blocked"}
            await poll_until(
                lambda: scrape_samples(job.cluster, job.transport, job.cluster.operator_urls),
                lambda samples: sum_samples(samples, "rookfl_job_state", **labels) == 0,
            )


async def test_new_job_cannot_take_the_id_of_the_source_of_an_unreadable_job(create_job, tmp_path):
    job, source = await restore_first_of_cyclic_jobs(create_job, tmp_path)
    async with damage_job_record(job):
        with pytest.raises(RefusalError, match="must check every job"):
            await source.create(create_config(1, 1))


async def test_device_of_an_unreadable_job_does_not_train_its_entry_job(create_job):
    entry = await create_job(1, 1)
    routed = await create_job(1, 1, targeting=TargetingConfig(entry_job=entry.job_id))
    async with damage_job_record(routed):
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(entry.open_round(), 20)
        assert entry.devices[0].assignment is None
