# `backup expire` deleted an intact model that a restore had omitted

Status: fixed

A developer (a model) found this while fixing the other last copies. A job was restored from a copy that lacked a model. The next backup and expiry of the original
directory deleted that model's only intact copy.

**Cause.** The restored job's record listed the model as pruned.

**Fix.** The record also lists the versions that were omitted for damage, and `expire` keeps their models. `backup fetch` and a later restore can read them.

**Cost and limits.** The record lists the last 1,024 such versions, and only `expire --all` deletes their models.

**Test.** `test_model_that_a_damaged_copy_lacked_does_not_expire` in `tests/integration/cluster/backup/test_last_copies.py`.
