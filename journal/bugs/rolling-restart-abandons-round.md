# A rolling restart abandoned the open round if one of its shards had no report yet

Status: fixed

Two independent testers (models) found it by following the runbook, with no fault. At the last aggregator's restart, the round was
abandoned with its receipts: "every aggregator that held shard 0 is down or has restarted".

**Cause.** The `holders` of a shard without a checkpoint were the instances that were ready at the opening, and nothing renewed them.
The leader took their restart for the loss of a checkpoint that never existed.

**Fix.** Such a shard has given no receipt, so it is never lost, and any aggregator can take it. Hosts may be upgraded in any order,
and a leader of 0.5.0 keeps the old rule, so a new owner also renews `holders`. After SIGTERM, an aggregator gave up its handover after
2 node timeouts even if it had the only copy of a checkpoint. It now waits up to 20 in that case.

**Cost.** One etcd write when an empty shard moves. A round without any report now continues after a restart of all nodes.

**Tests.** `test_round_with_empty_shards_survives_rolling_restarts` and `test_leaving_aggregator_waits_for_the_slow_transfer_of_an_only_copy`
in `tests/state_machine/test_round_survival.py`, and `tests/robustness/scripts/rolling_restart.toml`.
