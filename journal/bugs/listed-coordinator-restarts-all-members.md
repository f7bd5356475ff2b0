# One member's pause restarted every etcd while a fourth coordinator was listed

Status: fixed

An independent tester (a model) listed a fourth coordinator without starting it, and paused one of the other three for 13 s. When it resumed, all three restarted etcd, and reads stopped for 2 to 3 s.

**Cause.** [The restart after an isolation](raft-streams-stall.md) took its majority from `[coordinators]`, so two of three voters counted as isolated.

**Fix.** Only the listed coordinators that are etcd's voters count. It costs nothing.

**Test.** `test_listed_coordinator_that_is_no_voter_does_not_isolate_a_member` in `tests/integration/etcd_supervisor/test_stalled_streams.py`.
