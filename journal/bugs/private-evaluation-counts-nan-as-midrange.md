# A private evaluation counted devices without a value as the middle of the range

Status: fixed

An independent tester (a model) let 12% of the devices report NaN. A loss of 5 was reported as 10.2 [8.2, 12.3] (3 of 3 runs).

**Cause.** A locale's count of failures was 0 unless it exceeded four deviations of the noise, and the divisor followed from that count. Those devices' words are 0, which is the middle of the range.

**Fix.** No count has a threshold. A mean is the quotient of the summed values and the summed weight word, over all of a group's locales at once, and its interval includes the noise of both.
A group has no mean if its weight is within three deviations of 0.

**Cost.** The interval of a model's own mean is up to three times as wide near an end of the range. That of a small difference is unchanged. [The figures](../masked-evaluations.md#noised-counts-and-weights).

**Test.** `test_gate_refuses_harm_and_its_intervals_cover_the_truth` in `tests/unit/core/quality/test_verdict_properties.py`.
