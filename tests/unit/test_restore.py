"""The job record that a restore creates, and backups from a source that lacks blobs."""

import numpy as np
import pytest

from rookfl.cluster.backup import write_backup
from rookfl.coordinator.api.administration import _create_restored_job
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.rounds import transitions
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.versions.publication import create_initial_version, derive_rollback
from rookfl.protocol.administration import JobBackup, Restore
from rookfl.storage.state.records import encode_record
from rookfl.storage.state.tombstones import Tombstone

NEW_SALT = "1" * 32


def create_history(config, version_count):
    """Return a backup, and its blobs by version and digest."""
    publication = create_initial_version("job", config, {"a": np.ones(2, np.float32)})
    job = transitions.create_job("job", "0" * 32, config, publication.record, 0.0)
    publications = [publication]
    for _ in range(version_count - 1):
        record, blobs = publication.record, publication.blobs
        manifest = decode_manifest(blobs[record.manifest_digest])
        publication = derive_rollback(record, manifest, config, 0, blobs[record.model_digest])
        job = transitions.add_version(job, publication.record)
        publications.append(publication)
    backup = JobBackup(encode_record(job), [item.record for item in publications])
    return backup, [item.blobs for item in publications]


@pytest.mark.parametrize(
    ("privacy", "expected_state"), [(None, "paused"), (PrivacyConfig(5, 1e-8), "stopped")]
)
def test_restored_job_has_a_new_salt_and_skips_round_ids(privacy, expected_state):
    backup, _ = create_history(
        JobConfig(privacy=privacy, adaptive_clipping=False, max_example_count=1), version_count=1
    )
    job = _create_restored_job("job", Restore(backup, 70, NEW_SALT), Tombstone(), None, now=0.0)
    assert (job.state, job.salt) == (expected_state, NEW_SALT)
    assert job.last_round_id > 70


@pytest.mark.parametrize(
    ("job_id", "indices", "expected_message"),
    [
        ("other", [0, 1, 2], "holds job"),
        ("job", [0, 2], "consecutive"),
        ("job", [0, 1], "version 2"),
    ],
)
def test_inconsistent_backup_is_refused(job_id, indices, expected_message):
    backup, _ = create_history(JobConfig(), version_count=3)
    backup = JobBackup(backup.job_record, [backup.versions[index] for index in indices])
    with pytest.raises(ValueError, match=expected_message):
        _create_restored_job(job_id, Restore(backup, 70, NEW_SALT), Tombstone(), None, now=0.0)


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


@pytest.mark.parametrize(("key_id", "expected_state"), [("a", "paused"), ("b", "stopped")])
def test_private_job_continues_only_under_the_same_cluster_key(key_id, expected_state):
    backup, _ = create_history(JobConfig(privacy=PrivacyConfig(5, 1e-8)), version_count=1)
    restore = Restore(JobBackup(backup.job_record, backup.versions, "a"), 70, NEW_SALT)
    assert _create_restored_job("job", restore, Tombstone(), key_id, 0.0).state == expected_state


async def test_model_that_is_pruned_during_a_backup_is_not_reported_as_missing(tmp_path):
    backup, blobs = create_history(JobConfig(), version_count=4)
    del blobs[1][backup.versions[1].model_digest]

    async def fetch_blob(blob_id):
        return blobs[blob_id.version].get(blob_id.digest)

    backup_file = await write_backup(backup, fetch_blob, tmp_path, is_live=True)
    assert backup_file.missing_blobs == []
    assert [backup_file.job.retained.has_model(n) for n in range(4)] == [True, False, True, True]
