# After SIGTERM, an etcd error made an aggregator exit with the only copy of a checkpoint

Status: fixed

An independent tester (a model) found it by reading. On the virtual clock, the round was then abandoned.

**Cause.** `hand_over_shards` returned at the first failed transaction.

**Fix.** With an only copy, it waits through the outage for up to 20 node timeouts. It ignores its own readiness in the stale snapshot.

**Cost.** Such an aggregator takes that long to stop while etcd is down. SIGINT stops it at once.

**Test.** `test_leaving_aggregator_keeps_an_only_copy_through_an_etcd_outage` in `tests/state_machine/test_round_survival.py`.
