# The time budget assumed that float32 tensors are sampled too

Status: fixed

A tester (a model) found it after narrow tensors had become [exact in uploads](../device-penalties.md). The server and the devices took the row fraction of the whole upload for its size.
For a logistic regression, that was 16 times too little. On a local cluster with a million weights and 100 invited simulated phones, of which about 60 finish,
the first two rounds had a budget of 9 s and counted only the first 43 updates. Late reports then extended the close to about 40 s, while the budget stayed at 15 s.

The budget now counts `unsampled_size` at every fraction. Installed apps cannot learn a new formula, so each device's `budget_seconds` is shorter by the time that its plan omits.
The first two rounds now have budgets of 42 and 47 s, and count 67 and 66 updates (one run each).
A larger `upload_size` would also have made their plans fit, but only at one fraction, and would have overstated a whole upload by up to 16 times.

Test: `test_planned_work_and_an_upload_with_unsampled_tensors_fit_the_budget` in `tests/unit/core/rounds/test_time_budget.py`.
