# A busy leader queued writes that could only fail

Status: fixed

The fault test found it: `--seed 9529 --duration 600` at 8050e28, on six cores, gave "P18: no publication for 44.3 s" for the secure job.
About 5 s of that are excused by a rollback, and the limit is 35 s. No update was lost. The gap began after a majority's partition, and contained two rollbacks and two failures of the leader.

| Seconds | The job's state |
|---|---|
| 0 to 6 | Round 32 was being unmasked, and a rollback abandoned it |
| 6 to 13 | Round 33 was invited, but the job's supervisor waited for an outdated write (cause 1) |
| 14 to 18 | The leader was killed and replaced (cause 3) |
| 20 to 26 | The commit of round 33's opening took 5.1 s (cause 2) |
| 26 to 39 | Round 33 ran to its deadline, because the next leader was cut off at second 32 |
| 39 to 44 | Seal, unmasking and publication |

**Causes.** A node sends one commit at a time. In that minute, the leader's logged commits took 3.4 s on average, with their wait in the queue.

1. The abandoned round's step failed with "round 32 has ended". The supervisor wrote that as `blocked_reason` on the record from before the rollback,
   although the node had read the newer one. The write waited for the job's lock and then for the queue, and failed after 7.2 s. The job took no step meanwhile.
2. A write was derived from the record before it joined the queue. An operator's command during the wait failed it, and the retry joined the end of the queue.
   With commands more frequent than that wait, a job makes no progress at all.
3. Since eedc032, [an election waits one more node timeout](busy-leader-is-deposed.md) after late heartbeats, even if the leader's process has exited. Each of the two failovers took 2 s longer.

The first two are older than 28076d3. The retry rules of secure jobs had no part.

**Fix.** `JobWriter` derives a change when its commit is the next one, and sends no write whose comparison is known to fail.
A coordinator that delays an election sends one request to the leader, and ends the delay if that fails.

**Cost.** Each change is computed twice. The election after a busy leader's pause or partition is still delayed, because no request fails early.
The queue itself is as slow as before [on busy cores](fault-test-stalls-on-busy-cores.md).

**Tests.** `tests/state_machine/test_commit_queue.py`, and `test_killed_leader_with_slow_commits_is_replaced_without_a_delay` in `tests/state_machine/test_regressions.py`.
