"""Backups that hold more than the cluster does: long histories, pruned models and archives."""

import asyncio
import shutil
import signal

import aiohttp
import msgspec
import pytest
from msgspec import structs

from rookfl.cluster.archive import DirectoryArchive
from rookfl.cluster.backup.expiry import expire_blobs
from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job, write_backup
from rookfl.cluster.directory import NODE_FILE
from rookfl.core.config import RetentionConfig
from rookfl.protocol.administration import Restore
from rookfl.protocol.errors import RefusalError
from rookfl.storage.blobs import PAGES_VERSION, BlobStore
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.records import JOB_PREFIX, decode_job, encode_record
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config, decode_values
from testkit.operations import delete_job, run_command
from tests.integration.coordinator.blobs import get_job_directory, publish_versions
from tests.integration.coordinator.leader import private_rounds
from tests.integration.operators import list_etcd_keys
from tests.unit.cluster.version_history import create_history


async def test_long_history_is_restored_without_entering_etcd(create_cluster, transport, tmp_path):
    job = Job(create_cluster(aggregator_count=2), transport)
    backup, blobs = create_history(create_config(1, 1), version_count=12_001)
    record = decode_job(backup.job_record)
    record = structs.replace(record, first_model_version=11_990, first_manifest_version=11_990)
    backup = structs.replace(backup, job_record=encode_record(record))

    async def fetch_blob(blob_id):
        return blobs[blob_id.version][blob_id.digest]

    await write_backup(backup, fetch_blob, tmp_path)
    for page in ([], {}, backup.versions[:99]):
        with pytest.raises(RefusalError, match="the page is invalid"):
            await job.operator.restore_page("job", msgspec.json.encode(page))
    last_page = structs.replace(backup, versions=backup.versions[-1:])
    with pytest.raises(RefusalError, match="is not stored"):
        await job.operator.restore_job("job", Restore(last_page, "1" * 32, ["0" * 64] * 120))

    await restore_job(job.operator, "job", tmp_path)
    assert len(await list_etcd_keys(job.cluster, "versions/")) == 120 + 2
    assert (await job.operator.get_backup("job")).versions[:-1] == backup.versions
    assert (await job.operator.verify_version("job", 12_000)).is_rederived


async def test_restore_uploads_only_retained_and_pinned_models(create_job, tmp_path, monkeypatch):
    job = await create_job(1, 1)
    records = await publish_versions(job, 7)
    await back_up_job(job.operator, job.job_id, tmp_path)
    policy = msgspec.to_builtins(RetentionConfig(4, 0))
    await job.operator.update_config(job.job_id, {"retention": policy})
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)

    restore = "backup", "restore", tmp_path, job.job_id
    assert "no model of version 8" in await run_command(job, *restore, "--pin=8", expected_code=1)
    await run_command(job, *restore, "--pin=2")
    assert (await job.operator.resume_job(job.job_id)).kept_versions == (0, 2)
    assert decode_values(await job.operator.get_model(job.job_id, 2))["b"] == [12]
    await delete_job(job)

    restore_blob, digests = job.operator.restore_blob, set()

    async def record_upload(job_id, version, digest, content):
        digests.add(digest)
        return await restore_blob(job_id, version, digest, content)

    monkeypatch.setattr(job.operator, "restore_blob", record_upload)
    await restore_job(job.operator, job.job_id, tmp_path)
    uploaded_versions = [record.version for record in records if record.model_digest in digests]
    assert uploaded_versions == [0, 4, 5, 6, 7]


async def test_expiry_keeps_the_archive_of_another_job_with_the_same_id(create_job, tmp_path):
    job, archive = await create_job(1, 1), DirectoryArchive(tmp_path)
    await publish_versions(job, 1)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    await job.create(create_config(1, 1))
    await publish_versions(job, 5)
    await job.operator.archive_manifests(job.job_id, 2, archive)

    assert expire_blobs(tmp_path, job.job_id, keep_models=True) == 0
    assert (await job.operator.verify_version(job.job_id, 1, archive=archive)).is_rederived


async def test_second_restore_of_a_backup_cannot_spend_a_budget_again(cluster, transport, tmp_path):
    job = Job(cluster, transport)
    await job.create(
        private_rounds.create_private_config(4, min_separation=3), private_rounds.MODEL
    )
    await private_rounds.publish_round(job, "abc", 1)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path)
    version = (await job.operator.resume_job(job.job_id)).latest.version
    await private_rounds.publish_round(job, "def", version + 1)
    await delete_job(job)

    status = await restore_job(job.operator, job.job_id, tmp_path)
    assert (status.state, status.latest.privacy.spent_round_count) == ("stopped", 4)
    await job.operator.verify_version(job.job_id, status.latest.version)


async def test_backup_fails_if_it_omits_an_undecodable_job(create_cluster, transport, tmp_path):
    job, key = Job(create_cluster(aggregator_count=2), transport), JOB_PREFIX + "corrupt"
    await job.create(create_config(1, 1))
    incomplete_job = Job(job.cluster, transport, "incomplete")
    await incomplete_job.create(create_config(1, 1))
    config = job.cluster.read_node_config(job.cluster.coordinator_names[0])
    async with aiohttp.ClientSession() as session:
        store = EtcdStore(session, config.etcd_endpoints, config.etcd_prefix, 60)
        await store.transact(Transaction(key, puts={key: b"corrupt"}))

    output = await run_command(job, "backup", "create", tmp_path, expected_code=1)
    assert "job 'corrupt' is not saved" in output
    assert (tmp_path / f"{job.job_id}.json").exists()

    await publish_versions(job, 1)
    name = (await job.operator.get_cluster()).leader
    await asyncio.to_thread(job.cluster.stop)
    shutil.rmtree(get_job_directory(incomplete_job, name))
    node_file, directory = job.cluster.directory / name / NODE_FILE, tmp_path / "salvaged"
    output = await run_rookfl("backup", "salvage", node_file, directory, expected_code=1)
    assert "job 'corrupt' is not saved" in output
    assert "job 'incomplete' is not saved" in output
    assert read_backup(directory, job.job_id).missing_blobs == []


async def test_restore_needs_only_a_majority_of_the_coordinators(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(aggregator_count=2)
    job = Job(cluster, transport)
    backup, blobs = create_history(create_config(1, 1), version_count=120)

    async def fetch_blob(blob_id):
        return blobs[blob_id.version][blob_id.digest]

    await write_backup(backup, fetch_blob, tmp_path)
    first_name, second_name, absent_name = cluster.coordinator_names
    await asyncio.to_thread(cluster.stop_node, absent_name, signal.SIGKILL)
    await restore_job(job.operator, "job", tmp_path)

    def list_blobs(name):
        store = BlobStore(cluster.read_node_config(name).data_directory / "blobs")
        return [store.list_blobs("job", version).keys() for version in (PAGES_VERSION, *range(120))]

    await asyncio.to_thread(cluster.start)
    assert all(list_blobs(first_name))
    assert list_blobs(absent_name) == list_blobs(first_name) == list_blobs(second_name)
