# etcd's new leader tried to hand over to the coordinator that had just failed

Status: fixed

A developer (a model) found it in the logs of [a fault test on busy cores](fault-test-stalls-on-busy-cores.md). All eight kills, pauses and partitions of a leader in
three runs were followed by "etcd's leadership has not moved". etcd refuses writes during such a transfer, for up to an election timeout, and the move to the real leader then waited 5 s.

**Cause.** etcd elects a leader in a quarter of `node_timeout_seconds`. The failed coordinator then still counted as live and leading.

**Fix.** A member that leads etcd hands over only after it has seen a further heartbeat of the leader.

**Cost.** The move comes one heartbeat later.

**Test.** `test_etcd_leadership_moves_only_to_a_leader_that_sends_heartbeats`.
