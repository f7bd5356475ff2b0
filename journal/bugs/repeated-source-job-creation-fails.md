# Repeating the creation of a `[source]` job failed after an update and the source's deletion

Status: fixed

Found by an independent tester (a model).

**Cause.** The request was compared with the job's current settings.

**Fix.** It is compared with those of version 0.

**Cost and limits.** If that manifest is archived, the current settings still decide.

**Test.** The test of a job with a `source` in `tests/integration/coordinator/leader/test_targeting.py`, which updates the job before it
repeats the creation.
