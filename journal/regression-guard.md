# The regression guard

The [paired guard](paired-guard.md) has replaced this one. Its code, tests and benchmark are in commit d4def0b.

A job's reported loss rose from 0.004 to 100 with no warning. A guard that is on by default must catch
that, and almost never pause a healthy job.

## Method

Every device's loss, accuracy, stratum and weight was recorded once, for the 40 generated cases of seed 1
and two time-zone scenarios (2,810 rounds), and replayed with changes (`benchmarks/regression_guard.py`).
Faults multiply the recorded loss from version 40 on, so the delays are those of a given worsening, not
of a given cause. The limits were chosen before any replay, and no alternative below replaced them.

## Each part alone

Runs with an alarm, of the first 36 that were recorded. The last column is the median delay in rounds.

| Change | As recorded | 30 devices | 1% false | 5% false | Loss +5% per round |
|---|---|---|---|---|---|
| None | 0 | 0 | 0 | 0 | 13 |
| Ordinary means, as in the manifest | 0 | 0 | 18 | 36 | 17 |
| One round instead of three | 2 | 2 | 2 | 2 | 10.5 |
| No allowance for sampling error | 0 | 1 | 0 | 0 | 10.5 |
| Recent limit 1.1 instead of 1.25 | 2 | 0 | 2 | 2 | 6 |
| Recent limit 1.05 | 4 | 3 | 4 | 4 | 4 |
| Total limit 1.25 instead of 2 | 0 | 0 | 0 | 0 | 8 |

- The manifest's means are unusable: 1% of devices that report 100 add 1 to a loss of 2. Checkpoints
  therefore hold sums per locale and octave, from which the leader takes a trimmed mean.
- A total limit of 1.25 wins here, but only a long job can test it. The best level is a minimum over the
  job's life, and these runs have at most 110 rounds, with no weekly or seasonal change. It stays at 2.
- Wrong guess: time zones would be the hard case. They raise no alarm even with the locales hidden, so
  these runs show no gain from comparing by locale. It stays for fleets whose languages differ more in
  loss. The hard case is the start of fine-tuning, where the loss really rises for several rounds.
- The replays missed one error, since their faults start on a plateau. After a fast improvement, the
  first worse version was named as good. A good version must now also be no worse than the previous one.

## Held out

The 40 cases of seed 2 (2,600 rounds) were replayed once. None raised an alarm as recorded, with fewer
devices or with false reports. With the locales hidden, `pretrained-0-lora` did: its trimmed loss went
from 2.47 to 3.46 in four versions. That run is at the limit, so an occasional pause early in
fine-tuning is to be expected. No alarm in 40 runs bounds the rate only at 7% per run (95% confidence).

## Sampling noise

The fault test's phones report losses from one fixed lognormal distribution (sigma 2). The guard raised
an alarm in five of six runs. The replays had missed this, since their losses vary little between devices.
The standard error omitted three terms: the trimmed mean's cutoff, unequal weights, and the error of the
references. The best level was also a minimum of noisy values, a bias that more locales do not average out.

Alarms in 100 runs of 200 rounds with that distribution. The last column counts the detections within
10 rounds of a loss 1.5 times as high, with 30 devices and sigma 0.3.

| Change | 24 devices | 60, skewed weights | 120 in 10 locales | Detected |
|---|---|---|---|---|
| None | 100 | 100 | 100 | 46 |
| Error of the cutoff alone | 39 | 82 | 100 | 34 |
| Error of the references alone, margins added | 47 | 88 | 100 | 17 |
| Both | 0 | 8 | 68 | 4 |
| And each locale's best level is an upper bound | 0 | 8 | 2 | 4 |
| And variances added instead of margins | 10 | 41 | 19 | 28 |
| And 3 standard errors throughout | 0 | 0 | 0 | 0 |
| Chosen: 3 only for a sudden change, and the effective sample size | 0 | 0 | 0 | 0 |

With the fault test's own metrics and weights, 442 of 600 runs of 50 rounds had an alarm before, and
none after. Without the effective sample size 7 did, and with it but 2 standard errors, 11. These cases
also chose the design. The cost is sensitivity in small rounds: with 30 devices a doubling is still found
in 100 of 100 runs, but a factor of 1.5 needs more devices (99 of 100 with 300).

The 82 recorded runs were replayed once with the chosen design. No healthy variant has an alarm now. The
median delay for +5% per round rose from 13 to 17 rounds, and the other delays are unchanged.

## One locale

The changes of all locales were averaged, so a 10% locale could lose 90% of its accuracy unnoticed. Each
locale with 3% of the reports now has tests of its own. A smaller one is too easy for false reports to control.

Alarms in 30 runs of 100 rounds with lognormal losses (sigma 2) in 10 locales. The margins are standard
errors, for the recent and the best level.

| Margins of a locale's tests | 120 devices | 200 | 300 | 600 |
|---|---|---|---|---|
| 4 and 3, the first guess | 22 | 3 | 0 | 0 |
| 4, without the test of the best level | 1 | 0 | 0 | 0 |
| 4 and 5 | 2 | 0 | 0 | 0 |
| 5 and 5 | 1 | 0 | 0 | 0 |
| 6 and 6, chosen | 0 | 0 | 0 | 0 |

A dozen reports often underestimate their own error, and the best level keeps the luckiest estimate.
Then 25 of seed 1's recorded runs (1,700 rounds) were replayed. None had an alarm as recorded, with 300 devices or
with 5% false reports. When the loss of the locale nearest to 10% tripled, the average found it in 3 runs
and the new tests in all 25, always in 3 rounds and with the right last good version.

A release did not consult the guard, and a stop, a rollback or a recovery cleared its finding. The job now
keeps the last 64 flagged ranges. A flag to override them was not added: a gate is better evidence.

## Private jobs

Devices see a pause, which depends on metrics without noise. Such a job only alerts by default, for the
same reason that its optimizer gets no metrics.

## An untrained model

An accuracy at the level of chance raised a false alarm; [first-downloads](first-downloads.md) has the case and the rule.

## All 82 runs

| Reports of 82 healthy runs with 5,410 rounds, 12 with time zones | Runs with an alarm | Rounds until it |
|---|---|---|
| As recorded; without locales; from only 300 or 30 devices; with 1% or 5% of false reports | 0 | |
| The loss becomes NaN, or 1.5 times as high | 82 | 3 |
| The loss grows by 10%, or by 5%, per round | 82 | 5 to 7; 11 to 19 |
| The loss becomes 1.2 times as high | 0 | |

The runs are the generated cases of seeds 1 and 2, and two time-zone scenarios
(`python -m benchmarks.regression_guard --seed 1`). The table omits the test of single locales.
