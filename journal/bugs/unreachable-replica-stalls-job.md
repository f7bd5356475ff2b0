# One aggregator that no peer reached stopped a job that needed a replica in its domain

Status: fixed

**Found by** an independent tester (a model), on separate processes.

**How it showed.** A job had `checkpoint_replica_count = 2` and three failure domains. One aggregator's peer port was cut off, while its heartbeats went on. The job published nothing until that node was killed.
The virtual clock shows the same with the default count and two domains.

**Cause.** An owner needs a replica in as many domains as have a *live* aggregator. So it waited for one that neither it nor a relaying coordinator could reach, and gave up its shard, as did each successor.
The coordinators' probes, which [find such a node](job-keeps-aggregators-that-no-coordinator-reaches.md), ran only at a failing leader, and the choice of replicas ignored their result.

**Fix.** Every coordinator probes the aggregators while any of them reports a failed shard. An aggregator that neither a ready coordinator nor the owner reaches gets no replica, so its domain counts as one of the tolerated failures.
The checkpoint gets the missing replica once a probe is answered.

An owner's own failures would be faster evidence, but an isolated owner sees the same. It would then give receipts for a checkpoint that only it has.
**My first version used only the coordinators' evidence, and a second tester broke it.** If the owner's link healed first, it still committed without a replica, and its crash then lost the round.
Each aggregator now probes the nodes that the coordinators list.

**Cost.** The open round waits for one failed shard and the probes, which is under 15 node timeouts on the virtual clock. A round with a shorter deadline can be lost. While the cluster is overloaded, no aggregator counts as unreachable.
With only two aggregators the unreachable one cannot be set aside, and one run published at a fifth of its usual rate. With three, two runs had 75% and 90% of it.

**Test.** `tests/state_machine/test_unreachable_replica.py`.
