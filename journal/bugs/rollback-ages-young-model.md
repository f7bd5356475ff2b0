# After a rollback to a young version with a high number, a job rejects every honest update

Status: open

An independent tester (a model) trained a model of zeros for 15 versions, rolled back to version 0, and later to version 17, which had one step. Every round was then
abandoned with `outlier_update` (`weights`), because an honest delta of so young a model resembles the model. A second restore of version 1 with `--last-version 20` does the same.

**Cause.** `derive_rollback` takes the restored version's number as the model's age.

**Attempts.** None yet. A rollback could read the age from the restored version's manifest, as a job with a `[source]` does. `verify` must then derive it too, also if that manifest is archived.

**Test.** `test_rollback_keeps_the_age_of_a_young_version_with_a_high_number` in `tests/unit/test_open_learning_bugs.py`.
