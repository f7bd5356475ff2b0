# A node that had missed an outage advanced the cluster clock, which ended the open round

Status: fixed

An independent tester (a model) paused one aggregator while all other nodes were down for 40 s. When it resumed, the open round was
abandoned 35 s before its deadline.

**Cause.** Restarted nodes continue from the last stored heartbeat, the paused node had counted the outage, and every node adopts the
highest time.

**Fix.** A node whose last read is older than the node timeout writes that read's time in its heartbeat. If its next read shows that
other instances have become ready, and that its own clock is ahead of all heartbeats, it sets its clock back to theirs.
Stopping every clock without etcd was rejected by reasoning: that would extend deadlines which devices have been told, and repeat
their retry delays, in every etcd outage.

**Cost.** The returning node's own clock steps back once. No other node sees a time decrease.

**Test.** `test_node_that_missed_an_outage_does_not_end_the_round` in `tests/state_machine/test_round_survival.py`.
