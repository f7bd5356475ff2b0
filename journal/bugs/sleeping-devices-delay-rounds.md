# Rounds are slow for minutes after the fleet shrinks at once, or an overload ends

Status: open

In [a benchmark](../load-and-faults.md), a version took 87 s after 800,000 of 900,000 phones had left, and a job had not recovered 55 s after an overload.
The pacing model shows the first case, and a likely cause of the second. With rounds of 7 s, successive intervals of 35 s had these numbers of rounds:

| Event | Rounds, of 5 |
|---|---|
| 8,000 of 9,000 devices leave | 4, 0, 1, 3, 3, 4, 5 |
| Rounds shorten from 70 s | 4, 1, 2, 2, 5 |

**Cause.** The devices sleep until the slots that they were told, which supply 1.25 times the earlier demand. The server cannot wake them.
The job recovers by itself as they check in.

**No fix was tried.** It needs a push channel, or a permanent excess of check-ins as large as the drop that it should cover.

**Tests.** `test_rounds_keep_half_their_pace_after_most_of_the_fleet_leaves_at_once` and `test_rounds_regain_half_their_pace_once_an_overload_ends`
in `tests/unit/test_steering.py`.
