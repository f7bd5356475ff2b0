# With interruption rates, a large cohort's plan exceeds an etcd request

Status: fixed

A tester (a model) encoded the plans of large cohorts whose devices report an [interruption rate](../interruption-rates.md). The rate's class began at bit 40, so MessagePack wrote
each device's class and each cell's key in 9 bytes, and nearly every device had a cell of its own. One etcd request of at most 1,572,864 bytes holds the plan, the job and the shard heads.

| Cohort in 90 strata | Bytes without rates | With rates | With rates and 32-bit classes |
|---|---|---|---|
| 60,000 | 728,498 | 1,404,753 | 937,073 |
| 65,536 | 787,618 | 1,528,482 | 1,019,126 |
| 60,000, secure | 871,749 | 1,571,833 | 1,105,053 |

The test's secure cohort of 65,536 had 1,759,303 bytes. No cluster of that size was run.

The step count now has 12 bits instead of 24, so a class fits 32 bits and 5 bytes. A reduced work plan of over 4,095 steps counts as 4,095 in its group's step ratio.
Verification takes step counts from the manifest's entries, so stored versions are not affected.

Test: `test_plan_of_the_largest_cohort_fits_one_etcd_request` in `tests/unit/core/weighting/test_measured_weights.py`.
