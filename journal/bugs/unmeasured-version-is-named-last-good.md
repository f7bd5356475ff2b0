# A version that the harmed locale never measured is named as the last good one

Status: open

A developer (a model) found two cases at unit level that [the fix for an offline locale](offline-locale-makes-damaged-version-last-good.md) does not cover.

- Harm begins while its locale is offline. The alarm comes three rounds after the locale's return, and names the last version before that return.
- The harmed locale of a secure job goes offline during a series of worse rounds. The series ends, and so does an alert.

**Cause.** A version is good if every group in its round was steady. A secure job's histograms have no locales, so an absence looks like a recovery.

**Not attempted.** A last good version for each group would make retention keep up to 128 models per metric.

**Tests.** The expected failures in `tests/unit/test_guard_absent_groups.py`.
