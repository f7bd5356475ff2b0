# With two equally damaged etcd members of four, one crash hid a job

Status: fixed

An independent tester (a model) flipped one bit in a job's key on two members, and killed a third. Nodes answered `unknown_job`,
`job create` took the ID, and the new job's versions replaced the published ones. Five members had the same bug while two were down.

**Cause.** A node accepted a reply if as many other members confirmed it as contradicted it. With its source, these need not be a majority.

**Fix.** A reply that any member contradicts needs a majority, or it is [compared by checksums](even-split-of-four-members-stops-cluster.md).
A source that most of the answering members contradict stays refused, because the silent one may contradict it too.
A node remembers the refusal until a majority has answered for that range, so that no retry passes during a timeout.

**Cost and limits.** In the tester's case, no node can scan the state until the fourth member is back. With one member of four damaged and another down,
a differing record without a checksum blocks its job, and one outside the state is refused. A node that has seen no difference yet still accepts a reply if no intact member answers in time.

**Test.** `test_two_members_that_are_no_majority_hide_no_job` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.

This fix and its tests were [replaced](../etcd-member-proofs.md) in 0.6.0.
