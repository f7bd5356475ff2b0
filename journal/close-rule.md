# Closing a round, and growing the cohort

Format 4 replaces this close with a [time budget](time-budget.md). It remains for jobs in formats 2 and 3.

## Problem

Dropouts are mostly silent, so a round cannot wait for every report. With the 8-bit download and the
4-bit upload, the last finisher arrives after about 40 s, and the default deadline is 150 s. A tuned
deadline fits one model size and one population. Closing too early cuts off whole dialects.

Prototype results, with propensity weights (a different draw of the language, baseline 57.5):

| Rule | Round (s) | Accuracy | Worst dialect |
|---|---|---|---|
| First 3,000 | 61 | 55.6 | 35.0 |
| Quorum, and 12% of each region's invitations | 63 | 55.9 | 41.4 |
| Quorum, and 10% of each link class's invitations | 68 | 56.4 | 45.4 |
| Deadline 100 s | 100 | 56.9 | 51.4 |
| Deadline 132 s | 132 | 56.8 | 51.8 |

## Options

Rejected by reasoning:

- **Close when each stratum has a fraction of its expected updates.** The expectation is learned from
  rounds that closed early, so each round would close earlier than the last.
- **The same, learned only from occasional rounds that run to the deadline.** One such round costs
  as much as three others, and the target is reached in about 23.
- **An adaptive deadline from the last round's arrival times.** Those are censored in the same way.

What was built looks only at the present round. A stratum's *tail fraction* is the share of its
updates that arrived in the last fifth of the round's age. It has no time constant and no memory.
The question was how to combine the strata. The table gives the range over six rounds of the closing
time in seconds, and of the percentage of the four slowest dialects' finishers that were counted.

| Combination, threshold | Default | Time zones | Slow phones with most text |
|---|---|---|---|
| Mean, 0.15 | 20–24 s, 29–54% | 8–25 s, 3–62% | 16–30 s, 13–68% |
| Mean, 0.05 | 37–40 s, 96–100% | 16–34 s, 25–97% | 36–40 s, 93–100% |
| Root mean square, 0.15 | 34–37 s, 92–97% | 8–28 s, 3–78% | 24–34 s, 48–87% |
| Maximum over link classes, 0.15 | 34–37 s, 92–97% | 22–34 s, 38–94% | 35–39 s, 84–100% |
| Maximum over strata, 0.3 | 34–37 s, 92–98% | 18–28 s, 24–78% | 26–42 s, 52–100% |
| **Maximum over strata, 0.2** | 37–40 s, 96–100% | 22–41 s, 44–100% | 42–46 s, 100% |

## The wrong first choice

The mean at 0.15 came first, because it was best on the tuning scenario: 24 rounds of 28.6 s, or
686 s to target, for 57.21 at round 100. That was 7.2 times faster than the best control, and 1.8
times at equal encoding. The weights hid that it counted under half of the slowest phones.

It broke the promise on the time-zone scenario, with a gap of 3.8 points and 18 on the worst dialect.
There a fast majority finished in 8 to 15 s and diluted the slow minority's tail fraction. On
validation users at round 55, it gave 55.7, a threshold of 0.07 gave 57.0, and the full deadline gave
58.2. The maximum makes rounds half as long again on the tuning scenario, and was chosen because the
promise matters more than the ratio. The time-zone and slow-text scenarios informed this choice, so
they no longer count as unseen for the close rule.

## Short rounds at the start

The strict rule waits 20 s for the last 6% of the finishers. A model that is still learning the most
frequent words does not need them. The first rounds therefore close at a tail fraction of 0.5, after
18 s instead of 38. `python -m experiments.round_variants`, 2 or 3 seeds, validation users; a cell is
the mean time to target in seconds, and the accuracy at version 60:

| Short rounds | Locale boost | `default` | `time-zones` | `slow-text` |
|---|---|---|---|---|
| 0 | no | 995, 57.68 | 995, 58.06 | 1,198, 57.32 |
| 15 | no | 703, 57.68 | 769, 57.86 | 1,297, 57.03 |
| 0 | yes | 923, 57.80 | 898, 58.60 | 1,124, 57.45 |
| 12 | yes | 723, 57.84 | 727, 58.54 | 1,064, 57.19 |
| **15** | yes | 688, 57.82 | 750, 58.44 | 1,082, 57.24 |
| 18 | yes | 619, 57.77 | 726, 58.40 | 1,044, 57.23 |

By themselves they gain 1.4 times on the tuning scenario and lose on `slow-text`, until the lower
example cap of [target-mix.md](target-mix.md) brings that to 831 s and 57.64. 18 is faster here, but
it is tuned to a target that this model reaches in round 22; 15 is about half of the optimizer's decay.
A step budget of 3 instead of 4 gave 641 s, which is within the noise, and 2 gave 757 s.

A short round is biased, so it is limited to where later rounds erase the bias: a job that starts from
random parameters, and at most half of its `max_version`. A trained model's versions may ship at once,
and get none. Nor does a private job, where every round spends budget. The count is part of the
learning state, so the manifest records each short round and a new leader needs nothing else.

Format 3 no longer guesses from the parameters whether a model is trained. A round is short only if the
reported loss fell by 3% in the round before. With the `whitened` optimizer that reached the target in
975 s, against 1,145 s with no short rounds and 1,018 s with a threshold of 1% (medians of 3 seeds).
With the first `adaptive` optimizer the gain was only 4%.

## Probe rounds

The maximum over strata is the mean again when the strata are random. Generated cases with
uninformative declarations closed after 4 to 13 s, and lost up to 11 points. No rule within one round
can see a slow group that has not begun to arrive. So the first round, and every 50th, waits 20 times
as long as most updates take, and later rounds stay open until its 99th percentile. That gained
5.4 points on the `slow-text` family and 1.8 on `hidden` without the arrival factor
([dropout-correction.md](dropout-correction.md)). Always waiting for the deadline gained 0.1 more.

- **The price** is time. On the default scenario with the same optimizer, the target took 975 s
  instead of 666 s (3 seeds). The first probe is 111 s of that; the rest is fewer short rounds and
  one more round.
- **A factor of 8 was too small.** A test with a group 13 times slower than the rest never saw it.
- **Only a probe raises the minimum.** Quantiles of ordinary rounds are censored, and would shrink it
  in every round. It falls only to 1.25 times the last arrival of three rounds, so that a fault during
  a probe does not slow the next 49.
- A completion rate 4 standard deviations below the probe's, three times in a row, causes a new probe.
- Counting the uploads that are refused after the close would cost no waiting. It was not built: the
  counts lie on every aggregator, outside the committed state, and a device need not send them.

## Details

- Strata with under 100 invitations are pooled by link class, or chance would leave one empty in most
  rounds. A stratum that is large enough and has no update holds the round until the deadline.
- `3 / update count` is added, so a round with 15 updates or fewer never closed early. It now needs [a longer silence](bugs/small-round-waits-for-deadline.md) instead.
- The leader keeps the samples in memory, and discards them when a shard's owner fails or changes. A
  pause in the commits would look like the end of the arrivals.

## Cohort growth

In a prototype, one region's outage left 2,840 finishers and every later round was abandoned. The next
cohort is now sized so that the last sealed attempt's completion rate would put the expected count 6
standard deviations above the quorum, up to `max_cohort_size`. At 60% completion it stays 6,000.
Attempts that lost a shard while open are ignored. An attempt that reached `goal_count` understates
the rate, so it shrinks the cohort by 5% instead. The cohort size is not an input to any weight.

In the `collapse` scenario, FedAdam with a fixed cohort and deadline abandoned 165 of the 178
attempts from the collapse on, over two seeds. The defaults abandoned 1.

Prototype results on the weights, which were kept as they were: without propensity weights 55.7 and
45.1 on the worst dialect; with them 56.8 and 51.8; post-stratification the same; invitations tilted
toward slow strata 56.2 and 46.3 alone, and no gain on top of the weights.
