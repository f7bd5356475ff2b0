"""Restores into a cluster that lacks aggregators, disk space or another job."""

import asyncio
import secrets
import shutil

import pytest
from msgspec import structs

from rookfl.client import TrainingResult
from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job, write_backup
from rookfl.core.rounds.guard import flag_versions
from rookfl.protocol.errors import RefusalError
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.records import decode_job, encode_record
from rookfl.system.errors import ClusterError
from rookfl.tensors import compute_digest
from testkit.jobs import Job, create_config, decode_values
from testkit.operations import delete_job, run_command
from testkit.regressions import assert_flagged, create_trained_job, report_regression
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until
from tests.integration.cluster.backup.cyclic_jobs import restore_first_of_cyclic_jobs
from tests.integration.coordinator.blobs import get_job_directory, publish_versions
from tests.integration.coordinator.leader import private_rounds
from tests.unit.cluster.version_history import create_history


async def test_first_resume_after_a_restore_accepts_no_regression(create_job, tmp_path):
    job = await create_trained_job(create_job)
    await job.operator.update_config(job.job_id, {"regression_guard": "alert"})
    assert (await report_regression(job)).state == "running"
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path)

    status = await job.operator.resume_job(job.job_id)
    assert status.state == "running" and status.regression
    await assert_flagged(job, 2, 5, status.latest.version)


async def back_up_private_job(cluster, transport, directory):
    job = Job(cluster, transport)
    await job.create(
        private_rounds.create_private_config(4, min_separation=3), private_rounds.MODEL
    )
    await back_up_job(job.operator, job.job_id, directory)
    await delete_job(job)
    return job


async def copy_backup(job, source, target, cluster_key_id):
    async def fetch_blob(blob_id):
        return BlobStore(source / "blobs").read_blob(blob_id)

    backup = structs.replace(read_backup(source, job.job_id).backup, cluster_key_id=cluster_key_id)
    await write_backup(backup, fetch_blob, target, is_live=True)


async def test_private_job_is_not_restored_before_the_cluster_key_is_known(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    job = await back_up_private_job(cluster, transport, tmp_path / "backup")
    # A backup that is made while the key is unknown keeps the saved key ID.
    await copy_backup(job, tmp_path / "backup", tmp_path / "backup", None)
    for node_name in cluster.aggregator_names:
        await asyncio.to_thread(cluster.stop_node, node_name)
        await job.operator.remove_node(node_name)
    arguments = job.operator, job.job_id, tmp_path / "backup"
    with pytest.raises(RefusalError, match="start the aggregators"):
        await restore_job(*arguments)

    for node_name in cluster.aggregator_names:
        await asyncio.to_thread(cluster.start_node, node_name)
    await asyncio.to_thread(cluster.wait_until_ready)
    assert (await restore_job(*arguments)).state == "paused"


async def test_backup_of_another_cluster_keeps_a_private_job_that_can_continue(
    cluster, create_cluster, transport, tmp_path
):
    directory = tmp_path / "backup"
    job = await back_up_private_job(cluster, transport, directory)
    other_operator = Job(
        create_cluster(coordinator_count=1, aggregator_count=2), transport
    ).operator
    assert (await restore_job(other_operator, job.job_id, directory)).state == "stopped"
    with pytest.raises(ClusterError, match="another cluster has restored it as stopped"):
        await back_up_job(other_operator, job.job_id, directory)

    assert (await restore_job(job.operator, job.job_id, directory)).state == "paused"
    await job.operator.stop_job(job.job_id)
    assert (await back_up_job(job.operator, job.job_id, directory)).job.state == "stopped"


async def test_restore_undoes_no_prune_without_disk_space(create_job, tmp_path, monkeypatch):
    job = await create_job(1, 1)
    await publish_versions(job, 6)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await job.operator.prune_job(job.job_id, 3)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    upload_blob = job.operator.restore_blob

    async def report_small_disk(*arguments):
        reply = await upload_blob(*arguments)
        assert reply.available_disk_bytes > 2**20
        return structs.replace(reply, available_disk_bytes=1000)

    monkeypatch.setattr(job.operator, "restore_blob", report_small_disk)
    status = await restore_job(job.operator, job.job_id, tmp_path, added_pins=[1])
    assert (status.first_model_version, status.kept_versions) == (3, (1,))
    assert decode_values(await job.operator.get_model(job.job_id, 1))["b"] == [11]


async def test_delete_discards_the_uploads_of_an_interrupted_restore(cluster, transport):
    job, content = Job(cluster, transport), secrets.token_bytes(64)
    await job.operator.restore_blob(job.job_id, 3, compute_digest(content), content)
    directories = [get_job_directory(job, name) for name in cluster.coordinator_names]
    assert any(directory.exists() for directory in directories)
    await run_command(job, "job", "delete", job.job_id)
    await wait_until(lambda: not any(directory.exists() for directory in directories))
    assert "no job" in await run_command(job, "job", "delete", job.job_id, expected_code=1)


@pytest.mark.parametrize("job_count", [2, 3])
async def test_jobs_that_release_each_other_are_restored(create_job, tmp_path, job_count):
    jobs = [await create_job(1, 1, {"b": [index]}) for index in range(job_count)]
    for index, job in enumerate(jobs):
        await job.operator.release_version(
            job.job_id, 0, source_job_id=jobs[index - 1].job_id, skip_gate=True
        )
    for job in jobs:
        await back_up_job(job.operator, job.job_id, tmp_path)
    for job in jobs:
        await job.operator.withdraw_release(job.job_id, 1)
    for job in jobs:
        await delete_job(job)

    for index, job in enumerate(jobs):
        output = await run_command(
            job, "backup", "restore", tmp_path, job.job_id, "--serve-release=1"
        )
        assert (f"Restore job {jobs[-1].job_id} next" in output) == (index == 0)
        await run_command(job, "job", "status", job.job_id)
    for index, job in enumerate(jobs):
        client = job.devices[0].client
        content = await client.download_model((await client.get_release()).model)
        assert decode_values(content) == {"b": [(index - 1) % job_count]}


async def test_cyclic_release_of_a_version_without_its_manifest_is_refused(create_job, tmp_path):
    job, source = [await create_job(1, 1) for _ in range(2)]
    records = await publish_versions(source, 1)
    await job.operator.release_version(job.job_id, 1, source_job_id=source.job_id, skip_gate=True)
    await job.operator.release_version(source.job_id, 0, source_job_id=job.job_id, skip_gate=True)
    for item in (job, source):
        await back_up_job(job.operator, item.job_id, tmp_path)
    for item in (job, source):
        await job.operator.withdraw_release(item.job_id, 1)
    for item in (job, source):
        await delete_job(item)
    [path] = (tmp_path / "blobs" / source.job_id).glob(f"*/{records[1].manifest_digest}*")
    path.write_bytes(b"damaged")

    with pytest.raises(RefusalError, match="whose model the cluster lacks"):
        await restore_job(job.operator, job.job_id, tmp_path, served_release=1)


async def assert_withdrawal_serves_own_model(job):
    number = (await job.operator.get_job(job.job_id)).releases[-1].number
    await job.operator.withdraw_release(job.job_id, number)
    client = job.devices[0].client
    content = await client.download_model((await client.get_release()).model)
    assert decode_values(content)["b"] == [9]


async def test_withdrawal_between_cyclic_restores_skips_the_absent_job(create_job, tmp_path):
    job, source = await restore_first_of_cyclic_jobs(create_job, tmp_path)
    await assert_withdrawal_serves_own_model(job)
    await restore_job(job.operator, source.job_id, tmp_path, served_release=1)


async def test_new_job_cannot_take_the_id_of_an_absent_source(create_job, tmp_path):
    _, source = await restore_first_of_cyclic_jobs(create_job, tmp_path)
    with pytest.raises(RefusalError, match="restore that job, or use another job ID"):
        await source.create(create_config(1, 1))


async def test_source_is_not_restored_without_a_served_model(create_job, tmp_path):
    job, source = await restore_first_of_cyclic_jobs(create_job, tmp_path)
    arguments = job.operator, source.job_id, tmp_path / "old"
    with pytest.raises(RefusalError, match="whose model this restore lacks"):
        await restore_job(*arguments)

    other = await create_job(1, 1, {"a": [0, 0], "b": [0]})
    await job.operator.release_version(job.job_id, 0, source_job_id=other.job_id, skip_gate=True)
    await restore_job(*arguments)
    await assert_withdrawal_serves_own_model(job)


async def test_restore_keeps_the_candidate_of_a_recent_comparison(create_job, tmp_path):
    job = await create_job(2, 1, min_metric_group_size=2)
    await publish_versions(job, 5)
    operator, job_id = job.operator, job.job_id
    await operator.pause_job(job_id)
    await operator.start_evaluation(job_id, 1, 0)
    policy = {"recent_version_count": 4, "versions_per_doubling": 0}
    await operator.update_config(job_id, {"retention": policy})

    def score_model(model, settings):
        return TrainingResult(model, 1, metrics={"loss": 20 - float(model["b"][0])})

    await asyncio.gather(*(device.client.run_round(score_model) for device in job.devices))
    await operator.wait_for_evaluation(job_id, 1)
    await back_up_job(operator, job_id, tmp_path)
    await delete_job(job)
    await restore_job(operator, job_id, tmp_path)
    await operator.resume_job(job_id)
    status = await operator.release_version(job_id, 1, evaluation_id=1)
    assert status.releases[-1].model.version == 1


async def test_withdrawal_of_a_missing_release_serves_no_flagged_model(create_job, tmp_path):
    job, source = await create_trained_job(create_job), await create_job(1, 1, {"b": [-1]})
    operator, job_id = job.operator, job.job_id
    for version in (1, 2):
        await operator.release_version(job_id, version, skip_gate=True)
    await operator.release_version(job_id, 0, source_job_id=source.job_id, skip_gate=True)
    await report_regression(job)
    await back_up_job(operator, job_id, tmp_path)
    for number in (3, 4):
        await operator.withdraw_release(job_id, number)
    for item in (job, source):
        await delete_job(item)
    status = await restore_job(
        operator, job_id, tmp_path, withdraw_missing_releases=True, served_release=3
    )
    assert status.releases[-1].model.version == 1


async def test_release_that_a_withdrawal_has_skipped_prevents_no_deletion(create_job):
    source, job = await create_trained_job(create_job), await create_job(1, 1, {"b": [-1]})
    await job.operator.release_version(job.job_id, 2, source_job_id=source.job_id, skip_gate=True)
    await job.operator.release_version(job.job_id, 0, skip_gate=True)
    await report_regression(source)
    assert (await job.operator.withdraw_release(job.job_id, 2)).releases[-1].model is None
    await delete_job(source)


async def test_lost_page_of_another_job_prevents_no_restore(create_cluster, transport, tmp_path):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    source, job, missing = (Job(cluster, transport, name) for name in ("job", "saved", "missing"))
    backup, blobs = create_history(create_config(1, 1), version_count=120)
    record = encode_record(flag_versions(decode_job(backup.job_record), 5, 6))

    async def fetch_blob(blob_id):
        return blobs[blob_id.version][blob_id.digest]

    operator = job.operator
    await write_backup(structs.replace(backup, job_record=record), fetch_blob, tmp_path)
    await restore_job(operator, "job", tmp_path)
    await job.create(create_config(1, 1), {"a": [2, 2]})
    await missing.create(create_config(1, 1), {"a": [3, 3]})
    for source_id in ("job", "saved", "missing"):
        await operator.release_version("saved", 0, source_job_id=source_id, skip_gate=True)
    await back_up_job(operator, "saved", tmp_path)
    directory = get_job_directory(source, *cluster.coordinator_names)

    async def delete_saved_job():
        while (release := (await operator.get_job("saved")).releases[-1]).model:
            await operator.withdraw_release("saved", release.number)
        await delete_job(job)

    async def restore_releases():
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            status = await restore_job(
                operator, "saved", tmp_path, withdraw_missing_releases=True, served_release=3
            )
        return [r.model and r.model.job_id for r in status.releases if not r.is_withdrawn]

    await delete_saved_job()
    await delete_job(missing)
    (directory / "pages").rename(tmp_path / "pages")
    assert await restore_releases() == ["job", "saved", "saved"]

    shutil.copytree(tmp_path / "pages", directory / "pages", dirs_exist_ok=True)
    await delete_saved_job()
    shutil.rmtree(directory / "pages")
    # The ID of its blob identifies a model whose record cannot be rebuilt.
    [manifest_path] = directory.glob(f"*/{backup.versions[50].manifest_digest}*")
    manifest_path.unlink()
    assert await restore_releases() == ["job", "saved", "saved"]
