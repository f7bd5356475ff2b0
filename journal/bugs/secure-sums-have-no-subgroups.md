# A secure round without history cannot correct for its own outliers or dropout

Status: limit

A developer (a model) found these remainders of [the step length](normalized-secure-step-length.md) and [the metrics' weights](secure-metrics-use-training-weights.md).
If a few very large norms dominate a normalized round's sum of norms, its step comes from the histogram. It can then be an eighth off, and more if norms and weights
are correlated. And the mean metric of a job's first round corrects no dropout.

No exact fix is possible that keeps single values hidden. Both results are sums over groups that are known only after the close: the updates below a quantile, and
each stratum's survivors. A device reports once, before then, so it would have to add to one sum for every group that could matter. The
difference of two such sums is the weighted value of the devices between them, which can be one device, and its weight names it.

From format 6 on, such a mean has `is_uncorrected`, which `job metrics`, `job export` and the dashboard show. [The secure rule](../../docs/architecture.md#the-secure-rule) states the step's bound.

The tests are `test_faulty_device_changes_a_normalized_secure_step_by_at_most_an_eighth` and `test_only_the_mean_of_a_round_without_history_is_marked_as_uncorrected`.

`test_first_mean_corrects_its_dropout` and `test_normalized_secure_round_with_a_faulty_device_restores_the_step_length` require the exact results, and are expected failures.
