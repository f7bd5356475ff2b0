# A member state of 0.5.0 that is not UTF-8 stops a cluster of two

Status: open

An independent tester (a model) flipped the highest bit of a byte in a key of `etcd/state.json` before the upgrade. The member then had to rejoin, which one of two cannot.

**Cause.** Decoding fails before the file is recognized as one of 0.5.0, whose damaged keys are tolerated. No fix has been tried.

**Test.** `test_non_utf8_key_of_release_0_5_0_keeps_the_counters` in `tests/unit/test_member_state.py`.
