# A few faulty devices with more examples lengthened a normalized secure step by a third

Status: fixed

An independent tester (a model) gave 6 of 400 devices ten times the norm and four times the weight. [The sum of weighted norms](normalized-secure-step-length.md)
held them at that weight, and the leader subtracted only their unweighted share. Lighter ones shortened the step.

The leader now bounds the ordinary mean, by giving the large norms first the largest and then the smallest listed weights. It clamps the histogram's estimate to
those bounds, which can only reduce its error. Without large norms the bounds coincide. The tester's step is 1.02 times the ordinary norm. Reports are unchanged.

The tests are `test_faulty_devices_with_other_weights_do_not_change_a_normalized_secure_step` and `test_sum_of_norms_never_makes_a_normalized_secure_step_less_precise`.
