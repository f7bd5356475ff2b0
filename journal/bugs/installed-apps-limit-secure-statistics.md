# A secure round with an app of release 0.5.0 has a coarse step length and biased metrics

Status: open

This is what remains of [the step length](normalized-secure-step-length.md), [the metrics' weights](secure-metrics-use-training-weights.md)
and [the rejected controls](secure-job-rejects-devices-with-controls.md). A round that invites such an app restores a normalized step from the
histogram, so it can be an eighth off, and more if norms and weights are correlated. Its metrics have the updates' weights. Such an app
also counts its controls in its norm, as does every app in a job that 0.5.0 created. In that job, the round also has [no exact statistics](upgraded-secure-job-rounds-statistics.md).
In a normalized round with such an app, [current apps count their controls too](mixed-apps-amplify-secure-step.md). If only some apps send controls and the local rates total under 0.004, that round's step is too long.

No fix of the first two is possible while those apps take part. In a normalized round, they send the same reports for norms of 1 and of 1.24, so every
estimate is over 10% off for one of them. Their metric sums likewise do not determine the mean under other weights. Asking only the current
apps of a mixed cohort would reveal the values of a device that is the only one. A round without normalization would let one faulty device
set the step, and would show that device's update in the sum.

The tests are `test_normalized_secure_round_with_an_installed_app_restores_the_step_length` and `test_normalized_secure_step_with_an_installed_app_is_the_mean_if_half_send_controls`.
