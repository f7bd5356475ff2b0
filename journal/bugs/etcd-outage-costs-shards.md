# A healthy aggregator gave up its shards after a short outage of etcd

Status: fixed

An independent tester (a model) saw it once, and a developer (a model) reproduced one cause on the virtual clock.

**Cause.** A request that started during the outage failed only after it. Its whole duration then counted as a failure of the shard.

**Fix.** A failure counts only if the node was connected to etcd throughout the request.

**Cost.** After an outage, a shard that really fails moves one request later.

**Test.** `test_request_that_failed_during_a_loss_of_etcd_costs_no_shard` in `tests/state_machine/test_unreachable_nodes.py`.
