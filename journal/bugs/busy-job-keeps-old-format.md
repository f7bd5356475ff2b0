# A busy job never moved to the new format

Status: fixed

An independent tester (a model) upgraded a cluster from 0.5.0, and every later version still had format 4, with none of the fixes to the arithmetic.
The leader upgrades a job only while it has no live round, and a job with enough devices always has an invited one. Earlier formats invited nobody ahead.

The leader now invites no cohort ahead while an upgrade is due. That costs one round whose prefetch overlaps nothing.
The test is `test_job_that_always_has_invited_rounds_is_upgraded`.
