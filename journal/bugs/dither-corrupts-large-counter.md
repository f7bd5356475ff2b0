# A secure job added noise to a large counter

Status: fixed

An independent tester (a model) saw an error of 350% in a counter's step. A developer (a model) reproduced it: six devices each added 5 to a count of
1e9, and the versions added between -7 and 30.

A device [dithers each exact value](averaged-tensor-precision.md) by the float32 precision of its base value, which is 64 at that count. The precision of an integer is 1.

All three clients now limit an integer's magnitude to 2^23 for the dither, which then still covers one count. The mean's noise is at most about half a count
before it is rounded. The fix costs nothing.

The tests are `test_secure_job_adds_the_mean_to_a_large_counter` and `test_dither_of_a_large_counter_covers_one_count`.
