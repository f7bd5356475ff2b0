# Controls and statistics inflated the first step, and got honest devices rejected

Status: fixed

Independent testers (models) found that with `control_variates` the default optimizer's first step was 64 times too large, and that an honest minority was rejected as outliers.
A reviewer (a model) read that statistics inflate that step too, and that noise with zero controls passes the density test.

All four have one cause: an update had one norm and one density, over all its tensors. A control is a gradient, so it exceeds the trained delta by the inverse of the local rate,
or it is zero if the app ignores controls. The optimizer's safe rate grows with the square of the updates' norm.

In a plain round of format 5, controls are measured and clipped apart, with their own adaptive norm, and enter no outlier test.
The optimizer gets the norm without statistics and counters, whose part each entry records. In the test the first step was 32 times too large, and is now unchanged by either.
A secure round estimates that norm from its sum, which misses statistics that cancel in the mean, and [its devices clip the controls](secure-job-rejects-devices-with-controls.md).
The cost is one more number per entry of such a model, and the controls of different updates are no longer added in one pass.

`tests/unit/core/aggregation/test_delta_parts.py` shows all four.
