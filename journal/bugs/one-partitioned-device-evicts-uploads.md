# One device that could not reach its aggregator ended all uploads there

Status: fixed

Found by an independent tester (a model), as a regression of [an unreleased fix](isolated-node-keeps-work.md). 29 devices uploaded for 24 s, and one
could not connect to its shard's owner. That node was set aside after 5 s, its uploads restarted, and the round missed its quorum.

**Cause.** Only the start of a request showed that devices reach the node.

**Fix.** Before a node reports itself as `unreachable`, each upload whose connection has received a packet in the last 5 s counts as an arriving device.
A silent upload does not count, so it does not hide a node that has lost its link.

**Cost.** A minority that cannot reach an owner gets no other one until those uploads have ended.

**Test.** `test_one_redirected_device_does_not_end_the_uploads_in_progress`.
