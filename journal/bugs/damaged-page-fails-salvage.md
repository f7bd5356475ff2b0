# One damaged page of version records cost a backup or salvage the whole job

Status: fixed

Found by an independent tester (a model). Every model and manifest was intact.

**Cause.** A saved job needs every version's record, and only the page had those of 100 versions.

**Fix.** They are rebuilt from the manifests, down from the next intact record, whose digest proves them. Records that
the directory already has are preferred.

**Cost and limits.** A rebuilt record has no publication time, which the command reports with exit code 1. If one of
those manifests is lost too, or archived in another directory, the job is still not saved.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_lost_page_of_records_is_rebuilt_from_the_manifests`, and
`test_salvage_keeps_a_job_with_damaged_records` for a damaged version or evaluation record in etcd.
