# Selection: time slots, then the lowest keyed hashes

## Problem

6,000 of 800,000 phones must be invited, at 2,700 check-ins per second, without favouring phones that
are fast or ask often, since both correlate with dialect. A rejection must be free.

## Options

Compared by reasoning; only the last was built.

| Option | Flaw |
|---|---|
| First come, first served | Selects for latency and eagerness. |
| Lowest keyed hashes among all who ask in the window | Asking twice gains nothing, but a phone that asks every second is in every window, and one that waits 300 s is in 1 of 60. |
| A signed appointment in each rejection | An eager phone collects many. |
| A keyed slot with a width; eligible while inside it | An eager phone qualifies if its slot overlaps the window, a polite one only if its single request falls inside: up to 2× apart. |
| **A keyed instant per period; eligible if that instant falls in the selection** | The server needs no state, and asking early or often changes nothing. |

The instant is drawn anew for each period. With a fixed offset, the same phones would always meet in
a round, and some would never be selected if the round time divided the period.

That left a bias at the end of the window, where a phone whose request takes L seconds misses the
selection if its slot is in the last L seconds. `python -m benchmarks.fairness` measured it: 4,301
invitations for eager phones, 4,221 for fast ones and 4,078 for slow ones (p = 0.048). A candidate
now counts only a fifth of the window (1 s) after its slot, whenever it arrived, so only a phone that
is later than that loses anything.

## Decisions

- **Any aggregator gathers candidates, and the cohort is one etcd value.** Sending candidates to
  their shard's owner would cost each phone a second request, and iOS delays every sequential
  background request. The cohort is 17 bytes per phone (102 KB), so the transaction that opens the
  round also replicates it. That caps a cohort at 65,536.
- **Check-ins are held, for up to 5 s at a time.** The leader invites only phones that are still
  connected, and they learn the result without polling.
- **The selection timeout starts when a quorum waits.** Counting from the start of the selection, the
  first round after any outage would open with exactly 3,000 phones and be abandoned.
- **The shard comes from the pseudonym's last bytes.** Its first bytes are small by construction.
- **With pace steering off, check-ins are held during the previous round too.** They were first
  rejected with a short retry window; the demo's 6,600 idle phones then polled at 0.7 ms of CPU each
  and saturated 2 cores.

## Open: a bias on a saturated machine

`benchmarks.fairness --load-process-count 4` failed once at f049c30, while other benchmarks filled
every core. I then ran old and new code side by side, with a third of the machine idle:

| Commit | Machine | Fast | Eager | Slow | p |
|---|---|---|---|---|---|
| f049c30 | Saturated | 3,692 | 3,869 | 3,539 | 0.0006 |
| f049c30 | Partly idle | 4,451 and 4,456 | 4,564 and 4,492 | 4,485 and 4,552 | 0.47 and 0.59 |
| e039980 | Partly idle | 4,093 and 4,133 | 4,115 and 4,278 | 4,092 and 4,189 | 0.96 and 0.28 |

Two causes are likely, and neither was isolated. The test's window is 1 s, so a phone that is 0.2 s
late loses slots at its end. And an aggregator learns of a selection one etcd read after it starts:
a phone with a slot in that interval is rejected, and only an eager one returns. Counting slots only
from a little after the start would remove the second. The default window of 5 s dilutes both.
