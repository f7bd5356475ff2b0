# A withdrawal serves the withdrawn bytes if one copy has control variates

Status: fixed

An independent tester (a model) released a model with control variates, then its copy without them, and withdrew the copy.
Devices got the same bytes again.

Withdrawals and restores compared the digests of the stored files, but devices get a model without its control variates.
`ReleasedModel.has_same_weights` now compares the served files too.

Cost: none. `test_withdrawal_skips_a_copy_that_differs_only_in_control_variates` in `tests/unit/core/records/test_releases.py` shows it.
