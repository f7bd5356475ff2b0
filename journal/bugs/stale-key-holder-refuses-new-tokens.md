# One key holder without a new enrollment key stopped a secure job, and showed as ready

Status: fixed

An independent tester (a model) rotated the enrollment key without restarting one holder. Most updates with a new token got
`malformed_update` although three holders accepted them, and 11 of 12 rounds were abandoned. With that holder down, the job ran.

**Cause.** An aggregator obeys one holder's refusal, because two reports that different holders cannot open would leave two endorsers.
Only 8 refusals in a row marked the holder as failed, and each old token reset that count.

**Fix.** The aggregator sends its `enrollment_keys` with the reports. If a refused token is valid under one of them, the holder marks
the refusal as its own fault, and the other three overrule it. It still refuses that report and every list with it, so it misses those
lists as a stopped holder does. Its status names the key until it restarts, or until an aggregator without that key registers a report.

**Rejected.** Overruling every refusal for an unknown key would let two devices end a round, since each envelope has its own token.
Comparing the holders' keys with a node's would mark all four as not ready during a correct rotation. Answering `unavailable` where no quorum
has the key would let such tokens fail a shard.

**Cost and limits.** A refused token costs one more signature verification per key that the holder lacks. A holder or aggregator of
release 0.5.0 behaves as before until it is upgraded.

**Tests.** `test_holder_without_a_new_enrollment_key_counts_as_down_and_is_named` and
`test_invalid_token_is_not_blamed_on_a_missing_enrollment_key` in `tests/integration/key_holder/test_key_holders.py`.
