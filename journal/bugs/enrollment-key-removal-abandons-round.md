# Removing an enrollment key from one holder at a time abandoned a round

Status: fixed

An independent tester (a model) removed a key from two holders, a round apart, while the aggregators and one device still had it. A round with 10 receipts and quorum 8 was abandoned.

**Cause.** The fix of `stale-key-holder-refuses-new-tokens` also overruled a holder that had removed a key. That holder refused the whole list, so the next restart left two endorsers.

**Fix.** A holder stores the keys with which it starts. If it has removed one, the aggregator obeys its refusal, only that device gets `malformed_update`, and the holder's status names the remedy.
A second tester showed that 8 such refusals in a row marked the holder as failed, so that it was overruled again. They no longer count.

**Rejected.** The order of the keys is no evidence: the tester removed the last one.

**Cost and limits.** The holder's database has one more table. One holder that removes a key by mistake, or falsely says so, excludes all of that key's devices until it is corrected or stopped.
[A late reply](late-holder-is-overruled.md) was fixed later, and [one case](removed-enrollment-key-is-overruled.md) remains.

**Test.** `test_holder_that_removed_an_enrollment_key_is_not_overruled` and `test_removed_enrollment_key_is_refused` in `tests/integration/key_holder/test_key_holders.py`.
