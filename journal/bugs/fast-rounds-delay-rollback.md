# `job rollback` retried for long if rounds took under a second

Status: fixed

An independent tester (a model) reported it. With rounds of 0.25 s, 15 rollbacks took up to 4.7 s.

**Cause.** A rollback fails if a version is published while it is being stored. The client's retry came after a growing backoff, at a random point of a later round.

**Fix.** The coordinator repeats the attempt at once, when the next publication is a whole round away. The same rollbacks took up to 0.9 s.

**Test.** `test_rollback_follows_a_version_that_was_published_meanwhile` in `tests/state_machine/test_regressions.py`.
