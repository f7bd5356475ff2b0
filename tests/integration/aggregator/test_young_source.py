"""A model of one step from zero equals the next honest delta, also in a job that copies it."""

import numpy as np
import pytest

from rookfl.client import RefusalError
from rookfl.cluster.archive import DirectoryArchive
from rookfl.core.config import SourceConfig
from testkit.jobs import Device, Job, create_config
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until
from tests.integration.coordinator.blobs import get_job_directory

DELTA = {"w": np.linspace(0.01, 0.02, 300, dtype=np.float32)}


async def test_job_inherits_the_age_of_a_young_source(create_job):
    source = await create_job(1, 1, {"w": np.zeros(300, np.float32)})
    await source.open_round()
    await source.report_updates((DELTA, 1))
    await source.wait_for_values(1)
    job = Job(source.cluster, source.transport)
    config = create_config(1, 1, source=SourceConfig(source.job_id, 1))
    await job.operator.create_job(job.job_id, config)
    job.devices = [Device(job, "device")]
    assert (await job.operator.get_manifest(job.job_id, 0)).model_age == 1
    (device,) = await job.open_round()
    with pytest.raises(RefusalError, match="holds trained weights"):
        await device.upload_values(DELTA, 1)
    await job.wait_for_round_end()
    await job.open_round()
    await job.report_updates((DELTA, 1))
    assert (await job.wait_for_values(1))["w"] == pytest.approx(2 * DELTA["w"], rel=1e-5)


@pytest.mark.parametrize("version", [1, 3])
async def test_job_starts_from_a_version_whose_manifest_is_archived(create_job, tmp_path, version):
    source = await create_job(1, 1, {"a": [0, 0], "b": [0]})
    for number in range(1, version + 5):
        if number == version - 1:
            await source.operator.roll_back_job(source.job_id, 0)
        else:
            await source.open_round()
            await source.report_updates(({"a": [number, 0], "b": [1]}, 1))
        await source.operator.wait_for_version(source.job_id, number, WAIT_TIMEOUT_SECONDS)
    await source.operator.archive_manifests(source.job_id, version + 1, DirectoryArchive(tmp_path))
    for name in source.cluster.coordinator_names:
        directory = get_job_directory(source, name) / str(version)
        await wait_until(lambda directory=directory: not any(directory.glob("*.gz")))
    job = Job(source.cluster, source.transport)
    config = create_config(1, 1, source=SourceConfig(source.job_id, version))
    await job.operator.create_job(job.job_id, config)
    assert (await job.operator.get_manifest(job.job_id, 0)).model_age == 1


async def train_round(job, delta):
    (device,) = await job.open_round()
    await job.report_updates((delta, 1))
    version = device.assignment.model.version + 1
    await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_archived", [False, True])
async def test_rollback_and_source_have_the_age_of_their_version(create_job, tmp_path, is_archived):
    """The step to version 3 is large beside version 0, and those to versions 1 and 5 are small."""
    source = await create_job(1, 1, DELTA)
    operator, large_step = source.operator, np.resize([0.02, -0.02], 300)
    for index, factor in enumerate([0.001, 1, 0.002]):
        if index:
            await operator.roll_back_job(source.job_id, 0)
        await train_round(source, {"w": factor * large_step})
    for _ in range(2):
        await train_round(source, {"w": 0.002 * large_step})
    if is_archived:
        await operator.archive_manifests(source.job_id, 4, DirectoryArchive(tmp_path))
    job = Job(source.cluster, source.transport)
    config = create_config(1, 1, source=SourceConfig(source.job_id, 3))
    await operator.create_job(job.job_id, config)
    assert (await operator.get_manifest(job.job_id, 0)).model_age == 1
    for version, restored_version, expected_age in [(8, 1, None), (9, 3, 1)]:
        await operator.roll_back_job(source.job_id, restored_version)
        assert (await operator.get_manifest(source.job_id, version)).model_age == expected_age
        assert (await operator.verify_version(source.job_id, version)).is_rederived
