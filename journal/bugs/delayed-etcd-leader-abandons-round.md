# A delay on the link of etcd's leader stopped the cluster and abandoned the open round

Status: fixed

An independent tester (a model) raised the delay on that link to 0.6 s per direction. Every aggregator answered 503 for a minute,
and a round with 8 receipts was abandoned although all of its holders ran.

**Cause.** Raft keeps a leader whose heartbeats arrive late but regularly. The other nodes' transactions crossed the link four times and
timed out, so only the delayed coordinator wrote heartbeats. It counted the others as dead. A transfer of etcd's leadership needed
reports through etcd, and Raft aborts one whose round trip exceeds the election timeout.

**Fix.** Missing holders count toward their timeout only while a majority of the coordinators is live. etcd's leader restarts its member
if its round trip to a majority exceeds the election timeout for two node timeouts, and a majority of the others is fast or cannot report.
If every link is that slow, an election would fail, so it stays.

**Cost.** In one run with four such faults, reads failed for 9 to 22 s each time, and the round survived. That member has no vote until its restart succeeds. Each coordinator opens two TCP connections per second to each other one.
An etcd that the operator runs is left alone: the round then waits, and is not abandoned.

**Tests.** `test_round_survives_while_only_the_leader_reaches_etcd` in `tests/state_machine/test_round_survival.py`,
`tests/integration/coordinator/leader/test_leadership_balancer.py` (real members, with a substituted measurement), and the rule's cases in `tests/unit/core/placement/test_impairment.py`.
