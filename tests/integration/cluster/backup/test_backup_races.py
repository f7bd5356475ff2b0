"""A backup or restore that exits with 0 is complete, whatever happened while it ran."""

import asyncio
import shutil
from functools import partial

import pytest
from typer.testing import CliRunner

from rookfl.cli.backup import app
from rookfl.client import OperatorClient
from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.backup.job_set import back_up_jobs
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.core.records.releases import list_pinned_models
from rookfl.protocol.errors import RefusalError
from rookfl.system.errors import ClusterError
from testkit.jobs import Job, create_config
from testkit.operations import delete_job
from tests.integration.coordinator.blobs import get_job_directory, publish_versions


@pytest.fixture
async def job(create_cluster, transport):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport, "a-source")
    await job.create(create_config(1, 1))
    return job


async def test_backup_saves_the_models_of_releases_made_meanwhile(job, tmp_path, monkeypatch):
    releasing_job, new_job = (Job(job.cluster, job.transport, name) for name in ("b", "c"))
    await releasing_job.create(create_config(1, 1))
    loop, get_backup = asyncio.get_running_loop(), OperatorClient.get_backup

    async def release_new_versions():
        await publish_versions(job, 1)
        await job.operator.release_version("b", 1, source_job_id=job.job_id, skip_gate=True)
        await new_job.create(create_config(1, 1))
        await job.operator.release_version("b", 0, source_job_id="c", skip_gate=True)

    async def get_backup_after_releases(client, job_id):
        if job_id == "b":
            await asyncio.wrap_future(
                asyncio.run_coroutine_threadsafe(release_new_versions(), loop)
            )
        return await get_backup(client, job_id)

    monkeypatch.setattr(OperatorClient, "get_backup", get_backup_after_releases)
    arguments = ["create", str(tmp_path), f"--cluster={job.cluster.directory}"]
    result = await asyncio.to_thread(CliRunner().invoke, app, arguments, catch_exceptions=False)

    assert result.exit_code == 0
    models = [release.model for release in read_backup(tmp_path, "b").job.releases]
    assert [(model.job_id, model.version) for model in models] == [(job.job_id, 1), ("c", 0)]
    for model in models:
        assert read_backup(tmp_path, model.job_id).backup.versions[-1].model_digest == model.digest


def run_before_first_download(operator, change):
    async def get_blob_after_change(*arguments):
        del operator.get_blob
        await change()
        return await operator.get_blob(*arguments)

    operator.get_blob = get_blob_after_change


async def test_job_that_is_created_again_meanwhile_is_not_saved_as_pruned(create_job, tmp_path):
    job = await create_job(1, 1)
    await publish_versions(job, 2)
    get_blob = job.operator.get_blob

    async def get_blob_of_new_job(job_id, version, digest):
        if version == 1:
            del job.operator.get_blob
            await delete_job(job)
            await job.create(create_config(1, 1))
        return await get_blob(job_id, version, digest)

    job.operator.get_blob = get_blob_of_new_job
    with pytest.raises(ClusterError, match="deleted and created again"):
        await back_up_job(job.operator, job.job_id, tmp_path)
    assert not list(tmp_path.glob("*.json"))


@pytest.mark.parametrize("is_pruned", [False, True])
async def test_saved_releases_have_their_files_despite_a_withdrawal(
    create_job, tmp_path, is_pruned
):
    job = await create_job(1, 1)
    await publish_versions(job, 6)
    operator, artifacts = job.operator, {} if is_pruned else {"words": b"words"}
    await operator.release_version(job.job_id, 2, skip_gate=True)
    await operator.release_version(job.job_id, 1, skip_gate=True, artifacts=artifacts)

    async def withdraw_release():
        await operator.withdraw_release(job.job_id, 2)
        await operator.prune_job(job.job_id, 2 * is_pruned)

    run_before_first_download(operator, withdraw_release)
    saved = await back_up_job(operator, job.job_id, tmp_path)
    await delete_job(job)
    status = await restore_job(
        operator, job.job_id, tmp_path, served_release=saved.job.releases[-1].number
    )
    assert (saved.missing_blobs, status.releases[-1].model.version) == ([], 2)


async def test_restore_whose_uploads_are_lost_is_refused(
    job, create_cluster, tmp_path, monkeypatch
):
    await publish_versions(job, 2)
    await back_up_job(job.operator, job.job_id, tmp_path)
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    restored = Job(cluster, job.transport, job.job_id)
    operator, commit_restore = restored.operator, restored.operator.restore_job

    async def commit_after_loss(*arguments):
        shutil.rmtree(get_job_directory(restored, cluster.coordinator_names[0]) / "1")
        return await commit_restore(*arguments)

    monkeypatch.setattr(operator, "restore_job", commit_after_loss)
    with pytest.raises(RefusalError, match="lost an uploaded blob of version 1"):
        await restore_job(operator, job.job_id, tmp_path)
    monkeypatch.undo()
    await restore_job(operator, job.job_id, tmp_path)
    assert (await operator.verify_version(job.job_id, 1)).is_rederived


@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_backup_saves_the_pin_of_every_saved_release(
    create_job, tmp_path, monkeypatch, is_withdrawn
):
    source, job = [await create_job(1, 1) for _ in range(2)]
    operator, job_ids = job.operator, [source.job_id, job.job_id]
    change = partial(
        operator.release_version, job.job_id, 0, source_job_id=source.job_id, skip_gate=True
    )
    if is_withdrawn:
        await change()
        change, job_ids = partial(operator.withdraw_release, job.job_id, 1), job_ids[::-1]
    changes, get_backup = {job_ids[1]: change}, operator.get_backup

    async def get_backup_after_change(job_id):
        if job_id in changes:
            await changes.pop(job_id)()
        return await get_backup(job_id)

    monkeypatch.setattr(operator, "get_backup", get_backup_after_change)
    _, errors = await back_up_jobs(operator, job_ids, tmp_path)

    models = list_pinned_models(read_backup(tmp_path, job.job_id).job.releases)
    pins = read_backup(tmp_path, source.job_id).job.release_pins
    assert errors == []
    assert (len(models), pins) == ((0, {}) if is_withdrawn else (1, {job.job_id: (0,)}))
