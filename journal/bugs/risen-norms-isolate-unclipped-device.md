# After a sudden rise of norms, a rollback revealed the one unclipped device

Status: fixed

A developer (a model) found it while fixing [the case of a low `clip_norm`](normalized-round-isolates-unclipped-device.md). All norms but one doubled within a round, so the adapted clip norm
clipped all other updates. After a rollback, the key holders accepted the same list for the normalized round, and the two sums differed in only the unclipped update.
An independent tester (a model) showed the same leak without a rise, for apps whose gradient clipping gives all devices but one the same norm.

Holders saw no norms, and judged a clip norm by the preceding round's third quartile.

Coordinators now give them each clipping round's histogram of norms. A normalized round may repeat that round's list only if no combination of the two sums
can give one device over about 4 / `min_effective_size` of its squared coefficients, for any assignment of the weights and any norms within the bins. Exact values, which differ
only in the clipped updates, need the same bound. A missing histogram, or a clipping round after a normalized one, is a refusal.

Three sums had a similar gap: a list that was a combination of two earlier ones passed, whatever their clip norms. That now needs lists that it could also repeat.

The bound is strict. With a `min_effective_size` of 25 and log-normal norms with a sigma of 0.5, it accepted 10 of 10 simulated fleets of 60 equal weights,
but with weights of 1 to 4 none of 200 devices, and all of 1,000. A refused list is retried with fewer devices.
A retry with the earlier clip norm was implemented and removed, because it [revealed a device whose data had changed](clip-norm-retry-isolates-changed-device.md).

The cost is one more request and disk write per holder and round, off the critical path. A fleet that repeats its list exactly can lose one round after a rollback.
A fleet [barely above its quorum](fleet-near-quorum-cannot-retrain-model.md) is blocked unless the bound holds.
Holders cannot verify the histogram, so [servers that lie](crafted-secure-round.md) still pass.

The tests are `test_normalized_round_cannot_isolate_a_device_after_norms_rose` and the two after it in `tests/integration/key_holder/test_secure_overlap.py`, and `tests/unit/test_norm_spread.py`.
