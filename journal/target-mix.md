# The target mix: a bounded boost for small locales

## Problem

The mean accuracy met its goal, but the worst dialect was 5.4 points behind the baseline, against a
goal of 3. The per-dialect gaps showed why. The five worst were small, well-connected dialects, at
3.9 to 5.5, while the largest dialects were over 1 point *ahead* of the baseline. The weights
restored the population's mix, in which one of eight regions has 25% of the phones.

An earlier trial of equal locale shares gained 0.3 points in one run, and was dismissed as noise.
That was wrong: with three seeds on three scenarios the gain is plain on two.

## Options

`python -m experiments.round_variants --case CASE`: 6,000 invited, validation users, versions 56 to
60, with 3 seeds on `default` and 2 on the others (whose baselines had 40,000 steps). A cell is the
accuracy and the worst dialect's gap. "Population" weights the default scenario's dialects by their
size. Seeds move the accuracy by about 0.1 and the gap by about 0.5.

| Change, each by itself | `default` | Population | `time-zones` | `slow-text` |
|---|---|---|---|---|
| None | 57.68, 6.0 | 58.31 | 58.06, 6.8 | 57.32, 7.7 |
| Locales raised toward the largest, by at most 1.5 | 57.76, 5.0 | 58.24 | 58.43, 5.5 | 57.50, 7.4 |
| At most 2 | 57.83, 4.0 | 58.14 | 58.63, 4.1 | 57.35, 7.7 |
| **At most 3** | 57.80, 3.5 | 58.07 | 58.60, 4.0 | 57.45, 7.0 |
| Every stratum (locale × link class) equal | 57.32, 5.5 | 57.36 | 58.15, 5.9 | 57.58, 7.6 |
| Weight × (stratum's error rate)² | 57.77, 4.6 | 58.27 | 58.18, 5.9 | 57.63, 5.9 |
| Weight × (error rate)⁶ | 57.77, 3.5 | 58.13 | 57.80, 6.5 | 57.81, 4.3 |
| At most 3, and (error rate)³ | 57.81, 2.8 | 57.94 | 58.59, 4.1 | 57.77, 6.0 |
| Slow links invited 1.3 times as often | 57.76, 5.8 | 58.39 | 58.00, 6.3 | 57.15, 8.5 |
| Oracle: the true dialects equal | 57.95, 2.8 | 58.07 | 58.93, 2.6 | 57.05, 8.3 |

- **The oracle bounds the gain.** Even with the true dialects the gap is 2.8, so the goal of 3 leaves
  almost no room for a server that sees only locales of three dialects each.
- **The boost costs 0.24 points on the population's mix,** and gains 2.5 on the worst dialect. The
  benchmark scores dialects equally, so that is the default; `max_locale_boost = 1` is the other choice.
- **The boost is a bound and not a power.** A device declares its locale. With shares to a power, one
  device in an invented locale gains a factor that grows with the population. A bound also needs no
  `pow`, whose last bit differs between machines.
- **Error-rate weights were not adopted.** On top of the final defaults, the third power lowered the
  gap by 0.4 on `default` and 0.8 on `slow-text`, and not on `time-zones`. It took 1 to 4 more rounds
  to the target in all three. It would also let self-reported metrics steer the weights, and do
  nothing for an application that reports none.
- **Tilted invitations** use 200 updates of the margin over the quorum, and gain nothing.

## Example counts were counted twice

On `slow-text` even the oracle did not help, so the mix of *weights* was not the cause there. A phone
with more text takes more steps, so its delta is longer, and its example count then multiplied that.
With the boost and short rounds on:

| `max_example_count` | `default` | `time-zones` | `slow-text` | Rounds to target on `slow-text` |
|---|---|---|---|---|
| 32 | 57.82, 3.4 | 58.44, 4.6 | 57.24, 8.5 | 30 |
| 16 | 57.80, 3.9 | 58.52, 4.7 | 57.54, 6.4 | 26 |
| **8** | 57.82, 3.6 | 58.56, 4.4 | 57.64, 5.3 | 25 |
| 1 | 57.80, 3.8 | 58.46, 4.7 | 57.61, 5.0 | 25.5 |

8 still discounts a phone with one or two examples, whose delta is mostly noise. The rest of the gap
is probably the step count, which the server does not see.

`time-zones` and `slow-text` informed these choices. `three-zones` and `slow-writers` were defined
before them, and the defaults were first run on those two afterwards.

## Aliases, variants and new locales

The boost trusted locale names. `en-US-u-mu-celsius` got three times the weight of `en-US`, and a
language under three names three times its share.

- **Names** are reduced to language, script and region by `langcodes`, which has CLDR's aliases and
  likely scripts and no dependencies. A few patterns first remove what Android, Java, ICU and POSIX add.
  Only candidates are normalized, not rejected check-ins: 0.9 µs from the cache, and 60 µs for a new name.
- **Two levels.** Languages are boosted first, and locales then divide their language's total. Boosting
  languages alone would do nothing for a job whose dialects are regions of one language.
- **The limit is 2.** When the largest locale holds half of the dialects, any boost is a bias, and no
  metadata reveals that. On the two worst such cases, 2 gained 0.7 and 0.3 over 3, and 1 gained 1.5 on
  both. But 1 lost 0.35 on `default` and 0.7 on `slow-writers`, where 2 lost under 0.1 (one run each).
- **A new locale** with half of the cohort had 11% of the weight, because long-run shares remember
  1,000 rounds. A shorter memory would follow the daily swing. The counts now restart when strata with
  5% of the invitations exceed four times their long-run share. A smaller lasting change is still
  followed slowly; `population_shares` states it.
- **A rare locale** that dropped 19 of 20 invitations had 25 times the mean weight. Its strata are now
  limited to 4 times below 2% of the invitations, and any update to 12 times.
