# After one flipped bit, `backup salvage` omitted the last version and exited with 0

Status: fixed

An independent tester (a model) flipped a bit in the key of a job record's newest revision. A damaged value of that revision cost the whole job.

**Cause.** etcd then serves the previous revision, and the command read only what etcd served.

**Fix.** The command also reads the database file, and takes the newest revision that decodes as this job, under the job's key, its copy in the change log, or a key one bit away.
It exits with 1 unless etcd served that one. It names an evaluation or the audit log whose last revision has such a key.

**Cost.** The database is read into memory once.

**Test.** `test_damage_around_the_last_job_record_costs_no_version` and `test_audit_log_with_a_damaged_key_is_named` in `tests/integration/cluster/backup/test_salvage.py`.
