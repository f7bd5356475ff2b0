# Metrics are weighted as the updates are

Status: fixed

Independent testers (models) found two effects. The overall mean counted small locales twice, so a loss that rose from 2.40 to 2.52
appeared to fall. And the guard paused a job that improved on every device, because a job's first round corrects no dropout and
became the reference of the corrected ones.

From format 5 on, checkpoints sum metrics by stratum and device class, weighted only by example counts. At the close, the completion model
is fitted to that round alone, and scales the sums and the guard's histograms. With 3,600 reports of two metrics,
that takes 27 ms, a checkpoint's reports have 1.2 MB instead of 0.8 MB, and adding an update takes about 55 µs more.
[A secure job's mean](secure-metrics-use-training-weights.md) needed a fix of its own.

The dashboard had a related error: a locale with one pooled stratum showed the mean of its other strata. It now shows no mean if over 5% of its updates are pooled.

`tests/unit/core/aggregation/test_metric_weights.py` and `test_locale_has_no_mean_if_much_of_it_is_pooled` show them.
