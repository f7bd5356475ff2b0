# A job with many tensors stalled other jobs and filled the coordinators' memory

Status: fixed

An independent tester (a model) ran one round of a 14 MB model with 65,536 tensors. It stayed `sealed` for over 200 s, another job had gaps of 22 s, and two coordinators grew from 0.8 to 5.5 GB.

**Cause.** Eight threads ran Python code for each tensor, and occupied the pool that all jobs share. The other job's cancelled calls stayed in the pool's queue with their arrays.

**Fix.** Small tensors share one thread, and a queued call has no reference to a finished step. [That leaves over a millisecond per tensor](../optimizer-threads.md#many-small-tensors), so a new job has at most 4,096, and a larger one is refused at once.

**Cost.** 0.6.0 stated 65,536 tensors, although no round of such a job ended. At 4,096, the default optimizer's step takes about 10 s. Beside such a round, the other job kept 29 of its 30 versions a minute, with one election on six shared cores.

**Test.** `tests/unit/core/optimizers/test_threads.py`, and `test_new_job_has_at_most_4096_tensors`.
