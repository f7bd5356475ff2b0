# `backup expire --all` deleted the model that another saved job had released

Status: fixed

An independent tester (a model) found this. That job could then not be restored. A lead also reproduced: one damaged job file stopped `expire` for every job, sums included.

**Cause.** Only the ordinary expiry looked for releases, and it failed at the first unreadable file.

**Fix.** Both use one search. `--all` refuses and names the job or the unreadable file. The ordinary expiry then keeps the models, deletes the rest, and exits with 1.

**Cost and limits.** Of two deleted jobs that have released each other's models, one file must be moved away first, as the message says.

**Test.** `test_model_that_another_saved_job_may_need_is_not_deleted` in `tests/integration/cluster/backup/test_last_copies.py`.
