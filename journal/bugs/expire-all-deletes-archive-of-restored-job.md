# `backup expire --all` deleted the archive of a restored job

Status: fixed

An independent tester (a model) deleted an outdated backup from the directory to which the restored job archived. The command exited with 0, and 10 of 18 versions no
longer verified (3 of 3 runs).

**Cause.** It looked for a manifest's parent at `version - 1`, and a restore's version follows a gap. It also had no trace of a job that had archived only shared
manifests, and took a damaged manifest for none.

**Fix.** Parents are found by digest. Every earlier manifest stays if a parent is unknown, or an unlisted blob is damaged. `job archive` also copies the manifests at
which jobs with one ID diverge: version 1, and the first of each restore. One listing decides what is deleted.

**Cost and limits.** One more manifest per restore in an archive. As its help says, `--all` still deletes the manifests that the saved job itself has archived, even if a
restored job that has never archived there descends from it.

**Test.** `test_outdated_backup_is_deleted_without_the_live_archive` and `test_deleted_backup_leaves_the_first_manifest_of_a_new_job` in
`tests/integration/cluster/backup/test_last_copies.py`.
