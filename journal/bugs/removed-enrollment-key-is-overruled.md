# A holder's removal of an enrollment key is overruled if it has no record of the key

Status: limit

A developer (a model) found this remainder of [a fix](enrollment-key-removal-abandons-round.md). The holder had the key only under release 0.5.0, or before it lost its database.
While aggregators still have the key, its device gets a receipt. The holder shows as not ready, with the key, and another holder's restart then abandons the round.
Removing the key from the aggregators first, a round earlier, avoids it. The case of [a late reply](late-holder-is-overruled.md) is fixed.

**Cause.** The holder's files equal those of one that has missed a new key, and so do those of every other node.

**Why no fix exists.** The two histories give the same state, so a rule must treat them alike. It can only obey the holder or overrule it.
Obeying was the first behavior, and [abandoned 11 of 12 rounds](stale-key-holder-refuses-new-tokens.md) after one mistake. Overruling loses a round only after three faults: the wrong order, a lost database and a second holder's restart.
The order of the keys is no evidence, because a tester removed the newest one. A copy of the peers' records is none either, because they have the key in both histories.

[Rotation](../../docs/key-holders.md#rotation) states the order.

**Test.** The case `unrecorded_key` of `test_removed_enrollment_key_is_refused` in `tests/integration/key_holder/test_key_holders.py` is an expected failure.
