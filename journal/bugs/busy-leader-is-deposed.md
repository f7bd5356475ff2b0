# A busy leader was deposed, and then each successor

Status: fixed

A developer (a model) found it in the logs of [a fault test on busy cores](fault-test-stalls-on-busy-cores.md). At 080c555, 8 of 14 terms began without a fault or handover of the leader.

**Cause.** A node runs one transaction at a time, so the leader's heartbeat waits for a commit. Transactions of half of `node_timeout_seconds` are enough.

**Failed attempt.** The leader wrote a heartbeat beside its running transaction. On three cores, 40 terms became 26, leaders were still deposed, and no more versions appeared. It was undone.

**Fix.** A coordinator waits one more node timeout before an election if the leader's last heartbeat came late, or three of any leader within 15 timeouts.
Its own pauses and partitions do not count. Seed 9415 ran once with each version on two cores, beside different other work, with three coordinators and aggregators, cohorts of 60, and a session for each process of phones:

| Source | Terms | Of these, after a `flapping` handover | Versions | P13 and P18 violations | Lost updates |
|---|---|---|---|---|---|
| 28076d3 | 27 | 9 | 38 | 8 | 0 |
| With the fix | 10 | 5 | 29 | 9 | 0 |

With the fix, one term began without a fault or a handover. The gaps between publications remain.

**Cost.** On busy cores, a real failover takes up to one more node timeout, unless [the leader's port refuses connections](leader-queues-outdated-writes.md). On idle ones, eight successive pauses and kills of the leader took 2.0 to 2.9 s each.

**Replaced.** That rule guessed from earlier heartbeats. The other coordinators now [ask the late one](../late-replies.md#leadership), so a real failover takes one node timeout again.

**Tests.** `test_leader_with_slow_commits_keeps_its_term` and `test_pauses_and_partitions_do_not_delay_a_failover` in `tests/state_machine/test_regressions.py`.
