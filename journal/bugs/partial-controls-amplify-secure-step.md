# Controls from only some apps made a normalized secure step 60 times too long

Status: fixed

A developer (a model) found this remainder of [an earlier bug](mixed-apps-amplify-secure-step.md). It needs an app of 0.5.0 in the cohort and a local rate
near 2e-5. In a job that 0.5.0 created, a rate of 0.02 gave 16 times the mean.

Devices count their controls in the norm there. The sum's trained tensors then come from the devices without controls, but the leader restored the mean norm of all.

The leader now estimates those devices' share from the sum's two parts. If the restored deltas exceed twice the norms of that share of the histogram, it uses the harmonic
mean instead. This can only shorten a step. With controls from half of 64 similar devices, the step is 1.0 to 1.4 times the mean.

In 30 simulated settings, no step changed if all or no devices sent controls. If only some did and the norms were widely spread, a step fell to as little as 0.18 times the mean. That is the cost.
[The step is still not the mean](installed-apps-limit-secure-statistics.md).

The tests are `test_controls_of_some_apps_do_not_amplify_a_normalized_secure_step` and `test_spread_norms_do_not_shorten_a_step_if_all_or_no_apps_send_controls`.
