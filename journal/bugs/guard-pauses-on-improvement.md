# The guard paused a job whose loss improved beyond the metric's range

Status: fixed

An independent tester (a model) set `loss = [3, 12]`. When one locale's loss fell below 3, the job was paused with "went from 3.101 to 11.4" (3 of 3 runs).

**Cause.** A finite value outside the range counted like NaN, as infinitely bad. The converse hid harm: a reference beyond the better end made the candidate much better, and a gate omitted such devices from its means.

**Fix.** A check ranks every finite value, and only clamps the values of its message. Masked devices apply the range themselves, so a check's plan widens it on both sides, by its width or its largest absolute bound.
In a plain evaluation, a baseline beyond the better end [keeps its value](clamped-baseline-hides-harm.md) if the candidate is valid.

**Cost and limits.** A masked check's range is at least three times as wide, which adds noise to its means but not to its counts. In it, any change between two values below the job's minimum [counted as large](secure-guard-pauses-below-range.md).
A masked gate still omits a device whose baseline is beyond the better end, and reports their number: a wider range would triple its noise.

**Test.** `test_improvement_beyond_the_range_is_no_regression` in `tests/unit/core/quality/test_guard.py`. `test_check_ranks_values_beyond_the_range` and
`test_gate_counts_devices_whose_baseline_is_better_than_the_range` in `test_verdict_properties.py`.
