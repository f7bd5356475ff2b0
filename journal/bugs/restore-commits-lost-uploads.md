# A restore succeeded although its uploads were lost meanwhile

Status: fixed

An independent tester (a model) found it by reading, and a test confirmed it. If every coordinator that had received a blob lost it before the end of the restore,
the command exited with 0, and that version had no model.

**Cause.** No coordinator repairs the blobs of a job that does not exist yet, and the commit checked only the latest version.

**Fix.** Before the commit, the coordinator fetches each retained blob that it lacks. It refuses the restore if more are absent than the backup itself lacks.

**Cost and limits.** One directory listing per version. It proves one copy, and the other coordinators fetch what they lack after the commit, so keep the backup.
A command of 0.5.0 gets no such check.

**Test.** `test_restore_whose_uploads_are_lost_is_refused` in `tests/integration/cluster/backup/test_backup_races.py`.
