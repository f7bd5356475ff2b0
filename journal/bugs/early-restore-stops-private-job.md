# A restore before the aggregators' start stopped a private job for good

Status: fixed

Found by an independent tester (a model). The next periodic backup then replaced the record that could have continued.

**Cause.** An unknown `cluster.key` counted as a different one, and any restored job could replace the saved record.

**Fix.** Such a restore is refused until the key is known. A job that was restored as stopped under another key does not replace
its saved record. A backup that is made while the key is unknown keeps the saved key ID.

**Cost.** Backups of such a stopped job need another directory.

**Tests.** The two with `cluster_key` in their names in `tests/integration/cluster/backup/test_restore_conditions.py`.
