# A secure job's guard misses harm to some devices that begins with a shift

Status: open

A developer (a model) measured it as the cost of [discounting a shift](locale-shift-raises-secure-mean.md).
If locales rise to a new share in one step, and their loss rises fivefold in that round, the guard finds 3 of 120 such harms.

**Cause.** A secure round has [one histogram for all locales](secure-sums-have-no-subgroups.md). An arriving locale gives the same sums whether its loss was always higher or has just risen.
Only its few earlier reports could show the difference, and the sums do not name their locale. For a locale without earlier reports, no fix is possible.

**Failed attempt.** Without the discount, the guard finds all 120, but pauses 143 of 400 healthy fleets. No other rule was tried.

**Test.** `test_harm_to_a_locale_is_found_if_it_begins_with_a_shift` in `tests/unit/test_guard_secure.py`.
