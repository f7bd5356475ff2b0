"""No command deletes or overwrites the last copy of something that may be needed."""

import errno
import shutil
from pathlib import Path

import pytest
from msgspec import structs

from rookfl.cluster.archive import DirectoryArchive
from rookfl.cluster.backup.expiry import delete_backup, expire_blobs
from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.backup.job_set import back_up_jobs
from rookfl.cluster.backup.restore import IncompleteRestoreError, restore_job
from rookfl.cluster.backup.saving import back_up_job, write_backup
from rookfl.core.records.releases import MAX_RELEASE_COUNT
from rookfl.core.settings.retention import RetentionConfig
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.protocol.errors import RefusalError
from rookfl.storage.state.records import decode_job, encode_record
from rookfl.system.errors import ClusterError
from testkit.operations import delete_job, run_command
from testkit.restores import delete_and_restore_job, replace_saved_job
from testkit.waiting import wait_until
from tests.integration.coordinator.blobs import get_job_directory, publish_versions


async def add_versions(job, count):
    for _ in range(count):
        status = await job.operator.roll_back_job(job.job_id, 0)
    return status.latest.version


@pytest.mark.parametrize("subject", ["a release", "the pin", "evaluation"])
async def test_job_from_an_older_copy_does_not_replace_the_record(create_job, tmp_path, subject):
    job, directory = await create_job(1, 1), tmp_path / "backup"
    operator = job.operator
    await back_up_job(operator, job.job_id, tmp_path / "older")
    if subject == "a release":
        await operator.release_version(job.job_id, 0, skip_gate=True, artifacts={"a": b"a"})
    elif subject == "the pin":
        await operator.pin_version(job.job_id, 0)
    else:
        await operator.start_evaluation(job.job_id, 0)
        await operator.cancel_evaluation(job.job_id, 1)
    saved = await back_up_job(operator, job.job_id, directory)
    await delete_job(job)
    await restore_job(operator, job.job_id, tmp_path / "older")
    # As many releases and evaluations, with other contents.
    await operator.release_version(job.job_id, 0, skip_gate=True)
    await operator.start_evaluation(job.job_id, 0)
    await operator.cancel_evaluation(job.job_id, 1)

    with pytest.raises(ClusterError, match=f"holds {subject} .*use another directory"):
        await back_up_job(operator, job.job_id, directory)
    assert read_backup(directory, job.job_id) == saved


async def test_commands_after_a_restore_do_not_stop_the_periodic_backup(create_job, tmp_path):
    job = await create_job(1, 1)
    await job.operator.pin_version(job.job_id, 0)
    await delete_and_restore_job(job, tmp_path)
    await job.operator.unpin_version(job.job_id, 0)
    assert (await back_up_job(job.operator, job.job_id, tmp_path)).job.pinned_versions == ()


async def test_earlier_secondary_records_do_not_replace_the_saved_ones(create_job, tmp_path):
    """A salvage can join the last round record with an earlier release or quality record."""
    job = await create_job(1, 1)
    operator = job.operator
    history = (await operator.release_version(job.job_id, 0, skip_gate=True)).releases
    await operator.withdraw_release(job.job_id, 1)
    earlier = await operator.get_backup(job.job_id)
    await add_versions(job, 1)
    later = await operator.get_backup(job.job_id)

    async def write_changed_backup(backup, **changes):
        record = encode_record(structs.replace(decode_job(backup.job_record), **changes))
        await write_backup(structs.replace(backup, job_record=record), fetch_blob, tmp_path)

    async def fetch_blob(blob_id):
        return await operator.get_blob(job.job_id, blob_id.version, blob_id.digest)

    flags = {"flagged_ranges": ((0, 0),)}
    await write_changed_backup(earlier, **flags)
    with pytest.raises(ClusterError, match="holds the regression guard's flag"):
        await write_changed_backup(later)
    with pytest.raises(ClusterError, match="holds release 2"):
        await write_changed_backup(later, releases=tuple(history), **flags)
    await write_changed_backup(later, **flags)


@pytest.mark.parametrize("case", ["across_gap", "before_gap", "damaged_link"])
async def test_outdated_backup_is_deleted_without_the_live_archive(create_job, tmp_path, case):
    job, directory = await create_job(1, 1), tmp_path / "backup"
    operator, archive = job.operator, DirectoryArchive(directory)
    records = await publish_versions(job, 2)
    await back_up_job(operator, job.job_id, directory)
    shutil.copytree(directory, tmp_path / "copy")
    await add_versions(job, 1)
    await back_up_job(operator, job.job_id, directory)
    await delete_job(job)
    restored_version = (await restore_job(operator, job.job_id, tmp_path / "copy")).latest.version
    await add_versions(job, 5)
    before_version = 2 if case == "before_gap" else restored_version + 1
    await operator.archive_manifests(job.job_id, before_version, archive)
    if case == "damaged_link":
        [path] = directory.glob(f"blobs/*/{restored_version}/*")
        path.write_bytes(b"damaged")

    assert delete_backup(directory, job.job_id) == (5 if case == "damaged_link" else 4)
    for record in records:
        assert archive.read_blob(job.job_id, record.version, record.manifest_digest)
        assert not archive.read_blob(job.job_id, record.version, record.model_digest)


async def test_deleted_backup_leaves_the_first_manifest_of_a_new_job(create_job, tmp_path):
    job, archive = await create_job(1, 1), DirectoryArchive(tmp_path)
    await replace_saved_job(job, tmp_path)
    await job.operator.archive_manifests(job.job_id, 1, archive)

    delete_backup(tmp_path, job.job_id)
    assert await job.operator.has_archived_manifest(job.job_id, 0, archive)


async def test_skipped_number_is_no_bound_for_a_deletion(create_job, tmp_path):
    job = await create_job(1, 1)
    await add_versions(job, 2)
    version, operator = await delete_and_restore_job(job, tmp_path), job.operator
    message = f"skipped: version {version} follows version 2"
    with pytest.raises(RefusalError, match=message):
        await operator.prune_job(job.job_id, version - 10)
    await back_up_job(operator, job.job_id, tmp_path)
    with pytest.raises(ClusterError, match=message):
        expire_blobs(tmp_path, job.job_id, version - 10)
    assert (await operator.prune_job(job.job_id, 2)).first_model_version == 2


async def test_restore_returns_a_released_model_to_the_job_that_pruned_it(create_job, tmp_path):
    job = await create_job(1, 1)
    source = await create_job(1, 1, retention=RetentionConfig(4, versions_per_doubling=0))
    operator, digest = job.operator, (await publish_versions(source, 1))[1].model_digest
    await operator.release_version(job.job_id, 1, source_job_id=source.job_id, skip_gate=True)
    await back_up_jobs(operator, [job.job_id, source.job_id], tmp_path)
    await delete_job(job)
    await add_versions(source, 5)
    paths = [get_job_directory(source, n) / "1" / digest for n in job.cluster.coordinator_names]
    await wait_until(lambda: not any(map(Path.exists, paths)))
    # The periodic commands run before the restore.
    await back_up_job(operator, source.job_id, tmp_path)
    expire_blobs(tmp_path, source.job_id)

    await restore_job(operator, job.job_id, tmp_path, served_release=1)
    await add_versions(source, 1)
    assert (await operator.get_job(source.job_id)).kept_versions == (0, 1)
    assert all(map(Path.exists, paths))
    client = job.devices[0].client
    content = await client.download_model((await client.get_release()).model)
    assert content == await operator.get_model(source.job_id, 1)


async def test_model_that_a_damaged_copy_lacked_does_not_expire(create_job, tmp_path):
    job, directory = await create_job(1, 1), tmp_path / "backup"
    digest = (await publish_versions(job, 2))[1].model_digest
    await back_up_job(job.operator, job.job_id, directory)
    shutil.copytree(directory, tmp_path / "copy")
    (tmp_path / "copy/blobs" / job.job_id / "1" / digest).unlink()
    await delete_job(job)
    with pytest.raises(IncompleteRestoreError):
        await restore_job(job.operator, job.job_id, tmp_path / "copy")

    await back_up_job(job.operator, job.job_id, directory)
    expire_blobs(directory, job.job_id)
    assert DirectoryArchive(directory).read_blob(job.job_id, 1, digest)


@pytest.mark.parametrize("is_last_served", [False, True])
async def test_restore_keeps_every_release_of_a_full_history(create_job, tmp_path, is_last_served):
    job = await create_job(1, 1)
    operator, count = job.operator, MAX_RELEASE_COUNT
    for number in range(1, count + 1):
        options = {"artifacts": {"a": b"%d" % number}, "percentage": 100 if number < count else 5}
        saved = await operator.release_version(job.job_id, 0, skip_gate=True, **options)
    await back_up_job(operator, job.job_id, tmp_path)
    await delete_job(job)

    served_release = count if is_last_served else count - 1
    status = await restore_job(operator, job.job_id, tmp_path, served_release=served_release)
    assert {item.artifacts["a"] for item in status.releases if not item.is_withdrawn} == {
        item.artifacts["a"] for item in saved.releases[:served_release]
    }


async def test_unreachable_file_is_not_taken_for_a_damaged_one(create_job, tmp_path, monkeypatch):
    job = await create_job(1, 1)
    digest = (await publish_versions(job, 1))[1].model_digest
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    read_bytes = Path.read_bytes

    def read_unless_stale(path):
        if path.name == digest:
            raise OSError(errno.ESTALE, "Stale file handle")
        return read_bytes(path)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="Stale"):
        patch.setattr(Path, "read_bytes", read_unless_stale)
        await restore_job(job.operator, job.job_id, tmp_path)
    assert (await restore_job(job.operator, job.job_id, tmp_path)).latest.model_digest == digest


@pytest.mark.parametrize("change", ["repetition", "rollout", "route"])
async def test_older_copy_does_not_replace_a_release_with_its_files(create_job, tmp_path, change):
    entry, directory = await create_job(1, 1), tmp_path / "backup"
    targeting = TargetingConfig(entry_job=entry.job_id, locales=("en",))
    job = await create_job(1, 1, targeting=targeting)
    operator, job_id = job.operator, job.job_id
    percentage = 10 if change == "rollout" else 100
    await operator.release_version(job_id, 0, skip_gate=True, percentage=percentage)
    if change == "repetition":
        await operator.withdraw_release(job_id, 1)
    older = await back_up_job(operator, job_id, tmp_path / "older")
    if change == "route":
        await run_command(job, "job", "update", job_id, '--set=targeting.locales=["de"]')
    if change == "rollout":
        await operator.extend_rollout(job_id, 1, 100)
    else:
        await operator.release_version(job_id, 0, skip_gate=True)
    saved = await back_up_job(operator, job_id, directory)
    await delete_job(job)
    number = older.job.releases[-1].number
    await restore_job(operator, job_id, tmp_path / "older", served_release=number)

    with pytest.raises(ClusterError, match="holds a release"):
        await back_up_job(operator, job_id, directory)
    assert read_backup(directory, job_id) == saved


@pytest.mark.parametrize("subject", ["a release", "the pin"])
async def test_item_that_a_restore_omitted_stays_where_it_is_intact(create_job, tmp_path, subject):
    job, directory, copy = await create_job(1, 1), tmp_path / "backup", tmp_path / "copy"
    operator, job_id = job.operator, job.job_id
    digest = (await publish_versions(job, 2))[1].model_digest
    await operator.pin_version(job_id, 1)
    status = await operator.release_version(job_id, 0, skip_gate=True, artifacts={"a": b"a"})
    saved = await back_up_job(operator, job_id, directory)
    shutil.copytree(directory, copy)
    digest = digest if subject == "the pin" else status.releases[-1].artifacts["a"].digest
    next(copy.glob(f"blobs/*/*/{digest}*")).unlink()
    await delete_job(job)
    with pytest.raises(IncompleteRestoreError):
        await restore_job(operator, job_id, copy, served_release=1, withdraw_missing_releases=True)

    with pytest.raises(ClusterError, match=f"holds {subject}"):
        await back_up_job(operator, job_id, directory)
    expire_blobs(directory, job_id)
    assert read_backup(directory, job_id) == saved and list(directory.glob(f"blobs/*/*/{digest}*"))
    await back_up_job(operator, job_id, copy)


async def test_sums_that_a_restore_omitted_expire_at_their_own_time(create_job, tmp_path):
    job = await create_job(1, 1, verifiable_version_count=4)
    operator, job_id, archive = job.operator, job.job_id, DirectoryArchive(tmp_path)
    records = await publish_versions(job, 3)
    await back_up_job(operator, job_id, tmp_path)
    (tmp_path / "blobs" / job_id / "2" / records[2].sum_digest).unlink()
    await delete_job(job)
    with pytest.raises(IncompleteRestoreError):
        await restore_job(operator, job_id, tmp_path)

    for is_kept in (True, False):
        await back_up_job(operator, job_id, tmp_path)
        expire_blobs(tmp_path, job_id, keep_models=True)
        assert bool(archive.read_blob(job_id, 1, records[1].sum_digest)) == is_kept
        await add_versions(job, 2)


async def test_model_that_another_saved_job_may_need_is_not_deleted(create_job, tmp_path):
    job, source = await create_job(1, 1), await create_job(1, 1)
    operator, archive = job.operator, DirectoryArchive(tmp_path)
    record = (await publish_versions(source, 6))[1]
    await operator.release_version(job.job_id, 1, source_job_id=source.job_id, skip_gate=True)
    await back_up_jobs(operator, [job.job_id, source.job_id], tmp_path)
    await delete_job(job)
    await operator.prune_job(source.job_id, 3)
    await back_up_job(operator, source.job_id, tmp_path)
    with pytest.raises(ClusterError, match=f"job '{job.job_id}' has released version 1"):
        delete_backup(tmp_path, source.job_id)

    (tmp_path / f"{job.job_id}.json").write_text("damaged")
    for delete in (delete_backup, expire_blobs):
        with pytest.raises(ClusterError, match="move it to another directory"):
            delete(tmp_path, source.job_id)
    assert archive.read_blob(source.job_id, 1, record.model_digest)
    assert not archive.read_blob(source.job_id, 1, record.sum_digest)


@pytest.mark.parametrize("case", ["later_rounds", "later_command", "damaged", "earlier"])
async def test_job_from_a_provably_later_source_is_saved(create_job, tmp_path, case):
    job, directory = await create_job(1, 1), tmp_path / "backup"
    operator, job_id = job.operator, job.job_id
    await operator.pause_job(job_id)
    earlier = await operator.get_backup(job_id)
    await operator.pin_version(job_id, 0)
    await back_up_job(operator, job_id, directory)
    await operator.unpin_version(job_id, 0)
    if case == "later_rounds":
        # These displace the idempotency key of the saved record's last command.
        await add_versions(job, 9)

    async def fetch_blob(blob_id):
        return await operator.get_blob(job_id, blob_id.version, blob_id.digest)

    backup = earlier if case == "earlier" else await operator.get_backup(job_id)
    await write_backup(backup, fetch_blob, tmp_path / "salvaged", is_snapshot=case != "damaged")
    await delete_job(job)
    await restore_job(operator, job_id, tmp_path / "salvaged")

    _, errors = await back_up_jobs(operator, [job_id], directory)
    assert (not errors) == case.startswith("later")
