"""Backups and archives in a bucket of SeaweedFS."""

import asyncio
import itertools
import random

import pytest

from rookfl.cluster.archive import DirectoryArchive
from rookfl.cluster.backup.directories import open_directory
from rookfl.cluster.backup.expiry import delete_backup, expire_absent_jobs, expire_blobs
from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.backup.job_set import back_up_jobs
from rookfl.cluster.backup.restore import IncompleteRestoreError, restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.cluster.directory import NODE_FILE
from rookfl.core.records.identifiers import BlobId
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.storage import objects
from rookfl.storage.objects import ObjectStore
from rookfl.system.errors import ClusterError, ObjectStoreError
from rookfl.tensors import compute_digest
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config
from testkit.operations import delete_job, run_command
from testkit.restores import replace_saved_job
from tests.integration.coordinator.blobs import publish_versions


async def test_commands_use_a_bucket(create_cluster, transport, s3_url, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    await publish_versions(job, 5)
    model = await job.operator.get_model(job.job_id, 5)
    await run_command(job, "job", "archive", job.job_id, s3_url, "--before=2")
    assert "saved up to version 5" in await run_command(job, "backup", "create", s3_url)
    await run_command(job, "audit", "archive", s3_url)
    await delete_job(job)

    assert "is paused" in await run_command(job, "backup", "restore", s3_url, job.job_id)
    assert "0 failed" in await run_command(job, "verify", job.job_id, f"--archive={s3_url}")
    await run_rookfl("backup", "fetch", s3_url, job.job_id, "--version=5", "--output=model")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"model": model}
    await run_rookfl("backup", "expire", s3_url, job.job_id, "--all")
    names = ObjectStore(s3_url).list_objects("")
    assert {name.split("/")[0] for name in names} == {"audit", "backup.lock"}


async def test_salvage_resumes_in_a_bucket_and_is_restored(
    create_cluster, transport, s3_url, s3_proxy
):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    earlier_backup = await back_up_job(job.operator, job.job_id, s3_url)
    digest = (await publish_versions(job, 2))[2].model_digest
    await asyncio.to_thread(job.cluster.stop)
    node_file = job.cluster.directory / job.cluster.coordinator_names[0] / NODE_FILE

    s3_proxy.select_fault = lambda method, path: (
        method == "PUT" and f"/{job.job_id}/1/" in path and "unavailable"
    )
    output = await run_rookfl("backup", "salvage", node_file, s3_url, expected_code=1)
    assert f"error: object store {s3_url}: cannot write blobs/" in output
    assert read_backup(s3_url, job.job_id) == earlier_backup

    s3_proxy.select_fault = lambda method, path: None
    assert "saved up to version 2" in await run_rookfl("backup", "salvage", node_file, s3_url)
    operator = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport).operator
    assert (await restore_job(operator, job.job_id, s3_url)).latest.model_digest == digest
    assert (await operator.verify_version(job.job_id, 2)).is_rederived


async def test_absent_bucket_is_not_an_empty_backup(create_job, s3_proxy):
    job, url = await create_job(1, 1), "s3://misspelled-bucket/backup"
    with pytest.raises(ObjectStoreError, match="NoSuchBucket"):
        await restore_job(job.operator, job.job_id, url)
    with pytest.raises(ObjectStoreError, match="NoSuchBucket"):
        await back_up_job(job.operator, job.job_id, url)
    with pytest.raises(ObjectStoreError, match="NoSuchBucket"):
        DirectoryArchive(url).read_blob(job.job_id, 0, "0" * 64)
    # SeaweedFS creates a bucket at its first write.
    assert {method for method, _ in s3_proxy.requests} == {"GET"}


async def test_wrong_bucket_or_credentials_are_named(create_job, s3_url, monkeypatch):
    job = await create_job(1, 1)
    with pytest.raises(ObjectStoreError, match=r"object store s3://absent-bucket: .*NoSuchBucket"):
        open_directory("s3://absent-bucket").has_directory("")
    with pytest.raises(FileNotFoundError, match=f"{s3_url}/{job.job_id}.json"):
        await restore_job(job.operator, job.job_id, s3_url)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    output = await run_command(job, "backup", "create", s3_url, expected_code=1)
    assert output.startswith(f"error: object store {s3_url}: ") and "403" in output


async def test_backup_that_is_interrupted_at_any_write_leaves_the_earlier_one(
    create_job, s3_url, s3_proxy, monkeypatch, tmp_path
):
    job = await create_job(1, 1)
    await back_up_job(job.operator, job.job_id, s3_url)
    await publish_versions(job, 1)
    store = ObjectStore(s3_url)

    def read_objects():
        names = store.list_objects("").keys() - {"backup.lock"}
        return {name: store.read_object(name).content for name in names}

    earlier_objects = read_objects()
    for attempt_count in itertools.count():
        written_paths = set()

        def fail_second_write(method, path, written_paths=written_paths):
            if method == "PUT" and not path.endswith(".lock"):
                written_paths.add(path)
                return len(written_paths) > 1 and "unavailable"
            return None

        s3_proxy.select_fault = fail_second_write
        with monkeypatch.context() as patch:
            patch.setattr(objects, "RETRY_SECONDS", 0)
            try:
                await back_up_job(job.operator, job.job_id, s3_url)
            except ObjectStoreError:
                assert earlier_objects.items() <= read_objects().items() and attempt_count < 20
                continue
        break
    assert attempt_count >= 3

    for name, content in read_objects().items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(content)
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path)
    assert (await job.operator.verify_version(job.job_id, 1)).is_rederived


async def test_cluster_keeps_what_is_not_read_back(create_job, s3_url, s3_proxy):
    job = await create_job(1, 1)
    await publish_versions(job, 5)
    s3_proxy.select_fault = lambda method, path: "?" not in path and "wrong_bytes"
    for arguments in (("job", "archive", job.job_id, "--before=2"), ("audit", "archive")):
        output = await run_command(job, *arguments, s3_url, expected_code=1)
        assert f"error: {s3_url}/" in output and "differs from what was just written" in output
    assert (await job.operator.get_job(job.job_id)).first_manifest_version == 0
    assert job.job_id in str(await job.operator.list_audit_entries(count=None))

    s3_proxy.select_fault = lambda method, path: None
    status = await job.operator.archive_manifests(job.job_id, 2, DirectoryArchive(s3_url))
    assert status.first_manifest_version == 2


async def test_restore_omits_nothing_because_of_the_store(
    create_job, s3_url, s3_proxy, monkeypatch
):
    job = await create_job(1, 1)
    digest = (await publish_versions(job, 1))[1].model_digest
    await back_up_job(job.operator, job.job_id, s3_url)
    await delete_job(job)
    for fault in ("unavailable", "no_route"):
        s3_proxy.select_fault = lambda method, path, fault=fault: path.endswith(digest) and fault
        with monkeypatch.context() as patch, pytest.raises(ObjectStoreError, match=digest):
            patch.setattr(objects, "RETRY_SECONDS", 0)
            await restore_job(job.operator, job.job_id, s3_url)

    faults = itertools.cycle(["wrong_bytes", None])
    s3_proxy.select_fault = lambda method, path: path.endswith(digest) and next(faults)
    assert (await restore_job(job.operator, job.job_id, s3_url)).latest.model_digest == digest


async def create_job_with_random_models(create_job, version_count):
    """SeaweedFS has the bytes of each returned model only in that version's objects."""
    job, models = await create_job(1, 1, {"a": [1, 2], "b": [random.random()]}), []
    await publish_versions(job, version_count)
    for version in range(version_count + 1):
        models.append(await job.operator.get_model(job.job_id, version))
    return job, models


async def test_periodic_backup_repairs_damage_and_writes_nothing_else(
    create_job, s3_url, s3_server, s3_proxy, monkeypatch
):
    monkeypatch.setattr(objects, "RETRY_SECONDS", 0)
    job, models = await create_job_with_random_models(create_job, 3)
    await back_up_job(job.operator, job.job_id, s3_url)
    # A listing has times in whole seconds. The job's file is then newer than every blob.
    await asyncio.sleep(1.1)
    await back_up_job(job.operator, job.job_id, s3_url)
    blob_ids = [BlobId(job.job_id, n, compute_digest(models[n])) for n in (1, 3)]
    for blob_id in blob_ids:
        s3_server.flip_bit(models[blob_id.version][-12:])
        assert open_directory(s3_url).read_blob(blob_id) is None
    s3_proxy.requests.clear()

    await back_up_job(job.operator, job.job_id, s3_url)
    written_paths = [p for method, p in s3_proxy.requests if method == "PUT" and "/blobs/" in p]
    assert len(written_paths) == len(blob_ids)
    assert list(map(open_directory(s3_url).read_blob, blob_ids)) == models[1::2]


async def test_restore_names_a_damaged_object(create_job, s3_url, s3_server, monkeypatch):
    monkeypatch.setattr(objects, "RETRY_SECONDS", 0)
    job, models = await create_job_with_random_models(create_job, 2)
    await back_up_job(job.operator, job.job_id, s3_url)
    await delete_job(job)
    s3_server.flip_bit(models[1][-12:])

    with pytest.raises(IncompleteRestoreError, match="without the model of version 1"):
        await restore_job(job.operator, job.job_id, s3_url)
    assert await job.operator.get_model(job.job_id, 2) == models[2]


async def test_404_of_a_gateway_deletes_no_archived_manifest(create_job, s3_url, s3_proxy):
    job, archive = await create_job(1, 1), DirectoryArchive(s3_url)
    await replace_saved_job(job, s3_url)
    await job.operator.archive_manifests(job.job_id, 2, archive)

    s3_proxy.select_fault = lambda method, path: f"/{job.job_id}/1/" in path and "no_route"
    with pytest.raises(ObjectStoreError, match="404"):
        delete_backup(s3_url, job.job_id)
    s3_proxy.select_fault = lambda method, path: None
    assert await job.operator.has_archived_manifest(job.job_id, 1, archive)


async def test_failing_object_costs_no_other_job(create_job, s3_url, s3_proxy, monkeypatch):
    monkeypatch.setattr(objects, "RETRY_SECONDS", 0)
    job, other = [await create_job(1, 1) for _ in range(2)]
    s3_proxy.select_fault = lambda method, path: f"{job.job_id}.json" in path and "unavailable"
    [saved], [error] = await back_up_jobs(job.operator, [job.job_id, other.job_id], s3_url)
    assert saved.job.job_id == other.job_id and job.job_id in error


async def test_sums_of_a_deleted_private_job_expire(create_job, s3_url):
    settings = {"privacy": PrivacyConfig(8, 1e-6, 3, 1), "max_example_count": 1, "clip_norm": 2.0}
    job = await create_job(1, 1, privacy_audit_seconds=1, **settings)
    blob_id = BlobId(job.job_id, 1, (await publish_versions(job, 1))[1].sum_digest)
    await back_up_job(job.operator, job.job_id, s3_url)
    await delete_job(job)
    await asyncio.sleep(1)

    assert expire_absent_jobs(s3_url, []) == []
    expire_blobs(s3_url, job.job_id, keep_models=True)
    assert open_directory(s3_url).read_blob(blob_id) is None
    assert (await restore_job(job.operator, job.job_id, s3_url)).state == "paused"


async def test_command_that_lost_its_lease_changes_nothing(create_job, s3_url):
    job, directory = await create_job(1, 1), open_directory(s3_url)
    saved, name = await back_up_job(job.operator, job.job_id, directory), f"{job.job_id}.json"
    with directory.hold_lock():
        ObjectStore(s3_url).write_object("backup.lock", b"released")
        with pytest.raises(ObjectStoreError, match="taken by another command"):
            directory.delete_files([name])
        with pytest.raises(ObjectStoreError, match="taken by another command"):
            directory.write_file(name, "{}")
    assert read_backup(s3_url, job.job_id) == saved

    await job.operator.pause_job(job.job_id)
    await back_up_job(job.operator, job.job_id, s3_url)
    with pytest.raises(ClusterError, match="changed by another command"):
        directory.write_file(name, "{}")
