# Key holders accepted an equal list with another metric range

Status: fixed

A developer (a model) suspected it from the code, and a second job on a real cluster showed the acceptance. If the new range excludes one device's value,
the difference of the two sums is that device's weight and metric.

The holders' [digest of a plan](lowered-rate-isolates-clipped-device.md) omitted the ranges. They now compare them too, unless one of the two rounds has `metric_factors`,
with which devices randomize the weights of their metrics.

Without those, a fleet that repeats its list exactly after any change of `metrics` needs [a smaller cohort](changed-device-blocks-repeated-base.md).

The test is `test_second_job_with_the_same_tensors_cannot_isolate_a_device[metrics]`.
