# After a partition had healed, the leader's crash stopped the cluster for a minute

Status: fixed

An independent tester (a model) dropped a follower's packets for 60 s, waited until every node was ready, and killed the leader. No read succeeded for 47 s, in three of three runs with etcd 3.5.

**Cause.** The streams between the two followers stayed established, in TCP's retransmission backoff, with 45 s until the next attempt. The leader's streams recovered, so the member caught up and was ready, but the followers could not exchange votes.

**Fix.** A member that has had no majority's replies for 10 s restarts its etcd once one of those peers answers again, unless that peer's etcd has restarted. The outage was then 1 s with three coordinators, and 3 s with five.

| Other option | Verdict |
|---|---|
| Stop etcd during the isolation | If only the nodes' own port is cut, every member would stop a working etcd. |
| Restart on both sides of a stalled stream | The majority would lose its quorum. |
| Set `TCP_USER_TIMEOUT` on etcd's listener through `pidfd_getfd` | Containers forbid that call by default. Not built. |

**Cost.** Such a member is unready for one more start of etcd, also after a pause of its node. A witness message has `run_id`, which 0.6.0 ignores.
A cut between two followers alone isolates neither, and still waits for TCP.

**Test.** `tests/integration/etcd_supervisor/test_stalled_streams.py` checks the decision, and the restart of a real member. Only the tester's script has a real partition, since the backoff takes a minute to grow.
