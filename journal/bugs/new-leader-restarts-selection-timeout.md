# Each new leader restarted `selection_timeout_seconds`

Status: fixed

A developer (a model) found it by reading, and reproduced it on the virtual clock. A job with a quorum of devices, but no full cohort, opened no round
while the leader changed every 25 s.

**Cause.** Only the leader's memory held the time at which the quorum was reached.

**Fix.** The leader stores the wait in the selecting round every 3 s. Its successor continues it if the quorum returns within the timeout.
It still waits five node timeouts, because a round that opened with the first returning devices would have a bare quorum.
The wait after which an evaluation that lacks devices fails had the same fault, and held up training. The leader stores its start once.

**Cost and limits.** Such a selection writes the job's record up to 7 more times by default. It needs format 5.

**Tests.** `tests/state_machine/test_selection_timeout.py` and `tests/state_machine/test_evaluation_restarts.py`.
