# An unrelated blocked job prevented the withdrawal of a staged release

Status: fixed

An independent tester (a model) flipped one bit in an unrelated job's record. `release withdraw` then failed, and 20% of the devices kept the staged model.

**Cause.** The fix of `blocked-job-loses-its-guards` refused every fallback to an initial model while a job was unreadable, even one that the other devices were served.

**Fix.** A withdrawal skips that refusal for the model of the served complete release. The flags of readable jobs still apply.

**Cost and limits.** If the unreadable job has flagged that model, the staged devices return to it too. A complete release needed [another fix](blocked-job-prevents-complete-withdrawal.md).

**Test.** `test_undecodable_job_is_not_taken_for_absent` in `tests/integration/cluster/test_isolation.py`.
