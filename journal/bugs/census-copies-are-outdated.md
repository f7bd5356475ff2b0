# The other aggregators' copies of the census are outdated

Status: fixed

A developer (a model) reproduced two reported leads on the virtual clock. After a rolling restart, a gate overlooked devices that had checked in 0.6 epochs earlier.
And while one aggregator was paused, a healthy one got no new entries.

**Cause.** Only a device's first check-in of an epoch was replicated, and the processes' epochs start at different times, so a copy could expire just after the device's last check-in.
One loop sent to all peers, and waited for the slowest.

**Fix.** A device's first check-in of each minute is replicated. Epochs consist of whole minutes, so that copy expires when one of the last check-in would. Each peer has its own task and queue.

**Cost.** Each peer gets a sampled device's check-in up to once per minute instead of once per 20 minutes: about 17 rows per second for a full sample.

**Tests.** `test_copy_counts_for_an_epoch_after_a_repeated_check_in` and `test_unresponsive_aggregator_does_not_delay_the_copies_of_another` in `tests/state_machine/test_census_limits.py`.
