# A node of an earlier release took work that it could not do

Status: fixed

An independent tester (a model) started one node of 0.5.0 after the jobs had moved to format 5. As an aggregator it owned a shard of every round, which
missed its quorum. As the leader it opened no round. It showed as ready, because a heartbeat's format was compared with no job's.

Released code cannot change, so the other nodes do it: such a node is not ready in their snapshots, and another coordinator takes its leadership.
The test is `test_node_of_an_earlier_format_gets_no_work`.
