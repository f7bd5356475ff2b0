"""Backups and restores keep all that is intact, and name the rest."""

import asyncio
import os
import shutil
import signal
from hashlib import sha256
from pathlib import Path

import pytest

from rookfl.client import HttpTransport
from rookfl.client.http.transport import DEFAULT_READ_TIMEOUT_SECONDS
from rookfl.client.operator import OperatorClient
from rookfl.cluster.archive import DirectoryArchive
from rookfl.cluster.backup.expiry import delete_backup, expire_blobs
from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job, write_backup
from rookfl.cluster.directory import NODE_FILE
from rookfl.cluster.local import LocalCluster
from rookfl.node.sessions import create_session
from rookfl.protocol.administration import Restore
from rookfl.protocol.errors import RefusalError
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.evaluations import format_evaluation_key
from rookfl.storage.state.records import format_version_key
from rookfl.system.errors import ClusterError
from rookfl.system.file_lock import lock_file
from testkit.clusters import create_operator
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config
from testkit.operations import delete_job, run_command
from testkit.waiting import wait_until
from tests.integration.coordinator.blobs import get_job_directory, publish_versions
from tests.integration.node.observation import change_node_files, read_log, wait_for_metric
from tests.unit.cluster.version_history import create_history


async def test_source_without_sums_and_states_keeps_every_model(create_job, tmp_path):
    job = await create_job(1, 1)
    records = await publish_versions(job, 2)

    async def fetch_blob(blob_id):
        if blob_id.digest not in records[blob_id.version].permanent_digests:
            return None
        return await job.operator.get_blob(job.job_id, blob_id.version, blob_id.digest)

    saved = await write_backup(await job.operator.get_backup(job.job_id), fetch_blob, tmp_path)
    assert saved.backup.versions == records
    await delete_job(job)
    restored = (await restore_job(job.operator, job.job_id, tmp_path)).latest
    assert restored.model_digest == records[2].model_digest
    await job.operator.verify_version(job.job_id, restored.version)


async def test_damaged_sum_is_named_and_the_job_is_restored(create_job, tmp_path):
    job = await create_job(1, 1)
    records = await publish_versions(job, 2)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    (tmp_path / "blobs" / job.job_id / "1" / records[1].sum_digest).write_bytes(b"damaged")

    with pytest.raises(ClusterError, match="without the sum of version 1"):
        await restore_job(job.operator, job.job_id, tmp_path)
    assert (await job.operator.verify_version(job.job_id, 2)).is_rederived


async def test_blob_that_every_coordinator_lacks_is_named(create_job, tmp_path):
    job = await create_job(1, 1)
    records = await publish_versions(job, 3)
    for name in job.cluster.coordinator_names:
        shutil.rmtree(get_job_directory(job, name) / "1", ignore_errors=True)

    saved = await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    assert saved.backup.versions == records
    assert {blob_id.version for blob_id in saved.missing_blobs} == {1}


async def test_saved_record_is_neither_replaced_by_an_older_nor_trusted_if_damaged(
    create_job, tmp_path
):
    job = await create_job(1, 1)
    older_backup = await job.operator.get_backup(job.job_id)
    await job.operator.pin_version(job.job_id, 0)
    await back_up_job(job.operator, job.job_id, tmp_path)
    with pytest.raises(ClusterError, match="use another directory"):
        await write_backup(older_backup, None, tmp_path)

    path = tmp_path / f"{job.job_id}.json"
    path.write_text(path.read_text().replace('"is_lost":false', '"is_lost":true'))
    with pytest.raises(ClusterError, match="is damaged"):
        expire_blobs(tmp_path, job.job_id)


async def test_restore_refuses_to_drop_an_earlier_release(create_job, tmp_path):
    job, source = await create_job(1, 1), await create_job(1, 1)
    await publish_versions(job, 1)
    await job.operator.release_version(job.job_id, 0, source_job_id=source.job_id, skip_gate=True)
    await job.operator.release_version(job.job_id, 1, skip_gate=True)
    await back_up_job(job.operator, job.job_id, tmp_path)
    for number in (2, 3):
        await job.operator.withdraw_release(job.job_id, number)
    await delete_job(job)
    await delete_job(source)

    with pytest.raises(RefusalError, match="after a withdrawal serve release 1"):
        await restore_job(job.operator, job.job_id, tmp_path, served_release=2)


async def test_refused_restore_discards_its_uploads(create_job, tmp_path):
    job = await create_job(1, 1)
    backup = await job.operator.get_backup(job.job_id)
    await delete_job(job)
    reply = await job.operator.restore_blob(job.job_id, 0, sha256(b"a").hexdigest(), b"a")
    generation = reply.generation
    request = Restore(backup, "1" * 32, ["0" * 64], generation=generation)

    with pytest.raises(RefusalError, match="the backup is invalid"):
        await job.operator.restore_job(job.job_id, request)
    directory = get_job_directory(job, job.cluster.coordinator_names[0])
    await wait_until(lambda: not directory.with_name(f"{job.job_id}.{generation}").exists())


async def test_archive_is_never_deleted_by_a_coordinator_or_with_another_job(create_job, tmp_path):
    job, archive = await create_job(1, 1), DirectoryArchive(tmp_path)
    with pytest.raises(ClusterError, match="data directory"):
        DirectoryArchive(get_job_directory(job, job.cluster.coordinator_names[0]).parents[1])
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    await job.create(create_config(1, 1))
    await publish_versions(job, 5)
    await job.operator.archive_manifests(job.job_id, 2, archive)

    delete_backup(tmp_path, job.job_id)
    assert (await job.operator.verify_version(job.job_id, 1, archive=archive)).is_rederived


async def test_backup_spares_the_temporary_file_of_an_archive(create_job, tmp_path, monkeypatch):
    job, archive = await create_job(1, 1), DirectoryArchive(tmp_path)
    loop, sync_file, digest = asyncio.get_running_loop(), os.fsync, sha256(b"a").hexdigest()

    def back_up_during_write(descriptor):
        monkeypatch.undo()
        backup = back_up_job(job.operator, job.job_id, tmp_path)
        asyncio.run_coroutine_threadsafe(backup, loop).result()
        sync_file(descriptor)

    monkeypatch.setattr(os, "fsync", back_up_during_write)
    await asyncio.to_thread(archive.write_blob, job.job_id, 1, digest, b"a")
    assert (tmp_path / f"{job.job_id}.json").exists()
    assert archive.read_blob(job.job_id, 1, digest) == b"a"


async def test_backup_deletes_the_temporary_file_of_an_interrupted_archive(
    create_job, tmp_path, monkeypatch
):
    job, archive = await create_job(1, 1), DirectoryArchive(tmp_path)

    def interrupt_write(descriptor):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(os, "fsync", interrupt_write)
        archive.write_blob(job.job_id, 1, sha256(b"a").hexdigest(), b"a")
    [path] = tmp_path.glob("blobs/.*/*")
    await back_up_job(job.operator, job.job_id, tmp_path)
    assert not path.exists()


async def test_manifests_that_are_archived_during_a_backup_are_not_missed(create_job, tmp_path):
    job, directory = await create_job(1, 1), tmp_path / "backup"
    await publish_versions(job, 5)
    backup, operator = await job.operator.get_backup(job.job_id), job.operator
    await operator.archive_manifests(job.job_id, 2, DirectoryArchive(tmp_path / "archive"))
    operator.get_backup = lambda job_id: asyncio.sleep(0, backup)

    assert (await back_up_job(operator, job.job_id, directory)).missing_blobs == []
    await delete_job(job)
    assert (await restore_job(operator, job.job_id, directory)).first_manifest_version == 2


async def test_backup_that_waits_for_the_lock_saves_the_current_job(create_job, tmp_path):
    job, lock_path = await create_job(1, 1), tmp_path / "backup.lock"

    async def run_backup():
        async with HttpTransport() as transport:
            return await back_up_job(create_operator(job.cluster, transport), job.job_id, tmp_path)

    def is_waiting():
        lines, suffix = Path("/proc/locks").read_text().splitlines(), f":{lock_path.stat().st_ino} "
        return any("->" in line and suffix in line for line in lines)

    with lock_file(lock_path):
        task = asyncio.create_task(asyncio.to_thread(asyncio.run, run_backup()))
        await wait_until(is_waiting)
        await job.operator.pin_version(job.job_id, 0)
    assert (await task).job.pinned_versions == (0,)


async def test_restore_keeps_releases_at_a_coordinator_that_missed_the_uploads(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(aggregator_count=2)
    job = Job(cluster, transport)
    await job.create(create_config(1, 1))
    await publish_versions(job, 2)
    for version in range(3):
        releases = (
            await job.operator.release_version(job.job_id, version, skip_gate=True)
        ).releases
    await back_up_job(job.operator, job.job_id, tmp_path)
    await job.operator.withdraw_release(job.job_id, 3)
    await delete_job(job)
    await asyncio.to_thread(cluster.stop_node, cluster.coordinator_names[-1], signal.SIGKILL)

    async def restore_at_last_coordinator(job_id, request):
        await asyncio.to_thread(cluster.start)
        operator = OperatorClient(cluster.operator_urls[-1:], cluster.operator_token, transport)
        return await operator.restore_job(job_id, request)

    job.operator.restore_job = restore_at_last_coordinator
    status = await restore_job(job.operator, job.job_id, tmp_path, served_release=3)
    assert status.releases[:3] == releases


async def test_restore_omits_a_coordinator_with_a_full_disk(create_job, transport, tmp_path):
    job, directory = await create_job(1, 1), tmp_path / "backup"
    records = await publish_versions(job, 1)
    await back_up_job(job.operator, job.job_id, directory)
    cluster = LocalCluster.create(tmp_path / "cluster", aggregator_count=2, use_peer_tls=False)
    name = cluster.coordinator_names[-1]
    with cluster:
        change_node_files(cluster, [name], min_free_disk_bytes=2**60)
        await asyncio.to_thread(cluster.stop_node, name)
        cluster.start_node(name)
        await wait_until(lambda: "taking no new work" in read_log(cluster, name))
        operator = create_operator(cluster, transport)
        await wait_for_metric(Job(cluster, transport), name, "etcd_connected", 1)
        while not all(node.is_alive for node in (await operator.get_cluster()).nodes):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        await restore_job(operator, job.job_id, directory)
        assert await operator.get_version(job.job_id, 1) == records[1]
        assert (await operator.verify_version(job.job_id, 1)).is_rederived


async def test_failed_addition_of_an_authority_keeps_the_old_one(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", use_tls=True)
    command = "certificate", "add-ca", f"--cluster={cluster.directory}"
    certificate = cluster.ca_file.read_text()

    prefix = "sh", "-c", 'ulimit -f 0 && exec "$@"', "sh"
    assert "too large" in await run_rookfl(*command, expected_code=1, command_prefix=prefix)
    assert cluster.ca_file.read_text() == certificate
    cluster.ca_file.write_text("")
    assert "is empty" in await run_rookfl(*command, expected_code=1)


async def test_lost_page_of_records_is_rebuilt_from_the_manifests(
    create_cluster, transport, tmp_path
):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport, "job")
    backup, blobs = create_history(create_config(1, 1), version_count=320)

    async def fetch_blob(blob_id):
        return blobs[blob_id.version][blob_id.digest]

    await write_backup(backup, fetch_blob, tmp_path / "earlier")
    await restore_job(job.operator, "job", tmp_path / "earlier")
    [name] = job.cluster.coordinator_names
    shutil.rmtree(get_job_directory(job, name) / "pages")

    # This directory has the original records.
    await run_command(job, "backup", "create", tmp_path / "earlier")
    outputs = {
        "live": await run_command(job, "backup", "create", tmp_path / "live", expected_code=1)
    }
    await asyncio.to_thread(job.cluster.stop)
    arguments = job.cluster.directory / name / NODE_FILE, tmp_path / "salvaged"
    outputs["salvaged"] = await run_rookfl("backup", "salvage", *arguments, expected_code=1)
    for directory_name, output in outputs.items():
        assert "lacks publication times of versions 0 to 299" in output
        assert read_backup(tmp_path / directory_name, "job").backup.versions[:-1] == backup.versions


async def test_backup_outlasts_the_read_timeout_of_other_commands(
    create_cluster, transport, tmp_path
):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    [name] = job.cluster.coordinator_names
    process_id = job.cluster.get_process_ids()[name]
    os.kill(process_id, signal.SIGSTOP)
    try:
        backup = asyncio.create_task(run_command(job, "backup", "create", tmp_path))
        await asyncio.wait([backup], timeout=2 * DEFAULT_READ_TIMEOUT_SECONDS)
    finally:
        os.kill(process_id, signal.SIGCONT)
    assert "saved up to version 0" in await backup


async def test_salvage_keeps_a_job_with_damaged_records(create_cluster, transport, tmp_path):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    records = await publish_versions(job, 5)
    for number in (1, 2):
        await job.operator.start_evaluation(job.job_id, 5)
        await job.operator.cancel_evaluation(job.job_id, number)
    [name] = job.cluster.coordinator_names
    config = job.cluster.read_node_config(name)
    keys = format_version_key(job.job_id, 1), format_evaluation_key(job.job_id, 1)
    async with create_session(config.peer_tls) as session:
        store = EtcdStore(session, config.etcd_endpoints, config.etcd_prefix, 60)
        await store.transact(Transaction(keys[0], puts=dict.fromkeys(keys, b"damaged")))
    await asyncio.to_thread(job.cluster.stop)

    arguments = job.cluster.directory / name / NODE_FILE, tmp_path
    assert "lacks evaluation 1" in await run_rookfl(
        "backup", "salvage", *arguments, expected_code=1
    )
    saved = read_backup(tmp_path, job.job_id)
    assert [item.digests for item in saved.backup.versions] == [item.digests for item in records]
    assert [item.evaluation_id for item in saved.evaluations] == [2]


async def test_restore_names_what_it_omits_because_of_a_damaged_blob(create_job, tmp_path):
    job = await create_job(1, 1)
    records = await publish_versions(job, 3)
    await job.operator.pin_version(job.job_id, 2)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    (tmp_path / "blobs" / job.job_id / "2" / records[2].model_digest).write_bytes(b"damaged")

    with pytest.raises(ClusterError, match=r"model of version 2.* intact sums and states up to"):
        await restore_job(job.operator, job.job_id, tmp_path)
    assert (await job.operator.get_job(job.job_id)).pinned_versions == ()
    result = await job.operator.verify_version(job.job_id, 1, archive=DirectoryArchive(tmp_path))
    assert result.is_rederived
