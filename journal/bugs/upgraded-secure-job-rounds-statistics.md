# An upgraded secure job published wrong batch-norm variances

Status: fixed

An independent tester (a model) found small variances 11% off in a secure job that release 0.5.0 had created, although all apps were current.
Such a job never had `plan.exact`, because installed apps refuse that field.

A round now has it if every invited device has declared `masked_exact`. The tensor scales stay the same in both kinds of round, so their outlier limits agree.
Each exact value adds 16 bytes to a report. [A round with an installed app](installed-apps-limit-secure-statistics.md) is unchanged.

The test is `test_upgraded_secure_job_with_current_apps_averages_statistics_exactly`.
