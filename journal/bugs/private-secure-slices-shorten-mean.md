# A private secure job published a fraction of the mean delta

Status: fixed

An independent tester (a model) sent equal, unclipped deltas to a job with privacy, secure aggregation and the `average` optimizer.
The step was 0.500 of the delta with 2 slices, and 0.250 with 4. The privacy guarantee held.

Each value sums only one slice's devices, but `release_sum` divided by the whole quorum. It now multiplies the noised mean and its noise deviation by
the public `slice_count`, which costs no privacy, and lowers the effective update count to match. The tester's script then measured 1.002 and 0.999.

Cost: with `average` or a plugin, the noise of a step grows by the same factor. The rule belongs to the format in which a job was created,
so a job of 0.5.0 [keeps its shorter steps](upgraded-private-job-divides-mean-by-slices.md).
A second tester got those steps by creating a job during the upgrade. That is now refused unless the optimizer normalizes the mean, as `tests/integration/coordinator/test_job_creation.py` shows.

Test: `test_private_step_is_independent_of_the_slice_count` in `tests/unit/core/secure/test_secure_encoding.py`.
