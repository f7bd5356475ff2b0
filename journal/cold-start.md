# The first rounds of a job

## Problem

The time to target starts with the first phone. 800,000 phones arrive in 300 s, and the first cohort
needed about 26 s of slots and then up to 26 s for its prefetch. No third cohort was invited until
round 1 had opened.

## Floors

6,000 phones arrive in 2.25 s. The slowest links have 1 Mbit/s, and need 17.3 s for the int8 copy of
version 0, or 20.8 s with their round trips, the speed test and varying speeds.

## Changes

| Change | Gain alone |
|---|---|
| [Steering](pace-steering.md) starts with a period at which every check-in is a candidate | The first cohort is fixed when it is full, in about 2.3 s instead of 26 s |
| Until a round is measured, cohorts are invited about 4 s apart | Not measured alone. Round 3 would wait for a prefetch of 21 s that began two rounds before it. |
| The prefetch margin of 25% shrinks with over 500 reports, whose slow quantile already has the variance | About 5 s by calculation |

On separate machines at full size, in one run with all three, cohorts 2, 3 and 4 were invited 2.9, 5.9
and 9.3 s after the first. Round 1 opened after 20.5 s. Each of rounds 2 to 14 opened within 0.7 s of
the previous publication, and 12 of them within 0.3 s. Those rounds took 13 to 16 s.

## Opening before the slow phones are ready: rejected

It was [built later](shorter-rounds.md#the-first-two-rounds), once late phones no longer lengthened other rounds.

Three quarters of a cohort have the model after 9 s, and version 1 learns almost nothing. So I expected
to gain 10 s by leaving the slow phones behind in the first rounds.
`python -m experiments.first_openings SEED 0.75 0.8 0.9` opens rounds 1 to 3 at those quantiles.
Two seeds, on the virtual clock:

| | Wait for all | Open early |
|---|---|---|
| Wait before round 1 | 20.8 s | 8.9, 8.8 s |
| Updates in round 1 | 3,540, 3,620 | 3,364, 3,438 |
| Rounds 3 and 4, with 5 s of overhead each | 23.3, 23.1 s | 37.2, 35.5 s |
| Round 6 | 11.5, 11.5 s | 13.2, 13.1 s |
| Accuracy at round 25 | 55.4, 55.2 | 55.1, 55.4 |

The accuracy is equal, but the late phones look like an overrun. The budget remembers that for up to
32 rounds, and rounds 3 and 4 alone lose what was gained. The late reports could be excluded, at the
price of a special case in the budget and for about 4% of the time to target. A smaller file for
version 0 would gain the same without one: its random values need not be sent with 8 bits.
