# A backup could hold a release without its model

Status: fixed

An independent tester (a model) found it by reading, and a test confirmed it. `backup create` exited with 0, but the releasing job could be restored only by
withdrawing that release.

**Cause.** Jobs are saved one after the other. A later job could release a version that an earlier one, or a new one, had published since.

**Fix.** The command saves again each job whose released version is missing, in up to four passes, and otherwise names the version and exits with 1.

**Cost.** Another incremental backup of that job.

**Test.** `test_backup_saves_the_models_of_releases_made_meanwhile` in `tests/integration/cluster/backup/test_backup_races.py`.
