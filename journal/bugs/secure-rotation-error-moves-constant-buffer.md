# A large constant buffer drifted in a secure job

Status: fixed

An independent tester (a model) saw a float buffer of 307,200 values, which is too large for the exact sum, move by up to 9e-4 per round, at values of about 10.
A rerun on a cluster showed 9 to 13 moved values per round, all within 32 adjacent ones.

**Cause.** The float32 rotation of a delta that few values dominate has errors that add up in a few other values. [The noise filter](optimizer-amplifies-secure-rounding.md) bounded them by 2^-24 of the norm,
but multiplied that bound by the tensor's scale, here about 2^-16. The error comes from the other tensors, so no such factor applies. In 18 in-process jobs it reached 0.24 of the unscaled bound.

**Wrong guess.** Six in-process jobs had no drift, which seemed to refute the lead. Nor had 24 more whose trained tensor came last. The buffer drifts at once if a small trained tensor precedes the buffer.

**Fix.** A scaled tensor stays equal if all of its values are within the unscaled bound. `core/legacy/secure_sums.py` omits that test to verify formats 5 and 6.
We first applied that bound to each value, which gave the controls of `test_secure_job_averages_devices_with_and_without_controls` an error of 52%, where its limit is 25%.

**Cost.** One more pass over those tensors. A tensor loses a change whose every scaled value is below 2^-24 of the norm. The constant values of a large averaged tensor that does change keep the error.

**Tests.** `test_rotation_error_of_a_small_tensor_does_not_reach_a_constant_buffer` in `tests/unit/core/secure/test_secure_noise.py`, and the history `secure_controls` of `tests/fixtures/test_format_6_variants.py`.
