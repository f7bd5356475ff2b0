# A withdrawal during a backup left a release without its artifact

Status: fixed

An independent tester (a model) withdrew a release while `backup create` ran. It exited with 0, and its record served that release without the artifact (3 of 3 runs). A
released model that was pruned after the withdrawal had the same result.

**Cause.** A blob that the cluster had deleted meanwhile counted as unneeded, although the record that was read before still needed it.

**Fix.** The command checks that the record can do without every such blob. Otherwise it reads the record again, and exits with 1 after four attempts.

**Cost and limits.** A repeated attempt reads the saved blobs again.

**Test.** `test_saved_releases_have_their_files_despite_a_withdrawal` in `tests/integration/cluster/backup/test_backup_races.py`.
