# A restored job pruned a model that was released during its backup

Status: fixed

An independent tester (a model) released an existing version of a job that `backup create` had already saved. After that job's restore, its retention policy
pruned the model, and the restore of the releasing job was refused.

**Cause.** The command checked that the source's backup lists the version, but not that it has the release's pin.

**Fix.** It saves a source without the pin again. If the pin is still absent, as after a withdrawal, it saves both jobs again.

**Cost and limits.** More incremental backups of these jobs. An earlier backup with this gap needs `--pin` in the source's restore.

**Test.** `test_backup_saves_the_pin_of_every_saved_release` in `tests/integration/cluster/backup/test_backup_races.py`.
