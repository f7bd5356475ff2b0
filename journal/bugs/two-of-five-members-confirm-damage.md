# Two of five etcd members confirmed each other's damage

Status: fixed

An independent tester (a model) suspected it, and a test reproduced it. A damaged leader's snapshot gives a second member the same damage, which the test writes to both.
Nodes read the damaged value, and a member that compared itself with the other one first was not replaced.

**Cause.** One equal reply counted as a confirmation, which is a majority only of three members.

**Fix.** Nodes and members ask until a majority agrees. Without one, a node refuses a reply that more members contradict than confirm.

**Cost and limits.** With four or five members, a confirmed read takes one more round trip. Of three members, two with equal damage are a majority, and outvote the intact one.

**Test.** `test_two_equally_damaged_of_five_members_are_outvoted` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
