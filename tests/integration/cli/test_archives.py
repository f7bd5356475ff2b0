"""What the commands do with archived manifests, audit entries and the sums of deleted jobs."""

import asyncio
import json
import re
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import structs

from rookfl.cli.verify import _verify_versions
from rookfl.cluster.backup.expiry import expire_blobs
from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.core.records.identifiers import BlobId
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.errors import RefusalError, UnavailableError
from rookfl.storage.blobs import BlobStore
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config
from testkit.operations import delete_job, run_command
from tests.integration.coordinator.blobs import publish_versions
from tests.integration.operators import create_named_client

PRIVATE_SETTINGS = {
    "privacy": PrivacyConfig(8, 1e-6, 3, 1),
    "max_example_count": 1,
    "clip_norm": 2.0,
}


async def test_second_archive_directory_is_not_taken_for_a_copy(create_job, tmp_path):
    job = await create_job(1, 1)
    await publish_versions(job, 6)

    async def archive_manifests(name, before_version, **options):
        arguments = job.job_id, tmp_path / name, f"--before={before_version}"
        return await run_command(job, "job", "archive", *arguments, **options)

    for _ in range(2):
        assert "warning" not in await archive_manifests("first", 2)
    assert "already archived" in await archive_manifests("second", 2, expected_code=1)
    assert "keep the earlier archive" in await archive_manifests("second", 3)


async def test_damaged_blob_in_the_archive_is_not_taken_for_a_pruned_one(create_job, tmp_path):
    job = await create_job(1, 1, verifiable_version_count=1)
    record = (await publish_versions(job, 1))[1]
    await back_up_job(job.operator, job.job_id, tmp_path)
    for _ in range(2):
        await job.operator.roll_back_job(job.job_id, 0)
    (tmp_path / "blobs" / job.job_id / "1" / record.sum_digest).write_bytes(b"damaged")

    output = await run_command(job, "verify", job.job_id, f"--archive={tmp_path}", expected_code=1)
    assert "Version 1: FAILED: the archive's copy" in output and "1 failed" in output


async def test_damaged_parent_in_the_archive_fails_the_first_version(create_job, tmp_path):
    job = await create_job(1, 1)
    parent = (await publish_versions(job, 6))[1]
    await back_up_job(job.operator, job.job_id, tmp_path)
    await job.operator.prune_job(job.job_id, 3)
    (tmp_path / "blobs" / job.job_id / "1" / parent.model_digest).write_bytes(b"damaged")

    arguments = job.job_id, "--version=2", f"--archive={tmp_path}"
    assert "Version 2: FAILED" in await run_command(job, "verify", *arguments, expected_code=1)


async def test_unavailable_cluster_fails_no_version():
    client = Mock(verify_version=AsyncMock(side_effect=UnavailableError("no majority")))
    with pytest.raises(UnavailableError):
        await _verify_versions(client, "job", [0], None, is_quiet=True)


async def test_metrics_omit_archived_versions(create_job, tmp_path):
    job = await create_job(1, 1)
    await publish_versions(job, 6)
    await run_command(job, "job", "archive", job.job_id, tmp_path, "--before=3")
    output = await run_command(job, "job", "metrics", job.job_id, "--json")
    assert list(json.loads(output)) == ["2", "3", "4", "5"]


async def test_audit_entries_stay_if_their_saved_copy_differs(create_cluster, transport, tmp_path):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1, max_version=5432100))
    await run_command(job, "backup", "create", tmp_path)
    [path] = tmp_path.glob("audit/*/*.jsonl")
    content = path.read_text()
    path.write_text(content.replace("5432100", "4432100"))

    assert "differs" in await run_command(job, "audit", "archive", tmp_path, expected_code=1)
    path.rename(tmp_path / "damaged")
    await run_command(job, "audit", "archive", tmp_path)
    assert path.read_text() == content


async def test_damaged_audit_file_is_repaired_or_named(create_cluster, transport, tmp_path):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1, max_version=5432100))
    await run_command(job, "backup", "create", tmp_path)
    [path] = tmp_path.glob("audit/*/*.jsonl")
    content = path.read_bytes()
    changed = content.replace(b"5432100", b"4432100")
    for damaged in (changed, b"\xff" + content[1:], b""):
        path.write_bytes(damaged)
        await run_command(job, "backup", "create", tmp_path)
        assert path.read_bytes() == content
    assert changed in map(Path.read_bytes, path.parent.glob("*.damaged"))

    await run_command(job, "audit", "archive", tmp_path)
    path.write_bytes(changed)
    await job.operator.pause_job(job.job_id)
    assert path.name in await run_command(job, "backup", "create", tmp_path, expected_code=1)
    assert any("pause" in item.read_text() for item in path.parent.glob("*.jsonl"))


async def test_damaged_last_copies_are_named(create_cluster, transport, tmp_path):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    records = await publish_versions(job, 6)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await run_command(job, "job", "archive", job.job_id, tmp_path, "--before=2")
    await job.operator.prune_job(job.job_id, 3)
    for digest in (records[2].model_digest, records[1].manifest_digest):
        [path] = tmp_path.glob(f"blobs/*/*/{digest}*")
        path.write_bytes(b"damaged")
        assert digest in await run_command(job, "backup", "create", tmp_path, expected_code=1)

    await delete_job(job)
    output = await run_command(job, "backup", "restore", tmp_path, job.job_id, expected_code=1)
    assert "is restored" in output and "the manifest of version 1" in output


async def test_absent_archived_manifests_are_named(create_cluster, transport, tmp_path):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    records, directory = await publish_versions(job, 8), tmp_path / "backup"

    def delete_manifest(version):
        [path] = directory.glob(f"blobs/*/*/{records[version].manifest_digest}*")
        path.unlink()

    # The backup never has the first two manifests.
    await run_command(job, "job", "archive", job.job_id, tmp_path / "other", "--before=2")
    await run_command(job, "backup", "create", directory)
    await run_command(job, "job", "archive", job.job_id, directory, "--before=5")
    # The previous backup has the first as a retained manifest, and the second as an archived one.
    for version in 3, 2:
        delete_manifest(version)
        output = await run_command(job, "backup", "create", directory, expected_code=1)
        assert re.findall(r"manifest of version (\d+)", output) == [str(version)]
    await run_command(job, "backup", "create", directory)

    delete_manifest(4)
    await delete_job(job)
    output = await run_command(job, "backup", "restore", directory, job.job_id, expected_code=1)
    assert "is restored" in output and re.findall(r"manifest of version (\d+)", output) == ["4"]


async def test_absent_manifest_is_named_after_an_interrupted_backup(create_job, tmp_path):
    job = await create_job(1, 1)
    records = await publish_versions(job, 6)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await run_command(job, "job", "archive", job.job_id, tmp_path, "--before=2")
    [path] = tmp_path.glob(f"blobs/*/*/{records[1].manifest_digest}*")
    path.unlink()
    # The command can be interrupted after this step, before it has printed anything.
    assert (await back_up_job(job.operator, job.job_id, tmp_path)).absent_manifests
    backup_file = await back_up_job(job.operator, job.job_id, tmp_path)
    assert backup_file.absent_manifests

    interrupted_directory = shutil.copytree(tmp_path, tmp_path.with_name(f"{tmp_path.name}-copy"))
    output = await run_command(job, "backup", "create", tmp_path, expected_code=1)
    assert "the manifest of version 1" in output
    await run_command(job, "backup", "create", tmp_path)
    await delete_job(job)
    arguments = "backup", "restore", interrupted_directory, job.job_id
    assert "the manifest of version 1" in await run_command(job, *arguments, expected_code=1)


async def test_verify_skips_the_versions_that_are_archived_meanwhile(create_job, tmp_path):
    job = await create_job(1, 1)
    await publish_versions(job, 6)
    await run_command(job, "job", "archive", job.job_id, tmp_path, "--before=2")
    # The command has listed these versions before the archiving.
    report = await _verify_versions(job.operator, job.job_id, range(5), None, True, True)
    assert (report.failed_versions, report.rederived_versions) == ({}, [3, 4])


async def test_trainer_checks_the_chain_of_a_private_job(create_job, tmp_path):
    job = await create_job(1, 1, **PRIVATE_SETTINGS)
    await publish_versions(job, 1)

    async def run_verify(role, **options):
        _, token, _ = await create_named_client(job, role)
        (token_file := tmp_path / "token").write_text(token)
        arguments = f"--url={job.cluster.operator_urls[0]}", f"--operator-token-file={token_file}"
        return await run_rookfl("verify", job.job_id, "--json", *arguments, **options)

    assert json.loads(await run_verify("trainer"))["chain_checked_versions"] == [0, 1]
    assert "failed_versions" not in await run_verify("viewer", expected_code=1)


async def test_sums_of_a_deleted_private_job_expire(create_cluster, transport, tmp_path):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    await Job(cluster, transport).create(create_config(1, 1))
    jobs, records = {seconds: Job(cluster, transport) for seconds in (1, 3600)}, {}
    for seconds, job in jobs.items():
        await job.create(create_config(1, 1, privacy_audit_seconds=seconds, **PRIVATE_SETTINGS))
        records[seconds] = (await publish_versions(job, 1))[1]
        await back_up_job(job.operator, job.job_id, tmp_path)
        await delete_job(job)
    await asyncio.sleep(1)
    await run_command(job, "backup", "create", tmp_path)

    for seconds, job in jobs.items():
        expire_blobs(tmp_path, job.job_id, keep_models=True)
        blob_id = BlobId(job.job_id, 1, records[seconds].sum_digest)
        assert (BlobStore(tmp_path / "blobs").read_blob(blob_id) is None) == (seconds == 1)
        assert (await restore_job(job.operator, job.job_id, tmp_path)).state == "paused"


async def test_sums_of_an_interrupted_backup_expire(create_job, tmp_path):
    job = await create_job(1, 1)
    await back_up_job(job.operator, job.job_id, tmp_path)
    path = tmp_path / f"{job.job_id}.json"
    content, record = path.read_bytes(), (await publish_versions(job, 1))[1]
    await back_up_job(job.operator, job.job_id, tmp_path)
    # This file is written last.
    path.write_bytes(content)

    expire_blobs(tmp_path, job.job_id)
    digests = BlobStore(tmp_path / "blobs").list_blobs(job.job_id, 1).keys()
    assert digests == {"", *record.permanent_digests}


async def test_restore_refuses_the_evaluations_of_a_concurrent_one(create_job, tmp_path):
    job = await create_job(1, 1)
    await job.operator.start_evaluation(job.job_id, 0)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    [saved], send_restore = read_backup(tmp_path, job.job_id).evaluations, job.operator.restore_job

    async def restore_after_other_upload(job_id, request):
        other = structs.replace(saved, state="failed")
        await job.operator.restore_evaluation(job_id, other, "other")
        return await send_restore(job_id, request)

    job.operator.restore_job = restore_after_other_upload
    with pytest.raises(RefusalError, match="another restore"):
        await restore_job(job.operator, job.job_id, tmp_path)
    job.operator.restore_job = send_restore
    await restore_job(job.operator, job.job_id, tmp_path)
    assert (await job.operator.get_evaluation(job.job_id, 1)).state == "cancelled"
