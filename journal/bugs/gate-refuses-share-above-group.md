# `--min-locale-share` above a group's share still tested that group

Status: fixed

An independent tester (a model) had a locale with 10% of the devices decline, and followed the manual's remedy with 0.11 and 0.13. The gate refused again.

**Cause.** A gate also tests somewhat smaller groups, since a group with that share of the fleet has less in half of the cohorts. Nothing stated that margin.

**Fix.** The refusal names the least share, in hundredths, with which that evaluation passes. It finds the value by running the gate, so the two cannot differ. It names none if a tested group's scores fail, since that share would hide harm.

**Cost.** A refusal runs the gate's rules up to eight more times.
The tester's script still fails, because it requires 0.11 to pass. The refusal names 0.15 for its fleet, and the test checks that the named value passes.

**Test.** `test_named_share_omits_a_group_without_scores_but_no_harmed_one` in `tests/unit/core/quality/test_gate_coverage.py`.
