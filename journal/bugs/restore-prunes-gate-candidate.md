# A restore pruned the candidate of a recent comparison

Status: fixed

An independent tester (a model) found it. After the restore of a job with a retention policy, the candidate's release was refused.

**Cause.** The restore dropped the candidates' pins, whose expiry times are on the lost cluster's clock.

**Fix.** They stay for an hour after the restore.

**Cost and limits.** Up to 16 more models per job in that hour.

**Test.** `test_restore_keeps_the_candidate_of_a_recent_comparison` in `tests/integration/cluster/backup/test_restore_conditions.py`.
