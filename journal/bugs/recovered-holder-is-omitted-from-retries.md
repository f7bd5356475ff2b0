# After a key holder's disk is replaced, retries of that version tolerate no further restart

Status: open

An independent tester (a model) let a secure round miss its quorum, and restarted one holder with an empty disk. Every later attempt on that base had only the other three holders, although all four were ready.
The restart of a second holder then lost a round with three receipts. No version is lost, the round is retried, and the next version ends the exposure.

**Cause.** A device that has reported on a base declines every attempt in which a holder states another endorsement count, because its report may be in a released sum. `select_attempt_keys` therefore omits that holder.

**What is fixed.** A cohort that was invited while every earlier attempt on its base was still live has none of their devices, and now gets all four keys. That needs no new record and makes no device decline.
It covers the first retry of a job whose devices prefetch, as a full-size one's do. A later retry, or a cohort that was selected after the failure, still omits the holder.

| Option that was not built | Why not |
|---|---|
| Always include the holder | Every device of the earlier attempt declines. A fleet of about one cohort then stays blocked until a rollback, after a single fault. |
| Include it, and omit it after a missed quorum | A single fault then costs such a fleet an attempt, to save one after two faults. |
| Include it if few members' `completed_round_id` is from this base | It was thought exact, and is not. A device stores the counts before it uploads, so after failed uploads the whole cohort would decline every retry. It needs the previous option too. |
| A device accepts one changed count if the other three are unchanged | It is unsafe, by this history on paper. Holder 0 endorses the first list, and loses its disk. Holder 3 states its unchanged count for the retry, and then endorses the first list too, as does a dishonest holder 1. Holders 0, 1 and 2 endorse the retry, and both sums are released. |
| The holder states its old count again, once all three peers prove that they have endorsed no list of that base | It would fix every fleet. Each peer must also end its attempts on that base first, and the proofs need a new signed message. |

A small fleet needs its earlier devices, so only the last option helps it. Until the next version, the [manual](../../docs/key-holders.md#restarts-and-disks) says to restart no other holder.

**Test.** `test_retry_with_new_devices_includes_a_holder_with_an_empty_disk` in `tests/integration/key_holder/test_private_rounds.py` is an expected failure. The test before it shows the fixed case.
