# After a sudden rise of norms, a rollback reveals the one unclipped device

Status: open

A developer (a model) found it while fixing [the case of a low `clip_norm`](normalized-round-isolates-unclipped-device.md). All norms but one double within a round, so the adapted clip norm
clips all other updates. After a rollback to that round's base, the key holders accept the same list for the normalized round. The two sums then differ in only the unclipped update.

Holders see no norms. They judge a clip norm by the preceding round's third quartile, which such a rise outdates.

Refusing every equal list of a normalized and a clipping round would close the leak. It would also [block a fleet near its quorum](fleet-near-quorum-cannot-retrain-model.md) after an
ordinary rollback with default settings. A fix without that cost needs the earlier round's histogram of norms, and has not been attempted.

The test is `test_normalized_round_cannot_isolate_a_device_after_norms_rose` in `tests/integration/test_secure_overlap.py`.
