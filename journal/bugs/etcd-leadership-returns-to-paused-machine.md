# etcd's leadership returned at once to a machine that had just lost it

Status: fixed

Found in the logs of a full-size run of the portfolio. Without a fault, etcd's leadership was moved back twice in 7 s, and for 25 s commits took up to 10 s.

**Cause.** The host of the cluster's leader took up to 40% of its time. Its member logged heartbeats that were 0.6 s late, against an election timeout of 0.5 s, so another member was elected.
That one handed the leadership back within seconds, since the leader's commit time is a lower quartile and hides pauses. etcd refuses writes during a transfer, and the next pause caused the next election.
[Slow scans](scan-delays-heartbeats.md) probably lengthened each interruption. The logs cannot separate the two.

**Fix.** A member that is elected while the cluster's leader stays the same keeps the leadership for 60 s, unless it is slow or impaired itself.

**Cost.** For that minute, the commits of the leader's jobs take two round trips instead of one, like those of the other coordinators.

**Test.** `test_only_a_slow_member_returns_an_election_that_it_has_just_won` in `tests/state_machine/test_unreachable_nodes.py`.
