# After one flipped bit in `etcd/state.json`, a coordinator never recovered by itself

Status: fixed

An independent tester (a model) flipped a bit that left the file valid JSON. The coordinator exited with "unsupported format", or was refused as a disk of another cluster.

**Cause.** Only a syntax error counted as damage.

**Fix and cost.** Those of [the damaged counter](damaged-counter-stops-healthy-member.md). The checksum is compared before any field is read.

**Test.** `test_one_flipped_bit_is_corrected` and `test_no_value_of_a_damaged_state_is_used` in `tests/unit/etcd_supervisor/test_member_state.py`.
