# Key holders accepted an equal list with another metric range

Status: fixed

A developer (a model) suspected it from the code, and a second job on a real cluster showed the acceptance. If the new range excludes one device's value,
the difference of the two sums is that device's weight and metric.

The holders' [digest of a plan](lowered-rate-isolates-clipped-device.md) omitted the ranges. They now compare them too.

A first fix exempted rounds with `metric_factors`, whose devices randomize the weights of their metrics. That hides a typical value, but a range excludes an extreme one.
Among losses of 1 to 5, two sums gave a loss of 40 to 90 with a median error of 6% for 25 devices, and 11% for 1,000 (20 runs each, without a cluster).

Cost: a fleet that repeats its list exactly after any change of `metrics` needs [a smaller cohort](changed-device-blocks-repeated-base.md).

The tests are `test_second_job_with_the_same_tensors_cannot_isolate_a_device[metrics]` and `test_metric_factors_allow_no_other_metric_range`.
