"""Each coordinator's blob directory converges to the published history."""

import pytest

from rookfl.core.config import AverageConfig
from rookfl.protocol.errors import RefusalError
from testkit.jobs import Job, create_config
from tests.integration.coordinator.blobs import get_job_directory, publish_versions, wait_for_blobs


async def test_corrupt_and_deleted_blobs_are_repaired_without_a_read(create_cluster, transport):
    # On the shared cluster, the scrub would first read the blobs of every earlier test.
    job = Job(create_cluster(), transport)
    await job.create(create_config(1, 1))
    records = await publish_versions(job, 2)
    await wait_for_blobs(job, [record.digests for record in records])

    first, second, _ = (get_job_directory(job, name) for name in job.cluster.coordinator_names)
    for directory in (first, second):
        (directory / "1" / records[1].model_digest).write_bytes(b"corrupt")
    (first / "0" / f"{records[0].manifest_digest}.gz").unlink()

    await wait_for_blobs(job, [record.digests for record in records])
    assert (await job.operator.verify_version(job.job_id, 1)).is_rederived


async def test_old_sums_are_pruned_and_models_are_kept(create_job):
    job = await create_job(1, 1, verifiable_version_count=2, optimizer=AverageConfig(momentum=0.5))
    records = await publish_versions(job, 6)

    await wait_for_blobs(
        job, [r.digests if r.version >= 4 else r.permanent_digests for r in records]
    )
    results = [await job.operator.verify_version(job.job_id, version) for version in range(1, 7)]
    assert [result.is_rederived for result in results] == [False] * 4 + [True] * 2
    with pytest.raises(RefusalError, match="pruned"):
        await job.operator.get_blob(job.job_id, 1, records[1].sum_digest)
