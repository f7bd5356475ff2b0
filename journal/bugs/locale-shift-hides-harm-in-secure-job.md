# A secure job's guard misses harm to some devices that begins with a shift

Status: fixed

A developer (a model) measured it as the cost of [discounting a shift](locale-shift-raises-secure-mean.md).
If locales rose to a new share in one step, and their loss rose fivefold in that round, the guard found 3 of 120 such harms.
An independent tester (a model) showed that it also missed uneven harm to all devices, and harm that began two rounds before the shift.

**Cause.** A secure round has [one histogram for all locales](secure-sums-have-no-subgroups.md). An arriving locale gives the same sums whether its loss was always higher or has just risen.
Only its few earlier reports could show the difference, and the sums do not name their locale.

**Fix.** The discount was undone. Without it, the guard found all 120.

**Cost.** A large shift [pauses a healthy secure job](locale-shift-raises-secure-mean.md) again: 143 of 400 generated fleets, against 1.

**Limits.** Harm to under a quarter of the reports hardly moves the trimmed mean, and the [test of the tail](locale-shift-pauses-secure-job.md) still allows for a shift.

**Tests.** `test_harm_to_a_locale_is_found_if_it_begins_with_a_shift`, `test_shift_in_the_third_worse_round_cancels_no_alarm` and `test_uneven_harm_to_all_devices_is_found_during_a_shift` in `tests/unit/test_guard_secure.py`.
