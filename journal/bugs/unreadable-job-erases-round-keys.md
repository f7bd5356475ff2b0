# A coordinator that could not decode a secure job erased the open round's keys

Status: fixed

An independent tester (a model) found it by reading, and a unit test confirmed it. It was not run on a cluster.

**Cause.** Every coordinator asks the key holders to erase an attempt once its round or job has ended. A listener gets `None` for an unreadable job as for a deleted one, so one coordinator could make the round's sum unreadable for all.

**Fix.** A coordinator erases nothing of a job that it cannot read.

**Cost.** If no coordinator can read the job, the holders keep the attempt's keys for longer.

**Test.** `test_keys_of_an_unreadable_job_are_not_erased` in `tests/unit/coordinator/test_unmasking.py`.
