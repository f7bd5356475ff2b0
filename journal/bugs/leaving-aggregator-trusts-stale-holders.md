# During an etcd outage, a leaving aggregator relied on a holder that had crashed

Status: fixed

An independent tester (a model) stalled etcd, killed one holder of a checkpoint and sent SIGTERM to the other. It exited within 2 s,
and a round with 8 receipts was abandoned although a third aggregator was healthy.

**Cause.** `hand_over_shards` looked for another copy in the snapshot from before the outage.

**Fix.** After an etcd error, a leaving aggregator stays while it holds any checkpoint. A first attempt only restarted the handover timeout
when etcd returned. It passed on the virtual clock, but the real cluster, whose transactions stayed slow, still lost the round.

**Cost.** Such an aggregator takes up to 20 node timeouts to stop, also if it has handed over to the only other aggregator. SIGINT stops it at once.

**Test.** `test_leaving_aggregator_keeps_a_checkpoint_whose_other_holder_crashes_in_an_etcd_outage` in `tests/state_machine/test_round_survival.py`.
