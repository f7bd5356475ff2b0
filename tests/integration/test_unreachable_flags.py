"""Searches for flags while the only coordinator that may have a flagged model is down."""

import asyncio
import shutil

import pytest

from rookfl.tensors import decode_tensors
from testkit.jobs import Job, create_config
from tests.integration.test_flagged_copies import create_job_with_metadata
from tests.integration.test_isolation import list_version_directories
from tests.integration.test_regression_guard import run_rounds


@pytest.mark.parametrize("is_copy", [False, True])
async def test_withdrawal_skips_only_a_copy(create_cluster, transport, is_copy):
    cluster = create_cluster(coordinator_count=3, aggregator_count=2)

    async def create_job(cohort_size, quorum, model, **changes):
        job = Job(cluster, transport)
        await job.create(create_config(cohort_size, quorum, **changes), model)
        return job

    job, last = await create_job(2, 2, {"b": [1]}), await create_job(2, 2, {"b": [2]})
    flagged = await create_job_with_metadata(create_job, {"a": "b"}, control_variates=not is_copy)
    operator, sources = job.operator, [job, last]
    if is_copy:
        model = decode_tensors(await operator.get_model(flagged.job_id, 3))
        sources.insert(1, await create_job(2, 2, model))
    for source in sources:
        await operator.release_version(job.job_id, 0, source_job_id=source.job_id)
    await run_rounds(flagged, [9])
    follower = min(set(cluster.coordinator_names) - {(await operator.get_cluster()).leader})
    await asyncio.to_thread(cluster.stop_node, follower)
    for version in range(2, 6):
        for path in list_version_directories(flagged, version):
            shutil.rmtree(path, ignore_errors=True)
    status = await operator.withdraw_release(job.job_id, len(sources))
    assert status.releases[-1].model.job_id == job.job_id
