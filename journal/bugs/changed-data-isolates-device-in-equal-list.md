# A repeated list reveals the one device whose data has changed

Status: fixed

A developer (a model) found it while fixing [the rollback after a rise of norms](risen-norms-isolate-unclipped-device.md). Key holders accept a second sum of one model with the same devices,
weights and settings, because they expect the same sum. A device at `max_example_count` keeps its weight when its data changes. If every other device trains
deterministically on unchanged data, the difference of the two sums is the change in that device's delta.

Holders see no deltas, so they cannot tell this case from an equal sum. Refusing every equal list was implemented, and closed the leak. It was removed, because a fleet
[barely above its quorum](fleet-near-quorum-cannot-retrain-model.md) could then not repeat a model even if nothing had changed.

**Fix.** Holders refuse every device that is in an earlier list of the model ([secure-rules](../secure-rules.md)), and a fleet that is too small for that is `blocked`.

The test is `test_equal_list_cannot_isolate_the_device_whose_data_changed` in `tests/integration/key_holder/test_secure_overlap.py`. It now expects each report to be refused, and not the list.
