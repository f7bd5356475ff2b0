# More than 24 attribute values disable the guard's pooled tests

Status: fixed

A developer (a model) reproduced a reported lead. With 30 values in eight locales, a tenfold loss of one value raised no alarm.

**Cause.** The values shared 48 references equally, and a [pooled test](guard-misses-spread-attribute.md) needed two. Values after the 48th had no test at all.

**Fix.** A pool is packed into one reference, and the values may use all of a metric's references that its locales leave free.

**Cost and limits.** With up to four metrics that have a goal, at least the 96 largest values are tested. More metrics share the same 512 references, which keep the job's record within one etcd value.
None of 75 generated healthy runs with 26 values and time zones had an alarm.

**Tests.** `test_harm_to_a_spread_value_is_found_among_many_values` and `test_references_of_the_most_pools_fit_in_the_job_record` in `tests/unit/test_guard_attributes.py`.
