# After a key holder's disk is replaced, retries of that version tolerate no further restart

Status: open

An independent tester (a model) let a secure round miss its quorum, and restarted one holder with an empty disk. Every later attempt on that base had only the other three holders, although all four were ready.
The restart of a second holder then lost a round with three receipts. No version is lost, the round is retried, and the next version ends the exposure.

**Cause.** A device that has reported on a base declines every attempt in which a holder states another endorsement count, because its report may be in a released sum. `select_attempt_keys` therefore omits that holder.

None of these options was built:

| Option | Why not |
|---|---|
| Always include the holder | Every device of the earlier attempt declines. A fleet of about one cohort then stays blocked until a rollback, after a single fault. |
| Include it, and omit it after a missed quorum | A single fault then costs such a fleet an attempt, to save one after two faults. |
| Include it if no member's `completed_round_id` is from this base | It is exact, and passes the tester's case of six new devices. A full-size retry nearly always has such a member. |
| The same, and select those devices last | It should fix large fleets, and is the next attempt. The selection must then know of the changed count, and the cohort must store the result. |

A small fleet needs its earlier devices, so it has no fix without weakening the devices' check. Until the next version, the [manual](../../docs/key-holders.md#restarts-and-disks) says to restart no other holder.

**Test.** `test_retry_with_new_devices_includes_a_holder_with_an_empty_disk` in `tests/integration/key_holder/test_private_rounds.py` is an expected failure.
