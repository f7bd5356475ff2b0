# Commands between the restores of jobs that release each other left a release without its model

Status: fixed

An independent tester (a model) suspected it, and a test reproduced it. After the first restore, a new job could take the absent source's ID,
or the source could be restored from an older backup. The first job then served a model that did not exist. A withdrawal was refused if the previous release was the absent source's too.

**Cause.** These commands assumed that the source of every release exists, which the first restore suspends.

**Fix.** No job is created with an ID whose version another job has released. A restore is refused if it lacks a model that another job serves. A withdrawal skips the models that the cluster lacks.

**Cost and limits.** The ID of a source that is never restored stays reserved while a release that is not withdrawn names it.

**Test.** `test_withdrawal_between_cyclic_restores_skips_the_absent_job` and the next two tests in `tests/integration/cluster/backup/test_restore_conditions.py`.
