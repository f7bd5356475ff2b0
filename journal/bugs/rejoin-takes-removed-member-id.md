# An emptied coordinator never rejoined if it started beside a lagging one

Status: fixed

An independent tester (a model) emptied one coordinator of five while another was cut off for 10 s. Its etcd logged "permanently removed", exited once,
and then ran without answering, also after a restart. Its unused learner blocked every other rejoin.

**Cause.** An etcd without data takes its ID from the member list of the first peer that answers. The lagging peer still listed the removed ID.
The supervisor recognized a removal only by repeated exits, but a member without a configuration contacts nobody, so nothing makes it exit again.

**Fix.** While its member is not a voter, the supervisor compares the ID in etcd's output with a member list that follows a linearizable read on the same peer. If the ID is absent, it rejoins.
That needs no stored state, so it also repairs a disk on which 0.6.0 is stuck.

| Other option | Why not |
|---|---|
| Start only once every peer lists the new ID | A peer that is down at the check can answer etcd a moment later. |
| Rejoin after a timeout | It would delete an intact member during a partition, and could interrupt every transfer of a large snapshot. |
| The plain member list | A lagging peer lacks a valid new ID, and would cause a rejoin. |

**Cost.** While the lagging peer stays behind, the member can rejoin every few seconds. Only learners change. In the tester's script all five were ready 5 and 8 s after the partition.

**Test.** `test_member_that_takes_its_removed_id_from_a_lagging_peer_rejoins` in `tests/integration/etcd_supervisor/test_etcd_membership.py`, with etcd 3.4 and 3.5.
