# A secure round with an app of release 0.5.0 has a coarse step length and biased metrics

Status: fixed

This is what remains of [the step length](normalized-secure-step-length.md), [the metrics' weights](secure-metrics-use-training-weights.md)
and [the rejected controls](secure-job-rejects-devices-with-controls.md). A round that invites such an app restores a normalized step from the
histogram, so it can be an eighth off, and more if norms and weights are correlated. Its metrics have the updates' weights. Such an app
also counts its controls in its norm, as does every app in a job that 0.5.0 created. In that job, the round also has [no exact statistics](upgraded-secure-job-rounds-statistics.md).
In a normalized round with such an app, [current apps count their controls too](mixed-apps-amplify-secure-step.md). If only some apps send controls and the local rates total under 0.004, that round's step is too long: 60 times at 2e-5,
or 16 times at 0.02 in a job that 0.5.0 created. If all send them at a rate of 0.001 with unequal step counts, it had 0.63 times the mean.
In a job that admits such apps, [large averaged tensors also hide noise](averaged-tensors-hide-noise.md).

No fix of the first two is possible while those apps take part. In a normalized round, they send the same reports for norms of 1 and of 1.24, so every
estimate is over 10% off for one of them. Their metric sums likewise do not determine the mean under other weights. Asking only the current
apps of a mixed cohort would reveal the values of a device that is the only one. A round without normalization would let one faulty device
set the step, and would show that device's update in the sum.

A limit on that step was implemented and undone. It restored the harmonic mean of the norms if the sum and the histogram suggested partial controls, which turned 60 into 1.4.
An independent tester (a model) then had all apps send controls, and take 1 or 16 steps. The limit cut that correct step to a quarter.

Nor can the step with controls be exact. Let half of the devices have a delta of 1, and the others a delta of 1 with controls of 200. Deltas of 200 in the first half, and of 1/200
with controls of 1 in the second, give the same sum and histogram, and 100 times the mean. Likewise, an installed app compares only the density of all values, which can be
equal for noise with constant statistics and for a sparse delta with changing ones.

**Fix.** A secure job invites no app without `masked_exact`, and a job of 0.5.0 gets the current encoding in format 6 ([secure-rules](../secure-rules.md)).

The tests are `test_app_without_exact_values_is_refused_by_every_secure_job` and `test_old_masking_app_stays_with_the_entry_job`. Since no such app reaches a round,
`test_normalized_secure_round_restores_the_step_length` and `test_controls_of_some_apps_do_not_amplify_a_normalized_secure_step` now check the steps, with limits as low or lower.
