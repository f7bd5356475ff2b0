# After a salvage and a restore, the periodic backup refused a newer job

Status: fixed

An independent tester (a model) found this. One `job unpin` between the last backup and the loss was enough.

**Cause.** A restored job could prove only that its source had the same items as the saved record.

**Fix.** It also records its source's salt digest, round ID and version. A later position under the same salt proves descent, if both records are snapshots: from a live cluster, or from a disk without damage.
That alone failed the tester's script, whose job had finished. So the record also has digests of the source's idempotency keys: a command after the saved record's last one is the same proof.

**Cost and limits.** The job record gains `source_position` and `source_commands`, and a job's file `is_snapshot`. Without a round or a version since the backup, and with no command or more than 7, the disk may be the older of the two, so the refusal stays.

**Test.** `test_job_from_a_provably_later_source_is_saved` in `tests/integration/cluster/backup/test_last_copies.py`.
