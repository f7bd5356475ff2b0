# An unrelated blocked job prevented the withdrawal of a complete release

Status: fixed

A developer (a model) recorded this as a limit of [an earlier fix](blocked-job-prevents-withdrawal.md). While any job's record was unreadable,
every withdrawal that fell back to an initial model was refused, so all devices kept the bad release.

**Cause.** An initial model may be a copy of a flagged one, and the flags are in the unreadable record.

**Fix.** A job's version records have keys of their own. `check_readable_flags` takes all of them for flagged, and refuses only a model that repeats one. Releases and rollouts use the same check.

**Cost and limits.** The check takes up to 4 s, and refuses after that time or if those records are unreadable too.
It also refuses an initial model that the blocked job shares, because only the unreadable record shows whether that version is flagged.

**Test.** `tests/integration/test_unreadable_flags.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
