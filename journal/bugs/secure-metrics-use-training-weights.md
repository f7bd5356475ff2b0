# A secure job's mean metric had the weights of its updates

Status: fixed

A developer (a model) found this while fixing [the same error in other jobs](metrics-use-training-weights.md). Devices multiplied each metric by their
update's weight before they masked it, so the mean favored small locales and devices with few steps.

An assignment now has a `metric_factor`, which turns that weight into the example count times the inverse of the predicted completion rate.
A plan uses it unless [an installed app is in the cohort](installed-apps-limit-secure-statistics.md).

Key holders see only the updates' weights, so a device protects itself in two ways. It keeps the factor within a range of 16 to 1. And it lowers
it at random by up to a fifth, because two sums of one model could otherwise differ in the metric weight of one device alone. That noise is 6% of the
mean's standard error, so the cluster test's tolerance is 0.03 for 100 devices, and the seeded test's 0.01 for 1,000.

A job's first round [still corrects no dropout](secure-sums-have-no-subgroups.md).

The tests are in `tests/unit/core/secure/test_secure_metrics.py`, and `test_mean_does_not_favor_a_small_locale` in `tests/integration/key_holder/test_secure_rounds.py`.
