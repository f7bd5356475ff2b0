# A salvage replaced a backup's releases by those of a damaged disk

Status: fixed

An independent tester (a model) damaged both copies of a release record, and salvaged into the periodic backup. The command exited with 1, but the backup's releases had
gone from `[1]` to `[]` (3 of 3 runs). A test showed the same for the guard's flags.

**Cause.** A later round or version counted as proof that the whole record was later, but a salvage can join a new round record with an old or empty release or quality
record.

**Fix.** A salvage also needs every [item of the saved record](../backup-and-restore.md#when-a-record-may-be-replaced), its last release and its withdrawals. If a record
has no intact copy, the error says what the job is saved without.

**Cost and limits.** A salvage into the periodic backup is refused after an unpinning that the backup lacks, since a disk cannot prove it. The runbook salvages into a new
directory. There, flags without any intact copy are lost, and the command says so and exits with 1.

**Test.** `test_lost_release_record_does_not_replace_the_saved_one` in `tests/integration/cluster/backup/test_salvage.py`.
`test_earlier_secondary_records_do_not_replace_the_saved_ones` in `tests/integration/cluster/backup/test_last_copies.py`.
