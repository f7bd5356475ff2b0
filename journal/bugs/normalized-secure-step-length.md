# A normalized secure round's step was up to an eighth too long or short

Status: fixed

An independent tester (a model) found a first version that was 8% off the plain mean. The leader restored the magnitude from an
unweighted histogram with four bins per octave, so the error was larger if weights and norms were correlated.

The cohort now records whether every member declared `masked_exact`. If so, a normalized round's tail has one more word, the weighted norm
up to `clip_norm`, which every other round reveals too. The step then has the length of a plain job's within 0.01%, if no norm exceeds three times the third quartile.

That sum includes larger norms, which a plain job omits. It then [only bounds the length](heavy-outliers-lengthen-secure-step.md). If a few would dominate the sum,
the histogram alone [still sets the length](secure-sums-have-no-subgroups.md), because a weighted sum per bin would identify devices. So it does with
[an installed app in the cohort](installed-apps-limit-secure-statistics.md). A report grows by 8 bytes.

The tests are the `normalized_secure` ones in `tests/unit/core/aggregation/test_sum_precision.py`, and `test_plan_has_fields_that_installed_apps_refuse_only_without_them`.
