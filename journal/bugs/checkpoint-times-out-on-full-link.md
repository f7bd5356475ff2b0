# A checkpoint times out on a full link, although it keeps moving

Status: open

In [a benchmark](../link-pings.md) with saturated links, healthy aggregators gave up shards 6 or 7 times in 170 s.

**Cause.** The read timeout started once the kernel had the body, and was three node timeouts at any size. The whole request has one more second per MiB.

**Fixed in part.** The read timeout now has that allowance too. A hedge and the failure detector still replace a dead replica, but an owner that
reaches no live one keeps its shard longer. The benchmark was not repeated.

**Open.** A transfer below 1 MiB/s can still time out. A timeout on the acknowledged bytes was not tried: it would also keep a shard on a slow link.

**Tests.** `test_read_timeout_of_a_checkpoint_grows_with_its_size` and `test_checkpoint_that_keeps_moving_does_not_time_out` in `tests/unit/test_peer_requests.py`.
