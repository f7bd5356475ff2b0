"""`job delete`, backups that outlive deletions, and the secrets of private jobs."""

import asyncio
import shutil
import signal

import msgspec
import pytest

from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.protocol.errors import RefusalError
from rookfl.storage.state.records import decode_job
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config, decode_values, encode_values, send_request
from testkit.operations import delete_job, run_command
from testkit.waiting import wait_until
from tests.integration.coordinator.blobs import (
    get_job_directory,
    publish_versions,
    wait_for_blobs,
)
from tests.integration.coordinator.leader import private_rounds
from tests.integration.operators import list_etcd_keys
from tests.unit.storage.format_1_job import FIXTURE_DIRECTORY, JOB_RECORD


async def test_recreated_job_shares_nothing_with_the_deleted_one(create_cluster, transport):
    cluster = create_cluster(aggregator_count=2)
    job, neighbor = Job(cluster, transport), Job(cluster, transport)
    neighbor.job_id = f"{job.job_id}-2"
    for item in (job, neighbor):
        await item.create(create_config(1, 1))
    records = await publish_versions(job, 2)
    await wait_for_blobs(job, [record.digests for record in records])
    [old_device] = await job.open_round()
    with pytest.raises(RefusalError, match="stop it first"):
        await job.operator.delete_job(job.job_id)
    await job.operator.stop_job(job.job_id)

    async def send_deletion():
        url, headers = f"{cluster.operator_urls[1]}/v1/jobs/{job.job_id}", {"Idempotency-Key": "k"}
        return await send_request(transport, "DELETE", url, cluster.operator_token, headers)

    stale_name, *names = cluster.coordinator_names
    await asyncio.to_thread(cluster.stop_node, stale_name, signal.SIGKILL)
    assert (await send_deletion()).status == 200
    await wait_until(lambda: not any(get_job_directory(job, name).exists() for name in names))
    assert [status.job_id for status in await job.operator.list_jobs()] == [neighbor.job_id]
    for prefix in ("versions", "invitations", "gates", "state/shards"):
        assert await list_etcd_keys(cluster, f"{prefix}/{job.job_id}/") == []
    assert "no job" in await run_command(job, "job", "delete", job.job_id, expected_code=1)

    # Version 0 has the same digests as before.
    await job.create(create_config(1, 1))
    [device] = await job.open_round()
    assert device.assignment.round_id > old_device.assignment.round_id
    reply = await old_device.send_upload(encode_values({"a": [9, 9], "b": [9]}))
    assert reply.json["code"] == "invalid_ticket"
    await job.report_updates(({"a": [0, 0], "b": [5]}, 1))
    assert (await job.wait_for_values(1))["b"] == [15]
    latest = (await job.operator.stop_job(job.job_id)).latest
    assert (await send_deletion()).status == 200

    await asyncio.to_thread(cluster.start)
    old_directory = get_job_directory(job, stale_name)
    assert not old_directory.exists()
    stored_digests = {path.stem for path in old_directory.with_suffix(".1").glob("*/*")}
    assert stored_digests == {*records[0].digests, *latest.digests}
    assert (await job.operator.get_job(job.job_id)).latest == latest
    assert await neighbor.operator.get_model(neighbor.job_id, 0)
    await run_command(job, "job", "delete", job.job_id)
    await wait_until(lambda: not old_directory.with_suffix(".1").exists())


async def test_deletion_is_not_audited_for_the_jobs_that_it_unpins(create_job):
    job, *sources = [await create_job(1, 1) for _ in range(5)]
    for source in sources:
        options = {"source_job_id": source.job_id, "percentage": 1, "skip_gate": True}
        await publish_versions(source, 1)
        await job.operator.release_version(job.job_id, 1, **options)
        status = await job.operator.release_version(job.job_id, 0, skip_gate=True)
    await job.operator.withdraw_release(job.job_id, status.releases[-1].number)
    await delete_job(job)
    for item in (job, *sources):
        actions = [entry.action for entry in await job.operator.list_audit_entries(item.job_id)]
        assert actions.count("job.delete") == (item is job)


async def test_backup_undoes_a_prune_until_it_is_expired(create_job, tmp_path):
    job, directory = await create_job(1, 1), tmp_path / "backup"
    await publish_versions(job, 6)
    await back_up_job(job.operator, job.job_id, directory)
    await job.operator.prune_job(job.job_id, 3)
    await back_up_job(job.operator, job.job_id, directory)

    await delete_job(job)
    assert (await restore_job(job.operator, job.job_id, directory)).first_model_version == 0
    assert (await job.wait_for_values(1))["b"] == [11]

    model_file = tmp_path / "model.safetensors"
    fetch = "backup", "fetch", directory, job.job_id, "--version=1", f"--output={model_file}"
    await run_rookfl("backup", "expire", directory, job.job_id, "--keep-models")
    await run_rookfl(*fetch)
    assert decode_values(model_file.read_bytes())["b"] == [11]
    await run_rookfl("backup", "expire", directory, job.job_id, "--before=2")
    assert "no intact model" in await run_rookfl(*fetch, expected_code=1)
    await delete_job(job)
    assert (await restore_job(job.operator, job.job_id, directory)).first_model_version == 2
    results = [await job.operator.verify_version(job.job_id, version) for version in (2, 4)]
    assert [result.is_rederived for result in results] == [False, True]
    await run_rookfl("backup", "expire", directory, job.job_id, "--all")
    assert list(directory.rglob(f"{job.job_id}*")) == []


async def test_restored_private_job_continues_only_if_no_version_was_lost(
    cluster, transport, tmp_path
):
    job = Job(cluster, transport)
    await job.create(
        private_rounds.create_private_config(4, min_separation=3), private_rounds.MODEL
    )
    await private_rounds.publish_round(job, "abc", 1)
    await back_up_job(job.operator, job.job_id, tmp_path)

    await delete_job(job)
    assert (await restore_job(job.operator, job.job_id, tmp_path)).state == "paused"
    version = (await job.operator.resume_job(job.job_id)).latest.version
    assert await private_rounds.publish_round(job, "abcdef", version + 1) == set("def")
    assert await private_rounds.publish_round(job, "abcghi", version + 2) == set("ghi")

    await back_up_job(job.operator, job.job_id, tmp_path)
    await private_rounds.publish_round(job, "abc", version + 3)
    await delete_job(job)
    assert (await restore_job(job.operator, job.job_id, tmp_path)).state == "stopped"


async def test_finished_private_job_erases_its_sums_and_noise(cluster, transport, tmp_path):
    job = Job(cluster, transport)
    config = private_rounds.create_private_config(2, min_separation=2, max_version=1)
    await job.create(config, private_rounds.MODEL)
    await private_rounds.publish_round(job, "abc", 1)
    initial, first = [await job.operator.get_version(job.job_id, version) for version in (0, 1)]

    def list_noised_digests(record):
        return [*record.permanent_digests, record.optimizer_digest]

    await job.operator.update_config(job.job_id, {"privacy_audit_seconds": 0})
    await wait_for_blobs(
        job, [initial.digests, [*list_noised_digests(first), first.privacy_digest]]
    )

    await job.operator.update_config(job.job_id, {"max_version": None})
    assert await private_rounds.open_round(job, "abcdef") == set("def")
    await job.report_updates(*[(private_rounds.UPDATE, 1)] * 3)
    second = await job.operator.wait_for_version(job.job_id, 2)
    await wait_for_blobs(job, [initial.digests, *map(list_noised_digests, (first, second))])

    await job.operator.roll_back_job(job.job_id, 1)
    assert len((await back_up_job(job.operator, job.job_id, tmp_path)).backup.versions) == 4
    await job.operator.delete_job(job.job_id)
    await restore_job(job.operator, job.job_id, tmp_path)
    results = [await job.operator.verify_version(job.job_id, version) for version in (1, 2, 3)]
    assert [result.is_rederived for result in results] == [False, False, True]


async def test_backup_of_format_1_is_restored(cluster, transport, tmp_path):
    job = Job(cluster, transport)
    job.job_id, versions = "job", decode_job(JOB_RECORD).recent_versions
    shutil.copytree(FIXTURE_DIRECTORY / "blobs", tmp_path / "blobs")
    backup = {"job_record": JOB_RECORD, "versions": versions}
    backup_file = {"format_version": 1, "backup": backup, "missing_blobs": []}
    (tmp_path / "job.json").write_bytes(msgspec.json.encode(backup_file))

    status = await restore_job(job.operator, "job", tmp_path)
    assert (await job.operator.verify_version("job", 2)).is_rederived
    stored_versions = (await job.operator.get_backup("job")).versions
    assert stored_versions == [*versions, status.latest]
    await delete_job(job)
