# A key holder with a damaged count reported readiness, but could take part in no round

Status: fixed

A developer (a model) found this while looking for the mistake of [the damaged counter](damaged-counter-stops-healthy-member.md) in other files. The job continued on the other three holders.

**Cause.** Every count of `endorsements.sqlite` starts at one stored number, and the health check did not test whether that is in the protocol's range.

**Fix.** Such a holder is not ready, and names the remedy. The database still has no checksum: a count that changes within the range looks like a new disk, which the protocol tolerates at one holder.

**Test.** `tests/unit/key_holder/test_damaged_endorsement_count.py`.
