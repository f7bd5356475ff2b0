# An open round's devices go before the next cohorts

## Problem

On separate machines, c7f64379 kept a round open for 6.3 s, although 90% of the phones had sent their update after 4.6 s. One traced and profiled run of `benchmarks.time_to_target.hosts` showed where they waited.

| Seconds after the opening | Finding |
|---|---|
| 0 to 0.4 | 450 held check-ins resumed at once, and blocked each loop twice for 0.1 to 0.2 s. Other aggregators waited for those loops' differences: the staging's `encode` took 0.06 s if it ended before the opening, and 0.4 to 0.55 s otherwise. |
| 0.3 to 1.5 | A machine sent 1 GB at up to 690 MB/s. Nearly half of the requests were not the round's: catch-ups of the next cohort, and in half of the rounds a new cohort's prefetches. |
| 2.5 to 6 | The loops were 92% to 98% busy, mostly with the next cohort's check-ins, ranges and speed tests. Requests went before transfers, so complete uploads lay unread in their sockets. |

A phone's trace cannot show the last wait, since its kernel takes the upload at once. The leader saw it as lateness, and lengthened the next budgets.

## Design

- **A third queue.** A connection enters the scheduler's urgent queue with an assignment or a valid ticket, and leaves it with any other reply to a check-in. That queue goes first for 0.25 s, and then gets six sevenths of the time.
- **Held members resume in batches of 8,** the slowest links first, once the round's files are ready or 0.5 s have passed.
- **A prefetch starts after the opening's downloads,** which is 1.2 s for 500 members per aggregator. It waits for at most half of the time that its link can spare, so a phone of the slowest class does not wait.
