"""The job record that a restore creates, and backups from a source that lacks blobs."""

import pytest

from rookfl.cluster.backup.saving import write_backup
from rookfl.coordinator.api.restored_job import add_first_version, plan_restore
from rookfl.core.config import JobConfig
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.versions.verification import verify_version
from rookfl.protocol.administration import JobBackup, Restore
from rookfl.protocol.errors import RefusalError
from rookfl.storage.state.records import decode_job, encode_record
from rookfl.storage.state.tombstones import Tombstone, compute_lineage_digest
from tests.unit.cluster.version_history import create_history

NEW_SALT = "1" * 32
UNIX_TIME = 1_800_000_000


def restore_backup(backup, blobs, tombstone=None, key_id=None, unix_time=UNIX_TIME):
    """Return the restored job, after verifying its first version."""
    restore = Restore(backup, NEW_SALT)
    plan = plan_restore("job", restore, tombstone or Tombstone(), key_id, 0.0, unix_time)
    saved = backup.versions[-1]
    job, publication = add_first_version(plan, blobs[saved.version])
    blobs[job.latest.version] = publication.blobs
    inputs = blobs[saved.version] | publication.blobs
    assert verify_version(job.latest, saved, inputs, saved).is_rederived
    return job


@pytest.mark.parametrize("last_number", [0, 2**48])
def test_restored_job_has_a_new_salt_and_skips_every_number(last_number):
    backup, blobs = create_history(JobConfig(), version_count=1)
    tombstone = Tombstone(last_round_id=last_number, last_release=last_number)
    job = restore_backup(backup, dict(enumerate(blobs)), tombstone)
    assert (job.state, job.salt, job.latest.version) == ("paused", NEW_SALT, 1000 * UNIX_TIME)
    assert 2**48 < job.last_round_id == job.releases[-1].number < 2**53


def test_clock_before_an_earlier_restore_is_refused():
    backup, blobs = create_history(JobConfig(), version_count=1)
    blobs = dict(enumerate(blobs))
    job = restore_backup(backup, blobs)
    later_backup = JobBackup(encode_record(job), [*backup.versions, job.latest])
    with pytest.raises(RefusalError, match="correct its clock"):
        restore_backup(later_backup, blobs, unix_time=UNIX_TIME - 1)
    with pytest.raises(RefusalError, match="correct its clock"):
        restore_backup(backup, blobs, Tombstone(last_version=job.latest.version))
    assert restore_backup(later_backup, blobs, unix_time=UNIX_TIME + 1).latest_index == 2


@pytest.mark.parametrize(
    ("job_id", "indices", "expected_message"),
    [("other", [0, 1, 2], "holds job"), ("job", [0, 2], "end with version 2")],
)
def test_inconsistent_backup_is_refused(job_id, indices, expected_message):
    backup, _ = create_history(JobConfig(), version_count=3)
    backup = JobBackup(backup.job_record, [backup.versions[index] for index in indices])
    with pytest.raises(ValueError, match=expected_message):
        plan_restore(job_id, Restore(backup, NEW_SALT), Tombstone(), None, 0.0, UNIX_TIME)


async def test_backup_ends_at_the_last_complete_version(tmp_path):
    backup, blobs = create_history(JobConfig(), version_count=4)
    for version in (1, 3):
        del blobs[version][backup.versions[version].model_digest]

    async def fetch_blob(blob_id):
        return blobs[blob_id.version].get(blob_id.digest)

    backup_file = await write_backup(backup, fetch_blob, tmp_path)
    assert backup_file.backup.versions == backup.versions[:3]
    assert backup_file.job.latest.version == 3
    assert [blob_id.version for blob_id in backup_file.missing_blobs] == [1]


@pytest.mark.parametrize(
    ("deleted_version", "saved_count", "key_id", "expected_state", "is_budget_spent"),
    [
        (1, 2, "a", "paused", False),
        (1, 2, "b", "stopped", False),
        (None, 2, "a", "stopped", True),
        (2, 2, "a", "stopped", True),
        (1, 1, "a", "stopped", True),
    ],
)
def test_private_job_continues_only_if_nothing_followed_the_backup(
    deleted_version, saved_count, key_id, expected_state, is_budget_spent
):
    backup, blobs = create_history(JobConfig(privacy=PrivacyConfig(5, 1e-8)), version_count=2)
    tombstone = Tombstone()
    if deleted_version:
        digest = compute_lineage_digest(decode_job(backup.job_record))
        tombstone = Tombstone(salt_digest=digest, last_version=deleted_version)
    backup = JobBackup(backup.job_record, backup.versions[:saved_count], "a")
    job = restore_backup(backup, dict(enumerate(blobs)), tombstone, key_id)
    assert job.state == expected_state
    assert job.latest.privacy.spent_epsilon == pytest.approx(5 * is_budget_spent, abs=0.01)


async def test_model_that_is_pruned_during_a_backup_is_not_reported_as_missing(tmp_path):
    backup, blobs = create_history(JobConfig(), version_count=4)
    del blobs[1][backup.versions[1].model_digest]

    async def fetch_blob(blob_id):
        return blobs[blob_id.version].get(blob_id.digest)

    backup_file = await write_backup(backup, fetch_blob, tmp_path, is_live=True)
    assert backup_file.missing_blobs == []
    assert [backup_file.job.retained.has_model(n) for n in range(4)] == [True, False, True, True]


def test_max_version_below_the_saved_version_is_not_moved_into_the_gap():
    backup, blobs = create_history(JobConfig(max_version=1), version_count=4)
    job = restore_backup(backup, dict(enumerate(blobs)))
    assert (job.state, job.config.max_version) == ("finished", job.latest.version)


def test_max_version_excludes_a_gap_whose_next_version_is_damaged():
    backup, blobs = create_history(JobConfig(max_version=4), version_count=2)
    blobs = dict(enumerate(blobs))
    job = restore_backup(backup, blobs)
    assert job.config.max_version == job.latest.version + 3

    damaged_backup = JobBackup(encode_record(job), backup.versions)
    job = restore_backup(damaged_backup, blobs, unix_time=UNIX_TIME + 1)
    # Each damaged version is replaced by a round.
    assert job.config.max_version == job.latest.version + 4
