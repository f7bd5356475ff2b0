# A holder's removal of an enrollment key is overruled if it has no record of the key, or answers late

Status: open

These cases remain of [a fix](enrollment-key-removal-abandons-round.md). While aggregators still have the key, its device gets a receipt. Another holder's restart then abandons the round.
Removing the key from the aggregators first, a round earlier, avoids both.

1. The holder had the key only under release 0.5.0, or before it lost its database. A developer (a model) found this.
2. Its refusal arrives over 0.1 seconds after the other three replies. An independent tester (a model) showed this with a round trip of 200 ms.

**Cause.** Release 0.5.0 stores no keys, so in the first case the holder's files equal those of one that has missed a new key. In the second, the aggregator has stopped waiting.

**Rejected without a prototype.** Obeying an upgraded holder for every key that it lacks restores [a worse bug](stale-key-holder-refuses-new-tokens.md), which abandoned 11 of 12 rounds.
Waiting longer for every reply lets one slow holder delay all uploads. Waiting only after a holder has reported a removal misses the first such report, which suffices.

It takes two faults: the wrong order, and a holder that is late or has lost its database. [Rotation](../../docs/key-holders.md#rotation) states the order and the bound.

It was once called a limit, with a passing test of the overruling. The options for case 2 were only reasoned about, so it is open again.

**Test.** Both cases are expected failures of `test_removed_enrollment_key_is_refused` in `tests/integration/key_holder/test_key_holders.py`.
