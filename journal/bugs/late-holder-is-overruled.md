# A holder's removal of an enrollment key was overruled if it answered late

Status: fixed

An independent tester (a model) removed an enrollment key from a holder with a round trip of 200 ms, while the aggregators still had it. That key's device got a receipt, and another holder's restart then abandoned the round.

**Cause.** An aggregator waits only 0.1 seconds for the fourth holder, and learned of the removal only from the reply for which it had not waited.

**Fix.** A holder removes a key only at a restart, which also ends its attempts. It therefore names its removed keys when it creates an attempt's key, and the round's plan stores them.
An aggregator that still has one of them waits for all four replies, up to the request's timeout.

| Rejected | Why |
|---|---|
| Wait longer for every reply | One slow holder would delay all uploads. |
| Wait for each holder's first reply in an attempt | A holder that hangs would delay the first uploads of a correctly configured cluster by the whole timeout. |
| Learn the keys from the holder's status | It is polled every 2 seconds, so a fast round can begin earlier. |

**Cost and limits.** Uploads wait for the slowest holder only while the keys are in the wrong order. A plan has 64 bytes per removed key, for a holder's 64 newest.
An aggregator does not wait for a holder whose last request has failed, until its next status request succeeds. A holder with [no record of the key](removed-enrollment-key-is-overruled.md) is still overruled.

**Test.** The case `late_reply` of `test_removed_enrollment_key_is_refused` in `tests/integration/key_holder/test_key_holders.py`.
