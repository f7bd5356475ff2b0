# The normalized round after a rollback revealed the one unclipped device

Status: fixed

An independent tester (a model) rolled back a secure job whose `clip_norm` clipped 59 of 60 updates. The difference of two versions had a cosine of 0.99 with the other update.

Key holders [exempted a normalized round](changed-clip-norm-isolates-device.md) from the comparison of clip norms, although normalization changes only the unclipped updates.

A normalized and a clipping round may now have the same list only if the clip norm is at least the third quartile of the preceding round's norms. Holders read that
quartile from the plan's outlier limits. An adapted clip norm meets the condition, so an ordinary rollback costs nothing. [A sudden rise of norms](risen-norms-isolate-unclipped-device.md) still leaks.

If the configured `clip_norm` clips over a quarter of the updates, a fleet that repeats its list after a rollback loses one round, and then trains with
[a smaller cohort](changed-device-blocks-repeated-base.md). One [barely above its quorum](fleet-near-quorum-cannot-retrain-model.md) is blocked.

The tests are `test_normalized_round_cannot_isolate_the_unclipped_device` and `test_fleet_of_one_quorum_continues_after_a_rollback`.
