# After a rollback to a young version with a high number, a job rejected every honest update

Status: fixed

An independent tester (a model) trained a model of zeros for 15 versions, rolled back to version 0, and later to version 17, which had one step. Every round was then
abandoned with `outlier_update` (`weights`), because an honest delta of so young a model resembles the model. A second restore of version 1 with `--last-version 20` did the same.
An archived young `[source]` also got no age if its job's latest version had none.

**Cause.** `derive_rollback` took the restored version's number as the model's age, and the latest version decided whether there was an age at all.

**Fix.** A rollback, a restore, a repeated base and a `[source]` have the age in the manifest of the version that they copy. If that manifest is archived, the steps are counted
in the version records. If the latest version has no age either, the model is compared with version 0. `verify` derives no age, so a job of format 4 gets the fix too, and 0.5.0 verifies it.

**Cost.** A rollback reads one more manifest. The comparison needs the model of version 0, and without it the version counts as trained.

**Tests.** `test_rollback_and_source_have_the_age_of_their_version` in `tests/integration/aggregator/test_young_source.py`, and `test_repeated_model_keeps_its_age` in `tests/unit/core/aggregation/test_outliers.py`.
