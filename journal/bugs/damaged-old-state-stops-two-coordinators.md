# One harmless flipped bit in the `state.json` of 0.5.0 stopped a cluster of two at its upgrade

Status: fixed

An independent tester (a model) flipped a bit in the key `is_bootstrap_requested`. The member discarded its valid counters, and its rejoin had no quorum.

**Cause.** The fix of [the damaged counter](damaged-counter-stops-healthy-member.md) took every unknown key for a damaged "checksum".

**Fix.** A file with four fields and no checksum is read as 0.5.0 reads it. A file with a checksum has nine.

**Cost.** As under 0.5.0, a damaged key in such a file gives its field the default value.

**Test.** `test_damaged_key_of_release_0_5_0_keeps_the_counters` in `tests/unit/etcd_supervisor/test_member_state.py`.
