# A version was published as an average although differences were turned off

Status: fixed

**Found by** `test_published_average_is_toggled_and_rolled_back_in_a_running_job`, which failed once at a load average of 230. Release 0.6.0 has the same code.

**How it showed.** A version had a `copy_lookahead` although its round had `download_differences = false`. So it was the [average](../published-average.md), which needs copies that look ahead of it, and the devices trained the plain one.
No update was lost or miscounted, and the version verifies, since its plan records the choice.

**Cause.** A round whose members have sent no report reuses the last round's budget. That included its `copy_spacing`, which was replaced only in a job with differences.
My first guess was the plan that is made before the publication, but that is discarded when the settings change.

**Fix.** A job without differences clears the spacing. I read the budget's other fields for the same mistake: the deadline, the row fractions and privacy are checked before a reuse, and the weight quorum is set afterwards.

**Cost.** None.

**Test.** `test_reused_budget_publishes_no_average_once_differences_are_off` in `tests/unit/aggregator/test_copies.py`.
