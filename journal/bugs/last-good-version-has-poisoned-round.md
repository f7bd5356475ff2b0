# The guard's last good version had a poisoned round

Status: fixed

An independent tester (a model) audited the journal: with flipped updates from version 30 on, 4 of 10 runs named version 30 as the last good one. A rollback to it keeps the first poisoned round.

**Cause.** The optimizer's momentum makes the harm grow. Its first rounds change a mean by less than the noise between cohorts, and the devices still find them better than the reference of 10 rounds earlier.

**Fix.** If a mean rises by over a tenth in at least two rounds of a series, the guard checks and names the version three rounds before the last steady one, or a later one if that is over a tenth worse. A single step still names the version right before it.
[The attempts](../paired-guard.md#harm-that-grows).

**Cost and limits.** Such a rollback discards good rounds, one to five in the measured runs. The trends keep three more models, so the groups' references may have 14 versions instead of 16.
Harm that no mean shows for over three rounds, or that a periodic check meets in those rounds, can still be in the named version. It is then within the guard's tolerance of the earlier reference.

**Test.** `test_last_good_version_omits_the_first_harmful_round` in `tests/unit/core/quality/test_guard.py`.
