# A private job whose last sum was lost never finished

Status: fixed

An independent tester (a model) killed all nodes just after the key holders had endorsed a secure private job's last round. The job stayed `blocked` at "2 of 3 rounds", and no retry could succeed.

**Cause.** Only the next published version charged a lost sum, and only the latest version's account ended a job.

**Fix.** If the key holders have no training sum left, the leader stores the closed account in `Job.final_privacy`. The job is then `finished`, and its status, summary and metrics show that account.
Each version keeps its own, since no published model depends on the lost sum. A job that has opened no round stays blocked with the reason, because a deleted job with its ID has spent the budget.
Publishing an unchanged model as a closing version was rejected: it needs a further kind of manifest for every verifier.

**Cost.** One optional field in the job's record. The job finishes when its next cohort is ready to open, because only then are the holders asked.

**Test.** `test_job_whose_last_sum_is_lost_finishes` in `tests/integration/key_holder/test_private_rounds.py`.
