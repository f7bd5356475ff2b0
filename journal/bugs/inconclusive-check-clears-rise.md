# A check whose few scores showed harm ended with neither a pause nor an alert

Status: fixed

An independent tester (a model) saw it twice with 12 devices and a `min_metric_group_size` of 2. The loss had risen from 1 to 7, and the pause came 25 rounds later.
A test reproduced it with the default size too, where 9 of 12 scores were much worse.

**Cause.** A rise counted as tested once its group had `min_metric_group_size` scores. A regression needs 10 unanimous scores or a significance of 1 in 10,000, so no verdict counted as a verdict of no harm.

**Fix.** A check refutes a rise only if the net share of its much worse devices is at most a tenth, the rule that already keeps the group's reference. Otherwise the rise becomes an alert, which a later check ends or turns into a pause.

**Cost.** A healthy job can get an alert if a mean has risen and over a tenth of a small sample is much worse by chance. No pause changes.

**Test.** `test_rise_whose_few_scores_suggest_harm_is_an_alert` in `tests/unit/core/quality/test_guard.py`.
