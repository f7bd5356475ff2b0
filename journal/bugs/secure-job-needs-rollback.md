# A small fleet's secure job waited for a rollback after a lost sum

Status: fixed

The [review](../secure-aggregation-review.md) found it. Devices decline a base once the key holders have endorsed a list with their reports.
If that attempt failed and too few other devices existed, the job was `blocked` until an operator rolled back.

When declines cost a round its quorum, the leader now publishes the base again under the next number, in the transaction that abandons the round. Installed apps
train it, and the key holders [compare its list with the lost one](two-sums-of-one-model.md). The repeat keeps the learning state, because under another clip
norm the two sums could differ in one clipped update. It costs the declined round, one version number and the optimizer's state.

Enough sums of one model isolate every device. One faulty app must not be able to cause those, or use up `max_version`. So the job still
waits for an operator if the base is a rollback or a repeat, has had two lists, or precedes the last version. It also waits if the holders may lack
the lost list: after a restore, after two lost disks, or with a holder of release 0.5.0. Holders that keep their counts were rejected, because devices promise to decline.

The fault test hid the bug by replacing each declining phone. Its phones now keep their identities, and S5 checks each repeat and each wait.
The tests are `test_job_continues_after_a_released_sum_was_unusable` and `test_masked_garbage_needs_an_operator_only_after_two_sums_of_a_model`.
