# `job create` timed out on a model with the permitted number of tensors

Status: fixed

An independent tester (a model) created a job of 65,536 tensors. After a minute the command said that no coordinator had answered.

**Cause.** The checks of the tensors' roles took longer than the client's timeout, and each retry began them again.

**Fix.** The CLI and the coordinator first check [the new limit of 4,096 tensors](many-tensors-stall-other-jobs.md), and name it. The tester's control shows that such a job is created in time.

**Test.** `test_new_job_has_at_most_4096_tensors` in `tests/unit/core/test_tensor_roles.py`.
