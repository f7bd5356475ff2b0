# Another cluster's backup replaced the record from which a private job could continue

Status: fixed

A tester (a model) deleted a private job, and restored it in a new cluster, where it is stopped. That cluster's backup then replaced the saved record,
so the job could no longer continue in the cluster that had deleted it.

**Cause.** [The new numbering](../restore-numbering.md) removed the check against this, although one cluster can still continue the job.

**Fix.** `backup create` keeps the saved record if a cluster with another `cluster.key` has restored the job as stopped, and asks for another directory.

**Limit.** A second cluster with a copy of the key is not recognized. Refusing every such record would also fail the periodic backup after a restore into emptied coordinators,
where no cluster can continue the job.

**Test.** `tests/integration/cluster/backup/test_restore_conditions.py::test_backup_of_another_cluster_keeps_a_private_job_that_can_continue`.
