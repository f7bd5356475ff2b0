# `backup salvage` omitted a job with a damaged key, and exited with 0

Status: fixed

Found by an independent tester (a model), with one flipped bit in the etcd key of a job.

**Cause.** The list of jobs came from those keys alone. An evaluation with a damaged key was omitted in the same way.

**Fix.** A job with blobs and version records but no job record is named, and so is a retained evaluation without a
record. The command exits with 1.

**Cost and limits.** That job is named, not saved. An interrupted restore that has written version records is named too.

**Test.** `tests/integration/cluster/backup/test_salvage.py::test_job_with_a_damaged_key_is_named_and_a_deleted_job_is_not` and
`test_evaluation_with_a_damaged_key_is_named`.
