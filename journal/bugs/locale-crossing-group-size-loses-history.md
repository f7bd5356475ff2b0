# A locale whose reports jump between under 10 and 20 or more has no reference

Status: fixed

An independent tester (a model) changed a locale from 24 of 100 reports to 8, or the reverse, as its loss rose tenfold. No alarm came. A link class or attribute value that shrank had the same gap.

**Cause.** A large group had only means by locale, and a small one only a pool. The new mean's first reference had the harmed level.

**Fix.** A large group also advances a pool, without a ratio, if one of its reserved references is unused. That pool is tested only if a mean by locale has no reference, or an older one.

**Cost.** One more stored reference per large group, within the same limit. With this fix and [the suspended series](offline-locale-makes-damaged-version-last-good.md), none of 139 generated fleets was paused in 50 healthy rounds, as before. A tenfold loss of one locale was then found in 98 instead of 77.

**Still open.** [An app version](app-version-crossing-group-size-loses-history.md).

**Tests.** `tests/unit/test_guard_absent_groups.py`.
