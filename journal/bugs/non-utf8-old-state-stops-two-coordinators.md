# A member state of 0.5.0 that is not UTF-8 stopped a cluster of two

Status: fixed

An independent tester (a model) flipped the highest bit of a byte in a key of `etcd/state.json` before the upgrade. The member then had to rejoin, which one of two cannot.

**Cause.** Decoding fails before the file is recognized as one of 0.5.0, whose damaged keys are tolerated.

**Fix.** Invalid bytes of a file without a matching checksum are replaced before decoding, so the key is treated like any other damaged key.

**Cost.** As under 0.5.0, a damaged key gives its field the default value. A damaged key `counter` or broken JSON syntax therefore still makes the member rejoin.

**Test.** `test_non_utf8_key_of_release_0_5_0_keeps_the_counters` in `tests/unit/etcd_supervisor/test_member_state.py`.
