# A pause stopped the cluster while a dead coordinator's replacement was listed

Status: fixed

An independent tester (a model) killed one coordinator of three, listed a fourth without starting it, and paused one of the other two for 13 s. Neither was ready again until the fourth started.

**Cause.** Both [restarted etcd after their isolation](raft-streams-stall.md), and a start needs a majority of `[coordinators]`, which two of four are not.

**Fix.** [The check before that restart](restart-without-host-counter-stops-cluster.md) includes this majority.

**Cost.** The restart is postponed, so it happens when such a majority next answers.

**Test.** `test_isolated_member_keeps_its_etcd_if_no_listed_majority_answers` in `tests/integration/etcd_supervisor/test_stalled_streams.py`.
