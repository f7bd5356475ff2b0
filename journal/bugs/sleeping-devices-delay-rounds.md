# Rounds are slow for minutes after the fleet shrinks at once, or an overload ends

Status: limit

Phones that [read the rate on a CDN](../own-slots.md#calling-phones-back) are now called back: in the pacing model, no round is late. The rest holds without a CDN, and for earlier apps.

In [a benchmark](../load-and-faults.md), a version took 87 s after 800,000 of 900,000 phones had left, and a job had not recovered 55 s after an overload.
The pacing model shows the first case, and a likely cause of the second. With rounds of 7 s, successive intervals of 35 s had these numbers of rounds:

| Event | Rounds, of 5 |
|---|---|
| 8,000 of 9,000 devices leave | 4, 0, 1, 3, 3, 4, 5 |
| Rounds shorten from 70 s | 4, 1, 2, 2, 5 |

**Cause.** The devices sleep until the slots that they were told, which supply 1.25 times the earlier demand. The server cannot wake them.
The job recovers by itself as they check in.

**Failed attempts.** Each ran once in the pacing model. The rounds are those from 35 to 105 s after the event, of 10.

| Change | Connections per invitation before | Rounds after the devices leave | Rounds after they shorten |
|---|---|---|---|
| None | 1.5 | 1 | 3 |
| Under half the supply, cut the period to a hundredth, or by the square of the ratio | 1.5 | 1 | 3 |
| A cohort's slots at least every 20 s, not 40 s | 1.5 | 1 | 5 |
| Twice the demand | 4.3 | 6 | 6 |
| Four times the demand | 5.7 | 8 | 10 |

None is kept. A faster reaction reaches no sleeping device. The others add check-ins permanently, and only move the size of the drop that delays rounds.

**No general fix exists without a push channel.** Retry windows are sent before the event. If they supply m times the demand and a share f of the devices stays,
the first cohort of distinct devices needs 1 / (m f) rounds' time to wake, whatever the server does. No m bounds that for every f.

[A period that was too long for another reason](slow-commits-lengthen-check-in-period.md) is fixed.

**Tests.** `test_rounds_keep_half_their_pace_after_most_of_the_fleet_leaves_at_once` and `test_rounds_regain_half_their_pace_once_an_overload_ends`
in `tests/unit/core/rounds/test_steering.py`.
