# A checkpoint timed out on a full link, although it kept moving

Status: fixed

A developer (a model) found it in [a benchmark](../link-pings.md) with saturated links: healthy aggregators gave up shards 6 or 7 times in 170 s.

**Cause.** The read timeout started once the kernel had the body, and was three node timeouts at any size. The whole request had one more second per MiB.
A first fix gave the read timeout that allowance too, which left transfers below 1 MiB/s.

**Fix.** The timeout of a checkpoint or blob restarts whenever the peer's kernel acknowledges more of it. On a link of 2 Mbit/s with TLS,
4 MiB timed out after 10 s in two of two calls, and now arrive after 17.8 s. The benchmark was not repeated.

**Cost and limits.** An owner keeps its shard on a slow link until it is set aside. So that every wait ends, a transfer below 64 KiB/s still times out.
A peer gets up to 8 s more for the bytes that it has buffered, so a stalled transfer fails that much later. Only Linux reports acknowledged bytes.

**Tests.** `test_checkpoint_that_keeps_moving_does_not_time_out` and `test_checkpoint_that_stops_moving_times_out` in `tests/unit/node/test_peer_requests.py`.
The first has a slow link, and a peer that acknowledges the whole body at once and reads it slowly.
