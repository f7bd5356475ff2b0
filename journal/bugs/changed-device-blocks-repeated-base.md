# One changed device blocked a secure job's repeated base

Status: fixed

An independent tester (a model) changed one device's example count between a lost sum and [its repeat](secure-job-needs-rollback.md). The key holders
[refused the nearly equal list](two-sums-of-one-model.md), and the leader invited the same devices to every retry. Earlier tests had a `min_effective_size` of 1, which refuses nothing.

After that refusal, the leader now invites only as many devices as the quorum and the measured dropout require. It omits at most half a quorum, so that the omitted devices
cannot form a third sum. The holders check the new list as before. If they refuse it too, full and reduced cohorts alternate.

The cost is one refused round, and one version with fewer updates. A fleet with [too few devices above its quorum](fleet-near-quorum-cannot-retrain-model.md) stays blocked, and so does the tester's own case.

The test is `test_refused_list_is_retried_with_fewer_devices` in `tests/integration/key_holder/test_secure_overlap.py`.
