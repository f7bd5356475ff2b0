# Two secure sums of one model isolated a device

Status: fixed

The [review](../secure-aggregation-review.md) found that a rollback, or another job with the same model, passes the devices' retry rule. If
the second sum lacks one device of the first, the difference is its update. The documented remedy for a lost attempt did that on honest servers.

Each key holder now stores the weights of its last 10,000 lists under the model's digest, by a tag of the device. It refuses a list
whose difference from such a list has an effective size below `min_effective_size`, unless the two are proportional. Nothing is endorsed then, so
the round is retried. Installed apps need no change. A rule on the devices was rejected, because a small fleet could then never train a restored model.

A holder's disk grows to about 8 bytes times 10,000 times the updates of a round. A fleet that nearly repeats its list needs a lower
`cohort_size`. [Three sums](three-sums-of-one-model.md) needed another check. Only equal digests are compared; [the remaining ways](crafted-secure-round.md) are open.

The test is `test_second_sum_of_a_model_must_not_isolate_a_device` in `tests/integration/key_holder/test_key_holders.py`.
